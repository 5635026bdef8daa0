//! `roundhouse claim`, `decline` and `release`.

use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{
    At, Batch, Body, Claim, ClaimOutcome, ClaimTerms, Client, Error, Graph, Id, Lookup, Producer, Receipt, Term,
};

use crate::connect::Connect;
use crate::{doubt, write_json};

/// How far the first result that shows a release is looked for. A forced recovery skips billions of numbers.
const SKIPPED_BATCHES_MAX: usize = 256;

/// The flags that `claim`, `decline` and `release` share.
#[derive(clap::Args)]
pub struct Booking {
    /// The left vertex, such as a load.
    left: Id,
    /// The right vertex, such as a carrier.
    right: Id,
    /// Any number that names the claimant.
    #[arg(long)]
    owner: u64,
    /// The graph.
    #[arg(long, default_value = "compat")]
    graph: Graph,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

/// The flags of `roundhouse claim`.
#[derive(clap::Args)]
pub struct MakeClaim {
    #[command(flatten)]
    settle: Settle,
    /// Ends the claim after so many milliseconds, unless it is made again.
    #[arg(long, value_name = "MS")]
    ttl_ms: Option<u32>,
    /// Fails unless the owner still holds the pair. Without --ttl-ms, this confirms an offer.
    #[arg(long)]
    renew: bool,
    /// Fails if the left vertex has any claim, even this owner's on this pair.
    #[arg(long, conflicts_with = "renew")]
    if_unclaimed: bool,
    #[command(flatten)]
    booking: Booking,
}

/// The flag that takes up a request for claims again.
#[derive(clap::Args)]
pub struct Settle {
    /// Repeats the request that an earlier command left in doubt, so that it is judged once. That command gave the value.
    #[arg(long, value_name = "REQUEST", value_parser = request_named)]
    settle: Option<(String, u64, Option<u64>)>,
}

impl Settle {
    pub fn is_given(&self) -> bool {
        self.settle.is_some()
    }

    pub fn producer(self, client: &Client) -> Result<Producer> {
        let resumed = self.settle.map(|(name, seq, sent_at)| doubt::resume(client, &name, seq, sent_at)).transpose()?;
        // A claim of a command that was killed must not land behind this one, nor behind a release.
        Ok(resumed.unwrap_or_else(|| client.producer()).taking_over())
    }

    /// What `producer` was told about `what` it has claimed, or what to do about not knowing.
    pub fn answer<T>(producer: &Producer, what: &str, outcome: Result<T, Error>) -> Result<T> {
        match outcome {
            Err(error @ Error::Unavailable(_)) => {
                let request = format!("{}:{}:{}", producer.name(), producer.next_seq(), doubt::sent_at(producer));
                bail!("{what} may be held. Before any release, run this again with --settle {request}: {error}")
            }
            Err(error @ Error::Forgotten) => bail!("{what} may be held. Claim it afresh, or release it: {error}"),
            outcome => Ok(outcome?),
        }
    }
}

/// The flags of `roundhouse decline`.
#[derive(clap::Args)]
pub struct Decline {
    /// For how many milliseconds inserts of the edge are ignored.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(1..=i64::from(Term::MS_MAX)))]
    ttl_ms: u32,
    #[command(flatten)]
    booking: Booking,
}

impl Decline {
    /// Returns once a result shows it, so that the next command sees it.
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let Booking { left, right, owner, graph, json, connect } = self.booking;
        let (client, claim) = (connect.client()?, Claim { left, right, owner });
        let receipt = client.producer().send_body(graph, Body::named(&[claim.decline(self.ttl_ms)])).await?;
        let shown =
            client.on(graph).matching(At::showing(receipt)).await.context("it is saved, but no result shows it yet")?;
        let Claim { left, right, .. } = claim;
        Ok(match json {
            true => write_json(out, &receipt),
            false => writeln!(out, "Batch {}: owner {owner} has declined left {left} with right {right}.", shown.batch),
        }?)
    }
}

fn request_named(text: &str) -> Result<(String, u64, Option<u64>)> {
    let (producer, rest) = text.split_once(':').context("it is PRODUCER:SEQ:TIME")?;
    let (seq, sent_at) = rest.split_once(':').map_or((rest, None), |(seq, sent_at)| (seq, Some(sent_at)));
    Ok((producer.into(), seq.parse()?, sent_at.map(str::parse).transpose()?))
}

impl MakeClaim {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let Booking { left, right, owner, graph, json, connect } = self.booking;
        let mut producer = self.settle.producer(&connect.client()?)?;
        let terms = ClaimTerms { ttl_ms: self.ttl_ms, renew: self.renew, if_unclaimed: self.if_unclaimed };
        let outcome = producer.book_with(graph, Claim { left: left.clone(), right: right.clone(), owner }, terms).await;
        let outcome = Settle::answer(&producer, "the pair", outcome)?;
        let ClaimOutcome { batch, granted, reason, held } = outcome;
        let printed = match (json, granted) {
            (true, _) => write_json(out, &outcome),
            (false, true) => writeln!(out, "Batch {batch}: owner {owner} holds left {left} with right {right}."),
            (false, false) => Ok(()),
        };
        let printed = printed.and_then(|()| out.flush());
        // The refusal comes first: a reader that has gone must not make its exit code 0.
        let own = if held { format!(". Owner {owner} itself holds this pair") } else { String::new() };
        reason.map_or_else(|| Ok(printed?), |reason| bail!("the claim is refused at batch {batch}: {reason}{own}"))
    }
}

impl Booking {
    /// Returns once a result shows the release, so that the next command sees it.
    pub async fn release(self, out: &mut impl Write) -> Result<()> {
        let Self { left, right, owner, graph, json, connect } = self;
        let client = connect.client()?;
        let mut producer = client.producer().taking_over();
        let claim = Claim { left: left.clone(), right: right.clone(), owner };
        // A killed command's claim may be saved in the release's own batch, and is then judged after it.
        let (receipt, shown) = loop {
            let receipt = producer.send_body(graph, Body::named(&[claim.named_release()])).await?;
            let shown = first_showing(&client.with_ids().on(graph), &left, receipt).await;
            let (shown, is_first) =
                shown.context("it is saved, but no result shows yet whether the claim has ended")?;
            if !claim.is_held_in(&shown) {
                break (receipt, shown);
            }
            ensure!(is_first, "it is saved, but the pair is held, and it is too late to tell by which claim");
        };
        Ok(match json {
            true => write_json(out, &receipt),
            false => {
                writeln!(out, "Batch {}: owner {owner} does not hold left {left} with right {right}.", shown.batch)
            }
        }?)
    }
}

/// The partner of `left` in the first result that shows `receipt`. After that, an owner may have claimed it anew.
///
/// If that result cannot be read, it is the newest's, and false.
async fn first_showing(client: &Client<Id>, left: &Id, receipt: Receipt) -> Result<(Lookup<Id>, bool), Error> {
    let newest = client.left(left.clone(), At::showing(receipt)).await?;
    let earlier = receipt.batch.0..newest.batch.0;
    for batch in earlier.clone().take(SKIPPED_BATCHES_MAX).filter(|_| newest.owner.is_some()) {
        match client.left(left.clone(), At::Exactly(Batch(batch))).await {
            Err(Error::Refused { status: 404, .. }) => {}
            Err(Error::Refused { status: 410, .. }) => return Ok((newest, false)),
            found => return Ok((found?, true)),
        }
    }
    Ok((newest, earlier.end.saturating_sub(earlier.start) <= SKIPPED_BATCHES_MAX as u64))
}
