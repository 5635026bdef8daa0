//! Claims that provoke the two rare outcomes.
//!
//! `contended` needs a chain within one batch: a claim that stands behind another, which itself loses to a third. And
//! `not_held` is a dispatcher's first news only if it asks again after the batch of its claim has expired.

use std::thread;
use std::time::Duration;

use super::workload::{BLOCK, blocks};
use super::{Caller, Shared};
use crate::clients::vertex;
use crate::reference::{Claim, Line, Update};

pub const LOADS: u64 = 10 * BLOCK;
const RUSHERS: u64 = 10;
/// More than a block has loads, so that some are refused.
const SLEEPERS: u64 = 6;
/// The first sleeps so long, and each other a little longer.
const SLEEP_SECONDS: u64 = 72;

impl Shared {
    /// Many dispatchers claim in one block at the same moment, and then it is cleared. The first is left to the sleepers.
    pub(super) fn rush(&self, caller: &mut Caller) {
        let (session, graph) = (caller.session, &self.graph);
        let mut rushers = Vec::from_iter((0..RUSHERS).map(|_| Caller::new(session, &mut caller.rng)));
        thread::scope(|scope| {
            for owner in 0..SLEEPERS {
                let mut sleeper = Caller::new(session, &mut caller.rng);
                let claim = any_claim(&mut sleeper, 0, owner);
                scope.spawn(move || {
                    session.rest(Duration::from_millis(300 * owner));
                    sleeper.claim_unheard(graph, claim, Duration::from_secs(SLEEP_SECONDS + 4 * owner))
                });
            }
            while session.rest(Duration::from_millis(caller.rng.u64(..600))) {
                let first = caller.rng.u64(1..LOADS / BLOCK) * BLOCK;
                thread::scope(|scope| {
                    for (rusher, owner) in rushers.iter_mut().zip(0..) {
                        let claim = any_claim(rusher, first, owner / 2);
                        scope.spawn(move || rusher.claim(graph, claim));
                    }
                });
                let deletes = (first..first + BLOCK).map(|load| Line::Edges(Update::DeleteLeft(vertex(load))));
                let capacity = Line::Capacity(vertex(first), caller.rng.u32(1..3));
                self.write(caller, deletes.chain(blocks(first..first + BLOCK)).chain([capacity]).collect());
            }
        });
    }
}

fn any_claim(caller: &mut Caller, first: u64, owner: u64) -> Claim {
    let [left, right] = [(); 2].map(|()| vertex(first + caller.rng.u64(..BLOCK)));
    Claim { left, right, owner }
}
