//! Which differences readers get. Every cell decides that alike, from the departures and handovers of the whole grid.
//!
//! They form paths and rings, in which old and new pairs take turns and each is in the way of its neighbours. Of each, readers get
//! the heaviest pairs that fit, where an old one counts the switch cost more. Any connected part of that change could be left
//! out, so it gains that much. This also publishes the beginning of an unfinished chain, if that pays by itself.

use roundhouse_model::Coin;

use super::messages::{Departure, Difference, GONE, Handover, MADE, Nap, Sleep, UNDONE};
use crate::store::{Pair, Sum};

const NONE: u32 = u32::MAX;
/// What a claim adds to a pair's value, what the loss of its place takes off, and what holds one that sleeps as it is.
/// All are beyond any sum of weights.
const CLAIMED: i128 = 1 << 94;
const EVICTED: i128 = 1 << 95;
const FIXED: i128 = 1 << 96;

struct Link {
    departure: Departure,
    /// Who takes its place, or that nobody can keep it.
    handover: Option<Handover>,
    /// The link whose place its load takes.
    next: u32,
    has_previous: bool,
}

pub struct Chains(Vec<Link>);

/// The differences that are awake and stay hidden.
#[derive(Default)]
pub struct Withheld {
    /// In order.
    pub naps: Vec<Nap>,
    /// The sleeps of the chains that they touch, which end with this job, in order.
    pub woken: Vec<Sleep>,
    /// What that adds to the auction's pairs.
    pub sum: Sum,
}

/// How chains are judged.
pub struct Terms<'a> {
    pub switch_cost: u32,
    /// In order.
    pub grants: &'a [([u64; 2], bool)],
    /// A chain that has not changed is looked at once in so many jobs, on average.
    pub period: u8,
    pub coin: Coin,
}

impl Terms<'_> {
    fn value(&self, it: Difference) -> i128 {
        let is_claimed = self.grants.binary_search_by_key(&it.ends(), |grant| grant.0).is_ok();
        let fixed = FIXED * i128::from(it.sleep > 0);
        // The lowest bits break ties in favour of old pairs.
        let bonus = if it.kind == UNDONE { (i128::from(self.switch_cost) << 28) + 1 + fixed } else { -fixed };
        (i128::from(it.pair.weight) << 28) + bonus + CLAIMED * i128::from(is_claimed)
    }

    /// A chain stays awake if it is still changing, or touches one that sleeps.
    fn sleep(&self, chain: &[Difference]) -> Sleep {
        if self.period == 1 || chain.iter().any(|it| it.is_old == 0 || it.sleep > 0) {
            return 0;
        }
        let luck = self.coin.toss(chain[0].pair.left);
        let jobs = (luck >> 32) as u32 % (2 * u32::from(self.period) - 1);
        if jobs == 0 { 0 } else { ((luck as u32) << 8) | jobs }
    }
}

impl Chains {
    /// Also adds the `early` changes to `sum`, which has the differences that are awake.
    pub fn new(mut departures: Vec<Departure>, early: &[Difference], handovers: &[Handover], sum: &mut Sum) -> Self {
        departures.sort_by_key(|it| it.pair.left);
        let mut loads = Vec::from_iter(departures.iter().map(|it| it.pair.left));
        let alone = |pair, sleep: Sleep| Departure {
            pair,
            sleeps: [sleep, 0],
            is_old: u8::from(sleep > 0),
            ..Departure::default()
        };
        for &change @ Difference { pair, kind, mut sleep, .. } in early {
            match (loads.binary_search(&{ pair.left }).ok().map(|at| &mut departures[at]), kind) {
                (Some(it), MADE) if it.pair.right == pair.right => (it.pair.weight, sleep) = (0, it.sleeps[0]),
                (Some(it), MADE) => (it.to, it.to_weight, it.sleeps[1], it.is_old) = (pair.right, pair.weight, 0, 0),
                (Some(it), _) => it.to_weight = 0,
                (None, MADE | GONE) => {}
                (None, _) => departures.push(alone(pair, 0)),
            }
            // What it cancels was not counted if it slept.
            (sleep == 0).then(|| change.add_to(sum));
        }
        // A row does not tell of a pair that sleeps. Its weight does not matter.
        let untold = handovers.iter().filter(|it| it.sleeps[0] > 0 && loads.binary_search(&{ it.leaver }).is_err());
        departures.extend(untold.map(|it| alone(Pair { left: it.leaver, right: it.right, weight: 1 }, it.sleeps[0])));
        departures.retain(|it| it.pair.weight > 0);
        departures.sort_by_key(|it| it.pair.left);
        loads = departures.iter().map(|it| it.pair.left).collect();
        let unlinked = |departure| Link { departure, handover: None, next: NONE, has_previous: false };
        let mut links = Vec::from_iter(departures.into_iter().map(unlinked));
        for &handover in handovers {
            let at = loads.binary_search(&{ handover.leaver }).expect("its row has told of the departure");
            links[at].handover = Some(handover);
            let previous = loads.binary_search(&{ handover.comer }).ok();
            if let Some(previous) = previous.filter(|&it| handover.weight > 0 && links[it].departure.to_weight > 0) {
                (links[previous].next, links[at].has_previous) = (at as u32, true);
            }
        }
        Self(links)
    }

    pub fn withheld(&self, terms: &Terms) -> Withheld {
        let (mut withheld, mut is_seen) = (Withheld::default(), vec![false; self.0.len()]);
        let (mut chain, mut values, mut path) = (Vec::new(), Vec::new(), Path::default());
        // Paths are walked from their starts. What is left then are rings.
        for is_ring in [false, true] {
            for (start, first) in self.0.iter().enumerate() {
                if is_seen[start] || (first.has_previous && !is_ring) {
                    continue;
                }
                chain.clear();
                values.clear();
                let mut add = |difference, is_evicted: bool| {
                    values.push(terms.value(difference) - EVICTED * i128::from(is_evicted));
                    chain.push(difference);
                };
                if let Some(Handover { comer, right, weight: weight @ 1.., sleeps, .. }) =
                    first.handover.filter(|_| !is_ring)
                {
                    let pair = Pair { left: comer, right, weight };
                    add(Difference { pair, kind: MADE, sleep: sleeps[1], is_old: 1 }, false);
                }
                let mut at = start;
                while let Some(link) = self.0.get(at).filter(|_| !std::mem::replace(&mut is_seen[at], true)) {
                    let Departure { pair, to, to_weight, sleeps, is_old } = link.departure;
                    let is_evicted = link.handover.is_some_and(|it| it.weight == 0);
                    add(Difference { pair, kind: UNDONE, sleep: sleeps[0], is_old }, is_evicted);
                    let pair = Pair { left: pair.left, right: to, weight: to_weight };
                    (to_weight > 0).then(|| add(Difference { pair, kind: MADE, sleep: sleeps[1], is_old }, false));
                    at = link.next as usize;
                }
                let sleep = terms.sleep(&chain);
                if chain.iter().any(|it| it.sleep == 0) {
                    withheld.woken.extend(chain.iter().map(|it| it.sleep).filter(|&it| it > 0));
                }
                for (it, &is_chosen) in chain.iter().zip(path.choose(&values, is_ring)) {
                    if it.sleep == 0 && is_chosen == (it.kind == UNDONE) {
                        withheld.naps.push(Nap { ends: it.ends(), sleep });
                        Difference::new(it.pair, UNDONE + MADE - it.kind).add_to(&mut withheld.sum);
                    }
                }
            }
        }
        withheld.naps.sort_unstable_by_key(|it| it.ends);
        withheld.woken.sort_unstable();
        withheld
    }
}

/// Room for choosing among the values of one path or ring.
#[derive(Default)]
struct Path {
    /// The best sum of so many first values.
    best: Vec<i128>,
    is_chosen: Vec<bool>,
}

impl Path {
    /// The values with the greatest sum of which no two are neighbours.
    fn choose(&mut self, values: &[i128], is_ring: bool) -> &[bool] {
        let (mut from, mut to) = (0, values.len());
        if is_ring {
            // A ring lacks its first value or its last.
            (from, to) = if self.sum(&values[1..]) > self.sum(&values[..to - 1]) { (1, to) } else { (0, to - 1) };
        }
        self.sum(&values[from..to]);
        self.is_chosen.clear();
        self.is_chosen.resize(values.len(), false);
        while to > from {
            let is_chosen = self.best[to - from] > self.best[to - from - 1];
            self.is_chosen[to - 1] = is_chosen;
            to = to.saturating_sub(1 + usize::from(is_chosen));
        }
        &self.is_chosen
    }

    fn sum(&mut self, values: &[i128]) -> i128 {
        self.best.clear();
        self.best.push(0);
        let (mut before, mut last) = (0, 0);
        for &value in values {
            (before, last) = (last, (before + value).max(last));
            self.best.push(last);
        }
        last
    }
}
