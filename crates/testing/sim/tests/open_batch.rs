//! An open manual batch is refused only what its graphs have no room for. Each story ends with a check of every promise.

use std::time::Duration;

use roundhouse_model::{NodeId, Op, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// A healthy cluster with little room, in which nothing closes a batch.
fn start(node_count: u32) -> Simulation {
    let cluster = Cluster { manual_batches: true, quota_bytes_max: Some(3 << 20), ..Cluster::of_size(node_count) };
    let mut sim = Simulation::start(&cluster, 1);
    sim.hold_batch_open();
    sim.await_health();
    sim
}

/// Whether `write` is saved in the end, and not refused as too much.
fn fits(sim: &mut Simulation, write: Ask) -> bool {
    for _ in 0..600 {
        match sim.ask(NodeId(0), write) {
            Answer::Saved(_) => return true,
            Answer::Error(507, _) => return false,
            _ => sim.run_for(SECOND / 10),
        }
    }
    panic!("it waits for ever");
}

fn publish(sim: &mut Simulation) {
    let Answer::Closed(batch) = sim.ask(NodeId(0), Ask::CloseBatch) else { panic!("the batch stays open") };
    sim.summary_through(batch);
    sim.run_for(SECOND);
}

fn lone_edges(request: u64, count: u64) -> Vec<Update> {
    (request * count..(request + 1) * count).map(|at| Update::insert(2 * at, 2 * at + 1)).collect()
}

/// Each request reserves for new edges, and together they reserve the room several times over.
#[test]
fn an_open_batch_takes_edges_that_need_no_room_while_each_node_in_turn_loses_power() {
    for (node_count, is_routes) in [(1, false), (1, true), (3, false), (3, true), (9, false), (9, true)] {
        let mut sim = start(node_count);
        for request in 0..90 {
            let write = if is_routes { sim.draft_routes(lone_edges(0, 1000)) } else { sim.draft(lone_edges(0, 2000)) };
            if request % 10 == 9 {
                // It may have begun a usage probe.
                sim.ask_all_at_once(NodeId(0), &[write]);
                sim.run_for(Duration::from_millis(u64::from(request) / 3));
                sim.machines.world.cut_power(NodeId(request / 10 % node_count));
                sim.run_for(2 * SECOND);
                sim.machines.mend();
            }
            assert!(fits(&mut sim, write), "request {request} on {node_count} nodes");
        }
        sim.finish().unwrap();
    }
}

#[test]
fn what_it_is_refused_does_not_fit_the_next_batch_either() {
    for node_count in [1, 3] {
        let mut sim = start(node_count);
        let star = |id: u64| Vec::from_iter((0..2000).map(|load| Update::insert(id * 2000 + load, id)));
        let mut write = sim.draft(star(0));
        for id in 1.. {
            if !fits(&mut sim, write) {
                break;
            }
            write = sim.draft(star(id));
        }
        (0..3).for_each(|_| publish(&mut sim));
        assert!(!fits(&mut sim, write));
        sim.finish().unwrap();
    }
}

/// A replay would hold the old matching beside the new routes, so the matching must checkpoint without a close.
#[test]
fn an_open_batch_gets_the_room_that_the_other_graph_has_given_up() {
    for node_count in [1, 3, 9] {
        let mut sim = start(node_count);
        let star = |id: u64| Vec::from_iter((0..2000).map(|load| Update::insert(id * 2000 + load, id)));
        let is_refused = |&id: &u64| {
            let write = sim.draft(star(id));
            !fits(&mut sim, write)
        };
        let count = (0..1000).find(is_refused).expect("the cluster never fills");
        publish(&mut sim);
        let routes = sim.draft_routes(lone_edges(0, 6000));
        assert!(!fits(&mut sim, routes), "on {node_count} nodes");
        sim.save((0..count).map(|id| Update::on_vertex(Op::DeleteRight, id)).collect());
        (0..4).for_each(|_| publish(&mut sim));

        let routes = sim.draft_routes(lone_edges(0, 6000));
        assert!(matches!(sim.ask(NodeId(0), routes), Answer::Error(429, _)), "on {node_count} nodes");
        assert!(fits(&mut sim, routes));
        sim.finish().unwrap();
    }
}
