//! What an operator does to a local cluster from beside it: keys, backups and restoring them.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use flate2::read::MultiGzDecoder;
use serde::Deserialize;
use serde_json::Value;

use super::command::{logged, run_for, run_to_end};
use crate::answers::digest;
use crate::clients::Session;
use crate::record::{Archive, Backup, Event, Graph};
use crate::reference::{Compat, Routes, Update};

const KEYS: &str = "keys";
/// How long a stranger's backup is given. One with the right keys takes well under a second.
const STRANGER_PATIENCE: Duration = Duration::from_secs(3);

/// The binary, and the folder that holds the cluster's own.
#[derive(Clone)]
pub struct Operator {
    binary: PathBuf,
    folder: PathBuf,
}

#[derive(Deserialize)]
struct Manifest {
    batch: u64,
    /// `compat`, and then `routes`.
    graphs: [Listed; 2],
}

#[derive(Deserialize)]
struct Listed {
    edges: u64,
    #[serde(deserialize_with = "digest")]
    graph_digest: u64,
}

impl Operator {
    pub(super) fn new(binary: &Path, folder: &Path) -> Self {
        Operator { binary: binary.to_owned(), folder: folder.to_owned() }
    }

    /// A command on the cluster, with the token and the issuer that it needs, if any.
    pub(super) fn command(&self, name: &str) -> Result<Command> {
        let (mut command, keys) = (self.bare(name)?, self.folder.join("cluster").join(KEYS));
        command.arg("--dir").arg(self.folder.join("cluster"));
        if keys.exists() {
            let token = fs::read_to_string(keys.join(if name == "restore" { "admin.token" } else { "write.token" }))?;
            command.env("ROUNDHOUSE_CA_FILE", keys.join("ca.pem")).env("ROUNDHOUSE_TOKEN", token.trim());
        }
        Ok(command)
    }

    fn bare(&self, name: &str) -> Result<Command> {
        let mut command = Command::new(&self.binary);
        logged(&mut command, &self.folder.join("commands.log"))?.arg(name).env("TMPDIR", &self.folder);
        Ok(command)
    }

    /// Adds keys to the cluster's configuration, and gives their folder.
    pub(super) fn make_keys(&self) -> Result<PathBuf> {
        Ok(self.configure("cluster", true)?.with_file_name(KEYS))
    }

    /// Writes the cluster's configuration into a folder, with keys of its own or with none.
    fn configure(&self, folder: &str, has_keys: bool) -> Result<PathBuf> {
        let mut config: Value = serde_json::from_slice(&fs::read(self.folder.join("cluster/config.json"))?)?;
        config["keys"] = has_keys.then_some(KEYS).into();
        let path = self.folder.join(folder).join("config.json");
        fs::create_dir_all(self.folder.join(folder))?;
        fs::write(&path, config.to_string())?;
        if has_keys {
            run_to_end(self.bare("keys")?.arg("--config").arg(&path))?;
        }
        Ok(path)
    }

    /// Changes a number in the configuration of a stopped cluster.
    pub(super) fn set(&self, field: &str, value: u64) -> Result<()> {
        let path = self.folder.join("cluster/config.json");
        let mut config: Value = serde_json::from_slice(&fs::read(&path)?)?;
        config[field] = value.into();
        Ok(fs::write(path, config.to_string())?)
    }

    /// Strangers who have the configuration, but other keys or none, ask the nodes' own ports for a backup.
    pub fn send_strangers(&self, session: &Session) -> Result<()> {
        for (name, has_keys) in [("other-keys", true), ("no-keys", false)] {
            let (config, to) = (self.configure(name, has_keys)?, self.folder.join(name).join("backup"));
            let got_in = run_for(self.bare("backup")?.arg(&to).arg("--config").arg(config), STRANGER_PATIENCE)?;
            session.note_trespass(&format!("a backup with {name}"), got_in || to.join("backup.json").exists());
        }
        Ok(())
    }

    /// Where the latest backup is.
    pub fn backup_folder(&self) -> PathBuf {
        self.folder.join("backup")
    }

    /// Takes a backup in place of the last, and records what it holds. The command is killed after this time.
    pub fn back_up(&self, session: &Session, time: Duration) -> Result<bool> {
        self.record_backup("backup", session, time)
    }

    /// The same from the folders of a stopped cluster.
    pub fn salvage(&self, session: &Session) -> Result<bool> {
        self.record_backup("salvage", session, session.patience)
    }

    fn record_backup(&self, command: &str, session: &Session, time: Duration) -> Result<bool> {
        let to = self.backup_folder();
        if to.exists() {
            fs::remove_dir_all(&to)?;
        }
        let began_us = session.now_us();
        let succeeded = run_for(self.command(command)?.arg(&to), time)?;
        let done_us = session.now_us();
        let archive = to.join("backup.json").exists().then(|| archive(&to).map_err(|error| format!("{error:#}")));
        session.note(&Event::Backup(Backup { began_us, done_us, succeeded, archive }));
        Ok(succeeded)
    }

    /// Takes a backup of one batch, and gives the names of its graphs with their numbers of edges.
    pub fn back_up_batch(&self, batch: u64, time: Duration) -> Result<Vec<(String, u64)>> {
        let to = self.backup_folder();
        ensure!(run_for(self.command("backup")?.arg(&to).arg(format!("--batch={batch}")), time)?, "no backup");
        let manifest: Value = serde_json::from_slice(&fs::read(to.join("backup.json"))?)?;
        let listed = |graph: &Value| Some((graph["graph"].as_str()?.to_owned(), graph["edges"].as_u64()?));
        Ok(manifest["graphs"].as_array().into_iter().flatten().filter_map(listed).collect())
    }

    /// Restores a backup, or takes up a restore of it. The command is killed after this time.
    pub fn restore(&self, from: &Path, is_again: bool, time: Duration) -> Result<bool> {
        run_for(self.command("restore")?.arg(from).args(is_again.then_some("--again")), time)
    }
}

fn archive(folder: &Path) -> Result<Archive> {
    let Manifest { batch, graphs } = serde_json::from_slice(&fs::read(folder.join("backup.json"))?)?;
    let (mut compat, mut routes) = (Compat::default(), Routes::default());
    compat.apply(&[&backed_up(folder, Graph::Compat)?]);
    backed_up(folder, Graph::Routes)?.into_iter().for_each(|update| routes.apply(update));
    let held = [(compat.digest(), compat.edge_count()), (routes.digest(), routes.edge_count())];
    Ok(Archive { batch, stated: graphs.map(|graph| (graph.graph_digest, graph.edges)), held })
}

/// The updates that make up one graph of a backup: the lines of its files, in the order of their names.
pub fn backed_up(folder: &Path, graph: Graph) -> Result<Vec<Update>> {
    let mut names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.sort();
    let mut updates = Vec::new();
    let is_part = |name: &str| name.starts_with(graph.name()) && name.ends_with(".csv.gz");
    for name in names.iter().filter(|name| name.to_str().is_some_and(is_part)) {
        for line in BufReader::new(MultiGzDecoder::new(File::open(folder.join(name))?)).lines() {
            updates.push(line?.parse()?);
        }
    }
    Ok(updates)
}
