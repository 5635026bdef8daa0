//! A subscriber gets every published batch, once and in order, whichever gateways it moves between.
//!
//! What it is sent also counts as reads of the summary and of the pairs or changes, which all other rules then judge.

use anyhow::{Result, ensure};

use super::{History, Rule, Verdict};
use crate::answers::Piece;
use crate::record::{Follow, Graph};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (exchange, follow, piece) in &history.pieces {
        verdict.count(match (piece, follow) {
            (Piece::Dropped(_), _) => "subscribers dropped",
            (_, Follow { from: None, .. }) => "snapshots",
            (_, Follow { is_first: true, .. }) => "resumptions",
            _ => "batches followed",
        });
        if let Err(error) = check_piece(history, *follow, piece) {
            verdict.breach(Rule::Subscription, format!("{exchange}: {error}"));
        }
    }
}

fn check_piece(history: &History, Follow { from, is_first }: Follow, piece: &Piece) -> Result<()> {
    let Piece::Batch { snapshot, summary, .. } = piece else { return Ok(()) };
    let Some(from) = from else {
        ensure!(snapshot.as_ref() == Some(summary), "{summary:?} follows the snapshot {snapshot:?}");
        return Ok(());
    };
    // Where the graph has no edges, the subscriber's number may be an earlier graph's, so it may be told to forget its pairs.
    let may_forget = is_first && summary.batch == from && summary.edges == 0;
    ensure!(snapshot.as_ref().is_none_or(|it| may_forget && it == summary), "it was sent a snapshot");
    // A stream that is resumed may begin by confirming where the subscriber stands.
    ensure!(summary.batch > from || (is_first && summary.batch == from), "that is not the next batch");
    let next = history.sightings.range((Graph::Compat, from + 1)..).next().map(|(&key, _)| key);
    ensure!(next.is_none_or(|next| next >= (Graph::Compat, summary.batch)), "{next:?} was published, but left out");
    Ok(())
}
