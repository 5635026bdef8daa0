//! The graphs that the checker creates itself. Each is replayed from its receipts and from the outcomes of its claims.

mod claims;
mod life;
mod order;
mod results;
mod shown;
mod steady;

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::{History, Rule, Verdict};
use crate::answers::Outcome;
use crate::record::{Call, Exchange, Request, Settings};
use crate::reference::{Claim, Line, NamedGraph};
use life::Life;
use results::Batch;

/// The exact optimum is found for evenly spaced batches of a graph, and the last. One costs about the square of the
/// number of edges, and all together may cost this much.
const OPTIMA_COST: u64 = 30_000_000_000;

pub fn check(history: &History, verdict: &mut Verdict) {
    let judge = |life: &Life| {
        let mut verdict = Verdict::default();
        order::check(life, &mut verdict);
        replay(life, history.settings, &mut verdict);
        verdict
    };
    let verdicts: Vec<_> = lives(history, verdict).par_iter().map(judge).collect();
    verdicts.into_iter().for_each(|other| verdict.add(other));
    count_moves(history, verdict);
}

/// P6: graphs that were given the same batches show the same.
pub fn compare(histories: &[History; 2], verdict: &mut Verdict) {
    let [ours, theirs] = histories.each_ref().map(|history| lives(history, &mut Verdict::default()));
    for (one, other) in ours.iter().zip(&theirs) {
        if one.log() != other.log() {
            return verdict.breach(Rule::P6Repeatable, format!("the clusters gave {:?} different batches", one.graph));
        }
        for (&batch, reads) in &one.reads {
            for (read, twin) in reads.iter().filter_map(|read| Some((read, other.shown_at(batch, read.view)?))) {
                verdict.count("named reads compared");
                if read.shown != twin.shown {
                    verdict.breach(Rule::P6Repeatable, format!("{} differs from {}", read.exchange, twin.exchange));
                }
            }
        }
    }
}

fn lives<'a>(history: &History<'a>, verdict: &mut Verdict) -> Vec<Life<'a>> {
    let mut graphs = BTreeMap::<_, Vec<_>>::new();
    for &exchange in &history.exchanges {
        if let Request::Named(graph, call) = &exchange.request {
            graphs.entry(graph).or_default().push((exchange, call));
        }
    }
    graphs.into_iter().map(|(graph, calls)| Life::read(graph, calls, verdict)).collect()
}

/// Shows whether the rules were tried on graphs that moved to other grids.
fn count_moves(history: &History, verdict: &mut Verdict) {
    let mut shapes = BTreeMap::new();
    for exchange in history.exchanges.iter().filter(|exchange| matches!(exchange.request, Request::Nodes)) {
        let Some(Ok(nodes)) = exchange.success().map(|answer| answer.json::<serde_json::Value>()) else { continue };
        for (name, grid) in nodes["grids"].as_object().into_iter().flatten() {
            let shape = [grid, &grid[0]].map(|list| list.as_array().map_or(0, Vec::len));
            if shapes.insert(name.clone(), shape).is_some_and(|old| old != shape) {
                verdict.count("changes of grid");
            }
        }
    }
}

fn replay(life: &Life, settings @ Settings { epsilon_thousandths, .. }: Settings, verdict: &mut Verdict) {
    let mut writes = life.log().into_iter().peekable();
    let (bids, repeats) = (claims::bids(life), repeats(life));
    let batches = BTreeSet::from_iter(life.reads.keys().chain(repeats.keys()).copied());
    let (mut graph, mut bids, mut open) =
        (NamedGraph::new(life.graph.kind, life.graph.ids), bids.iter().peekable(), Vec::new());
    // Each right vertex's earlier capacities, with the batches that replaced them.
    let mut replaced = BTreeMap::<u64, Vec<(u64, usize)>>::new();
    let (mut unchanged, mut since_optimum, mut past) = (None, 0, steady::Past::new(settings));
    for &batch in batches.range(..=life.horizon()) {
        while let Some((saved, lines, _)) = writes.next_if(|&(saved, ..)| saved <= batch) {
            for &line in lines {
                if let Line::Capacity(right, _) = line {
                    replaced.entry(right).or_default().push((saved, graph.capacity(right)));
                }
                graph.apply(line);
            }
            past.absent.extend(graph.take_removed().into_iter().map(|edge| (edge, saved)));
        }
        open.extend(std::iter::from_fn(|| bids.next_if(|bid| bid.receipt.batch <= batch)));
        let highest = |right, since| {
            replaced.get(&right).into_iter().flatten().filter(|it| it.0 >= since).map(|it| it.1).max().unwrap_or(0)
        };
        claims::judge(batch, &open, &mut graph, highest, verdict);
        let may_have_changed = open.iter().any(|bid| !bid.is_exact);
        open.retain(|bid| bid.outcome.batch > batch);
        let uncertain = Vec::from_iter(open.iter().filter(|bid| !bid.is_exact).map(|bid| bid.claim));
        for &(exchange, claim, first, again) in repeats.get(&batch).into_iter().flatten() {
            let is_held = (graph.is_held(claim) || !uncertain.contains(&claim)).then(|| graph.is_held(claim));
            if !claims::check_repeat(first, again, is_held) {
                verdict.breach(Rule::P9Exclusive, format!("{exchange}: {again:?} after {first:?}; held: {is_held:?}"));
            }
        }
        let result = Batch { life, number: batch, graph: &graph, uncertain: &uncertain };
        result.check(epsilon_thousandths, verdict);
        past.check(&result, highest, OPTIMA_COST / batches.len() as u64, verdict);
        since_optimum += OPTIMA_COST / batches.len() as u64;
        if (since_optimum >= graph.fingerprint().1.pow(2) || batches.last() == Some(&batch))
            && result.check_optimum(verdict)
        {
            since_optimum = 0;
        }
        unchanged = unchanged.filter(|&(changes, _)| changes == graph.changes() && !may_have_changed);
        unchanged.into_iter().for_each(|(_, earlier)| check_stable(life, earlier, batch, verdict));
        if life.summary_at(batch).is_some() && uncertain.is_empty() {
            unchanged = Some((graph.changes(), batch));
        }
    }
}

/// Every answer to a claim by its batch, with the claim's earliest outcome and then its own.
fn repeats<'a>(life: &Life<'a>) -> BTreeMap<u64, Vec<(&'a Exchange, Claim, Outcome, Outcome)>> {
    let mut answers = BTreeMap::<_, Vec<_>>::new();
    for entry in &life.entries {
        let &Call::Claim(_, claim) = entry.call else { continue };
        for &(exchange, outcome) in &entry.outcomes {
            answers.entry(outcome.batch).or_default().push((exchange, claim, entry.outcomes[0].1, outcome));
        }
    }
    answers
}

/// Where nothing has changed in a graph, its pairs change only if `weight` rises.
fn check_stable(life: &Life, earlier: u64, batch: u64, verdict: &mut Verdict) {
    let (Some((_, old)), Some((exchange, new))) = (life.summary_at(earlier), life.summary_at(batch)) else { return };
    verdict.count("unchanged graphs");
    if new.summary.matching_digest != old.summary.matching_digest && new.weight <= old.weight {
        verdict.breach(Rule::P4Good, format!("{exchange}: pairs changed for no gain, from {old:?} to {new:?}"));
    }
}
