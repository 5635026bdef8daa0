//! A dispatcher's tick: reading what is left to offer, and claiming it in one request.

use std::collections::BTreeSet;

use roundhouse_model::{Batch, Update};
use serde::{Deserialize, Serialize};

use crate::claims::unless_dropped;
use crate::reads::whole;
use crate::{
    At, Claim, ClaimTerms, Client, Decimal, Error, Graph, Id, Ids, NamedUpdate, Pair, Producer, Reason, Row, Rows,
    VertexId,
};

/// One claim of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ListedClaim<I = u64> {
    /// The pair, and who wants it.
    #[serde(flatten)]
    pub claim: Claim<I>,
    /// How it is asked for.
    #[serde(flatten)]
    pub terms: ClaimTerms,
    /// The list's claims with the same number here, at most eight, are granted all or none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<u64>,
}

/// What became of a list of claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimOutcomes {
    /// The published batch that this is true of.
    pub batch: Batch,
    /// In the order of the claims.
    pub outcomes: Vec<ListedOutcome>,
}

/// What became of one claim of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedOutcome {
    /// Whether the owner holds the pair, and the rest of its group is granted too.
    pub granted: bool,
    /// Why not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// It is not granted, but the owner holds the pair: from another claim, whose deadline stays, or see [`Reason::Unknown`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
}

/// A pair of the matching with its weight, or with its cost in a graph that has those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct WeightedPair<I = u64> {
    /// Its left end.
    pub left: I,
    /// Its right end.
    pub right: I,
    /// 1 in a graph without weights.
    pub weight: Decimal,
}

/// Which pairs of the matching are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is what it says")]
pub enum WhichPairs {
    All,
    Unclaimed,
}

impl<I: VertexId> Row for WeightedPair<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (pair, weight) = line.rsplit_once(',')?;
        let (left, right) = Pair::parse(pair, ids)?;
        Some(Self { left, right, weight: Decimal::parse(weight.as_bytes())? })
    }
}

impl<I: VertexId> Claim<I> {
    /// It as part of a list, in no group.
    pub fn listed(self, terms: ClaimTerms) -> ListedClaim<I> {
        ListedClaim { claim: self, terms, group: None }
    }

    /// The update that ends it and keeps its pair apart for `ttl_ms`. It does nothing while another owner holds the pair.
    pub fn decline(&self, ttl_ms: u32) -> NamedUpdate {
        NamedUpdate::new(Update::decline(0, 0, self.owner, ttl_ms), &self.left.to_string(), &self.right.to_string())
    }
}

impl<I: VertexId> Client<I> {
    /// Pairs with their weights, as a stream.
    pub async fn weighted_pairs(&self, which: WhichPairs, at: At) -> Result<Rows<WeightedPair<I>>, Error> {
        let filter = if which == WhichPairs::Unclaimed { "claimed=false&" } else { "" };
        self.rows(&format!("matching/pairs?weights=true&{filter}"), None, at).await
    }

    /// The same in memory, with their batch. A stream that is cut off is fetched again.
    pub async fn all_weighted_pairs(&self, which: WhichPairs, at: At) -> Result<(Batch, Vec<WeightedPair<I>>), Error> {
        whole(|| self.weighted_pairs(which, at)).await
    }
}

impl Producer {
    /// Has `claims` judged once, in one batch and in their order, and waits for the outcomes. A contended one is not made again.
    ///
    /// After [`Error::Unavailable`], or if the future is dropped, the pairs may be held. Send the same list again to learn whether
    /// they are: that is a repeat, and is not judged twice. A grant that has ended since gives [`Reason::NotHeld`], and the rest of
    /// its group [`Reason::Group`].
    pub async fn claim_many<I: VertexId>(
        &mut self,
        graph: Graph,
        claims: &[ListedClaim<I>],
    ) -> Result<ClaimOutcomes, Error> {
        #[derive(Serialize)]
        struct List<T> {
            claims: T,
        }
        let body = serde_json::to_vec(&List { claims }).expect("claims are plain data").into();
        let (mut answer, is_repeat): (ClaimOutcomes, _) = self.judge(graph, body).await?;
        if answer.outcomes.len() != claims.len() {
            return Err(Error::BadAnswer("it does not have an outcome for each claim".into()));
        }
        self.client.shared.seen.lock().note(graph, answer.batch);
        // A repeat gets the first answer, and the pairs may be another's by now.
        if is_repeat && answer.outcomes.iter().any(|it| it.granted || it.held) {
            let now = self.client.with_ids::<Id>().on(graph).all_claims(At::Latest).await;
            if let Some((batch, standing)) = unless_dropped(now)? {
                answer.take_back_ended(claims, batch, &BTreeSet::from_iter(standing));
            }
        }
        Ok(answer)
    }
}

impl ClaimOutcomes {
    /// Refuses the `claims` that are no longer among those `standing` at `batch`, and with each the rest of its group.
    fn take_back_ended<I: VertexId>(
        &mut self,
        claims: &[ListedClaim<I>],
        batch: Batch,
        standing: &BTreeSet<Claim<Id>>,
    ) {
        let mut broken_groups = BTreeSet::new();
        for (ListedClaim { claim, group, .. }, outcome) in claims.iter().zip(&mut self.outcomes) {
            let as_ids = |ids| {
                let [left, right] = [&claim.left, &claim.right].map(|id| Id::from_written(&id.to_string(), ids));
                Some(Claim { left: left?, right: right?, owner: claim.owner })
            };
            let stands = [Ids::Number, Ids::Text].into_iter().filter_map(as_ids).any(|it| standing.contains(&it));
            if (outcome.granted || outcome.held) && !stands {
                *outcome = ListedOutcome { granted: false, reason: Some(Reason::NotHeld), held: false };
                self.batch = batch;
                broken_groups.extend(*group);
            }
        }
        for (ListedClaim { group, .. }, outcome) in claims.iter().zip(&mut self.outcomes) {
            let speaks_for_group = outcome.granted || outcome.reason == Some(Reason::Unknown);
            if speaks_for_group && group.is_some_and(|group| broken_groups.contains(&group)) {
                *outcome = ListedOutcome { granted: false, reason: Some(Reason::Group), held: true };
            }
        }
    }
}
