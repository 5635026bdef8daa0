//! P7: a log node's memory does not grow with the number of relays. At 1,000 nodes the leader once reached 88 MiB.

use std::time::Duration;

use roundhouse_model::{Lane, NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING, Plan};
use roundhouse_protocol::{FeedItem, Follow, LogIndex};
use roundhouse_sim::Simulation;

const NODE: NodeId = NodeId(0);
const UPDATE_COUNT: u64 = 10_000;
/// The entry in the log's cache, and what the calls cost by themselves.
const HELD_BYTES_MAX: i64 = 1 << 20;
/// Long enough to read the log, and shorter than a feed waits for more updates.
const MID_WAIT: Duration = Duration::from_millis(10);

/// All the relays of 1,000 nodes call one log node, which has 170 kB for each of them and no batch to close.
#[test]
fn relays_that_wait_for_the_log_hold_none_of_its_memory() {
    let policy = Plan::new(&Cluster::of_size(1000)).unwrap().policy(MATCHING);
    let relay_count = usize::from(policy.grid.diagonal_count()) * policy.copies;
    let mut sim = Simulation::start(&Cluster { manual_batches: true, ..Cluster::of_size(1) }, 1);
    sim.save((0..UPDATE_COUNT).map(|id| Update::insert(mix(id), mix(!id))).collect());

    // Only the node runs from here on, and not its clients.
    let world = &mut sim.machines.world;
    world.run_for(Duration::from_secs(1));
    let call = Follow { measure: MATCHING, lanes: (0..16).map(Lane).collect(), after: LogIndex(0), pipe: None };
    let follow = |host: roundhouse_environment::Host| {
        let mut call = call.clone();
        async move {
            let mut update_count = 0;
            while update_count < UPDATE_COUNT {
                let feed = host.call(NODE, &call, Duration::from_secs(5)).await.unwrap().unwrap();
                for item in feed.items {
                    if let FeedItem::Updates(records, _) = item {
                        update_count += records.updates().count() as u64;
                    }
                }
                call.after = feed.through;
            }
        }
    };
    let mut relays = Vec::new();
    let heap = allocation_counter::measure(|| {
        relays.extend((0..relay_count).map(|_| world.spawn(NODE, follow)));
        world.run_for(MID_WAIT);
    });
    assert!(heap.bytes_current <= HELD_BYTES_MAX, "{} bytes are held", heap.bytes_current);
    world.run_for(Duration::from_secs(1));
    assert!(relays.iter_mut().all(|relay| relay.poll() == Some(Some(()))), "every relay has all the updates");
}
