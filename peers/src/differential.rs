//! A greedy matching as a fixed point, which differential-dataflow keeps up as the edges change.
//!
//! Differential wants exact additions and removals of edges. Working those out from the updates is not timed.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use differential_dataflow::VecCollection;
use differential_dataflow::input::Input;
use differential_dataflow::operators::Iterate;
use roundhouse_model::{Update, mix};
use roundhouse_workload::Edge;
use rustc_hash::FxHashSet;
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::Peer;
use crate::store::Store;

type Diffs = Vec<(Edge, isize)>;

pub struct Differential {
    store: Store,
    pairs: FxHashSet<Edge>,
    inputs: Vec<Sender<Diffs>>,
    outputs: Receiver<Diffs>,
    /// Dropped last: it waits for the workers, which end when their inputs close.
    _workers: timely::communication::WorkerGuards<()>,
}

impl Differential {
    pub fn start(threads: usize) -> Self {
        let ends = std::iter::repeat_with(channel).take(threads).map(|(input, inbox)| (input, Mutex::new(inbox)));
        let ((inputs, inboxes), (output, outputs)): ((Vec<_>, Vec<_>), _) = (ends.unzip(), channel());
        let work = move |worker: &mut Worker| serve(worker, &inboxes[worker.index()].lock().unwrap(), &output);
        let _workers = timely::execute(timely::Config::process(threads), work).expect("threads start");
        Self { store: Store::default(), pairs: FxHashSet::default(), inputs, outputs, _workers }
    }
}

/// Feeds in each batch, and answers with this worker's part of the changes to the matching.
fn serve(worker: &mut Worker, inbox: &Receiver<Diffs>, output: &Sender<Diffs>) {
    let (probe, changes) = (ProbeHandle::new(), Arc::new(Mutex::new(Vec::new())));
    let mut input = worker.dataflow::<u32, _, _>(|scope| {
        let ((input, edges), changes) = (scope.new_collection(), changes.clone());
        let pairs = greedy(edges).consolidate();
        pairs.inspect(move |&(pair, _, diff)| changes.lock().unwrap().push((pair, diff))).probe_with(&probe);
        input
    });
    for (time, diffs) in (1..).zip(inbox) {
        diffs.into_iter().for_each(|(edge, diff)| input.update(edge, diff));
        input.advance_to(time);
        input.flush();
        worker.step_or_park_while(None, || probe.less_than(&time));
        output.send(std::mem::take(&mut changes.lock().unwrap())).expect("the answer is waited for");
    }
}

/// In each round, every free left vertex proposes to its first free neighbour, and every neighbour accepts one.
///
/// Each vertex has an order of its own: that of its neighbours' ids, exclusive-or a hash of its id.
fn greedy(edges: VecCollection<'_, u32, Edge>) -> VecCollection<'_, u32, Edge> {
    let by_right = edges.clone().map(|(left, right)| (right, left)).arrange_by_key();
    edges.clone().filter(|_| false).iterate(|scope, pairs| {
        let taken = pairs.clone().map(|(_, right)| right).arrange_by_self();
        let lost = by_right.enter(scope).join_core(taken, |&right, &left, _| Some((left, right)));
        let options = edges.enter(scope).concat(lost.negate()).map(|(left, right)| (left, Some(right ^ mix(left))));
        // `None` sorts first, and so silences a matched vertex without a second join over all the edges.
        let proposals = options
            .concat(pairs.clone().map(|(left, _)| (left, None)))
            .reduce(|&left, options, out| out.extend(options[0].0.map(|key| (key ^ mix(left), 1isize))));
        let accepted = proposals
            .map(|(left, right)| (right, left ^ mix(right)))
            .reduce(|&right, suitors, out| out.push((suitors[0].0 ^ mix(right), 1isize)));
        pairs.concat(accepted.map(|(right, left)| (left, right))).consolidate()
    })
}

impl Peer for Differential {
    fn update(&mut self, batch: &[Update]) -> (Vec<Edge>, f64) {
        let mut shares = vec![Diffs::new(); self.inputs.len()];
        for (index, &update) in batch.iter().enumerate() {
            self.store.apply(update, |edge, diff| shares[index % self.inputs.len()].push((edge, diff)));
        }
        let started = Instant::now();
        self.inputs.iter().zip(shares).for_each(|(input, share)| input.send(share).expect("workers are running"));
        let changes: Vec<Diffs> = self.outputs.iter().take(self.inputs.len()).collect();
        let seconds = started.elapsed().as_secs_f64();
        for (pair, diff) in changes.into_iter().flatten() {
            assert!(if diff > 0 { self.pairs.insert(pair) } else { self.pairs.remove(&pair) });
        }
        (self.pairs.iter().copied().collect(), seconds)
    }

    fn store(&self) -> &Store {
        &self.store
    }
}
