//! What all cells agree on: the totals of each phase, the terms of the next, and when a job ends.

use roundhouse_model::{CellId, Coin};

use super::homes::Account;
use crate::solver::UNIT;
use crate::store::Sum;
use crate::switch_cost::ChosenSwitchCost;
use crate::word::packed;

pub fn knob(name: &'static str, default: i64) -> i64 {
    use std::collections::BTreeMap;
    static KNOBS: std::sync::LazyLock<BTreeMap<String, i64>> = std::sync::LazyLock::new(|| {
        let text = std::env::var("KNOBS").unwrap_or_default();
        text.split(',').filter_map(|it| it.split_once('=')).map(|(k, v)| (k.to_string(), v.parse().unwrap())).collect()
    });
    KNOBS.get(name).copied().unwrap_or(default)
}

packed! {
    /// What a cell says at the end of the cells' phase.
    News {
        updates: u64,
        /// Those that do more than add an edge or a capacity.
        revisions: u64,
        imported: u64,
        edges: Sum,
        capacities: Sum,
        raises: i128,
        unjoined: u64,
        /// The free loads beside a spare place, and those that may be.
        waiting: u64,
        /// The vertices that wait to be looked at, and the wishes that it has sent.
        busy: u64,
        /// About how many vertices want a block that none has asked for.
        seeds: u64,
        /// Whether closed vertices may have places.
        opened: u64,
        heaviest: u32,
        /// What its block has, and can take.
        members: u32,
        room: u32,
    }
}

packed! {
    /// What a cell says at the end of the owners' phase.
    Totals {
        pairs: Sum,
        claims: Sum,
        /// The claims' weight before this cycle's grants, which the bound has.
        booked_weight: u64,
        account: Account,
        overdrawn: u64,
        busy: u64,
        /// The vertices that matter to its block, or that it could not send to one.
        demand: u64,
        has_spoken: u64,
        is_untidy: u64,
        /// These are maxima.
        stored_bytes: u64,
        peak_bytes: u64,
        inserted: u64,
        block_slots: u64,
        urgency: u64,
    }
}

impl News {
    pub fn plus(self, it: Self) -> Self {
        Self {
            updates: self.updates + it.updates,
            revisions: self.revisions + it.revisions,
            imported: self.imported + it.imported,
            edges: self.edges.plus(it.edges),
            capacities: self.capacities.plus(it.capacities),
            raises: self.raises + it.raises,
            unjoined: self.unjoined + it.unjoined,
            waiting: self.waiting + it.waiting,
            busy: self.busy + it.busy,
            seeds: self.seeds + it.seeds,
            opened: self.opened + it.opened,
            heaviest: self.heaviest.max(it.heaviest),
            members: self.members + u32::from(it.members > 0),
            room: 0,
        }
    }
}

impl Totals {
    pub fn plus(self, it: Self) -> Self {
        let (own, other) = (self.account, it.account);
        Self {
            pairs: self.pairs.plus(it.pairs),
            claims: self.claims.plus(it.claims),
            booked_weight: self.booked_weight + it.booked_weight,
            account: Account {
                prices: own.prices + other.prices,
                uncovered: own.uncovered + other.uncovered,
                places: [0, 1].map(|side| { own.places }[side] + { other.places }[side]),
            },
            overdrawn: self.overdrawn + it.overdrawn,
            busy: self.busy + it.busy,
            demand: self.demand + it.demand,
            has_spoken: self.has_spoken | it.has_spoken,
            is_untidy: self.is_untidy | it.is_untidy,
            stored_bytes: self.stored_bytes.max(it.stored_bytes),
            peak_bytes: self.peak_bytes.max(it.peak_bytes),
            inserted: self.inserted.max(it.inserted),
            block_slots: self.block_slots.max(it.block_slots),
            urgency: self.urgency.max(it.urgency),
        }
    }
}

packed! {
    /// Notices when work no longer brings the weight nearer to its bound.
    Patience { weight: u64, bound: u64, idle_cycles: u32 }
}

impl Patience {
    /// Follows a cycle. Less than `enough` is no progress.
    pub fn follow(&mut self, weight: u64, bound: u64, enough: u64) {
        let gain = weight.saturating_sub(self.weight).saturating_add(self.bound.saturating_sub(bound));
        *self = match gain > enough {
            true => Self { weight: weight.max(self.weight), bound: bound.min(self.bound), idle_cycles: 0 },
            false => Self { idle_cycles: self.idle_cycles.saturating_add(1), ..*self },
        };
    }

    pub const FRESH: Self = Self { weight: 0, bound: u64::MAX, idle_cycles: 0 };
}

packed! {
    /// What every cell carries from job to job, all alike.
    Course {
        cycle: u32,
        /// The edges and capacities after the last job.
        items: u64,
        pairs: Sum,
        chosen_switch_cost: ChosenSwitchCost,
        /// That of the last cycle, and what else its terms had.
        switch_cost: i64,
        scale: i64,
        open_count: u16,
        demand: u64,
        pressure: u8,
        block_slots: u64,
        working_bytes: u64,
        patience: Patience,
    }
}

/// The rules of one cycle.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub cycle: u32,
    pub salt: u32,
    pub switch_cost: i64,
    /// The least difference of prices that matters.
    pub step: i64,
    /// An edge within a block is sent there if it is no further than this from being wanted.
    pub margin: i64,
    /// For how many cycles the job has gone on without a result that it could publish.
    pub urgency: u32,
    /// Whether it may undo any pair that it has made.
    pub is_thawed: bool,
    /// Whether prices are the weights of pairs.
    pub is_safe: bool,
    /// New business goes to so many blocks.
    pub open_count: u16,
    pub block_vertices: u32,
    pub solver_looks: u64,
    pub defect_reach: u8,
    pub held_reach: u8,
    pub seed_reach: u8,
    pub hot_cycles: u32,
    pub tolerance: i64,
    pub slack: i64,
    pub inner: u64,
    pub outer: u64,
    pub posting: i64,
    pub base: [i64; 2],
    pub pressure: u8,
    pub keeps_free: bool,
    pub slack_max: i64,
    pub spec: u64,
    pub bonus: i64,
    pub near: i64,
    pub escort: u32,
    pub detour: i64,
    pub epoch: u32,
    pub push: i64,
    pub pressed: i64,
    pub fetch: u32,
    pub bid_slack: i64,
    pub is_closing: bool,
    pub lifts: i64,
    pub share: i64,
    pub noise: i64,
    pub full: u32,
}

impl Terms {
    /// The terms for prices of this `scale`.
    pub fn new(cycle: u32, scale: i64, switch_cost: i64, urgency: u32) -> Self {
        let of = |name, thousandths| scale * knob(name, thousandths) / 1000;
        Self {
            cycle,
            salt: Coin::new(cycle.into()).toss(0) as u32,
            switch_cost,
            step: of("step", 10).max(1),
            tolerance: of("tol", 20),
            posting: of("post", 5),
            slack: (of("slack", 100) + switch_cost * knob("slacks", 0) / 10).max(1),
            margin: of("margin", 120) << (4 * urgency).min(6),
            urgency,
            pressed: of("pressed", 30),
            fetch: knob("fetch", 2) as u32,
            lifts: knob("lifts", 0),
            share: knob("share", 4),
            escort: knob("escort", 3) as u32,
            detour: of("detour", 60),
            epoch: knob("epoch", 2) as u32,
            push: knob("push", 2),
            noise: of("noise", 30).max(1),
            full: knob("full", 5) as u32,
            keeps_free: knob("keep", 0) == 1,
            slack_max: of("smax", 2000),
            spec: knob("spec", 25) as u64,
            bonus: of("bonus", 30),
            near: of("near", 90),
            defect_reach: knob("dreach", 1) as u8,
            held_reach: knob("hreach", 1) as u8,
            seed_reach: knob("sreach", 1) as u8,
            hot_cycles: knob("hot", 4) as u32,
            inner: knob("inner", 10) as u64,
            outer: knob("outer", 6) as u64,
            solver_looks: knob("looks", 2_000_000) as u64,
            ..Self::default()
        }
    }

    /// By how much an edge of this weight may miss the rules.
    #[inline]
    pub fn tolerance(&self, weight: u32) -> i64 {
        if self.is_safe { 0 } else { self.tolerance.min(i64::from(weight) * UNIT / self.share) }
    }

    /// By how much the `prices` of a pair's ends are wrong for its `weight`, if that matters.
    #[inline]
    pub fn overcharge(&self, [load, carrier]: [i64; 2], weight: u32) -> Option<i64> {
        let value = i64::from(weight) * UNIT;
        let excess = if self.is_safe { (load - value).abs().max(carrier - value) } else { load + carrier - value - self.switch_cost };
        (excess > self.tolerance(weight)).then_some(excess)
    }

    pub fn is_worth_posting(&self, old: i64, new: i64, side: crate::layout::Side) -> bool {
        old != new && (self.is_safe || new == self.base[side] || (old - new).abs() > self.posting.min(old.max(new) / 32))
    }

    /// How far a price may fall below what the edges outside its block would leave a vertex.
    pub fn slack(&self, strain: u8, spare: u32) -> i64 {
        let doublings = u32::from(strain) + spare.max(1).ilog2() / 2 + 4 * self.urgency;
        let most = self.slack_max << strain.saturating_sub(5).min(18);
        if self.is_safe { i64::MAX / 2 } else { (self.slack << doublings.min(self.slack.leading_zeros() - 2)).min(most) }
    }

    /// How many edges of a vertex with so many `spare` places each cell of its line sends to its block, and how many it may wish for.
    #[inline]
    pub fn list_lens(&self, spare: u64, line_len: u64) -> [usize; 2] {
        let most = u64::from(self.block_vertices) / 8;
        [self.inner, self.outer].map(|count| (count + (2 * spare.saturating_sub(1)).min(most)).div_ceil(line_len) as usize)
    }

    /// The block for new business with a vertex.
    pub fn block_for(&self, id: u64) -> CellId {
        CellId(Coin::new((self.cycle / 8).into()).below(id, self.open_count.into()) as u16)
    }

    pub fn is_open(&self, block: CellId) -> bool {
        block.0 < self.open_count
    }

    /// Of two blocks that want a vertex, that with the lower rank gets it.
    pub fn rank(&self, block: CellId) -> (bool, u64) {
        (!self.is_open(block), Coin::new((self.cycle / self.epoch).into()).with(0).toss(block.0.into()))
    }
}

pub static STATS: [std::sync::atomic::AtomicU64; 16] = [const { std::sync::atomic::AtomicU64::new(0) }; 16];
pub const STAT_NAMES: [&str; 16] = ["home", "wfree", "wrest", "wblock", "hotno", "refused", "evict", "evheld", "held", "posts", "asks", "changes", "edges", "members", "wishes", "scans"];
pub fn stat(at: usize, by: u64) { STATS[at].fetch_add(by, std::sync::atomic::Ordering::Relaxed); } // STAT
