//! Every kind of entry, in any order, late and repeated. A panic in the cluster state would come again at every start.

use std::collections::BTreeMap;

use roundhouse_cluster_state::leader::{Pace, Survey, Turn, Waiters};
use roundhouse_cluster_state::{
    Answer, Closing, ClusterState, Command, Draft, Entry, Limits, Mark, Membership, MigrationPlan, NewGraph, Obstacle,
    Remains, Standing, Timestamp,
};
use roundhouse_model::{Batch, CellId, Coin, FormatVersion, Grid, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING, Plan};
use roundhouse_protocol::{
    DropGraph, Durations, Finished, Holding, Inventory, NodeEntry, NotedLayout, Receipt, Request, SourceStep, Ticket,
    Watch,
};
use roundhouse_rounds::Need;

use crate::bench::{delete, empty_graph, from, insert, report};
use crate::crew::Crew;

const INSERT_BYTES_MAX: u64 = 3 * MIB;
const NAMES: [&str; 4] = ["compat", "routes", "a", "b"];

struct Story {
    crew: Crew,
    coin: Coin,
    toss_count: u64,
    /// It gets the same entries, and is saved and loaded in between.
    reloaded: ClusterState,
    /// Every command that was ever thought of. Any may reach the log at any later time.
    past: Vec<Command>,
    /// For each graph's name and id, the batch of each applied request and what it adds. One that adds nothing deletes all.
    applied: BTreeMap<(String, u64), Vec<(Batch, u64)>>,
    /// The fingerprints of each graph's checkpoints, by how many of those requests they have.
    fingerprints: BTreeMap<((String, u64), usize), u32>,
    last_receipt: Option<Receipt>,
    /// A graph goes on from a checkpoint whether or not that fits, so too much room may be given out from then on.
    has_adopted: bool,
    /// Whether checkpoints are given up too.
    gives_up: bool,
    wall_ms: Option<u64>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (manual_batches, twins) = (seed.is_multiple_of(2), Some(seed.is_multiple_of(3)));
        Self::of(Cluster { manual_batches, twins, ..Cluster::of_size(3 + (seed % 5) as u32) }, seed)
    }

    fn of(cluster: Cluster, seed: u64) -> Self {
        let crew = Crew::new(cluster, 0);
        let (reloaded, (past, applied)) = (crew.bench.cluster_state.clone(), Default::default());
        Self {
            crew,
            coin: Coin::new(seed),
            toss_count: 0,
            reloaded,
            past,
            applied,
            fingerprints: BTreeMap::new(),
            last_receipt: None,
            has_adopted: false,
            gives_up: false,
            wall_ms: None,
        }
    }

    fn cluster_state(&self) -> &ClusterState {
        &self.crew.bench.cluster_state
    }

    fn survey(&self) -> Survey<'_> {
        Survey::new(self.cluster_state(), &self.crew.roll, self.crew.bench.now_ms)
    }

    fn below(&mut self, bound: usize) -> usize {
        self.toss_count += 1;
        self.coin.below(self.toss_count, bound as u64) as usize
    }

    fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices = Vec::from_iter(choices);
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    fn commit(&mut self, command: Command) -> Answer {
        let stamp = Timestamp { at_ms: self.crew.bench.now_ms, wall_ms: self.wall_ms, ..self.cluster_state().stamp() };
        let fullness = self.cluster_state().fullness();
        let replicas_answer =
            self.reloaded.apply_slowly(stamp.committed + 1, &Entry { stamp, command: command.clone() });
        let answer =
            self.crew.bench.cluster_state.apply(stamp.committed + 1, &Entry { stamp, command: command.clone() });
        assert_eq!(answer, replicas_answer);
        if matches!(command, Command::Begin(_) | Command::Recover(_)) {
            self.renumber();
        }
        if let (Command::Save(requests), Answer::Saved(fates)) = (&command, &answer) {
            requests.iter().zip(fates).for_each(|(request, fate)| self.note(request, fate.as_ref().ok()));
        }
        self.cluster_state().measures().for_each(|measure| self.check_fingerprint(measure));
        // These count something twice for a while that no node holds twice: its overheads, or the cells that import again.
        let counts_twice = matches!(command, Command::MigrationPlan(_) | Command::Reimport(_))
            || (matches!(command, Command::Begin(_) | Command::Recover(_))
                && !self.cluster_state().placement().migrations.is_empty());
        assert!(
            counts_twice || self.has_adopted || self.cluster_state().fullness() <= fullness.max(1.0),
            "{command:?} gives out too much room"
        );
        answer
    }

    fn note(&mut self, request: &Request, receipt: Option<&Receipt>) {
        let Some(&receipt) = receipt.filter(|it| self.last_receipt.is_none_or(|last| it.position > last.position))
        else {
            return;
        };
        assert!(self.last_receipt.replace(receipt).is_none_or(|last| last.batch <= receipt.batch));
        if !request.only_moves_source() && self.cluster_state().has(request.measure) {
            let bytes = request.reserve_bytes.first().map_or(0, |&(_, bytes)| bytes);
            self.applied.entry(self.id(request.measure)).or_default().push((receipt.batch, bytes));
        }
    }

    /// A forced recovery drops saved updates if a checkpoint's differs from its job's, so only the requests may decide it.
    fn check_fingerprint(&mut self, measure: LayoutId) {
        let Some(batch) = self.cluster_state().placement().measures[&measure].pending else { return };
        let Some(saved) = self.cluster_state().checkpoint_positions(measure, batch) else { return };
        let id = self.id(measure);
        let count = self.applied.get(&id).into_iter().flatten().filter(|&&(at, _)| at <= batch).count();
        let is_alike = |((other, other_count), &it): (&(_, _), _)| {
            *other != id || (*other_count == count) == (it == saved.fingerprint)
        };
        assert!(self.fingerprints.iter().all(is_alike), "{id:?} at {batch}");
        self.fingerprints.insert((id, count), saved.fingerprint);
    }

    /// Follows a forced recovery, which gives new numbers to the batches that no result proves.
    fn renumber(&mut self) {
        let news = self.cluster_state().news(&Watch {
            gateway: NodeId(0),
            after: None,
            version: 0,
            wait_ms: 0,
            awaited: Vec::new(),
            rough_edges: Vec::new(),
            timeline: None,
        });
        let (lost, generation) = (news.lost_batches.last().unwrap(), self.cluster_state().generation());
        let unproved = self.applied.values_mut().flatten().filter(|(batch, _)| lost.contains(batch));
        unproved.for_each(|(batch, _)| *batch = batch.in_generation(generation));
        // A source's last request may get a new position too. Its repeat is answered with that, and is not applied again.
        let versions =
            self.cluster_state().graphs().filter_map(|id| Some(self.cluster_state().source(id, "s")?.version()));
        let position = versions.fold(self.last_receipt.map_or(0, |it| it.position), u64::max);
        self.last_receipt = Some(Receipt { batch: Batch(0), position });
    }

    fn id(&self, measure: LayoutId) -> (String, u64) {
        (self.cluster_state().name(measure).into(), self.cluster_state().placement().measures[&measure].graph.id)
    }

    /// What a cell takes after the job of `batch`, and the most that all later updates can add.
    fn bytes(&self, measure: LayoutId, batch: Batch) -> [u64; 2] {
        let mut sums = [0; 2];
        for &(at, bytes) in self.applied.get(&self.id(measure)).into_iter().flatten() {
            let sum = &mut sums[usize::from(at > batch)];
            *sum = if bytes == 0 && at <= batch { 0 } else { *sum + bytes };
        }
        sums
    }

    fn need(&self, measure: LayoutId) -> Need {
        Need { cell_bytes: self.bytes(measure, self.cluster_state().newest(measure)).iter().sum(), ..Need::default() }
    }

    fn request(&mut self, measure: LayoutId) -> Request {
        let request = match self.below(8) {
            0 => delete(measure),
            1 => Request { job_share: Request::WHOLE_JOB / 3, ..insert(measure, 1) },
            _ => insert(measure, 1 + self.below(INSERT_BYTES_MAX as usize) as u64),
        };
        let version = self.cluster_state().source(measure, "s").map_or(0, |state| state.version());
        let source = Some(SourceStep {
            name: "s".into(),
            version,
            position: Some("p".into()),
            fingerprint: 0,
            is_unawaited: false,
        });
        match self.below(12) {
            0 => from(&format!("p{}", self.below(40)), 1 + self.below(2) as u64, 0, request),
            1 => Request { source, ..request },
            2 => Request { source, update_count: 0, has_deletes: false, ..delete(measure) },
            3 => Request { ticket: self.pick([Ticket::Renewal, Ticket::Held(3), Ticket::Lent(1)]), ..request },
            _ => request,
        }
    }

    /// The report that the cells of `measure` owe, if the cluster state would take it now.
    fn next_report(&self, measure: LayoutId) -> Option<Finished> {
        let cluster_state = self.cluster_state();
        let mut after = cluster_state.placement().measures[&measure].stable.closed_at;
        while after.0 < cluster_state.stamp().committed {
            let stretch = cluster_state.stretch(measure, after).unwrap();
            for (index, mark) in stretch.marks {
                assert!(
                    index.0 > cluster_state.cut() || !matches!(mark, Mark::Saved { .. }),
                    "a replay needs what is cut"
                );
                let Mark::Closed(job) = mark else { continue };
                let export = cluster_state.placement().migration_from(measure).and_then(|it| it.saved_as);
                let is_pending =
                    cluster_state.placement().measures[&measure].pending == Some(job.batch) && export.is_none();
                let saved = cluster_state.checkpoint_positions(measure, job.batch);
                let has_positions = saved.is_some();
                assert!(job.checkpoint.zip(saved).is_none_or(|(order, saved)| order.fingerprint == saved.fingerprint));
                let is_ordered =
                    job.checkpoint.is_some() && job.batch > cluster_state.placement().measures[&measure].given_up;
                assert!(has_positions || !(is_pending || is_ordered), "a checkpoint could never be made");
                let report = report(measure, job.batch, self.bytes(measure, job.batch)[0]);
                if cluster_state.standing(&report) == Standing::Next {
                    return Some(report);
                }
            }
            // Updates with durations are held until their batch has a time.
            if std::mem::replace(&mut after, stretch.through) == stretch.through {
                assert!(self.wall_ms.is_some(), "a feed without durations stands still");
                break;
            }
        }
        None
    }

    fn new_graph(&mut self, name: &str) -> NewGraph {
        let (is_urgent, grid) = (self.below(3) > 0, Grid::new(1, 1 + self.below(3) as u16));
        let plan = self.crew.bench.plan.for_members(self.cluster_state().staying_members());
        let ((layout, policy), definition) = (plan.shape(is_urgent, grid), plan.first_graph(MATCHING).definition);
        empty_graph(name, definition, (layout, policy))
    }

    fn migration_plan(&mut self, from: LayoutId) -> Option<Command> {
        let (new, need) = (self.new_graph(""), self.need(from));
        let (layout, policy, placement) = (new.layout, new.policy, self.survey().place(&new)?);
        let saved_updates = self.cluster_state().graph_state(self.cluster_state().name(from))?.saved_updates;
        let migration_plan =
            MigrationPlan { from, layout, policy, placement, need, saved_updates, update_bytes: INSERT_BYTES_MAX };
        self.cluster_state().is_graph(from).then(|| Command::MigrationPlan(Box::new(migration_plan)))
    }

    fn change_of_members(&mut self) -> Option<Command> {
        let node = self.pick(self.cluster_state().placement().nodes.clone())?;
        let joining = NodeEntry { id: NodeId(self.below(12) as u32), ..node.clone() };
        let resized = NodeEntry { memory_bytes: (40 + self.below(60) as u64) * MIB, ..node.clone() };
        let budget = |entry| self.crew.bench.plan.budget_for(entry);
        self.pick([
            Command::Enrol(Membership::Join(joining.clone(), budget(&joining))),
            Command::Enrol(Membership::Drain(node.id)),
            Command::Enrol(Membership::LeaveLog(node.id)),
            Command::Resize(vec![(node.id, resized.memory_bytes, budget(&resized))]),
        ])
    }

    /// Something that a leader might propose now.
    fn think(&mut self) -> Option<Command> {
        let name = self.pick(NAMES)?;
        let Some(measure) = self.pick(self.cluster_state().measures()).filter(|_| self.below(30) > 0) else {
            let new = self.new_graph(name);
            return self.survey().place(&new).map(|placement| Command::Create(Box::new(new), placement));
        };
        let joining = Vec::from_iter(self.cluster_state().measures().filter(|_| self.below(3) > 0));
        let count = 1 + self.below(4);
        match self.below(100) {
            0..22 => Some(Command::Save((0..count).map(|_| self.request(measure)).collect())),
            22..32 => Some(Command::Close(Closing {
                only_for: Vec::new(),
                joining,
                frees_room: count == 1,
                is_for_backup: count == 2,
                saving: Vec::new(),
                early: Vec::from_iter((count == 3).then_some(measure)),
            })),
            32..56 => self.next_report(measure).map(Command::Publish),
            56..60 if self.gives_up => {
                Some(Command::GiveUpCheckpoint(measure, self.cluster_state().placement().measures[&measure].pending?))
            }
            56..64 => Some(Command::Stabilize(measure, self.cluster_state().placement().measures[&measure].pending?)),
            64..70 => self.migration_plan(measure),
            70..73 => self.cluster_state().remedies([Obstacle::Past, Obstacle::Reservations][count % 2]).pop(),
            73..76 => Some(Command::Weighed(measure, self.cluster_state().usage_probe(measure)?, self.need(measure))),
            76 => Some(Command::Reimport(measure)),
            77 => Some(Command::SaveExport(measure, Vec::new())),
            78 => Some(Command::Halt(measure)),
            79 if count == 1 => Some(Command::Drop(DropGraph { name: name.into(), ..DropGraph::default() })),
            79 if count == 2 => Some(Command::Begin(self.cluster_state().generation().saturating_add(1))),
            79 => Some(Command::NoteFull),
            80 | 81 => self.change_of_members(),
            82 | 83 => self.precede(measure),
            84..90 => self.survey().chore(Limits::default()),
            90..93 => Some(Command::Place(self.survey().rescues())),
            _ => Some(Command::Place(self.survey().upkeep())),
        }
    }

    fn precede(&mut self, measure: LayoutId) -> Option<Command> {
        let (request, now_ms, mut waiters) = (self.request(measure), self.crew.bench.now_ms, Waiters::default());
        let mut refuse = |at_ms| waiters.refused(self.cluster_state(), &request, Obstacle::Past, at_ms);
        refuse(now_ms - 2_000).or(refuse(now_ms)).map(Command::Precede)
    }

    fn pass_ms(&mut self, ms: u64) {
        self.crew.bench.now_ms += ms;
        for NodeEntry { id, .. } in self.cluster_state().placement().nodes.clone() {
            if !self.crew.down.contains(&id) {
                let heartbeat = self.crew.heartbeat(id);
                self.crew.roll.hear(&self.crew.bench.cluster_state, heartbeat, self.crew.bench.now_ms);
            }
        }
    }

    fn step(&mut self) {
        let (ms, node) = (self.pick([0, 10, 100, 100, 1_000]).unwrap(), NodeId(self.below(200) as u32));
        if !self.crew.down.remove(&node) && self.crew.down.len() < 2 && node.0 < 8 {
            self.crew.kill(node);
        }
        self.pass_ms(ms);
        let command = self.think();
        self.past.extend(command.clone());
        let late = self.past.len().checked_sub(1 + self.pick([0, 1, 2, 5, 10, 30, 100]).unwrap());
        let late = late.map(|at| self.past[at].clone());
        if let Some(command) = if self.below(5) == 0 { late } else { command } {
            self.commit(command);
        }
        if self.below(10) == 0 {
            let saved = postcard::to_stdvec(&self.reloaded).unwrap();
            assert!(
                saved == postcard::to_stdvec(self.cluster_state()).unwrap(),
                "a reload has changed the cluster state"
            );
            self.reloaded = postcard::from_bytes(&saved).unwrap();
            let survey = self.survey();
            let _only_not_to_panic = (survey.problems(), survey.warnings(&Default::default()), survey.measures());
            self.cluster_state().news(&Watch {
                gateway: node,
                after: None,
                version: 0,
                wait_ms: 0,
                awaited: Vec::new(),
                rough_edges: Vec::new(),
                timeline: None,
            });
        }
    }

    /// Forces a recovery with one whole checkpoint for some graphs, on any layout. Says how many of those it has adopted.
    fn recover(&mut self) -> usize {
        let (placement, mut remains) = (self.cluster_state().placement().clone(), Remains::default());
        for (&id, part) in placement.measures.iter().filter(|(_, part)| !part.replica_nodes.is_empty()) {
            let (open, later) =
                (self.cluster_state().open_batch(), LayoutId(placement.next_measure.0 + self.below(9) as u32));
            let batches = [
                part.stable.batch,
                self.cluster_state().newest(id),
                self.cluster_state().newest_job(id),
                open,
                open.next(),
            ];
            let (batch, measure) = (self.pick(batches).unwrap(), self.pick([id, id, later]).unwrap());
            let cells = (0..).map(CellId).take(part.checkpoint_replicas.len() - self.below(8) / 7);
            let checkpoints = cells.map(|cell| Holding { measure, cell, batch }).collect();
            let layouts = Some(vec![NotedLayout { measure, part: part.clone() }]);
            remains.add(Inventory { checkpoints, layouts, ..Inventory::default() });
        }
        self.commit(Command::Tick);
        let mut draft = Draft::of(self.cluster_state());
        draft.merge(&remains, self.cluster_state().cut(), |_| None);
        let stables = draft.cluster_state().placement().measures.iter().map(|(&id, part)| (id, part.stable.batch));
        let adopted = Vec::from_iter(stables.filter(|&(id, batch)| {
            draft.cluster_state().placement().measures[&id].has_checkpoint()
                && placement.measures.get(&id).is_none_or(|old| old.stable.batch != batch)
        }));
        let (adopted_count, recovery) = (adopted.len(), draft.finish(self.cluster_state().generation() + 1));
        self.has_adopted |= adopted_count > 0;
        self.past.extend(adopted.into_iter().map(|(id, batch)| Command::Adopt(id, batch, None)));
        self.past.push(recovery.clone());
        assert_eq!(self.commit(recovery), Answer::Noted);
        adopted_count
    }

    /// Commits something that has a client's, an operator's or a clock's `number`.
    fn give(&mut self, number: u64) -> Option<()> {
        let (name, measure) = (self.pick(NAMES)?, self.pick(self.cluster_state().measures())?);
        let command = match self.below(7) {
            0 => Command::SetQuota(name.into(), Some(number)),
            1 => Command::Save(vec![Request { durations: Durations::Claims, ..insert(measure, 1) }]),
            2 => Command::Save(vec![from(
                "p0",
                number,
                0,
                Request { ticket: Some(Ticket::Held(number)), ..delete(measure) },
            )]),
            3 => Command::SkipPast(Batch(number), number),
            4 => Command::Limit(Limits::of(&Cluster {
                log_bytes_max: Some(number),
                checkpoint_every_bytes: Some(number),
                ..Cluster::default()
            })),
            5 => Command::Upgrade(FormatVersion::NEWEST),
            _ => Command::Close(Closing::default()),
        };
        // The kernel's clock has 63 bits of nanoseconds.
        self.wall_ms = Some(number / 2 / 1_000_000);
        self.commit(command);
        let pace = Pace { pause_ms: Some(number), wall_ms: self.wall_ms, ..Pace::default() };
        pace.turn(self.cluster_state(), self.crew.bench.now_ms);
        Some(())
    }

    /// With no more faults or requests, every move must end and every update be published.
    fn settle(&mut self, seed: u64) {
        self.crew.down.clear();
        for _ in 0..100 {
            self.pass_ms(500);
            for measure in self.cluster_state().measures() {
                self.next_report(measure).map(|report| self.commit(Command::Publish(report)));
            }
            self.survey().chore(Limits::default()).map(|chore| self.commit(chore));
            self.commit(Command::Place(self.survey().upkeep()));
            if let Turn::Close(closing) = Pace::default().turn(self.cluster_state(), self.crew.bench.now_ms) {
                self.commit(Command::Close(closing));
            }
            let is_waiting =
                |name: &&str| self.cluster_state().graph_state(name).is_some_and(|it| it.unpublished_updates > 0);
            if !NAMES.iter().any(is_waiting) && self.cluster_state().placement().migrations.is_empty() {
                return;
            }
            if self.crew.bench.plan.cluster().manual_batches {
                self.commit(Command::Close(Closing::default()));
            }
        }
        panic!("seed {seed} never settles: {:?}", self.cluster_state().placement());
    }
}

#[test]
fn no_order_of_entries_breaks_the_cluster_state_and_no_reload_changes_it() {
    let mut migration_count = 0;
    for seed in 0..120 {
        let mut story = Story::new(seed);
        for _ in 0..1_000 {
            let under_way = story.cluster_state().placement().migrations.len();
            story.step();
            migration_count += under_way.saturating_sub(story.cluster_state().placement().migrations.len());
        }
        story.settle(seed);
    }
    assert!(migration_count > 200, "only {migration_count} moves have ended");
}

#[test]
fn no_forced_recovery_from_whatever_checkpoints_are_left_breaks_the_cluster_state() {
    let mut adopted_count = 0;
    for seed in 0..60 {
        let mut story = Story::new(seed);
        for _ in 0..10 {
            (0..story.below(150)).for_each(|_| story.step());
            adopted_count += story.recover();
        }
        story.settle(seed);
    }
    assert!(adopted_count > 200, "only {adopted_count} checkpoints were adopted");
}

/// Workers remove its files on a placement of any age.
#[test]
fn no_order_of_entries_orders_a_checkpoint_again_that_was_given_up() {
    let mut given_up = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let mut story = Story { gives_up: true, ..Story::new(seed) };
        story.commit(Command::Upgrade(FormatVersion::NEWEST));
        for step in 1..600 {
            story.step();
            for (&id, part) in &story.cluster_state().placement().measures {
                assert!(part.pending.is_none_or(|batch| batch > part.given_up), "seed {seed}: {part:?}");
                given_up.extend(part.has_given_up(part.given_up).then_some((seed, id, part.given_up)));
            }
            if step % 200 == 0 {
                story.recover();
            }
        }
        story.gives_up = false;
        story.settle(seed);
    }
    assert!(given_up.len() > 50, "only {} were given up", given_up.len());
}

#[test]
fn no_number_from_outside_overflows() {
    const NUMBERS: [u64; 6] = [0, 1, 1 << 32, u64::MAX / 2, u64::MAX - 1, u64::MAX];
    for seed in 0..60 {
        let number = |item| NUMBERS[Coin::new(seed).below(item, NUMBERS.len() as u64) as usize];
        let cluster = Cluster {
            memory_bytes: number(0).max(64 * MIB),
            quota_bytes_max: Some(number(1)),
            cores: (number(3) as usize).try_into().ok(),
            manual_batches: seed.is_multiple_of(4),
            ..Cluster::of_size(3 + (seed % 7) as u32)
        };
        let delayed = Cluster { round_delay_ms: number(2), ..cluster.clone() };
        assert_eq!(Plan::new(&delayed).is_ok(), number(2) <= 1);
        let mut story = Story::of(cluster, seed);
        for item in 4..400 {
            story.step();
            story.give(number(item));
        }
    }
}
