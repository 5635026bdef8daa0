//! A solver: it turns its share of the sample into a problem for `flow`, and the solution into news.
//!
//! This is where rounds are compressed. However many proposals, rejections and displacements the solution stands for, it
//! costs no exchange.

use crate::claims;
use crate::collector::collect;
use crate::flow::{NONE, Offer, Problem};
use crate::gauge::{STEPS, TIGHT};
use crate::layout::{Layout, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{CLAIMS, Claim, ClaimedPair, Edge, OPEN_CARRIERS, UNKNOWN_SPARE, edges};
use crate::news::{self, News};
use crate::prices::TEMPERATURE;
use crate::store::{Ids, Sum};
use crate::summary::digest_term;
use crate::weight::Weight;

/// The most memory that an edge takes here: in the inbox, as an offer, and as a carrier that has no other.
pub const EDGE_BYTES: usize = 25 + 11;
/// The same for a load. Its news takes the place of its carriers' memory.
pub const LOAD_BYTES: usize = 8 + 8 + 16 + 1 + CARRIER_BYTES;
/// The same for a carrier. There is room for one with each load, and for more in what is left.
const CARRIER_BYTES: usize = 56;

/// The share of its weight that a pair gets on top, so that it is not undone for a trifle. It is the one setting for churn.
const PAIR_BONUS: f32 = 1.0 / 64.0;
/// The factor of an offer that is worth just its weight.
const PAR: u16 = 1024;

/// What a solver's news will add to the totals.
#[derive(Default)]
pub struct Solved {
    pub pairs: Sum,
    pub claims: Sum,
    pub excess: i64,
}

/// One solver's share of the sample.
#[derive(Default)]
struct Share {
    loads: Vec<u64>,
    /// Whether each load has a pair, which is then its first offer.
    is_paired: Vec<bool>,
    carriers: Ids,
    spares: Vec<i32>,
}

impl Share {
    /// The number of a carrier. Whoever names its `spare` places is right, and the others say zero.
    fn carrier(&mut self, id: u64, spare: i16) -> u32 {
        let number = self.carriers.find(id).unwrap_or_else(|| self.carriers.push(id));
        if number as usize == self.spares.len() {
            self.spares.reserve_exact(if self.spares.len() == self.spares.capacity() {
                self.spares.len() / 4 + 16
            } else {
                0
            });
            self.spares.push(0);
        }
        if spare != 0 && spare != UNKNOWN_SPARE {
            self.spares[number as usize] = spare.into();
        }
        number
    }
}

/// What the solver maximises.
#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    /// The weight, less each pair's slack.
    ///
    /// A vertex that is left free is then worth half its price, as it will probably find a partner later. So a load
    /// with few options displaces one with many even for no gain, and a long augmenting path is walked in pieces.
    Prospects,
    /// The weight and the bonus, so that whatever is changed gains weight.
    Gain,
    /// The same, for a whole graph. No later sample would find what this one misses, so it is worth more work.
    Optimum,
    /// The weight alone, for an audit.
    Weight,
}

impl Aim {
    /// How often the solver may look at each edge.
    fn looks(self) -> usize {
        if self == Self::Optimum { 1024 } else { 16 }
    }

    /// What an edge is worth, for each [`PAR`] of its weight.
    fn factor(self, cost: u8, is_paired: bool) -> u16 {
        let slack = (i32::from(cost) - TIGHT) as f32 / STEPS as f32 * TEMPERATURE;
        // Any edge stays worth something, or a load could wait beside a spare place.
        let charge = slack.clamp(0.0, 0.875);
        let share = match (self, is_paired) {
            (Self::Weight, _) | (Self::Gain | Self::Optimum, false) => 1.0,
            (Self::Prospects, false) => 1.0 - charge,
            (Self::Prospects, true) => 1.0 + PAIR_BONUS - charge,
            (Self::Gain | Self::Optimum, true) => 1.0 + PAIR_BONUS,
        };
        (share * f32::from(PAR)) as u16
    }
}

/// Solves what the collectors have sent, by the first of `aims` that gains weight, and sends the changes towards their lines.
pub fn solve<W: Weight>(
    layout: &Layout,
    aims: &[Aim],
    most_bytes: usize,
    inbox: &Inbox,
    outbox: &mut Outbox,
) -> Solved {
    let sample = || inbox.read(Side::Right, edges::<W>());
    let load_count =
        sample().fold((0, None), |(count, last), it| (count + usize::from(last != Some(it.left)), Some(it.left))).0;
    let (loads, is_paired) = (Vec::with_capacity(load_count), Vec::with_capacity(load_count));
    let mut share = Share { loads, is_paired, ..Share::default() };
    let mut problem =
        Problem { starts: Vec::with_capacity(load_count + 1), offers: Vec::with_capacity(sample().count()), bonus: 0 };
    let used_bytes = load_count * LOAD_BYTES + problem.offers.capacity() * EDGE_BYTES;
    let more_carriers = most_bytes.saturating_sub(used_bytes) / CARRIER_BYTES;
    sample().for_each(|edge| {
        if share.loads.last() != Some(&{ edge.left }) {
            share.loads.push(edge.left);
            share.is_paired.push(edge.is(Edge::<W>::PAIRED));
            problem.starts.push(problem.offers.len() as u32);
        }
        let is_crowded = share.spares.len() >= share.loads.len() + more_carriers;
        if is_crowded && !edge.is(Edge::<W>::PAIRED) && share.carriers.find(edge.right).is_none() {
            return;
        }
        let carrier = share.carrier(edge.right, edge.spare);
        problem.offers.push(Offer { carrier, weight: edge.weight.get(), factor: 0, cost: edge.cost });
    });
    problem.starts.push(problem.offers.len() as u32);
    for open in inbox.read(Side::Right, OPEN_CARRIERS) {
        share.carriers.find(open.id).into_iter().for_each(|number| share.spares[number as usize] = open.spare.into());
    }
    let mut granted = collect(|| inbox.read(Side::Right, CLAIMS));
    granted.iter().for_each(|claim| _ = share.carrier(claim.pair.right, claim.spare));
    claims::grant(&mut granted, layout, outbox);

    let starts = problem.starts.clone();
    let old = |load: u32| share.is_paired[load as usize].then(|| starts[load as usize]);
    let excess = |spares: &[i32]| spares.iter().map(|&spare| i64::from(-spare.min(0))).sum::<i64>();
    let old_excess = excess(&share.spares);
    let mut is_forced = old_excess > 0;
    let is_claimed = |load: u32| granted.binary_search_by_key(&share.loads[load as usize], |it| it.pair.left).is_ok();
    let all_loads = || 0..share.loads.len() as u32;
    for Claim { pair, .. } in &granted {
        share.spares[share.carriers.find(pair.right).expect("it was added") as usize] -= 1;
        is_forced = true;
    }
    all_loads().filter_map(old).for_each(|at| share.spares[problem.offers[at as usize].carrier as usize] += 1);

    let weight = |problem: &Problem, at: u32| problem.offers.get(at as usize).map_or(0, |it| u64::from(it.weight));
    let old_weight: u64 = all_loads().filter_map(old).map(|at| weight(&problem, at)).sum();
    let granted_weight: u64 = granted.iter().map(|claim| u64::from(claim.pair.weight)).sum();
    let (mut new, mut is_better) = (Vec::new(), false);
    for &aim in aims {
        for load in all_loads() {
            for at in problem.offers_of(load) {
                let offer = &mut problem.offers[at as usize];
                offer.factor = aim.factor(offer.cost, old(load) == Some(at));
            }
        }
        // Loads with pairs go first, and mostly keep them at once. The searches of the others then find a full market.
        // But in an audit the bidders do. Once many of them were in a fleet, a search would be cut short before it found an old pair.
        let goes_first = |load: u32| match aim {
            Aim::Weight => problem.offers_of(load).len() > usize::from(old(load).is_some()),
            _ => old(load).is_some(),
        };
        let order =
            [true, false].into_iter().flat_map(|first| all_loads().filter(move |&load| goes_first(load) == first));
        drop(new);
        new = problem.solve(
            share.spares.iter().map(|&spare| spare.max(0) as u32),
            order.filter(|&load| !is_claimed(load)),
            aim.looks(),
        );
        is_better = granted_weight + new.iter().map(|&at| weight(&problem, at)).sum::<u64>() > old_weight;
        if is_better {
            break;
        }
    }
    let new = |load: u32| Some(new[load as usize]).filter(|&at| at != NONE);

    let mut solved = Solved { excess: excess(&share.spares) - old_excess, ..Solved::default() };
    let changed = || all_loads().filter(|&load| (is_better || is_forced) && old(load) != new(load));
    let of_load = |load: u32, at: Option<u32>, has_begun| {
        let Offer { carrier, weight, cost, .. } = problem.offers[at? as usize];
        Some(News {
            ids: [share.loads[load as usize], share.carriers.id(carrier)],
            weight,
            cost,
            owner: None,
            has_begun,
        })
    };
    let all_news = || {
        let ended = changed().filter_map(|load| of_load(load, old(load), false));
        let begun = changed().filter_map(|load| of_load(load, new(load), true));
        let claimed = granted.iter().map(|&Claim { pair: ClaimedPair { left, right, weight, owner }, .. }| News {
            ids: [left, right],
            weight,
            cost: 0,
            owner: Some(owner),
            has_begun: true,
        });
        ended.chain(begun).chain(claimed)
    };
    for news in all_news() {
        solved.pairs.note(news.weight, digest_term(news.ids[0], news.ids[1]), news.has_begun);
        news.owner.into_iter().for_each(|_| solved.claims.note(news.weight, 0, true));
    }
    news::send_across::<W, _>(layout, all_news, outbox);
    solved
}
