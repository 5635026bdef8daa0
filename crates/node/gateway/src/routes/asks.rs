//! The body of a request for pairs, which has one claim or a list of them.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use roundhouse_model::{Term, Update, fnv, mix};
use roundhouse_protocol::{MEMBER_TAG_BITS, producer_tag};
use roundhouse_rounds::Namer;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::error::Error;
use crate::id::{Id, WrittenId};
use crate::write::{Fault, Number, shortened};

/// The largest body of one claim.
const CLAIM_BYTES_MAX: usize = 4 << 10;
/// No batch of any graph takes more.
const LISTED_MAX: usize = 14_000;

/// A pair, and who wants it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Claim<'a> {
    /// The left vertex, such as a load.
    #[schema(value_type = Id)]
    #[serde(borrow)]
    left: WrittenId<'a>,
    /// The right vertex, such as a carrier.
    #[schema(value_type = Id)]
    #[serde(borrow)]
    right: WrittenId<'a>,
    /// Any number that names the claimant.
    #[schema(value_type = u64)]
    owner: Number,
    /// The claim ends so many milliseconds after the time of its batch: 1 to 604800000. Without this it has no end.
    #[schema(value_type = Option<u64>)]
    ttl_ms: Option<Number>,
    /// Grant it only if that owner still holds that pair.
    renew: Option<bool>,
    /// Grant it only if the left vertex has no claim, not even that owner's on that pair. An offer then changes no booking.
    if_unclaimed: Option<bool>,
    /// Only in a list. Its claims with the same number here, at most eight, are granted all or none.
    #[schema(value_type = Option<u64>)]
    group: Option<Number>,
}

/// Claims that are judged in one batch, in this order.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ClaimList<'a> {
    /// At least one, and no more than a batch of the graph takes.
    #[schema(value_type = Vec<Claim>)]
    #[serde(borrow)]
    claims: Vec<&'a RawValue>,
}

/// One claim, or many.
#[derive(ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes the route")]
pub(super) enum ClaimBody<'a> {
    One(Claim<'a>),
    Many(ClaimList<'a>),
}

/// One claim, with what it takes to read its outcome.
pub(super) struct Ask {
    pub ends: [Id; 2],
    pub owner: u64,
    pub is_renewal: bool,
    pub is_if_unclaimed: bool,
    pub has_duration: bool,
    /// The place of its group's first claim in the request.
    pub group: Option<u32>,
    /// What a refusal is filed under that its edge would not show. It has none unless it is in a group or has a condition.
    pub tag: u64,
}

/// The claims of one request.
pub(super) struct Asks {
    pub each: Vec<Ask>,
    pub is_list: bool,
}

/// A group of the request that is being read.
struct Group {
    /// Its first member's place among the request's claims, and among its members.
    first: [u32; 2],
    count: usize,
}

impl Asks {
    /// The claims of a `body`, and the updates that make them. No other request of its `sender` has the same tags.
    pub fn parse(body: &[u8], has_text_ids: bool, (sender, seq): (&str, u64)) -> Result<(Vec<Update>, Self), Error> {
        #[derive(Deserialize)]
        struct Form {
            claims: Option<IgnoredAny>,
        }
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Count {
            claims: Vec<IgnoredAny>,
        }
        let (json, wrong) = (shortened(body).map_err(Error::bad_request)?, |it: serde_json::Error| it.to_string());
        let is_list = is_object(&json) && serde_json::from_slice(&json).is_ok_and(|it: Form| it.claims.is_some());
        let mut texts = vec![&json[..]];
        if is_list {
            // It is counted first, which takes no memory. A place for each `0,` of a body would take eight times its size.
            match serde_json::from_slice(&json).map(|it: Count| it.claims.len()) {
                Ok(0) => return Err(Error::bad_request("the list of claims is empty")),
                Ok(1..=LISTED_MAX) => {}
                Ok(_) => return Err(too_many(format!("no batch takes more than {LISTED_MAX} claims"))),
                Err(error) => return Err(Error::bad_request(wrong(error))),
            }
            let ClaimList { claims } = serde_json::from_slice(&json).map_err(wrong).map_err(Error::bad_request)?;
            texts = claims.into_iter().map(|claim| claim.get().as_bytes()).collect();
        } else if body.len() > CLAIM_BYTES_MAX && !body.windows(8).any(|it| it == b"\"claims\"") {
            return Err(Error::larger_than(CLAIM_BYTES_MAX));
        }
        let producer = producer_tag(sender);
        let salt = mix(producer ^ mix(seq));
        let (mut updates, mut each) = (Vec::with_capacity(texts.len()), Vec::with_capacity(texts.len()));
        let (mut groups, mut member_count) = (BTreeMap::new(), 0);
        for (place, text) in (0..).zip(texts) {
            let mut take = || {
                // Serde would take a list of three numbers too.
                if !is_object(text) {
                    return Err("a claim is an object with left, right and owner".into());
                }
                let claim: Claim = serde_json::from_slice(text).map_err(wrong)?;
                let (owner, is_renewal) = (claim.owner.0, claim.renew == Some(true));
                let update = if is_renewal { Update::renew(0, 0, owner) } else { Update::claim(0, 0, owner) };
                let ttl_ms = claim.ttl_ms.map(|ttl_ms| Term::checked_ms(ttl_ms.0)).transpose()?;
                let (mut update, mut of_group, mut tag) = (ttl_ms.map_or(update, |ms| update.lasting(ms)), None, 0);
                let is_if_unclaimed = claim.if_unclaimed == Some(true);
                if is_if_unclaimed && is_renewal {
                    return Err("give renew or if_unclaimed, not both".into());
                } else if is_if_unclaimed {
                    update = update.if_unclaimed();
                }
                let written = [claim.left, claim.right];
                if let Some(Number(number)) = claim.group {
                    let ends = written.iter().map(|id| if has_text_ids { id.text().map(fnv) } else { id.number() });
                    tag = ends.flatten().chain([owner, place.into()]).fold(salt, |tag, word| mix(tag ^ word));
                    tag = producer << MEMBER_TAG_BITS | tag >> (64 - MEMBER_TAG_BITS);
                    let group = groups.entry(number).or_insert(Group { first: [place, member_count], count: 0 });
                    group.count += 1;
                    if !is_list || group.count > Update::GROUP_MAX {
                        return Err(format!("a group is 1 to {} claims of one list", Update::GROUP_MAX));
                    }
                    let [announcement, member] = update.in_group(member_count - group.first[1], tag);
                    updates.push(announcement);
                    (update, of_group, member_count) = (member, Some(group.first[0]), member_count + 1);
                } else if update.has_condition() {
                    tag = mix(mix(salt ^ fnv(sender.as_bytes())) ^ u64::from(place));
                    let [announcement, member] = update.alone(tag);
                    updates.push(announcement);
                    update = member;
                }
                let ends = push_claim(&mut updates, update, &written, has_text_ids)?;
                let has_duration = ttl_ms.is_some();
                Ok::<_, String>(Ask { ends, owner, is_renewal, is_if_unclaimed, has_duration, group: of_group, tag })
            };
            let placed = |why| Error::bad_request(if is_list { format!("claim {}: {why}", place + 1) } else { why });
            each.push(take().map_err(placed)?);
        }
        Ok((updates, Self { each, is_list }))
    }

    /// About what they take while they wait, with their outcomes.
    pub fn memory_bytes(&self) -> usize {
        let text_bytes = self.each.iter().flat_map(|ask| &ask.ends).map(|id| id.text().len());
        2 * size_of_val(&self.each[..]) + text_bytes.sum::<usize>()
    }
}

fn is_object(json: &[u8]) -> bool {
    json.trim_ascii_start().starts_with(b"{")
}

pub(super) fn too_many(message: String) -> Error {
    Error::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}

/// Adds `claim` with those `ends`, after their names if they are texts.
pub(super) fn push_claim(
    updates: &mut Vec<Update>,
    claim: Update,
    ends: &[WrittenId; 2],
    has_text_ids: bool,
) -> Result<[Id; 2], Fault> {
    if !has_text_ids {
        let (src, dst) = (ends[0].number()?, ends[1].number()?);
        updates.push(Update { src, dst, ..claim });
        return Ok([src, dst].map(Id::Number));
    }
    let texts = [ends[0].text()?, ends[1].text()?];
    Namer::new(true, 0).push(claim, texts, &mut |update| updates.push(update))?;
    Ok(texts.map(|text| Id::Text(String::from_utf8_lossy(text).into())))
}
