//! Which differences readers get. Every cell decides that alike, from the departures and handovers of the whole grid.
//!
//! They form paths and rings, in which old and new pairs take turns and each is in the way of its neighbours. Of each, readers get
//! the heaviest pairs that fit, where an old one counts the switch cost more. Any connected part of that change could be left
//! out, so it gains that much. This also publishes the beginning of an unfinished chain, if that pays by itself.

use super::messages::{Departure, Difference, GONE, Handover, MADE, UNDONE};
use crate::store::{Pair, Sum};

const NONE: u32 = u32::MAX;
/// What a claim adds to a pair's value, and what the loss of its place takes off. Both are beyond all sums of weights.
const CLAIMED: i128 = 1 << 94;
const EVICTED: i128 = 1 << 95;

struct Link {
    departure: Departure,
    /// Who takes its place, or that nobody can keep it.
    handover: Option<Handover>,
    /// The link whose place its load takes.
    next: u32,
    has_previous: bool,
}

pub struct Chains(Vec<Link>);

/// The differences that stay hidden.
#[derive(Default)]
pub struct Withheld {
    /// The loads that keep their old pairs, with those carriers, in order.
    pub kept: Vec<[u64; 2]>,
    /// The same of the new pairs that are left out.
    pub refused: Vec<[u64; 2]>,
    /// What that adds to the auction's pairs.
    pub sum: Sum,
}

impl Withheld {
    pub fn has(&self, Difference { pair, kind }: Difference) -> bool {
        let list = if kind == MADE { &self.refused } else { &self.kept };
        kind >= UNDONE && list.binary_search(&[pair.left, pair.right]).is_ok()
    }

    fn add(&mut self, Difference { pair, kind }: Difference) {
        if kind == MADE { &mut self.refused } else { &mut self.kept }.push([pair.left, pair.right]);
        Difference { pair, kind: UNDONE + MADE - kind }.add_to(&mut self.sum);
    }
}

impl Chains {
    pub fn new(
        mut departures: Vec<Departure>,
        early: &[Difference],
        handovers: impl Iterator<Item = Handover>,
    ) -> Self {
        departures.sort_by_key(|it| it.pair.left);
        let known = departures.len();
        for &Difference { pair, kind } in early {
            let at = departures[..known].binary_search_by_key(&{ pair.left }, |it| it.pair.left);
            match (at.ok().map(|at| &mut departures[at]), kind) {
                (Some(it), MADE) if it.pair.right == pair.right => it.pair.weight = 0,
                (Some(it), MADE) => (it.to, it.to_weight) = (pair.right, pair.weight),
                (Some(it), _) => it.to_weight = 0,
                (None, MADE | GONE) => {}
                (None, _) => departures.push(Departure { pair, to: 0, to_weight: 0 }),
            }
        }
        departures.retain(|it| it.pair.weight > 0);
        departures.sort_by_key(|it| it.pair.left);
        let loads = Vec::from_iter(departures.iter().map(|it| it.pair.left));
        let unlinked = |departure| Link { departure, handover: None, next: NONE, has_previous: false };
        let mut links = Vec::from_iter(departures.into_iter().map(unlinked));
        for handover in handovers {
            let at = loads.binary_search(&{ handover.leaver }).expect("its row has told of the departure");
            links[at].handover = Some(handover);
            if let Some(previous) = loads.binary_search(&{ handover.comer }).ok().filter(|_| handover.weight > 0) {
                (links[previous].next, links[at].has_previous) = (at as u32, true);
            }
        }
        Self(links)
    }

    /// How many old pairs the auction has undone.
    pub fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// What to withhold at this switch cost. The `grants` are in order.
    pub fn withheld(&self, switch_cost: u32, grants: &[([u64; 2], bool)]) -> Withheld {
        let (mut withheld, mut is_seen) = (Withheld::default(), vec![false; self.0.len()]);
        let (mut pairs, mut values, mut path) = (Vec::new(), Vec::new(), Path::default());
        // Paths are walked from their starts. What is left then are rings.
        for is_ring in [false, true] {
            for (start, first) in self.0.iter().enumerate() {
                if is_seen[start] || (first.has_previous && !is_ring) {
                    continue;
                }
                pairs.clear();
                values.clear();
                let mut add = |pair: Pair, kind, penalty: i128| {
                    let is_claimed = grants.binary_search_by_key(&[pair.left, pair.right], |it| it.0).is_ok();
                    // The lowest bits break ties in favour of old pairs.
                    let bonus = if kind == UNDONE { (i128::from(switch_cost) << 28) + 1 } else { 0 };
                    values.push((i128::from(pair.weight) << 28) + bonus + CLAIMED * i128::from(is_claimed) - penalty);
                    pairs.push(Difference { pair, kind });
                };
                if let Some(Handover { comer, weight: weight @ 1.., .. }) = first.handover.filter(|_| !is_ring) {
                    add(Pair { left: comer, right: first.departure.pair.right, weight }, MADE, 0);
                }
                let mut at = start;
                while let Some(link) = self.0.get(at).filter(|_| !std::mem::replace(&mut is_seen[at], true)) {
                    let Departure { pair, to, to_weight } = link.departure;
                    add(pair, UNDONE, EVICTED * i128::from(link.handover.is_some_and(|it| it.weight == 0)));
                    (to_weight > 0).then(|| add(Pair { left: pair.left, right: to, weight: to_weight }, MADE, 0));
                    at = link.next as usize;
                }
                let chosen = pairs.iter().zip(path.choose(&values, is_ring));
                chosen.filter(|&(it, &is_chosen)| is_chosen == (it.kind == UNDONE)).for_each(|it| withheld.add(*it.0));
            }
        }
        withheld.kept.sort_unstable();
        withheld.refused.sort_unstable();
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
