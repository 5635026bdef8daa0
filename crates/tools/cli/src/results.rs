//! `roundhouse matching` and `top`.

use std::io::{self, Write};

use anyhow::Result;
use indicatif::HumanCount;
use roundhouse_client::{
    At, Batch, Betweenness, Claim, Client, EdgeScore, Explanation, Graph, Id, Lookup, Matching, Objective, Pair, Row,
    Rows, Score, VertexScore, WhichPairs,
};
use serde_json::json;

use crate::connect::Connect;
use crate::edges::describe_options;
use crate::load::csv_ends;
use crate::prices::{describe_exactness, list_prices};
use crate::ticks::list_offers;
use crate::write_json;

/// Which batch answers. Without either flag, the latest does.
#[derive(clap::Args)]
#[group(multiple = false)]
struct Which {
    /// Reads exactly this batch.
    #[arg(long)]
    batch: Option<u64>,
    /// Waits for this batch or a later one, and takes a stale result if the gateway is cut off.
    #[arg(long, value_name = "BATCH")]
    min_batch: Option<u64>,
}

impl Which {
    fn at(&self) -> At {
        match (self.batch, self.min_batch) {
            (Some(batch), _) => At::Exactly(Batch(batch)),
            (_, Some(batch)) => At::AtLeast(Batch(batch)),
            _ => At::Latest,
        }
    }
}

/// The flags of `roundhouse matching`.
#[derive(clap::Args)]
pub struct ShowMatching {
    /// The graph.
    #[arg(long, default_value = "compat")]
    graph: Graph,
    /// Prints the partner of this left vertex.
    #[arg(long, value_name = "ID", groups = ["part", "vertex"])]
    left: Option<Id>,
    /// Prints the partners of this right vertex.
    #[arg(long, value_name = "ID", groups = ["part", "vertex"])]
    right: Option<Id>,
    /// Adds that vertex's heaviest edges, and who holds their other ends.
    #[arg(long, requires = "vertex", conflicts_with = "batch")]
    explain: bool,
    /// Prints all the pairs, as CSV or as lines of JSON.
    #[arg(long, group = "part")]
    pairs: bool,
    /// Adds each pair's weight or cost.
    #[arg(long, requires = "pairs", conflicts_with_all = ["vertex", "claims"])]
    weights: bool,
    /// Leaves out the pairs that are claimed.
    #[arg(long, requires = "pairs", conflicts_with_all = ["vertex", "claims"])]
    unclaimed: bool,
    /// Prints all the claims, likewise.
    #[arg(long, group = "part")]
    claims: bool,
    /// Prints the right vertices' prices, which prove the bound, likewise.
    #[arg(long, group = "part", conflicts_with_all = ["batch", "owner"])]
    prices: bool,
    /// Prints only this owner's claims.
    #[arg(long, requires = "claims", conflicts_with_all = ["vertex", "pairs"])]
    owner: Option<u64>,
    /// Prints only the claims that will run out, such as offers, or with false only those that will not.
    #[arg(long, requires = "claims", conflicts_with_all = ["vertex", "pairs", "prices"], value_name = "BOOL")]
    timed: Option<bool>,
    #[command(flatten)]
    which: Which,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

/// Prints the pairs as the gateway has written them.
async fn copy_pairs(out: &mut impl Write, mut rows: Rows<Pair<Id>>) -> Result<()> {
    remark!("Batch {}:", rows.batch());
    writeln!(out, "left,right")?;
    while let Some(pairs) = rows.next().await? {
        let lines = pairs.iter().map(|(left, right)| format!("{}\n", csv_ends(left, right)));
        out.write_all(String::from_iter(lines).as_bytes())?;
    }
    Ok(())
}

/// Prints them as lines of JSON.
async fn list_pairs(out: &mut impl Write, mut rows: Rows<Pair<Id>>) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Line {
        batch: Batch,
        left: Id,
        right: Id,
    }
    while let Some(pairs) = rows.next().await? {
        pairs.into_iter().try_for_each(|(left, right)| write_json(out, &Line { batch: rows.batch(), left, right }))?;
    }
    Ok(())
}

impl ShowMatching {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let (client, at) = (self.connect.client()?.with_ids::<Id>().on(self.graph), self.which.at());
        let lookup = match (self.left.clone(), self.right.clone()) {
            (Some(left), _) if self.explain => {
                return self.explain(out, &client, client.explain_left(left, at).await?).await;
            }
            (_, Some(right)) if self.explain => {
                return self.explain(out, &client, client.explain_right(right, at).await?).await;
            }
            (Some(left), _) => client.left(left, at).await?,
            (_, Some(right)) => client.right(right, at).await?,
            _ if self.weights || self.unclaimed => {
                let which = if self.unclaimed { WhichPairs::Unclaimed } else { WhichPairs::All };
                return list_offers(out, client.weighted_pairs(which, at).await?, self.weights, self.json).await;
            }
            _ if self.pairs && !self.json => return copy_pairs(out, client.pairs(at).await?).await,
            _ if self.pairs => return list_pairs(out, client.pairs(at).await?).await,
            _ if self.prices => return list_prices(out, client.prices(at).await?, self.json).await,
            _ if self.claims => {
                let claims = match (self.timed, self.owner) {
                    (Some(timed), owner) => client.claims_by_term(timed, owner, at).await?,
                    (None, Some(owner)) => client.claims_of(owner, at).await?,
                    (None, None) => client.claims(at).await?,
                };
                return self.list_claims(out, claims).await;
            }
            _ => return Ok(write_summary(out, &client.matching(at).await?, self.json)?),
        };
        if !self.json {
            return Ok(describe_lookup(out, lookup, self.has_costs(&client).await?)?);
        }
        // The API has other fields for each side, and has them even if they are empty.
        let Lookup { batch, left, right, weight, owner, until_ms, lefts } = lookup;
        let mut answer = match self.left {
            Some(_) => json!({ "batch": batch, "left": left, "right": right, "weight": weight, "owner": owner }),
            None => json!({ "batch": batch, "left": left, "right": right, "lefts": lefts }),
        };
        until_ms.into_iter().for_each(|until_ms| answer["until_ms"] = until_ms.into());
        Ok(write_json(out, &answer)?)
    }

    async fn has_costs(&self, client: &Client<Id>) -> Result<bool> {
        Ok(client.definition(self.graph).await?.is_some_and(|it| it.objective == Objective::MinCost))
    }

    async fn explain(&self, out: &mut impl Write, client: &Client<Id>, explanation: Explanation<Id>) -> Result<()> {
        if self.json {
            return Ok(write_json(out, &explanation)?);
        }
        let has_costs = self.has_costs(client).await?;
        describe_lookup(out, explanation.lookup.clone(), has_costs)?;
        Ok(describe_options(out, &explanation, self.left.is_some(), has_costs)?)
    }

    async fn list_claims(&self, out: &mut impl Write, mut rows: Rows<Claim<Id>>) -> Result<()> {
        if !self.json {
            remark!("Batch {}:", rows.batch());
            writeln!(out, "left,right,owner")?;
        }
        while let Some(claims) = rows.next().await? {
            for claim @ Claim { left, right, owner } in &claims {
                if self.json { write_json(out, claim) } else { writeln!(out, "{},{owner}", csv_ends(left, right)) }?;
            }
        }
        Ok(())
    }
}

pub fn write_summary(out: &mut impl Write, matching: &Matching, json: bool) -> io::Result<()> {
    if json {
        return write_json(out, matching);
    }
    let [size, edges] = [matching.size, matching.edges].map(HumanCount);
    let [weight, bound, cost, least] = [
        matching.weight,
        matching.upper_bound,
        matching.cost.unwrap_or_default(),
        matching.cost_bound.unwrap_or_default(),
    ]
    .map(|total| {
        let text = total.to_string();
        let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
        whole.parse().map_or(text.clone(), |whole| format!("{}{fraction}", HumanCount(whole)))
    });
    let claimed =
        if matching.claimed > 0 { format!(", {} of them claimed,", HumanCount(matching.claimed)) } else { "".into() };
    write!(out, "Batch {}: {size} pairs{claimed} among {edges} edges. ", matching.batch)?;
    let rival = if matching.claimed > 0 { "matching that keeps the claims" } else { "matching" };
    match matching.weight == matching.size {
        _ if matching.cost_bound.is_some_and(|it| it != 0) => {
            let keeping = if matching.claimed > 0 { " that keep the claims" } else { "" };
            write!(out, "They cost {cost}. No {size} pairs{keeping} cost less than {least}.")
        }
        _ if matching.cost.is_some() => write!(out, "They cost {cost}."),
        true => write!(out, "No {rival} has more than {bound}."),
        false => write!(out, "They weigh {weight}, and no {rival} more than {bound}."),
    }?;
    writeln!(out, "{}", describe_exactness(matching))
}

fn describe_lookup(
    out: &mut impl Write,
    Lookup { batch, left, right, weight, owner, until_ms, lefts }: Lookup<Id>,
    has_costs: bool,
) -> io::Result<()> {
    let noun = if has_costs { "cost" } else { "weight" };
    let weight = weight.filter(|&it| has_costs || it != 1).map(|it| format!(", at {noun} {it}")).unwrap_or_default();
    let until = until_ms.map(|ms| format!(", until the batch time {ms}")).unwrap_or_default();
    let owner = owner.map(|owner| format!(" Owner {owner} has claimed the pair{until}.")).unwrap_or_default();
    write!(out, "Batch {batch}: ")?;
    match (left, right) {
        (_, Some(right)) if lefts.len() > 1 => {
            writeln!(
                out,
                "right {right} is matched with lefts {}.",
                Vec::from_iter(lefts.iter().map(Id::to_string)).join(", ")
            )
        }
        (Some(left), Some(right)) => writeln!(out, "left {left} is matched with right {right}{weight}.{owner}"),
        (Some(left), None) => writeln!(out, "left {left} is unmatched."),
        (None, right) => writeln!(out, "right {} is unmatched.", right.map(|id| id.to_string()).unwrap_or_default()),
    }
}

/// The flags of `roundhouse top`.
#[derive(clap::Args)]
pub struct ShowTop {
    /// The graph.
    #[arg(long, default_value = "routes")]
    graph: Graph,
    /// How many to list, up to 10,000.
    #[arg(short, default_value_t = 10)]
    k: usize,
    /// Ranks the edges, and not the vertices.
    #[arg(long)]
    edges: bool,
    /// Prints this vertex's score, whatever its rank.
    #[arg(long, value_name = "ID", conflicts_with_all = ["k", "edges"])]
    vertex: Option<Id>,
    /// Prints every score that is not 0, in no order, as CSV or as lines of JSON.
    #[arg(long, conflicts_with_all = ["k", "vertex"])]
    all: bool,
    #[command(flatten)]
    which: Which,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl ShowTop {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let (client, at) = (self.connect.client()?.with_ids::<Id>().on(self.graph), self.which.at());
        match (self.all, self.edges) {
            (true, true) => return list_scores(out, client.edge_scores(at).await?, "src,dst", self.json).await,
            (true, false) => return list_scores(out, client.scores(at).await?, "vertex", self.json).await,
            (false, _) => {}
        }
        if let Some(vertex) = self.vertex {
            let found = client.score(vertex, at).await?;
            let VertexScore { batch, ref vertex, score, error_bound } = found;
            let within = if error_bound > 0.0 { format!(", give or take {error_bound:.6}") } else { String::new() };
            let words = format!("Batch {batch}: vertex {vertex} has a betweenness of {score:.6}{within}.");
            return Ok(if self.json { write_json(out, &found) } else { writeln!(out, "{words}") }?);
        }
        if self.edges {
            let result = client.edge_betweenness(self.k, at).await?;
            let row = |edge: &EdgeScore<Id>| ([edge.src.clone(), edge.dst.clone()], edge.score, edge.margin);
            return Ok(if self.json {
                write_json(out, &result)
            } else {
                describe_top(out, &result, ["src", "dst"], row)
            }?);
        }
        let (result, row) = (client.betweenness(self.k, at).await?, |each: &Score<Id>| {
            ([each.vertex.clone()], each.score, each.margin)
        });
        Ok(if self.json { write_json(out, &result) } else { describe_top(out, &result, ["vertex"], row) }?)
    }
}

/// Prints `rows`, whose ids have these `titles`.
async fn list_scores<T: Row + serde::Serialize>(
    out: &mut impl Write,
    mut rows: Rows<T>,
    titles: &str,
    json: bool,
) -> Result<()> {
    remark!("Batch {}:", rows.batch());
    if json {
        while let Some(scores) = rows.next().await? {
            scores.iter().try_for_each(|score| write_json(out, score))?;
        }
        return Ok(());
    }
    writeln!(out, "{titles},score")?;
    while let Some(lines) = rows.next_lines().await? {
        out.write_all(lines.as_bytes())?;
    }
    Ok(())
}

/// Each `row` has an id under each of the `titles`, a score, and perhaps a margin.
fn describe_top<T, const IDS: usize>(
    out: &mut impl Write,
    result: &Betweenness<T>,
    titles: [&str; IDS],
    row: impl Fn(&T) -> ([Id; IDS], f64, Option<f64>),
) -> io::Result<()> {
    let Betweenness { batch, vertices, edges, error_bound, confidence, top, .. } = result;
    write!(out, "Batch {batch}: {} vertices and {} edges. ", HumanCount(*vertices), HumanCount(*edges))?;
    if *error_bound == 0. {
        writeln!(out, "The scores are exact.")?;
    } else {
        writeln!(out, "With {:.0}% confidence, no score is off by more than {error_bound:.6}.", 100. * confidence)?;
    }
    if let (Some(demand), Some(unserved), Some(cost)) = (result.demand, result.unserved, &result.cost) {
        writeln!(
            out,
            "Of a demand of {}, {} has no path. The rest costs {cost}.",
            HumanCount(demand),
            HumanCount(unserved)
        )?;
    }
    if result.rough {
        writeln!(
            out,
            "Warning: this ranking is rough, as that is over half of the best score. `roundhouse status` says what would help."
        )?;
    }
    let lengths = top.iter().flat_map(|each| row(each).0).map(|id| id.to_string().chars().count());
    let width = lengths.chain(titles.map(str::len)).max().unwrap_or(0);
    writeln!(out, "\n rank  {}  betweenness", titles.map(|title| format!("{title:>width$}")).join("  "))?;
    (1..).zip(top.iter().map(row)).try_for_each(|(rank, (ids, score, margin))| {
        let margin = margin.filter(|&margin| margin > 0.0).map(|margin| format!(" ± {margin:.6}")).unwrap_or_default();
        writeln!(out, "{rank:5}  {}  {score:11.6}{margin}", ids.map(|id| format!("{id:>width$}")).join("  "))
    })
}
