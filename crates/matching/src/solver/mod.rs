//! A solver: finds a maximum matching of what it has gathered, and sends out the difference as whole augmenting paths.
//!
//! Its edges were read after the job's updates, and no other solver has its vertices. So whatever it decides is valid,
//! and needs neither a lock nor a confirmation.

mod augment;
mod dearest;
mod flips;
mod subgraph;

pub use augment::{Mates, PHASES_MAX, augment};
pub use dearest::Tariff;
pub use flips::{NewsRoom, Solved, flip_paths, send_across};
pub use subgraph::{NONE, Numbering, Part, Subgraph};

use crate::budget::news_bytes;
use crate::gather::{Extra, Seating};
use crate::layout::{Layout, Side};
use crate::mail::{Inbox, Outbox};

/// What a solver must know of its pass.
pub struct Solver<'a> {
    pub layout: &'a Layout,
    pub seating: &'a Seating,
    /// How many tables of solvers are at work.
    pub tables: u64,
    pub tariff: Tariff,
    pub line_bytes: usize,
}

impl Solver<'_> {
    /// Solves the subgraph in `inbox`, and sends the changes across to their lines.
    pub fn solve(&self, inbox: &Inbox, outbox: &mut Outbox) -> Solved {
        let &Seating { chooser, extra, coin, .. } = self.seating;
        let graph = Subgraph::gathered(inbox, chooser.other(), coin);
        let mut mates = Mates::of(&graph);
        if matches!(extra, Extra::Party(_) | Extra::Forest(_)) {
            dearest::flip_dearest(&graph, &mut mates, self.tariff);
        }
        let send = |ids, paired| send_across(self.layout, ids, paired, outbox);
        flip_paths(&graph, chooser, augment(&graph, mates, PHASES_MAX), self.news_room(), send)
    }

    /// All solvers together must keep each line's news within its cap.
    fn news_room(&self) -> NewsRoom {
        let solvers = self.seating.seats_max as usize * self.tables.max(1) as usize;
        let channel_bytes = |side: Side| self.line_bytes / self.layout.line_len(side.other());
        NewsRoom::new(
            *self.layout,
            Side::BOTH.map(|side| channel_bytes(side).min(news_bytes(self.line_bytes) / solvers)),
        )
    }
}
