//! `roundhouse what-if`.

use std::io::Write;

use anyhow::Result;
use roundhouse_client::{At, Batch, Body, Graph, Id, Shift, WhatIf, WhatIfSide};

use crate::connect::Connect;
use crate::load::csv_ends;
use crate::write_json;

/// The flags of `roundhouse what-if`.
#[derive(clap::Args)]
pub struct AskWhatIf {
    /// Up to 1,000 lines of updates, such as close,12,40 or insert,12,40,900
    #[arg(required = true, value_name = "UPDATE")]
    updates: Vec<String>,
    /// The graph.
    #[arg(long, default_value = "routes")]
    graph: Graph,
    /// How many edges to list each way, up to 10,000.
    #[arg(short, default_value_t = 10)]
    k: usize,
    /// Waits for this batch or a later one.
    #[arg(long, value_name = "BATCH")]
    min_batch: Option<u64>,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl AskWhatIf {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let client = self.connect.client()?.with_ids::<Id>().on(self.graph);
        let at = self.min_batch.map_or(At::Latest, |batch| At::AtLeast(Batch(batch)));
        let answer = client.what_if(Body::of_csv(self.updates.join("\n").into()), self.k, at).await?;
        if self.json {
            return Ok(write_json(out, &answer)?);
        }
        let WhatIf { batch, method, before, after, gains, losses } = answer;
        writeln!(out, "Batch {batch}: the scores are {}.", if method == "exact" { "exact" } else { "estimates" })?;
        for (when, WhatIfSide { unserved, cost, .. }) in [("Before", before), ("After", after)] {
            if let Some((unserved, cost)) = unserved.zip(cost) {
                writeln!(out, "{when}: an amount of {unserved} has no path, and the rest costs {cost}.")?;
            }
        }
        for (title, shifts) in [("gains", gains), ("losses", losses)] {
            writeln!(out, "\n  before     after  {title}")?;
            for Shift { src, dst, before, after } in shifts {
                writeln!(out, "{before:8.6}  {after:8.6}  {}", csv_ends(&src, &dst))?;
            }
        }
        Ok(())
    }
}
