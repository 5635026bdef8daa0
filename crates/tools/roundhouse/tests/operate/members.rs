//! Changes of members that begin with one node or are interrupted, and changes of addresses.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use roundhouse_client::{At, Client, ClusterFile, Graph, Update};
use rustix::process::Signal;
use serde_json::Value;

use super::{Dir, kill};

fn succeeds(dir: &Dir, words: &str) {
    let output = dir.run(words);
    assert!(output.status.success(), "{words}: {output:?}");
}

/// Starts the nodes that do not run, and returns all. On a busy machine `up` may warn that health is slow to come.
fn up(dir: &Dir) -> Vec<Value> {
    succeeds(dir, "up");
    let manifest: Value = serde_json::from_slice(&fs::read(dir.0.path().join("cluster.json")).unwrap()).unwrap();
    manifest["nodes"].as_array().unwrap().clone()
}

/// Inserts the edge `id`, and returns how many there are then.
async fn insert(nodes: &[Value], id: u64) -> u64 {
    let client = Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap();
    let receipt = client.producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
    client.matching(At::showing(receipt)).await.unwrap().edges
}

#[tokio::test]
async fn the_first_two_nodes_that_join_a_lone_one_hold_the_log_and_serve_clients() {
    let dir = Dir::new();
    assert_eq!(insert(&dir.up("--nodes 1"), 1).await, 1);
    succeeds(&dir, "add --count 3");
    assert!(!fs::read_to_string(dir.0.path().join("config.json")).unwrap().contains("unstarted"));
    let nodes = up(&dir);
    assert_eq!(Vec::from_iter(nodes.iter().map(|node| node["roles"].as_array().unwrap().len())), [3, 3, 3, 2]);
    kill(&nodes[0]);
    fs::remove_dir_all(nodes[0]["data_dir"].as_str().unwrap()).unwrap();
    assert_eq!(insert(&up(&dir)[..1], 2).await, 2);
}

/// It is told how far the log has come for longer than it gets the entries, so its folder looks like an old copy.
#[tokio::test]
async fn a_lone_node_that_was_replaced_forces_no_recovery_when_it_starts_with_its_old_file() {
    let dir = Dir::new();
    let (path, first) = (|name| dir.0.path().join(name), dir.up("--nodes 1"));
    assert_eq!(insert(&first, 1).await, 1);
    let old_file = fs::read_to_string(path("config.json")).unwrap();
    succeeds(&dir, "replace --id 0");
    assert_eq!(insert(&up(&dir), 2).await, 2);
    succeeds(&dir, "down");
    fs::copy(path("node-1.witnessed"), path("node-0.witnessed")).unwrap();
    fs::write(path("config.json"), &old_file).unwrap();
    let mut node = super::command(&first[0]).spawn().unwrap();
    // It answers only after it has made up its mind.
    let url = format!("http://{}/v1/status", first[0]["http"].as_str().unwrap());
    while !matches!(ureq::get(&url).call(), Ok(_) | Err(ureq::Error::StatusCode(_))) {
        assert_eq!(node.try_wait().unwrap(), None);
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    node.kill().and_then(|()| node.wait()).unwrap();
    assert_eq!(fs::read_to_string(path("config.json")).unwrap(), old_file);
}

#[tokio::test]
async fn edited_addresses_outlast_restarts_and_serve_a_backup() {
    let dir = Dir::new();
    dir.up("--nodes 6 --checkpoint-every 1KiB");
    succeeds(&dir, "down");
    let path = dir.0.path().join("config.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(":7300", ":7310")).unwrap();
    let mut nodes = up(&dir);
    let client = Client::new(nodes[0]["http"].as_str()).unwrap();
    let edges = Vec::from_iter((0..5_000).map(|id| Update::insert(id, id)));
    client.producer().send(Graph::Compat, &edges).await.unwrap();
    for id in 0..6 {
        kill(&nodes[id]);
        nodes = up(&dir);
        assert_eq!(insert(&nodes, 5_000 + id as u64).await, 5_001 + id as u64);
    }
    succeeds(&dir, &format!("backup {} --patience 1m", dir.0.path().join("backup").display()));
}

fn ids(nodes: &[Value]) -> Vec<u64> {
    nodes.iter().map(|node| node["id"].as_u64().unwrap()).collect()
}

/// Kills a command once it has listed its new node.
fn interrupt(dir: &Dir, words: &str) {
    let mut command = dir.command(words).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    assert!(
        BufReader::new(command.stderr.as_mut().unwrap()).lines().any(|line| line.unwrap().contains("the new node"))
    );
    command.kill().unwrap();
    command.wait().unwrap();
}

#[tokio::test]
async fn an_interrupted_replace_is_finished_by_up_or_by_asking_again() {
    let dir = Dir::new();
    assert_eq!(insert(&dir.up("--nodes 3"), 1).await, 1);
    // With no node running, the log cannot have heard of it.
    succeeds(&dir, "down");
    interrupt(&dir, "replace --id 1");
    assert_eq!(ids(&up(&dir)), [0, 2, 3]);

    succeeds(&dir, "down");
    interrupt(&dir, "replace --id 2");
    succeeds(&dir, "down");
    let path = dir.0.path().join("config.json");
    let listing_node_4 = fs::read(&path).unwrap();
    assert_eq!(ids(&up(&dir)), [0, 3, 4]);
    // This is how it would be had the command been interrupted after the log's last step.
    fs::write(&path, &listing_node_4).unwrap();
    succeeds(&dir, "replace --id 2");
    succeeds(&dir, "down");
    fs::write(&path, &listing_node_4).unwrap();
    let nodes = up(&dir);
    assert_eq!((ids(&nodes), insert(&nodes, 2).await), (vec![0, 3, 4], 2));
}

/// A paused copy of the program stands for an older release, which cannot join.
#[test]
fn a_repeated_replace_restarts_a_new_node_that_runs_another_program() {
    let dir = Dir::new();
    let nodes = dir.up("--nodes 3");
    let other = dir.0.path().join("other-release");
    // A file that this process has had open for writing could be busy in another test's child.
    assert!(Command::new("cp").arg(env!("CARGO_BIN_EXE_roundhouse")).arg(&other).status().unwrap().success());
    nodes.iter().for_each(|node| super::signal(super::pid(node), Signal::STOP));
    let mut replace = Command::new(other);
    replace.args(["replace", "--id", "1", "--patience", "1s", "--dir"]).arg(dir.0.path());
    assert!(!replace.output().unwrap().status.success());
    let listed = ClusterFile::read(&dir.0.path().join("cluster.json")).unwrap().nodes;
    super::signal(listed[3].pid, Signal::STOP);
    nodes.iter().for_each(|node| super::signal(super::pid(node), Signal::CONT));
    succeeds(&dir, "replace --id 1 --patience 1m");
    assert_eq!(ids(&up(&dir)), [0, 2, 3]);
}

#[tokio::test]
async fn a_log_node_that_cannot_start_is_withdrawn_by_drain_or_by_a_later_replace() {
    let dir = Dir::new();
    let host = dir.up("--nodes 3")[0]["host"].as_str().unwrap().to_owned();
    let taken = TcpListener::bind((&*host, 0)).unwrap();
    let hopeless = format!("replace --id 1 --address {} --patience 1s", taken.local_addr().unwrap());
    assert!(!dir.run(&hopeless).status.success());
    succeeds(&dir, "drain --id 3");
    assert!(!dir.run(&hopeless).status.success());
    succeeds(&dir, &format!("replace --id 1 --address {host}:7301"));
    succeeds(&dir, "down");
    let nodes = up(&dir);
    assert_eq!((ids(&nodes), insert(&nodes, 1).await), (vec![0, 2, 5], 1));
}

#[tokio::test]
async fn an_interrupted_add_to_a_lone_node_is_finished_by_up() {
    let dir = Dir::new();
    assert_eq!(insert(&dir.up("--nodes 1"), 1).await, 1);
    succeeds(&dir, "down");
    interrupt(&dir, "add");
    assert_eq!(insert(&up(&dir)[1..], 2).await, 2);
}

/// With such a copy and an old disk, the first node would start a second log while the others are silent.
#[test]
fn a_file_that_is_to_be_copied_calls_no_node_unstarted() {
    let dir = Dir::new();
    let host = dir.up("--nodes 1")[0]["host"].as_str().unwrap().to_owned();
    succeeds(&dir, "down");
    let path = dir.0.path().join("config.json");
    let mut add = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    add.args(["add", "--address", &format!("{host}:7301"), "--patience", "1s", "--config"]).arg(&path);
    let (output, file) = (add.output().unwrap(), fs::read_to_string(&path).unwrap());
    assert!(file.contains("pending") && !file.contains("unstarted"), "{file} after {output:?}");
}

#[tokio::test]
async fn the_workers_of_an_interrupted_add_join_with_those_of_the_next() {
    let dir = Dir::new();
    let nodes = dir.up("--nodes 3");
    succeeds(&dir, "down");
    interrupt(&dir, "add");
    // Not by `up`, which would finish it.
    let running = Vec::from_iter(nodes.iter().map(|node| super::command(node).stderr(Stdio::null()).spawn().unwrap()));
    let output = dir.run("add");
    let words = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && words.contains("node 4 is a worker"), "{output:?}");
    assert!(!fs::read_to_string(dir.0.path().join("config.json")).unwrap().contains("pending"), "{output:?}");
    let client = Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap();
    let began = std::time::Instant::now();
    while client.members().await.unwrap().len() < 5 {
        assert!(began.elapsed().as_secs() < 120, "a worker has not joined");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    succeeds(&dir, "down");
    running.into_iter().for_each(|mut node| drop(node.wait()));
}

/// Waits until `cluster.json` gives just these nodes the role `log`.
fn await_log_roles(dir: &Dir, ids: &[u32]) {
    let began = std::time::Instant::now();
    let nodes = || ClusterFile::read(&dir.0.path().join("cluster.json")).unwrap().nodes.into_iter();
    while !nodes().filter(|node| node.has_role("log")).map(|node| node.id.0).eq(ids.iter().copied()) {
        assert!(began.elapsed().as_secs() < 60, "the log nodes are never {ids:?}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

#[test]
fn a_standby_is_listed_as_holding_the_log_for_as_long_as_it_votes() {
    let dir = Dir::new();
    dir.up("--nodes 4");
    succeeds(&dir, "down");
    edit_config(&dir, |config| config["log_standby_after_ms"] = 1_000.into());
    let nodes = up(&dir);
    assert_eq!([&nodes[3]["roles"][0], &nodes[3]["standby"]], [&Value::from("log"), &Value::from(true)]);
    kill(&nodes[3]);
    await_log_roles(&dir, &[0, 1, 2]);
    up(&dir);
    await_log_roles(&dir, &[0, 1, 2, 3]);
}

#[tokio::test]
async fn replace_gets_three_nodes_going_that_wait_for_a_lost_one_and_stops_no_other() {
    let dir = Dir::new();
    let nodes = dir.up("--nodes 3");
    insert(&nodes, 1).await;
    nodes[..2].iter().for_each(kill);
    let command = Vec::from_iter(nodes[1]["command"].as_array().unwrap().iter().map(|word| word.as_str().unwrap()));
    let mut restarted = std::process::Command::new(command[0]).args(&command[1..]).spawn().unwrap();
    succeeds(&dir, "replace --id 0");
    assert_eq!(restarted.try_wait().unwrap(), None);
    assert_eq!(insert(&nodes[2..], 2).await, 2);
    succeeds(&dir, "down");
    restarted.wait().unwrap();
}

fn edit_config(dir: &Dir, edit: impl FnOnce(&mut Value)) {
    let path = dir.0.path().join("config.json");
    let mut config = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(&mut config);
    fs::write(path, config.to_string()).unwrap();
}

#[tokio::test]
async fn a_new_log_node_inherits_the_memory_and_may_be_corrected_in_the_file() {
    let dir = Dir::new();
    let first = dir.up("--nodes 3").remove(0);
    let (host, client) = (first["host"].as_str().unwrap(), Client::new(first["http"].as_str()).unwrap());
    edit_config(&dir, |config| config["nodes"][1]["memory_bytes"] = (100 << 20).into());
    let taken = TcpListener::bind((host, 0)).unwrap();
    while client.members().await.unwrap().len() < 4 {
        assert!(
            !dir.run(&format!("replace --id 1 --address {} --patience 1s", taken.local_addr().unwrap()))
                .status
                .success()
        );
    }
    succeeds(&dir, "down");
    edit_config(&dir, |config| {
        assert_eq!(config["nodes"][3]["memory_bytes"], 100 << 20);
        config["nodes"][3]["memory_bytes"] = (90 << 20).into();
        config["nodes"][3]["address"] = format!("{host}:7301").into();
    });
    assert_eq!(ids(&up(&dir)), [0, 2, 3]);
}

#[tokio::test]
async fn the_folder_of_a_copy_that_has_run_is_refused_by_the_original_and_by_its_salvage() {
    give_the_original_a_folder_of_its_copy(Mix::Listed).await;
}

#[tokio::test]
async fn the_folder_of_a_copy_is_refused_by_its_log_although_none_lists_its_owners() {
    give_the_original_a_folder_of_its_copy(Mix::BothHaveRun).await;
}

#[tokio::test]
async fn so_is_one_that_last_ran_under_0_2_0_unlike_the_others() {
    give_the_original_a_folder_of_its_copy(Mix::OneIsOld).await;
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test]
#[should_panic = "the copy's folder is not refused"]
async fn so_is_one_whose_log_contradicts_no_other_although_all_last_ran_under_0_2_0() {
    give_the_original_a_folder_of_its_copy(Mix::AllAreOld).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Mix {
    Listed,
    BothHaveRun,
    OneIsOld,
    AllAreOld,
}

/// Leaves a folder as release 0.2.0 would, but for the contents of its files.
fn make_old(folder: &std::path::Path) {
    fs::remove_file(folder.join("files/owners")).unwrap();
    let line = fs::read_to_string(folder.join("identity")).unwrap();
    let facts =
        format!("roundhouse format 15 {}", &line[line.find("cluster").unwrap()..line.find(" checksum").unwrap()]);
    fs::write(folder.join("identity"), format!("{facts} checksum {:08x}\n", crc32fast::hash(facts.as_bytes())))
        .unwrap();
}

async fn give_the_original_a_folder_of_its_copy(mix: Mix) {
    let (dir, copy) = (Dir::new(), Dir::new());
    let copy_into = |from: std::path::PathBuf, to: &Dir| {
        assert!(Command::new("cp").arg("-a").arg(from).arg(to.0.path()).status().unwrap().success());
    };
    let folder = |id: u32| dir.0.path().join(format!("node-{id}"));
    assert_eq!(insert(&dir.up("--nodes 3"), 1).await, 1);
    succeeds(&dir, "down");
    copy_into(dir.0.path().join("."), &copy);
    assert_eq!(insert(&up(&copy), 2).await, 2);
    succeeds(&copy, "down");
    if mix == Mix::BothHaveRun {
        assert_eq!(insert(&up(&dir), 3).await, 2);
        succeeds(&dir, "down");
    }
    fs::remove_dir_all(folder(1)).unwrap();
    copy_into(copy.0.path().join("node-1"), &dir);
    match mix {
        Mix::Listed => {}
        Mix::OneIsOld => make_old(&folder(1)),
        Mix::BothHaveRun | Mix::AllAreOld => (0..3).for_each(|id| make_old(&folder(id))),
    }
    for words in ["up".to_owned(), format!("salvage {}", copy.0.path().join("backup").display())] {
        let output = dir.run(&words);
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("a copy of this cluster"),
            "the copy's folder is not refused: {output:?}"
        );
    }
    fs::remove_dir_all(folder(1)).unwrap();
    assert_eq!(insert(&up(&dir), 3).await, 2);
}

#[tokio::test]
async fn a_folder_that_has_lost_its_list_of_owners_or_is_vouched_for_is_used() {
    let dir = Dir::new();
    let list = dir.0.path().join("node-1/files/owners");
    assert_eq!(insert(&dir.up("--nodes 3"), 1).await, 1);
    succeeds(&dir, "down");
    fs::remove_file(&list).unwrap();
    assert_eq!(insert(&up(&dir), 2).await, 2);
    succeeds(&dir, "down");
    make_old(&dir.0.path().join("node-1"));
    // Its log may be a little behind the others, so this keeps it from being set aside.
    fs::write(dir.0.path().join("old-folders"), "").unwrap();
    assert!(String::from_utf8_lossy(&dir.run("up").stderr).contains("node-1/files/owners"));
    fs::write(&list, "").unwrap();
    assert_eq!(insert(&up(&dir), 3).await, 3);
}

#[tokio::test]
async fn a_nodes_own_old_folder_of_0_2_0_is_set_aside_unless_the_others_have_lost_their_logs() {
    let (dir, store) = (Dir::new(), Dir::new());
    let (folder, kept) = (|id: u32| dir.0.path().join(format!("node-{id}")), |name| store.0.path().join(name));
    assert_eq!(insert(&dir.up("--nodes 3"), 1).await, 1);
    succeeds(&dir, "down");
    assert!(Command::new("cp").arg("-a").arg(folder(1)).arg(kept("old")).status().unwrap().success());
    assert_eq!(insert(&up(&dir), 2).await, 2);
    succeeds(&dir, "down");
    fs::remove_dir_all(folder(1)).unwrap();
    fs::rename(kept("old"), folder(1)).unwrap();
    make_old(&folder(1));
    let salvaged = dir.run(&format!("salvage {}", kept("backup").display()));
    assert!(String::from_utf8_lossy(&salvaged.stdout).contains("compat: 2 edges"), "{salvaged:?}");

    fs::rename(folder(2).join("files"), kept("files")).unwrap();
    fs::create_dir(folder(2).join("files")).unwrap();
    fs::copy(kept("files/owners"), folder(2).join("files/owners")).unwrap();
    assert!(String::from_utf8_lossy(&dir.run("up").stderr).contains("node-1/files/owners"));
    fs::remove_dir_all(folder(2).join("files")).unwrap();
    fs::rename(kept("files"), folder(2).join("files")).unwrap();

    let config = fs::read(dir.0.path().join("config.json")).unwrap();
    succeeds(&dir, "force-recovery --lost 0,2 --accept-data-loss");
    assert!(String::from_utf8_lossy(&dir.run("up").stderr).contains("node-1/files/owners"));
    assert!(!dir.0.path().join("old-folders/node-1").exists(), "the recovery's only survivor is set aside");
    fs::write(dir.0.path().join("config.json"), config).unwrap();

    assert_eq!(insert(&up(&dir), 3).await, 3);
    assert!(dir.0.path().join("old-folders/node-1/identity").exists());
}

#[test]
fn up_starts_a_node_again_that_is_still_handing_over() {
    let dir = Dir::new();
    let worker = dir.up("--nodes 4").remove(3);
    // It cannot end before `up` has seen it.
    let pid = super::pid(&worker);
    super::signal(pid, Signal::STOP);
    while !fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("(stopped)") {
        std::thread::yield_now();
    }
    super::signal(pid, Signal::TERM);
    let again = up(&dir).remove(3);
    assert!(!super::is_running(&worker) && super::is_running(&again));
}

#[test]
fn a_waiting_replace_finds_a_leader_that_was_listed_after_it_began() {
    let dir = Dir::new();
    let host = dir.up("--nodes 3")[0]["host"].as_str().unwrap().to_owned();
    let mut first = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    first.args(["replace", "--id", "0", "--address", &format!("{host}:7301"), "--patience", "2m", "--config"]);
    let mut first = first.arg(dir.0.path().join("config.json")).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(first.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    ["replace --id 1", "replace --id 2", "drain --id 3"].into_iter().for_each(|words| succeeds(&dir, words));
    let output = first.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has been called off"), "{output:?}");
}

#[test]
fn a_drained_log_node_is_no_longer_listed_as_a_worker() {
    let dir = Dir::new();
    dir.up("--nodes 4");
    succeeds(&dir, "drain --id 1");
    assert_eq!(up(&dir)[1]["roles"], serde_json::json!(["gateway", "log"]));
}
