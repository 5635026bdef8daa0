//! What Roundhouse adds to the contract for those who watch it: events, Arrow, metrics and the console.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use arrow_ipc::reader::StreamReader;
use roundhouse_workload::Workload;
use roundhouse_workload::reference::Pairs;
use serde_json::Value;

use super::cluster::Cluster;
use super::http::{Answer, Gateway, MATCHING, eventually};
use super::ids::digest;
use super::model::{Model, edge};

/// Follows the events through the batch `last`, checking each batch's digest, and returns the batches that it saw.
fn follow(gateway: &Gateway, header: (&str, &str), pairs: &mut Pairs, last: u64, mut then: impl FnMut()) -> Vec<u64> {
    let mut lines = BufReader::new(gateway.open(&format!("{MATCHING}/subscribe"), header)).lines().map(Result::unwrap);
    let (mut seen, mut additions) = (Vec::new(), Vec::new());
    while seen.last() != Some(&last) {
        let event: Vec<String> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
        let mut data = event.iter().filter_map(|line| line.strip_prefix("data: "));
        match event[0].as_str() {
            "event: snapshot" => *pairs = Pairs::default(),
            "event: changes" => data.for_each(|line| match line.split_at(2) {
                ("-,", pair) => pairs.remove(edge(pair)).unwrap(),
                (_, pair) => additions.push(edge(pair)),
            }),
            "event: batch" => {
                additions.drain(..).for_each(|pair| pairs.add(pair).unwrap());
                let summary: Value = serde_json::from_str(data.next().unwrap()).unwrap();
                assert_eq!(summary["matching_digest"], format!("{:016x}", digest(pairs.iter())));
                seen.push(event[1].strip_prefix("id: ").unwrap().parse().unwrap());
                then();
            }
            other => assert!(other.starts_with(':'), "{event:?}"),
        }
    }
    seen
}

#[test]
fn a_subscriber_gets_a_snapshot_and_every_batch_and_resumes_on_another_node() {
    let cluster = Cluster::new(3, "--manual-batches");
    let (mut model, mut workload, mut pairs) = (Model::default(), Workload::wide(40_000, 8), Pairs::default());
    model.save(cluster.gateway(0), &workload.load(usize::MAX));
    cluster.gateway(0).await_batch(cluster.gateway(0).close_batch());
    let mut publish = || {
        model.save(cluster.gateway(0), &workload.stream(2_000));
        cluster.gateway(0).close_batch();
    };
    assert_eq!(follow(cluster.gateway(1), ("Accept", "text/event-stream"), &mut pairs, 4, &mut publish), [1, 2, 3, 4]);
    publish();
    assert_eq!(follow(cluster.gateway(2), ("Last-Event-ID", "4"), &mut pairs, 6, || ()), [4, 5, 6]);
    assert_eq!(cluster.gateway(0).matching("/subscribe?from=7").status, 404);
}

#[test]
fn the_arrow_library_reads_the_pairs() {
    let cluster = Cluster::new(3, "--manual-batches");
    let (gateway, mut model) = (cluster.gateway(0), Model::default());
    model.save(gateway, &Workload::wide(40_000, 9).load(usize::MAX));
    model.batch = gateway.close_batch();
    for (batch, expected) in [(0, Vec::new()), model.check(gateway)] {
        let stream =
            gateway.open(&format!("{MATCHING}/pairs?batch={batch}"), ("Accept", "application/vnd.apache.arrow.stream"));
        let mut pairs = Vec::new();
        for table in StreamReader::try_new(stream, None).unwrap().map(Result::unwrap) {
            let [left, right] =
                ["left", "right"].map(|name| table[name].as_primitive::<UInt64Type>().values().to_vec());
            pairs.extend(left.into_iter().zip(right));
        }
        pairs.sort_unstable();
        assert!(pairs == expected);
    }
}

/// Three nodes that have published one pair.
fn small_cluster() -> Cluster {
    let cluster = Cluster::new(3, "");
    let (batch, _) =
        cluster.gateway(0).csv("?producer=p&seq=1", "insert,18446744073709551615,40\ndelete,1,2").receipt();
    cluster.gateway(0).await_batch(batch);
    cluster
}

#[test]
fn the_metrics_have_every_figure_that_an_alert_uses() {
    let cluster = small_cluster();
    // The leader's figures are left out unless they come within a second.
    let is_whole =
        |page: &Answer| ["saved_updates", "node_resident_bytes"].iter().all(|name| page.text().contains(name));
    let answer = eventually("the leader's figures", || Some(cluster.gateway(0).get("/metrics")).filter(is_whole));
    for line in [
        r#"roundhouse_http_requests_total{route="/v1/graphs/{graph}/updates",status="200"} 1"#,
        r#"roundhouse_saved_updates_total{graph="compat"} 2"#,
        r#"roundhouse_waiting_seconds{graph="compat"} 0"#,
        r#"roundhouse_graph_info{graph="routes",measure="betweenness"} 1"#,
        "roundhouse_matching_pairs{graph=\"compat\"} 1",
    ] {
        assert!(answer.text().lines().any(|found| found.trim_end_matches(".0") == line), "{line} in {}", answer.body);
    }
    let words = include_str!("../../../../../deploy/alerts.yml").split(|c: char| !c.is_ascii_lowercase() && c != '_');
    for name in words.filter(|word| word.starts_with("roundhouse_")) {
        assert!(answer.body.contains(&format!("# TYPE {name} ")), "{name}");
    }
}

#[track_caller]
fn stdout(output: std::io::Result<Output>) -> String {
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs promtool; CI runs it"]
fn promtool_accepts_the_metrics_and_the_alerts() {
    let cluster = small_cluster();
    let scraped = cluster.dir.path().join("metrics.txt");
    std::fs::write(&scraped, cluster.gateway(0).get("/metrics").text()).unwrap();
    stdout(Command::new("promtool").args(["check", "metrics"]).stdin(std::fs::File::open(scraped).unwrap()).output());
    let rules = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/alerts.yml");
    stdout(Command::new("promtool").args(["check", "rules", rules]).output());
    stdout(Command::new("promtool").args(["test", "rules", &rules.replace(".yml", ".test.yml")]).output());
}

#[test]
#[ignore = "needs systemd-analyze; CI runs it"]
fn systemd_accepts_the_unit() {
    let folder = tempfile::tempdir().unwrap();
    let (unit, path) = (include_str!("../../../../../deploy/roundhouse.service"), folder.path().join("a.service"));
    std::fs::write(&path, unit.replace("/usr/local/bin/roundhouse", env!("CARGO_BIN_EXE_roundhouse"))).unwrap();
    let output = Command::new("systemd-analyze").arg("verify").arg(path).output().unwrap();
    // A key that it does not know is only a warning.
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("a.service"), "{output:?}");
}

#[test]
#[ignore = "needs chromium; CI runs it"]
fn the_console_shows_a_lost_node_and_a_stale_result_in_a_real_browser() {
    let cluster = small_cluster();
    let await_page = |wanted: &[&str], unwanted: &str| {
        eventually(&format!("a page with {wanted:?}"), || {
            let mut browser = Command::new("chromium");
            browser.args([
                "--headless",
                "--no-sandbox",
                "--no-proxy-server",
                "--virtual-time-budget=1500",
                "--dump-dom",
            ]);
            browser.arg(format!("--user-data-dir={}", cluster.dir.path().join("browser").display()));
            browser.arg(format!("http://{}/#right/40", cluster.gateway(0).address));
            let page = stdout(browser.stdin(Stdio::null()).output());
            (wanted.iter().all(|text| page.contains(text)) && !page.contains(unwanted)).then_some(())
        });
    };
    let pair = "Load 18446744073709551615 goes with carrier 40";
    await_page(
        &[
            ">healthy<",
            "100% of the proved bound, 1",
            "3 of 3 are heard from",
            pair,
            ">Book<",
            "<td class=\"\">betweenness<",
        ],
        "stale",
    );
    cluster.kill(2..3);
    await_page(&[">degraded, 1 node down<", "node silent", "2 of 3 are heard from"], ">healthy");
    cluster.kill(1..2);
    await_page(&[">out of touch<", "of-matching stale", "100% of the proved bound, 1"], "node live");
}
