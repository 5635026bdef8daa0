//! Booking pairs.

use bytes::Bytes;
use roundhouse_model::{Batch, Update};
use serde::{Deserialize, Serialize};

use crate::producer::Post;
use crate::{At, Error, Graph, Id, Ids, Lookup, NamedUpdate, Pair, Producer, Receipt, Row, VertexId};

/// How often [`Producer::book`] is judged at most. Each time, an earlier claim on the same vertex has had its turn.
const BOOKING_ATTEMPTS_MAX: usize = 20;

/// A pair, and who holds it or wants to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim<I = u64> {
    /// The left vertex, such as a load.
    pub left: I,
    /// The right vertex, such as a carrier.
    pub right: I,
    /// Any number that names the claimant.
    pub owner: u64,
}

impl Claim {
    /// The most that [`Producer::import_claims`] takes at once.
    pub const IMPORTED_MAX: usize = 256;

    /// The update that ends it, once it has been judged.
    ///
    /// A claim in the same batch is judged after it. So if the claim's outcome is unknown, as when its program was killed, send
    /// this [`taking_over`](Producer::taking_over), and again for as long as the result that shows the receipt has the claim.
    pub fn release(self) -> Update {
        Update::release(self.left, self.right, self.owner)
    }
}

impl<I: VertexId> Claim<I> {
    /// As [`Claim::release`], whatever its ids are.
    pub fn named_release(&self) -> NamedUpdate {
        NamedUpdate::new(Update::release(0, 0, self.owner), &self.left.to_string(), &self.right.to_string())
    }

    /// Whether a look-up of its left vertex shows it.
    pub fn is_held_in(&self, shown: &Lookup<Id>) -> bool {
        let right = self.right.to_string();
        // A graph of numbers takes `040` for 40.
        let is_it = |id: &Id| id.to_string() == right || right.parse().is_ok_and(|number| *id == Id::Number(number));
        shown.owner == Some(self.owner) && shown.right.as_ref().is_some_and(is_it)
    }
}

impl<I: VertexId> Row for Claim<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (pair, owner) = line.rsplit_once(',')?;
        let (left, right) = Pair::parse(pair, ids)?;
        Some(Self { left, right, owner: owner.parse().ok()? })
    }
}

/// How a pair is asked for. By default it is claimed for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClaimTerms {
    /// The claim ends so many milliseconds after the time of its batch, unless it is made again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u32>,
    /// It is granted only if the owner still holds the pair.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub renew: bool,
    /// It is granted only if the left vertex has no claim, not even this owner's on this pair.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub if_unclaimed: bool,
}

impl ClaimTerms {
    /// Those that make an offer last for good, unless it has run out.
    pub const CONFIRMATION: Self = Self { ttl_ms: None, renew: true, if_unclaimed: false };

    /// Those of an offer that runs out.
    pub fn offer(ttl_ms: u32) -> Self {
        Self { ttl_ms: Some(ttl_ms), ..Self::default() }
    }

    /// Those of a tick's offer, which gives no duration to a pair that its owner has booked since the tick's read.
    pub fn new_offer(ttl_ms: u32) -> Self {
        Self { if_unclaimed: true, ..Self::offer(ttl_ms) }
    }
}

#[derive(Serialize)]
struct Asking<T> {
    #[serde(flatten)]
    claim: T,
    #[serde(flatten)]
    terms: ClaimTerms,
}

/// What became of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimOutcome {
    /// The published batch that this is true of.
    pub batch: Batch,
    /// Whether the claim is granted, so that the owner holds the pair.
    pub granted: bool,
    /// Why not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// Whether the owner holds the pair although this claim is refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
}

/// Why a claim was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Reason {
    #[error("the edge does not exist")]
    NoEdge,
    #[error("the left vertex has another claim")]
    LeftTaken,
    #[error("the right vertex has as many claims as its capacity")]
    RightFull,
    #[error("earlier claims of the same batch were in the way; try again")]
    Contended,
    #[error("the owner does not hold the pair: a renewal has come too late, or a first answer has expired")]
    NotHeld,
    #[error("another claim of its group is refused")]
    Group,
    #[error("its group's first answer has expired; the owner holds all its pairs, but perhaps by other requests")]
    Unknown,
}

/// What a look-up has found, if its graph is still there. If not, a grant stands, as an undrop would bring it back.
pub(crate) fn unless_dropped<T>(found: Result<T, Error>) -> Result<Option<T>, Error> {
    match found {
        Err(Error::Refused { status: 404, .. }) => Ok(None),
        found => found.map(Some),
    }
}

impl Producer {
    /// Has `claim` judged once, and waits for the outcome.
    ///
    /// After [`Error::Unavailable`], or if the future is dropped, the pair may be held. Make the same claim again to learn
    /// whether it is: that is a repeat, and is not judged twice. A grant that has ended since gives [`Reason::NotHeld`].
    pub async fn claim<I: VertexId>(&mut self, graph: Graph, claim: Claim<I>) -> Result<ClaimOutcome, Error> {
        self.claim_with(graph, claim, ClaimTerms::default()).await
    }

    /// As [`Self::claim`], for an offer that runs out or for its confirmation.
    pub async fn claim_with<I: VertexId>(
        &mut self,
        graph: Graph,
        claim: Claim<I>,
        terms: ClaimTerms,
    ) -> Result<ClaimOutcome, Error> {
        let body = serde_json::to_vec(&Asking { claim: &claim, terms }).expect("a claim is plain data").into();
        let (outcome, is_repeat): (ClaimOutcome, _) = self.judge(graph, body).await?;
        self.client.shared.seen.lock().note(graph, outcome.batch);
        // A repeat gets the first answer, and the pair may be another's by now.
        if is_repeat && (outcome.granted || outcome.held) {
            let now = self.client.with_ids().on(graph).left(Id::from(&*claim.left.to_string()), At::Latest).await;
            if let Some(now) = unless_dropped(now)?.filter(|now| !claim.is_held_in(now)) {
                return Ok(ClaimOutcome {
                    batch: now.batch,
                    granted: false,
                    reason: Some(Reason::NotHeld),
                    held: false,
                });
            }
        }
        Ok(outcome)
    }

    /// As [`Self::claim`], but it tries again for as long as the claim is only [contended](Reason::Contended).
    pub async fn book<I: VertexId>(&mut self, graph: Graph, claim: Claim<I>) -> Result<ClaimOutcome, Error> {
        self.book_with(graph, claim, ClaimTerms::default()).await
    }

    /// As [`Self::book`], on these terms.
    pub async fn book_with<I: VertexId>(
        &mut self,
        graph: Graph,
        claim: Claim<I>,
        terms: ClaimTerms,
    ) -> Result<ClaimOutcome, Error> {
        for _ in 1..BOOKING_ATTEMPTS_MAX {
            let outcome = self.claim_with(graph, claim.clone(), terms).await?;
            if outcome.reason != Some(Reason::Contended) {
                return Ok(outcome);
            }
        }
        self.claim_with(graph, claim, terms).await
    }

    /// Saves up to [`Claim::IMPORTED_MAX`] claims, in 32 KiB. The result that shows the receipt says which of them were granted.
    pub async fn import_claims<I: VertexId>(&mut self, graph: Graph, claims: &[Claim<I>]) -> Result<Receipt, Error> {
        let lines =
            claims.iter().map(|Claim { left, right, owner }| format!("{},{},{owner}\n", left.to_csv(), right.to_csv()));
        self.begin(Post::new(graph, "matching/claims/import", Bytes::from(String::from_iter(lines)))).await
    }
}
