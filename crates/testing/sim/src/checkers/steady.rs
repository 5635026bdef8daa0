//! P10: each connected part of a change gains the switch cost for every pair that it undoes. That is the definition's, unless P4 needs a lower one.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_plan::Cluster;
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Switch;

use super::repeatable::CalmResult;
use super::truth::Truth;
use super::{Verdict, require};

/// A job of blocks that has had more exchanges may give P10 up for P4, and then reports no switch cost.
const STEADY_EXCHANGES_MAX: u32 = 20;

/// The auction without a filter states no switch cost, and is known to break P10. Its results are not judged.
pub(super) fn check(truth: &Truth, results: &[CalmResult], cluster: &Cluster) -> Verdict {
    let is_filtered = cluster.filter || cluster.compat_switch_cost.is_some();
    let mut graph = truth.empty_graph();
    for (batch, (old, new)) in truth.batches.iter().skip(1).zip(results.iter().zip(results.iter().skip(1))) {
        let (capacities, mut interrupted) = (BTreeMap::from_iter(graph.capacities()), BTreeSet::new());
        batch.updates.iter().for_each(|&update| graph.apply_watching(update, |edge| _ = interrupted.insert(edge)));
        require!(new.exactness.is_some() || !is_filtered, "batch {} states no switch cost", batch.number);
        let may_have_thawed = cluster.blocks && new.exchanges > STEADY_EXCHANGES_MAX;
        let Some(exactness) =
            new.exactness.filter(|it| !may_have_thawed || it.is_exact || it.switch_cost_hundredths > 0)
        else {
            continue;
        };
        // A claim may have ended and been granted again within the batch, and that changes no pair.
        let (lefts, rights): (BTreeSet<_>, BTreeSet<_>) = new.claims.difference(&old.claims).copied().unzip();
        let old_claims = |right| old.claims.iter().filter(|claim| claim.1 == right).count() as u32;
        let is_lowered = |right| graph.capacity(right) < old_claims(right).max(*capacities.get(&right).unwrap_or(&1));
        let is_exempt = |(left, right): Edge| lefts.contains(&left) || rights.contains(&right) || is_lowered(right);
        let standing = BTreeSet::from_iter(old.pairs.iter().copied().filter(|it| graph.contains(it.0, it.1)));
        if cluster.compat_switch_cost.is_some_and(|defined| exactness.switch_cost_hundredths < 100 * u64::from(defined))
        {
            // To keep these pairs and change no others would have been a result too.
            let kept = standing.difference(&interrupted).filter(|&&pair| !is_exempt(pair));
            let weight: u128 = kept.filter_map(|it| graph.weight(it.0, it.1)).map(u128::from).sum();
            let is_needed =
                1000 * u128::from(new.upper_bound) > weight * (2000 + u128::from(cluster.epsilon_thousandths));
            require!(is_needed, "batch {} has {exactness:?} without need, as old pairs weigh {weight}", batch.number);
        }
        // Cells cannot tell where requests end, so the promise must hold however the batch was cut into those.
        for old_pairs in [&standing - &interrupted, standing] {
            for switch in Switch::between(&old_pairs, &new.pairs).iter().filter(|it| !it.pairs().any(is_exempt)) {
                let owed = exactness.switch_cost_hundredths as i64 * switch.undone.len() as i64;
                require!(100 * switch.gain(&graph) >= owed, "batch {} has {switch:?} at {exactness:?}", batch.number);
            }
        }
    }
    Ok(())
}
