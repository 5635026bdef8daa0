//! Reading from a result what has become of a request's claims.
//!
//! A claim is granted if its owner holds its pair there, and a group if that is so for all its members. If not, the view says why.
//! It also has a refusal for each claim whose condition failed at its place in the log, although another has won the pair for its owner.
//! A later result cannot show that a group was granted, as its owner may have won the pairs by other requests. So the log is asked then.
//! Nor does a pair that is only on offer there show that its confirmation was granted.

use std::collections::BTreeMap;

use axum::Json;
use axum::response::Response;
use futures::future::try_join;
use roundhouse_matching::{Reason as Judged, Table};
use roundhouse_model::Batch;
use roundhouse_protocol::{Receipt, WereGranted};
use roundhouse_rounds::{Key, Side};
use serde::Serialize;
use utoipa::ToSchema;

use super::asks::{Ask, Asks};
use super::graphs::LOG_TIMEOUT;
use super::labelled;
use super::partners::{deadlines, first_entries};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::Patience;

/// So many claims of one request are looked up at a time.
const LOOKED_UP_AT_ONCE: usize = 1024;

/// What became of a claim.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub(super) struct Verdict {
    /// Whether that owner holds that pair, and every other member of its group is granted too.
    granted: bool,
    /// Why not.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    /// It is not granted, but the owner holds the pair: from another claim, whose deadline stays, or for an `unknown` reason.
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
        /// It is not granted, but the owner holds the pair from another claim.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        #[schema(required = false)]
        held: bool,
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
    /// The left vertex has another claim, or with `if_unclaimed` had any.
    LeftTaken,
    /// The right vertex has at least as many claims as its capacity.
    RightFull,
    /// Earlier claims of the same batch were in the way. Try again.
    Contended,
    /// A renewal has come too late. Or this is a repeat whose first answer has expired, or whose graph has been dropped.
    NotHeld,
    /// Another claim of its group is refused.
    Group,
    /// This is a repeat whose first answer the cluster has forgotten. The owner holds all the group's pairs, but perhaps by other requests.
    Unknown,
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
    /// The batch of their receipt.
    pub saved_in: Batch,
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
        let (batch, Verdict { granted, reason, held }) = (self.batch.0, self.verdicts[0]);
        let outcome = if self.is_list {
            Outcome::Many { batch, outcomes: self.verdicts }
        } else {
            Outcome::One { batch, granted, reason, held }
        };
        let place_in_log = [("roundhouse-receipt", format!("{},{}", receipt.batch, receipt.position))];
        labelled(self.batch, (place_in_log, Json(outcome)))
    }
}

impl Reading<'_> {
    pub async fn outcomes(self, asks: &Asks) -> Result<Outcomes, Error> {
        let (mut verdicts, mut lefts) = (Vec::with_capacity(asks.each.len()), Vec::with_capacity(asks.each.len()));
        for start in (0..asks.each.len()).step_by(LOOKED_UP_AT_ONCE) {
            let some = &asks.each[start..asks.each.len().min(start + LOOKED_UP_AT_ONCE)];
            let _lookups = self.gateway.claims.lookups.turn_for(some.len()).await;
            // Boxed, so that it takes no memory while it waits for its turn.
            let (more, their_lefts) = Box::pin(self.verdicts(some)).await?;
            verdicts.extend(more);
            lefts.extend(their_lefts);
        }
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (place, ask) in asks.each.iter().enumerate() {
            ask.group.into_iter().for_each(|first| groups.entry(first).or_default().push(place));
        }
        // If no member has a reason of its own, one of them has come after another claim on its edge.
        let (mut suspects, mut doubtful) = (vec![None; verdicts.len()], Vec::new());
        for members in groups.into_values() {
            if members.iter().all(|&place| verdicts[place].granted) {
                doubtful.extend((!self.has_judged()).then_some(members));
                continue;
            }
            let is_explained =
                members.iter().any(|&place| verdicts[place].reason.is_some_and(|it| it != Reason::Group));
            for place in members {
                if verdicts[place].granted {
                    verdicts[place] = Verdict { held: true, ..Verdict::of(Some(Reason::Group)) };
                } else if !is_explained {
                    suspects[place] = lefts[place].map(|left| [left, asks.each[place].tag]);
                }
            }
        }
        if !doubtful.is_empty() {
            let tags = doubtful.iter().map(|members| asks.each[members[0]].tag);
            let call = WereGranted(self.saved_in, tags.collect());
            let mut were_granted = Box::pin(self.gateway.log.ask(&call, LOG_TIMEOUT)).await?.into_iter();
            for place in doubtful.into_iter().filter(|_| were_granted.next() != Some(true)).flatten() {
                verdicts[place] = Verdict { held: true, ..Verdict::of(Some(Reason::Unknown)) };
            }
        }
        for (verdict, refusal) in verdicts.iter_mut().zip(Box::pin(self.refusals(suspects)).await?) {
            verdict.reason = refusal.map(|_| Reason::Contended).or(verdict.reason);
        }
        Ok(Outcomes { batch: self.batch, verdicts, is_list: asks.is_list })
    }

    /// Whether that result has judged them. A dropped graph's checkpoint may be of their very batch.
    fn has_judged(self) -> bool {
        self.is_first_answer || self.batch == self.saved_in
    }

    /// What has become of each claim, whatever has of the others, and the number of its left vertex.
    async fn verdicts(self, asks: &[Ask]) -> Result<(Vec<Verdict>, Vec<Option<u64>>), Error> {
        let names = self.gateway.names.at(self.graph, self.batch, Patience::LONG);
        let numbers = |side: Side| names.numbers(side, asks.iter().map(|ask| &ask.ends[side as usize]).collect());
        let (lefts, rights) = try_join(numbers(Side::Left), numbers(Side::Right)).await?;
        let edges = Vec::from_iter(lefts.iter().zip(rights).map(|(&left, right)| Some([left?, right?])));
        let starts = edges.iter().map(|edge| edge.map(|[left, _]| Key::first(Table::Claims as u8, left))).collect();
        let claims = first_entries(self.gateway, self.graph, self.batch, starts, Patience::LONG).await?;
        let has_reason = |ask: &Ask| self.is_first_answer && !ask.is_renewal;
        let holds = |at: usize| edges[at].is_some_and(|[_, right]| claims[at] == Some((right, asks[at].owner)));
        let refusal_key = |(at, ask): (usize, &Ask)| match holds(at) {
            true if self.has_judged() && (ask.is_renewal || ask.is_if_unclaimed) => Some([lefts[at]?, ask.tag]),
            _ => edges[at].filter(|_| claims[at].is_none() && has_reason(ask)),
        };
        let refusals = self.refusals(asks.iter().enumerate().map(refusal_key).collect()).await?;
        let reason = |(at, ask): (usize, &Ask)| match (edges[at], claims[at], refusals[at]) {
            (.., None) if holds(at) => None,
            _ if !has_reason(ask) => Some(Reason::NotHeld),
            (None, ..) | (.., Some(Judged::NoEdge)) => Some(Reason::NoEdge),
            (_, Some(_), _) | (.., Some(Judged::LeftTaken)) => Some(Reason::LeftTaken),
            (.., Some(Judged::RightFull)) => Some(Reason::RightFull),
            (.., Some(Judged::Group)) if ask.group.is_some() => Some(Reason::Group),
            // Then it is of an earlier claim on this edge.
            (.., Some(Judged::Contended | Judged::Group)) => Some(Reason::Contended),
            (.., None) => Some(Reason::NotHeld),
        };
        let verdict =
            |(at, reason): (usize, Option<_>)| Verdict { held: reason.is_some() && holds(at), ..Verdict::of(reason) };
        let mut verdicts = Vec::from_iter(asks.iter().enumerate().map(reason).enumerate().map(verdict));
        let is_doubtful = |ask: &Ask| !self.has_judged() && ask.is_renewal && !ask.has_duration && ask.group.is_none();
        let doubtful = (0..asks.len()).filter(|&at| holds(at) && is_doubtful(&asks[at]));
        let (places, pairs): (Vec<_>, Vec<_>) = doubtful.filter_map(|at| Some((at, edges[at]?))).unzip();
        let ends = deadlines(self.gateway, self.graph, self.batch, &pairs, Patience::LONG).await?;
        for (at, _) in places.into_iter().zip(ends).filter(|(_, until_ms)| until_ms.is_some()) {
            verdicts[at] = verdict((at, Some(Reason::NotHeld)));
        }
        Ok((verdicts, lefts))
    }

    /// What the view has under each of these.
    async fn refusals(self, keys: Vec<Option<[u64; 2]>>) -> Result<Vec<Option<Judged>>, Error> {
        let starts =
            keys.iter().map(|key| key.map(|[id, second]| Key { table: Table::Refusals as u8, id, second })).collect();
        let entries = first_entries(self.gateway, self.graph, self.batch, starts, Patience::LONG).await?;
        let reason = |(key, entry): (Option<[u64; 2]>, Option<(u64, u64)>)| {
            let (_, code) = entry.filter(|entry| key.is_some_and(|key| key[1] == entry.0))?;
            Judged::ALL.get(code as usize).copied()
        };
        Ok(keys.into_iter().zip(entries).map(reason).collect())
    }
}
