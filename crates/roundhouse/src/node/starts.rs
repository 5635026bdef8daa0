//! Noticing that the only node of a cluster has been put back from an old copy of its folder.
//!
//! It has nobody to ask, and would give the numbers of the batches that it has lost to others. So it counts its starts twice:
//! in its folder, and in a file beside that. A folder that is moved, with the file or without, is never behind it.

use std::path::Path;

use anyhow::{Context, Result};
use roundhouse_host::Disk;
use roundhouse_plan::Plan;
use serde::{Deserialize, Serialize};

use crate::{config, local};

/// Followed by the count: the name of an empty file in the folder.
const PREFIX: &str = "start-";

/// What the file beside the folder holds.
#[derive(Default, Serialize, Deserialize)]
struct Noted {
    cluster: u64,
    generation: u16,
    start_count: u64,
}

/// Counts this start. If `folder`, which is at `path`, has missed one, it forces a recovery, and returns the plan for that.
pub fn count(plan: Plan, config_path: &Path, path: &Path, folder: &dyn Disk) -> Result<Plan> {
    let (mut cluster, note_path) = (plan.cluster().clone(), path.with_extension("starts"));
    if cluster.present().count() > 1 {
        return Ok(plan);
    }
    let noted = std::fs::read(&note_path).ok().and_then(|text| serde_json::from_slice::<Noted>(&text).ok());
    let noted = noted.filter(|noted| noted.cluster == plan.fingerprint()).unwrap_or_default();
    let counts =
        Vec::from_iter(folder.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse::<u64>().ok()));
    // An empty folder is a new cluster.
    let own_count = counts.iter().copied().max().unwrap_or(noted.start_count);
    if own_count < noted.start_count && cluster.generation.number <= noted.generation {
        cluster.generation.number =
            noted.generation.checked_add(1).context("the cluster has had its last generation")?;
        cluster.generation.lost.clear();
        tracing::warn!(cluster.generation.number, "this folder is an old copy, so a recovery is forced");
        let saved = config::read(config_path)?;
        let saved = roundhouse_plan::Cluster { generation: cluster.generation.clone(), ..saved };
        local::write_json(config_path, &saved).with_context(|| {
            format!("{} is an old copy: run `roundhouse force-recovery`, as this node cannot", path.display())
        })?;
    }
    let start_count = own_count.max(noted.start_count) + 1;
    // The folder first, so that no crash leaves it behind. A full disk must not keep the node down.
    let counted = folder.create(&format!("{PREFIX}{start_count}")).and_then(|_| folder.sync_names()).and_then(|()| {
        counts.iter().try_for_each(|count| folder.remove(&format!("{PREFIX}{count}")))?;
        let generation = cluster.generation.number;
        local::write_json(&note_path, &Noted { cluster: plan.fingerprint(), generation, start_count })
    });
    if let Err(error) = counted {
        tracing::warn!(%error, "this start cannot be counted in {}", note_path.display());
    }
    Ok(Plan::new(&cluster)?)
}
