//! `roundhouse nodes`.

use std::io::Write;

use anyhow::Result;
use indicatif::HumanBytes;
use roundhouse_client::Member;

use crate::connect::Connect;
use crate::write_json;

/// The flags of `roundhouse nodes`.
#[derive(clap::Args)]
pub struct ListNodes {
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ListNodes {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let members = self.connect.client()?.members().await?;
        if self.json {
            return Ok(write_json(out, &serde_json::json!({ "nodes": members }))?);
        }
        let head = ["id", "machine", "zone", "roles", "state", "version", "memory", "cap"].map(String::from);
        let rows = Vec::from_iter([head].into_iter().chain(members.into_iter().map(row)));
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths = Vec::from_iter((0..rows[0].len()).map(width));
        for row in &rows {
            let line = String::from_iter(row.iter().zip(&widths).map(|(field, &width)| format!("{field:width$}  ")));
            writeln!(out, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

fn row(member: Member) -> [String; 8] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".into());
    [
        member.id.to_string(),
        member.machine,
        or_dash(member.zone),
        member.roles.join(","),
        member.live.map_or("unknown", |is_live| if is_live { "up" } else { "silent" }).into(),
        or_dash(member.version),
        or_dash(member.vitals.map(|vitals| HumanBytes(vitals.resident_bytes).to_string())),
        HumanBytes(member.memory_bytes_max).to_string(),
    ]
}
