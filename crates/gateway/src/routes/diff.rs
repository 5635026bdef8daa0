//! The pairs in which two results differ.

use roundhouse_matching::{Table, digest_term};
use roundhouse_model::Batch;
use roundhouse_plan::MATCHING;
use roundhouse_protocol::Published;
use roundhouse_rounds::{Key, Measure};

use super::matching::figures;
use crate::Gateway;
use crate::error::Error;
use crate::read::{Pages, Patience, Span};

/// Which of the two results has a pair.
#[derive(Clone, Copy)]
pub(super) enum Only {
    Older,
    Newer,
}

/// The differences that are still to come.
pub(super) struct Diff {
    pages: Pages,
    is_finished: bool,
    /// What they must add to the matching's digest. Checking it means that no fault of a cell's disk, and no bug, can
    /// end a wrong stream as if it were whole.
    digest_owed: u64,
}

impl Diff {
    /// What leads from `older`, or from no pairs at all, to `newer`.
    pub fn between(gateway: &Gateway, older: Option<&Published>, newer: &Published) -> Result<Self, Error> {
        let before = older.map(figures).transpose()?.unwrap_or_default();
        let digest_owed = figures(newer)?.matching_digest.wrapping_sub(before.matching_digest);
        let since = older.map_or(Batch(0), |older| older.batch);
        let span = Span { measure: MATCHING, table: Table::PairsByLeft as u8, since, batch: newer.batch };
        let (pager, cells) = (gateway.compat.pager.clone(), gateway.matching.setup().grid.cells());
        Ok(Self { pages: Pages::start(pager, gateway.backlogs.clone(), span, cells), is_finished: false, digest_owed })
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Hands the next pairs to `sink`. After an error they must not be sent.
    pub async fn fetch(&mut self, patience: Patience, mut sink: impl FnMut(Only, u64, u64)) -> Result<(), Error> {
        let taken = self.pages.take(patience, |change| {
            let Key { id: left, second: right, .. } = change.key;
            match (change.old, change.new) {
                (Some(_), None) => {
                    sink(Only::Older, left, right);
                    self.digest_owed = self.digest_owed.wrapping_add(digest_term(left, right));
                }
                (None, Some(_)) => {
                    sink(Only::Newer, left, right);
                    self.digest_owed = self.digest_owed.wrapping_sub(digest_term(left, right));
                }
                // The pair has stayed, with another weight.
                _ => {}
            }
        });
        self.is_finished = taken.await?;
        if self.is_finished && self.digest_owed != 0 {
            tracing::error!("the cells' pairs do not add up to the published digest");
            return Err(Error::unavailable("the pairs within reach do not add up to the published digest"));
        }
        Ok(())
    }

    /// The next pairs as lines `left,right`, each after the first mark if it is the older result's, else the second.
    pub async fn fetch_lines(&mut self, patience: Patience, marks: [&str; 2]) -> Result<Vec<u8>, Error> {
        let (mut text, mut digits) = (Vec::new(), itoa::Buffer::new());
        let push_line = |only, left, right| {
            text.extend_from_slice(marks[only as usize].as_bytes());
            text.extend_from_slice(digits.format(left).as_bytes());
            text.push(b',');
            text.extend_from_slice(digits.format(right).as_bytes());
            text.push(b'\n');
        };
        self.fetch(patience, push_line).await.map(|()| text)
    }
}
