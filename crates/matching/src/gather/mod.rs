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

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Sampled, Unpaired};
use crate::store::Store;
use crate::word::Word;

/// The edges that a solver should have for each free chooser, to match nearly all that it can.
const EDGES_PER_CHOOSER: u64 = 6;

/// The graph as all cells knew it before the job.
#[derive(Clone, Copy)]
pub struct Density {
    pub edges: u64,
    pub pairs: u64,
    pub line_bytes: usize,
}

/// Sends this cell's share of one pass's subgraphs to the relays.
pub fn sample(store: &mut Store, seating: Seating, density: Density, inbox: &Inbox, outbox: &mut Outbox) -> Sent {
    let spread = Side::BOTH.map(|side| {
        let freed = inbox.count::<Unpaired>(side) * store.layout.line_len(side.other());
        tables_for(freed as u64, &seating, density)
    });
    let mut courier = Courier::new(store, seating, spread, inbox, outbox);
    let room = courier.residual_room();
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

/// How many tables to spread a line's free vertices over, when its news suggests that `freed` pairs broke in all.
///
/// Several tables are a random partition: t of them take t times the edges, but only one edge in t has both its ends at
/// one. So they are for a storm that leaves more residual edges than even they can take. Lines need not agree on t.
fn tables_for(freed: u64, seating: &Seating, Density { edges, pairs, line_bytes }: Density) -> u32 {
    let table_edges = u64::from(seating.seats_max) * (line_bytes / Sampled::BYTES) as u64;
    let share = freed.min(pairs) as f64 / pairs.max(1) as f64;
    let residual_edges = (edges as f64 * share * share) as u64;
    let tables = (freed * EDGES_PER_CHOOSER).div_ceil(table_edges).min((residual_edges / table_edges).isqrt());
    tables.clamp(1, seating.tables_max.into()) as u32
}
