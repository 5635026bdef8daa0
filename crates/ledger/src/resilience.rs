//! Whether results would go on if one more worker were lost.

use std::cmp::Reverse;

use roundhouse_model::NodeId;

use crate::seats::Member;
use crate::{Duty, Ledger, Task};

impl Ledger {
    /// Why the cluster could not do without some node that `is_up`, if that is so of any.
    pub fn single_point_of_failure(&self, is_up: impl Fn(NodeId) -> bool) -> Option<String> {
        let claims = self.claims();
        let free_bytes = |member: &Member| member.room_bytes().checked_sub(claims.on(member));
        let workers = self.seats.members.iter().filter(|&(&node, _)| is_up(node) && self.seats.is_worker(node));
        let mut workers = Vec::from_iter(workers.map(|(&node, member)| (free_bytes(member), node, member)));
        workers.sort_by_key(|&(bytes, node, _)| (Reverse(bytes), node));
        workers.iter().find_map(|&(_, lost, member)| {
            let is_sole = |duty: &Duty| self.seats.holders(*duty).iter().all(|&node| node == lost || !is_up(node));
            let (kept, mut run): (Vec<_>, Vec<_>) =
                member.duties.iter().copied().filter(is_sole).partition(|duty| duty.task == Task::Keep);
            if let Some(duty) = kept.iter().find(|duty| self.board().measures[&duty.measure].has_checkpoint()) {
                return Some(format!("node {lost} has the last copy of a checkpoint of {}", self.name(duty.measure)));
            }
            // The largest cell goes first, each to the node with the most room. So no more nodes matter than there are cells.
            run.sort_by_key(|duty| Reverse((duty.task == Task::Run, claims.of(duty.measure))));
            let others = workers.iter().filter(|&&(_, node, _)| node != lost).take(run.len());
            let mut others = Vec::from_iter(others.map(|&(bytes, _, member)| (bytes, member.clone())));
            let homeless = run.into_iter().find(|&duty| {
                others.iter_mut().max_by_key(|(bytes, _)| *bytes).is_none_or(|(bytes, other)| {
                    other.give(duty);
                    *bytes = free_bytes(other);
                    bytes.is_none()
                })
            })?;
            Some(format!(
                "without node {lost}, results of {} would stop, as no other worker has room for its part: add nodes or memory",
                self.name(homeless.measure)
            ))
        })
    }
}
