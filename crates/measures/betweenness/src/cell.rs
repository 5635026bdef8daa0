//! A [`Cell`] that runs each job as a future.

use std::io::{self, Write};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_model::Update;
use roundhouse_rounds::{Cell, Measure, MemoryScratch, Moment, NameTables, Outcome, Scratch, Step, View};

use crate::job::{self, Ending};
use crate::link::{Link, Mailbox, Rounds};
use crate::paged::Result;
use crate::ranking::Ties;
use crate::share::Share;
use crate::store::Stored;
use crate::{Betweenness, weight};

/// A job owns the cell's share while it runs.
type Job = Rounds<'static, (Share, Result<Ending>)>;

pub(crate) struct RoutesCell {
    resting: Option<Share>,
    running: Option<Job>,
    mailbox: Arc<Mutex<Mailbox>>,
    scratch: Arc<dyn Scratch>,
}

impl RoutesCell {
    pub fn new(share: Share) -> Self {
        Self { resting: Some(share), running: None, mailbox: Arc::default(), scratch: Arc::new(MemoryScratch) }
    }
}

impl Cell for RoutesCell {
    fn apply(&mut self, updates: &[Update]) {
        let store = &mut self.resting.as_mut().expect("updates come between jobs").store;
        updates.iter().for_each(|&update| store.apply(update));
    }

    fn changed_edges(&mut self, visit: &mut dyn FnMut([u64; 2], bool, u32)) {
        let store = &mut self.resting.as_mut().expect("a job has not begun").store;
        store.finish_deletions();
        store
            .changes()
            .filter(|edge| !edge.is_demand() && !edge.is_vertex())
            .for_each(|edge| visit([edge.a, edge.b], !edge.is_new(), edge.weight));
    }

    fn weigh(&self) -> Bytes {
        weight::of(self.resting.as_ref().expect("a cell is weighed between jobs"))
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        let share = self.resting.as_ref().expect("a cell counts between jobs");
        let mut layout = Betweenness::new(successor.setup()).layout;
        layout.placing_bits = share.layout.placing_bits;
        weight::forecast(share, &layout)
    }

    fn use_names(&mut self, names: NameTables) {
        let share = self.resting.as_mut().expect("a new cell rests");
        share.ties = Ties(Some((names, share.layout.ways)));
    }

    fn use_scratch(&mut self, scratch: Arc<dyn Scratch>) {
        self.scratch = scratch;
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        if let Some(mut share) = self.resting.take() {
            share.store.finish_deletions();
            share.store.publish_marks(view);
            let mut link = Link::new(share.layout.me, share.layout.cells, self.mailbox.clone());
            let scratch = self.scratch.clone();
            self.running = Some(Box::pin(async move {
                let ending = job::run(&mut share, &mut link, scratch, at.batch).await;
                (share, ending)
            }));
        } else {
            self.mailbox.lock().inbox = Some(inbox);
        }
        let job = self.running.as_mut().expect("a cell rests or runs");
        let Poll::Ready((mut share, ending)) = job.as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            return Step::Send(self.mailbox.lock().outbox.take().expect("a job waits only for an exchange"));
        };
        // After a failure of the disk, or if the job was abandoned, the runtime drops the cell and this step.
        let Ok(ending) = ending else { return Step::Send(Vec::new()) };
        if let Some(scores) = ending.scores {
            let published = scores.publish(&share.ranking, view);
            let Ok(ranking) = published else { return Step::Send(Vec::new()) };
            share.ranking = ranking;
        }
        let outcome = share.layout.room.outcome(&share.summary, share.shape);
        let outcome = Outcome { summary: share.summary.encode_with(share.freight), ..outcome };
        (self.resting, self.running) = (Some(share), None);
        Step::Done(Outcome { peak_bytes: ending.peak_bytes, ..outcome })
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.resting.as_ref().expect("a cell is saved between jobs").save(out)
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.resting.as_ref().expect("a cell is read between jobs").store.present().map(Stored::update))
    }
}
