//! Fault stories as lists of steps, drawn from a seed before anything runs.
//!
//! Any number of nodes may be killed, paused or cut off at once. Disks are another matter: saved data is promised three
//! replicas, so a plan harms one disk at most between two healthy states, and none on a cluster of one node.

use fastrand::Rng;

use crate::record::Step::{AwaitHealthy, CopyDisk, Cut, Heal, Kill, Pause, Resume, Sleep, Start};
use crate::record::{Damage, Direction, Layout, NodeId, Step, Surroundings};

/// What a wait for `healthy` is reckoned to take when a plan is fitted to a duration.
const HEALING_MS: u64 = 4000;

type Episode = fn(&Layout, &mut Rng) -> Vec<Step>;

/// About `duration_ms` of all kinds of faults. The kinds are dealt like cards, so that even a short plan has variety.
pub fn chaos(layout: &Layout, duration_ms: u64, rng: &mut Rng) -> Vec<Step> {
    let alone: [Episode; 5] = [crash, pause, crash_all, flap, |_, _| vec![Step::DownAndUp]];
    let in_company: [Episode; 6] = [partition, partition, crash_while_cut, lose_disk, lose_disk, lose_disk];
    let (mut steps, mut deck) = (vec![Sleep(2000)], Vec::new());
    while steps.iter().map(reckoned_ms).sum::<u64>() < duration_ms {
        if deck.is_empty() {
            deck.extend(alone.into_iter().chain(in_company.into_iter().filter(|_| layout.nodes > 1)));
            rng.shuffle(&mut deck);
        }
        steps.extend(deck.pop().into_iter().flat_map(|episode| episode(layout, rng)));
        steps.push(Sleep(rng.u64(..2500)));
    }
    steps
}

fn reckoned_ms(step: &Step) -> u64 {
    match step {
        Sleep(ms) => *ms,
        AwaitHealthy => HEALING_MS,
        _ => 0,
    }
}

/// A write is acknowledged by A and B; both die; B returns with an older disk beside a stale C. If those two form a
/// majority, the write is lost. With five log nodes, A and C are two nodes each.
pub fn old_disk_beside_stale(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let mut log = layout.log.clone();
    rng.shuffle(&mut log);
    let (b, (a, c)) = (log[0], log[1..].split_at(log.len() / 2));
    let loss = if rng.u8(..3) == 0 { Damage::Wipe } else { Damage::OlderCopy };
    let mut steps = vec![Sleep(2000), AwaitHealthy];
    steps.extend(copy_disk(b));
    steps.extend([Kill(c.to_vec()), Sleep(5000), Kill([a, &[b]].concat()), Step::Damage(b, loss)]);
    steps.extend([Start([c, &[b]].concat()), Sleep(8000), Start(a.to_vec())]);
    steps
}

/// Every node in turn loses its disk as soon as any gateway says `healthy`, and in the end all are killed. If that word
/// comes before every copy has been made again, the last copy of something is lost.
pub fn lose_every_disk(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let mut nodes = Vec::from_iter(0..layout.nodes);
    rng.shuffle(&mut nodes);
    let wipe = |node| [Step::AwaitFirstHealthy, Kill(vec![node]), Step::Damage(node, Damage::Wipe), Start(vec![node])];
    nodes.into_iter().flat_map(wipe).chain(crash_all(layout, rng)).collect()
}

/// One log node is away for so long that the log is cut past all it knows, and then another returns with a disk as old.
pub fn long_absence(layout: &Layout, absence_ms: u64, rng: &mut Rng) -> Vec<Step> {
    let mut log = layout.log.clone();
    rng.shuffle(&mut log);
    let (absent, aged) = (log[0], log[log.len() - 1]);
    let absence = [Kill(vec![absent]), Sleep(absence_ms), Start(vec![absent]), AwaitHealthy];
    let relapse = [Kill(vec![aged]), Step::Damage(aged, Damage::OlderCopy), Start(vec![aged])];
    [&[Sleep(3000)], &copy_disk(aged)[..], &absence, &relapse].concat()
}

/// Each log node in turn, and two other nodes, is killed, paused and cut off, until the rest have carried on without
/// it.
pub fn one_node_out(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let others = rng.choose_multiple((0..layout.nodes).filter(|node| !layout.log.contains(node)), 2);
    let mut outages = Vec::new();
    for &node in layout.log.iter().chain(&others) {
        outages.extend(ways_out(layout, &[node], rng));
    }
    rng.shuffle(&mut outages);
    outages.into_iter().flat_map(|(fault, end)| [AwaitHealthy, fault, Step::AwaitProgress, end]).collect()
}

/// Each zone in turn loses all its disks, and one is also paused and one cut off. The others have to carry on.
pub fn zones_out(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let mut outages = Vec::new();
    for zone in &layout.zones {
        let wipes = zone.iter().map(|&node| Step::Damage(node, Damage::Wipe));
        outages.push((Vec::from_iter([Kill(zone.clone())].into_iter().chain(wipes)), Start(zone.clone())));
    }
    for way in [1, 2] {
        let (fault, end) = ways_out(layout, &layout.zones[rng.usize(..layout.zones.len())], rng)[way].clone();
        outages.push((vec![fault], end));
    }
    rng.shuffle(&mut outages);
    let episode = |(fault, end)| {
        [vec![Step::AwaitFirstHealthy], fault, vec![Step::AwaitProgress, Sleep(rng.u64(..3000)), end]].concat()
    };
    [Vec::from_iter(outages.into_iter().flat_map(episode)), crash_all(layout, rng)].concat()
}

/// Killing, pausing and cutting off some nodes, each with the step that ends it.
pub(super) fn ways_out(layout: &Layout, nodes: &[NodeId], rng: &mut Rng) -> [(Step, Step); 3] {
    let (out, rest) = (|| nodes.to_vec(), (0..layout.nodes).filter(|other| !nodes.contains(other)));
    [(Kill(out()), Start(out())), (Pause(out()), Resume(out())), (cut_between(out(), rest.collect(), rng), Heal)]
}

/// A cut of any kind, in either direction.
pub(super) fn cut_between(one: Vec<NodeId>, other: Vec<NodeId>, rng: &mut Rng) -> Step {
    let direction = [Direction::Both, Direction::OneWay, Direction::Calls][rng.usize(..3)];
    if rng.bool() { Cut(one, other, direction) } else { Cut(other, one, direction) }
}

/// All nodes are started in each of the odd surroundings in turn, one of them on an empty disk. They have to work
/// there, and `down` has to find them.
pub fn odd_starts(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let all = || Vec::from_iter(0..layout.nodes);
    let episode = |surroundings| {
        let loss = Vec::from_iter((layout.nodes > 1).then(|| Step::Damage(any_node(layout, rng), Damage::Wipe)));
        let trial = vec![Step::StartIn(all(), surroundings), Step::AwaitProgress, AwaitHealthy, Step::DownAndUp];
        [vec![AwaitHealthy, Kill(all())], loss, trial].concat()
    };
    Surroundings::ALL.into_iter().filter(|it| it.are_possible()).flat_map(episode).collect()
}

/// Kills some nodes, and starts them again a little later.
pub fn crash(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let nodes = some_nodes(layout, rng);
    vec![Kill(nodes.clone()), Sleep(rng.u64(..3500)), Start(nodes)]
}

/// Kills every node at once. They come back together, or one by one.
pub fn crash_all(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let mut nodes = Vec::from_iter(0..layout.nodes);
    rng.shuffle(&mut nodes);
    let gap_ms = if rng.bool() { 0 } else { 2000 / layout.nodes as u64 };
    let starts = nodes.iter().flat_map(|&node| [Sleep(gap_ms), Start(vec![node])]);
    [Kill(nodes.clone()), Sleep(rng.u64(..1000))].into_iter().chain(starts).collect()
}

/// Kills or pauses one worker at some moment of a batch's rounds.
pub fn trip_worker(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let worker = Vec::from_iter(rng.choice(layout.workers.iter().copied()));
    let (before, during) = (Sleep(rng.u64(..120)), Sleep(rng.u64(..1200)));
    if rng.u8(..3) == 0 {
        vec![before, Pause(worker.clone()), during, Resume(worker)]
    } else {
        vec![before, Kill(worker.clone()), during, Start(worker)]
    }
}

/// Harms the disk of one node of a healthy cluster. Sometimes all the others die with it, or it dies again as it
/// recovers.
pub fn lose_disk(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let node = any_node(layout, rng);
    let losses = [Damage::Wipe, Damage::OlderCopy, Damage::FlipBytes(rng.u64(..)), Damage::Truncate(rng.u64(..))];
    let loss = losses[rng.usize(..losses.len())];
    let dead = if rng.u8(..4) == 0 { Vec::from_iter(0..layout.nodes) } else { vec![node] };
    let mut steps = if loss == Damage::OlderCopy { copy_disk(node).to_vec() } else { Vec::new() };
    steps.extend([AwaitHealthy, Kill(dead.clone()), Step::Damage(node, loss), Sleep(rng.u64(..3000)), Start(dead)]);
    if rng.u8(..3) == 0 {
        steps.extend([Sleep(rng.u64(..800)), Kill(vec![node]), Start(vec![node])]);
    }
    steps
}

/// A paused node's files are what a crash at that moment would have left.
pub(super) fn copy_disk(node: NodeId) -> [Step; 3] {
    [Pause(vec![node]), CopyDisk(node), Resume(vec![node])]
}

fn pause(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let nodes = some_nodes(layout, rng);
    vec![Pause(nodes.clone()), Sleep(rng.u64(300..6000)), Resume(nodes)]
}

/// Kills nodes in quick succession, so that some die while they or their peers are recovering.
fn flap(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    let once = |_| {
        let node = vec![any_node(layout, rng)];
        [Kill(node.clone()), Start(node), Sleep(rng.u64(..900))]
    };
    (0..5).flat_map(once).collect()
}

fn partition(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    vec![any_cut(layout, rng), Sleep(rng.u64(1000..7000)), Heal]
}

fn crash_while_cut(layout: &Layout, rng: &mut Rng) -> Vec<Step> {
    [vec![any_cut(layout, rng), Sleep(rng.u64(..2000))], crash(layout, rng), vec![Sleep(rng.u64(..2000)), Heal]]
        .concat()
}

pub(super) fn any_cut(layout: &Layout, rng: &mut Rng) -> Step {
    let mut one = some_nodes(layout, rng);
    let mut other = Vec::from_iter((0..layout.nodes).filter(|node| !one.contains(node)));
    if other.len() > 1 && rng.u8(..5) == 0 {
        // This node still hears both sides.
        other.swap_remove(rng.usize(..other.len()));
    }
    if rng.bool() {
        std::mem::swap(&mut one, &mut other);
    }
    Cut(one, other, [Direction::Both, Direction::Both, Direction::OneWay, Direction::Calls][rng.usize(..4)])
}

/// Log nodes are few on a large cluster, and are picked more often than their share.
pub(super) fn any_node(layout: &Layout, rng: &mut Rng) -> NodeId {
    if rng.bool() { layout.log[rng.usize(..layout.log.len())] } else { rng.usize(..layout.nodes) }
}

/// Often one node, otherwise up to a bare majority.
fn some_nodes(layout: &Layout, rng: &mut Rng) -> Vec<NodeId> {
    let draws = if rng.bool() { 1 } else { rng.usize(1..=layout.nodes / 2 + 1) };
    let mut nodes = Vec::from_iter((0..draws).map(|_| any_node(layout, rng)));
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::nemesis::{frenzy, lasting, rest};

    fn layout(nodes: usize) -> Layout {
        Layout {
            nodes,
            log: (0..nodes.min(5)).collect(),
            standbys: Vec::new(),
            workers: (0..nodes).collect(),
            zones: Vec::new(),
        }
    }

    /// At most one disk is harmed between two healthy states, and every node is back in the end.
    #[track_caller]
    fn assert_within_the_contract(nodes: usize, steps: Vec<Step>) {
        let (mut dead, mut may_lose_disk) = (Vec::new(), false);
        for step in steps {
            match step {
                Kill(killed) => dead.extend(killed),
                Start(started) | Step::StartIn(started, _) => dead.retain(|node| !started.contains(node)),
                AwaitHealthy | Step::AwaitFirstHealthy => may_lose_disk = dead.is_empty() && nodes > 1,
                Step::Damage(node, _) => assert!(dead.contains(&node) && std::mem::take(&mut may_lose_disk)),
                Cut(one, other, _) => assert!(!one.is_empty() && !other.is_empty()),
                _ => {}
            }
        }
        assert!(dead.is_empty(), "{dead:?} are left down");
    }

    #[test]
    fn plans_stay_within_the_contract() {
        for (seed, nodes) in (0..200).zip([1, 3, 5, 16].into_iter().cycle()) {
            let (plan, rng) = (if seed < 100 { chaos } else { frenzy::frenzy }, &mut Rng::with_seed(seed));
            assert_within_the_contract(nodes, plan(&layout(nodes), 120_000, rng));
            assert_within_the_contract(16, rest::faults_at_rest(&layout(16), rng));
            assert_within_the_contract(7, lasting::partial_cuts(&layout(7), 240_000, rng));
        }
    }
}
