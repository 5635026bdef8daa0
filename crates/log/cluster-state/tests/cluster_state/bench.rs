//! A cluster state with a clock and a log of its own.

use roundhouse_cluster_state::{
    Answer, Closing, ClusterState, Command, Draft, Entry, Limits, NewGraph, Remains, Timestamp,
};
use roundhouse_model::{Batch, CellId, Grid, LayoutId, Records};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, Plan, Policy};
use roundhouse_protocol::{Finished, NotedLayout, Producer, Provenance, Receipt, Refusal, Request};
use roundhouse_rounds::{Definition, Layout, Outcome};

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

    /// One that has reached the newest format.
    pub fn upgraded(cluster: Cluster) -> Self {
        let mut bench = Self::new(cluster);
        bench.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
        bench
    }

    pub fn commit(&mut self, command: Command) -> Answer {
        let stamp = Timestamp { at_ms: self.now_ms, ..self.cluster_state.stamp() };
        self.cluster_state.apply(stamp.committed + 1, &Entry { stamp, command })
    }

    /// The draft of a forced recovery that has changed nothing yet.
    pub fn draft(&mut self) -> Draft {
        self.commit(Command::Tick);
        Draft::of(&self.cluster_state)
    }

    /// One in which `measure` has adopted a checkpoint of its present layout.
    pub fn adopting(&mut self, measure: LayoutId, batch: Batch, provenance: Option<Provenance>) -> Draft {
        let (mut draft, part) = (self.draft(), self.cluster_state.placement().measures[&measure].clone());
        draft.adopt(measure, &NotedLayout { measure, part }, batch, provenance);
        draft
    }

    /// One in which all graphs go on from the `remains`, if the log is cut at the entry `cut`.
    pub fn merging(&mut self, remains: &Remains, cut: u64) -> Draft {
        let (mut draft, (_, policy)) = (self.draft(), self.plan.shape(true, Grid::new(1, 1)));
        draft.merge(remains, cut, |_| Some((policy, outcome(0))));
        draft
    }

    /// Commits the forced recovery `number`, in which the matching adopts a checkpoint.
    pub fn adopt(&mut self, batch: Batch, provenance: Option<Provenance>, number: u16) {
        let recovery = self.adopting(MATCHING, batch, provenance).finish(number);
        assert_eq!(self.commit(recovery), Answer::Noted);
    }

    /// Commits the forced recovery `number` from the `remains`, and returns its entry.
    pub fn recover(&mut self, remains: &Remains, number: u16) -> Command {
        let recovery = self.merging(remains, self.cluster_state.cut()).finish(number);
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
            Err(Refusal::Full | Refusal::DiskFull | Refusal::Quota { .. } | Refusal::TooManySources) => 507,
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
        life: Default::default(),
        is_restricted: false,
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

/// A graph to be created, with no ticket and no wish for its place.
pub fn empty_graph(name: &str, definition: Definition, (layout, policy): (Layout, Policy)) -> NewGraph {
    NewGraph { name: name.into(), definition, layout, policy, empty: outcome(0), ticket: None, placing: None }
}
