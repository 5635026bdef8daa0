//! Where a backup is kept: numbered parts for each graph, each the gzipped body of one request, and then a manifest.
//!
//! Two commands may be given one place, and an object store has no locks. So no two ever write a part of the same name,
//! and only the first to finish gets to write the manifest, which says whose parts count.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Certificate, ClientOptions, ObjectStore, ObjectStoreExt, PutMode};
use roundhouse_client::{Body, Definition, Graph, Ids, NamedUpdate, Objective};
use roundhouse_model::{Batch, Op, Rules, Shape, Update};
use roundhouse_protocol::GraphEntry;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::turn::{Lost, in_turn};

/// The second has a run in the names of its parts. The first is still written where that is not needed.
/// The third has deadlines or further settings, which a program that reads only the others would drop.
const FORMATS: [u32; 3] = [1, 2, 3];
/// Whoever makes this file may give its parts names without a run. It stays if that command is killed.
const BEGUN: &str = "backup.begun";
pub(crate) const TAKEN: &str = "there is a backup there already";
pub(crate) const MANIFEST: &str = "backup.json";
/// No part is larger, and no cluster would take one that is.
const PART_BYTES_MAX: u64 = 1 << 20;
/// So many parts are packed or unpacked at once, each by a thread. That is most of a backup's work.
pub(crate) const PARTS_AT_ONCE: usize = 16;
/// Four times the most that a cluster has.
const GRAPHS_MAX: usize = 4096;
/// Several times what a manifest says of one graph. Parsing that may take a dozen times as much memory.
const CONTENTS_BYTES_MAX: usize = 4096;
/// For the manifest and the layouts.
const LIST_BYTES_MAX: u64 = (GRAPHS_MAX * CONTENTS_BYTES_MAX) as u64;
/// The pause before a manifest is written again doubles from the first of these until it passes the second.
const CONFLICT_PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(10)];

/// What a backup holds. It is written last, so a backup that has one is whole.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    format: u32,
    /// What is in the names of its parts, if another backup may have been begun in the same place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    run: Option<u32>,
    /// The batch that all its graphs are as of.
    pub batch: Batch,
    /// Whether a graph's parts may be loaded in any order. Those of early versions had deletions in them.
    #[serde(default)]
    pub(crate) is_unordered: bool,
    /// Whether a part says how the graphs lay in their cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_layouts: bool,
    /// Oldest first.
    pub graphs: Vec<Contents>,
    /// Whether it is being restored beside the graphs that it was made of.
    #[serde(skip)]
    pub(crate) is_copy: bool,
}

#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

/// The graphs of a manifest, unparsed.
#[derive(Deserialize)]
struct Listed<T> {
    graphs: Vec<T>,
}

/// The text of each graph of a manifest, unless parsing all that could take much memory.
fn written_graphs(bytes: &[u8]) -> Result<Vec<&RawValue>> {
    let count = serde_json::from_slice::<Listed<IgnoredAny>>(bytes)?.graphs.len();
    ensure!(count <= GRAPHS_MAX && bytes.len() <= (count + 1) * CONTENTS_BYTES_MAX, "it is too long");
    let written = serde_json::from_slice::<Listed<&RawValue>>(bytes)?.graphs;
    ensure!(written.iter().all(|it| it.get().len() <= CONTENTS_BYTES_MAX), "it is too long");
    Ok(written)
}

/// Fails if reading the graphs of a manifest has passed over anything that is `written` of them.
///
/// Serde cannot deny unknown fields beside flattened ones, and takes a definition that it cannot read for none.
fn ensure_understood(written: &[&RawValue], manifest: &Manifest) -> Result<()> {
    const FIELDS: &str = "graph parts claim_parts claims deadline_parts sources lacks_sources edges graph_digest";
    const SETTINGS: &str =
        "measure weighted decimals objective unmatched_cost switch_cost ids max_bytes directed refresh_ms demand";
    for (written, Contents { graph, .. }) in written.iter().zip(&manifest.graphs) {
        let (fields, unknown) = (&written.get().parse::<serde_json::Value>()?, || {
            format!("this program does not understand what {MANIFEST} says of {graph}")
        });
        let is_in = |list: &str, name: &str| list.split(' ').any(|it| it == name);
        for name in fields.as_object().into_iter().flat_map(|it| it.keys()).filter(|name| !is_in(FIELDS, name)) {
            ensure!(is_in(SETTINGS, name), "{}: it has the field {name}", unknown());
            Definition::deserialize(fields).with_context(unknown)?;
        }
    }
    Ok(())
}

/// One graph of a backup.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    /// Its name.
    pub graph: Graph,
    /// Which graph of its cluster it is. Only the command that takes the backup knows that.
    #[serde(skip)]
    pub(crate) id: Option<u64>,
    /// What it is. The backups of versions that had only the first two graphs do not say.
    #[serde(flatten)]
    pub definition: Option<Definition>,
    /// How many parts it has.
    pub parts: u64,
    /// How many further parts hold its claims.
    #[serde(default)]
    pub claim_parts: u64,
    /// How many claims those are.
    #[serde(default)]
    pub claims: u64,
    /// How many further parts hold its deadlines.
    #[serde(default)]
    pub deadline_parts: u64,
    /// How many further parts each hold the position of one of its sources.
    #[serde(default)]
    pub sources: u64,
    /// Whether it had sources whose positions at the backup's batch were no longer known.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_sources: bool,
    /// How many edges the cluster said that it had.
    pub edges: u64,
    /// The digest that the cluster gave for it, in hex.
    pub graph_digest: String,
}

impl Contents {
    /// Whether release 0.1.0, which skips the fields that it does not know, would restore another graph.
    fn needs_third_format(&self) -> bool {
        let has_new_meaning = |it: &Definition| {
            let has_amounts = it.decimals.is_some() || it.switch_cost.is_some();
            has_amounts || it.objective == Objective::MinCost || it.ids == Ids::Text || it.directed
        };
        self.deadline_parts > 0 || self.definition.as_ref().is_some_and(has_new_meaning)
    }

    /// How its weights are written.
    pub(crate) fn ids(&self) -> Ids {
        self.definition.as_ref().map_or(Ids::Number, |definition| definition.ids)
    }

    pub(crate) fn rules(&self) -> Rules {
        self.definition.as_ref().map_or(Shape::WeightedBipartite.into(), Definition::rules)
    }

    /// Those of `graph`, before anything is known of its size.
    pub(crate) fn of(graph: &GraphEntry, max_bytes: Option<u64>) -> Result<Self> {
        let amount = |units| graph.definition.rules(true).decimal(units);
        let definition = Definition {
            measure: graph.definition.measure.clone(),
            weighted: graph.definition.is_weighted,
            decimals: graph.definition.decimals,
            objective: graph.definition.unmatched_cost.map_or(Objective::MaxWeight, |_| Objective::MinCost),
            unmatched_cost: graph.definition.unmatched_cost.map(amount),
            switch_cost: graph.definition.switch_cost.map(amount),
            ids: if graph.definition.has_text_ids { Ids::Text } else { Ids::Number },
            directed: graph.definition.is_directed,
            demand: graph.definition.has_demand,
            refresh_ms: graph.definition.refresh_ms as u32,
            max_bytes,
        };
        Ok(Self {
            graph: graph.name.parse()?,
            id: Some(graph.id),
            definition: Some(definition),
            parts: 0,
            claim_parts: 0,
            deadline_parts: 0,
            sources: 0,
            lacks_sources: false,
            claims: 0,
            edges: 0,
            graph_digest: String::new(),
        })
    }
}

/// The parts that are numbered together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Series {
    /// A graph's inserts and capacities.
    Updates(Graph),
    /// Its claims, as lines `claim,left,right,owner`.
    Claims(Graph),
    /// The updates that set its deadlines again, once it has its claims.
    Deadlines(Graph),
    /// Its sources, each as JSON: its name and its position.
    Sources(Graph),
    /// How all graphs lay in their cluster, as JSON.
    Layouts,
}

/// A folder, or a prefix in a bucket.
#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    /// The same without a limit on the time of a request, for files of any size.
    pub(crate) patient_store: Arc<dyn ObjectStore>,
    prefix: Path,
    run: Option<u32>,
    /// The graph whose parts are read, whichever is asked for.
    original: Option<Graph>,
    /// Whether its parts are gzipped, as those of every backup that is kept are.
    is_packed: bool,
}

impl Archive {
    /// The one at `s3://BUCKET/PREFIX`, which the usual `AWS_` variables give access to, or else in a folder.
    pub fn at(place: &str) -> Result<Self> {
        let Some(rest) = place.strip_prefix("s3://") else {
            ensure!(!place.contains("://"), "a backup is in a folder, or at s3://BUCKET/PREFIX");
            ensure!(std::path::Path::new(place).is_dir(), "there is no folder {place}");
            return Ok(Self::in_store(LocalFileSystem::new_with_prefix(place)?.with_fsync(true), Path::default()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let patient_store = Arc::new(s3(bucket, ClientOptions::new().with_timeout_disabled())?);
        Ok(Self { patient_store, ..Self::in_store(s3(bucket, ClientOptions::new())?, Path::parse(prefix)?) })
    }

    /// One in a `folder` that goes with this process, and so is not worth packing or syncing.
    pub(crate) fn temporary(folder: &std::path::Path) -> Result<Self> {
        let packed = Self::in_store(LocalFileSystem::new_with_prefix(folder)?, Path::default());
        Ok(Self { is_packed: false, ..packed })
    }

    fn in_store(store: impl ObjectStore, prefix: Path) -> Self {
        let store = Arc::new(store);
        Self { patient_store: store.clone(), store, prefix, run: None, original: None, is_packed: true }
    }

    /// The same, in a folder that is made if it is missing.
    pub fn create(place: &str) -> Result<Self> {
        if !place.contains("://") {
            std::fs::create_dir_all(place).with_context(|| format!("cannot make {place}"))?;
        }
        Self::at(place)
    }

    /// The manifest, if there is a whole backup here.
    pub async fn manifest(&self) -> Result<Option<Manifest>> {
        let found = match self.store.get(&self.path(MANIFEST)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error @ object_store::Error::PermissionDenied { .. }) => {
                return Err(Error::new(error).context("there is no whole backup there, or these keys may not read it"));
            }
            found => found?,
        };
        ensure!(found.meta.size <= LIST_BYTES_MAX, "{} is damaged: it is too long", self.path(MANIFEST));
        self.parse_manifest(&found.bytes().await?).map(Some)
    }

    fn parse_manifest(&self, bytes: &[u8]) -> Result<Manifest> {
        let damaged = || format!("{} is damaged", self.path(MANIFEST));
        // First the format alone, since another may have other fields.
        let Versioned { format } = serde_json::from_slice(bytes).with_context(damaged)?;
        ensure!(FORMATS.contains(&format), "the backup has format {format}, and this program reads {FORMATS:?}");
        let written = written_graphs(bytes).with_context(damaged)?;
        let manifest: Manifest = serde_json::from_slice(bytes).with_context(damaged)?;
        ensure!(!manifest.graphs.is_empty(), "{}: it lists no graphs", damaged());
        ensure_understood(&written, &manifest)?;
        Ok(manifest)
    }

    /// Whether a backup is seen here. To keys that may not list the bucket, S3 answers 403 for a file that is missing.
    ///
    /// If it answers so for one that is there, [`Self::begin`] names the parts apart, and the manifest is not written over.
    pub(crate) async fn is_taken(&self) -> Result<bool> {
        Ok(self.seen_manifest().await?.is_some())
    }

    async fn seen_manifest(&self) -> Result<Option<Manifest>> {
        match self.manifest().await {
            Err(error) if matches!(error.downcast_ref(), Some(object_store::Error::PermissionDenied { .. })) => {
                Ok(None)
            }
            found => found,
        }
    }

    /// The same place, for reading the parts that `manifest` speaks of.
    pub fn of(&self, manifest: &Manifest) -> Self {
        Self { run: manifest.run, ..self.clone() }
    }

    /// The same place, for reading the parts of `graph` under another name.
    pub(crate) fn copying(self, graph: Graph) -> Self {
        Self { original: Some(graph), ..self }
    }

    /// A folder in this one.
    pub(crate) fn within(&self, folder: &str) -> Self {
        Self { prefix: self.path(folder), ..self.clone() }
    }

    /// Begins a backup here. `run` is a random number.
    pub(crate) async fn begin(&self, run: u64) -> Result<Draft> {
        let mut is_first = self.put_new(BEGUN, Vec::new()).await.is_ok();
        // A store that lets it be created twice may have let another command create it too.
        let again = self.store.put_opts(&self.path(BEGUN), "".into(), PutMode::Create.into()).await;
        let heeds_conditions = matches!(again, Err(object_store::Error::AlreadyExists { .. }));
        if again.is_ok() {
            let _harmless = self.store.delete(&self.path(BEGUN)).await;
            is_first = false;
        }
        let archive = Self { run: (!is_first).then_some(run as u32), ..self.clone() };
        let draft = Draft {
            archive,
            part_counts: Mutex::default(),
            unguarded_run: (!heeds_conditions).then_some(run),
            refuses_conditions: again.is_err() && !heeds_conditions,
        };
        // Only now: the last to have made that file removes it once its manifest is there.
        if self.is_taken().await? { Err(draft.abandon(anyhow!(TAKEN)).await) } else { Ok(draft) }
    }

    /// Writes a file unless there is one of that name. Not every store heeds the condition, so this also looks first.
    async fn put_new(&self, name: &str, bytes: Vec<u8>) -> object_store::Result<()> {
        let path = self.path(name);
        match self.store.head(&path).await {
            Err(object_store::Error::NotFound { .. }) => {}
            // The parts have been read back by now, so this is how the store says that the file is missing.
            Err(object_store::Error::PermissionDenied { .. }) if name == MANIFEST => {}
            Err(error) => return Err(error),
            Ok(_) => return Err(object_store::Error::AlreadyExists { path: path.into(), source: TAKEN.into() }),
        }
        self.store.put_opts(&path, bytes.into(), PutMode::Create.into()).await.map(drop)
    }

    /// It leaves the condition out only for a store that `refuses_conditions`, and does so again.
    async fn put_manifest(&self, bytes: Vec<u8>, refuses_conditions: bool) -> Result<()> {
        let [mut pause, pause_max] = CONFLICT_PAUSES;
        while let Err(error) = self.put_new(MANIFEST, bytes.clone()).await {
            // The failure may be of a repeat of this very write.
            if let Some(found) = self.seen_manifest().await? {
                ensure!(serde_json::to_vec_pretty(&found)? == bytes, Lost(TAKEN.into()));
                break;
            }
            match error {
                // S3 says so, with 409, while another write of the file is under way. That one may still fail.
                object_store::Error::AlreadyExists { .. } if pause <= pause_max => sleep(pause).await,
                object_store::Error::AlreadyExists { .. } => bail!("another backup is ending there at the same time"),
                _ if refuses_conditions => {
                    return Ok(self.store.put(&self.path(MANIFEST), bytes.into()).await.map(drop)?);
                }
                _ => return Err(error.into()),
            }
            pause *= 2;
        }
        Ok(())
    }

    /// One request's worth of the updates of `graph`.
    pub async fn part(&self, graph: Graph, number: u64) -> Result<Body> {
        self.read(Series::Updates(graph), number).await
    }

    pub(crate) async fn read(&self, series: Series, number: u64) -> Result<Body> {
        let (path, mut csv) = (self.part_path(series, number), Vec::new());
        let packed = self.store.get(&path).await?.bytes().await?;
        if !self.is_packed {
            let sound = packed.split_last_chunk().filter(|(csv, sum)| crc32fast::hash(csv).to_le_bytes() == **sum);
            return Ok(Body::of_csv(packed.slice_ref(sound.with_context(|| format!("{path} is damaged"))?.0)));
        }
        let bytes_max = if series == Series::Layouts { LIST_BYTES_MAX } else { PART_BYTES_MAX };
        let unpack = move || GzDecoder::new(&packed[..]).take(bytes_max + 1).read_to_end(&mut csv).map(|_| csv);
        let csv = spawn_blocking(unpack).await?.with_context(|| format!("{path} is damaged"))?;
        ensure!(csv.len() as u64 <= bytes_max, "{path} is damaged: it is too long");
        Ok(Body::of_csv(csv.into()))
    }

    async fn write(&self, series: Series, number: u64, packed: Vec<u8>) -> Result<()> {
        Ok(self.store.put(&self.part_path(series, number), packed.into()).await.map(drop)?)
    }

    pub(crate) fn part_path(&self, series: Series, number: u64) -> Path {
        let run = self.run.map(|run| format!(".{run}")).unwrap_or_default();
        let name = |graph| self.original.unwrap_or(graph);
        self.path(&match series {
            Series::Updates(graph) => format!("{}-{number:08}{run}.csv.gz", name(graph)),
            // No graph has a dot in its name.
            Series::Claims(graph) => format!("{}.claims-{number:08}{run}.csv.gz", name(graph)),
            Series::Deadlines(graph) => format!("{}.deadlines-{number:08}{run}.csv.gz", name(graph)),
            Series::Sources(graph) => format!("{}.sources-{number:08}{run}.json.gz", name(graph)),
            Series::Layouts => format!("cluster.layouts-{number:08}{run}.json.gz"),
        })
    }

    pub(crate) fn path(&self, name: &str) -> Path {
        name.split('/').fold(self.prefix.clone(), Path::join)
    }
}

/// A bucket, as the `AWS_` variables say to reach it.
fn s3(bucket: &str, options: ClientOptions) -> Result<AmazonS3> {
    // It fails only if the process has chosen its ciphers already.
    let _ = roundhouse_keys::cryptography().as_ref().clone().install_default();
    let issuers = roundhouse_keys::public_issuers().into_iter().filter_map(|der| Certificate::from_der(&der).ok());
    let options = issuers.fold(options, ClientOptions::with_root_certificate);
    let mut builder = AmazonS3Builder::new().with_client_options(options.with_no_system_certificates(true));
    for (name, value) in std::env::vars_os() {
        let name = name.to_string_lossy();
        if let (true, Ok(key)) = (name.starts_with("AWS_"), name.to_lowercase().parse()) {
            builder = builder.with_config(key, value.to_string_lossy());
        }
    }
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = keys.iter().find_map(|key| builder.get_config_value(key));
    // Whoever writes `http://` has asked for it.
    if endpoint.is_some_and(|url| url.starts_with("http://")) && std::env::var_os("AWS_ALLOW_HTTP").is_none() {
        builder = builder.with_allow_http(true);
    }
    Ok(builder.with_bucket_name(bucket).build()?)
}

/// A backup that has no manifest yet.
pub(crate) struct Draft {
    pub archive: Archive,
    part_counts: Mutex<HashMap<Series, u64>>,
    /// Its random number, if the store may let one manifest be written over another.
    unguarded_run: Option<u64>,
    /// Whether the store has failed a write with a condition, and not for that condition.
    refuses_conditions: bool,
}

impl Draft {
    /// Stores a part.
    pub async fn write(&self, series: Series, number: u64, bytes: &[u8]) -> Result<()> {
        self.write_packed(series, number, pack(bytes, self.archive.is_packed)?).await
    }

    async fn write_packed(&self, series: Series, number: u64, packed: Vec<u8>) -> Result<()> {
        self.archive.write(series, number, packed).await?;
        let mut part_counts = self.part_counts.lock().expect("nothing panics");
        let count = part_counts.entry(series).or_default();
        *count = (number + 1).max(*count);
        Ok(())
    }

    /// Makes it the backup of its place, unless another has become that meanwhile.
    pub async fn seal(self, batch: Batch, graphs: Vec<Contents>) -> Result<Manifest> {
        let (archive, run) = (&self.archive, self.archive.run);
        let has_layouts = self.part_counts.lock().expect("nothing panics").contains_key(&Series::Layouts);
        let needs_third = graphs.iter().any(Contents::needs_third_format);
        let format = FORMATS[if needs_third { 2 } else { usize::from(run.is_some()) }];
        let manifest = Manifest { format, run, batch, is_unordered: true, has_layouts, graphs, is_copy: false };
        let bytes = serde_json::to_vec_pretty(&manifest)?;
        if let Err(error) = archive.parse_manifest(&bytes) {
            return Err(self.abandon(error.context("the backup could not be read back")).await);
        }
        let writing = archive.put_manifest(bytes, self.refuses_conditions);
        let written = match self.unguarded_run {
            Some(run) => in_turn(&*archive.store, &archive.prefix, run, writing).await,
            None => writing.await,
        };
        match written {
            Err(error) if error.is::<Lost>() => return Err(self.abandon(error).await),
            written => written?,
        }
        self.end().await;
        Ok(manifest)
    }

    /// Removes what it has written, as far as that can be done, and hands back the reason.
    pub async fn abandon(self, why: Error) -> Error {
        let part_counts = self.part_counts.lock().expect("nothing panics").clone();
        for (series, number) in part_counts.into_iter().flat_map(|(it, count)| (0..count).map(move |at| (it, at))) {
            // A part may have failed while a later one was written.
            match self.archive.store.delete(&self.archive.part_path(series, number)).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(_) => return why,
            }
        }
        self.end().await;
        why
    }

    async fn end(self) {
        if self.archive.run.is_none() {
            let _harmless = self.archive.store.delete(&self.archive.path(BEGUN)).await;
        }
    }
}

/// A part as an archive that `is_packed`, or is not, stores it.
fn pack(bytes: &[u8], is_packed: bool) -> std::io::Result<Vec<u8>> {
    if !is_packed {
        return Ok([bytes, &crc32fast::hash(bytes).to_le_bytes()].concat());
    }
    let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
    packer.write_all(bytes)?;
    packer.finish()
}

/// Cuts one graph's updates into parts.
pub(crate) struct Parts<'a> {
    draft: &'a Draft,
    series: Series,
    rules: Rules,
    unwritten: Vec<NamedUpdate>,
    /// Their sizes together.
    size: usize,
    /// The parts that other threads are packing.
    packing: Vec<JoinHandle<std::io::Result<Vec<u8>>>>,
    count: u64,
}

impl<'a> Parts<'a> {
    pub fn new(draft: &'a Draft, series: Series, rules: Rules) -> Self {
        Self { draft, series, rules, unwritten: Vec::new(), size: 0, packing: Vec::new(), count: 0 }
    }

    pub async fn extend(&mut self, updates: impl Iterator<Item = NamedUpdate>) -> Result<()> {
        for update in updates {
            // Parts are restored in any order, so a closure must be in that of its insert.
            let mut closure = update.update.is_closed_insert().then(|| update.clone());
            closure.iter_mut().for_each(|it| it.update = Update::on_edge(Op::Close, it.update.src, it.update.dst));
            let size = update.size() + closure.as_ref().map_or(0, NamedUpdate::size);
            if self.size + size > Body::UPDATES_MAX {
                self.begin_packing();
            }
            if self.packing.len() == PARTS_AT_ONCE {
                self.write().await?;
            }
            self.size += size;
            self.unwritten.push(update);
            self.unwritten.extend(closure);
        }
        Ok(())
    }

    /// Adds what `name` makes of `updates`, in order. Other threads do that, as looking names up is mostly waiting for memory.
    pub async fn extend_by(
        &mut self,
        updates: impl Iterator<Item = Update>,
        name: impl Fn(Update) -> Option<NamedUpdate> + Clone + Send + 'static,
    ) -> Result<()> {
        let mut updates = updates.fuse();
        let next_piece = || Some(Vec::from_iter(updates.by_ref().take(Body::UPDATES_MAX))).filter(|it| !it.is_empty());
        let naming = std::iter::from_fn(next_piece).map(|piece| {
            let name = name.clone();
            spawn_blocking(move || Vec::from_iter(piece.into_iter().filter_map(name)))
        });
        let mut pieces = stream::iter(naming).buffered(PARTS_AT_ONCE);
        while let Some(piece) = pieces.next().await {
            self.extend(piece?.into_iter()).await?;
        }
        Ok(())
    }

    /// Writes the last parts, and says how many there are.
    pub async fn finish(mut self) -> Result<u64> {
        if !self.unwritten.is_empty() {
            self.begin_packing();
        }
        self.write().await.map(|()| self.count)
    }

    fn begin_packing(&mut self) {
        let (updates, rules) = (std::mem::take(&mut self.unwritten), self.rules);
        self.unwritten.reserve(updates.len());
        let is_packed = self.draft.archive.is_packed;
        self.packing.push(spawn_blocking(move || pack(Body::named_by_rules(&updates, rules).as_ref(), is_packed)));
        self.size = 0;
    }

    async fn write(&mut self) -> Result<()> {
        let Self { draft, series, count, .. } = *self;
        self.count += self.packing.len() as u64;
        let write = |(packed, number): (JoinHandle<std::io::Result<_>>, _)| async move {
            draft.write_packed(series, number, packed.await??).await
        };
        // All end before an error is passed on, so that none comes after the draft has been removed.
        join_all(std::mem::take(&mut self.packing).into_iter().zip(count..).map(write)).await.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_graph_that_the_first_release_would_misread_needs_the_third_format() {
        let needs_it = |more: &str| {
            let usual = r#""graph":"g","measure":"matching","weighted":true,"parts":0,"edges":0,"graph_digest":"0""#;
            serde_json::from_str::<Contents>(&format!("{{{usual}{more}}}")).unwrap().needs_third_format()
        };
        assert!(!needs_it(""));
        assert!([r#","objective":"min_cost""#, r#","directed":true"#, r#","ids":"text""#].into_iter().all(needs_it));
    }

    #[tokio::test]
    async fn a_temporary_part_is_read_back_as_it_was_or_named_as_damaged() {
        let (folder, series) = (tempfile::tempdir().unwrap(), Series::Updates(Graph::Compat));
        let archive = Archive::temporary(folder.path()).unwrap();
        archive.begin(0).await.unwrap().write(series, 0, b"insert,1,2\n").await.unwrap();
        assert_eq!(archive.read(series, 0).await.unwrap().as_ref(), b"insert,1,2\n");
        let file = folder.path().join(archive.part_path(series, 0).as_ref());
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[7] ^= 2;
        std::fs::write(file, bytes).unwrap();
        assert!(archive.read(series, 0).await.is_err_and(|error| error.to_string().ends_with("is damaged")));
    }

    #[tokio::test]
    async fn a_backup_of_the_most_graphs_with_the_longest_names_and_all_settings_is_read_back() {
        let settings = r#""measure":"matching","weighted":true,"decimals":6,"objective":"min_cost","ids":"text",
            "unmatched_cost":4294.967295,"switch_cost":4294.967295,"max_bytes":18446744073709551615,
            "parts":100000,"edges":2000000000,"graph_digest":"ffffffffffffffff""#;
        let contents = |number| serde_json::from_str(&format!(r#"{{"graph":"{number:064}",{settings}}}"#)).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let (archive, layouts) = (Archive::at(folder.path().to_str().unwrap()).unwrap(), vec![b' '; 3 << 20]);
        let draft = archive.begin(0).await.unwrap();
        draft.write(Series::Layouts, 0, &layouts).await.unwrap();
        draft.seal(Batch(1), (0..1024).map(contents).collect()).await.unwrap();
        assert_eq!(archive.manifest().await.unwrap().unwrap().graphs.len(), 1024);
        assert_eq!(archive.read(Series::Layouts, 0).await.unwrap().as_ref().len(), layouts.len());
    }

    #[tokio::test]
    async fn a_backup_that_could_not_be_read_back_is_not_sealed() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::temporary(folder.path()).unwrap();
        assert!(archive.begin(0).await.unwrap().seal(Batch(1), Vec::new()).await.is_err());
        assert!(archive.manifest().await.unwrap().is_none());
    }

    #[test]
    fn a_field_or_a_setting_that_is_not_understood_is_refused() {
        let is_read = |of_graph: &str, of_backup: &str| {
            let graph =
                r#""graph":"compat","measure":"matching","weighted":true,"parts":0,"edges":0,"graph_digest":"0""#;
            let text = format!(r#"{{"format":3,"batch":1,"graphs":[{{{graph}{of_graph}}}]{of_backup}}}"#);
            serde_json::from_str(&text)
                .is_ok_and(|it| ensure_understood(&written_graphs(text.as_bytes()).unwrap(), &it).is_ok())
        };
        assert!(is_read(r#","ids":"number","decimals":2,"switch_cost":0.25,"lacks_sources":false"#, ""));
        assert!(
            !is_read(r#","floor":1"#, "") && !is_read(r#","objective":"fairest""#, "") && !is_read("", r#","key":1"#)
        );
    }
}
