//! The bodies of reads of a named graph. Every number has to be a JSON number.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::answers::{Changes, Summary, changes, digest, pair};
use crate::numbered::numbered;
use crate::record::{Answer, Named, View};
use crate::reference::{Claim, Pair, Side};

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Weighed {
    #[serde(flatten)]
    pub summary: Summary,
    pub weight: u64,
    pub claimed: u64,
    pub cost: Option<u64>,
}

/// What matters here of a result of betweenness.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Ranked {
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
}

impl Shown {
    pub fn parse(graph: &Named, view: View, answer: &Answer) -> Result<(u64, Shown)> {
        let is_csv = matches!(view, View::Pairs | View::Claims | View::Changes(_));
        let answer = &numbered(graph, answer, is_csv)?;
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

fn claim(line: &str) -> Result<Claim> {
    let (ends, owner) = line.rsplit_once(',').with_context(|| format!("line {line:?} is no claim"))?;
    let (left, right) = pair(ends)?;
    Ok(Claim { left, right, owner: owner.parse()? })
}
