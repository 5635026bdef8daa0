//! `roundhouse status`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use roundhouse_client::Status;

use crate::connect::Connect;
use crate::graphs::name_width;
use crate::write_json;

/// The flags of `roundhouse status`.
#[derive(clap::Args)]
pub struct ShowStatus {
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ShowStatus {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let status = self.connect.client()?.status().await?;
        if self.json { write_json(out, &status) } else { describe(out, status.clone()) }
            .and_then(|()| out.flush())
            // A reader that has gone must not make an unhealthy cluster's exit code 0.
            .or_else(|error| if status.healthy { Err(error) } else { Ok(()) })?;
        ensure!(status.healthy, "the cluster is not healthy");
        Ok(())
    }
}

fn describe(out: &mut impl Write, Status { healthy, leader, details }: Status) -> io::Result<()> {
    let details = serde_json::Value::Object(details);
    writeln!(out, "{}", if healthy { "Healthy." } else { "Not healthy:" })?;
    for problem in details["problems"].as_array().into_iter().flatten().filter_map(|problem| problem.as_str()) {
        writeln!(out, "  - {problem}")?;
    }
    for warning in details["warnings"].as_array().into_iter().flatten().filter_map(|warning| warning.as_str()) {
        writeln!(out, "Warning: {warning}")?;
    }
    if let Some(why) = details["single_point_of_failure"].as_str().filter(|_| leader.is_some()) {
        writeln!(out, "It would not survive the loss of a node: {why}")?;
    }
    if let Some(silent) = details["silent"].as_array().filter(|nodes| !nodes.is_empty()) {
        writeln!(out, "Silent nodes: {}", Vec::from_iter(silent.iter().map(ToString::to_string)).join(", "))?;
    }
    // The figures come from the leader.
    let Some(leader) = leader else { return Ok(()) };
    let fullness = details["fullness"].as_f64().unwrap_or_default();
    writeln!(out, "Node {leader} leads the log. The fullest node has given out {:.0}% of its room.", 100. * fullness)?;
    if let Some(version) = details["version"].as_str() {
        writeln!(out, "The node that answered runs version {version}.")?;
    }
    let graphs =
        || details["published"].as_object().into_iter().flat_map(|by_graph| by_graph.keys().map(String::as_str));
    let width = name_width(graphs());
    writeln!(out, "\n{:width$}    published batch    saved updates    freshness    waiting for     memory", "graph")?;
    for graph in graphs() {
        let memory = HumanBytes(details["memory_bytes"][graph].as_u64().unwrap_or_default()).to_string();
        let [batch, saved, freshness_ms, waiting_ms] = ["published", "saved_updates", "freshness_ms", "waiting_ms"]
            .map(|name| details[name][graph].as_u64().unwrap_or_default());
        let saved = HumanCount(saved).to_string();
        writeln!(out, "{graph:width$} {batch:18} {saved:>16} {freshness_ms:9} ms {waiting_ms:11} ms {memory:>10}")?;
    }
    Ok(())
}
