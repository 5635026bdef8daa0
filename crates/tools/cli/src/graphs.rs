//! `roundhouse graphs`, `create`, `quota` and `drop`.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use roundhouse_client::{Decimal, Definition, Graph, Ids, Listed, Objective};

use crate::connect::Connect;
use crate::write_json;

/// The flags of `roundhouse graphs`.
#[derive(clap::Args)]
pub struct ListGraphs {
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ListGraphs {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let graphs = self.connect.client()?.graphs().await?;
        if self.json {
            return Ok(write_json(out, &serde_json::json!({ "graphs": graphs }))?);
        }
        let width = name_width(graphs.iter().map(|graph| graph.name.name()));
        writeln!(out, "{:width$}  measure       quota      weights", "graph")?;
        for Listed { name, definition } in graphs {
            let Definition { measure, weighted, decimals, directed, max_bytes, .. } = definition;
            let costs = definition.unmatched_cost.map(|cost| format!("costs, unmatched {cost}"));
            let switch = definition.switch_cost.map(|cost| format!(", switch cost {cost}")).unwrap_or_default();
            let quota = max_bytes.map_or("none".into(), |bytes| ByteSize(bytes).to_string());
            let ids = if definition.ids == Ids::Text { ", text ids" } else { "" };
            let note = if directed { ", directed" } else { "" };
            let demand = if definition.demand { ", demand" } else { "" };
            let places = decimals.map(|places| format!(", with {places} decimals")).unwrap_or_default();
            writeln!(
                out,
                "{name:width$}  {measure:12}  {quota:9}  {}{places}{switch}{note}{demand}{ids}",
                costs.as_deref().unwrap_or(if weighted { "yes" } else { "no" })
            )?;
        }
        Ok(())
    }
}

/// The width of a table's column of graphs.
pub fn name_width<'a>(names: impl Iterator<Item = &'a str>) -> usize {
    names.map(str::len).fold("graph".len(), usize::max)
}

/// The flags of `roundhouse create`.
#[derive(clap::Args)]
pub struct CreateGraph {
    /// Its name: 1 to 64 of a-z0-9_-
    graph: Graph,
    /// What to keep current on it: matching, betweenness, or another that the cluster's program has.
    #[arg(long, default_value = "matching")]
    measure: String,
    /// Gives a matching's edges weights, whose total it then maximises.
    // The matching then has the most weight, and not the most pairs: 0.994 of the optimum where greedy has 0.926
    // (BENCHMARKS.md). It is off because every edge then needs a weight, and memory for it. Turn it on if some pairs are worth
    // more than others. See journal/matching-priced.md.
    #[arg(long)]
    weighted: bool,
    /// Lets weights have fractions, which are rounded to this many places, from 0 to 6.
    #[arg(long, value_name = "PLACES")]
    decimals: Option<u8>,
    #[command(flatten)]
    settings: Settings,
    /// The most memory that it may take on all nodes together, such as 2GiB.
    #[arg(long, value_name = "SIZE")]
    max_bytes: Option<ByteSize>,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl CreateGraph {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let max_bytes = self.max_bytes.map(|size| size.as_u64());
        let definition = Definition { max_bytes, ..self.settings.define(&self.measure, self.weighted, self.decimals) };
        let batch = self.connect.client()?.create_graph(self.graph, &definition).await?;
        Ok(match self.json {
            true => write_json(out, &serde_json::json!({ "batch": batch })),
            false => writeln!(out, "The graph {} exists, since batch {batch}.", self.graph),
        }?)
    }
}

/// The further flags that define a graph.
#[derive(Clone, Copy, clap::Args)]
pub struct Settings {
    /// What a new graph's vertices are: number, or text of up to 128 bytes. [default: number, unless `load` finds other ids]
    #[arg(long, value_parser = ids)]
    pub ids: Option<Ids>,
    /// What a new matching strives for: max_weight, or min_cost, with which an edge's weight is its cost. `load` also takes it for your word on what the weights are, whatever their name. [default: max_weight]
    #[arg(long, value_parser = objective)]
    pub objective: Option<Objective>,
    /// With min_cost, what a left vertex without a pair costs. Every edge costs less. [default: the most that fits]
    #[arg(long, value_name = "COST", value_parser = amount, requires = "objective")]
    unmatched_cost: Option<Decimal>,
    /// The least gain for which a new matching undoes an unclaimed pair. [default: it follows how much weights differ]
    #[arg(long, value_name = "GAIN", value_parser = amount)]
    switch_cost: Option<Decimal>,
    /// In a new graph of betweenness, has an edge lead from src to dst only. A two-way street is then two edges.
    // Paths then obey one-way streets. It is off because an edge has no direction unless the user says so, and a job takes
    // twice as long. Turn it on if any edge is one-way, or differs by direction. See journal/betweenness-routes.md.
    #[arg(long)]
    directed: bool,
    /// In a new graph of betweenness, has scores count the amounts of lines `demand,FROM,TO,AMOUNT`, and not all pairs alike.
    // The scores then say where the user's own freight goes, exactly. It is off because they are all zero until some demand is
    // set. Turn it on if the origins and destinations are known. See journal/freight.md.
    #[arg(long)]
    demand: bool,
    /// How long a new graph of betweenness may put a result off to save work, while no reader waits for it. [default: 10000]
    #[arg(long, value_name = "MS")]
    refresh_ms: Option<u32>,
}

fn objective(text: &str) -> Result<Objective> {
    Ok(serde_json::from_value(text.replace('-', "_").into())?)
}

fn ids(text: &str) -> Result<Ids> {
    Ok(serde_json::from_value(text.into())?)
}

fn amount(text: &str) -> Result<Decimal> {
    Decimal::parse(text.as_bytes()).context("it is a number such as 12.5, without a sign")
}

impl Settings {
    /// The definition that a user means. Only a matching may be without weights.
    pub fn define(self, measure: &str, weighted: bool, decimals: Option<u8>) -> Definition {
        let objective = self.objective.unwrap_or_default();
        let usual = Definition::new(
            measure,
            weighted || objective == Objective::MinCost || decimals.is_some() || measure != "matching",
        );
        Definition {
            decimals,
            ids: self.ids.unwrap_or_default(),
            objective,
            unmatched_cost: self.unmatched_cost,
            switch_cost: self.switch_cost,
            directed: self.directed,
            demand: self.demand,
            refresh_ms: self.refresh_ms.unwrap_or(usual.refresh_ms),
            ..usual
        }
    }
}

/// The flags of `roundhouse quota`.
#[derive(clap::Args)]
pub struct SetQuota {
    /// Its name.
    graph: Graph,
    /// The most memory that it may take on all nodes together, such as 2GiB.
    #[arg(long, value_name = "SIZE", required_unless_present = "none")]
    max_bytes: Option<ByteSize>,
    /// Lets it take any amount.
    #[arg(long, conflicts_with = "max_bytes")]
    none: bool,
    #[command(flatten)]
    connect: Connect,
}

impl SetQuota {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        self.connect.client()?.set_quota(self.graph, self.max_bytes.map(|size| size.as_u64())).await?;
        Ok(match self.max_bytes {
            Some(size) => writeln!(out, "The graph {} may take up to {size}.", self.graph),
            None => writeln!(out, "The graph {} has no quota.", self.graph),
        }?)
    }
}

/// The flags of `roundhouse drop`.
#[derive(clap::Args)]
pub struct DropGraph {
    /// Its name.
    graph: Graph,
    #[command(flatten)]
    connect: Connect,
}

impl DropGraph {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        ensure!(self.connect.client()?.drop_graph(self.graph).await?, "there is no graph {}", self.graph);
        Ok(writeln!(out, "The graph {} is dropped.", self.graph)?)
    }
}
