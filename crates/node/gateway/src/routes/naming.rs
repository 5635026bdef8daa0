//! Giving the rows of a stream their text ids.
//!
//! The cells list the changes between two results by number. That is the change by name too, unless a number has passed
//! from one name to another in between, or a name from one number to another. It takes names whose FNV-1a collides, and
//! results that are not neighbours. The stream then leaves out the rows of those vertices, and *revisits* them: it goes through
//! both whole results, and looks each such row up by name in the other.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use roundhouse_matching::Side;
use roundhouse_model::{Batch, PLACING_BITS, mix};
use roundhouse_rounds::{Change, Key, NAME_TABLES, may_hide_a_change};
use tokio::time::Instant;

use super::diff::{Only, Row, Subject};
use super::partners::first_entry;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{Holder, NamePins, Pages, Patience, Span};

/// A stream of a whole result that has taken this long has the cells keep its names.
pub(super) const PIN_AFTER: Duration = Duration::from_secs(10);
const DOUBTED_WORDS: usize = 512;

/// A [`Row`] as clients see it.
pub(super) struct NamedRow {
    pub only: Only,
    pub ends: [Id; 2],
    pub owner: Option<u64>,
    /// That of a pair in a whole matching.
    pub weight: u64,
    is_hidden: bool,
}

impl NamedRow {
    /// Names `rows`, of which each is in the first of `batches` or in the second.
    pub async fn of_all(
        gateway: &Gateway,
        graph: &Graph,
        rows: &[Row],
        batches: [Batch; 2],
        (patience, pins): (Patience, Option<&NamePins>),
    ) -> Result<Vec<Self>, Error> {
        let of_result = |only: Only| async move {
            let names = gateway.names.at(graph, batches[only as usize], patience).pinning(pins);
            let own = || rows.iter().filter(move |row| row.only == only);
            let [lefts, rights] = [0, 1].map(|at| Vec::from_iter(own().map(|row| row.fields[at])));
            let (lefts, rights) = try_join(names.ids(Side::Left, &lefts), names.ids(Side::Right, &rights)).await?;
            let row = |(row, ends): (&Row, (Id, Id))| Self {
                only,
                ends: ends.into(),
                owner: row.is_claim.then_some(row.fields[2]),
                weight: row.fields[2],
                is_hidden: row.is_hidden,
            };
            Ok::<_, Error>(Vec::from_iter(own().zip(lefts.into_iter().zip(rights)).map(row)))
        };
        let (mut older, newer) = try_join(of_result(Only::Older), of_result(Only::Newer)).await?;
        older.extend(newer);
        Ok(older)
    }

    /// Adds it to `text`, after the first mark if it is the older result's, else the second.
    pub fn push_line(&self, text: &mut Vec<u8>, marks: [&str; 2]) {
        text.extend_from_slice(marks[self.only as usize].as_bytes());
        for id in self.ends.iter().chain(&self.owner.map(Id::Number)) {
            id.push_csv(text);
            text.push(b',');
        }
        *text.last_mut().expect("it has ends") = b'\n';
    }
}

/// What a stream keeps for this.
pub(super) struct Naming {
    gateway: Arc<Gateway>,
    graph: Arc<Graph>,
    subject: Subject,
    span: Span,
    began: Instant,
    pins: NamePins,
    /// Once they have been sought: a Bloom filter of the vertices that are to be revisited, which is empty if there are none.
    doubted: Option<Vec<u64>>,
    /// The whole result that it is going through.
    revisited: Option<(Only, Pages)>,
}

impl Naming {
    pub fn new(gateway: &Arc<Gateway>, graph: &Arc<Graph>, subject: Subject, span: Span) -> Self {
        let (gateway, graph, pins) = (gateway.clone(), graph.clone(), NamePins::new(graph.clone()));
        Self { gateway, graph, subject, span, began: Instant::now(), pins, doubted: None, revisited: None }
    }

    fn pages(&self, span: Span) -> Pages {
        Pages::start(self.graph.clone(), self.gateway.backlogs.clone(), span)
    }

    fn batches(&self) -> [Batch; 2] {
        [self.span.since, self.span.batch]
    }

    /// Finds the vertices that are to be revisited, the first time.
    pub async fn prepare(&mut self) -> Result<(), Error> {
        let (Span { since, batch, .. }, mut doubted) = (self.span, Vec::new());
        if self.doubted.is_some() {
            return Ok(());
        }
        // A name keeps its number until a result lacks it.
        let has_gap = since > Batch(0)
            && since < batch
            && self.graph.results.after(since).await.is_none_or(|it| it.batch < batch);
        for table in NAME_TABLES.into_iter().filter(|_| has_gap) {
            let mut pages = self.pages(Span { table, is_named: false, ..self.span });
            let mut note = |change: Change| {
                if may_hide_a_change(change) {
                    let (word, bit) = place_of(change.key.id);
                    doubted.resize(DOUBTED_WORDS, 0);
                    doubted[word] |= bit;
                }
            };
            while !pages.take(Patience::LONG, &mut note).await? {}
        }
        self.doubted = Some(doubted);
        Ok(())
    }

    fn is_doubted(&self, row: &Row) -> bool {
        let doubted = self.doubted.as_deref().unwrap_or_default();
        row.fields[..2]
            .iter()
            .map(|&id| place_of(id))
            .any(|(word, bit)| doubted.get(word).is_some_and(|it| it & bit != 0))
    }

    /// Whether the changes by number have all been handed to [`Naming::write`], and it now finds rows of its own.
    pub fn is_revisiting(&self) -> bool {
        self.revisited.is_some()
    }

    /// What `write` makes of `rows`, and whether the stream ends with that. It shows `count` each row that is sent.
    pub async fn write(
        &mut self,
        mut rows: Vec<Row>,
        are_last: bool,
        owner: Option<u64>,
        patience: Patience,
        count: impl FnMut(&NamedRow),
        write: impl FnOnce(&[NamedRow]) -> Vec<u8>,
    ) -> Result<(Vec<u8>, bool), Error> {
        let (is_revisiting, width) = (self.is_revisiting(), if self.subject == Subject::Pairs { 2 } else { 3 });
        let next = match &mut self.revisited {
            Some((only, pages)) => {
                let keep = |Change { key, new, .. }| {
                    let value = new.filter(|&value| owner.is_none_or(|owner| owner == value));
                    rows.extend(value.map(|value| Row::new(*only, &[key.id, key.second, value][..width])));
                };
                pages.take(patience, keep).await?.then_some((*only == Only::Older).then_some(Only::Newer))
            }
            None => are_last.then_some(self.doubted.as_ref().filter(|it| !it.is_empty()).map(|_| Only::Older)),
        };
        if let Some(next) = next {
            let whole = |only: Only| Span { since: Batch(0), batch: self.batches()[only as usize], ..self.span };
            self.revisited = next.map(|only| (only, self.pages(whole(only))));
        }
        rows.retain(|row| self.is_doubted(row) == is_revisiting);
        let _turn = self.gateway.names.turn(Holder::Stream, 2 * rows.len()).await?;
        self.pins.follow_moves(self.span.batch);
        let pins = (self.span.since == Batch(0) && self.began.elapsed() > PIN_AFTER).then_some(&self.pins);
        let mut named = NamedRow::of_all(&self.gateway, &self.graph, &rows, self.batches(), (patience, pins)).await?;
        if is_revisiting {
            for row in std::mem::take(&mut named) {
                if !self.is_in_both(&row, patience).await? {
                    named.push(row);
                }
            }
        }
        named.iter().for_each(count);
        named.retain(|row| !row.is_hidden);
        Ok((write(&named), next == Some(None)))
    }

    async fn is_in_both(
        &self,
        NamedRow { only, ends, owner, .. }: &NamedRow,
        patience: Patience,
    ) -> Result<bool, Error> {
        let batch = self.batches()[1 - *only as usize];
        let names = self.gateway.names.at(&self.graph, batch, patience);
        let (Some(left), Some(right)) =
            try_join(names.number(Side::Left, &ends[0]), names.number(Side::Right, &ends[1])).await?
        else {
            return Ok(false);
        };
        let found = first_entry(&self.gateway, &self.graph, batch, Key::first(self.span.table, left), patience).await?;
        Ok(found.is_some_and(|(partner, value)| partner == right && owner.is_none_or(|owner| owner == value)))
    }
}

/// The word and the bit of the filter that stand for `id`, and for all that it may collide with.
fn place_of(id: u64) -> (usize, u64) {
    let hash = mix(id & PLACING_BITS);
    (hash as usize % DOUBTED_WORDS, 1 << (hash >> 58))
}
