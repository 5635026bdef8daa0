//! Judging whether a change of the pairs has paid its switch cost, and adding up the bound that prices prove.

use std::collections::{BTreeMap, BTreeSet};

use super::Graph;
use crate::Edge;

/// Pairs that differ between two results, and are connected by shared vertices.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Switch {
    /// The pairs that have ended.
    pub undone: Vec<Edge>,
    /// Those that have begun.
    pub made: Vec<Edge>,
}

impl Switch {
    /// The connected parts of the difference between two results.
    ///
    /// ```
    /// use roundhouse_workload::reference::Switch;
    ///
    /// let switches = Switch::between(&[(1, 10), (3, 30)].into(), &[(1, 11), (2, 10), (3, 30), (4, 40)].into());
    /// assert_eq!(Vec::from_iter(switches.iter().map(|it| (it.undone.len(), it.made.len()))), [(1, 2), (0, 1)]);
    /// ```
    pub fn between(old: &BTreeSet<Edge>, new: &BTreeSet<Edge>) -> Vec<Self> {
        let ends = |(left, right): Edge| [(false, left), (true, right)];
        let (mut unseen, mut pairs_of, mut switches) = (old ^ new, BTreeMap::<_, Vec<Edge>>::new(), Vec::new());
        for &pair in &unseen {
            ends(pair).into_iter().for_each(|end| pairs_of.entry(end).or_default().push(pair));
        }
        while let Some(first) = unseen.pop_first() {
            let (mut switch, mut stack) = (Self::default(), vec![first]);
            while let Some(pair) = stack.pop() {
                if old.contains(&pair) { &mut switch.undone } else { &mut switch.made }.push(pair);
                let neighbours = ends(pair).into_iter().flat_map(|end| pairs_of.remove(&end).unwrap_or_default());
                stack.extend(neighbours.filter(|neighbour| unseen.remove(neighbour)));
            }
            switches.push(switch);
        }
        switches
    }

    /// All its pairs.
    pub fn pairs(&self) -> impl Iterator<Item = Edge> {
        self.undone.iter().chain(&self.made).copied()
    }

    /// What it gains at the weights of `graph`, which must have all its pairs.
    pub fn gain(&self, graph: &Graph) -> i64 {
        let weight = |&(left, right): &Edge| i64::from(graph.weight(left, right).expect("a pair is an edge"));
        self.made.iter().map(weight).sum::<i64>() - self.undone.iter().map(weight).sum::<i64>()
    }
}

impl Graph {
    /// The bound on every matching with these `claims`, by the right vertices' prices in hundredths of a weight.
    ///
    /// ```
    /// use roundhouse_model::Update;
    /// use roundhouse_workload::reference::Graph;
    ///
    /// let mut graph = Graph::new(true);
    /// graph.extend([Update::weighted(1, 10, 9), Update::weighted(2, 10, 5)]);
    /// assert_eq!([0, 500].map(|price| graph.bound_by_prices([], |_| price)), [14, 9]);
    /// assert_eq!(graph.bound_by_prices([(2, 10)], |_| 500), 5);
    /// ```
    pub fn bound_by_prices(&self, claims: impl IntoIterator<Item = Edge>, price: impl Fn(u64) -> u64) -> u64 {
        let claims = BTreeMap::from_iter(claims);
        let rights = self.edges().map(|edge| edge.1).chain(self.capacities().map(|it| it.0));
        let mut places = BTreeMap::from_iter(rights.map(|right| (right, u64::from(self.capacity(right)))));
        claims.values().for_each(|&right| _ = places.entry(right).and_modify(|it| *it = it.saturating_sub(1)));
        let mut profits = BTreeMap::<u64, u64>::new();
        for (left, right, weight) in self.weighted_edges() {
            let profit = match claims.get(&left) {
                Some(&claimed) if claimed == right => 100 * u64::from(weight),
                None if places[&right] > 0 => (100 * u64::from(weight)).saturating_sub(price(right)),
                _ => 0,
            };
            profits.entry(left).and_modify(|best| *best = profit.max(*best)).or_insert(profit);
        }
        let rents = places.iter().filter(|it| *it.1 > 0).map(|(&right, &count)| price(right) * count);
        (rents.chain(profits.into_values()).map(u128::from).sum::<u128>() / 100).try_into().unwrap_or(u64::MAX)
    }
}
