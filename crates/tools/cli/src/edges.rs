//! `roundhouse edges`, and what `roundhouse matching --explain` adds.

use std::io::{self, Write};

use anyhow::Result;
use indicatif::HumanCount;
use roundhouse_client::{Alternative, At, Batch, Edge, Explanation, Graph, Holder, Id, Unpaired, Vertex};

use crate::connect::Connect;
use crate::load::csv_ends;
use crate::write_json;

/// The flags of `roundhouse edges`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whose").required(true))]
pub struct ShowEdges {
    /// The graph. By default `compat`, or with --vertex `routes`.
    #[arg(long)]
    graph: Option<Graph>,
    /// A left vertex of a matching's graph.
    #[arg(long, value_name = "ID", group = "whose")]
    left: Option<Id>,
    /// A right vertex of a matching's graph.
    #[arg(long, value_name = "ID", group = "whose")]
    right: Option<Id>,
    /// A vertex of a graph without sides.
    #[arg(long, value_name = "ID", group = "whose")]
    vertex: Option<Id>,
    /// In a directed graph, lists the edges that reach the vertex, and not those that leave it.
    #[arg(long, conflicts_with_all = ["left", "right"])]
    incoming: bool,
    /// Lists and counts only the edges on which a new claim could be granted.
    #[arg(long, conflicts_with = "vertex")]
    open: bool,
    /// How many edges to list, up to 10,000.
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// Waits for this batch or a later one, and takes a stale result if the gateway is cut off.
    #[arg(long, value_name = "BATCH")]
    min_batch: Option<u64>,
    /// Prints JSON, and not CSV.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ShowEdges {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let vertex = self.left.map(Vertex::Left).or(self.right.map(Vertex::Right));
        let vertex = vertex
            .or(self.vertex.map(if self.incoming { Vertex::Dst } else { Vertex::Src }))
            .expect("one of them is required");
        let client = self.graph.into_iter().fold(self.connect.client()?.with_ids(), |client, graph| client.on(graph));
        let at = self.min_batch.map(Batch).map_or(At::Latest, At::AtLeast);
        let (found, kind) = match self.open {
            true => (client.open_edges(vertex, self.limit, at).await?, "open edges"),
            false => (client.edges(vertex, self.limit, at).await?, "edges"),
        };
        if self.json {
            return Ok(write_json(out, &found)?);
        }
        let [listed, degree] = [found.edges.len() as u64, found.degree].map(HumanCount);
        remark!("Batch {}: {listed} of its {degree} {kind}.", found.batch);
        writeln!(out, "src,dst,weight")?;
        Ok(found
            .edges
            .iter()
            .try_for_each(|Edge { src, dst, weight }| writeln!(out, "{},{weight}", csv_ends(src, dst)))?)
    }
}

/// Lists the options of a vertex, which `is_left` or right.
pub fn describe_options(
    out: &mut impl Write,
    explanation: &Explanation<Id>,
    is_left: bool,
    has_costs: bool,
) -> io::Result<()> {
    let Explanation { known, degree, capacity, options, reason, .. } = explanation;
    if let Some(reason) = reason.filter(|&it| it != Unpaired::NoEdges) {
        writeln!(out, "That is because {reason}.")?;
    }
    if !known {
        return writeln!(out, "It has no edges, so the graph does not know it.");
    }
    let capacity = capacity.filter(|&it| it != 1).map(|it| format!(" and a capacity of {it}")).unwrap_or_default();
    let (best, noun) = if has_costs { ("cheapest", "cost") } else { ("heaviest", "weight") };
    writeln!(out, "It has {} edges{capacity}. The {best}:\n", HumanCount(*degree))?;
    let (own_side, other_side) = if is_left { ("left", "right") } else { ("right", "left") };
    let other = |option: &Alternative<Id>| if is_left { &option.right } else { &option.left }.to_string();
    let width = options.iter().map(|option| other(option).chars().count()).fold(other_side.len(), usize::max);
    let price = |option: &Alternative<Id>| match (option.worth, option.price) {
        (Some(worth), _) => worth.to_string(),
        (None, price) => price.map_or("?".into(), |price| format!("{price:.2}")),
    };
    let price_width = options.iter().map(|option| price(option).len()).fold(10, usize::max);
    writeln!(out, "  {other_side:>width$}  {noun:>10}  {:>price_width$}  held by", "price")?;
    for option in options {
        let holder = |Holder { left, right, owner, .. }: &Holder<Id>| {
            let claim = owner.map(|owner| format!(" (claimed by {owner})")).unwrap_or_default();
            format!("{own_side} {}{claim}", if is_left { left } else { right })
        };
        let mut notes = Vec::from_iter(option.held_by.iter().map(holder));
        notes.extend(option.held_by.is_empty().then(|| "nobody".into()));
        notes.extend(option.held_by_more.then(|| "and more".into()));
        notes.extend(option.capacity.filter(|&it| it != 1).map(|it| format!("of a capacity of {it}")));
        let price = price(option);
        writeln!(
            out,
            "  {:>width$}  {:10}  {price:>price_width$}  {}",
            other(option),
            option.weight,
            notes.join(", ")
        )?;
    }
    Ok(())
}
