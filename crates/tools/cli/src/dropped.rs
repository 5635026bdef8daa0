//! `roundhouse dropped`, `undrop` and `purge`.

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_client::{Client, DroppedGraph, Graph};

use crate::connect::Connect;
use crate::graphs::name_width;
use crate::write_json;

/// The flags of `roundhouse dropped`.
#[derive(clap::Args)]
pub struct ListDropped {
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ListDropped {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let graphs = self.connect.client()?.dropped_graphs().await?;
        if self.json {
            return Ok(write_json(out, &serde_json::json!({ "graphs": graphs }))?);
        }
        let width = name_width(graphs.iter().map(|graph| graph.name.name()));
        writeln!(out, "{:width$}  {:>10}  {:12}  {:>12}  dropped", "graph", "id", "measure", "updates")?;
        for DroppedGraph { name, id, definition, saved_updates, age_ms } in graphs {
            let age = humantime::format_duration(Duration::from_secs(age_ms / 1000));
            writeln!(out, "{name:width$}  {id:10}  {:12}  {saved_updates:12}  {age} ago", definition.measure)?;
        }
        Ok(())
    }
}

/// Some dropped graphs of one name.
#[derive(clap::Args)]
pub struct Dropped {
    /// The name that it had.
    graph: Graph,
    /// Its id, if several of that name have been dropped.
    #[arg(long)]
    id: Option<u64>,
    #[command(flatten)]
    connect: Connect,
}

impl Dropped {
    /// At least one, the last dropped first.
    async fn find(&self, client: &Client) -> Result<Vec<DroppedGraph>> {
        let mut found = client.dropped_graphs().await?;
        found.retain(|it| it.name == self.graph && self.id.is_none_or(|id| id == it.id));
        ensure!(!found.is_empty(), "no such dropped graph {} is kept: see `roundhouse dropped`", self.graph);
        Ok(found)
    }

    pub async fn purge(self, out: &mut impl Write) -> Result<()> {
        let client = self.connect.client()?;
        for dropped in self.find(&client).await? {
            client.purge_graph(&dropped).await?;
            writeln!(out, "The dropped graph {} with the id {} is purged.", dropped.name, dropped.id)?;
        }
        Ok(())
    }
}

/// The flags of `roundhouse undrop`.
#[derive(clap::Args)]
pub struct Undrop {
    /// Another name for it, if its own is in use again.
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<Graph>,
    #[command(flatten)]
    dropped: Dropped,
}

impl Undrop {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let (client, name) = (self.dropped.connect.client()?, self.new_name.unwrap_or(self.dropped.graph));
        let dropped = &self.dropped.find(&client).await?[0];
        let batch = client.undrop_graph(dropped, name).await?;
        Ok(writeln!(out, "The graph that had the id {} is back as {name}, from batch {batch}.", dropped.id)?)
    }
}
