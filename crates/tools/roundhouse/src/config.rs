//! Reading the configuration file, and telling one cluster from another by it.

pub use roundhouse_cli::config::{client_through, keys, read};
use roundhouse_linux::Identity;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Plan;

/// Who `node` says it is to others. It changes with a forced recovery, which so shuts out all that ran before it.
pub fn identity_on_the_network(plan: &Plan, node: NodeId) -> Identity {
    let generation = &plan.cluster().generation;
    let facts = (0..generation.number).map(u64::from).chain(generation.lost.iter().map(|lost| !u64::from(lost.0)));
    let facts = facts.chain(plan.cluster().copy);
    Identity { cluster: facts.fold(plan.fingerprint(), |hash, fact| mix(hash ^ fact)), node }
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::Cluster;

    use super::*;

    #[test]
    fn the_fingerprint_follows_the_settings_that_the_log_lacks() {
        let of = |cluster| Plan::new(&cluster).unwrap().fingerprint();
        let usual = Cluster::of_size(3);
        assert_eq!(of(usual.clone()), of(Cluster { round_delay_ms: 150, ..usual.clone() }));
        assert_eq!(of(usual.clone()), of(Cluster { seed: None, memory_bytes: 1 << 30, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { epsilon_thousandths: 2, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { manual_batches: true, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { id: 2, ..usual }));
    }

    #[test]
    fn a_forced_recovery_changes_who_may_connect_and_not_whose_the_disks_are() {
        let plan = |number, lost| {
            let generation = roundhouse_model::Generation { number, lost: vec![NodeId(lost)], above: None };
            Plan::new(&Cluster { generation, ..Cluster::of_size(3) }).unwrap()
        };
        for other in [plan(2, 0), plan(1, 1)] {
            assert_eq!(plan(1, 0).fingerprint(), other.fingerprint());
            assert_ne!(identity_on_the_network(&plan(1, 0), NodeId(2)), identity_on_the_network(&other, NodeId(2)));
        }
    }
}
