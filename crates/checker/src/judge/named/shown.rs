//! The bodies of reads of a named graph. Every number has to be a JSON number.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::answers::{Changes, Summary, changes_of, claim, digest, pair};
use crate::record::{Answer, View};
use crate::reference::{Claim, Kind, Pair, Side};

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Weighed {
    #[serde(flatten)]
    pub summary: Summary,
    pub weight: u64,
    pub claimed: u64,
}

/// What matters here of a result of betweenness.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Ranked {
    pub edges: u64,
    #[serde(deserialize_with = "digest")]
    pub graph_digest: u64,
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

/// What `explain` adds, but for prices and capacities, which may be of a later batch.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Explanation {
    pub known: bool,
    pub degree: usize,
    pub options: Vec<Alternative>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Alternative {
    pub left: u64,
    pub right: u64,
    pub weight: u32,
    pub held_by: Vec<Holder>,
    pub held_by_more: bool,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Holder {
    pub left: u64,
    pub right: u64,
    pub claimed: bool,
    pub owner: Option<u64>,
}

/// What a read showed. Lists that may come in any order are sorted.
#[derive(Debug, PartialEq)]
pub enum Shown {
    Summary(Weighed),
    Ranked(Ranked),
    Pairs(Vec<Pair>),
    Claims(Vec<Claim>),
    Changes(Changes),
    ClaimChanges(Changes<Claim>),
    Explained(Box<Shown>, Explanation),
    Left(OfLeft),
    Right(OfRight),
    Edges(Edges),
}

impl Shown {
    pub fn parse(kind: Kind, view: View, answer: &Answer) -> Result<(u64, Shown)> {
        let (batch, lines) = (answer.batch.context("no Roundhouse-Batch header")?, answer.body.lines());
        if !matches!(view, View::Pairs | View::Claims | View::Changes(_) | View::ClaimChanges(_)) {
            let stated = answer.json::<serde_json::Value>()?["batch"].as_u64();
            ensure!(stated == Some(batch), "the header says batch {batch} and the body {stated:?}");
        }
        let shown = match view {
            View::Summary if kind == Kind::Undirected => Shown::Ranked(answer.json()?),
            View::Summary => Shown::Summary(answer.json()?),
            View::Pairs => Shown::Pairs(sorted(lines.map(pair).collect::<Result<_>>()?)),
            View::Claims => Shown::Claims(sorted(lines.map(claim).collect::<Result<_>>()?)),
            View::Changes(_) => Shown::Changes(in_order(changes_of(lines, pair)?)),
            View::ClaimChanges(_) => Shown::ClaimChanges(in_order(changes_of(lines, claim)?)),
            View::Explained(side, id) => {
                Shown::Explained(Shown::parse(kind, View::Partners(side, id), answer)?.1.into(), answer.json()?)
            }
            View::Partners(Side::Left, _) => Shown::Left(answer.json()?),
            View::Partners(Side::Right, _) => Shown::Right(answer.json()?),
            View::Edges(..) => Shown::Edges(answer.json()?),
        };
        Ok((batch, shown))
    }
}

fn in_order<T: Ord>(Changes { removed, added }: Changes<T>) -> Changes<T> {
    Changes { removed: sorted(removed), added: sorted(added) }
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items
}
