//! The clients. Each has one request in flight, and chooses the next from what came back.

mod dispatchers;
mod load;
mod readers;
mod shared;
mod writers;

use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::Task;

use crate::{Answer, Ask, Exchange, Machines, Moment};
pub(crate) use load::Load;
pub(crate) use readers::{Auditor, Planner, Reader, Surveyor, Watcher};
pub(crate) use shared::Shared;
pub(crate) use writers::{Closer, Producer};

/// A client gives up after a time in this range. Its request may still be carried out, long after the retry.
const PATIENCE_MS: std::ops::Range<u64> = 400..6000;

/// One client's behaviour. [`Clients`] does its sending and waiting.
pub(crate) trait Client {
    /// The next request, or `None` if it has none just now.
    fn next(&mut self, shared: &mut Shared) -> Option<Ask>;

    /// Takes the answer to the last request, and says how many milliseconds to rest.
    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64;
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

/// All clients, and the only way by which a request reaches a gateway and the record.
pub(crate) struct Clients {
    pub(crate) shared: Shared,
    seats: Vec<Seat>,
    event_count: u64,
}

impl Clients {
    pub(crate) fn new(rng: Rng) -> Self {
        Self { shared: Shared::new(rng), seats: Vec::new(), event_count: 0 }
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
        let (sent, was_cut_off) = (self.moment(machines), machines.is_cut_off(gateway));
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
        shared.learn(&answer, asked_at, ended.time);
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
