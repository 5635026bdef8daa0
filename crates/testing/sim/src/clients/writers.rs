//! The clients that write.

use roundhouse_model::{Op, Update, mix};

use super::dispatchers::Dispatcher;
use super::load::{Load, ballast, route_updates};
use super::{Client, Shared};
use crate::{Answer, Ask, Request};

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
            let is_ballast = self.load.has_ballast && self.name == 1 && self.saved_count == 0;
            let depots = self.load.depots.filter(|_| !is_ballast && (is_joining || shared.rng.u8(..3) == 0));
            let updates = match depots {
                Some(_) if is_joining => {
                    (0..self.load.joined_depots).flat_map(|a| (0..a).map(move |b| Update::insert(a, b))).collect()
                }
                Some(depots) => route_updates(depots, &mut shared.rng),
                None if is_ballast => ballast(),
                None if self.is_janitor => {
                    shared.refusal_count = 0;
                    (0..self.load.vertices).map(|left| Update::on_vertex(Op::DeleteLeft, mix(left))).collect()
                }
                None => match &mut self.dispatcher {
                    Some(dispatcher) => dispatcher.next_request(self.name as u64, self.load, shared),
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
