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
        let after = |from: u64| history.sightings.range((Graph::Compat, from + 1)..(Graph::Routes, 0)).next();
        if let Err(error) = check_piece(*follow, piece, |from| after(from).map(|(key, _)| key.1)) {
            verdict.breach(Rule::Subscription, format!("{exchange}: {error}"));
        }
    }
}

/// `after` gives the next batch that anybody saw.
pub fn check_piece(Follow { from, is_first }: Follow, piece: &Piece, after: impl Fn(u64) -> Option<u64>) -> Result<()> {
    let Piece::Batch { snapshot, summary, .. } = piece else { return Ok(()) };
    let Some(from) = from else {
        ensure!(snapshot.as_ref() == Some(summary), "{summary:?} follows the snapshot {snapshot:?}");
        return Ok(());
    };
    ensure!(snapshot.is_none(), "it was sent a snapshot");
    // A stream that is resumed may begin by confirming where the subscriber stands.
    ensure!(summary.batch > from || (is_first && summary.batch == from), "that is not the next batch");
    let next = after(from);
    ensure!(next.is_none_or(|next| next >= summary.batch), "{next:?} was published, but left out");
    Ok(())
}
