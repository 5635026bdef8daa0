//! `roundhouse force-recovery`. It only writes the next generation into the configuration.

use anyhow::{Context, Result, ensure};
use roundhouse_model::{Batch, Generation, NodeId};

use super::{Membership, Target};

/// Batches stay below 2⁵³, up to which every reader of JSON counts exactly.
const ABOVE_END: u64 = 9_000_000_000_000_000;

/// The flags of `roundhouse force-recovery`.
#[derive(clap::Args)]
pub struct ForceRecovery {
    #[command(flatten)]
    target: Target,
    /// The log nodes whose logs are given up, as in 0,2. Name any that has not returned since an earlier recovery too,
    /// and workers that are gone, or their checkpoints may be waited for.
    #[arg(long, value_delimiter = ',')]
    lost: Vec<u32>,
    /// The highest batch that any client has seen. The new numbers pass it, even if it follows a restore that no disk shows.
    #[arg(long, value_name = "BATCH", value_parser = clap::value_parser!(u64).range(..ABOVE_END))]
    above: Option<u64>,
    /// Confirms that updates which were acknowledged may be lost.
    // It gets a cluster going that has lost most of its log. It has to be given so that nobody gives up saved updates by a
    // slip. Give it only once those disks cannot be brought back. There is no gain to measure. See journal/forced-recovery.md.
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

impl ForceRecovery {
    /// It takes effect when the nodes next start.
    pub fn run(self) -> Result<()> {
        let (mut members, lost) = (Membership::open(self.target)?, Vec::from_iter(self.lost.into_iter().map(NodeId)));
        for &node in &lost {
            ensure!(members.plan.cluster().node(node).is_some(), "there is no node {node}");
        }
        let cluster = members.plan.cluster();
        let has_survivor = cluster.present().any(|node| members.plan.roles(node.id).log && !lost.contains(&node.id));
        ensure!(has_survivor, "at least one log must be kept");
        let number = members.edit(|cluster| {
            let number = cluster.generation.number.checked_add(1).context("the cluster has had its last generation")?;
            // The log that is kept may be from before they left.
            let left = cluster.nodes.iter().filter(|node| node.left).map(|node| node.id);
            // The last recovery may never have begun.
            let above = self.above.map(Batch).max(cluster.generation.above);
            cluster.generation = Generation { number, lost: lost.into_iter().chain(left).collect(), above };
            Ok(number)
        })?;
        say!("generation {number} is in {}: stop every node, copy it to all, and start them", members.path.display());
        remark!("warning: what only the lost nodes had saved will be gone for good");
        Ok(())
    }
}
