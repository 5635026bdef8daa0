//! Gathering small subgraphs with disjoint vertices at solvers, in two hops.

mod courier;
mod paths;
mod relay;
mod residual;
mod seating;
mod shortlist;

use courier::Courier;
pub use courier::Sent;
pub use relay::relay;
pub use seating::{Extra, Harvest, Seating};
pub use shortlist::Shortlist;

use crate::mail::{Inbox, Outbox};
use crate::records::VetoAll;
use crate::store::Store;

/// Sends this cell's share of one pass's subgraphs to the relays.
pub fn sample(store: &mut Store, seating: Seating, inbox: &Inbox, outbox: &mut Outbox) -> Sent {
    let mut courier = Courier::new(store, seating, inbox, outbox);
    let room = courier.room(seating.table(0));
    let is_whole = matches!(seating.extra, Extra::Everything) && store.edges.count <= room as u64;
    residual::send_residual(store, &mut courier, if is_whole { 0 } else { room });
    match seating.extra {
        Extra::Everything if is_whole => paths::send_everything(store, &mut courier),
        Extra::Forest(harvest) => paths::send_forest(store, &mut courier, harvest),
        Extra::Party(_) => paths::send_party(store, &mut courier),
        Extra::Everything | Extra::Nothing => {}
    }
    courier.finish()
}

/// Takes no part in a sample that others may be taking. Without this cell's vetoes, their new edges cannot be trusted.
pub fn abstain(seating: &Seating, outbox: &mut Outbox) {
    outbox.send(seating.chooser, seating.table(0), VetoAll::default());
}
