//! `roundhouse claim-many`, and the pairs that `roundhouse matching` lists for it.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roundhouse_client::{Claim, ClaimTerms, Graph, Id, ListedClaim, ListedOutcome, Rows, WeightedPair};
use roundhouse_model::leading_csv_field;
use serde_json::json;

use crate::claims::Settle;
use crate::connect::Connect;
use crate::load::csv_ends;
use crate::write_json;

/// The last is passed over, so that the pairs of `matching --weights` can be claimed as they are.
const COLUMNS: [&str; 7] = ["left", "right", "owner", "ttl_ms", "renew", "group", "weight"];

/// The flags of `roundhouse claim-many`.
#[derive(clap::Args)]
pub struct ClaimMany {
    /// CSV with the columns left and right, and perhaps owner, ttl_ms, renew and group. With -, standard input.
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
    settle: Settle,
    /// Prints JSON, and not CSV.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ClaimMany {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let text = if self.file.as_os_str() == "-" {
            io::read_to_string(io::stdin())
        } else {
            std::fs::read_to_string(&self.file)
        };
        let claims = self.claims_in(&text.with_context(|| format!("cannot read {}", self.file.display()))?)?;
        let heading = "left,right,owner,granted,reason,held";
        // A tick with nothing to offer is no failure.
        if claims.is_empty() {
            return Ok(if self.json {
                write_json(out, &json!({ "outcomes": [] }))
            } else {
                writeln!(out, "{heading}")
            }?);
        }
        let mut producer = self.settle.producer(&self.connect.client()?)?;
        let answer = producer.claim_many(self.graph, &claims).await;
        let answer = Settle::answer(&producer, "each pair", answer)?;
        if self.json {
            return Ok(write_json(out, &answer)?);
        }
        let granted_count = answer.outcomes.iter().filter(|it| it.granted).count();
        remark!("Batch {}: {granted_count} of {} claims are granted.", answer.batch, claims.len());
        writeln!(out, "{heading}")?;
        for (ListedClaim { claim, .. }, ListedOutcome { granted, reason, held }) in claims.iter().zip(answer.outcomes) {
            let (ends, reason) = (csv_ends(&claim.left, &claim.right), json!(reason));
            writeln!(out, "{ends},{},{granted},{},{held}", claim.owner, reason.as_str().unwrap_or_default())?;
        }
        Ok(())
    }

    fn claims_in(&self, text: &str) -> Result<Vec<ListedClaim<Id>>> {
        let mut lines = (1..).zip(text.trim_start_matches('\u{feff}').lines()).filter(|(_, line)| !line.is_empty());
        let names = fields_of(lines.next().context("the table is empty, and has not even a heading")?.1)?;
        for (at, name) in names.iter().enumerate() {
            let is_fit = COLUMNS.contains(&&**name) && !names[..at].contains(name);
            ensure!(is_fit, "the first line names the columns, each once, from {}: not {name:?}", COLUMNS.join(", "));
        }
        let claim = |line| {
            let fields = fields_of(line)?;
            ensure!(fields.len() == names.len(), "it has {} fields, and the heading {}", fields.len(), names.len());
            let field =
                |name| names.iter().zip(&fields).find(|(it, field)| *it == name && !field.is_empty()).map(|it| &**it.1);
            let number = |name| {
                field(name).map(str::parse::<u64>).transpose().with_context(|| format!("{name} is no whole number"))
            };
            let end = |name| field(name).map(Id::from).with_context(|| format!("{name} is missing"));
            let owner = number("owner")?.or(self.owner).context("owner is missing: add the column, or --owner")?;
            let renew = match field("renew").map(str::to_ascii_lowercase).as_deref() {
                None => self.renew,
                Some("true" | "1") => true,
                Some("false" | "0") => false,
                Some(_) => bail!("renew is true or false"),
            };
            let ttl_ms =
                number("ttl_ms")?.map(u32::try_from).transpose().context("ttl_ms is over a week")?.or(self.ttl_ms);
            let claim = Claim { left: end("left")?, right: end("right")?, owner };
            Ok(ListedClaim {
                claim,
                terms: ClaimTerms { ttl_ms, renew, if_unclaimed: self.if_unclaimed && !renew },
                group: number("group")?,
            })
        };
        lines.map(|(number, line)| claim(line).with_context(|| format!("line {number}"))).collect()
    }
}

fn fields_of(line: &str) -> Result<Vec<String>> {
    let (mut fields, mut unread) = (Vec::new(), Some(line.as_bytes()));
    while let Some(text) = unread {
        let (field, rest) = leading_csv_field(text).map_err(|fault| anyhow!(fault))?;
        fields.push(String::from_utf8_lossy(&field).into());
        unread = rest.strip_prefix(b",");
    }
    Ok(fields)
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
