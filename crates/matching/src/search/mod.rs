//! Finding out which edges are worth gathering, so that solvers see augmenting paths.
//!
//! A maximal matching can be half the maximum, and a random sample of a large graph holds almost no whole path. Two
//! searches mark subgraphs that do. Both ride on the exchanges that a job has anyway, in the room that it leaves, and
//! go on from job to job. Neither changes the matching: a path is flipped by a solver, which sees all of it within one
//! job. So a mark that has gone stale costs a chance, and never a valid result.
//!
//! - [`walks`] are cheap and follow the updates. [`prices`] steer them, [`guests`] are the pairs that they pick, and
//!   [`party`] sets their number. They repair nearly all that the updates break.
//! - [`forest`] visits all that can be reached from a free vertex, finds long paths, and proves a tight bound.
//!   [`pace`] runs it only as often as it is needed.
//!
//! The prices also give a bound of their own, in [`surplus`].

pub mod forest;
mod growth;
mod guests;
mod pace;
mod party;
mod prices;
pub mod surplus;
mod walks;

pub use forest::Forest;
use pace::Pace;
use party::Parties;
use prices::Pricing;
use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::layout::Layout;
use crate::mail::{Inbox, Outbox};
use crate::store::Store;
use crate::tally::Tally;

/// We aim to be short by less than one pair in this many. A job that breaks as many is a storm.
const PAIRS_PER_TOLERATED: u64 = 60;
/// An insert can open an augmenting path, but about this many do not for each that does.
const INSERTS_PER_UPSET: u64 = 128;
/// A gap that so many jobs' updates cannot explain is a backlog.
const BACKLOG_JOBS: u64 = 10;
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
    /// Whether a stream is flowing, and what it has freed could wait for a later job's gather.
    pub may_wait: bool,
}

impl Standing<'_> {
    /// About how many pairs the job's updates have put at stake.
    fn upset(&self) -> u64 {
        self.grid.broken + self.grid.inserted.div_ceil(INSERTS_PER_UPSET)
    }

    /// Whether so little is missing that churn counts for more than quality.
    fn is_tolerated(&self) -> bool {
        self.gap <= self.tolerated()
    }

    fn tolerated(&self) -> u64 {
        self.grid.pairs / PAIRS_PER_TOLERATED
    }

    /// Whether what is missing was left by a load or a storm, or by a stream that has ended.
    fn is_backlog(&self) -> bool {
        self.upset() == 0 || (!self.is_tolerated() && self.gap > BACKLOG_JOBS * self.upset())
    }
}

/// What the searches do in the next job. Every cell decides this alike.
#[derive(Default, Serialize, Deserialize)]
pub struct Agenda {
    pub pace: Pace,
    pub parties: Parties,
    pricing: Pricing,
    /// Whether the solvers should mend a backlog, and so not mind how many pairs they undo.
    pub is_backlog: bool,
    /// Whether the job gathers and searches nothing, as the next party is being saved up for.
    pub is_light: bool,
}

impl Agenda {
    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing) -> bool {
        self.is_backlog = standing.is_backlog();
        let wants_forest = self.pace.advance(standing);
        let wants_prices = self.pricing.advance(standing);
        let wants_party = self.parties.advance(standing, self.pace.harvest().is_some(), self.pricing.is_learning());
        self.is_light =
            standing.may_wait && self.parties.is_saving() && self.pace.is_resting() && !self.pricing.is_learning();
        if self.is_light {
            self.pricing.put_off();
        }
        wants_forest || wants_prices || wants_party
    }

    /// Whether the searches need none of the job's later exchanges.
    pub fn is_idle(&self) -> bool {
        self.pace.is_resting() && self.parties.walking.is_none() && !self.pricing.is_sweeping()
    }

    /// Does the part of the walks and the prices in one step of a job's first pass.
    pub fn walk(
        &self,
        measure: &Matching,
        (step, coin): (u32, Coin),
        store: &mut Store,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) {
        let luck = coin.with(step.into());
        prices::settle(store, inbox, self.pricing.overshoot(), luck, outbox);
        self.pricing.send_shares(store, step, outbox);
        if step + 1 == SETTLED_STEP {
            surplus::check(store);
            // Its last sample has been taken, and the next party's first guests are about to be chosen.
            if self.parties.gathered.is_some() {
                guests::dismiss(store);
            }
        }
        match self.parties.striding().and_then(|party| party.stride(measure, step, self.pricing.is_on, luck)) {
            Some(stride) if step.is_multiple_of(2) => walks::approach(store, stride, outbox),
            Some(stride) => guests::choose(store, stride, inbox, outbox),
            None => {}
        }
        prices::tell_mates(store, outbox);
    }
}

/// Takes in what the searches said in the last exchange.
pub fn hear(store: &mut Store, inbox: &Inbox, coin: Coin) {
    forest::hear(store, inbox, coin);
    guests::hear(store, inbox);
    prices::hear(store, inbox);
}
