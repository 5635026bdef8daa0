//! The clients that write.

use fastrand::Rng;
use roundhouse_model::{Op, Update, mix};

use super::dispatchers::Dispatcher;
use super::{Client, Shared};
use crate::scenario::pick;
use crate::{Answer, Ask, Request};

/// What producers send. They all change the same few vertices, so that the order of their requests shows in the graph.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    /// The number of vertices on each side.
    pub(crate) vertices: u64,
    /// The number of vertices of the routes, if a third of the requests are to change those.
    pub(crate) depots: Option<u64>,
    /// Each producer first joins every two of this many further depots.
    pub(crate) joined_depots: u64,
    /// The most updates in seven requests of eight.
    pub(crate) usual_updates_max: usize,
    /// The most in the eighth.
    pub(crate) rare_updates_max: usize,
    /// The longest pause between two requests of one producer.
    pub(crate) rest_ms_max: u64,
    /// The heaviest edge of the matching's graph.
    pub(crate) weight_max: u32,
    /// Whether capacities are set too, and dispatchers claim pairs.
    pub(crate) has_fleets: bool,
    /// The longest duration, if claims have any, and vertices are cleared, expired and retired.
    pub(crate) ttl_ms_max: Option<u32>,
}

impl Load {
    /// Low numbers come up far more often than high ones.
    pub(crate) fn vertex(self, rng: &mut Rng) -> u64 {
        let bound = rng.u64(1..=self.vertices);
        mix(rng.u64(..bound))
    }

    fn updates(self, shared: &mut Shared) -> Vec<Update> {
        let Shared { rng, pairs, .. } = shared;
        let count_max = if rng.u8(..8) == 0 { self.rare_updates_max } else { self.usual_updates_max };
        let count = rng.usize(1..=count_max);
        let is_storm = rng.u8(..8) == 0;
        let update = |_| match (rng.u8(..100), rng.choice(pairs.iter())) {
            (roll, Some(&(left, right))) if roll < 15 || is_storm => Update::delete(left, right),
            (15..25, _) => Update::delete(self.vertex(rng), self.vertex(rng)),
            (25..27, _) => Update::on_vertex(Op::DeleteLeft, self.vertex(rng)),
            (27..29, _) => Update::on_vertex(Op::DeleteRight, self.vertex(rng)),
            (37..52, pair) if let Some(ttl_ms_max) = self.ttl_ms_max => {
                let edge = pair.copied().filter(|_| rng.bool()).unwrap_or((self.vertex(rng), self.vertex(rng)));
                timed_update(edge, ttl_ms_max, rng)
            }
            (29..37, _) if self.has_fleets => {
                Update::capacity(self.vertex(rng), pick(rng, &[0, 1, 1, 2, 2, 3, 1_000_000]))
            }
            _ if self.weight_max > 1 => {
                Update::weighted(self.vertex(rng), self.vertex(rng), rng.u32(1..=self.weight_max))
            }
            _ => Update::insert(self.vertex(rng), self.vertex(rng)),
        };
        (0..count).map(update).collect()
    }
}

fn timed_update((left, right): (u64, u64), ttl_ms_max: u32, rng: &mut Rng) -> Update {
    let ops = [Op::ClearLeft, Op::ClearRight, Op::ExpireLeft, Op::ExpireRight];
    let op = if rng.u8(..4) > 0 { pick(rng, &ops) } else { pick(rng, &[Op::RetireLeft, Op::RetireRight, Op::Block]) };
    let update = match op {
        Op::Block => Update::on_edge(op, left, right),
        _ => Update::on_vertex(op, if op.is_on_right() { right } else { left }),
    };
    if op.needs_term() { update.lasting(rng.u32(1..=ttl_ms_max)) } else { update }
}

/// Few weights, so that shortest paths tie.
fn route_updates(depots: u64, rng: &mut Rng) -> Vec<Update> {
    let count = rng.usize(1..=20);
    let update = |_| {
        let a = rng.u64(..depots);
        let (a, b) = (mix(a), mix((a + rng.u64(1..depots)) % depots));
        match rng.u8(..20) {
            0 => Update::on_vertex(Op::DeleteVertex, a),
            1..6 => Update::delete(a, b),
            _ => Update { weight: rng.u32(1..=3), ..Update::insert(a, b) },
        }
    };
    (0..count).map(update).collect()
}

/// Numbers its requests, and repeats each until it is saved or surely refused. At times it repeats a saved one too.
pub(crate) struct Producer {
    name: usize,
    load: Load,
    is_janitor: bool,
    dispatcher: Option<Dispatcher>,
    saved_count: u64,
    last_saved: Option<usize>,
    unsettled: Option<Unsettled>,
}

/// A request that is neither saved nor surely refused.
#[derive(Clone, Copy)]
struct Unsettled {
    request: usize,
    /// An attempt at it may have been applied, so no later refusal settles it.
    is_in_doubt: bool,
}

impl Producer {
    pub(crate) fn new(name: usize, load: Load) -> Self {
        Self { name, load, is_janitor: false, dispatcher: None, saved_count: 0, last_saved: None, unsettled: None }
    }

    /// One that only claims pairs, and ends its claims. Its name is its number as an owner.
    pub(crate) fn dispatcher(name: usize, load: Load) -> Self {
        Self {
            dispatcher: Some(Dispatcher::default()),
            ..Self::new(name, Load { depots: None, joined_depots: 0, ..load })
        }
    }

    /// One that only empties the graph when it is full: now and then under load, and at once afterwards.
    pub(crate) fn janitor(name: usize, load: Load) -> Self {
        Self { is_janitor: true, ..Self::new(name, load) }
    }
}

impl Client for Producer {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        let has_work = match self.is_janitor {
            true => shared.refusal_count >= if shared.is_loading { 50 } else { 1 },
            false => shared.is_loading,
        };
        if self.unsettled.is_none() && has_work {
            if let Some(saved) = self.last_saved.filter(|_| shared.rng.u8(..8) == 0) {
                return Some(Ask::Write(saved));
            }
            let is_joining = self.load.joined_depots > 0 && self.saved_count == 0;
            let depots = self.load.depots.filter(|_| is_joining || shared.rng.u8(..3) == 0);
            let updates = match depots {
                Some(_) if is_joining => {
                    (0..self.load.joined_depots).flat_map(|a| (0..a).map(move |b| Update::insert(a, b))).collect()
                }
                Some(depots) => route_updates(depots, &mut shared.rng),
                None if self.is_janitor => {
                    shared.refusal_count = 0;
                    (0..self.load.vertices).map(|left| Update::on_vertex(Op::DeleteLeft, mix(left))).collect()
                }
                None => match &mut self.dispatcher {
                    Some(dispatcher) => vec![dispatcher.next_update(self.name as u64, self.load, shared)],
                    None => self.load.updates(shared),
                },
            };
            let (producer, seq, is_routes) = (self.name, self.saved_count + 1, depots.is_some());
            self.unsettled = Some(Unsettled { request: shared.record.requests.len(), is_in_doubt: false });
            shared.record.requests.push(Request { producer, seq, is_routes, updates });
            shared.unsettled_count += 1;
        }
        self.unsettled.map(|unsettled| Ask::Write(unsettled.request))
    }

    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64 {
        let Some(Unsettled { request, is_in_doubt }) = self.unsettled.take() else { return 0 };
        if answer.is_saved() {
            self.dispatcher.iter_mut().for_each(|dispatcher| dispatcher.hear(&shared.record.requests[request], answer));
            (self.saved_count, self.last_saved) = (self.saved_count + 1, Some(request));
        } else if is_in_doubt || answer.is_unknown() {
            self.unsettled = Some(Unsettled { request, is_in_doubt: true });
            return shared.rng.u64(5..200);
        }
        shared.unsettled_count -= 1;
        shared.rng.u64(..=self.load.rest_ms_max)
    }
}

/// Closes batches in a cluster that does not do so by itself: at random, and in the end only for saved updates.
pub(crate) struct Closer;

impl Client for Closer {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        let is_wanted = shared.is_loading || shared.unsettled_count > 0 || shared.closed_batch < shared.saved_batch;
        (is_wanted && !shared.is_batch_held).then_some(Ask::CloseBatch)
    }

    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64 {
        if let Answer::Closed(batch) = answer {
            shared.closed_batch = *batch;
        }
        shared.rng.u64(20..600)
    }
}
