//! A backup with a `backup.json` is whole, holds exactly the graphs of its batch, and is as new as any published.

use std::iter;

use super::history::seconds;
use super::undecided::Undecided;
use super::{History, Rule, Verdict};
use crate::record::{Archive, Backup, Event, Graph};
use crate::reference::{Compat, Routes};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut archives = Vec::new();
    for event in history.events {
        let Event::Backup(backup) = event else { continue };
        match &backup.archive {
            Some(Ok(archive)) => archives.push((backup, archive)),
            Some(Err(reason)) => accuse(backup, reason, verdict),
            None if backup.succeeded => accuse(backup, "it succeeded, but left no backup.json", verdict),
            None => verdict.count("backups given up"),
        }
    }
    archives.sort_by_key(|(_, archive)| archive.batch);
    for &(backup, Archive { batch, stated, held }) in &archives {
        verdict.count("backups");
        if stated != held {
            accuse(backup, &format!("it states {stated:x?}, but its files make {held:x?}"), verdict);
        }
        let shown = history.shown_before(Graph::Compat, backup.began_us);
        let shown = shown.max(history.shown_before(Graph::Routes, backup.began_us));
        if *batch < shown {
            accuse(backup, &format!("it is of batch {batch}, though {shown} had been published"), verdict);
        }
    }
    check_graphs(history, &archives, verdict);
}

/// This is a replay of its own, since a backup's batch need not be one that any measure publishes.
fn check_graphs(history: &History, archives: &[(&Backup, &Archive)], verdict: &mut Verdict) {
    let mut logs = [Graph::Compat, Graph::Routes].map(|graph| history.log(graph).into_iter().peekable());
    let (mut compat, mut routes, mut undecided) = (Compat::default(), Routes::default(), Undecided::new(history));
    let horizon = history.horizon(Graph::Compat).min(history.horizon(Graph::Routes));
    for &(backup, &Archive { batch, held, .. }) in archives.iter().filter(|(_, archive)| archive.batch <= horizon) {
        let [to_compat, to_routes] = logs.each_mut().map(|log| {
            let due = iter::from_fn(|| log.next_if(|(receipt, _)| receipt.batch <= batch));
            Vec::from_iter(due.map(|(_, write)| &*write.updates))
        });
        compat.apply(&to_compat);
        to_routes.into_iter().flatten().for_each(|&update| routes.apply(update));
        if held[0].0 != compat.digest() {
            undecided.explain(held[0].0, &mut compat, &mut Verdict::default());
        }
        let expected = [(compat.digest(), compat.edge_count()), (routes.digest(), routes.edge_count())];
        if held != expected {
            accuse(backup, &format!("it holds {held:x?}, but batch {batch} is {expected:x?}"), verdict);
        }
    }
}

fn accuse(backup: &Backup, why: &str, verdict: &mut Verdict) {
    let (began, done) = (seconds(backup.began_us), seconds(backup.done_us));
    verdict.breach(Rule::Backup, format!("[{began:.3}..{done:.3} s] a backup: {why}"));
}
