//! Where a result leaves a place for a claim: a vertex's open edges, and why a load has no pair.
//!
//! A vertex's edges and its neighbours' capacities are in the cells of its line, and each neighbour's claims in the view of its own home.
//! So both questions go through all of the vertex's edges, and look up each neighbour.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_matching::Table;
use roundhouse_model::Batch;
use roundhouse_protocol::{CellEdges, Holding, Lookup, Published, ScanPage};
use roundhouse_rounds::{Key, Neighbour, Side};
use serde::Serialize;
use utoipa::ToSchema;

use super::matching::figures;
use super::partners::{first_entries, first_entry};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{EdgesOf, Holder, Patience};

/// So many vertices are looked up at a time. They share their calls.
const LOOKED_UP_AT_ONCE: usize = 128;

/// Why a left vertex has no pair: the first of these that is true.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Unpaired {
    /// Its inserts are ignored.
    Retired,
    /// It has no edges, but a block is running.
    Blocked,
    /// It has no edges.
    NoEdges,
    /// No neighbour has a place that is not claimed.
    AllClaimed,
    /// A neighbour has a place without a pair, so a later result may give it one.
    Pending,
    /// Its neighbours are worth more to other left vertices.
    Outbid,
}

/// The places of one result.
#[derive(Clone, Copy)]
pub(super) struct Places<'a> {
    gateway: &'a Gateway,
    graph: &'a Graph,
    batch: Batch,
    has_claims: bool,
}

/// What is done for each of some vertices.
#[derive(Clone, Copy)]
enum Question {
    IsUnclaimed,
    HasPlace,
    HasSparePlace,
}

impl<'a> Places<'a> {
    pub fn of(gateway: &'a Gateway, graph: &'a Graph, result: &Published) -> Result<Self, Error> {
        Ok(Self::at(gateway, graph, result.batch, figures(result)?.claimed > 0))
    }

    pub fn at(gateway: &'a Gateway, graph: &'a Graph, batch: Batch, has_claims: bool) -> Self {
        Self { gateway, graph, batch, has_claims }
    }

    /// Which of these left vertices have no claim.
    pub async fn are_unclaimed(self, lefts: Vec<u64>) -> Result<Vec<bool>, Error> {
        if !self.has_claims {
            return Ok(vec![true; lefts.len()]);
        }
        let _lookups = self.gateway.claims.place_lookups.turn_for(lefts.len()).await;
        let starts = lefts.into_iter().map(|left| Some(Key::first(Table::Claims as u8, left))).collect();
        let claims = first_entries(self.gateway, self.graph, self.batch, starts, Patience::USUAL).await?;
        Ok(claims.iter().map(Option::is_none).collect())
    }

    /// How many of the `degree` edges of a vertex could be claimed, and the first of those with the ids of their other ends.
    pub async fn open_edges(self, of: EdgesOf<'_>, degree: u64) -> Result<(u64, Vec<(Neighbour, Id)>), Error> {
        let (names, side) = (self.gateway.names.at(self.graph, self.batch, Patience::USUAL), of.side);
        let (limit, mut count, mut first) = (degree.min(of.limit.into()) as usize, 0, Vec::<(Neighbour, Id)>::new());
        let Some(number) = names.number(side, of.vertex).await?.filter(|_| degree > 0) else { return Ok((0, first)) };
        let of = EdgesOf { limit: limit as u16, ..of };
        let mut walk = self.gateway.edges.walk(self.graph, self.batch, of, [number, degree]).await?;
        let _turn = match self.graph.has_text_ids() {
            true => Some(self.gateway.names.turn(Holder::List, 2 * limit).await?),
            false => None,
        };
        let [near, far] = match side {
            Side::Left => [Question::IsUnclaimed, Question::HasPlace],
            Side::Right => [Question::HasPlace, Question::IsUnclaimed],
        };
        let mut is_open = None;
        while let pages = walk.next().await?
            && !pages.is_empty()
        {
            for page in pages.into_iter().filter(|page| !page.neighbours.is_empty()) {
                if is_open.is_none() {
                    let capacity = page.terms.last().and_then(|it| it.capacity).unwrap_or(1);
                    is_open = Some(self.answer(near, number, capacity).await?);
                }
                if is_open == Some(false) {
                    return Ok((0, first));
                }
                let open = self.those_that(far, &page).await?;
                count += open.len() as u64;
                // Equal weights go by the ids that clients know.
                for some in open.chunks(limit.max(LOOKED_UP_AT_ONCE)).filter(|_| limit > 0).collect::<Vec<_>>() {
                    if first.get(limit - 1).is_some_and(|(last, _)| last.weight > some[0].weight) {
                        break;
                    }
                    let numbers = Vec::from_iter(some.iter().map(|it| it.id));
                    let ids = names.ids(side.other(), &numbers).await?;
                    first.extend(some.iter().copied().zip(ids));
                    first.sort_by(|(a, one), (b, other)| (Reverse(a.weight), one).cmp(&(Reverse(b.weight), other)));
                    first.truncate(limit);
                }
            }
        }
        Ok((count, first))
    }

    /// Why a left vertex with so many edges has no pair, unless it has one or the cluster is yet to be upgraded.
    pub async fn why_unpaired(self, vertex: &Id, degree: u64) -> Result<Option<Unpaired>, Error> {
        let names = self.gateway.names.at(self.graph, self.batch, Patience::USUAL);
        // The cells of a new graph may not run yet.
        let is_new = self.batch <= self.graph.entry.created && degree == 0;
        let Some(number) = names.number(Side::Left, vertex).await?.filter(|_| !is_new) else {
            return Ok(Some(Unpaired::NoEdges));
        };
        let has_pair = degree > 0 && self.first(Table::PairsByLeft, number).await?.is_some();
        if has_pair {
            return Ok(None);
        }
        let of = EdgesOf { side: Side::Left, vertex, limit: 0, wants_terms: true };
        let mut walk = self.gateway.edges.walk(self.graph, self.batch, of, [number, degree]).await?;
        let mut reason = if degree == 0 { Unpaired::NoEdges } else { Unpaired::AllClaimed };
        while let pages = walk.next().await?
            && !pages.is_empty()
        {
            for page in pages {
                match page.bars {
                    [true, _] if degree == 0 => return Ok(Some(Unpaired::Retired)),
                    [_, true] if degree == 0 => reason = Unpaired::Blocked,
                    _ => {}
                }
                if !self.those_that(Question::HasSparePlace, &page).await?.is_empty() {
                    return Ok(Some(Unpaired::Pending));
                }
                if reason == Unpaired::AllClaimed && !self.those_that(Question::HasPlace, &page).await?.is_empty() {
                    reason = Unpaired::Outbid;
                }
            }
        }
        Ok(Some(reason))
    }

    /// The neighbours in a `page` for which the answer is yes.
    async fn those_that(self, question: Question, page: &CellEdges) -> Result<Vec<Neighbour>, Error> {
        let capacities = page.terms.iter().map(|it| it.capacity.unwrap_or(1));
        let vertices = Vec::from_iter(page.neighbours.iter().map(|it| it.id).zip(capacities));
        let answers = stream::iter(vertices).map(move |(id, capacity)| self.answer(question, id, capacity));
        let answers: Vec<bool> = answers.buffered(LOOKED_UP_AT_ONCE).try_collect().await?;
        Ok(page.neighbours.iter().zip(answers).filter(|&(_, is_so)| is_so).map(|(&it, _)| it).collect())
    }

    async fn answer(self, question: Question, id: u64, capacity: u32) -> Result<bool, Error> {
        match question {
            Question::IsUnclaimed => self.is_unclaimed(id).await,
            _ if capacity == 0 => Ok(false),
            Question::HasPlace if !self.has_claims => Ok(true),
            _ if capacity > 1 => Box::pin(self.answer_for_fleet(question, id, capacity)).await,
            _ => match (self.first(Table::PairsByRight, id).await?, question) {
                (Some(left), Question::HasPlace) => self.is_unclaimed(left).await,
                (left, _) => Ok(left.is_none()),
            },
        }
    }

    /// A carrier has an unclaimed pair only if it has fewer claims than its capacity, so one such pair settles it.
    async fn answer_for_fleet(self, question: Question, right: u64, capacity: u32) -> Result<bool, Error> {
        let layout = self.graph.readable();
        let cell = layout.matching()?.home(Side::Right.into(), right);
        let (view, mut count) = (Holding { measure: layout.id, cell, batch: self.batch }, 0);
        let mut next = Some(Key::first(Table::PairsByRight as u8, right));
        while let Some(start) = next.filter(|_| count < capacity as usize) {
            let lookup = Lookup {
                view,
                starts: vec![start],
                entries_max: capacity.min(ScanPage::CHANGES_MAX as u32 / 8) as u16,
            };
            let page = self.graph.pager.look_up(&lookup, Patience::USUAL).await?.remove(0);
            let lefts = Vec::from_iter(page.changes.iter().map(|entry| entry.key.second));
            (count, next) = (count + lefts.len(), page.next);
            let may_be_full = count >= capacity as usize || next.is_some();
            if may_be_full && matches!(question, Question::HasPlace) && self.are_unclaimed(lefts).await?.contains(&true)
            {
                return Ok(true);
            }
        }
        Ok(count < capacity as usize)
    }

    async fn is_unclaimed(self, left: u64) -> Result<bool, Error> {
        Ok(!self.has_claims || self.first(Table::Claims, left).await?.is_none())
    }

    /// The other end of a vertex's first entry.
    async fn first(self, table: Table, id: u64) -> Result<Option<u64>, Error> {
        let _lookup = self.gateway.claims.place_lookups.turn_for(1).await;
        let (Self { gateway, graph, batch, .. }, start) = (self, Key::first(table as u8, id));
        // Boxed, so that it takes no memory while it waits for its turn.
        let entry = Box::pin(first_entry(gateway, graph, batch, start, Patience::USUAL));
        Ok(entry.await?.map(|(other, _)| other))
    }
}
