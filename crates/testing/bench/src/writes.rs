//! Saves a run's writes and their receipts, so that the outside checker can judge the same run.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use roundhouse_client::{Body, Graph, Op};
use roundhouse_model::Rules;
use serde_json::{Value, json};

use crate::record::{Record, Sent};

/// Writes a line of JSON for each request. The file appears whole, as that tells the checker that the run is over.
pub fn save(path: &Path, record: &Record, graphs: [(Graph, Rules, &[Sent]); 2]) -> Result<()> {
    let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?);
    let unix_us = |moment: Instant| (unix_now - now.duration_since(moment)).as_micros() as u64;
    let unfinished = path.with_extension("part");
    let mut file = BufWriter::new(File::create(&unfinished)?);
    if let Some(sample) = sample(record) {
        writeln!(file, "{sample}")?;
    }
    for (graph, rules, requests) in graphs {
        for sent in requests {
            // The checker is not told of claims, and a release changes no edge.
            let updates = Vec::from_iter(sent.updates.iter().copied().filter(|update| update.op != Op::Release));
            let line = json!({
                "graph": graph.name(),
                "due_unix_us": unix_us(sent.due),
                "saved_unix_us": unix_us(sent.saved),
                "receipt": {"batch": sent.receipt.batch, "position": sent.receipt.position},
                "csv": str::from_utf8(Body::by_rules(&updates, rules).as_ref())?,
            });
            serde_json::to_writer(&mut file, &line)?;
            writeln!(file)?;
        }
    }
    file.flush()?;
    Ok(fs::rename(unfinished, path)?)
}

/// What makes up for abridged requests: the followed loads' edges as of the first step, and the totals of the whole graph.
fn sample(record: &Record) -> Option<Value> {
    let run = record.planted.as_ref()?;
    let changes = record.sent.iter().filter_map(|sent| Some((sent.receipt.batch, sent.abridged?.change)));
    let changes = [(record.seen[0].matching.batch, run.found)].into_iter().chain(changes);
    Some(json!({"sample": {
        "lefts_divisible_by": run.start.loads_per_followed(),
        "is_weighted": record.is_weighted,
        "batch": record.steps[0].batch,
        "edges": Vec::from_iter(record.followed_inserts().map(|update| (update.src, update.dst))),
        "changes": Vec::from_iter(changes.map(|(batch, change)| (batch, (change.digest, change.edges)))),
    }}))
}
