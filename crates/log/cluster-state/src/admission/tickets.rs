//! Making late requests harmless.
//!
//! A request may lie in a paused gateway's socket for any time, and nobody's clock can be trusted to say how long. So a client
//! shows a *ticket*: the value that a counter of the cluster state had at some time before the request was sent. Whatever would
//! make a late request harmful raises the counter, and voids the tickets from before:
//!
//! | event | void for | or else |
//! |---|---|---|
//! | a producer is forgotten | everything | its first request would be taken for a new one |
//! | a graph is created | writes to it | a write that was refused for want of the graph would be applied |
//! | a client asks for a renewal | writes to that graph | a killed load's request would land behind those of the next |
//! | a graph is brought back | writes to it, and dropping it | the drop would be done again |
//! | a graph is dropped, or given a quota | creating, undropping or purging that name, and its quota | the graph would come back or go for good, or get its old quota |
//!
//! The refusal names a ticket that is honoured, so a client that is still there loses one round trip, and one that has gone
//! is heard no more. The producer's history is asked first, so the refusal also proves that no earlier copy was applied.
//! Only a forced recovery can take that proof away, and the new tickets then say so.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, mix};
use roundhouse_protocol::{Request, Ticket, VoidTicket};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Obstacle};

/// The tickets of a generation begin here, and not at 0, if it may have kept requests whose repeats it cannot recognise.
const FIRST_AFTER_FORGETTING: u64 = 500_000_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tickets {
    /// The one that is handed out now.
    pub newest: u64,
    /// Older ones are void for everything.
    oldest: u64,
    /// The oldest that may create a name, by a byte of the name's hash, so that dropped names do not add up.
    oldest_to_create: BTreeMap<u8, u64>,
}

impl Default for Tickets {
    fn default() -> Self {
        Self { newest: 1, oldest: 1, oldest_to_create: BTreeMap::new() }
    }
}

impl Tickets {
    /// Hands out a new one from now on, and returns it.
    pub fn raise(&mut self) -> u64 {
        self.newest += 1;
        self.newest
    }

    pub fn void_all(&mut self) {
        self.oldest = self.raise();
    }

    /// Leaves out every number that a lost history may have handed out.
    pub fn begin(&mut self, generation: u16, has_forgotten: bool) {
        self.newest = Batch(if has_forgotten { FIRST_AFTER_FORGETTING } else { 0 }).in_generation(generation).0;
        self.void_all();
    }

    pub fn void_for_name(&mut self, name: &str) {
        let ticket = self.raise();
        self.oldest_to_create.insert(hash(name), ticket);
    }

    pub fn honours_for_name(&self, ticket: u64, name: &str) -> bool {
        self.honours(ticket, self.oldest_to_create.get(&hash(name)).copied().unwrap_or_default())
    }

    /// Whether `ticket` is valid for an action that accepts none before `oldest`. A ticket that has not been handed out
    /// yet comes from another cluster.
    pub fn honours(&self, ticket: u64, oldest: u64) -> bool {
        (self.oldest.max(oldest)..=self.newest).contains(&ticket)
    }
}

fn hash(name: &str) -> u8 {
    name.bytes().fold(0, |state, byte| mix(state ^ u64::from(byte))) as u8
}

impl ClusterState {
    /// Fails if a graph called `name` has been created, dropped, brought back or given a quota since `ticket` was handed out.
    pub fn check_ticket(&self, ticket: u64, name: &str) -> Result<(), VoidTicket> {
        let oldest = self.find(name).map_or(0, |measure| self.graph(measure).oldest_ticket);
        let is_honoured = self.tickets.honours(ticket, oldest) && self.tickets.honours_for_name(ticket, name);
        is_honoured.then_some(()).ok_or(VoidTicket(self.tickets.newest))
    }

    /// What is wrong with the ticket of `request`, whose graph exists.
    pub(crate) fn ticket_obstacle(&self, request: &Request) -> Option<Obstacle> {
        let is_honoured = match request.ticket? {
            Ticket::Held(ticket) => self.tickets.honours(ticket, self.graph(request.measure).oldest_ticket),
            Ticket::Lent(ticket) => self.tickets.honours(ticket, 0),
            Ticket::Renewal => false,
        };
        (!is_honoured).then_some(Obstacle::Void { ticket: self.tickets.newest })
    }

    /// Voids the tickets for the graph of `request`, and returns the refusal that names a new one.
    pub(crate) fn renew(&mut self, request: &Request) -> Obstacle {
        let ticket = self.tickets.raise();
        self.graph_mut(request.measure).oldest_ticket = ticket;
        Obstacle::Void { ticket }
    }
}
