//! `up`, `down`, `node` and the changes of members, on real processes.

mod backup;
mod members;
mod slips;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use roundhouse_client::{At, Client, Graph, Update};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// A cluster's folder. The cluster is stopped with it.
struct Dir(TempDir);

impl Dir {
    fn new() -> Self {
        Self(tempfile::tempdir_in(std::env::temp_dir().canonicalize().unwrap()).unwrap())
    }

    fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        command.args(words.split(' ')).arg("--dir").arg(self.0.path());
        command
    }

    /// Runs `up`, and returns the nodes.
    fn up(&self, flags: &str) -> Vec<Value> {
        let output = self.run(format!("up {flags}").trim());
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        let manifest: Value = serde_json::from_slice(&fs::read(self.0.path().join("cluster.json")).unwrap()).unwrap();
        manifest["nodes"].as_array().unwrap().clone()
    }
}

impl Drop for Dir {
    fn drop(&mut self) {
        self.run("down");
    }
}

fn pid(node: &Value) -> u32 {
    node["pid"].as_u64().unwrap() as u32
}

/// Whether the process `pid` is `node`. Once a node has ended, any other process or thread may be given its id.
fn runs(pid: u32, node: &Value) -> bool {
    let words = node["command"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
    let own = String::from_iter(words.skip(1).take_while(|&word| word != "--output").flat_map(|word| [word, "\0"]));
    fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.contains(&own))
}

fn is_running(node: &Value) -> bool {
    runs(pid(node), node)
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

fn kill(node: &Value) {
    signal(pid(node), Signal::KILL);
    while is_running(node) {
        std::thread::yield_now();
    }
}

fn command(node: &Value) -> Command {
    let mut words = node["command"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
    let mut command = Command::new(words.next().unwrap());
    command.args(words).stdin(Stdio::null());
    command
}

#[test]
fn up_starts_only_what_is_not_running_and_keeps_its_settings() {
    let dir = Dir::new();
    let first = dir.up("--nodes 3 --seed 5 --memory 48MiB");
    kill(&first[1]);
    fs::remove_dir_all(first[1]["data_dir"].as_str().unwrap()).unwrap();
    for conflicting in ["up --seed 6", "up --nodes 4", "up --manual-batches"] {
        assert!(!dir.run(conflicting).status.success());
    }
    let second = dir.up("--nodes 3 --seed 5");
    assert_eq!([0, 1, 2].map(|id| first[id] == second[id]), [true, false, true]);
    assert!(second.iter().all(is_running));
}

#[test]
fn several_ups_that_lower_the_memory_at_once_leave_the_cluster_running() {
    let dir = Dir::new();
    dir.up("--nodes 3 --memory 128MiB");
    dir.run("down");
    let ups = [(); 3].map(|()| dir.command("up --memory 64MiB").stdout(Stdio::null()).stderr(Stdio::piped()).spawn());
    for output in ups.map(|up| up.unwrap().wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }
    assert!(dir.run("graphs").status.success());
}

#[test]
fn a_command_whose_words_nobody_reads_still_says_by_its_status_how_it_went() {
    let dir = Dir::new();
    for (words, code) in [("up --nodes 1", 0), ("up --nodes 3", 1), ("down", 0)] {
        let (_, unread) = std::io::pipe().unwrap();
        let status = dir.command(words).stdout(unread.try_clone().unwrap()).stderr(unread).status().unwrap();
        assert_eq!(status.code(), Some(code), "{words}");
    }
}

#[test]
fn up_straight_after_a_kill_does_not_take_the_dying_for_running() {
    let dir = Dir::new();
    let mut nodes = dir.up("--nodes 3");
    for _ in 0..5 {
        nodes.iter().for_each(|node| signal(pid(node), Signal::KILL));
        nodes = dir.up("");
    }
}

#[test]
fn down_finds_a_paused_node_that_someone_else_restarted_and_spares_other_clusters() {
    let (dir, other_dir) = (Dir::new(), Dir::new());
    let (nodes, other) = (dir.up("--nodes 3"), other_dir.up("--nodes 1"));
    kill(&nodes[0]);
    let mut restarted = command(&nodes[0]).spawn().unwrap();
    // A process has no command line for a moment after it is spawned.
    while !runs(restarted.id(), &nodes[0]) && restarted.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    assert_eq!(pid(&dir.up("")[0]), restarted.id());
    assert!(!command(&nodes[0]).output().unwrap().status.success(), "a node runs twice");

    signal(restarted.id(), Signal::STOP);
    assert!(dir.run("down").status.success());
    assert!(restarted.try_wait().unwrap().is_some_and(|status| status.success()));
    assert!(!nodes.iter().any(is_running) && is_running(&other[0]));
}

#[test]
fn down_finds_the_nodes_of_a_folder_that_has_been_moved_or_was_behind_a_link() {
    let (dir, other) = (Dir::new(), Dir::new());
    let (old, new) = (dir.0.path(), other.0.path());
    std::os::unix::fs::symlink(old.parent().unwrap(), new.join("link")).unwrap();
    for (name, given) in [("moved", new.join("moved")), ("gone", new.join("link").join(old.file_name().unwrap()))] {
        let nodes = dir.up("--nodes 1");
        fs::rename(old, new.join(name)).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_roundhouse")).args(["down", "--dir"]).arg(given).output();
        assert!(output.unwrap().status.success() && !is_running(&nodes[0]), "{name}");
    }
}

#[test]
fn down_finds_the_nodes_of_a_folder_that_has_been_moved_and_linked_back() {
    let (dir, other) = (Dir::new(), Dir::new());
    let (old, new) = (dir.0.path(), other.0.path().join("moved"));
    let nodes = dir.up("--nodes 1");
    fs::rename(old, &new).unwrap();
    std::os::unix::fs::symlink(&new, old).unwrap();
    dir.run("down");
    fs::remove_file(old).unwrap();
    fs::rename(&new, old).unwrap();
    assert!(!is_running(&nodes[0]));
}

#[test]
fn clusters_that_start_at_once_share_no_address() {
    let dirs = [(); 4].map(|()| Dir::new());
    let clusters = std::thread::scope(|scope| {
        dirs.each_ref().map(|dir| scope.spawn(|| dir.up("--nodes 1"))).map(|thread| thread.join().unwrap())
    });
    assert_eq!(clusters.iter().map(|nodes| nodes[0]["host"].as_str()).collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn a_folder_and_its_copy_never_share_an_address() {
    let (dir, copy, moved) = (Dir::new(), Dir::new(), Dir::new());
    let host = dir.up("--nodes 1")[0]["host"].clone();
    fs::copy(dir.0.path().join("config.json"), copy.0.path().join("config.json")).unwrap();
    let copys_host = copy.up("")[0]["host"].clone();
    assert_ne!(copys_host, host);
    for (stopped, host) in [(&dir, &host), (&copy, &copys_host)] {
        stopped.run("down");
        assert_eq!(&stopped.up("")[0]["host"], host);
    }
    // A folder that is moved keeps its addresses, which its old processes must give up first.
    fs::rename(dir.0.path().join("config.json"), moved.0.path().join("config.json")).unwrap();
    let refused = moved.run("up");
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("stop it first"));
    dir.run("down");
    assert_eq!(moved.up("")[0]["host"], host);
}

#[test]
fn a_cluster_that_cannot_start_says_why_and_leaves_nothing_running() {
    let (dir, other_dir) = (Dir::new(), Dir::new());
    assert!(String::from_utf8_lossy(&dir.run("up --nodes 2").stderr).contains("1 node, or 3 or more"));
    for dir in [&dir, &other_dir] {
        dir.up("--nodes 3");
        dir.run("down");
    }
    fs::copy(other_dir.0.path().join("node-2/identity"), dir.0.path().join("node-2/identity")).unwrap();
    assert!(String::from_utf8_lossy(&dir.run("up").stderr).contains("it belongs to node 2 of cluster"));
    assert_eq!(dir.run("down").stdout, b"stopped 0 nodes\n");
}

#[test]
fn one_command_runs_all_the_nodes_of_this_machine() {
    let dir = Dir::new();
    dir.up("--nodes 3");
    dir.run("down");
    let mut parent = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    parent.args(["node", "--config"]).arg(dir.0.path().join("config.json")).arg("--dir").arg(dir.0.path());
    let mut parent = parent.stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(parent.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(messages.by_ref().filter(|line| line.contains("starting node")).take(3).count(), 3);
    let nodes = dir.up("");
    assert!(nodes.iter().all(is_running));
    signal(parent.id(), Signal::TERM);
    messages.for_each(drop);
    assert!(parent.wait().unwrap().success() && !nodes.iter().any(is_running));
}

#[test]
fn messages_can_be_json_to_the_last_line() {
    let dir = Dir::new();
    let nodes = dir.up("--nodes 1 --json-messages");
    let second_start = command(&nodes[0]).output().unwrap();
    assert!(!second_start.status.success() && second_start.stderr.is_empty());
    dir.run("down");
    let text = fs::read_to_string(dir.0.path().join("output/node-0.txt")).unwrap();
    let lines = Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).expect(line)));
    assert!(
        lines.iter().all(|line| ["timestamp", "level", "target", "message"].iter().all(|key| line[key].is_string()))
    );
    assert!(lines[0]["address"].as_str().unwrap().starts_with(nodes[0]["host"].as_str().unwrap()));
    assert!(lines.iter().any(|line| line["level"] == "ERROR") && lines.last().unwrap()["message"] == "stopped");
}

#[test]
fn changes_of_members_that_run_at_once_all_take_effect() {
    let dir = Dir::new();
    dir.up("--nodes 6");
    let start = |words| dir.command(words).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    for child in ["drain --id 4", "drain --id 5", "add", "add"].map(start) {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    // This starts the nodes that the configuration lists.
    assert_eq!(Vec::from_iter(dir.up("").iter().map(|node| node["id"].as_u64().unwrap())), [0, 1, 2, 3, 6, 7]);
}

#[test]
fn a_web_page_cannot_reach_a_cluster_on_loopback() {
    let dir = Dir::new();
    let address = dir.up("--nodes 1")[0]["http"].as_str().unwrap().to_owned();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build());
    let status = |name, value: &str| {
        agent.post(format!("http://{address}/v1/batches")).header(name, value).send_empty().unwrap().status()
    };
    assert_eq!([status("Host", "evil.example"), status("Origin", "http://evil.example")], [403, 403]);
    assert_eq!([status("Host", "localhost"), status("Origin", &format!("http://{address}"))], [200, 200]);
}

/// In the end none of the first three nodes is left, and nothing that they saved is lost.
#[tokio::test]
async fn every_node_can_be_replaced_while_the_graph_stays() {
    let dir = Dir::new();
    let succeeds = |words: &str| {
        let output = dir.run(words);
        assert!(output.status.success(), "{words}: {output:?}");
    };
    let mut edge_count = 0;
    let mut write_and_check = async |nodes: Vec<Value>| {
        let client = Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap();
        let updates: Vec<_> = (edge_count..edge_count + 5_000).map(|id| Update::insert(id, id)).collect();
        let receipt = client.producer().send(Graph::Compat, &updates).await.unwrap();
        edge_count += 5_000;
        assert_eq!(client.matching(At::showing(receipt)).await.unwrap().edges, edge_count);
        nodes
    };
    let first = write_and_check(dir.up("--nodes 3 --checkpoint-every 64KiB")).await;
    assert!(String::from_utf8_lossy(&dir.run("drain --id 2").stderr).contains("at least 3 workers"));

    kill(&first[0]);
    fs::remove_dir_all(first[0]["data_dir"].as_str().unwrap()).unwrap();
    succeeds("replace --id 0");
    write_and_check(dir.up("")).await;
    for words in ["add", "drain --id 1", "replace --id 1", "replace --id 2", "drain --id 4"] {
        succeeds(words);
        write_and_check(dir.up("")).await;
    }
    succeeds("down");
    let last = write_and_check(dir.up("")).await;
    assert_eq!(last.iter().map(|node| node["id"].as_u64().unwrap()).collect::<Vec<_>>(), [3, 5, 6]);
}

#[tokio::test]
async fn a_forced_recovery_shuts_out_a_node_from_before_it_and_uses_no_batch_again() {
    let dir = Dir::new();
    let write = async |nodes: &[Value], id| {
        let client = Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap();
        let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
        (receipt.batch.generation(), client.matching(At::showing(receipt)).await.unwrap().edges)
    };
    let nodes = dir.up("--nodes 3");
    assert_eq!(write(&nodes, 1).await, (0, 1));
    assert!(!dir.run("force-recovery --lost 0").status.success());
    assert!(dir.run("force-recovery --lost 0 --accept-data-loss").status.success());
    // Node 0 runs on in the old generation.
    nodes[1..].iter().for_each(kill);
    let mut restarted = [1, 2].map(|id| command(&nodes[id]).spawn().unwrap());
    let (generation, edges) = write(&nodes[1..], 2).await;
    assert_eq!((generation, edges), (1, 2));
    assert!(!Client::new(nodes[0]["http"].as_str()).unwrap().status().await.unwrap().healthy);

    kill(&nodes[0]);
    assert_eq!(write(&dir.up("")[..1], 3).await, (1, 3));
    dir.run("down");
    restarted.iter_mut().for_each(|child| drop(child.wait()));
}

#[tokio::test]
async fn a_new_cluster_draws_a_seed_that_is_in_no_configuration_and_says_how_much_memory_it_takes() {
    let edges = Vec::from_iter((0..3_000).map(|edge| Update::insert(edge % 59, edge % 61)));
    let mut matchings = Vec::new();
    for dir in [Dir::new(), Dir::new()] {
        let said = String::from_utf8(dir.run("up --nodes 3 --manual-batches").stdout).unwrap();
        let config: Value = serde_json::from_slice(&fs::read(dir.0.path().join("config.json")).unwrap()).unwrap();
        let memory_mib = config["memory_bytes"].as_u64().unwrap() >> 20;
        assert!(memory_mib >= 64 && said.contains(&format!("{memory_mib} MiB")), "{said}");
        assert!(config.get("seed").is_none());
        let client = Client::new(dir.up("").iter().filter_map(|node| node["http"].as_str())).unwrap();
        let receipt = client.producer().send(Graph::Compat, &edges).await.unwrap();
        client.close_batch().await.unwrap();
        matchings.push(client.matching(At::showing(receipt)).await.unwrap().matching_digest);
    }
    assert_ne!(matchings[0], matchings[1]);
}

#[test]
fn several_workers_are_added_at_once() {
    let dir = Dir::new();
    dir.up("--nodes 3");
    assert!(dir.run("add --count 4").status.success());
    let manifest: Value = serde_json::from_slice(&fs::read(dir.0.path().join("cluster.json")).unwrap()).unwrap();
    assert_eq!(manifest["nodes"].as_array().unwrap().iter().filter(|node| is_running(node)).count(), 7);
}

fn assert_stops_on_an_old_copy(dir: &Dir) {
    let output = dir.run("up");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("are old copies"),
        "{output:?}"
    );
    dir.run("down");
}

fn recover_from_an_old_copy(dir: &Dir) {
    assert_stops_on_an_old_copy(dir);
    assert!(dir.run("force-recovery --accept-data-loss").status.success());
}

#[tokio::test]
async fn a_lone_node_uses_no_batch_again_on_an_old_copy_and_goes_on_as_usual_on_a_fresh_one() {
    let dir = Dir::new();
    let (folder, path) = (dir.0.path().join("node-0"), |name| dir.0.path().join(name));
    let write = async |id| {
        let client = Client::new(dir.up("--nodes 1")[0]["http"].as_str()).unwrap();
        let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
        let edges = client.matching(At::showing(receipt)).await.unwrap().edges;
        dir.run("down");
        (receipt.batch.generation(), edges)
    };
    let copy = |name| assert!(Command::new("cp").arg("-r").arg(&folder).arg(path(name)).status().unwrap().success());
    let put_back = |name| fs::remove_dir_all(&folder).and_then(|()| fs::rename(path(name), &folder)).unwrap();
    assert_eq!(write(1).await, (0, 1));
    ["old", "older", "moved", "mistaken"].into_iter().for_each(copy);
    put_back("moved");
    assert_eq!(write(2).await, (0, 2));
    fs::rename(&folder, path("newest")).and_then(|()| fs::rename(path("mistaken"), &folder)).unwrap();
    assert_stops_on_an_old_copy(&dir);
    put_back("newest");
    assert_eq!(write(6).await, (0, 3));
    put_back("old");
    recover_from_an_old_copy(&dir);
    assert_eq!([write(3).await, write(4).await], [(1, 2), (1, 3)]);
    put_back("older");
    recover_from_an_old_copy(&dir);
    assert_eq!(write(5).await, (2, 2));
}

#[tokio::test]
async fn a_lone_node_uses_no_batch_again_on_a_copy_that_was_made_since_its_last_start() {
    let dir = Dir::new();
    let (folder, copy) = (dir.0.path().join("node-0"), dir.0.path().join("copy"));
    let up = || Client::new(dir.up("--nodes 1")[0]["http"].as_str()).unwrap();
    let write = async |client: &Client, id| {
        let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
        (receipt.batch.generation(), client.matching(At::showing(receipt)).await.unwrap().edges)
    };
    let client = up();
    assert_eq!(write(&client, 1).await, (0, 1));
    // A file may be renamed under it.
    while !Command::new("cp").arg("-r").arg(&folder).arg(&copy).status().unwrap().success() {
        fs::remove_dir_all(&copy).unwrap();
    }
    // The note follows the log by a moment, and may be behind the copy at first.
    let note = || fs::read(folder.with_extension("witnessed")).unwrap_or_default();
    let (mut last_note, mut change_count) = (note(), 0);
    for id in 2..1000 {
        write(&client, id).await;
        change_count += u32::from(std::mem::replace(&mut last_note, note()) != last_note);
        if change_count == 4 {
            break;
        }
    }
    dir.run("down");
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&copy, &folder)).unwrap();
    recover_from_an_old_copy(&dir);
    assert_eq!(write(&up(), 1000).await, (1, 2));
}

#[tokio::test]
async fn three_nodes_whose_folders_are_all_put_back_wait_for_a_forced_recovery() {
    let dir = Dir::new();
    let folders = ["node-0", "node-1", "node-2"].map(|name| dir.0.path().join(name));
    let write = async |id| {
        let client = Client::new(dir.up("--nodes 3")[0]["http"].as_str()).unwrap();
        let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
        let edges = client.matching(At::showing(receipt)).await.unwrap().edges;
        dir.run("down");
        (receipt.batch.generation(), edges)
    };
    let nodes = dir.up("--nodes 3");
    write(1).await;
    for folder in &folders {
        assert!(Command::new("cp").arg("-r").arg(folder).arg(folder.with_extension("old")).status().unwrap().success());
    }
    write(2).await;
    for folder in &folders {
        fs::remove_dir_all(folder).and_then(|()| fs::rename(folder.with_extension("old"), folder)).unwrap();
    }
    let mut started = Vec::from_iter(nodes.iter().map(|node| command(node).spawn().unwrap()));
    let has_objected = || {
        let mut outputs = fs::read_dir(dir.0.path().join("output")).unwrap();
        outputs.any(|file| fs::read_to_string(file.unwrap().path()).is_ok_and(|text| text.contains("are old copies")))
    };
    let client = Client::new(nodes[0]["http"].as_str()).unwrap();
    while !has_objected() {
        assert!(!client.status().await.is_ok_and(|status| status.healthy), "the cluster has gone back");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    dir.run("down");
    started.iter_mut().for_each(|child| drop(child.wait()));
    assert!(dir.run("force-recovery --accept-data-loss").status.success());
    assert_eq!(write(3).await, (1, 2));
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test]
#[should_panic = "the snapshot has gone unnoticed"]
async fn a_lone_node_uses_no_batch_again_on_a_snapshot_of_its_whole_disk() {
    let (dir, snapshot) = (Dir::new(), Dir::new());
    let copy = |from: &Dir, to: &Dir| {
        fs::remove_dir_all(to.0.path()).unwrap();
        assert!(Command::new("cp").arg("-a").arg(from.0.path()).arg(to.0.path()).status().unwrap().success());
    };
    let write = async |id| {
        let client = Client::new(dir.up("--nodes 1")[0]["http"].as_str()).unwrap();
        let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
        dir.run("down");
        receipt.batch
    };
    write(1).await;
    copy(&dir, &snapshot);
    write(2).await;
    copy(&snapshot, &dir);
    assert_eq!(write(3).await.generation(), 1, "the snapshot has gone unnoticed");
}
