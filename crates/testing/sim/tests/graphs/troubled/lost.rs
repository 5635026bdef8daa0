//! While a graph's workers are away, the log is cut all the same, and none of its updates is lost.

use roundhouse_model::mix;

use super::*;

#[test]
fn a_graph_that_has_lost_its_workers_holds_back_only_its_own_writes() {
    let mut sim = Simulation::start(&Cluster { log_bytes_max: Some(1 << 20), ..Cluster::of_size(18) }, 1);
    sim.await_health();
    let deletes = String::from_iter((0..4_000_u64).map(|id| format!("delete,{},{}\n", mix(id), mix(!id))));
    let flood = |sim: &mut Simulation, seconds| {
        for second in 0..seconds {
            let (status, body) = write(sim, "other", &deletes);
            assert_eq!(status, 200, "after {second} s: {body}");
            sim.run_for(SECOND);
        }
    };
    assert_eq!(["lost", "other"].map(|name| create(&mut sim, name, "matching")), [201; 2]);
    insert(&mut sim, "lost", 0);
    flood(&mut sim, 10);
    let placement = sim.machines.layouts.placement().unwrap();
    let part = placement.measures.values().find(|part| part.graph.name == "lost").unwrap();
    assert!(part.has_checkpoint());
    let victims = BTreeSet::from_iter(part.checkpoint_replicas[0].iter().chain(&part.replica_nodes[0]).copied());
    victims.iter().for_each(|&node| sim.machines.world.kill(node));
    sim.run_for(20 * SECOND);

    insert(&mut sim, "lost", 1);
    flood(&mut sim, 30);
    // It then fills its whole share.
    let inserts = |n: u64| format!("insert,{n},0\n{}", &deletes[..deletes[..20_000].rfind('\n').unwrap()]);
    let is_taken = |&n: &u64| {
        sim.run_for(SECOND / 4);
        write(&mut sim, "lost", &inserts(n)).0 == 200
    };
    let count = (2..500).take_while(is_taken).count();
    let (status, body) = write(&mut sim, "lost", &inserts(2));
    assert!(status == 429 && body.to_string().contains("their part of the log"), "{body}");
    flood(&mut sim, 30);

    victims.iter().for_each(|&node| sim.machines.start(node));
    sim.run_for(30 * SECOND);
    let batch = insert(&mut sim, "lost", 1_000);
    assert_eq!(edges_through(&mut sim, ("lost", "matching"), &batch), count + 3);
}
