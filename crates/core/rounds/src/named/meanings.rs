//! The ids in updates that do not stand for themselves: for an alias, or for no vertex. There are hardly ever any.
//!
//! A client can make as many as it has names, though. So they are kept only as long as a request can rely on them, which is
//! while its [`Namer`](super::Namer) remembers the name.

use std::collections::BTreeMap;

use super::namer::slot_of;
use super::table::Table;

/// An id, and the vertex that it stands for.
type Meaning = (u64, Option<u64>);

/// Those of one side.
#[derive(Default)]
pub(super) struct Meanings {
    /// The last two of each slot, the newer first. An edge's ends may share one.
    slots: BTreeMap<u16, [Option<Meaning>; 2]>,
    /// Whether the table has any [hidden](Table::hide) name.
    has_hidden: bool,
}

impl Meanings {
    /// Notes that a new name has got the id `own`, but came under another. The request may still use `own` for an unknown
    /// vertex, which was harmless while it was vacant.
    pub fn hide(&mut self, table: &mut Table, own: u64) {
        table.hide(own, true);
        self.has_hidden = true;
    }

    /// Notes that `id` has been named, and which vertex was `found` to have that name.
    #[inline]
    pub fn learn(&mut self, table: &mut Table, is_right: bool, id: u64, found: Option<u64>) {
        if self.has_hidden {
            table.hide(id, false);
        }
        let is_itself = found.map_or_else(|| table.get(id).is_none(), |own| own == id);
        if is_itself && self.slots.is_empty() {
            return;
        }
        let slot = slot_of(is_right, id);
        let other = self.slots.remove(&slot).into_iter().flatten().flatten().find(|other| other.0 != id);
        if !is_itself || other.is_some() {
            self.slots.insert(slot, [(!is_itself).then_some((id, found)), other]);
        }
    }

    /// The vertex that `id` stands for.
    #[inline]
    pub fn of(&self, table: &Table, is_right: bool, id: u64) -> Option<u64> {
        if self.slots.is_empty() && !self.has_hidden {
            return Some(id);
        }
        match self.slots.get(&slot_of(is_right, id)).into_iter().flatten().flatten().find(|it| it.0 == id) {
            Some(&(_, vertex)) => vertex,
            None => Some(id).filter(|&id| !table.is_hidden(id)),
        }
    }
}
