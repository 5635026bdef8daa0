//! The names of a graph with text ids, while it is being put together. No I/O.
//!
//! The log has numbers that a gateway has guessed, and a checkpoint those that the cells have given. Here each name gets one
//! number for both. It has the name's placing bits, so its updates keep their lanes.

use std::collections::HashMap;
use std::sync::Arc;

use roundhouse_client::NamedUpdate;
use roundhouse_model::{NameReader, Op, PLACING_BITS, Update, fnv};
use roundhouse_rounds::{Cell, Measure, Named, Side};

/// For a graph without text ids it leaves all updates as they are.
#[derive(Clone, Default)]
pub(crate) struct Dictionary {
    /// If the graph has text ids: whose names the `dst` of an edge has.
    dst_side: Option<Side>,
    texts: Vec<Arc<str>>,
    numbers: HashMap<Arc<str>, u64>,
    /// For each side, what the numbers in the updates that come next stand for.
    meanings: [HashMap<u64, u64>; 2],
    reader: NameReader,
}

impl Dictionary {
    pub fn of(measure: &dyn Measure) -> Self {
        Self { dst_side: Named::of(measure).map(|named| named.side(Side::Right)), ..Self::default() }
    }

    pub fn number(&mut self, text: &[u8]) -> u64 {
        let name = String::from_utf8_lossy(text);
        self.numbers.get(&*name).copied().unwrap_or_else(|| {
            let (number, name) = ((self.texts.len() as u64) << 32 | (fnv(text) & PLACING_BITS), Arc::from(name));
            self.texts.push(Arc::clone(&name));
            self.numbers.insert(name, number);
            number
        })
    }

    /// Says that the updates that come next are those of `cell`.
    pub fn turn_to(&mut self, cell: &dyn Cell) {
        let Some(tables) = cell.names() else { return };
        for side in [Side::Left, Side::Right] {
            self.meanings[side as usize] = tables.read().all(side).map(|(id, text)| (id, self.number(text))).collect();
        }
    }

    /// `update` with its own numbers, unless it only gives a name, or has an end that was not named here.
    pub fn renumber(&mut self, update: Update) -> Option<Update> {
        if update.op == Op::Name && self.dst_side.is_some() {
            let (is_right, text) = self.reader.take(&update).map(|naming| (naming.is_right, naming.text.to_vec()))?;
            let number = self.number(&text);
            self.meanings[usize::from(is_right)].insert(update.src, number);
            return None;
        }
        self.translate(update)
    }

    /// The same for an update that gives no name.
    pub fn translate(&self, update: Update) -> Option<Update> {
        let Some(dst_side) = self.dst_side.filter(|_| !update.op.is_for_all()) else { return Some(update) };
        let src = *self.meanings[usize::from(update.op.is_on_right())].get(&update.src)?;
        let dst = if update.op.is_on_edge() { *self.meanings[dst_side as usize].get(&update.dst)? } else { 0 };
        Some(Update { src, dst, ..update })
    }

    /// An update that has its own numbers, as a client writes it.
    pub fn named(&self, update: Update) -> NamedUpdate {
        let text = |number: u64| &*self.texts[(number >> 32) as usize];
        self.dst_side.map_or(update.into(), |_| NamedUpdate::new(update, text(update.src), text(update.dst)))
    }
}
