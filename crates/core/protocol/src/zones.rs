//! Spreading a choice of nodes over their zones.

use std::collections::BTreeMap;

/// `items` in an order in which the zones take turns, so that any few from the front are in as many zones as can be.
///
/// ```
/// let order = roundhouse_protocol::zones_in_turn(["a1", "a2", "a3", "b1", "c1", "c2"], |node| &node[..1]);
/// assert_eq!(order, ["a1", "b1", "c1", "a2", "c2", "a3"]);
/// ```
pub fn zones_in_turn<T, Z: Ord>(items: impl IntoIterator<Item = T>, zone: impl Fn(&T) -> Z) -> Vec<T> {
    let mut counts = BTreeMap::new();
    let with_turn = |item| (*counts.entry(zone(&item)).and_modify(|count| *count += 1).or_insert(0_usize), item);
    let mut turns: Vec<_> = items.into_iter().map(with_turn).collect();
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, item)| item).collect()
}
