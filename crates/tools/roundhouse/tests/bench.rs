//! `bench` and `demo`, on real processes.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use roundhouse_checker::judge::{Rule, judge};
use roundhouse_checker::record::{self, Event, Exchange, Request};
use roundhouse_checker::stories::{Beside, Elsewhere, record_beside};
use roundhouse_client::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// The command, with `folder` as its temporary folder.
fn roundhouse(words: &str, folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
    command.args(words.split_whitespace()).env("TMPDIR", folder).current_dir(folder);
    command
}

fn report(flags: &str, folder: &Path) -> Value {
    let output = roundhouse(&format!("bench --json --settle 1s {flags}"), folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn assert_nothing_is_left(folder: &Path) {
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
    let lines =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    assert_eq!(lines.filter(|line| line.contains(folder.to_str().unwrap())).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_run_with_a_hub_storms_readers_and_faults_is_checked_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "wide --edges 20k --nodes 4 --nice 1 --rate 2k --duration 6s --storm-every 1s --storm-pairs 300 \
                 --readers 20 --followers 2 --fault kill,pause --victim leader --fault-every 3s --fault-for 1s";
    let report = report(flags, folder.path());
    let stream = &report["stream"];
    assert_eq!(report["edges"], 20_000);
    assert!(stream["updates"].as_u64().unwrap() > 12_000, "the storms come on top of the rate");
    assert!((0.47..=1.0).contains(&stream["quality_min"].as_f64().unwrap()));
    assert!(stream["freshness_ms"]["p99"].as_f64().unwrap() > 0.0);
    assert_eq!(stream["faults"][0]["fault"], "kill");
    assert_eq!(stream["readers"]["lookups"], 60);
    assert!(report["resources"]["node_peak_mib"].as_f64().unwrap() > 1.0);
    assert_eq!(report["resources"]["crashed_nodes"], serde_json::json!([]));
    assert_nothing_is_left(folder.path());
}

#[test]
fn routes_are_checked_and_reported_alone_and_beside_the_matching() {
    let folder = tempfile::tempdir().unwrap();
    for graph in ["hubs", "dense --edges 20k --rate 1k --routes roads"] {
        let report = report(&format!("{graph} --depots 2k --routes-rate 100 --nodes 3 --duration 2s"), folder.path());
        let routes = &report["routes"];
        assert_eq!((routes["recall"].as_f64(), routes["error_bound"].as_f64()), (Some(1.0), Some(0.0)));
        assert!(routes["freshness_ms"]["max"].as_f64().unwrap() > 0.0);
    }
    assert_nothing_is_left(folder.path());
}

#[test]
fn a_running_cluster_is_measured_through_its_gateways_but_only_if_it_is_empty() {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| roundhouse(words, folder.path()).output().unwrap();
    fs::write(folder.path().join("edges.csv"), "left,right\n1,10\n1,20\n2,10\n").unwrap();
    assert!(run("up --nodes 1 --dir cluster").status.success());
    let manifest: Value =
        serde_json::from_slice(&fs::read(folder.path().join("cluster/cluster.json")).unwrap()).unwrap();
    let gateway = manifest["nodes"][0]["http"].as_str().unwrap();
    let first = run(&format!("bench --file edges.csv --duration 0s --settle 0s --gateways {gateway}"));
    let second = run("bench --edges 1k --cluster cluster");
    run("down --dir cluster");

    let text = String::from_utf8_lossy(&first.stdout);
    assert!(text.contains("edges.csv, 3 edges") && text.contains(" of 2 pairs"), "{first:?}");
    assert!(!second.status.success() && second.stdout.is_empty());
    assert!(String::from_utf8_lossy(&second.stderr).contains("holds a graph already"));
}

/// What the outside checker records beside a run with these flags.
fn record_of(flags: &str) -> Vec<Event> {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| roundhouse(words, folder.path()).output().unwrap();
    assert!(run("up --nodes 3 --dir cluster").status.success());
    let gateways = ClusterFile::read(&folder.path().join("cluster")).unwrap().gateways().map(String::from).collect();
    let cluster = Elsewhere { gateways, record: folder.path().join("record"), keys: None, patience: 60 };
    let weighted = flags.contains("--weighted");
    assert!(!weighted || run(&format!("bench {flags} --cluster cluster --load-part 1/1")).status.success());
    let beside = Beside { cluster, writes: folder.path().join("writes"), seed: 1, without_routes: false, weighted };
    let path = beside.cluster.record.clone();
    let checker = std::thread::spawn(move || record_beside(&beside));
    // The record fills once the checker has found the cluster empty.
    while !checker.is_finished() && !fs::metadata(&path).is_ok_and(|file| file.len() > 0) {
        std::thread::sleep(Duration::from_millis(50));
    }
    let bench = run(&format!("bench {flags} --cluster cluster --writes writes"));
    let recorded = bench.status.success().then(|| checker.join().unwrap());
    run("down --dir cluster");
    recorded.unwrap_or_else(|| panic!("{bench:?}")).unwrap();
    record::load(&path).unwrap()
}

#[test]
fn the_outside_checker_judges_a_planted_run_with_claims() {
    let verdict = judge(&record_of("planted --edges 20k --rate 2k --duration 3s --settle 0s --claims 50"));
    assert!(verdict.is_clean() && verdict.figures["most edges"] > 15_000, "{verdict}");
}

#[test]
fn the_outside_checker_judges_a_planted_run_with_weights() {
    let verdict = judge(&record_of("planted --weighted --uneven --edges 20k --rate 2k --duration 3s --settle 0s"));
    assert!(verdict.is_clean() && verdict.figures["most edges"] > 15_000, "{verdict}");
}

#[test]
fn the_outside_checker_judges_a_run_and_would_notice_a_write_that_nobody_sent() {
    let flags = "--edges 20k --rate 2k --duration 3s --settle 0s --routes roads --depots 500 --routes-rate 100";
    let mut events = record_of(flags);
    let verdict = judge(&events);
    assert!(verdict.is_clean() && verdict.figures["most edges"] > 15_000, "{verdict}");
    let is_write = |event: &Event| matches!(event, Event::Exchange(Exchange { request: Request::Write(_), .. }));
    events.remove(events.iter().position(is_write).unwrap());
    assert!(judge(&events).breaches.contains_key(&Rule::P1Saved));
}

#[test]
fn the_demo_shows_live_results_and_a_curl_line_that_works_and_cleans_up_on_ctrl_c() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "demo --nodes 3 --edges 20k --rate 2k --duration 2m";
    let mut demo = roundhouse(flags, folder.path()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);

    let url = lines.find_map(|line| Some(line.trim().strip_prefix("curl http://")?.to_owned())).unwrap();
    let (address, path) = url.split_once('/').unwrap();
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET /{path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();

    // The stream keeps the number of edges only roughly as it was.
    let edges =
        |line: &str| line.split_once(" edges | freshness p99")?.0.rsplit(' ').next()?.replace(',', "").parse().ok();
    let is_live = |line: &String| matches!(edges(line), Some(19_900..=20_100)) && line.ends_with(" ms");
    let mut batches =
        lines.by_ref().filter(is_live).map(|line| line.split(' ').nth(1).unwrap().parse::<u64>().unwrap());
    let first = batches.next().unwrap();
    assert!(batches.any(|batch| batch > first));
    assert!(lines.any(|line| line.contains(" booked |") && !line.contains(" 0 booked")));
    assert!(lines.any(|line| line.contains("busiest depots") && line.ends_with("%)")));
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();

    assert!(lines.last().unwrap().contains("stopped"));
    assert!(demo.wait().unwrap().success());
    assert!(answer.contains("matching_digest"), "{answer}");
    assert_nothing_is_left(folder.path());
}

#[test]
fn a_planted_graph_is_loaded_in_parts_and_taken_up_by_one_trial_after_another() {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| roundhouse(words, folder.path()).output().unwrap();
    assert!(run("up --nodes 3 --dir cluster").status.success());
    let bench = |flags| run(&format!("bench planted --edges 30k --rate 3k --settle 0s --cluster cluster {flags}"));
    let trial = "--duration 2s --storm-every 1s --json";
    let [first_part, early, second_part, first, second] =
        ["--load-part 1/2", trial, "--load-part 2/2", trial, trial].map(bench);
    run("down --dir cluster");

    assert!(first_part.status.success() && second_part.status.success(), "{first_part:?} {second_part:?}");
    assert!(String::from_utf8_lossy(&early.stderr).contains("holds a graph already"));
    for trial in [first, second] {
        let report: Value = serde_json::from_slice(&trial.stdout).unwrap_or_else(|_| panic!("{trial:?}"));
        assert!((0.47..=1.0).contains(&report["stream"]["of_planted"]["min"].as_f64().unwrap()));
        assert!(report["stream"]["pair_wait"]["new"].as_u64().unwrap() > 0);
    }
}

#[test]
fn a_priced_run_with_ticks_of_claims_and_an_archive_is_checked_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "planted --weighted --uneven --edges 30k --nodes 3 --memory 256MiB --rate 3k --duration 3s \
                 --claims 100 --claim-tick 500ms --archive archive";
    let report = report(flags, folder.path());
    assert_eq!(report["stream"]["claims"]["made"], 300);
    assert!(report["stream"]["churn_percent_per_s"].as_f64().unwrap() > 0.0);
    assert!(report["archive"]["lag_ms"]["max"].is_number(), "{report}");
    assert!(fs::read_dir(folder.path().join("archive")).unwrap().count() > 0);
}

#[test]
fn small_graphs_beside_the_main_one_are_checked_and_reported() {
    let folder = tempfile::tempdir().unwrap();
    let report = report("dense --edges 20k --nodes 3 --rate 1k --duration 2s --neighbours 3", folder.path());
    assert_eq!(report["neighbours"]["graphs"], 3);
    assert!(report["neighbours"]["results_checked"].as_u64().unwrap() >= 3);
    assert!(report["neighbours"]["worst_p99_ms"].as_f64().unwrap() > 0.0);
}

#[test]
fn a_weighted_run_with_claims_and_reads_of_edges_is_checked_and_ends_in_a_short_summary() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "weighted-giant --edges 20k --nodes 3 --rate 1k --duration 3s --settle 1s --storm-every 1s \
                 --claims 50 --claimed-share 0.5 --edge-reads 20 --readers 5 --followers 1";
    let output = roundhouse(&format!("bench {flags}"), folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let text = String::from_utf8(output.stdout).unwrap();
    let (_, summary) = text.split_once("\n\n").unwrap();
    assert!(summary.len() < 1_500, "{summary}");
    for part in ["; greedy 0.", "(of 150)", "edge reads  p50", "pair wait   freed"] {
        assert!(summary.contains(part), "`{part}` is not in\n{summary}");
    }
    assert!(!summary.contains(" 0% of the pairs held"), "{summary}");
}

#[test]
fn a_run_that_ends_while_offers_still_run_out_is_not_called_wrong() {
    let folder = tempfile::tempdir().unwrap();
    let report =
        report("dense --edges 20k --nodes 3 --rate 1k --duration 2s --claims 300 --offer-ms 700", folder.path());
    assert_eq!(report["edges"], 20_000);
}
