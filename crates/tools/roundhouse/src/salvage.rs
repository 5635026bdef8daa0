//! `roundhouse salvage`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use roundhouse_backup::{Archive, StoppedDisk};
use roundhouse_environment::{Disk, quarantine};
use roundhouse_linux::{Folder, Identity, ReadOnlyFolder};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;

use crate::backup::report;
use crate::{config, local};

/// The flags of `roundhouse salvage`.
#[derive(clap::Args)]
pub struct Salvage {
    /// Where the backup goes: a folder, or s3://BUCKET/PREFIX.
    to: String,
    /// A stopped node's folder, or one that has such folders in it. It may be given several times.
    #[arg(long = "dir", value_name = "DIR", required = true)]
    dirs: Vec<PathBuf>,
    /// The cluster's configuration, of any age. [default: the one that `up` has put in DIR, or beside it]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Which start of the cluster to take, if the folders have files of several. The error lists them.
    #[arg(long, value_parser = |hex: &str| u64::from_str_radix(hex, 16))]
    history: Option<u64>,
    /// Takes what the nodes have put into their folder `quarantine`, and not what the cluster has gone on with.
    #[arg(long)]
    quarantine: bool,
    /// Writes the backup even if it may lack updates that were acknowledged.
    // It has to be given so that a forgotten folder costs no data. Give it once no other disk can be brought back. There is no gain to
    // measure. See journal/salvage.md.
    #[arg(long)]
    accept_data_loss: bool,
}

impl Salvage {
    /// Returns once all of the backup is stored.
    pub fn run(self) -> Result<()> {
        let usual =
            || self.dirs.iter().flat_map(|dir| [dir.clone(), dir.join("..")]).map(|dir| local::config_path(&dir));
        let path = self.config.clone().or_else(|| usual().find(|path| path.exists())).context("give --config")?;
        let (plan, mut disks) = (Plan::new(&config::read(&path)?)?, Vec::new());
        let mut members = Vec::new();
        for dir in &self.dirs {
            for path in data_folders(dir).with_context(|| format!("cannot use {}", dir.display()))? {
                let name = path.display().to_string();
                let folder = ReadOnlyFolder::open(&path).with_context(|| format!("cannot use {name}"))?;
                ensure!(
                    folder.identity.is_none_or(|identity| identity.cluster == plan.fingerprint()),
                    "{name} is of another cluster than the configuration, or its founding settings have changed"
                );
                crate::node::owners::check(&path, plan.cluster().copy).with_context(|| format!("cannot use {name}"))?;
                let node = folder.identity.map(|it| it.node);
                members.extend(plan.cluster().present().any(|it| Some(it.id) == node).then_some(path));
                disks.push(StoppedDisk { name, node, disk: Arc::new(folder) });
            }
        }
        for folder in crate::node::owners::check_unlisted(&members)?.outrun {
            remark!("warning: the backup takes nothing from {}", crate::node::owners::why_outrun(folder));
            disks.retain(|disk| disk.name != folder.display().to_string());
        }
        let salvage = if self.quarantine {
            roundhouse_backup::Salvage::of_quarantines(&disks, self.history)?
        } else {
            for StoppedDisk { name, .. } in
                disks.iter().filter(|it| quarantine::lots(&*it.disk).is_ok_and(|lots| !lots.is_empty()))
            {
                remark!("{name} also has a quarantine, which --quarantine salvages");
            }
            roundhouse_backup::Salvage::of(&disks, self.history)?
        };
        let losses = salvage.losses();
        losses.iter().for_each(|loss| remark!("warning: {loss}"));
        ensure!(
            losses.is_empty() || self.accept_data_loss,
            "the backup may lack saved updates: give further folders, or --accept-data-loss"
        );
        let place = tempfile::tempdir()?;
        let scratch: Arc<dyn Disk> = Arc::new(Folder::open(place.path(), Identity { cluster: 0, node: NodeId(0) })?);
        let (kinds, run) = (roundhouse_node::kinds(plan.cluster()), roundhouse_linux::random());
        let storing = async { salvage.store(&Archive::create(&self.to)?, &kinds, &scratch, run).await };
        report("salvaged", &tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(storing)?);
        Ok(())
    }
}

/// `dir` itself, if it is a node's, or else the nodes' folders in it.
fn data_folders(dir: &Path) -> Result<Vec<PathBuf>> {
    if ReadOnlyFolder::is_at(dir) {
        return Ok(vec![dir.to_owned()]);
    }
    let mut inner = dir.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    inner.retain(|path| ReadOnlyFolder::is_at(path));
    inner.sort();
    ensure!(!inner.is_empty(), "it is no node's folder, and has none in it");
    Ok(inner)
}
