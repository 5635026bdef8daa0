//! Claims wait for the end of a job's updates, as they are judged after them all.
//!
//! Several cells hear of a claim, and only that of its edge has the names of both its ends. So that one finds their ids,
//! and tells the others if they are not the ones that the claim came with. No other cell hears of a renewal.

use std::collections::BTreeMap;

use roundhouse_model::{CellId, Op, Update};

use super::Named;
use super::table::Table;

/// A claim's end, as its cell has heard of it.
pub(super) enum End {
    Known(u64),
    /// It may yet be admitted in the same job.
    Unknown(Box<[u8]>),
}

#[derive(Default)]
pub(super) struct HeldClaims {
    /// As they came.
    all: Vec<Update>,
    /// The place there of each that is on this cell's edges, and its ends.
    own: Vec<(usize, [End; 2])>,
}

impl HeldClaims {
    pub fn hold(&mut self, claim: Update, own_ends: Option<[End; 2]>) {
        self.own.extend(own_ends.map(|ends| (self.all.len(), ends)));
        self.all.push(claim);
    }

    /// The true ids of this cell's own claims, or nothing if they came with those. An unknown vertex gets one that none has.
    ///
    /// Renewals are corrected here and left out, as the other cells match these ids to the claims that they have heard of.
    pub fn corrections(&mut self, tables: &[Table; 2]) -> Vec<[u64; 2]> {
        let (mut all_ids, mut is_needed) = (Vec::new(), false);
        for (place, ends) in std::mem::take(&mut self.own) {
            let given = [self.all[place].src, self.all[place].dst];
            let ids = [0, 1].map(|at| match &ends[at] {
                End::Known(id) => *id,
                End::Unknown(text) => tables[at].find(text, given[at]).unwrap_or_else(|| tables[at].vacancy_for(text)),
            });
            let claim = &mut self.all[place];
            if claim.op == Op::Renew {
                [claim.src, claim.dst] = ids;
            } else {
                is_needed |= ids != given;
                all_ids.push(ids);
            }
        }
        if is_needed { all_ids } else { Vec::new() }
    }

    /// The claims, after the `corrections` of the cells of their edges.
    pub fn release<'a>(
        &mut self,
        measure: &Named,
        corrections: impl Iterator<Item = (CellId, &'a [[u64; 2]])>,
    ) -> Vec<Update> {
        let mut corrections = BTreeMap::from_iter(corrections.filter(|(_, ids)| !ids.is_empty()));
        let mut claims = std::mem::take(&mut self.all);
        for claim in claims.iter_mut().filter(|claim| claim.op != Op::Renew) {
            let ids = corrections.get_mut(&measure.cell_of(claim.src, claim.dst)).and_then(|ids| ids.split_off_first());
            [claim.src, claim.dst] = ids.copied().unwrap_or([claim.src, claim.dst]);
        }
        claims
    }
}
