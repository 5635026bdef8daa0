//! How a free chooser finds the line where it has the best chances. No cell sees all its edges, so the cells bid.

use super::{Notes, Venue, Worth};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::Expected;
use crate::store::{Slot, Status, Store};

/// A score is the logarithm of a bid's worth, in eighths of an octave from this worth up.
const WORTH_MIN: f32 = 1.0 / (1 << 24) as f32;
const BITS_PER_SCORE: u32 = 1 << 20;

/// Broadcasts this cell's best bids.
pub fn bid(store: &Store, venue: &Venue, spare_bytes: usize, outbox: &mut Outbox) -> Notes {
    let (worth, choosers) = (Worth::new(store, venue.chooser), &store.sides[venue.chooser].table);
    let appraise = |slot: Slot| {
        let sum: f32 = worth.chances(slot).map(|(worth, _)| worth).sum();
        let score = sum.to_bits().saturating_sub(WORTH_MIN.to_bits()) / BITS_PER_SCORE;
        (sum > 0.0).then_some((sum, score.min(u8::MAX.into()) as u8))
    };
    let bids = Notes::send(store, venue, venue.chooser, appraise, spare_bytes, outbox);
    // A cell wins about as many choosers as it is the home of.
    let states = (0..choosers.slots()).map(|slot| choosers.state(slot));
    let at_home = states.filter(|state| state.is_home() && state.status() == Status::Free).count();
    outbox.broadcast(venue.chooser.other(), Expected { guests: at_home.min(bids.iter().len()) as u32 });
    bids
}

/// The choosers for which no other cell in the line of `side` has beaten this one's `bids`, in the order of their
/// slots.
///
/// Of any two cells' bids on one print, just one beats the other. So no chooser is won twice.
pub fn won(store: &Store, side: Side, bids: Notes, inbox: &Inbox) -> Vec<Slot> {
    let (here, line_len) = (store.here[side], store.layout.line_len(side));
    let mut is_beaten = vec![false; bids.iter().len()];
    bids.meet(side, inbox, |number, score, bidder, other| {
        let turn = |position: Position| (other.print as usize % line_len + usize::from(position)) % line_len;
        is_beaten[number] |=
            bidder != here && (score < other.score || (score == other.score && turn(here) < turn(bidder)));
    });
    let mut won = Vec::with_capacity(is_beaten.iter().filter(|&&is_beaten| !is_beaten).count());
    won.extend(bids.iter().zip(is_beaten).filter(|&(_, is_beaten)| !is_beaten).map(|((slot, _), _)| slot));
    won.sort_unstable();
    won
}
