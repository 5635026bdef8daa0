//! An archive as its readers see it: which batch a moment is, and which graphs there were then.

use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use roundhouse_client::Graph;
use roundhouse_model::Batch;

use super::catalogue::{Catalogue, Life, Point, Span, Track};
use super::files::Head;
use super::time_text;
use crate::Archive;

/// A batch may be listed this much after its time, as its entry had to be committed.
const LISTING_MS: u64 = 3_000;

/// Which state of the graphs is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The last that the archive has.
    Newest,
    /// That at the end of this batch.
    Batch(Batch),
    /// That of the last batch up to this time, in milliseconds since 1970.
    Time(u64),
}

/// An archive that has been opened for reading.
pub struct Past {
    pub(super) archive: Archive,
    pub(super) catalogue: Catalogue,
    /// Why its newest segment cannot be read. Earlier moments do not need that.
    pub(super) fault: Option<String>,
}

impl Past {
    /// The one in `archive`.
    pub async fn open(archive: &Archive) -> Result<Self> {
        let Head { catalogue, fault, .. } = archive.head().await?;
        let fault = fault.map(|fault| format!("{fault:#}"));
        let lack = || fault.clone().unwrap_or("there is no archive of `backup --follow` there".into());
        Ok(Self { archive: archive.clone(), catalogue: catalogue.with_context(lack)?, fault })
    }

    /// Says that it lacks something, and what it has.
    pub(super) fn lacks(&self, what: &str) -> String {
        let fault = self.fault.as_ref().map(|fault| format!("{fault}, and so ")).unwrap_or_default();
        format!("{fault}the archive does not have {what}. It has {}", self.catalogue.describe())
    }

    /// The span that has `moment`, and its batch.
    pub(super) async fn find(&self, moment: Moment) -> Result<(&Span, Batch)> {
        let mut ranges = self.catalogue.ranges();
        match moment {
            Moment::Newest => {
                let newest = ranges.next_back().filter(|_| self.fault.is_none());
                newest.map(|(_, span)| (span, span.last.batch)).with_context(|| self.lacks("its newest batch"))
            }
            Moment::Batch(batch) => {
                let found = ranges.find(|(first, span)| (first.batch..=span.last.batch).contains(&batch));
                found.map(|(_, span)| (span, batch)).with_context(|| self.lacks(&format!("batch {batch}")))
            }
            Moment::Time(time_ms) => {
                let found = ranges.rfind(|(first, span)| (first.time_ms..=span.last.time_ms).contains(&time_ms));
                let (first, span) = found.with_context(|| self.lacks(&time_text(time_ms)))?;
                Ok((span, self.last_batch_by(span, first, time_ms).await?))
            }
        }
    }

    async fn last_batch_by(&self, span: &Span, first: Point, time_ms: u64) -> Result<Batch> {
        let base = span.bases.iter().rfind(|base| base.at.time_ms <= time_ms);
        let (number, mut batch) =
            base.map_or((*span.segments.start(), first.batch), |it| (it.name.number, it.at.batch));
        let names = self.catalogue.names(number..=*span.segments.end());
        let mut segments = pin!(self.archive.segments(names, |it| (it.last(), it.batches)));
        while let Some((last, batches)) = segments.try_next().await? {
            batch = batches.iter().filter(|it| it.time_ms <= time_ms).map(|it| it.batch).fold(batch, Batch::max);
            if last.batch > batch || last.time_ms > time_ms + LISTING_MS {
                break;
            }
        }
        Ok(batch)
    }
}

/// The graphs of `span` at `batch`, or `only` some of them, each with its name then.
pub(super) fn graphs_at<'a>(
    span: &'a Span,
    (moment, batch): (Moment, Batch),
    only: &[Graph],
) -> Result<Vec<(&'a Track, &'a str)>> {
    let lives = || span.tracks.iter().flat_map(|track| track.lives.iter().map(move |life| (track, life)));
    // A manual batch may still be open after a drop.
    let kept_through = if moment == Moment::Newest { batch.next() } else { batch };
    let is_alive = |life: &Life| life.first <= batch && life.dropped.is_none_or(|dropped| dropped > kept_through);
    let mut graphs = Vec::<(&Track, &str)>::new();
    for (track, life) in lives().filter(|(_, life)| is_alive(life)) {
        let is_wanted = only.is_empty() || only.iter().any(|graph| graph.name() == life.name);
        let is_served = |track| span.start_of(track, batch).is_some();
        // A graph that was brought back may have two tracks.
        graphs.retain(|&(other, name)| name != life.name || other.graph.id != track.graph.id || is_served(other));
        if is_wanted && graphs.iter().all(|&(_, name)| name != life.name) {
            graphs.push((track, &life.name));
        }
    }
    for graph in only {
        if graphs.iter().any(|&(_, name)| name == graph.name()) {
            continue;
        }
        let namesakes = lives().filter(|(_, life)| life.name == graph.name() && life.first <= batch);
        match namesakes.filter_map(|(track, life)| Some((life.dropped?, track, life))).max_by_key(|it| it.0) {
            Some((dropped, Track { end: Some(end), .. }, _))
                if dropped > *end && span.losses.iter().any(|loss| loss.is_at(*end)) =>
            {
                bail!(
                    "{graph} was dropped while the archive was behind, so that may lack its last updates. \
                     `--batch {end}` gives those that it has"
                )
            }
            // It may have updates in the very batch of its drop.
            Some((dropped, track, life)) if moment == Moment::Batch(dropped) => graphs.push((track, &life.name)),
            Some((dropped, track, _)) => {
                let last = track.end.map_or(dropped, |end| end.min(dropped)).min(span.last.batch);
                bail!("{graph} was dropped in batch {dropped}. `--batch {last}` gives it as it was then")
            }
            None => bail!(
                "the archive has no graph {graph} at batch {batch}{}",
                span.doubts(|loss| loss.after.batch < batch)
            ),
        }
    }
    ensure!(!graphs.is_empty(), "the archive has no graph at batch {batch}");
    Ok(graphs)
}
