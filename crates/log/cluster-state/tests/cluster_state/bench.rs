//! A cluster state with a clock and a log of its own.

use roundhouse_cluster_state::{Answer, Closing, ClusterState, Command, Draft, Entry, Limits, Timestamp};
use roundhouse_model::{Batch, CellId, LayoutId, Records};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, Plan};
use roundhouse_protocol::{Finished, Producer, Receipt, Refusal, Request};
use roundhouse_rounds::Outcome;

pub struct Bench {
    pub plan: Plan,
    pub cluster_state: ClusterState,
    pub now_ms: u64,
}

impl Bench {
    pub fn new(cluster: Cluster) -> Self {
        let plan = Plan::new(&cluster).unwrap();
        let mut bench = Self { cluster_state: ClusterState::new(&plan, &[outcome(0), outcome(0)]), plan, now_ms: 0 };
        bench.commit(Command::Limit(Limits::of(&cluster)));
        bench
    }

    pub fn commit(&mut self, command: Command) -> Answer {
        let stamp = Timestamp { at_ms: self.now_ms, ..self.cluster_state.stamp() };
        self.cluster_state.apply(stamp.committed + 1, &Entry { stamp, command })
    }

    /// The draft of a forced recovery, after `steps`.
    pub fn draft(&mut self, steps: &[Command]) -> Draft {
        self.commit(Command::Tick);
        let mut draft = Draft::of(&self.cluster_state);
        steps.iter().for_each(|step| draft.take(step));
        draft
    }

    /// Commits the forced recovery `number`, and returns its entry.
    pub fn recover(&mut self, steps: &[Command], number: u16) -> Command {
        let recovery = self.draft(steps).finish(number);
        assert_eq!(self.commit(recovery.clone()), Answer::Noted);
        recovery
    }

    pub fn pass_ms(&mut self, ms: u64) {
        self.now_ms += ms;
        self.commit(Command::Tick);
    }

    pub fn save(&mut self, request: Request) -> Result<Receipt, Refusal> {
        let Answer::Saved(mut fates) = self.commit(Command::Save(vec![request])) else { panic!() };
        fates.remove(0)
    }

    /// The HTTP status that a request gets.
    pub fn status(&mut self, request: Request) -> u16 {
        match self.save(request) {
            Ok(_) => 200,
            Err(Refusal::NoGraph) => 404,
            Err(Refusal::Conflict { .. } | Refusal::SourceMoved { .. }) => 409,
            Err(Refusal::Void { .. }) => 412,
            Err(Refusal::Busy | Refusal::Behind(_)) => 429,
            Err(Refusal::Full | Refusal::Quota { .. } | Refusal::TooManySources) => 507,
        }
    }

    pub fn try_close(&mut self, frees_room: bool) -> Result<Batch, Refusal> {
        let closing = Closing { joining: vec![BETWEENNESS], frees_room, ..Closing::default() };
        let Answer::Closed(closed) = self.commit(Command::Close(closing)) else { panic!() };
        closed
    }

    /// Closes a batch, and publishes it with the given `cell_bytes` for each measure.
    pub fn run(&mut self, frees_room: bool, cell_bytes: [u64; 2]) -> Batch {
        let batch = self.try_close(frees_room).unwrap();
        for measure in [MATCHING, BETWEENNESS] {
            self.commit(Command::Publish(report(measure, batch, cell_bytes[measure.index()])));
        }
        batch
    }
}

pub fn outcome(cell_bytes: u64) -> Outcome {
    // The job is taken to have used all that it reserved.
    Outcome {
        summary: cell_bytes.to_le_bytes().to_vec().into(),
        cell_bytes,
        peak_bytes: u64::MAX,
        ..Outcome::default()
    }
}

pub fn report(measure: LayoutId, batch: Batch, cell_bytes: u64) -> Finished {
    Finished { measure, batch, outcome: outcome(cell_bytes), rounds: 4, idle_ms: 0, busy_ms: 0, cell_per_change: 0 }
}

/// One update that reserves nothing.
pub fn delete(measure: LayoutId) -> Request {
    Request {
        measure,
        producer: None,
        source: None,
        ticket: None,
        records: Records::default(),
        update_count: 1,
        has_deletes: true,
        job_share: 0,
        durations: Default::default(),
        reserve_bytes: vec![],
        diagonal_updates: vec![1],
    }
}

/// One update that reserves room in the first cell.
pub fn insert(measure: LayoutId, bytes: u64) -> Request {
    Request { reserve_bytes: vec![(CellId(0), bytes)], has_deletes: false, ..delete(measure) }
}

pub fn from(name: &str, seq: u64, fingerprint: u128, request: Request) -> Request {
    Request { producer: Some(Producer { name: name.into(), seq, fingerprint }), ..request }
}
