//! P6: two clusters that were given the same batches publish the same results, bit for bit.

use super::labelled::Known;
use super::{History, Rule, Verdict};
use crate::record::Graph;

pub fn check([one, other]: &[History; 2], verdict: &mut Verdict) {
    for graph in [Graph::Compat, Graph::Routes] {
        let [ours, theirs] = [one, other].map(|history| {
            Vec::from_iter(history.log(graph).into_iter().map(|(receipt, write)| (receipt.batch, &write.updates)))
        });
        if ours != theirs {
            return verdict.breach(Rule::P6Repeatable, format!("the clusters cut {graph:?} into different batches"));
        }
    }
    for (key, sightings) in &one.sightings {
        let Some(others) = other.sightings.get(key) else { continue };
        let (ours, theirs) = (Known::from(sightings), Known::from(others));
        verdict.count("batches compared");
        let difference = if differ(ours.summary, theirs.summary) {
            format!("{:?} against {:?}", ours.summary, theirs.summary)
        } else if differ(ours.pairs, theirs.pairs) {
            "the pairs differ".to_owned()
        } else if differ(ours.ranking, theirs.ranking) {
            format!("rankings differ: {:?}", [ours, theirs].map(|known| known.ranking.map(|ranking| &ranking.head)))
        } else {
            continue;
        };
        verdict.breach(Rule::P6Repeatable, format!("{key:?}: {difference}"));
    }
    if verdict.figures.is_empty() {
        verdict.breach(Rule::P6Repeatable, "the records have no batch in common".to_owned());
    }
}

fn differ<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}
