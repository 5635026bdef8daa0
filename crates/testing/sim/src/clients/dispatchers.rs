//! What a dispatcher asks for. A [`Producer`](super::Producer) numbers and repeats its requests.

use std::collections::BTreeMap;

use roundhouse_model::{Op, Update};

use super::{Load, Shared};
use crate::{Answer, Request};

/// Claims pairs, mostly the same few as all the others do, and releases or delivers them later.
#[derive(Default)]
pub(super) struct Dispatcher {
    /// The claims that it was granted and has not ended itself. Others may have deleted their edges.
    held: Vec<Update>,
}

impl Dispatcher {
    /// One update, or with ticks often a list of claims, most of which are in small groups.
    pub(super) fn next_request(&mut self, owner: u64, load: Load, shared: &mut Shared) -> Vec<Update> {
        let first = self.next_update(owner, load, shared);
        match (first.op, load.ttl_ms_max) {
            _ if !load.has_ticks || shared.rng.u8(..3) == 0 => return vec![first],
            (Op::Release, Some(ms_max)) => {
                return vec![Update::decline(first.src, first.dst, owner, shared.rng.u32(1..=ms_max))];
            }
            (op, _) if !op.is_claim() => return vec![first],
            _ => {}
        }
        let (mut updates, mut firsts, mut member_count) = (Vec::new(), BTreeMap::new(), 0);
        let held = self.held.clone();
        let more = Vec::from_iter((0..shared.rng.u8(..8)).map(|_| self.next_update(owner, load, shared)));
        // The releases among those are not sent.
        self.held = held;
        for claim in [first].into_iter().chain(more).filter(|update| update.op.is_claim()) {
            match shared.rng.u64(..4) {
                0 => updates.push(claim),
                group => {
                    member_count += 1;
                    updates.extend(claim.in_group(member_count - *firsts.entry(group).or_insert(member_count), group));
                }
            }
        }
        updates
    }

    /// With durations, most claims are offers, and some of those are confirmed or extended, in time or too late.
    fn next_update(&mut self, owner: u64, load: Load, shared: &mut Shared) -> Update {
        let Some(ttl_ms_max) = load.ttl_ms_max else { return self.next_plain_update(owner, load, shared) };
        let (update, odds_of_duration) = match self.held.last().filter(|_| shared.rng.bool()) {
            Some(held) if shared.rng.u8(..5) == 0 => (Update::claim(held.src, held.dst, owner), 2),
            Some(held) => (Update::renew(held.src, held.dst, owner), 2),
            None => (self.next_plain_update(owner, load, shared), 4),
        };
        let has_duration = update.op.is_claim() && shared.rng.u8(..5) < odds_of_duration;
        if has_duration { update.lasting(shared.rng.u32(1..=ttl_ms_max)) } else { update }
    }

    fn next_plain_update(&mut self, owner: u64, load: Load, shared: &mut Shared) -> Update {
        let Shared { rng, pairs, .. } = shared;
        if rng.usize(..self.held.len() + 6) >= 6 {
            let Update { src: left, dst: right, .. } = self.held.swap_remove(rng.usize(..self.held.len()));
            return match rng.u8(..4) {
                0 => Update::on_vertex(Op::DeleteLeft, left),
                _ => Update::release(left, right, owner),
            };
        }
        let mut published = || rng.choice(pairs.iter().take(8)).copied();
        let (one, other) = (published(), published());
        match (rng.u8(..10), one.zip(other)) {
            (0..5, Some(((left, right), _))) => Update::claim(left, right, owner),
            (5, Some(((left, _), (_, right)))) => Update::claim(left, right, owner),
            // Most likely another's, so that nothing must come of it.
            (6, Some(((left, right), _))) => Update::release(left, right, owner),
            _ => Update::claim(load.vertex(rng), load.vertex(rng), owner),
        }
    }

    pub(super) fn hear(&mut self, request: &Request, answer: &Answer) {
        let Some((_, outcomes)) = answer.outcomes() else { return };
        for ((claim, _), outcome) in request.claims().zip(outcomes) {
            if outcome.granted && !self.held.iter().any(|held| (held.src, held.dst) == (claim.src, claim.dst)) {
                self.held.push(claim);
            }
        }
    }
}
