//! P10, `exact`, `cost_bound`, and the proof that the prices give of a bound.

use std::collections::{BTreeMap, BTreeSet};

use super::life::Life;
use super::results::{Batch, Finding, missing, require};
use super::shown::{PRICE_UNIT, Steadiness, Weighed};
use crate::judge::{Rule, Verdict};
use crate::record::{At, Call, Settings, View};
use crate::reference::{Claim, Pair, Side, UNMATCHED_CENTS};

/// What a replay remembers, so that it can hold a result against the one before.
#[derive(Default)]
pub struct Past {
    /// The last batch in which a request left each edge absent that had been there.
    pub absent: BTreeMap<Pair, u64>,
    /// The last batch that was read, with its claims if they are known.
    last: Option<(u64, Option<Vec<Claim>>)>,
    /// How much may be spent on optima, of which one costs the square of the number of edges.
    allowance: u64,
    settings: Settings,
}

impl Life<'_> {
    /// Whether no batch between two published ones has a result: each was denied after the later was shown, while the graph lived.
    fn are_consecutive(&self, earlier: u64, later: u64) -> bool {
        let reads = |batch| self.reads[&batch].iter().map(|read| read.exchange);
        let (from_us, to_us) = (reads(later).map(|it| it.done_us).min(), reads(earlier).map(|it| it.sent_us).max());
        (earlier + 1..later).all(|batch| {
            let asked = self.calls.iter().filter(|it| *it.1 == Call::Read(View::Summary, At::Exact(batch)));
            let mut denials = asked.map(|it| it.0).filter(|it| it.status() == Some(404));
            denials.any(|it| from_us <= Some(it.sent_us) && Some(it.done_us) <= to_us)
        })
    }
}

impl Past {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// Judges the next `result`. `highest` gives the greatest capacity of a right vertex that was replaced from some batch on.
    pub fn check(
        &mut self,
        result: &Batch,
        highest: impl Fn(u64, u64) -> usize,
        allowance: u64,
        verdict: &mut Verdict,
    ) {
        let (life, number, claims) = (result.life, result.number, result.claims());
        if !life.reads.contains_key(&number) {
            return;
        }
        let last = self.last.replace((number, claims.clone()));
        self.allowance += allowance;
        let (Some((exchange, summary)), Some(claims)) = (life.summary_at(number), claims) else { return };
        let (Some(steadiness), mut findings) = (summary.steadiness.0, Vec::new()) else { return };
        findings.push(result.check_cost_bound(summary, &claims));
        findings.extend(life.graph.switch_cost.map(|cost| check_stated_cost(steadiness, cost, verdict)));
        if let Some((earlier, Some(old_claims))) = last
            && let (Some(old), Some(new)) = (life.pairs_at(earlier), life.pairs_at(number))
            && life.are_consecutive(earlier, number)
        {
            verdict.count("consecutive results");
            let is_standing = |pair: &Pair| self.absent.get(pair).is_none_or(|&batch| batch <= earlier);
            let mut standing = missing(old, new);
            standing.retain(is_standing);
            let is_lowered = |right| highest(right, earlier + 1) > result.graph.capacity(right);
            let exempt = result.exempt_vertices(&old_claims, &claims);
            let is_exempt = |&(left, right): &Pair| {
                exempt.contains(&(Side::Left, left)) || exempt.contains(&(Side::Right, right)) || is_lowered(right)
            };
            if life.graph.switch_cost.is_some_and(|defined| steadiness.hundredths() < 100 * u64::from(defined)) {
                let kept = old.iter().filter(|&pair| is_standing(pair) && !is_exempt(pair));
                let weight = kept.filter_map(|&pair| result.graph.worth(pair)).sum();
                findings.push(self.check_need(weight, summary.summary.upper_bound, steadiness));
            }
            // A known issue: without a filter, the auction publishes chains of evictions that it has not finished.
            let is_filtered = self.settings.has_filter || life.graph.switch_cost.is_some();
            let may_lose = !is_filtered && steadiness.hundredths() == 0 && !steadiness.exact;
            for part in parts(&standing, &missing(new, old)).iter().filter(|it| !it.iter().flatten().any(is_exempt)) {
                (!part[0].is_empty() && steadiness.hundredths() > 0).then(|| verdict.count("switches"));
                match result.check_switch(part, steadiness) {
                    Err(_) if may_lose => verdict.count("changes for a loss"),
                    finding => findings.push(finding),
                }
            }
            let cost = result.graph.fingerprint().1.pow(2);
            if steadiness.exact && cost <= self.allowance {
                self.allowance -= cost;
                verdict.count("exact results");
                findings.push(result.check_none_is_better(old, new, &claims, steadiness));
            }
        }
        for (rule, what) in findings.into_iter().filter_map(Result::err) {
            verdict.breach(rule, format!("{exchange}: {what:.600}"));
        }
    }

    /// P4 needs no lower switch cost if the old pairs that nothing forces out, which have this `weight`, are near enough to the `bound`.
    fn check_need(&self, weight: u64, bound: u64, steadiness: Steadiness) -> Finding {
        let factor_thousandths = 2000 + u128::from(self.settings.epsilon_thousandths);
        require(1000 * u128::from(bound) > u128::from(weight) * factor_thousandths, Rule::P10Steady, || {
            format!("{steadiness:?} is lowered without need, as old pairs weigh {weight} and the bound is {bound}")
        })
    }
}

/// A result has its definition's switch cost at most.
fn check_stated_cost(steadiness: Steadiness, defined: u32, verdict: &mut Verdict) -> Finding {
    (steadiness.hundredths() < 100 * u64::from(defined)).then(|| verdict.count("lowered switch costs"));
    require(steadiness.hundredths() <= 100 * u64::from(defined), Rule::P10Steady, || {
        format!("{steadiness:?} is above the definition's {defined}")
    })
}

/// The connected parts of a change, each as the pairs that it has undone and those that it has made.
fn parts(undone: &[Pair], made: &[Pair]) -> Vec<[Vec<Pair>; 2]> {
    let ends = |(left, right): Pair| [(Side::Left, left), (Side::Right, right)];
    let mut unseen = BTreeSet::from_iter(undone.iter().map(|&it| (0, it)).chain(made.iter().map(|&it| (1, it))));
    let mut touching = BTreeMap::<_, Vec<_>>::new();
    unseen.iter().for_each(|&it| ends(it.1).into_iter().for_each(|end| touching.entry(end).or_default().push(it)));
    let mut parts = Vec::new();
    while let Some(&first) = unseen.first() {
        let (mut part, mut reached) = ([Vec::new(), Vec::new()], vec![first]);
        while let Some(change @ (kind, pair)) = reached.pop() {
            if unseen.remove(&change) {
                part[kind].push(pair);
                reached.extend(ends(pair).iter().filter_map(|end| touching.remove(end)).flatten());
            }
        }
        parts.push(part);
    }
    parts
}

fn count_by_right(claims: &[Claim]) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    claims.iter().for_each(|claim| *counts.entry(claim.right).or_default() += 1);
    counts
}

impl Batch<'_> {
    /// The ends of the newly claimed pairs, and of those whose claims have ended on a vertex that had too many.
    fn exempt_vertices(&self, old_claims: &[Claim], claims: &[Claim]) -> BTreeSet<(Side, u64)> {
        let [old, new] = [old_claims, claims].map(|all| BTreeSet::from_iter(all.iter().map(|it| (it.left, it.right))));
        let counts = count_by_right(old_claims);
        let surplus = old.difference(&new).filter(|pair| counts[&pair.1] > self.graph.capacity(pair.1));
        new.difference(&old)
            .chain(surplus)
            .flat_map(|&(left, right)| [(Side::Left, left), (Side::Right, right)])
            .collect()
    }

    fn check_switch(&self, [undone, made]: &[Vec<Pair>; 2], steadiness: Steadiness) -> Finding {
        let [lost, won] = [undone, made].map(|pairs| pairs.iter().filter_map(|&it| self.graph.worth(it)).sum::<u64>());
        require(100 * won >= 100 * lost + steadiness.hundredths() * undone.len() as u64, Rule::P10Steady, || {
            format!("pairs of weight {lost} gave way to {won} at {steadiness:?}: {undone:?} to {made:?}")
        })
    }

    fn check_none_is_better(&self, old: &[Pair], new: &[Pair], claims: &[Claim], steadiness: Steadiness) -> Finding {
        let bonus = |pair| if old.binary_search(&pair).is_ok() { steadiness.hundredths() } else { 0 };
        let value = |pair, worth| 100 * worth + bonus(pair);
        let own: u64 = new.iter().filter_map(|&pair| Some(value(pair, self.graph.worth(pair)?))).sum();
        let best = self.graph.best_value(claims, None, value);
        require(own >= best, Rule::Exact, || {
            format!("at {steadiness:?} its pairs are worth {own} hundredths, and others {best}")
        })
    }

    /// What an exact summary must say of itself.
    pub fn check_exact_bound(Weighed { summary, weight, steadiness, .. }: &Weighed) -> Finding {
        let Some(steadiness) = steadiness.0.filter(|it| it.exact) else { return Ok(()) };
        let gap = u128::from(summary.upper_bound.saturating_sub(*weight));
        require(100 * gap <= u128::from(steadiness.hundredths()) * u128::from(summary.size), Rule::Exact, || {
            format!("its bound is {gap} above the weight of its {} pairs, at {steadiness:?}", summary.size)
        })
    }

    fn check_cost_bound(&self, stated @ Weighed { summary, weight, cost, .. }: &Weighed, claims: &[Claim]) -> Finding {
        let bound = stated.steadiness.0.and_then(|it| it.cost_bound);
        require(bound.is_some() == cost.is_some(), Rule::Form, || "`cost_bound` goes with `cost`".to_owned())?;
        let Some((bound, cost)) = bound.zip(*cost) else { return Ok(()) };
        // That much follows from the upper bound.
        let plain = cost.saturating_sub(summary.upper_bound.saturating_sub(*weight));
        let least = || {
            summary.size * u64::from(UNMATCHED_CENTS) - self.graph.best_value(claims, Some(summary.size), |_, it| it)
        };
        require(bound == plain || (bound > plain && bound <= least()), Rule::Exact, || {
            format!("its `cost_bound` of {bound} is not from {plain} to {}", least())
        })
    }

    /// Adds up the contract's sum.
    pub fn check_prices(&self, prices: &[(u64, u128)]) -> Finding {
        let are_listed_once = prices.is_sorted_by(|a, b| a.0 < b.0) && prices.iter().all(|it| it.1 > 0);
        require(are_listed_once, Rule::Form, || "a price is 0, or a vertex has two".to_owned())?;
        let (Some((_, stated)), Some(claims)) = (self.life.summary_at(self.number), self.claims()) else {
            return Ok(());
        };
        let (prices, counts) = (BTreeMap::from_iter(prices.iter().copied()), count_by_right(&claims));
        let places = |right| self.graph.capacity(right).saturating_sub(counts.get(&right).copied().unwrap_or(0));
        let claimed = BTreeMap::from_iter(claims.iter().map(|claim| (claim.left, claim.right)));
        let mut profits = BTreeMap::<u64, u128>::new();
        for ((left, right), worth) in self.graph.worths() {
            let (worth, profit) = (u128::from(worth) * PRICE_UNIT, profits.entry(left).or_default());
            match claimed.get(&left) {
                Some(&own) if own == right => *profit = worth,
                None if places(right) > 0 => {
                    *profit = worth.saturating_sub(prices.get(&right).copied().unwrap_or(0)).max(*profit);
                }
                _ => {}
            }
        }
        let rents = prices.iter().map(|(&right, price)| price.saturating_mul(places(right) as u128));
        let sum = rents.chain(profits.into_values()).fold(0, u128::saturating_add) / PRICE_UNIT;
        let bound = stated.summary.upper_bound;
        require(sum <= bound.into(), Rule::Exact, || format!("the prices prove {sum}, and not {bound}"))
    }
}
