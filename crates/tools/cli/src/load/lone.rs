//! The vertices that DIMACS and Matrix Market announce, and that no row names. They count in betweenness too.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use roundhouse_client::{NamedUpdate, Op, Update};

use super::input::Table;
use super::layout::Layout;

/// More than this are no vertices, but the range of some ids.
const LONE_MAX: u64 = 10_000_000;

pub struct Lone {
    announced: u64,
    named: HashSet<u64>,
    has_text_ids: bool,
}

impl Lone {
    pub fn new(table: &dyn Table, layout: &Layout, is_betweenness: bool) -> Option<Self> {
        let announced = table.vertex_count().filter(|_| is_betweenness && layout.usual_op == Op::Insert)?;
        Some(Self { announced, named: HashSet::new(), has_text_ids: layout.has_text_ids })
    }

    pub fn note(&mut self, insert: &NamedUpdate) {
        // A name that is no number is outside any range.
        let numbers = insert.names().map(|names| names.map(|name| name.parse().unwrap_or(u64::MAX)));
        self.named.extend(numbers.unwrap_or([insert.update.src, insert.update.dst]));
    }

    /// The updates that insert them. Both formats count from 1, but some programs write them from 0.
    pub fn into_updates(self) -> Result<impl Iterator<Item = NamedUpdate>> {
        let (first, count) =
            (u64::from(!self.named.contains(&0)), self.announced.saturating_sub(self.named.len() as u64));
        ensure!(
            count <= LONE_MAX,
            "it announces {count} vertices that have no edge, which would all count in the scores"
        );
        let ids = (first..).filter(move |id| !self.named.contains(id)).take(count as usize);
        Ok(ids.map(move |id| match self.has_text_ids {
            true => NamedUpdate::on_vertex(Op::InsertVertex, &id.to_string()),
            false => Update::on_vertex(Op::InsertVertex, id).into(),
        }))
    }
}
