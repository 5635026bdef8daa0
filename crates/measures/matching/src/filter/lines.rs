//! What one line knows after the first exchange: a row where its loads go, and a column who takes whose place.

use super::messages::{Departure, Difference, Handover, MADE, UNDONE};
use crate::store::Pair;

/// The departures among a row's differences, in order of loads.
pub fn departures(row: &[Difference]) -> Vec<Departure> {
    let mut row = Vec::from_iter(row.iter().copied().filter(|it| it.kind >= UNDONE));
    row.sort_by_key(|it| (it.pair.left, it.kind));
    let departure = |same: &[Difference]| {
        let to = same.get(1).map_or(Pair::default(), |it| it.pair);
        (same[0].kind == UNDONE).then_some(Departure { pair: same[0].pair, to: to.right, to_weight: to.weight })
    };
    row.chunk_by(|a, b| a.pair.left == b.pair.left).filter_map(departure).collect()
}

/// Adds `early` changes to some differences. One that restores what readers have cancels a difference.
pub fn amend(differences: &mut Vec<Difference>, early: impl Iterator<Item = Difference>) {
    let key = |it: &Difference| (it.pair.left, it.pair.right);
    let mut early = Vec::from_iter(early.map(|it| (it, true)));
    if early.is_empty() {
        return;
    }
    early.sort_unstable_by_key(|it| key(&it.0));
    differences.retain(|it| match early.binary_search_by_key(&key(it), |it| key(&it.0)) {
        Ok(at) if it.kind >= UNDONE => !std::mem::take(&mut early[at].1),
        _ => true,
    });
    differences.extend(early.into_iter().filter(|it| it.1).map(|it| it.0));
}

/// Gives the places that a column's loads leave to those that come. The `shrunk` carriers, in order, lose the places left over.
///
/// The auction's pairs fit, so those that come beyond those that leave have spare places. They are the heaviest.
pub fn handovers(column: &[Difference], shrunk: &[u64]) -> Vec<Handover> {
    let mut column = Vec::from_iter(column.iter().copied().filter(|it| it.kind >= UNDONE));
    column.sort_unstable_by_key(|it| (it.pair.right, it.kind, it.pair.weight, it.pair.left));
    let mut handovers = Vec::new();
    for same in column.chunk_by(|a, b| a.pair.right == b.pair.right) {
        let (leaving, coming) = same.split_at(same.partition_point(|it| it.kind != MADE));
        let (unwanted, wanted) = leaving.split_at(leaving.len().saturating_sub(coming.len()));
        if !unwanted.is_empty() && shrunk.binary_search(&{ same[0].pair.right }).is_ok() {
            handovers.extend(unwanted.iter().map(|it| Handover { leaver: it.pair.left, comer: 0, weight: 0 }));
        }
        handovers.extend(wanted.iter().zip(coming).map(|(leaver, comer)| Handover {
            leaver: leaver.pair.left,
            comer: comer.pair.left,
            weight: comer.pair.weight,
        }));
    }
    handovers
}
