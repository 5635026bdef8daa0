//! Telling a line one byte about each of many free vertices, and finding what the others said about the same ones.
//!
//! Every cell sends its notes in the order of the vertices' prints, so reading them takes a merge and no lookup.

use super::Venue;
use crate::gather::Shortlist;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::Note;
use crate::store::{Slot, Status, Store, refill};
use crate::word::Word;

/// What a note takes while the weightiest are being picked: its entry in a shortlist, and then the copy that is kept.
const SCRATCH_BYTES: usize = 18 + size_of::<Kept>();

/// A note as its sender remembers it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kept {
    print: u32,
    /// The vertex's slot, and below that the score.
    rest: u32,
}

/// The notes that a cell has sent.
#[derive(Default)]
pub struct Notes(Vec<Kept>);

impl Notes {
    /// Broadcasts notes on the free vertices of `side`, as many as the channels and `spare_bytes` have room for.
    ///
    /// `appraise` says how much a vertex's note matters, if at all, and gives its score.
    pub fn send(
        store: &Store,
        venue: &Venue,
        side: Side,
        appraise: impl Fn(Slot) -> Option<(f32, u8)>,
        spare_bytes: usize,
        outbox: &mut Outbox,
    ) -> Self {
        let vertices = &store.sides[side];
        let room = outbox.broadcast_room::<Note>(side).min(spare_bytes / SCRATCH_BYTES);
        let (mut list, mut bunch) = (Shortlist::new(room), Vec::new());
        let mut free = (0..vertices.table.slots()).filter(|&slot| vertices.table.state(slot).status() == Status::Free);
        while refill(&mut bunch, &mut free) {
            vertices.adjacency.warm(&bunch);
            for (slot, (weight, score)) in bunch.drain(..).filter_map(|slot| Some((slot, appraise(slot)?))) {
                list.consider(!weight.to_bits(), [slot, score.into()]);
            }
        }
        let best = list.finish().take(room);
        let (count, mut kept) = (best.len(), Vec::with_capacity(best.len()));
        let print = |slot| venue.print(vertices.table.id(slot));
        kept.extend(best.map(|(_, [slot, score])| Kept { print: print(slot), rest: (slot << u8::BITS) | score }));
        kept.sort_unstable();
        outbox.reserve_broadcast(side, count * Note::BYTES);
        kept.iter().for_each(|own| outbox.broadcast(side, Note { print: own.print, score: own.rest as u8 }));
        Self(kept)
    }

    /// The slot and the score of each.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Slot, u8)> {
        self.0.iter().map(|own| (own.rest >> u8::BITS, own.rest as u8))
    }

    /// Calls `meet` for each note from the line of `side` that has the print of one of these, the cell's own included.
    /// It gets the number and the score of the cell's note, and then the other with its sender.
    #[inline]
    pub fn meet(&self, side: Side, inbox: &Inbox, mut meet: impl FnMut(usize, u8, Position, Note)) {
        let (mut at, mut last_sender) = (0, 0);
        inbox.with_senders::<Note>(side).for_each(|(sender, note)| {
            if std::mem::replace(&mut last_sender, sender) != sender {
                at = 0;
            }
            at += self.0[at..].iter().take_while(|own| own.print < note.print).count();
            for (number, own) in (at..).zip(&self.0[at..]).take_while(|(_, own)| own.print == note.print) {
                meet(number, own.rest as u8, sender, note);
            }
        });
    }
}
