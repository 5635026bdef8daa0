//! `roundhouse claim-many`, and the pairs that `roundhouse matching` lists for it.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use roundhouse_client::{ClaimTerms, Graph, Id, Ids, ListedClaim, ListedOutcome, Rows, WeightedPair};
use serde_json::json;

use crate::claims::Settle;
use crate::connect::Connect;
use crate::load::{Dialect, csv_ends, read_claims};
use crate::write_json;

/// A pipe from `matching --unclaimed` gives other pairs once the first are held.
const ANOTHER_TABLE: &str = "--settle needs the table that was left in doubt, and this is another. \
     That one's pairs may be held: give it again, or look at `roundhouse matching --claims`";

/// The flags of `roundhouse claim-many`.
#[derive(clap::Args)]
pub struct ClaimMany {
    /// A table as for `load`, with the columns left and right, and perhaps owner, ttl_ms, renew, if_unclaimed and group. With -, standard input.
    file: PathBuf,
    /// The claimant, for rows that name none.
    #[arg(long)]
    owner: Option<u64>,
    /// Ends the claims after so many milliseconds, for rows that do not say.
    #[arg(long, value_name = "MS")]
    ttl_ms: Option<u32>,
    /// Grants only pairs that their owners still hold, for rows that do not say. Without a duration, this confirms offers.
    #[arg(long)]
    renew: bool,
    /// Grants only pairs whose left vertices have no claim, so that a tick's offer changes no booking. Renewals are left as they are.
    #[arg(long, conflicts_with = "renew")]
    if_unclaimed: bool,
    /// The graph.
    #[arg(long, default_value = "compat")]
    graph: Graph,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    settle: Settle,
    /// Prints JSON, and not CSV.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ClaimMany {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let client = self.connect.client()?;
        // A graph that has been dropped may still owe the answer to a repeat.
        let ids = client.definition(self.graph).await?.map_or(Ids::Text, |definition| definition.ids);
        let usual = ClaimTerms { ttl_ms: self.ttl_ms, renew: self.renew, if_unclaimed: self.if_unclaimed };
        let claims = read_claims(&self.file, self.dialect, ids, self.owner, usual)
            .with_context(|| self.file.display().to_string())?;
        let (heading, is_repeat) = ("left,right,owner,granted,reason,held", self.settle.is_given());
        // A tick with nothing to offer is no failure.
        if claims.is_empty() {
            ensure!(!is_repeat, ANOTHER_TABLE);
            return Ok(if self.json {
                write_json(out, &json!({ "outcomes": [] }))
            } else {
                writeln!(out, "{heading}")
            }?);
        }
        let mut producer = self.settle.producer(&client)?;
        let answer = match producer.claim_many(self.graph, &claims).await {
            Err(error) if is_repeat && error.latest_seq().is_some() => return Err(error).context(ANOTHER_TABLE),
            answer => Settle::answer(&producer, "each pair", answer)?,
        };
        if self.json {
            return Ok(write_json(out, &answer)?);
        }
        let granted_count = answer.outcomes.iter().filter(|it| it.granted).count();
        remark!("Batch {}: {granted_count} of {} claims are granted.", answer.batch, claims.len());
        // Whoever confirms these offers needs their groups.
        let has_groups = claims.iter().any(|it| it.group.is_some());
        writeln!(out, "{heading}{}", if has_groups { ",group" } else { "" })?;
        for (ListedClaim { claim, group, .. }, outcome) in claims.iter().zip(answer.outcomes) {
            let ListedOutcome { granted, reason, held } = outcome;
            let (ends, reason) = (csv_ends(&claim.left, &claim.right), json!(reason));
            write!(out, "{ends},{},{granted},{},{held}", claim.owner, reason.as_str().unwrap_or_default())?;
            match group {
                Some(group) => writeln!(out, ",{group}"),
                None => writeln!(out, "{}", if has_groups { "," } else { "" }),
            }?;
        }
        Ok(())
    }
}

/// Prints pairs as CSV, or as lines of JSON.
pub async fn list_offers(
    out: &mut impl Write,
    mut rows: Rows<WeightedPair<Id>>,
    has_weights: bool,
    is_json: bool,
) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Line {
        batch: u64,
        left: Id,
        right: Id,
        #[serde(skip_serializing_if = "Option::is_none")]
        weight: Option<roundhouse_client::Decimal>,
    }
    if !is_json {
        remark!("Batch {}:", rows.batch());
        writeln!(out, "left,right{}", if has_weights { ",weight" } else { "" })?;
    }
    while let Some(pairs) = rows.next().await? {
        for WeightedPair { left, right, weight } in pairs {
            match has_weights.then_some(weight) {
                weight if is_json => write_json(out, &Line { batch: rows.batch().0, left, right, weight }),
                Some(weight) => writeln!(out, "{},{weight}", csv_ends(&left, &right)),
                None => writeln!(out, "{}", csv_ends(&left, &right)),
            }?;
        }
    }
    Ok(())
}
