//! A solver in a flood. All its loads are free, and it knows its carriers only by hashes.

use super::number;
use crate::budget::Quotas;
use crate::flow::{self, CARRIER_BYTES, Limits, NONE, Offer, Problem};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{Candidate, TAKEN, candidates};
use crate::solver::Aim;
use crate::store::{Ids, Slot, Store, Sum};
use crate::weight::Weight;
use crate::word::Word;

/// What a solver in a column of so many `rows` needs for a load with one carrier, and for an edge.
///
/// It is one of the senders too, and they keep a slot for each.
pub fn charges<W: Weight>(rows: usize) -> [usize; 2] {
    let own_bytes = [flow::LOAD_BYTES + CARRIER_BYTES, Candidate::<W>::BYTES + Offer::<W>::BYTES];
    own_bytes.map(|bytes| bytes + size_of::<Slot>().div_ceil(rows))
}

/// How many solvers a column needs if each of its cells brings so many `loads`, with three edges each.
pub fn solver_count<W: Weight>(loads: u64, rows: usize, quotas: Quotas) -> u8 {
    let [load_bytes, edge_bytes] = charges::<W>(rows);
    let wanted_bytes = loads as usize * rows * (load_bytes + 3 * edge_bytes);
    wanted_bytes.div_ceil(quotas.flood_solver_bytes).clamp(1, rows) as u8
}

/// Solves what the column has sent, and answers. Returns the new pairs, without their digest, and how many loads came.
pub fn solve<W: Weight>(store: &Store<W>, most_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> (Sum, u64) {
    let rows = store.layout.grid.rows as Position;
    let all = || inbox.read(Side::Right, candidates::<W>());
    let is_first = |candidate: &Candidate<W>| candidate.spare < 0;
    let (load_count, edge_count) = (all().filter(is_first).count(), all().count());
    let [load_bytes, edge_bytes] = charges::<W>(rows.into());
    let used_bytes = load_count * load_bytes + edge_count * edge_bytes;
    let carriers_max = load_count + most_bytes.saturating_sub(used_bytes) / CARRIER_BYTES;
    // These take less than the flow's carriers, and are gone before its loads are made.
    let (mut carriers, mut spares) = (Ids::default(), Vec::<i16>::with_capacity(carriers_max.min(edge_count)));
    let mut carrier_of = |candidate: Candidate<W>| {
        let key = number(candidate.carrier);
        let carrier = carriers.find(key).or_else(|| (spares.len() < carriers_max).then(|| carriers.push(key)))?;
        // Two carriers with the same hash count as one with the fewer places, so neither can be given too many.
        match spares.get_mut(carrier as usize) {
            Some(spare) => *spare = candidate.spare.abs().min(*spare),
            None => spares.push(candidate.spare.abs()),
        }
        Some(carrier)
    };
    // If there is no room for all carriers, each load still gets its best. Offers to the others are made worthless.
    all().filter(is_first).for_each(|candidate| _ = carrier_of(candidate));
    let mut problem = Problem { starts: Vec::with_capacity(load_count + 1), offers: Vec::with_capacity(edge_count) };
    all().for_each(|candidate| {
        problem.starts.extend(is_first(&candidate).then_some(problem.offers.len() as u32));
        problem.offers.push(match carrier_of(candidate) {
            Some(carrier) => Offer::new(carrier, candidate.weight, candidate.cost, false),
            None => Offer::new(0, candidate.weight, 0, true),
        });
    });
    problem.starts.push(edge_count as u32);
    drop(carriers);

    // The prices have nearly solved it already. Eight times the work gains a thousandth.
    let limits = Limits { looks: 2, search_bytes: most_bytes / 64 };
    let factor =
        |cost, is_worthless| if is_worthless { 0 } else { Aim::Prospects.factor(cost, false, store.temperature) };
    let taken = problem.solve(spares.into_iter().map(|spare| spare as u32), 0..load_count as u32, factor, limits);
    let (mut pairs, mut answers) = (Sum::default(), taken.iter().zip(&problem.starts));
    for row in 0..rows {
        let count = inbox.from(Side::Right, row, candidates::<W>()).filter(is_first).count();
        for (&at, start) in answers.by_ref().take(count) {
            problem.offers.get(at as usize).inspect(|offer| pairs.note(offer.weight(), 0, true));
            outbox.send(Side::Right, row, TAKEN, if at == NONE { u8::MAX } else { (at - start) as u8 });
        }
    }
    (pairs, load_count as u64)
}
