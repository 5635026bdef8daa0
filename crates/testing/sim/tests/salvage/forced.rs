//! Holding a salvage against a forced recovery from the same disks.

use std::time::Duration;

use axum::http::Method;
use roundhouse_sim::{Machines, Simulation};
use serde_json::Value;

use super::Disks;

fn ask(sim: &mut Simulation, method: Method, route: &str) -> Option<Value> {
    let mut task = sim.machines.send_plain(sim.machines.gateways()[0], method, &format!("/v1/{route}"), "".into())?;
    loop {
        sim.step();
        if let Some(reply) = task.poll() {
            return reply.flatten().filter(|it| it.0 == 200).and_then(|(.., body)| serde_json::from_str(&body).ok());
        }
    }
}

/// Lets a copy of the `machines` make the recovery that has just been forced. A salvage must give each graph that this brings back.
///
/// It may give a later state of one if nodes were named as lost, as it reads their checkpoints too, or if no log is left.
pub fn assert_salvage_keeps_as_much(machines: &mut Machines) {
    let disks = Disks::of(machines);
    let (mut copy, lost) = (disks.start(), Vec::from_iter(disks.1.generation.lost.iter().map(|node| node.0)));
    let (salvaged, mut compared_count) = (disks.without(&lost, |name| name.starts_with("log-")).salvage(), 0);
    let has_no_log = salvaged.losses.contains(&"no log is left".into());
    copy.run_for(Duration::from_secs(5));
    let batch = ask(&mut copy, Method::POST, "batches").expect("the recovery has not ended")["batch"].clone();
    for graph in ask(&mut copy, Method::GET, "graphs").unwrap()["graphs"].as_array().unwrap() {
        let [name, measure] = ["name", "measure"].map(|field| graph[field].as_str().unwrap());
        let route = format!("graphs/{name}/{measure}?min_batch={batch}&wait_ms=10000");
        let Some(result) = ask(&mut copy, Method::GET, &route)
            .or_else(|| ask(&mut copy, Method::GET, &format!("graphs/{name}/{measure}")))
        else {
            continue;
        };
        let Some(kept) = salvaged.graphs.get(name) else {
            // A cluster that starts anew has its first graphs, empty.
            assert!(has_no_log && result["edges"] == 0, "{name} is missing from {salvaged:?}");
            continue;
        };
        let is_later = (!lost.is_empty() || has_no_log) && Some(kept.edges) > result["edges"].as_u64();
        assert!(result["graph_digest"] == kept.digest || is_later, "{name} is {result}, and salvaged {salvaged:?}");
        for (source, position) in kept.positions.iter().filter(|_| !is_later) {
            let state = ask(&mut copy, Method::GET, &format!("graphs/{name}/sources/{source}")).unwrap();
            assert_eq!(state["position"], **position);
        }
        compared_count += 1;
    }
    assert!(compared_count > 0, "the recovery brings no graph back");
}
