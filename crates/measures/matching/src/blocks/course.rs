//! What all cells agree on: the totals of each phase, and what they carry from job to job.

use super::homes::Account;
use crate::store::Sum;
use crate::switch_cost::ChosenSwitchCost;
use crate::word::packed;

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
        /// It is 0 only if the cell has said nothing else, and knows of no free load that may be beside a spare place.
        waiting: u64,
        /// The wishes that it has sent, and the pairs that may call for some.
        busy: u64,
        /// About how many vertices want a block that none has asked for.
        seeds: u64,
        /// Whether closed vertices may have places.
        opened: u64,
        /// Its carriers that have lent more places than they have, and are not counted in this cycle.
        uncounted: u64,
        heaviest: u32,
        /// What its block has, and can take. In the sum, `members` is the number of blocks that have any.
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
        /// Whether it has said anything else, and whether a further job would give room back.
        has_spoken: u64,
        is_untidy: u64,
        /// These are maxima.
        stored_bytes: u64,
        peak_bytes: u64,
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
            uncounted: self.uncounted + it.uncounted,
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
    /// The same after another cycle. Less than `enough` is no progress.
    pub fn after(self, weight: u64, bound: u64, enough: u64) -> Self {
        let gain = weight.saturating_sub(self.weight).saturating_add(self.bound.saturating_sub(bound));
        match gain > enough {
            true => Self { weight: weight.max(self.weight), bound: bound.min(self.bound), idle_cycles: 0 },
            false => Self { idle_cycles: self.idle_cycles.saturating_add(1), ..self },
        }
    }

    pub const FRESH: Self = Self { weight: 0, bound: u64::MAX, idle_cycles: 0 };
}

packed! {
    /// What every cell carries from job to job, all alike.
    Course {
        cycle: u32,
        /// The edges and capacities after the last job, and the working memory that it asked for.
        items: u64,
        working_bytes: u64,
        chosen_switch_cost: ChosenSwitchCost,
        /// The rest is of the last cycle.
        switch_cost: i64,
        pairs: Sum,
        heaviest: u32,
        /// See [`scale_of`](super::terms::scale_of).
        top: u32,
        scale: i64,
        /// New business goes to so many blocks.
        open_count: u16,
        demand: u64,
        block_slots: u64,
        /// Since the last update.
        quiet_cycles: u32,
        patience: Patience,
    }
}
