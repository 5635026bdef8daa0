//! The data folders and backups of released programs open whole. `tests/fixtures/make.py` says how each was made.

mod converting;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};

use super::cluster::{Cluster, roundhouse};
use super::http::{Answer, Gateway, eventually};
use super::model::edge;

/// A left vertex, a right vertex and an owner.
type Claim = [u64; 3];

/// What the clients of the old cluster were told.
#[derive(Deserialize)]
struct Record {
    graphs: BTreeMap<String, Graph>,
    writers: Vec<Writer>,
    /// Paths, the bodies that were posted to them if any, and the answers.
    #[serde(default)]
    answers: Vec<[String; 3]>,
}

/// A graph, once the unanswered updates have been repeated.
#[derive(Deserialize)]
struct Graph {
    id: u64,
    measure: String,
    weighted: bool,
    edges: Vec<[u64; 3]>,
    capacities: BTreeMap<u64, usize>,
    claims: BTreeSet<Claim>,
    graph_digest: String,
    saved_updates: u64,
    /// The summary of a result from shortly before the end.
    shown: Value,
}

/// The last requests of a producer or a source.
#[derive(Deserialize)]
struct Writer {
    answered: Option<Request>,
    unanswered: Option<Request>,
}

#[derive(Deserialize)]
struct Request {
    graph: String,
    route: String,
    body: String,
    source: Option<Source>,
    #[serde(default)]
    receipt: (u64, u64),
}

#[derive(Deserialize)]
struct Source {
    name: String,
    position: String,
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn unpack(story: &str, dir: &Path) -> Record {
    let file = File::open(format!("{}/tests/fixtures/{story}.tar.zst", env!("CARGO_MANIFEST_DIR"))).unwrap();
    tar::Archive::new(zstd::Decoder::new(file).unwrap()).unpack(dir).unwrap();
    read_json(&dir.join("record.json"))
}

/// The cluster of `story`, stopped. It has the addresses of a new one, so that any number of copies can run at once.
fn stopped_cluster(story: &str) -> (Cluster, Record) {
    let mut cluster = Cluster::new(1, "");
    cluster.down();
    cluster.flags.clear();
    let (dir, path) = (cluster.dir.path(), cluster.dir.path().join("config.json"));
    fs::remove_dir_all(dir.join("node-0")).unwrap();
    let _may_be_missing = fs::remove_file(dir.join("node-0.witnessed"));
    let (new, record, old): (Value, _, Value) = (read_json(&path), unpack(story, dir), read_json(&path));
    let subnet = |config: &Value| config["nodes"][0]["address"].as_str().unwrap().replace("1:7300", "");
    fs::write(path, old.to_string().replace(&subnet(&old), &subnet(&new))).unwrap();
    (cluster, record)
}

pub(super) fn insist(ask: impl Fn() -> Answer) -> Answer {
    eventually("an answer", || Some(ask()).filter(|answer| ![429, 503].contains(&answer.status)))
}

/// Runs `work`, and meanwhile closes batches if those are manual.
fn with_batches<T: Send>(cluster: &Cluster, work: impl FnOnce() -> T + Send) -> T {
    let is_manual = read_json::<Value>(&cluster.dir.path().join("config.json"))["manual_batches"] == true;
    std::thread::scope(|scope| {
        let working = scope.spawn(work);
        eventually("the work to end", || {
            is_manual.then(|| cluster.gateway(0).close_batch());
            working.is_finished().then_some(())
        });
        working.join().unwrap()
    })
}

impl Request {
    fn send(&self, gateway: &Gateway) -> Answer {
        let content_type = if self.body.starts_with('{') { "application/json" } else { "text/csv" };
        insist(|| gateway.post(&format!("/v1/graphs/{}/{}", self.graph, self.route), content_type, &self.body))
    }
}

impl Writer {
    /// Repeats its last request, and checks the receipt. Returns the claim and its graph, if one is granted only now.
    fn resume(&mut self, gateway: &Gateway) -> Option<(String, Claim)> {
        let mut granted = None;
        if let Some(request) = self.unanswered.take() {
            let answer = request.send(gateway);
            let (receipt, before) = (answer.receipt(), self.answered.as_ref().map_or((0, 0), |it| it.receipt));
            assert!(receipt.0 >= before.0 && receipt.1 > before.1, "{answer:?} follows {before:?}");
            if answer.json()["granted"] == true {
                let claim: BTreeMap<String, u64> = serde_json::from_str(&request.body).unwrap();
                granted = Some((request.graph.clone(), ["left", "right", "owner"].map(|field| claim[field])));
            }
            self.answered = Some(Request { receipt, ..request });
        }
        let last = self.answered.as_ref()?;
        assert_eq!(last.send(gateway).receipt(), last.receipt, "{}", last.route);
        if let Some(Source { name, position }) = &last.source {
            let state = gateway.get(&format!("/v1/graphs/{}/sources/{name}", last.graph)).json();
            assert_eq!(state, json!({"version": last.receipt.1, "position": position}));
        }
        granted
    }
}

impl Graph {
    fn check(&self, name: &str, gateway: &Gateway) {
        let get = |tail: &str| insist(|| gateway.get(&format!("/v1/graphs/{name}/{tail}")));
        let state = eventually("results", || Some(get("state").json()).filter(|it| it["unpublished_updates"] == 0));
        // An update that was applied twice would show in this count, and in no digest.
        let found = json!([state["id"], state["measure"], state["weighted"], state["saved_updates"]]);
        assert_eq!(found, json!([self.id, self.measure, self.weighted, self.saved_updates]), "{name}");

        let summary = get(&self.measure);
        assert_eq!(summary.number("edges"), self.edges.len() as u64, "{name}");
        assert_eq!(summary.json()["graph_digest"], *self.graph_digest, "{name}");
        let (batch, shown_batch) = (summary.number("batch"), self.shown["batch"].as_u64().unwrap());
        let again = get(&format!("{}?batch={shown_batch}", self.measure));
        assert!(batch >= shown_batch, "{name} has gone back to batch {batch}");
        for (field, value) in self.shown.as_object().unwrap().iter().filter(|_| again.status != 410) {
            assert_eq!(again.json()[field], *value, "batch {shown_batch} of {name} has another {field}");
        }
        if self.measure == "matching" {
            let claim = |line: &str| serde_json::from_str::<Claim>(&format!("[{line}]")).unwrap();
            let claims = BTreeSet::from_iter(get(&format!("matching/claims?batch={batch}")).text().lines().map(claim));
            assert_eq!(claims, self.claims, "{name}");
            self.check_pairs(&summary, get(&format!("matching/pairs?batch={batch}")).text());
            assert_eq!(get("matching/prices").status, 200, "{name}");
        }
    }

    fn check_pairs(&self, summary: &Answer, lines: &str) {
        let edges = BTreeMap::from_iter(self.edges.iter().map(|&[left, right, weight]| ((left, right), weight)));
        let (pairs, weight) = (BTreeMap::from_iter(lines.lines().map(edge)), summary.number("weight"));
        assert_eq!(pairs.len(), lines.lines().count());
        assert_eq!(pairs.iter().map(|(&left, &right)| edges[&(left, right)]).sum::<u64>(), weight);
        assert!(self.claims.iter().all(|[left, right, _]| pairs[left] == *right));
        for right in pairs.values() {
            let claim_count = self.claims.iter().filter(|claim| claim[1] == *right).count();
            let allowed_count = claim_count.max(*self.capacities.get(right).unwrap_or(&1));
            assert!(pairs.values().filter(|&other| other == right).count() <= allowed_count);
        }
        assert!(10 * summary.number("upper_bound") <= 21 * weight);
    }
}

impl Record {
    /// Has all writers go on where they were, and then checks every graph.
    fn check(&mut self, cluster: &Cluster) {
        let gateways = &cluster.gateways;
        with_batches(cluster, || {
            std::thread::scope(|scope| {
                let writers = self.writers.iter_mut().zip(gateways.iter().cycle());
                let threads = Vec::from_iter(writers.map(|(writer, gateway)| scope.spawn(|| writer.resume(gateway))));
                for (name, claim) in threads.into_iter().filter_map(|thread| thread.join().unwrap()) {
                    self.graphs.get_mut(&name).unwrap().claims.insert(claim);
                }
            });
            self.check_graphs(&gateways[0]);
        });
    }

    fn check_graphs(&self, gateway: &Gateway) {
        assert_eq!(gateway.get("/v1/graphs").json()["graphs"].as_array().unwrap().len(), self.graphs.len());
        self.graphs.iter().for_each(|(name, graph)| graph.check(name, gateway));
    }

    /// Gives each graph a new request that changes nothing, which must come after all the old ones.
    fn write_more(&mut self, gateway: &Gateway) {
        let last = self.writers.iter().filter_map(|writer| Some(writer.answered.as_ref()?.receipt)).max().unwrap();
        for (name, graph) in &mut self.graphs {
            let (route, body) = (format!("updates?producer=new-{name}&seq=1"), "insert,0,999\ndelete,0,999".into());
            let mut request = Request { graph: name.clone(), route, body, source: None, receipt: last };
            request.receipt = request.send(gateway).receipt();
            assert!(request.receipt.0 > last.0 && request.receipt.1 > last.1);
            graph.saved_updates += 2;
            self.writers.push(Writer { answered: Some(request), unanswered: None });
        }
    }
}

/// Starts the cluster, and checks it before and after it has taken further writes and been killed once more.
fn check_whole(mut cluster: Cluster, mut record: Record) {
    cluster.up();
    record.check(&cluster);
    record.write_more(cluster.gateway(1));
    cluster.check_memory();
    cluster.kill(0..cluster.nodes.len());
    cluster.up();
    record.check(&cluster);
    cluster.await_health();
    cluster.down();
    let quarantines = cluster.dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path().join("quarantine"));
    assert_eq!(quarantines.filter(|path| path.exists()).count(), 0, "an upgrade has put files aside");
}

fn opens_whole(story: &str) {
    let (cluster, record) = stopped_cluster(story);
    check_whole(cluster, record);
}

#[test]
fn a_released_folder_whose_log_was_never_cut_opens_whole() {
    opens_whole("0.1.0/young");
}

#[test]
fn a_released_folder_with_checkpoints_opens_whole() {
    opens_whole("0.1.0/single");
}

#[test]
fn released_folders_with_an_open_manual_batch_open_whole() {
    opens_whole("0.1.0/manual");
}

#[test]
fn released_folders_with_grids_replicas_and_zones_open_whole() {
    opens_whole("0.1.0/grid");
}

#[test]
fn released_folders_open_whole_after_a_forced_recovery_and_changes_of_members() {
    opens_whole("0.1.0/recovered");
}

#[test]
fn released_folders_open_whole_at_the_start_of_a_move() {
    opens_whole("0.1.0/moving");
}

#[test]
fn released_folders_open_whole_near_the_end_of_a_move() {
    opens_whole("0.1.0/importing");
}

#[test]
fn released_folders_open_whole_in_a_move_by_way_of_the_disks() {
    opens_whole("0.1.0/saving");
}

#[test]
fn folders_of_format_15_with_an_open_manual_batch_open_whole() {
    opens_whole("0.2.0/manual");
}

#[test]
fn folders_of_format_15_with_grids_replicas_and_zones_open_whole() {
    opens_whole("0.2.0/grid");
}

#[test]
fn folders_of_format_15_open_whole_near_the_end_of_a_move() {
    opens_whole("0.2.0/importing");
}

#[test]
fn a_folder_of_format_16_with_checkpoints_opens_whole() {
    opens_whole("0.3.0/single");
}

#[test]
fn folders_of_format_16_with_an_open_manual_batch_open_whole() {
    opens_whole("0.3.0/manual");
}

#[test]
fn folders_of_format_16_with_grids_replicas_and_zones_open_whole() {
    opens_whole("0.3.0/grid");
}

#[test]
fn folders_of_format_16_open_whole_near_the_end_of_a_move() {
    opens_whole("0.3.0/importing");
}

#[test]
fn folders_of_format_16_open_whole_after_a_forced_recovery_and_changes_of_members() {
    opens_whole("0.3.0/recovered");
}

#[test]
fn a_folder_of_format_17_with_checkpoints_opens_whole() {
    opens_whole("0.4.0/single");
}

#[test]
fn folders_of_format_17_with_an_open_manual_batch_open_whole() {
    opens_whole("0.4.0/manual");
}

#[test]
fn folders_of_format_17_with_grids_replicas_and_zones_open_whole() {
    opens_whole("0.4.0/grid");
}

#[test]
fn folders_of_format_17_with_blocks_open_whole() {
    opens_whole("0.4.0/blocks");
}

#[test]
fn a_new_cluster_refuses_blocks_and_says_why() {
    let dir = tempfile::tempdir().unwrap();
    let output = roundhouse("up --nodes 1 --blocks", dir.path());
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("blocks are retired"),
        "{output:?}"
    );
    assert!(!dir.path().join("config.json").exists());
}

#[test]
fn folders_of_format_17_open_whole_near_the_end_of_a_move() {
    opens_whole("0.4.0/importing");
}

#[test]
fn a_released_folder_that_is_full_opens_whole_within_its_cap_and_takes_claims_and_deletes() {
    let (mut cluster, mut record) = stopped_cluster("0.1.0/full");
    cluster.up();
    record.check(&cluster);
    let (gateway, compat) = (cluster.gateway(0), record.graphs.get_mut("compat").unwrap());
    let &[left, right, _] = compat.edges.iter().find(|edge| edge[0] == 1 << 32).unwrap();
    let claim = json!({"left": left, "right": right, "owner": 1}).to_string();
    assert_eq!(
        insist(|| gateway.post("/v1/graphs/compat/matching/claims", "application/json", &claim)).json()["granted"],
        true
    );
    insist(|| gateway.post("/v1/graphs/compat/updates", "text/csv", "delete,0,999")).receipt();
    compat.claims.insert([left, right, 1]);
    compat.saved_updates += 2;
    record.check(&cluster);
    cluster.await_health();
    assert!(cluster.check_memory() <= 24 << 10);
}

#[test]
fn released_folders_open_whole_although_a_zone_has_lost_its_disks() {
    let (cluster, record) = stopped_cluster("0.1.0/grid");
    for node in [0, 3, 6] {
        fs::remove_dir_all(cluster.dir.path().join(format!("node-{node}"))).unwrap();
    }
    check_whole(cluster, record);
}

/// Starts the nodes again and again, and kills some or all as soon as one has said more than the last time. So the kills fall
/// in every phase of the upgrade, however fast the machine is.
fn interrupt_upgrade(cluster: &Cluster) {
    let (dir, mut thirds) = (cluster.dir.path(), (0..3).cycle());
    let (said, lines) = std::sync::mpsc::channel();
    let start = |id: usize| {
        let mut node = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        node.args(["node", "--config", "config.json", "--id", &id.to_string(), "--dir", "."]);
        let (mut node, said) = (node.current_dir(dir).stderr(Stdio::piped()).spawn().unwrap(), said.clone());
        let output = BufReader::new(node.stderr.take().unwrap());
        std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| said.send(line)));
        Running(node)
    };
    let node_count = read_json::<Value>(&dir.join("config.json"))["nodes"].as_array().unwrap().len();
    let mut nodes = BTreeMap::from_iter((0..node_count).map(|id| (id, start(id))));
    for (word, count) in [("starting", 1), ("starting", 9), ("converted", 1), ("converted", 2), ("converted", 2)] {
        for kills_all in [false, true] {
            // A restarted node has nothing to convert if a checkpoint has become stable meanwhile.
            let heard = std::iter::from_fn(|| lines.recv_timeout(Duration::from_secs(2)).ok());
            heard.take(200).filter(|line| line.contains(word)).take(count).for_each(drop);
            let third = thirds.next();
            let victims = Vec::from_iter((0..node_count).filter(|id| kills_all || Some(id % 3) == third));
            victims.iter().for_each(|id| drop(nodes.remove(id)));
            lines.try_iter().for_each(drop);
            nodes.extend(victims.into_iter().map(|id| (id, start(id))));
        }
    }
}

/// A node that is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let status = self.0.kill().and_then(|()| self.0.wait()).unwrap();
        assert!(status.signal() == Some(9) || std::thread::panicking(), "a node has ended by itself: {status}");
    }
}

#[test]
fn released_folders_open_whole_although_nodes_are_killed_throughout_the_upgrade() {
    let (cluster, record) = stopped_cluster("0.1.0/grid");
    interrupt_upgrade(&cluster);
    check_whole(cluster, record);
}

#[test]
fn released_folders_in_a_move_open_whole_although_nodes_are_killed_throughout_the_upgrade() {
    let (cluster, record) = stopped_cluster("0.1.0/importing");
    interrupt_upgrade(&cluster);
    check_whole(cluster, record);
}

#[test]
fn folders_of_format_15_open_whole_although_nodes_are_killed_throughout_the_upgrade() {
    let (cluster, record) = stopped_cluster("0.2.0/grid");
    interrupt_upgrade(&cluster);
    check_whole(cluster, record);
}

#[test]
fn folders_of_format_16_in_a_move_open_whole_although_nodes_are_killed_throughout_the_upgrade() {
    let (cluster, record) = stopped_cluster("0.3.0/importing");
    interrupt_upgrade(&cluster);
    check_whole(cluster, record);
}

#[test]
fn no_result_of_the_release_is_shown_again_and_its_checkpoints_stay_until_new_ones_are_stable() {
    for story in ["0.1.0/manual", "0.2.0/manual", "0.3.0/manual"] {
        let (mut cluster, record) = stopped_cluster(story);
        let files = fs::read_dir(cluster.dir.path().join("node-0/files")).unwrap().map(|file| file.unwrap().path());
        let compat = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("0-0-");
        let checkpoints = Vec::from_iter(files.filter(compat));
        cluster.up();
        let gateway = cluster.gateway(0);
        for (name, Graph { measure, shown, .. }) in &record.graphs {
            let route = format!("/v1/graphs/{name}/{measure}");
            assert_eq!(insist(|| gateway.get(&format!("{route}?batch={}", shown["batch"]))).status, 410);
            let newest = insist(|| gateway.get(&route));
            let is_gone = newest.status == 410 && newest.body.contains("close the open batch");
            assert!(is_gone || newest.label > shown["batch"].as_u64(), "{newest:?}");
        }
        assert_eq!(gateway.get("/v1/graphs/compat/matching").status, 410);
        assert_eq!(gateway.get("/v1/graphs/compat/matching/subscribe").status, 503);
        assert!(checkpoints.iter().any(|path| path.exists()));
        gateway.close_batch();
        assert_eq!(insist(|| gateway.get("/v1/graphs/compat/matching")).status, 200);
        eventually("the old checkpoints to go", || checkpoints.iter().all(|path| !path.exists()).then_some(()));
    }
}

#[test]
fn released_backups_of_both_formats_restore_whole() {
    for format in [1, 2] {
        let cluster = Cluster::new(1, "");
        let (dir, gateway) = (cluster.dir.path(), cluster.gateway(0));
        let mut record = unpack("0.1.0/backups", dir);
        let mut restore = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        let output = restore.arg("restore").arg(dir.join(format!("backup-{format}"))).arg("--dir").arg(dir).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        // A restored graph is a new one, with an id, a count and results of its own.
        for (name, graph) in &mut record.graphs {
            let state = gateway.get(&format!("/v1/graphs/{name}/state"));
            (graph.id, graph.saved_updates) = (state.number("id"), state.number("saved_updates"));
            graph.shown = gateway.get(&format!("/v1/graphs/{name}/{}", graph.measure)).json();
        }
        record.check_graphs(gateway);
        for Request { graph, source, .. } in record.writers.iter().flat_map(|writer| &writer.answered) {
            if let Some(Source { name, position }) = source {
                assert_eq!(gateway.get(&format!("/v1/graphs/{graph}/sources/{name}")).json()["position"], **position);
            }
        }
    }
}

/// What a cluster shows of each graph in `record`, once all is published: its digest, its claims and its sources' positions.
fn contents(cluster: &Cluster, record: &Record) -> Vec<Value> {
    let describe = |(name, graph): (&String, &Graph)| {
        let get = |tail: &str| insist(|| cluster.gateway(0).get(&format!("/v1/graphs/{name}/{tail}")));
        eventually("results", || Some(()).filter(|()| get("state").json()["unpublished_updates"] == 0));
        let claims = (graph.measure == "matching").then(|| get("matching/claims"));
        let claims = claims.as_ref().map(|answer| BTreeSet::from_iter(answer.text().lines()));
        let requests = record.writers.iter().flat_map(|writer| &writer.answered).filter(|it| it.graph == *name);
        let sources = requests.flat_map(|request| &request.source);
        let positions =
            Vec::from_iter(sources.map(|it| get(&format!("sources/{}", it.name)).json()["position"].take()));
        json!([name, get(&graph.measure).json()["graph_digest"], claims, positions])
    };
    with_batches(cluster, || record.graphs.iter().map(describe).collect())
}

#[test]
fn a_forced_recovery_adopts_released_checkpoints_that_are_ahead_of_the_log() {
    let (mut cluster, record) = stopped_cluster("0.1.0/outdated");
    cluster.up();
    for (name, graph) in &record.graphs {
        let get = |tail: &str| insist(|| cluster.gateway(0).get(&format!("/v1/graphs/{name}/{tail}")));
        assert_eq!(get(&graph.measure).json()["graph_digest"], *graph.graph_digest, "{name}");
        if graph.measure == "matching" {
            let claim = |line: &str| serde_json::from_str::<Claim>(&format!("[{line}]")).unwrap();
            assert_eq!(BTreeSet::from_iter(get("matching/claims").text().lines().map(claim)), graph.claims, "{name}");
        }
    }
    cluster.await_health();
}

/// Upgrades a `cluster`, has `write` run until its checkpoints are all new, and forces a recovery from the logs that it began with.
///
/// Returns what `look` has seen before that. The checkpoints of the `dropped` layouts stay as they are.
fn recover_from_released_log<T>(
    cluster: &mut Cluster,
    dropped: &[&str],
    write: impl Fn(&Cluster),
    look: impl Fn(&Cluster) -> T,
) -> T {
    let dir = cluster.dir.path().to_owned();
    let files = |is_wanted: fn(&str) -> bool| {
        let folders = (0..).map_while(|node| dir.join(format!("node-{node}/files")).read_dir().ok());
        let paths = folders.flatten().map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter(|path| is_wanted(path.file_name().unwrap().to_str().unwrap())))
    };
    let (logs, checkpoints) = (|| files(|it| it.starts_with("log-")), || files(|it| it.ends_with(".checkpoint")));
    let (old_log, old_checkpoints) =
        (Vec::from_iter(logs().into_iter().map(|path| (fs::read(&path).unwrap(), path))), checkpoints());
    cluster.up();
    eventually("new checkpoints", || {
        write(cluster);
        let layout = |path: &Path| path.file_name().unwrap().to_str().unwrap().split('-').next().unwrap().to_owned();
        old_checkpoints.iter().all(|path| !path.exists() || dropped.contains(&&*layout(path))).then_some(())
    });
    let before = look(cluster);
    cluster.down();
    logs().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    old_log.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert!(roundhouse("force-recovery --accept-data-loss", &dir).status.success());
    cluster.up();
    before
}

#[test]
fn a_forced_recovery_from_a_released_log_adopts_checkpoints_from_after_the_upgrade() {
    for (story, dropped) in [("0.1.0/single", &[][..]), ("0.3.0/single", &["2", "3"])] {
        let (mut cluster, record) = stopped_cluster(story);
        let write = |cluster: &Cluster| record.graphs.keys().for_each(|name| send(cluster, name, "delete,0,999"));
        let before = recover_from_released_log(&mut cluster, dropped, write, |cluster| contents(cluster, &record));
        assert_eq!(contents(&cluster, &record), before);
        cluster.await_health();
    }
}

#[test]
fn a_forced_recovery_from_a_released_log_adopts_a_graph_that_has_since_moved_to_the_exact_method() {
    let (mut cluster, record) = stopped_cluster("0.1.0/grid");
    let write = |cluster: &Cluster| record.graphs.keys().for_each(|name| send(cluster, name, "delete,0,999"));
    let look = |cluster: &Cluster| {
        let folders = || (0..9).flat_map(|id| cluster.dir.path().join(format!("node-{id}/files")).read_dir().unwrap());
        let has_moved = || folders().all(|file| !file.unwrap().file_name().to_string_lossy().starts_with("4-"));
        eventually("the move of `offers`", || {
            write(cluster);
            has_moved().then_some(())
        });
        contents(cluster, &record)
    };
    let before = recover_from_released_log(&mut cluster, &[], write, look);
    assert_eq!(contents(&cluster, &record), before);
    cluster.await_health();
}

fn send(cluster: &Cluster, graph: &str, lines: &str) {
    insist(|| cluster.gateway(0).post(&format!("/v1/graphs/{graph}/updates"), "text/csv", lines));
}

#[test]
fn the_first_result_after_a_recovery_from_a_log_of_the_first_release_heeds_deadlines() {
    let (mut cluster, record) = stopped_cluster("0.1.0/manual");
    // Every checkpoint thus has an edge that the next batch must take away.
    let write = |cluster: &Cluster| {
        record.graphs.keys().for_each(|name| send(cluster, name, &"delete,0,999\n".repeat(200)));
        send(cluster, "compat", "insert,777,777\nexpire_left,777,@5");
        cluster.gateway(0).close_batch();
    };
    recover_from_released_log(&mut cluster, &[], write, |_| ());
    let degree = insist(|| cluster.gateway(0).get("/v1/graphs/compat/edges?left=777")).number("degree");
    assert_eq!(degree, 0, "it has not run out");
}

fn is_salvaged_whole(story: &str) {
    let ((mut old, record), new) = (stopped_cluster(story), Cluster::new(1, ""));
    let place = new.dir.path().join("salvaged").display().to_string();
    for (verb, cluster) in [("salvage", &old), ("restore", &new)] {
        let output = roundhouse(&format!("{verb} {place}"), cluster.dir.path());
        assert!(output.status.success(), "{output:?}");
    }
    old.up();
    assert_eq!(contents(&new, &record), contents(&old, &record));
    let output = roundhouse(&format!("salvage {place}-again"), old.dir.path());
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("running"), "{output:?}");
}

#[test]
fn released_folders_with_an_open_manual_batch_are_salvaged_whole() {
    is_salvaged_whole("0.1.0/manual");
}

#[test]
fn released_folders_with_grids_are_salvaged_whole() {
    is_salvaged_whole("0.1.0/grid");
}

#[test]
fn released_folders_in_a_move_by_way_of_the_disks_are_salvaged_whole() {
    is_salvaged_whole("0.1.0/saving");
}

#[test]
fn a_salvage_of_one_folder_in_three_writes_nothing_without_the_operators_word() {
    let dir = tempfile::tempdir().unwrap();
    let (_, place) = (unpack("0.1.0/manual", dir.path()), dir.path().join("salvaged"));
    let salvage = |flags| roundhouse(&format!("salvage {} {flags}", place.display()), &dir.path().join("node-1"));
    let refused = salvage("");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("the logs of nodes [0, 2] are missing"), "{refused:?}");
    assert!(!refused.status.success() && !place.exists());
    assert!(salvage("--accept-data-loss").status.success() && place.join("backup.json").exists());
}

#[test]
fn the_command_the_status_the_nodes_and_the_metrics_show_the_version() {
    let (cluster, version) = (Cluster::new(1, ""), env!("CARGO_PKG_VERSION"));
    let (gateway, output) = (cluster.gateway(0), roundhouse("--version", cluster.dir.path()));
    assert_eq!(String::from_utf8_lossy(&output.stdout), format!("roundhouse {version}\n"));
    assert_eq!(gateway.get("/v1/status").json()["version"], version);
    let noted =
        eventually("a heartbeat", || gateway.get("/v1/nodes").json()["nodes"][0]["version"].as_str().map(String::from));
    assert_eq!(noted, version);
    for series in ["build_info{", "node_info{node=\"0\","] {
        let line = format!("roundhouse_{series}version=\"{version}\"}} 1");
        eventually(&line, || gateway.get("/metrics").text().contains(&line).then_some(()));
    }
}

/// The graphs that a backup lists, and the lines of its parts, each after the name of its series.
fn read_backup(folder: &Path) -> (Value, BTreeSet<String>) {
    let mut lines = BTreeSet::new();
    for path in folder.read_dir().unwrap().map(|it| it.unwrap().path()).filter(|it| it.extension().unwrap() == "gz") {
        let (series, _) = path.file_name().unwrap().to_str().unwrap().rsplit_once('-').unwrap();
        let part = BufReader::new(flate2::read::GzDecoder::new(File::open(&path).unwrap()));
        lines.extend(part.lines().map(|line| format!("{series} {}", line.unwrap())));
    }
    let mut graphs = read_json::<Value>(&folder.join("backup.json"))["graphs"].take();
    graphs.as_array_mut().unwrap().sort_by_key(|it| it["graph"].to_string());
    (graphs, lines)
}

/// Returns the lines of the backup that the release has taken of its last batch.
fn outlasts_a_salvage_a_start_and_a_restore(story: &str) -> BTreeSet<String> {
    let ((mut old, _), new) = (stopped_cluster(story), Cluster::new(1, ""));
    let dir = old.dir.path().to_owned();
    let run = |command: &str, backup: &str, cluster: &Path| {
        let output = roundhouse(&format!("{command} {}", dir.join(backup).display()), cluster);
        assert!(output.status.success(), "{output:?}");
        read_backup(&dir.join(backup))
    };
    let released = run("restore", "backup-3", new.dir.path());
    assert_eq!(run("backup", "of-restored", new.dir.path()), released);
    assert_eq!(run("salvage", "salvaged", &dir), released);
    old.up();
    assert_eq!(run("backup", "of-upgraded", &dir), released);
    released.1
}

#[test]
fn released_costs_text_ids_directions_and_deadlines_outlast_a_salvage_a_start_and_a_restore() {
    let lines = outlasts_a_salvage_a_start_and_a_restore("0.2.0/varied");
    // The log's last jobs come to these only by the rules of format 15.
    assert!(lines.contains("offers.deadlines expire_claim,3,101,@7000000000000"));
    assert!(!lines.iter().any(|line| line.starts_with("offers insert,7,100")));
}

#[test]
fn costs_text_ids_directions_and_deadlines_of_format_16_outlast_a_salvage_a_start_and_a_restore() {
    let lines = outlasts_a_salvage_a_start_and_a_restore("0.3.0/varied");
    assert!(lines.iter().any(|line| line.starts_with("offers insert,7,100")));
}

#[test]
fn costs_text_ids_directions_and_deadlines_of_format_17_outlast_a_salvage_a_start_and_a_restore() {
    let lines = outlasts_a_salvage_a_start_and_a_restore("0.4.0/varied");
    assert!(lines.iter().any(|line| line.starts_with("offers insert,7,100")));
}

#[test]
fn groups_and_freight_of_format_17_outlast_a_salvage_a_start_and_a_restore() {
    let lines = outlasts_a_salvage_a_start_and_a_restore("0.4.0/booked");
    for ending in [" demand,0,101,5", " close,2,3", " claim,é2011,é3011,7"] {
        assert!(lines.iter().any(|line| line.ends_with(ending)), "the backup lacks{ending}");
    }
}

/// This holds while the program runs format 17. One that does not withdraws these results, as it does format 16's.
fn replays_to_its_answers(story: &str) {
    let (mut cluster, record) = stopped_cluster(story);
    cluster.up();
    assert!(!record.answers.is_empty());
    for [path, body, expected] in &record.answers {
        let (gateway, route) = (cluster.gateway(0), format!("/v1/{path}"));
        let ask = || if body.is_empty() { gateway.get(&route) } else { gateway.post(&route, "application/json", body) };
        let answer = insist(ask);
        if let Ok(Value::Object(fields)) = serde_json::from_str(expected) {
            fields.iter().for_each(|(field, value)| assert_eq!(answer.json()[field], *value, "{field} of {path}"));
        } else {
            assert_eq!(BTreeSet::from_iter(answer.text().lines()), BTreeSet::from_iter(expected.lines()), "{path}");
        }
    }
}

#[test]
fn jobs_of_format_17_replay_to_the_pairs_claims_and_scores_that_were_published() {
    replays_to_its_answers("0.4.0/booked");
}

#[test]
fn jobs_of_blocks_replay_to_the_pairs_and_claims_that_were_published() {
    replays_to_its_answers("0.4.0/booked_in_blocks");
}
