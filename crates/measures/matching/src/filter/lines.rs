//! What one line knows after the first exchange: a row where its loads go, and a column who takes whose place.

use super::messages::{Departure, Difference, Handover, MADE, UNDONE};

/// The departures among a row's differences, in order of loads. One that sleeps whole is left out, unless it is among the `bidders`.
pub fn departures(row: &[Difference], bidders: &[u64]) -> Vec<Departure> {
    let mut row = Vec::from_iter(row.iter().copied().filter(|it| it.kind >= UNDONE));
    row.sort_by_key(|it| (it.pair.left, it.kind));
    let departure = |same: &[Difference]| {
        let (from, to) = (same[0], same.get(1).copied().unwrap_or_default());
        let is_needed = || same.iter().any(|it| it.sleep == 0) || bidders.binary_search(&{ from.pair.left }).is_ok();
        (from.kind == UNDONE && is_needed()).then(|| Departure {
            pair: from.pair,
            to: to.pair.right,
            to_weight: to.pair.weight,
            sleeps: [from.sleep, to.sleep],
            is_old: same.iter().all(|it| it.is_old == 1).into(),
        })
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
            handovers.extend(unwanted.iter().map(|it| Handover { leaver: it.pair.left, ..Handover::default() }));
        }
        let awake = wanted.iter().zip(coming).filter(|(leaver, comer)| leaver.sleep == 0 || comer.sleep == 0);
        handovers.extend(awake.map(|(leaver, comer)| Handover {
            leaver: leaver.pair.left,
            comer: comer.pair.left,
            right: comer.pair.right,
            weight: comer.pair.weight,
            sleeps: [leaver.sleep, comer.sleep],
        }));
    }
    handovers
}
