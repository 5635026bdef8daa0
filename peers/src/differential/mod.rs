//! A greedy matching that differential-dataflow keeps up as the edges change.
//!
//! Differential wants exact additions and removals of edges, and is fastest with small numbers for vertices. Working
//! those out from the updates is not timed.

mod dataflows;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use differential_dataflow::input::Input;
use roundhouse_model::Update;
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::store::{Link, Store};
use crate::{Outcome, Peer};
use dataflows::Edges;
pub use dataflows::{feedback, fixed_point};

type Diffs = Vec<(Link, i32)>;
/// From the edges to the pairs.
type Dataflow = for<'scope> fn(Edges<'scope>) -> Edges<'scope>;

pub struct Differential {
    store: Store,
    inputs: Vec<Sender<Diffs>>,
    outputs: Receiver<Diffs>,
    /// Dropped last: it waits for the workers, which end when their inputs close.
    _workers: timely::communication::WorkerGuards<()>,
}

impl Differential {
    pub fn start(dataflow: Dataflow, threads: usize) -> Self {
        let ends = std::iter::repeat_with(channel).take(threads).map(|(input, inbox)| (input, Mutex::new(inbox)));
        let ((inputs, inboxes), (output, outputs)): ((Vec<_>, Vec<_>), _) = (ends.unzip(), channel());
        let work = move |worker: &mut Worker| {
            serve(worker, dataflow, &inboxes[worker.index()].lock().expect("each inbox has one worker"), &output)
        };
        let _workers = timely::execute(timely::Config::process(threads), work).expect("threads start");
        Self { store: Store::default(), inputs, outputs, _workers }
    }
}

/// Feeds in each batch, and answers with this worker's part of the changes to the matching.
fn serve(worker: &mut Worker, dataflow: Dataflow, inbox: &Receiver<Diffs>, output: &Sender<Diffs>) {
    let (probe, changes) = (ProbeHandle::new(), Rc::new(RefCell::new(Vec::new())));
    let mut input = worker.dataflow::<u32, _, _>(|scope| {
        let ((input, edges), changes) = (scope.new_collection(), changes.clone());
        let pairs = dataflow(edges).consolidate();
        pairs.inspect(move |&(pair, _, diff)| changes.borrow_mut().push((pair, diff))).probe_with(&probe);
        input
    });
    for (time, diffs) in (1..).zip(inbox) {
        diffs.into_iter().for_each(|(edge, diff)| input.update(edge, diff));
        input.advance_to(time);
        input.flush();
        worker.step_or_park_while(None, || probe.less_than(&time));
        output.send(changes.take()).expect("the answer is waited for");
    }
}

impl Peer for Differential {
    fn update(&mut self, batch: &[Update]) -> Outcome {
        let (mut shares, mut count) = (vec![Diffs::new(); self.inputs.len()], 0);
        for &update in batch {
            self.store.apply(update, |link, diff| {
                shares[count % self.inputs.len()].push((link, diff));
                count += 1;
            });
        }
        let started = Instant::now();
        self.inputs.iter().zip(shares).for_each(|(input, share)| input.send(share).expect("workers are running"));
        let changes: Diffs = self.outputs.iter().take(self.inputs.len()).flatten().collect();
        let seconds = started.elapsed().as_secs_f64();
        assert!(changes.iter().all(|(_, diff)| diff.abs() == 1), "a matching is a set");
        let with =
            |sign| changes.iter().filter(|(_, diff)| *diff == sign).map(|&(pair, _)| self.store.ids(pair)).collect();
        Outcome { undone: with(-1), made: with(1), seconds }
    }

    fn store(&self) -> &Store {
        &self.store
    }
}
