//! Whether results would go on if one more worker were lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roundhouse_model::NodeId;

use crate::room::Claims;
use crate::seats::Member;
use crate::{Duty, Ledger, Task};

/// Only this many of the emptiest workers are tried, as every request is checked.
const HOSTS_MAX: usize = 8;

/// A worker, as it would be with some of another's duties.
#[derive(Clone, Copy)]
struct Host<'a> {
    node: NodeId,
    member: &'a Member,
    cells: u64,
    relays: u64,
    claimed_bytes: u64,
}

impl Host<'_> {
    fn with(mut self, duty: Duty, claims: &Claims) -> Self {
        match duty.task {
            Task::Run => {
                (self.cells, self.claimed_bytes) =
                    (self.cells + 1, self.claimed_bytes.saturating_add(claims.of(duty.measure)));
            }
            Task::Relay => self.relays += 1,
            Task::Keep => {}
        }
        self
    }

    /// Nothing if it is over its room.
    fn free_bytes(self) -> Option<u64> {
        self.member.budget.room_bytes(self.cells, self.relays).checked_sub(self.claimed_bytes)
    }
}

/// The workers that would take over from a lost one.
pub(crate) struct Hosts<'a> {
    ledger: &'a Ledger,
    claims: &'a Claims,
    emptiest: Vec<Host<'a>>,
}

impl<'a> Hosts<'a> {
    pub fn new(
        ledger: &'a Ledger,
        members: &'a BTreeMap<NodeId, Member>,
        claims: &'a Claims,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Self {
        let workers = members.iter().filter(|&(&node, _)| ledger.seats.is_worker(node) && is_up(node));
        let mut emptiest = Vec::from_iter(workers.map(|(&node, member)| {
            let empty = Host { node, member, cells: 0, relays: 0, claimed_bytes: 0 };
            member
                .duties
                .iter()
                .filter(|duty| ledger.goes_on_taking_room(duty))
                .fold(empty, |host, &duty| host.with(duty, claims))
        }));
        emptiest.sort_by_cached_key(|host| Reverse(host.free_bytes()));
        emptiest.truncate(HOSTS_MAX);
        Self { ledger, claims, emptiest }
    }

    /// One of the `duties` of the node `lost` that finds no room. The largest goes first, each to the host with the most.
    pub fn homeless(&self, lost: NodeId, duties: impl Iterator<Item = Duty>) -> Option<Duty> {
        let mut duties = Vec::from_iter(duties.filter(|duty| self.ledger.goes_on_taking_room(duty)));
        duties.sort_by_key(|duty| (duty.task, Reverse(self.claims.of(duty.measure))));
        let mut others =
            Vec::from_iter(self.emptiest.iter().copied().filter(|host| host.node != lost).take(duties.len()));
        duties.into_iter().find(|&duty| {
            others.iter_mut().max_by_key(|host| host.free_bytes()).is_none_or(|host| {
                *host = host.with(duty, self.claims);
                host.free_bytes().is_none()
            })
        })
    }
}

impl Ledger {
    /// That is not so for a dropped graph, or a layout that a graph is leaving. It is for a graph that is being created.
    fn goes_on_taking_room(&self, duty: &Duty) -> bool {
        duty.task != Task::Keep && (self.is_graph(duty.measure) || !self.has(duty.measure))
    }

    /// Why the cluster could not do without some node that `is_up`, if that is so of any.
    pub fn single_point_of_failure(&self, is_up: impl Fn(NodeId) -> bool) -> Option<String> {
        let claims = self.claims();
        let hosts = Hosts::new(self, &self.seats.members, &claims, &is_up);
        let mut workers = self.seats.members.iter().filter(|&(&node, _)| is_up(node) && self.seats.is_worker(node));
        workers.find_map(|(&lost, member)| {
            let is_sole = |duty: &Duty| self.seats.holders(*duty).iter().all(|&node| node == lost || !is_up(node));
            let (kept, run): (Vec<_>, Vec<_>) =
                member.duties.iter().copied().filter(is_sole).partition(|duty| duty.task == Task::Keep);
            if let Some(duty) = kept.iter().find(|duty| self.board().measures[&duty.measure].has_checkpoint()) {
                return Some(format!("node {lost} has the last copy of a checkpoint of {}", self.name(duty.measure)));
            }
            let homeless = hosts.homeless(lost, run.into_iter())?;
            Some(format!(
                "without node {lost}, results of {} would stop, as no other worker has room for its part: add nodes or memory",
                self.name(homeless.measure)
            ))
        })
    }
}
