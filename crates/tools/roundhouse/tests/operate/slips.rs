//! An operator's slips with folders and with the configuration.

use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use serde_json::json;

use super::*;

fn client(nodes: &[Value]) -> Client {
    Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap()
}

/// Saves one edge, and says how many there then are.
async fn write(nodes: &[Value], id: u64) -> u64 {
    let receipt = client(nodes).producer().send(Graph::Compat, &[Update::insert(id, id)]).await.unwrap();
    client(nodes).matching(At::showing(receipt)).await.unwrap().edges
}

/// Whether one try to save an edge is acknowledged.
fn is_saved(node: &Value) -> bool {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let url = format!("http://{}/v1/graphs/compat/updates", node["http"].as_str().unwrap());
    agent.post(url).header("Content-Type", "text/csv").send("insert,900,900\n").is_ok()
}

fn wait_for(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn edit(path: &Path, change: impl FnOnce(&mut Value)) {
    let mut config = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    change(&mut config);
    fs::write(path, config.to_string()).unwrap();
}

#[tokio::test]
async fn real_folders_that_are_put_back_under_an_empty_cluster_keep_their_log() {
    for count in [1, 3] {
        let (dir, shelf) = (Dir::new(), Dir::new());
        let up = || dir.up(&format!("--nodes {count}"));
        let swap = |from: &Path, to: &Path| {
            for name in (0..count).flat_map(|id| ["", ".witnessed"].map(|end| format!("node-{id}{end}"))) {
                let _may_be_missing = fs::rename(to.join(&name), shelf.0.path().join(format!("later-{name}")));
                let _may_be_missing = fs::rename(from.join(&name), to.join(&name));
            }
        };
        let nodes = up();
        assert_eq!([write(&nodes, 1).await, write(&nodes, 2).await], [1, 2]);
        dir.run("down");
        swap(dir.0.path(), shelf.0.path());
        assert_eq!(write(&up(), 3).await, 1);
        let nodes = up();
        wait_for("the notes", || (0..count).all(|id| dir.0.path().join(format!("node-{id}.witnessed")).exists()));
        nodes.iter().for_each(|node| signal(pid(node), Signal::STOP));
        swap(shelf.0.path(), dir.0.path());
        nodes.iter().for_each(|node| signal(pid(node), Signal::CONT));
        assert!(!is_saved(&nodes[0]));
        wait_for("the nodes to stop", || !nodes.iter().any(is_running));
        assert_eq!(write(&up(), 4).await, 3);
    }
}

#[tokio::test]
async fn a_cluster_whose_folder_has_been_copied_away_and_removed_acknowledges_nothing() {
    let (top, other) = (Dir::new(), Dir::new());
    let dir = Dir(tempfile::tempdir_in(top.0.path()).unwrap());
    let nodes = dir.up("--nodes 3");
    write(&nodes, 1).await;
    nodes.iter().for_each(|node| signal(pid(node), Signal::STOP));
    assert!(Command::new("cp").arg("-aT").arg(dir.0.path()).arg(other.0.path()).status().unwrap().success());
    fs::remove_dir_all(dir.0.path()).unwrap();
    nodes.iter().for_each(|node| signal(pid(node), Signal::CONT));
    assert!(!is_saved(&nodes[0]));
    wait_for("the nodes to stop", || !nodes.iter().any(is_running));
    assert_eq!(write(&other.up(""), 2).await, 2);
}

#[tokio::test]
async fn a_running_cluster_whose_folder_is_removed_can_be_started_on_what_it_leaves() {
    for count in [1, 3] {
        let (top, other) = (Dir::new(), Dir::new());
        let dir = Dir(tempfile::tempdir_in(top.0.path()).unwrap());
        let nodes = dir.up(&format!("--nodes {count}"));
        write(&nodes, 1).await;
        nodes.iter().for_each(|node| signal(pid(node), Signal::STOP));
        fs::remove_dir_all(dir.0.path()).unwrap();
        nodes.iter().for_each(|node| signal(pid(node), Signal::CONT));
        wait_for("the nodes to stop", || !nodes.iter().any(is_running));
        let left = Vec::from_iter(fs::read_dir(top.0.path()).unwrap().map(|entry| entry.unwrap().path()));
        assert!(left.len() == 1 && left[0].to_string_lossy().contains(".rescued-"), "{left:?}");
        fs::rename(&left[0], other.0.path()).unwrap();
        assert_eq!(write(&other.up(""), 2).await, 2);
    }
}

#[test]
fn up_does_not_take_the_nodes_of_a_folder_that_was_there_before() {
    for is_replaced in [false, true] {
        let (dir, shelf) = (Dir::new(), Dir::new());
        let nodes = dir.up("--nodes 3");
        nodes.iter().for_each(|node| signal(pid(node), Signal::STOP));
        fs::rename(dir.0.path(), shelf.0.path()).unwrap();
        if is_replaced {
            assert!(Command::new("cp").arg("-aT").arg(shelf.0.path()).arg(dir.0.path()).status().unwrap().success());
        }
        assert!(String::from_utf8_lossy(&dir.run("up --nodes 3").stderr).contains("are still running"));
        assert_eq!(dir.0.path().exists(), is_replaced, "they would fill a new folder");
        dir.run("down");
        dir.up("--nodes 3");
    }
}

/// A process that ends with this.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        signal(self.0.id(), Signal::INT);
        self.0.wait().unwrap();
    }
}

#[test]
fn a_node_whose_folder_has_gone_is_not_started_again_on_an_empty_one() {
    let dir = Dir::new();
    dir.up("--nodes 1");
    dir.run("down");
    let (data, messages) = (dir.0.path().join("data"), dir.0.path().join("messages"));
    let mut parent = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    parent.args(["node", "--restart", "--config"]).arg(dir.0.path().join("config.json")).arg("--dir").arg(&data);
    let mut parent = Running(parent.stderr(fs::File::create(&messages).unwrap()).spawn().unwrap());
    let has_said = |words| fs::read_to_string(&messages).unwrap().contains(words);
    wait_for("the start", || has_said("starting node"));
    fs::rename(&data, dir.0.path().join("moved")).unwrap();
    wait_for("the end", || has_said("node 0 ended"));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!data.exists() && parent.0.try_wait().unwrap().is_none());
}

#[test]
fn a_machine_does_not_start_as_other_nodes_beside_its_folders() {
    let dir = Dir::new();
    let hosts = Vec::from_iter(dir.up("--nodes 3").iter().map(|node| node["host"].clone()));
    dir.run("down");
    let (config, machine) = (dir.0.path().join("hosts.json"), dir.0.path().join("machine"));
    let starts = |order: [usize; 3], id: &str| {
        fs::write(&config, json!({"hosts": order.map(|at| &hosts[at])}).to_string()).unwrap();
        let mut node = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        node.args(["node", "--id", id, "--config"]).arg(&config).arg("--dir").arg(&machine);
        let mut node = node.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
        let said = lines.find(|line| line.contains("starting node") || line.contains("order of `hosts`")).unwrap();
        node.kill().and_then(|()| node.wait()).unwrap();
        said.contains("starting node")
    };
    assert!(starts([0, 1, 2], "0"));
    assert!(!starts([1, 2, 0], "2") && !machine.join("node-2").exists());
    // A node that has lost its folder comes back, and so does any once the folder is where its node has gone.
    fs::remove_dir_all(machine.join("node-0")).unwrap();
    assert!(starts([0, 1, 2], "0"));
    fs::rename(machine.join("node-0"), dir.0.path().join("elsewhere")).unwrap();
    assert!(starts([1, 2, 0], "2"));
}

#[tokio::test]
async fn every_setting_that_may_be_edited_keeps_the_data_and_the_log_learns_where_the_nodes_are() {
    let dir = Dir::new();
    assert_eq!(write(&dir.up("--nodes 3"), 1).await, 1);
    dir.run("down");
    edit(&dir.0.path().join("config.json"), |config| {
        let edits = json!({
            "memory_bytes": config["memory_bytes"].as_u64().unwrap() * 2, "cores": 1, "insecure": true, "spare_room": false,
            "gateway_names": ["front"], "log_standbys": false, "batch_pause_ms": 50, "polish_pause_ms": 0,
            "log_bytes_max": 1 << 30, "json_messages": true,
        });
        config.as_object_mut().unwrap().extend(edits.as_object().unwrap().clone());
        for (id, node) in config["nodes"].as_array_mut().unwrap().iter_mut().enumerate() {
            let host = node["address"].as_str().unwrap().split(':').next().unwrap();
            node["address"] = format!("{host}:7310").into();
            (node["machine"], node["zone"]) = (format!("rack-{id}").into(), format!("room-{id}").into());
        }
    });
    assert_eq!(write(&dir.up(""), 2).await, 2);
    wait_for("the new places", || {
        let listing = String::from_utf8(dir.run("nodes --json").stdout).unwrap();
        (0..3).all(|id| listing.contains(&format!("rack-{id}")) && listing.contains(&format!("room-{id}")))
    });
}
