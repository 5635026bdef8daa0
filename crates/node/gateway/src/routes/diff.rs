//! The pairs, or the claims, in which two results differ.

use std::sync::Arc;

use roundhouse_matching::{Summary, Table, digest_term};
use roundhouse_model::{Batch, fnv};
use roundhouse_protocol::Published;
use roundhouse_rounds::{Change, Key};

use super::matching::figures;
use super::naming::{NamedRow, Naming};
use super::offers::Offers;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::{Pages, Patience, Span};

/// What is compared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Subject {
    /// Rows `left,right`.
    Pairs,
    /// Rows `left,right,owner`.
    Claims,
}

impl Subject {
    /// The figure of a summary to which all rows add up.
    fn total(self, summary: Summary) -> u64 {
        if self == Self::Pairs { summary.matching_digest } else { summary.claimed }
    }

    fn term(self, Key { id: left, second: right, .. }: Key) -> u64 {
        if self == Self::Pairs { digest_term(left, right) } else { 1 }
    }
}

/// Which of the two results has a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Only {
    Older,
    Newer,
}

/// A pair or a claim that only one of two results has.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub only: Only,
    pub is_claim: bool,
    /// The last is a claim's owner, or a pair's weight if that is known.
    pub fields: [u64; 3],
    /// Whether it only counts for the total.
    pub is_hidden: bool,
}

impl Row {
    pub fn new(only: Only, fields: &[u64]) -> Self {
        let owner = fields.get(2).copied();
        Self { only, is_claim: owner.is_some(), fields: [fields[0], fields[1], owner.unwrap_or(0)], is_hidden: false }
    }
}

/// The differences that are still to come.
pub(super) struct Diff {
    subject: Subject,
    /// If given, the claims of other owners count for the total, but are not handed out.
    owner: Option<u64>,
    pages: Pages,
    is_finished: bool,
    /// What they must add to the [total](Subject::total). Checking it means that no fault of a cell's disk, and no bug,
    /// can end a wrong stream as if it were whole.
    total_owed: u64,
    /// If the graph has text ids.
    naming: Option<Box<Naming>>,
    offers: Option<Box<Offers>>,
}

impl Diff {
    /// What leads from `older`, or from no rows at all, to `newer`.
    pub fn between(
        gateway: &Arc<Gateway>,
        graph: &Arc<Graph>,
        subject: Subject,
        older: Option<&Published>,
        newer: &Published,
    ) -> Result<Self, Error> {
        let (before, after) = (older.map(figures).transpose()?.unwrap_or_default(), figures(newer)?);
        let total_owed = subject.total(after).wrapping_sub(subject.total(before));
        let since = older.map_or(Batch(0), |older| older.batch);
        let table = if subject == Subject::Pairs { Table::PairsByLeft } else { Table::Claims };
        let may_differ = subject == Subject::Pairs || before.claimed > 0 || after.claimed > 0;
        let since = if may_differ { since } else { newer.batch };
        let span = Span { table: table as u8, since, batch: newer.batch, is_named: graph.has_text_ids() };
        let naming = span.is_named.then(|| Box::new(Naming::new(gateway, graph, subject, span)));
        let pages = Pages::start(graph.clone(), gateway.backlogs.clone(), span);
        Ok(Self { subject, owner: None, pages, is_finished: false, total_owed, naming, offers: None })
    }

    /// Leaves out all claims but those of `owner`, if there is one.
    pub fn owned_by(self, owner: Option<u64>) -> Self {
        Self { owner, ..self }
    }

    /// Makes a selection from a whole matching, or from all claims.
    pub fn selecting(self, offers: Offers) -> Self {
        Self {
            offers: (offers.has_weights || offers.hides_claims || offers.are_timed.is_some()).then(|| Box::new(offers)),
            ..self
        }
    }

    /// See [`Pages::be_frugal`].
    pub fn be_frugal(&self) {
        self.pages.be_frugal();
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Whether its rows are to be fetched by [`Diff::fetch_named`].
    pub fn has_names(&self) -> bool {
        self.naming.is_some()
    }

    /// Hands the next rows to `sink`. After an error they must not be sent. It cannot check a digest that goes by names.
    pub async fn fetch(&mut self, patience: Patience, mut sink: impl FnMut(Only, &[u64])) -> Result<(), Error> {
        let width = if self.subject == Subject::Pairs { 2 } else { 3 };
        if self.offers.is_none() {
            return self.fetch_all(patience, |only, fields| sink(only, &fields[..width])).await;
        }
        let rows = Box::pin(self.fetch_rows(patience)).await?;
        rows.iter().filter(|row| !row.is_hidden).for_each(|row| sink(row.only, &row.fields[..width]));
        Ok(())
    }

    /// The same with the weights of pairs, and with those that are hidden.
    async fn fetch_rows(&mut self, patience: Patience) -> Result<Vec<Row>, Error> {
        let (mut rows, is_claim) = (Vec::new(), self.subject == Subject::Claims);
        // Until it has a turn, the page waits where it is counted. And a turn is not held while a cell is out of reach.
        let _turn = match self.offers.as_ref().filter(|offers| offers.hides_claims) {
            Some(offers) => {
                self.pages.arrival(patience).await?;
                offers.gateway.claims.pages.clone().acquire_owned().await.ok()
            }
            None => None,
        };
        self.fetch_all(patience, |only, fields| rows.push(Row { only, is_claim, fields, is_hidden: false })).await?;
        if let Some(offers) = &self.offers {
            Box::pin(offers.hide(&mut rows)).await?;
        }
        Ok(rows)
    }

    async fn fetch_all(&mut self, patience: Patience, mut sink: impl FnMut(Only, [u64; 3])) -> Result<(), Error> {
        let mut hand_out = |only, key: Key, value| {
            if self.owner.is_none_or(|owner| owner == value) {
                sink(only, [key.id, key.second, value]);
            }
        };
        let taken = self.pages.take(patience, |Change { key, old, new }| {
            // A pair that has stayed, with another weight, is the same row.
            if self.subject == Subject::Pairs && old.is_some() && new.is_some() {
                return;
            }
            if let Some(value) = old {
                hand_out(Only::Older, key, value);
                self.total_owed = self.total_owed.wrapping_add(self.subject.term(key));
            }
            if let Some(value) = new {
                hand_out(Only::Newer, key, value);
                self.total_owed = self.total_owed.wrapping_sub(self.subject.term(key));
            }
        });
        self.is_finished = taken.await?;
        if self.naming.is_some() && self.subject == Subject::Pairs { Ok(()) } else { self.check() }
    }

    /// What `write` makes of the next rows of a graph with text ids.
    pub async fn fetch_named(
        &mut self,
        patience: Patience,
        write: impl FnOnce(&[NamedRow]) -> Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        self.naming.as_mut().expect("it has names").prepare().await?;
        let (mut rows, mut total_owed) = (Vec::new(), self.total_owed);
        if !self.naming.as_ref().is_some_and(|naming| naming.is_revisiting()) {
            rows = self.fetch_rows(patience).await?;
        }
        let naming = self.naming.as_mut().expect("it has names");
        let add = |row: &NamedRow| {
            let [left, right] = row.ends.each_ref().map(|id| fnv(id.text().as_bytes()));
            total_owed =
                [u64::wrapping_add, u64::wrapping_sub][row.only as usize](total_owed, digest_term(left, right));
        };
        let (text, is_finished) = naming.write(rows, self.is_finished, self.owner, patience, add, write).await?;
        self.is_finished = is_finished;
        if self.subject == Subject::Pairs {
            self.total_owed = total_owed;
        }
        self.check().map(|()| text)
    }

    fn check(&self) -> Result<(), Error> {
        if self.is_finished && self.total_owed != 0 {
            tracing::error!("the cells' pairs do not add up to the published summary");
            return Err(Error::unavailable("the pairs within reach do not add up to the published summary"));
        }
        Ok(())
    }

    /// The next rows as lines, each after the first mark if it is the older result's, else the second.
    pub async fn fetch_lines(&mut self, patience: Patience, marks: [&str; 2]) -> Result<Vec<u8>, Error> {
        let (mut text, weigher) = (Vec::new(), self.offers.as_ref().map(|it| it.weigher()).unwrap_or_default());
        if self.has_names() {
            let write = |rows: &[NamedRow]| {
                for row in rows {
                    row.push_line(&mut text, marks);
                    weigher.add(&mut text, row.weight);
                }
                text
            };
            return Box::pin(self.fetch_named(patience, write)).await;
        }
        if self.offers.is_some() {
            for row in Box::pin(self.fetch_rows(patience)).await?.iter().filter(|row| !row.is_hidden) {
                push_line(&mut text, marks[row.only as usize], &row.fields[..2 + usize::from(row.is_claim)]);
                weigher.add(&mut text, row.fields[2]);
            }
            return Ok(text);
        }
        self.fetch(patience, |only, row| push_line(&mut text, marks[only as usize], row)).await.map(|()| text)
    }
}

/// Adds `row` to `text`, after `mark`.
fn push_line(text: &mut Vec<u8>, mark: &str, row: &[u64]) {
    text.extend_from_slice(mark.as_bytes());
    for (place, &number) in row.iter().enumerate() {
        text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        text.push(if place + 1 < row.len() { b',' } else { b'\n' });
    }
}
