//! A cell's first start after an upgrade from a release whose methods it lacks.
//!
//! It can load the checkpoints of 0.2.0 and later, so it only replays, and checks where that has led.
//!
//! For 0.1.0 it works out what the published jobs left, and imports that in a job which nobody is shown. Nothing is saved until the next
//! checkpoint, and the old files go only once that is stable. A copy that is lost before then does all this again.

use std::io;
use std::sync::Arc;

use roundhouse_conversion::{Contents, Replay, read_cell};
use roundhouse_environment::File;
use roundhouse_model::{Batch, Records, Round};
use roundhouse_protocol::{Conversion, Holding, Job, Page, Sender, Stage, Stamp};
use roundhouse_rounds::Kind;
use roundhouse_store::checkpoint::{self, SavedCell};
use roundhouse_store::{Runs, export};

use crate::cell::{RunningCell, State, stop_after_panic};
use crate::checkpoints;

impl State {
    fn replay(&mut self) -> &mut Replay {
        self.replay.as_mut().expect("the cell is being converted")
    }
}

impl RunningCell<'_> {
    /// Brings an empty cell from the checkpoint `stable` to the end of the jobs that 0.1.0 has published.
    pub(crate) async fn convert(&mut self, stable: Batch, conversion: Conversion) -> io::Result<()> {
        let (shared, handle) = (self.shared, self.handle);
        if self.load_if_converted(stable).await? {
            handle.reach(stable);
            return Ok(());
        }
        let kind = shared.kinds.get(&handle.graph.definition.measure).expect("its measure has been built");
        let replay = Replay::new(shared.disk(), kind.is_bipartite())?;
        self.compute(move |state| state.replay = Some(replay)).await;
        self.take_start(stable).await?;
        self.take_jobs(stable, conversion.through).await?;
        let (updates, exchange_count) = self.judge_claims(&conversion).await?;
        let apply = move |state: &mut State| {
            updates.iter().try_for_each(|run| run.map(|run| state.cell.apply(&Vec::from_iter(run.updates()))))
        };
        self.compute(apply).await?;

        let job = Job { batch: conversion.through, checkpoint: None };
        let page = Page { records: Records::default(), fence: 0, weigh: None, close: None };
        let stage = |Round(round)| Stage::Conversion(exchange_count + round);
        let (outcome, _) = self.run_rounds(job.batch, job, page, stage).await?;
        let published = conversion.summary.and_then(|summary| Contents::of(kind.name(), &summary));
        self.check(published, contents(&**kind, &outcome.summary)).await;
        handle.reach(job.batch);
        Ok(())
    }

    /// Stops for good, unless the `summary` of the last old job has the graph of the one that was `published`.
    pub(crate) async fn check_rebuilt(&self, published: Option<&[u8]>, summary: &[u8]) {
        let kind = self.shared.kinds.get(&self.handle.graph.definition.measure).expect("its measure has been built");
        self.check(published.and_then(|it| contents(&**kind, it)), contents(&**kind, summary)).await;
    }

    /// To go on from another graph than was published would lose the difference for good.
    async fn check(&self, published: Option<Contents>, found: Option<Contents>) {
        if let Some((published, found)) = published.zip(found).filter(|(published, found)| published != found) {
            let error = format!("the upgrade found {found:?} for {published:?}");
            return stop_after_panic(self.shared, self.handle, &error).await;
        }
        tracing::info!(graph = self.handle.graph.name, cell = %self.id, "converted");
    }

    /// Loads the checkpoint `stable` if a later release wrote it, and says whether that is so.
    ///
    /// A forced recovery may go on from a copy of the log that was taken before the upgrade, and adopt such a checkpoint.
    async fn load_if_converted(&self, stable: Batch) -> io::Result<bool> {
        let (handle, disk) = (self.handle.clone(), self.shared.disk());
        if stable <= handle.graph.created || stable < handle.graph.since {
            return Ok(false);
        }
        let which = Holding { measure: handle.measure, cell: self.id, batch: stable };
        let file = checkpoints::obtain(self.shared, which).await;
        let load = self.compute(move |state| {
            if SavedCell::verified(&file, which)?.is_of_first_release() {
                return Ok(false);
            }
            (state.cell, state.history, state.lineage) = checkpoint::read(&file, which, &*handle.definition, disk)?;
            handle.results.send_replace(Some(state.history.results()));
            Ok(true)
        });
        let loaded = load.await;
        if loaded.is_err() {
            checkpoints::recheck(self.shared, which).await;
        }
        loaded
    }

    /// Reads what the old cell began with: a checkpoint, an import, or nothing.
    async fn take_start(&self, stable: Batch) -> io::Result<()> {
        let graph = self.handle.graph.clone();
        if stable < graph.since {
            self.import(|part, state| export::updates(part, |update| state.replay().push(update))).await?;
        } else if stable > graph.created {
            let which = Holding { measure: self.handle.measure, cell: self.id, batch: stable };
            let file: Arc<dyn File> = checkpoints::obtain(self.shared, which).await;
            let read = self.compute(move |state| {
                let cell = SavedCell::verified(&file, which)?;
                read_cell(&cell, graph.definition.is_weighted, &mut |update| state.replay().push(update))
            });
            if let Err(error) = read.await {
                checkpoints::recheck(self.shared, which).await;
                return Err(error);
            }
        }
        self.compute(|state| state.replay().end_job()).await
    }

    async fn take_jobs(&mut self, stable: Batch, through: Batch) -> io::Result<()> {
        let relay = [Sender::Relay(self.handle.definition.setup().grid.diagonal(self.id))];
        let mut stamp = Stamp::first_after(stable);
        while stamp.after < through {
            let page: Page =
                postcard::from_bytes(&self.collector.receive(stamp, &relay).await[0]).expect("a relay sends pages");
            stamp = page.close.map_or(stamp.next(), |(job, _)| Stamp::first_after(job.batch));
            let take = move |state: &mut State| {
                page.records.updates().try_for_each(|update| state.replay().push(update))?;
                page.close.map_or(Ok(()), |_| state.replay().end_job())
            };
            self.compute(take).await?;
        }
        Ok(())
    }

    /// Returns what the cell is to import, and how many exchanges it took to find.
    async fn judge_claims(&mut self, &Conversion { through, quota_bytes, .. }: &Conversion) -> io::Result<(Runs, u32)> {
        let settle = move |state: &mut State| state.replay.take().expect("it has been filled").settle(quota_bytes);
        let (mut judge, mut inbox, mut count) = (self.compute(settle).await?, Vec::new(), 0);
        loop {
            let (handle, stamp) = (self.handle.clone(), Stamp { after: through, stage: Stage::Conversion(count) });
            let step = move |_: &mut State| {
                let sent = match judge.step(&inbox)? {
                    Some(own) => Some((handle.outbox.append(stamp, vec![own.clone(); handle.receivers.len()])?, own)),
                    None => None,
                };
                io::Result::Ok((judge, sent))
            };
            (judge, inbox) = match self.compute(step).await? {
                (judge, Some((messages, own))) => (judge, self.exchange(stamp, messages, own).await),
                (judge, None) => return Ok((self.compute(|_| judge.finish()).await?, count)),
            };
            count += 1;
        }
    }
}

fn contents(kind: &dyn Kind, summary: &[u8]) -> Option<Contents> {
    let (figures, claims) = (kind.figures(summary)?, kind.claims(summary).map_or(0, |claims| claims.count));
    Some(Contents { edges: figures.edges, digest: figures.graph_digest, claims })
}
