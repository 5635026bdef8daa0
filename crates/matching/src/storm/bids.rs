//! How a free chooser finds the line where it has the best chances. No cell sees all its edges, so the cells bid for it.

use super::{Notes, Venue, Worth};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::Expected;
use crate::store::{Slot, Status, Store};

/// Luck breaks ties, by raising a bid up to this share.
const LUCK_MAX: f32 = 0.1;

/// Broadcasts this cell's best bids.
pub fn bid(store: &Store, venue: &Venue, spare_bytes: usize, outbox: &mut Outbox) -> Notes {
    let (worth, choosers) = (Worth::new(store, venue.chooser), &store.sides[venue.chooser].table);
    let appraise = |slot: Slot| {
        let sum: f32 = worth.chances(slot).map(|(worth, _)| worth).sum();
        (sum > 0.0).then(|| (sum * (1.0 + LUCK_MAX * venue.luck(slot.into())), 0))
    };
    // A score is a rank among the cell's bids. Prices can be off for a whole line, whose host would be mobbed.
    let score = |_, higher: f32| u8::MAX - (256.0 * higher) as u8;
    let bids = Notes::send((store, venue, venue.chooser), appraise, score, spare_bytes, outbox);
    // A cell wins about as many choosers as it is the home of.
    let states = (0..choosers.slots()).map(|slot| choosers.state(slot));
    let at_home = states.filter(|state| state.is_home() && state.status() == Status::Free).count();
    outbox.broadcast(venue.chooser.other(), Expected { guests: at_home.min(bids.iter().len()) as u32 });
    bids
}

/// The choosers for which no other cell in the line of `side` has beaten this one's `bids`, in the order of their slots.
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
