//! Finding out which edges are worth gathering, so that solvers see augmenting paths.
//!
//! A maximal matching can be half the maximum, and a random sample of a large graph holds almost no whole path. Two
//! searches mark subgraphs that do. Both ride on the exchanges that a job has anyway, in the room that it leaves, and
//! go on from job to job. Neither changes the matching: a path is flipped by a solver, which sees all of it within one
//! job. So a mark that has gone stale costs a chance, and never a valid result.
//!
//! - [`walks`] are cheap and follow the updates. [`prices`] steer them, and [`party`] sets their number. They repair
//!   nearly all that the updates break.
//! - [`forest`] visits all that can be reached from a free vertex, finds long paths, and proves a tight bound.
//!   [`pace`] runs it only as often as it is needed.

pub mod forest;
mod growth;
mod pace;
mod party;
mod prices;
mod walks;

pub use forest::Forest;
use pace::Pace;
use party::Party;
use prices::Pricing;
use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};
use walks::Stride;

use crate::Matching;
use crate::layout::Layout;
use crate::mail::{Inbox, Outbox};
use crate::store::Store;
use crate::tally::Tally;

/// We aim to be short by less than one pair in this many. A job that breaks as many is a storm.
const PAIRS_PER_TOLERATED: u64 = 60;
/// An insert can open an augmenting path, but about this many do not for each that does.
const INSERTS_PER_UPSET: u64 = 128;
/// By this step of any job its sample is taken, and the answers about its new vertices are in.
const SETTLED_STEP: u32 = 2;

/// How things stand at the end of a job.
pub struct Standing<'a> {
    pub layout: &'a Layout,
    pub grid: &'a Tally,
    /// How far the bound is above the size.
    pub gap: u64,
    pub line_bytes: u64,
    /// Whether the graph is gathered whole, and so needs no search.
    pub is_small: bool,
    /// Whether it grows so fast that what a search learns is soon out of date.
    pub is_loading: bool,
}

impl Standing<'_> {
    /// About how many pairs the job's updates have put at stake.
    fn upset(&self) -> u64 {
        self.grid.broken + self.grid.inserted.div_ceil(INSERTS_PER_UPSET)
    }
}

/// What the searches do in the next job. Every cell decides this alike.
#[derive(Default, Serialize, Deserialize)]
pub struct Agenda {
    pub pace: Pace,
    pub party: Party,
    pricing: Pricing,
}

impl Agenda {
    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing) -> bool {
        let wants_forest = self.pace.advance(standing);
        let wants_party = self.party.advance(standing, self.pace.harvest().is_some());
        self.pricing.advance(standing) | wants_party | wants_forest
    }

    /// Whether the searches need none of the job's later exchanges.
    pub fn is_idle(&self) -> bool {
        self.pace.is_resting() && self.party.walked().is_none() && !self.pricing.is_sweeping()
    }

    /// Does the part of the walks and the prices in one step of a job's first pass. Returns the moves that it made.
    pub fn walk(
        &self,
        measure: &Matching,
        (step, coin): (u32, Coin),
        store: &mut Store,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) -> u64 {
        walks::hand_over(store, outbox);
        let is_first = step == SETTLED_STEP && self.party.seats().is_some();
        let mut moves = 0;
        if is_first || (self.party.walked().is_some() && step.is_multiple_of(2)) {
            let (takes_roots, is_priced) =
                (is_first || (step == 0 && self.party.walked() == Some(0)), self.pricing.is_on);
            let (width, tags, luck) =
                (self.party.width(&measure.layout), self.party.tags(measure), coin.with(step.into()));
            moves = walks::stride(store, Stride { width, is_first, takes_roots, is_priced, tags, luck }, outbox);
        }
        if step == SETTLED_STEP {
            self.pricing.send_shares(store, outbox);
        }
        prices::settle(store, inbox, coin, outbox);
        prices::tell_mates(store, outbox);
        moves
    }
}

/// Takes in what the searches said in the last exchange.
pub fn hear(store: &mut Store, inbox: &Inbox, coin: Coin) {
    forest::hear(store, inbox, coin);
    walks::hear(store, inbox);
    prices::hear(store, inbox);
}
