//! Rows that give one edge different words in a column that is not known, as a history of offers does in any language.

use anyhow::{Result, ensure};
use roundhouse_client::{NamedUpdate, Op};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::input::{Field, Heading, Table};
use super::layout::Layout;
use super::names::{Role, is_detail};
use super::repeats::Repeats;

/// It remembers about as many of the latest edges, in 32 MiB.
const SLOT_COUNT: u64 = 1 << 22;

pub struct States {
    columns: Vec<usize>,
    /// Only its keys of edges are used.
    keys: Repeats,
    /// An edge's hash chooses its slot. The slot has the rest of that hash, and a hash of the edge's words.
    slots: Vec<u64>,
}

impl States {
    pub fn new(layout: &Layout, heading: &Heading) -> Option<Self> {
        let may_have_states = |&at: &usize| heading.role(at) == Role::Other && !is_detail(&heading.name(at));
        let columns = Vec::from_iter(layout.unknown.iter().copied().filter(may_have_states));
        (layout.op.is_none() && layout.usual_op == Op::Insert && !columns.is_empty()).then(|| Self {
            columns,
            keys: Repeats::new(None, layout.rules()),
            slots: vec![0; SLOT_COUNT as usize],
        })
    }

    /// Fails if the table's current row, which is `insert`, has other words than the last row of its edge.
    pub fn ensure_same(&mut self, table: &dyn Table, insert: &NamedUpdate) -> Result<()> {
        let word = |&at: &usize| match table.field(at) {
            Some(Field::Text(text)) if text.iter().any(u8::is_ascii_digit) => &b"0"[..],
            Some(Field::Text(text)) => text,
            Some(Field::Real(real)) if real.is_nan() => b"",
            None | Some(Field::Missing) => b"",
            Some(_) => b"0",
        };
        let words = self.columns.iter().map(word).fold(0, |hash, word| xxh3_64_with_seed(word, hash));
        let edge = xxh3_64(&self.keys.key(insert));
        let new = edge - edge % SLOT_COUNT + words % SLOT_COUNT;
        let old = std::mem::replace(&mut self.slots[(edge % SLOT_COUNT) as usize], new);
        ensure!(
            old == new || old / SLOT_COUNT != new / SLOT_COUNT,
            "{}: an earlier row has this edge with another {}, which may mark rows as deleted. If every row counts, add \
             --ignore {}. If not, leave such rows out, or mark them `delete` in a column `op`",
            table.place(),
            Vec::from_iter(self.columns.iter().map(|&at| table.heading().name(at))).join(" or "),
            Vec::from_iter(self.columns.iter().map(|at| (at + 1).to_string())).join(",")
        );
        Ok(())
    }
}
