//! How one step shares out a cell's working memory.
//!
//! A cell may send each cell of a line so many bytes, its *allowance*. Topics draw on that in the order of their urgency, and what
//! does not fit waits in a queue of one bit a vertex. An inbox then has at most a fixed share of the working memory. An outbox has as much,
//! since broadcasts are copied for every peer that also gets something of its own, and the judging of bids ends before the outbox is filled.

use super::ration::keeps_jobs_short;
use super::totals::Totals;
use crate::layout::{Layout, Side};
use crate::mail::Outbox;
use crate::word::Word;

#[derive(Clone, Copy)]
pub struct Quotas {
    allowance: [usize; 2],
    /// The calls that a cell may make in each line. Every cell keeps a list of all of them, also between jobs.
    pub calls: [usize; 2],
    /// The edges of a cell's bids, and its seats, which every cell of the column holds while it judges.
    pub choices: usize,
    pub seats: usize,
    /// The notices that may wait for each line.
    pub notices: usize,
    /// The entries of a list that is made for one vertex.
    pub shortlist: usize,
    /// The whole working memory.
    pub working_bytes: usize,
}

fn totals_bytes(layout: &Layout) -> u64 {
    let len: usize = Side::BOTH.map(|side| layout.line_len(side)).iter().sum();
    (2 * len * (Totals::BYTES + 8 * len)) as u64
}

impl Quotas {
    pub fn new(layout: &Layout, working_bytes: u64) -> Self {
        let lens @ [columns, rows] = Side::BOTH.map(|side| layout.line_len(side));
        let bytes = (working_bytes - totals_bytes(layout)) as usize;
        Self {
            // For each line an inbox, an outbox, and the broadcasts before they are copied.
            allowance: lens.map(|len| bytes * 35 / 100 / (2 * len + 1)),
            calls: lens.map(|len| (bytes / 220).min(u16::MAX.into()) / len),
            choices: bytes / 160 / rows,
            seats: (bytes / 280 / rows).max(4),
            notices: bytes / 300 / columns.min(rows),
            shortlist: bytes / 400,
            working_bytes: working_bytes as usize,
        }
    }

    /// The same beside a filter, whose lists take a sixth of the memory while the auction trades, and three fifths if its pass `is_large`.
    pub fn beside_filter(layout: &Layout, working_bytes: u64, is_large: bool) -> Self {
        let own_bytes =
            working_bytes - if is_large { (working_bytes - totals_bytes(layout)) * 3 / 5 } else { working_bytes / 6 };
        Self { working_bytes: working_bytes as usize, ..Self::new(layout, own_bytes) }
    }

    /// The same, with the calls and the bids cut as the `coins` of the row and the column say.
    #[cfg(feature = "planted-bugs")]
    pub fn scrambled(self, coins: Option<[roundhouse_model::Coin; 2]>) -> Self {
        let Some(coins) = coins else { return self };
        let cut = |side: Side, item, count: usize| count.div_ceil([1, 1, 4, 1000][coins[side].below(item, 4) as usize]);
        let calls = Side::BOTH.map(|side| cut(side, 0, self.calls[side]));
        Self { calls, notices: cut(Side::Left, 1, self.notices), ..self }
    }

    /// So many `percent` of the allowance.
    pub fn share(&self, side: Side, percent: usize) -> usize {
        self.allowance[side] * percent / 100
    }

    /// The bytes of the joins to one home, in a step that has sent it `answer_bytes`.
    ///
    /// Joins that a job's first step has no room for cost it two more exchanges, as when a hub arrives. So if it `is_first`,
    /// they also have the room of the answers, and the next step's answers have theirs.
    pub fn joins(&self, side: Side, is_first: bool, answer_bytes: usize) -> usize {
        match keeps_jobs_short() {
            true if is_first => self.share(side, 32),
            true => self.share(side, 34).saturating_sub(answer_bytes).min(self.share(side, 15)),
            false => self.share(side, 15),
        }
    }

    /// The bytes of the pairs that overfull fleets name. No job can end before those have gone, so they may take more than their share.
    pub fn surplus(&self, outbox: &Outbox) -> usize {
        let most = self.share(Side::Right, if keeps_jobs_short() { 60 } else { 20 });
        self.rest(Side::Right, outbox).clamp(self.share(Side::Right, 20), most)
    }

    /// What is left of the allowance.
    pub fn rest(&self, side: Side, outbox: &Outbox) -> usize {
        self.allowance[side].saturating_sub(outbox.fullest(side))
    }
}
