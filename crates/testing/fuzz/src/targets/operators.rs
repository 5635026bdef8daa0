//! What an operator or a user hands to the commands.

use std::fs;
use std::path::Path;

use clap::Parser;
use roundhouse_backup::Archive;
use roundhouse_cli::Command;
use roundhouse_client::Graph;
use roundhouse_keys::{Keys, client_tls};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};

use super::{choose, chosen, folder, runtime};
use crate::Target;

/// A configuration must be refused, or lead to a cluster.
pub(super) fn configuration() -> Target {
    let samples = [
        r#"{"hosts": ["ash", "birch", "cedar"], "nodes_per_host": 3, "port": 7000, "keys": "keys", "twins": true}"#,
        r#"{"format": 1, "id": 5, "seed": 2, "memory_bytes": 33554432, "round_delay_ms": 150, "manual_batches": true,
            "epsilon_thousandths": 10, "log_bytes_max": 9000000, "room_bytes_max": 8000000, "insecure": true,
            "matching_grid": {"rows": 1, "columns": 2}, "generation": {"number": 1, "lost": [0]},
            "nodes": [{"id": 0, "address": "a:1", "http": "a:2", "machine": "m", "left": true},
                      {"id": 1, "address": "b:1", "joined": true, "roles": {"log": true, "worker": true}}]}"#,
    ];
    Target::new(samples, |text| {
        let cluster = Cluster::from_json(&String::from_utf8_lossy(text));
        let plan = cluster.ok().and_then(|cluster| Plan::new(&cluster).ok());
        plan.map(|plan| plan.first_placement(plan.first_measures(&kinds(plan.cluster())).len())).is_some()
    })
}

/// An input is which of the files in a folder to replace, and by what.
fn in_place_of<const N: usize>(
    names: [&'static str; N],
    make: impl FnOnce(&Path),
    read: impl Fn(&Path) -> bool + 'static,
) -> Target {
    let folder = folder();
    make(folder.path());
    let files = names.map(|name| (name, fs::read(folder.path().join(name)).expect("it was made")));
    let samples = Vec::from_iter(files.iter().enumerate().map(|(place, (_, bytes))| chosen(place, bytes)));
    Target::new(samples, move |input| {
        let Some(((name, sound), bytes)) = choose(&files, input) else { return false };
        let write = |bytes: &[u8]| fs::write(folder.path().join(name), bytes).expect("the disk works");
        write(bytes);
        let is_accepted = read(folder.path());
        write(sound);
        is_accepted
    })
}

pub(super) fn keys() -> Target {
    let make = |folder: &Path| drop(Keys::at(folder).make_missing(&["ash".into()]));
    in_place_of(["node.pem", "gateway.pem", "ca.pem", "read.token"], make, |folder| {
        let (keys, issuers) = (Keys::at(folder), client_tls(Some(&folder.join("ca.pem"))));
        keys.node_tls().is_ok() & keys.gateway_tls().is_ok() & keys.tokens().faults().is_empty() & issuers.is_ok()
    })
}

pub(super) fn backups() -> Target {
    const FILES: [&str; 2] = ["backup.json", "compat-00000000.csv.gz"];
    const SOUND: [&[u8]; 2] = [
        br#"{"format": 1, "batch": 4, "graphs": [{"graph": "compat", "parts": 1, "edges": 1, "graph_digest": "00"},
                                                 {"graph": "routes", "parts": 0, "edges": 0, "graph_digest": "00"}]}"#,
        include_bytes!("../../corpus/files/updates.csv.gz"),
    ];
    let make =
        |folder: &Path| FILES.iter().zip(SOUND).for_each(|(name, bytes)| drop(fs::write(folder.join(name), bytes)));
    let runtime = runtime();
    in_place_of(FILES, make, move |folder| {
        let archive = Archive::at(&folder.to_string_lossy()).expect("the folder is there");
        runtime.block_on(async { archive.manifest().await.is_ok() & archive.part(Graph::Compat, 0).await.is_ok() })
    })
}

/// What `roundhouse load` reads. PyArrow and Polars wrote the samples of Parquet.
///
/// The Parquet library panics on some damage. The command reports that as an error, which the Python tests check.
pub(super) fn files() -> Target {
    let folder = folder();
    let samples = ["# A survey.\n1\t2\t30\n\n3\t4\t5", "\u{feff}dst,note,src,op\r\n1,\"a,\nb\",\"2\",insert\r\n"];
    let target = Target::new(samples, move |bytes| {
        let path = folder.path().join("edges");
        fs::write(&path, bytes).expect("the disk works");
        let command = Command::parse_from(["roundhouse", "load", "--graph", "routes", &path.to_string_lossy()]);
        matches!(command, Command::Load(load) if load.read(drop).is_ok())
    });
    Target { may_stop: |file| !file.starts_with("crates/"), ..target }
}
