//! A subscriber to a named graph's pairs and claims. What it holds after each batch counts as reads of that batch.

use std::collections::BTreeSet;
use std::fmt::Debug;

use anyhow::{Context, Result, ensure};

use super::life::{Life, Read};
use super::shown::Shown;
use crate::answers::{Changes, Piece, changes_of, claim};
use crate::judge::followed::check_piece;
use crate::judge::{Rule, Verdict};
use crate::record::{At, Call, Exchange, Follow, View};
use crate::reference::{Claim, Pair};

/// A graph has one at most, so each piece goes on from the last.
#[derive(Default)]
pub struct Subscriber {
    pairs: BTreeSet<Pair>,
    claims: BTreeSet<Claim>,
}

impl Subscriber {
    /// Applies a piece, and gives the reads that would have shown the same.
    pub fn take<'a>(&mut self, exchange: &'a Exchange, follow: Follow, events: &str) -> Result<Vec<(u64, Read<'a>)>> {
        let Piece::Batch { snapshot, changes, summary } = Piece::parse(events)? else { return Ok(Vec::new()) };
        if snapshot.is_some() {
            *self = Subscriber::default();
        }
        let claims = changes_of(Piece::data(events, "claims"), claim)?;
        [apply(&mut self.pairs, changes), apply(&mut self.claims, claims)].into_iter().collect::<Result<()>>()?;
        let weighed = serde_json::from_str(Piece::data(events, "batch").next().context("no summary")?)?;
        let at = if follow.from.is_none() { At::Plain } else { At::Exact(summary.batch) };
        let shown = [
            (View::Summary, Shown::Summary(weighed)),
            (View::Pairs, Shown::Pairs(self.pairs.iter().copied().collect())),
            (View::Claims, Shown::Claims(self.claims.iter().copied().collect())),
        ];
        Ok(shown.map(|(view, shown)| (summary.batch, Read { exchange, view, at, shown })).into())
    }
}

fn apply<T: Ord + Copy + Debug>(held: &mut BTreeSet<T>, Changes { removed, added }: Changes<T>) -> Result<()> {
    let absent = Vec::from_iter(removed.into_iter().filter(|item| !held.remove(item)));
    let present = Vec::from_iter(added.into_iter().filter(|&item| !held.insert(item)));
    ensure!(absent.is_empty() && present.is_empty(), "the subscriber did not have {absent:?}, and had {present:?}");
    Ok(())
}

pub fn check(life: &Life, verdict: &mut Verdict) {
    let published = life.published();
    for &(exchange, call) in &life.calls {
        let (&Call::Follow(follow), Some(answer)) = (call, exchange.success()) else { continue };
        let Ok(piece) = Piece::parse(&answer.body) else { continue };
        verdict.count("named batches followed");
        if let Err(error) = check_piece(follow, &piece, |from| published.range(from + 1..).next().map(|it| *it.0)) {
            verdict.breach(Rule::Subscription, format!("{exchange}: {error}"));
        }
    }
}
