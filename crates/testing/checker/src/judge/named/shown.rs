//! The bodies of reads of a named graph. Every number has to be a JSON number.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer};

use crate::answers::{Changes, Summary, changes, digest, pair};
use crate::numbered::{csv_line, numbered};
use crate::record::{Answer, Named, View};
use crate::reference::{Claim, Ids, Kind, Pair, Side};

/// Prices are kept with so many more places than the graph's weights.
const PRICE_PLACES: usize = 20;
pub const PRICE_UNIT: u128 = 10_u128.pow(PRICE_PLACES as u32);

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Weighed {
    #[serde(flatten)]
    pub summary: Summary,
    pub weight: u64,
    pub claimed: u64,
    pub cost: Option<u64>,
    #[serde(flatten)]
    pub steadiness: IfShown,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Steadiness {
    pub switch_cost: f64,
    pub exact: bool,
    pub cost_bound: Option<u64>,
}

impl Steadiness {
    /// The switch cost in hundredths of the graph's smallest weight.
    pub fn hundredths(self) -> u64 {
        (self.switch_cost * 100.0).round() as u64
    }
}

/// Gateways of release 0.3.0 leave it out, so during an upgrade only some answers have it.
#[derive(Clone, Copy, Debug)]
pub struct IfShown(pub Option<Steadiness>);

impl PartialEq for IfShown {
    fn eq(&self, other: &Self) -> bool {
        self.0.zip(other.0).is_none_or(|(own, other)| own == other)
    }
}

impl<'de> Deserialize<'de> for IfShown {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields {
            switch_cost: Option<f64>,
            exact: Option<bool>,
            cost_bound: Option<u64>,
        }
        let Fields { switch_cost, exact, cost_bound } = Fields::deserialize(from)?;
        match (switch_cost, exact) {
            (Some(switch_cost @ 0.0..), Some(exact)) => Ok(Self(Some(Steadiness { switch_cost, exact, cost_bound }))),
            (None, None) => Ok(Self(None)),
            _ => Err(serde::de::Error::custom("`exact` goes with a `switch_cost` of 0 or more")),
        }
    }
}

/// What matters here of a result of betweenness.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Ranked {
    pub vertices: u64,
    pub demand: Option<u64>,
    pub unserved: Option<u64>,
    pub cost: Option<u64>,
    pub edges: u64,
    #[serde(deserialize_with = "digest")]
    pub graph_digest: u64,
    pub top: Vec<Scored>,
}

/// A vertex or an edge, with its betweenness.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Scored {
    pub vertex: Option<u64>,
    pub src: Option<u64>,
    pub dst: Option<u64>,
    pub score: f64,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct OfLeft {
    pub left: u64,
    pub right: Option<u64>,
    pub weight: Option<u32>,
    pub owner: Option<u64>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct OfRight {
    pub left: Option<u64>,
    pub right: u64,
    pub lefts: Vec<u64>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Edges {
    pub degree: usize,
    pub edges: Vec<Edge>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Edge {
    pub src: u64,
    pub dst: u64,
    pub weight: u32,
}

/// What a read showed. Lists that may come in any order are sorted.
#[derive(Debug, PartialEq)]
pub enum Shown {
    Summary(Weighed),
    Ranked(Ranked),
    Score(Scored),
    Pairs(Vec<Pair>),
    Claims(Vec<Claim>),
    Changes(Changes),
    Left(OfLeft),
    Right(OfRight),
    Edges(Edges),
    /// In [`PRICE_UNIT`]s.
    Prices(Vec<(u64, u128)>),
}

impl Shown {
    pub fn parse(graph: &Named, view: View, answer: &Answer) -> Result<(u64, Shown)> {
        let is_csv = matches!(view, View::Pairs | View::Claims | View::Changes(_) | View::Prices);
        let answer = &if view == View::Prices { answer.clone() } else { numbered(graph, answer, is_csv)? };
        let (batch, lines) = (answer.batch.context("no Roundhouse-Batch header")?, answer.body.lines());
        if !is_csv {
            let stated = answer.json::<serde_json::Value>()?["batch"].as_u64();
            ensure!(stated == Some(batch), "the header says batch {batch} and the body {stated:?}");
        }
        let shown = match view {
            View::Score(_) => Shown::Score(answer.json()?),
            View::TopEdges(_) => Shown::Ranked(answer.json()?),
            View::Summary if !graph.kind.is_matching() => Shown::Ranked(answer.json()?),
            View::Summary => Shown::Summary(answer.json()?),
            View::Pairs => Shown::Pairs(sorted(lines.map(pair).collect::<Result<_>>()?)),
            View::Claims => Shown::Claims(sorted(lines.map(claim).collect::<Result<_>>()?)),
            View::Prices => Shown::Prices(sorted(lines.map(|line| price(graph, line)).collect::<Result<_>>()?)),
            View::Changes(_) => {
                let Changes { removed, added } = changes(lines)?;
                Shown::Changes(Changes { removed: sorted(removed), added: sorted(added) })
            }
            View::Partners(Side::Left, _) => Shown::Left(answer.json()?),
            View::Partners(Side::Right, _) => Shown::Right(answer.json()?),
            View::Edges(..) => Shown::Edges(answer.json()?),
        };
        Ok((batch, shown))
    }
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items
}

fn price(graph: &Named, line: &str) -> Result<(u64, u128)> {
    let line = if graph.ids == Ids::Texts { csv_line(line, 1)? } else { line.to_owned() };
    let (right, price) = line.trim_end().split_once(',').with_context(|| format!("line {line:?} is no price"))?;
    let (whole, fraction) = price.split_once('.').unwrap_or((price, ""));
    let places = PRICE_PLACES + if graph.kind == Kind::Rides { 2 } else { 0 };
    ensure!(fraction.len() <= places, "the price {price} has too many places");
    Ok((right.parse()?, format!("{whole}{fraction:0<places$}").parse()?))
}

fn claim(line: &str) -> Result<Claim> {
    let (ends, owner) = line.rsplit_once(',').with_context(|| format!("line {line:?} is no claim"))?;
    let (left, right) = pair(ends)?;
    Ok(Claim { left, right, owner: owner.parse()? })
}
