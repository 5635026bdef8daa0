//! The kinds of measure that this program has.

mod betweenness;
mod matching;

use roundhouse_betweenness::Effort;
use roundhouse_plan::Cluster;
use roundhouse_rounds::Kinds;

pub use betweenness::BetweennessKind;
pub use matching::MatchingKind;

/// All of them. A new kind of measure is one more line here.
pub fn kinds(cluster: &Cluster) -> Kinds {
    Kinds::default()
        .with(MatchingKind::of(cluster))
        .with(BetweennessKind(Effort::USUAL))
        .with(roundhouse_degree::DegreeKind)
}
