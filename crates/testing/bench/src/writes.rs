//! Saves a run's writes and their receipts, so that the outside checker can judge the same run.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use roundhouse_client::{Body, Graph};
use roundhouse_model::Rules;
use serde_json::json;

use crate::record::Sent;

/// Writes a line of JSON for each request. The file appears whole, as that tells the checker that the run is over.
pub fn save(path: &Path, graphs: [(Graph, Rules, &[Sent]); 2]) -> Result<()> {
    let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?);
    let unix_us = |moment: Instant| (unix_now - now.duration_since(moment)).as_micros() as u64;
    let unfinished = path.with_extension("part");
    let mut file = BufWriter::new(File::create(&unfinished)?);
    for (graph, rules, requests) in graphs {
        for sent in requests {
            let line = json!({
                "graph": graph.name(),
                "due_unix_us": unix_us(sent.due),
                "saved_unix_us": unix_us(sent.saved),
                "receipt": {"batch": sent.receipt.batch, "position": sent.receipt.position},
                "csv": str::from_utf8(Body::by_rules(&sent.updates, rules).as_ref())?,
            });
            serde_json::to_writer(&mut file, &line)?;
            writeln!(file)?;
        }
    }
    file.flush()?;
    Ok(fs::rename(unfinished, path)?)
}
