//! The clients. Each has one request in flight, and chooses the next from what came back.

mod readers;
mod writers;

use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::Task;
use roundhouse_workload::Edge;

use crate::{Answer, Ask, Content, Exchange, Health, Machines, Moment, Record};
pub(crate) use readers::{Auditor, Planner, Reader, Watcher};
pub(crate) use writers::{Closer, Load, Producer};

/// A client gives up after a time in this range. Its request may still be carried out, long after the retry.
const PATIENCE_MS: std::ops::Range<u64> = 400..6000;

pub(crate) trait Client {
    /// The next request, or `None` if it has none just now.
    fn next(&mut self, shared: &mut Shared) -> Option<Ask>;

    /// Takes the answer to the last request, and says how many milliseconds to rest.
    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64;
}

/// What the clients tell each other.
pub(crate) struct Shared {
    pub(crate) record: Record,
    pub(crate) rng: Rng,
    /// Whether producers make up new requests.
    pub(crate) is_loading: bool,
    /// How many requests are neither saved nor surely refused.
    pub(crate) unsettled_count: usize,
    /// How often the cluster has said that it is full, since it was last emptied.
    pub(crate) refusal_count: usize,
    pub(crate) saved_batch: u64,
    /// The last batch that a client has closed.
    pub(crate) closed_batch: u64,
    pub(crate) shown_batch: u64,
    /// When that last grew.
    pub(crate) progress_at: Duration,
    /// Every batch before this one has been read.
    pub(crate) audited_batch: u64,
    /// Some recently published pairs.
    pub(crate) pairs: Vec<Edge>,
    /// The latest status, and when it was asked for.
    pub(crate) health: Option<(Duration, Health)>,
}

impl Shared {
    pub(crate) fn is_audited(&self) -> bool {
        self.audited_batch > self.shown_batch
    }
}

/// A request on its way.
pub(crate) struct Flight {
    exchange: usize,
    task: Option<Task<Answer>>,
    deadline: Duration,
}

struct Seat {
    client: Box<dyn Client>,
    flight: Option<Flight>,
    rests_until: Duration,
}

pub(crate) struct Clients {
    pub(crate) shared: Shared,
    seats: Vec<Seat>,
    event_count: u64,
}

impl Clients {
    pub(crate) fn new(rng: Rng) -> Self {
        let shared = Shared {
            record: Record::default(),
            rng,
            is_loading: true,
            unsettled_count: 0,
            refusal_count: 0,
            saved_batch: 0,
            closed_batch: 0,
            shown_batch: 0,
            progress_at: Duration::ZERO,
            audited_batch: 0,
            pairs: Vec::new(),
            health: None,
        };
        Self { shared, seats: Vec::new(), event_count: 0 }
    }

    pub(crate) fn add(&mut self, client: impl Client + 'static) {
        self.seats.push(Seat { client: Box::new(client), flight: None, rests_until: Duration::ZERO });
    }

    /// Collects the answers that have come, and sends the requests that are due.
    pub(crate) fn poll(&mut self, machines: &Machines) {
        let (now, mut seats) = (machines.world.now(), std::mem::take(&mut self.seats));
        for seat in &mut seats {
            if let Some(answer) = seat.flight.as_mut().and_then(|flight| self.land(flight, machines)) {
                seat.rests_until = now + Duration::from_millis(seat.client.hear(&answer, &mut self.shared));
                seat.flight = None;
            }
            if seat.flight.is_none()
                && seat.rests_until <= now
                && let Some(ask) = seat.client.next(&mut self.shared)
            {
                let gateway = self.any_gateway(machines);
                let patience = Duration::from_millis(self.shared.rng.u64(PATIENCE_MS));
                seat.flight = Some(self.send(gateway, ask, patience, machines));
            }
        }
        self.seats = seats;
    }

    pub(crate) fn any_gateway(&mut self, machines: &Machines) -> NodeId {
        self.shared.rng.choice(machines.gateways()).expect("a cluster has a gateway")
    }

    pub(crate) fn send(&mut self, gateway: NodeId, ask: Ask, patience: Duration, machines: &Machines) -> Flight {
        let (sent, was_cut_off) = (self.moment(machines), machines.world.is_muted(gateway));
        let record = &mut self.shared.record;
        record.exchanges.push(Exchange { gateway, ask, sent, ended: sent, answer: Answer::Silence, was_cut_off });
        let task = machines.send(gateway, ask, record);
        Flight { exchange: record.exchanges.len() - 1, task, deadline: sent.time + patience }
    }

    /// Records the end of `flight`, if that has come.
    pub(crate) fn land(&mut self, flight: &mut Flight, machines: &Machines) -> Option<Answer> {
        let exchange = &mut self.shared.record.exchanges[flight.exchange];
        exchange.was_cut_off = exchange.was_cut_off && machines.world.is_muted(exchange.gateway);
        let asked_at = exchange.sent.time;
        let answer = match flight.task.as_mut().map_or(Some(None), Task::poll) {
            None if machines.world.now() < flight.deadline => return None,
            ended => ended.flatten().unwrap_or(Answer::Silence),
        };
        let (ended, shared) = (self.moment(machines), &mut self.shared);
        match &answer {
            Answer::Saved(receipt) => shared.saved_batch = shared.saved_batch.max(receipt.batch),
            Answer::Error(507, _) => shared.refusal_count += 1,
            Answer::Health(health) => shared.health = Some((asked_at, health.clone())),
            Answer::Result(batch, content) => {
                if *batch > shared.shown_batch {
                    (shared.shown_batch, shared.progress_at) = (*batch, ended.time);
                }
                if let Content::Pairs(pairs) = content {
                    shared.pairs.clone_from(pairs);
                }
            }
            _ => {}
        }
        let exchange = &mut shared.record.exchanges[flight.exchange];
        (exchange.ended, exchange.answer) = (ended, answer.clone());
        tracing::debug!(ms = ended.time.as_millis(), "{exchange:?}");
        Some(answer)
    }

    fn moment(&mut self, machines: &Machines) -> Moment {
        self.event_count += 1;
        Moment { time: machines.world.now(), event: self.event_count }
    }
}
