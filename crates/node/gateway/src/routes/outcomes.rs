//! Reading from a result what has become of a request's claims.
//!
//! A claim is granted if its owner holds its pair there, and a group if that is so for all its members. If not, the view says why.

use std::collections::BTreeMap;

use axum::Json;
use axum::response::Response;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_matching::{Reason as Judged, Side, Table};
use roundhouse_model::Batch;
use roundhouse_protocol::Receipt;
use roundhouse_rounds::Key;
use serde::Serialize;
use utoipa::ToSchema;

use super::asks::{Ask, Asks};
use super::labelled;
use super::partners::first_entry;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::Patience;

/// So many claims of one request are looked up at a time. They share their calls.
const LOOKED_UP_AT_ONCE: usize = 512;

/// What became of a claim.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub(super) struct Verdict {
    /// Whether that owner holds that pair, and every other member of its group is granted too.
    granted: bool,
    /// Why not.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    /// Its group is refused, but the owner holds the pair from another claim, whose deadline stays.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    held: bool,
}

/// The answer to one claim, or to a list.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(super) enum Outcome {
    One {
        /// The published batch that this is true of.
        batch: u64,
        /// Whether that owner holds that pair.
        granted: bool,
        /// Why not.
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<Reason>,
    },
    Many {
        /// The published batch that this is true of.
        batch: u64,
        /// In the order of the claims.
        outcomes: Vec<Verdict>,
    },
}

/// Why an owner does not hold a pair.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Reason {
    /// The edge does not exist.
    NoEdge,
    /// The left vertex has another claim.
    LeftTaken,
    /// The right vertex has at least as many claims as its capacity.
    RightFull,
    /// Earlier claims of the same batch were in the way. Try again.
    Contended,
    /// A renewal has come too late. Or this is a repeat whose first answer has expired, or whose graph has been dropped.
    NotHeld,
    /// Another claim of its group is refused.
    Group,
}

/// What one result says of the claims of one request.
pub(super) struct Outcomes {
    pub batch: Batch,
    verdicts: Vec<Verdict>,
    is_list: bool,
}

/// The result in which they are looked up.
#[derive(Clone, Copy)]
pub(super) struct Reading<'a> {
    pub gateway: &'a Gateway,
    pub graph: &'a Graph,
    pub batch: Batch,
    /// Whether it is the one that judged them, and so has their refusals.
    pub is_first_answer: bool,
}

impl Verdict {
    fn of(reason: Option<Reason>) -> Self {
        Self { granted: reason.is_none(), reason, held: false }
    }
}

impl Outcomes {
    /// Those of claims whose graph is gone for good.
    pub fn gone(batch: Batch, asks: &Asks) -> Self {
        Self { batch, verdicts: vec![Verdict::of(Some(Reason::NotHeld)); asks.each.len()], is_list: asks.is_list }
    }

    pub fn respond(self, receipt: Receipt) -> Response {
        let (batch, Verdict { granted, reason, .. }) = (self.batch.0, self.verdicts[0]);
        let outcome = if self.is_list {
            Outcome::Many { batch, outcomes: self.verdicts }
        } else {
            Outcome::One { batch, granted, reason }
        };
        let place_in_log = [("roundhouse-receipt", format!("{},{}", receipt.batch, receipt.position))];
        labelled(self.batch, (place_in_log, Json(outcome)))
    }
}

impl Reading<'_> {
    pub async fn outcomes(self, asks: &Asks) -> Result<Outcomes, Error> {
        let mut verdicts = Vec::with_capacity(asks.each.len());
        let lookups = stream::iter(0..asks.each.len()).map(move |place| self.verdict(&asks.each[place]));
        let mut lookups = lookups.buffered(LOOKED_UP_AT_ONCE);
        while let Some(verdict) = lookups.try_next().await? {
            verdicts.push(verdict);
        }
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (place, ask) in asks.each.iter().enumerate() {
            ask.group.into_iter().for_each(|group| groups.entry(group).or_default().push(place));
        }
        for ((_, tag), members) in groups {
            if members.iter().all(|&place| verdicts[place].granted) {
                continue;
            }
            let is_explained =
                members.iter().any(|&place| verdicts[place].reason.is_some_and(|it| it != Reason::Group));
            for place in members {
                if verdicts[place].granted {
                    verdicts[place] = Verdict { held: true, ..Verdict::of(Some(Reason::Group)) };
                } else if !is_explained && self.came_second(&asks.each[place], tag).await? {
                    verdicts[place].reason = Some(Reason::Contended);
                }
            }
        }
        Ok(Outcomes { batch: self.batch, verdicts, is_list: asks.is_list })
    }

    /// What has become of one claim, whatever has of the others.
    async fn verdict(self, Ask { ends: [left, right], owner, is_renewal, group }: &Ask) -> Result<Verdict, Error> {
        let _lookup = self.gateway.claims.lookups.acquire().await;
        let has_reason = self.is_first_answer && !is_renewal;
        let names = self.gateway.names.at(self.graph, self.batch, Patience::LONG);
        // Boxed, so that it takes no memory while it waits for its turn.
        let reason = Box::pin(async {
            let (Some(left), Some(right)) =
                try_join(names.number(Side::Left, left), names.number(Side::Right, right)).await?
            else {
                return Ok(Some(if has_reason { Reason::NoEdge } else { Reason::NotHeld }));
            };
            Ok::<_, Error>(match self.first(Key::first(Table::Claims as u8, left)).await? {
                Some(held) if held == (right, *owner) => None,
                _ if !has_reason => Some(Reason::NotHeld),
                Some(_) => Some(Reason::LeftTaken),
                None => Some(match self.refusal(left, right).await? {
                    Some(Judged::NoEdge) => Reason::NoEdge,
                    Some(Judged::LeftTaken) => Reason::LeftTaken,
                    Some(Judged::RightFull) => Reason::RightFull,
                    Some(Judged::Group) if group.is_some() => Reason::Group,
                    // Then it is of an earlier claim on this edge.
                    Some(Judged::Contended | Judged::Group) => Reason::Contended,
                    None => Reason::NotHeld,
                }),
            })
        });
        reason.await.map(Verdict::of)
    }

    /// Whether a member of the group with that `tag` has found another claim on its edge before it.
    async fn came_second(self, ask: &Ask, tag: u64) -> Result<bool, Error> {
        let names = self.gateway.names.at(self.graph, self.batch, Patience::LONG);
        let Some(left) = names.number(Side::Left, &ask.ends[0]).await? else { return Ok(false) };
        Ok(self.refusal(left, tag).await?.is_some())
    }

    async fn refusal(self, id: u64, second: u64) -> Result<Option<Judged>, Error> {
        let found = self.first(Key { table: Table::Refusals as u8, id, second }).await?.filter(|it| it.0 == second);
        Ok(found.and_then(|(_, code)| Judged::ALL.get(code as usize).copied()))
    }

    async fn first(self, start: Key) -> Result<Option<(u64, u64)>, Error> {
        first_entry(self.gateway, self.graph, self.batch, start, Patience::LONG).await
    }
}
