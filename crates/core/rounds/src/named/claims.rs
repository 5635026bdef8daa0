//! Claims wait for the end of a job's updates, as they are judged after them all.
//!
//! A claim reaches its edge's row and its column. Each of those cells finds the true id of the end that is in its own line, and all of a
//! line find the same. Of the other end it needs only the line, which an alias shares.

use roundhouse_model::Update;

use super::table::Table;

/// A claim's end, as its line has heard of it.
pub(super) enum End {
    Known(u64),
    /// It may yet be admitted in the same job.
    Unknown(Box<[u8]>),
}

#[derive(Default)]
pub(super) struct HeldClaims(Vec<(Update, [End; 2])>);

impl HeldClaims {
    pub fn hold(&mut self, claim: Update, ends: [End; 2]) {
        // Doubling the list would take more than a cell is charged for it.
        if self.0.len() == self.0.capacity() {
            self.0.reserve_exact(self.0.len() / 4 + 4);
        }
        self.0.push((claim, ends));
    }

    /// The claims with their true ids. An unknown vertex gets one that none has.
    pub fn release(&mut self, tables: &[Table; 2]) -> Vec<Update> {
        let with_ids = |(claim, ends): (Update, [End; 2])| {
            let [src, dst] = [(0, claim.src), (1, claim.dst)].map(|(at, given)| match &ends[at] {
                End::Known(id) => *id,
                End::Unknown(text) => tables[at].find(text, given).unwrap_or_else(|| tables[at].vacancy_for(text)),
            });
            Update { src, dst, ..claim }
        };
        std::mem::take(&mut self.0).into_iter().map(with_ids).collect()
    }
}
