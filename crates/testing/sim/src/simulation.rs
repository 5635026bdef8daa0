//! A cluster and its clients, stepped together.

use std::time::Duration;

use fastrand::Rng;
use roundhouse_betweenness::Effort;
use roundhouse_model::{FormatVersion, NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_protocol::Admin;

use crate::clients::{Auditor, Clients, Closer, Watcher};
use crate::operator::Operation;
use crate::{
    Answer, Ask, Broken, Change, Content, Health, Machines, Receipt, Record, Request, Summary, What, When, checkers,
};

/// How long a request made by hand waits for its answer.
const PATIENCE: Duration = Duration::from_secs(12);
/// What should happen soon, and has not in this long, never will.
const WAIT_MAX: Duration = Duration::from_secs(120);
/// A client may close batches faster than they can be published. Each that was waiting adds a result's deadline once
/// it is published, but only while results keep coming: one in every [`PROGRESS_GAP_MAX`].
const WAIT_PER_CLOSED_BATCH: Duration = Duration::from_secs(2);
const PROGRESS_GAP_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A running cluster, whose every exchange with a client is recorded.
pub struct Simulation {
    /// The nodes.
    pub machines: Machines,
    pub(crate) clients: Clients,
    pub(crate) operation: Option<Operation>,
    /// Such as the workers that are being added in place of lost ones, for which a drain may be waiting.
    other_operations: Vec<Operation>,
    /// The producer that is led by hand, and how many requests it has had saved.
    producer: usize,
    saved_count: u64,
}

/// What a run that kept every promise came to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// A hash of every frame between nodes, with its time.
    pub trace: u64,
    /// How many frames there were.
    pub frames: u64,
    /// How many requests clients made.
    pub exchanges: u64,
    /// How many batches were published.
    pub batches: u64,
    /// How many times a graph moved to another layout, and how many of those had no room for both.
    pub migrations: [u64; 2],
    /// How long it lasted, in simulated time.
    pub length: Duration,
}

impl Simulation {
    /// Starts every node of `cluster`.
    pub fn start(cluster: &Cluster, seed: u64) -> Self {
        Self::start_with(cluster, seed, Effort::USUAL, FormatVersion::NEWEST)
    }

    /// The same, with another `effort` for betweenness than the configuration calls for, and no `format` beyond this one.
    pub(crate) fn start_with(cluster: &Cluster, seed: u64, effort: Effort, format: FormatVersion) -> Self {
        let mut clients = Clients::new(Rng::with_seed(seed));
        clients.add(Auditor);
        clients.add(Watcher);
        if cluster.manual_batches {
            clients.add(Closer);
        }
        Self {
            machines: Machines::new(cluster, seed, effort, format),
            clients,
            operation: None,
            other_operations: Vec::new(),
            producer: 0,
            saved_count: 0,
        }
    }

    /// All that clients have sent and got back so far.
    pub fn record(&self) -> &Record {
        &self.clients.shared.record
    }

    /// Runs the nodes and the clients for a few milliseconds.
    pub fn step(&mut self) {
        self.machines.step();
        self.note_wrong_clocks();
        self.clients.poll(&self.machines);
        self.operation.take_if(|operation| operation.poll(&mut self.machines));
        self.other_operations.retain_mut(|operation| !operation.poll(&mut self.machines));
    }

    fn note_wrong_clocks(&mut self) {
        let (record, Machines { world, plan, .. }) = (&mut self.clients.shared.record, &self.machines);
        record.had_late_clock |= world.clock_errors_ms().any(|error_ms| error_ms < 0);
        // Any node may have been given a vote since the cluster began, and the first voters are the fewest.
        let early_count = world.clock_errors_ms().filter(|&error_ms| error_ms > 0).count();
        record.had_early_majority |= early_count >= 2 || (early_count == 1 && plan.log_nodes().len() < 3);
    }

    /// Has an operator begin `change` and see it through, unless another is under way.
    pub fn begin(&mut self, change: Change) {
        self.operation.get_or_insert_with(|| Operation::begin(change, &mut self.machines));
    }

    /// Has an operator add a worker in the zone of the `lost` one, whatever else is under way.
    pub(crate) fn send_for_successor(&mut self, lost: NodeId) {
        self.other_operations.push(Operation::succeed(lost, &mut self.machines));
    }

    /// Has an operator make `change`, and waits until that is over. Panics if it never is.
    pub fn make(&mut self, change: Change) {
        self.begin(change);
        let has_time = self.patience();
        while self.operation.is_some() {
            assert!(has_time(self), "{change:?} never ends");
            self.step();
        }
    }

    /// Has the operator walk away from the change that is under way, and returns what was being asked.
    pub fn interrupt(&mut self) -> Admin {
        self.operation.take().expect("a change is under way").call
    }

    /// Has an operator see `call` through, beside any other change.
    pub fn resume(&mut self, call: Admin) {
        self.other_operations.push(Operation::of(call));
    }

    /// Whether a change is under way.
    pub fn is_operating(&self) -> bool {
        self.operation.is_some()
    }

    /// Runs the nodes and the clients for at least `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.machines.world.now() + duration;
        while self.machines.world.now() < end {
            self.step();
        }
    }

    /// Makes one request of one gateway.
    pub fn ask(&mut self, gateway: NodeId, ask: Ask) -> Answer {
        let mut flight = self.clients.send(gateway, ask, PATIENCE, &self.machines);
        loop {
            self.step();
            if let Some(answer) = self.clients.land(&mut flight, &self.machines) {
                return answer;
            }
        }
    }

    /// Sends one gateway many requests without waiting for any answer.
    pub fn ask_all_at_once(&mut self, gateway: NodeId, asks: &[Ask]) {
        asks.iter().for_each(|&ask| drop(self.clients.send(gateway, ask, PATIENCE, &self.machines)));
    }

    /// Leads another producer by hand from now on, as a client must whose last requests the cluster has lost.
    pub fn change_producer(&mut self) {
        let last = self.record().requests.iter().map(|request| request.producer).max();
        (self.producer, self.saved_count) = (last.unwrap_or(0) + 1, 0);
    }

    /// Makes `updates` the next request of the producer that is led by hand, without sending it.
    pub fn draft(&mut self, updates: Vec<Update>) -> Ask {
        self.draft_for(false, updates)
    }

    /// The same for the `routes` graph.
    pub fn draft_routes(&mut self, updates: Vec<Update>) -> Ask {
        self.draft_for(true, updates)
    }

    /// Has no manual batch closed from now until [`Simulation::finish`], but by a request made by hand.
    pub fn hold_batch_open(&mut self) {
        self.clients.shared.is_batch_held = true;
    }

    fn draft_for(&mut self, is_routes: bool, updates: Vec<Update>) -> Ask {
        let record = &mut self.clients.shared.record;
        if record.receipts().any(|(_, request, _)| {
            (record.requests[request].producer, record.requests[request].seq) == (self.producer, self.saved_count + 1)
        }) {
            self.saved_count += 1;
        }
        record.requests.push(Request { producer: self.producer, seq: self.saved_count + 1, is_routes, updates });
        Ask::Write(record.requests.len() - 1)
    }

    /// Sends `updates` until they are saved. Panics if they never are.
    pub fn save(&mut self, updates: Vec<Update>) -> Receipt {
        let write = self.draft(updates);
        self.resend(write)
    }

    /// Sends a draft until it is saved. Panics if it never is.
    pub fn resend(&mut self, write: Ask) -> Receipt {
        self.try_save(write).expect("the updates are never saved")
    }

    /// Waits for a result of `batch` or later. Panics if there never is one.
    pub fn summary_through(&mut self, batch: u64) -> Summary {
        self.try_summary_through(batch).expect("the batch is never published")
    }

    /// Waits until the cluster says that it is healthy. Panics if it never does.
    pub fn await_health(&mut self) -> Health {
        self.try_await_health().expect("the cluster is never healthy")
    }

    /// Ends all faults, waits for the cluster to heal, and checks every promise.
    pub fn finish(mut self) -> Result<Report, Broken> {
        tracing::info!(ms = self.machines.world.now().as_millis(), "the faults are over");
        (self.clients.shared.is_loading, self.clients.shared.is_batch_held) = (false, false);
        self.machines.mend();
        checkers::check_all(&mut self)?;
        Ok(self.report())
    }

    pub(crate) fn report(&self) -> Report {
        let (world, migrations) = (&self.machines.world, self.machines.layouts.migrations.values());
        Report {
            trace: world.trace(),
            frames: world.sent_count(),
            exchanges: self.record().exchanges.len() as u64,
            batches: self.clients.shared.shown_batch,
            migrations: [
                migrations.len() as u64,
                migrations.filter(|migration| migration.saved_as.is_some()).count() as u64,
            ],
            length: world.now(),
        }
    }

    /// Says, whenever it is asked, whether there is still time for something that is waited for from now on.
    pub(crate) fn patience(&self) -> impl Fn(&Self) -> bool + use<> {
        let (closed_batch, first_batch) = (self.clients.shared.closed_batch, self.clients.shared.shown_batch);
        let usual = self.machines.world.now() + WAIT_MAX;
        move |sim| {
            let shared = &sim.clients.shared;
            let drained_count = shared.shown_batch.min(closed_batch).saturating_sub(first_batch);
            let earned = usual + WAIT_PER_CLOSED_BATCH * drained_count as u32;
            sim.machines.world.now() < (shared.progress_at + PROGRESS_GAP_MAX).clamp(usual, earned)
        }
    }

    /// Asks any gateway, again and again, until `accept` takes the answer. The error is the last one that it did not.
    pub(crate) fn insist<T>(&mut self, ask: Ask, accept: impl Fn(&Answer) -> Option<T>) -> Result<T, Answer> {
        let has_time = self.patience();
        loop {
            let gateway = self.clients.any_gateway(&self.machines);
            let answer = self.ask(gateway, ask);
            match accept(&answer) {
                None if has_time(self) => self.run_for(RETRY_PAUSE),
                accepted => return accepted.ok_or(answer),
            }
        }
    }

    pub(crate) fn try_save(&mut self, write: Ask) -> Result<Receipt, Answer> {
        let saved =
            self.insist(write, |answer| if let Answer::Saved(receipt) = answer { Some(*receipt) } else { None });
        self.clients.shared.unsettled_count += usize::from(saved.is_err());
        saved
    }

    pub(crate) fn try_summary_through(&mut self, batch: u64) -> Result<Summary, Answer> {
        self.insist(Ask::Read(What::Summary, When::AtLeast(batch)), |answer| match answer {
            Answer::Result(_, Content::Summary(summary)) => Some(summary.clone()),
            _ => None,
        })
    }

    pub(crate) fn try_await_health(&mut self) -> Result<Health, Answer> {
        self.insist(Ask::Status, |answer| match answer {
            Answer::Health(health) if health.healthy => Some(health.clone()),
            _ => None,
        })
    }
}
