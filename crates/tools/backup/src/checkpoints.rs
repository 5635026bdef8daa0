//! Copying the stable checkpoints to this machine. A lease keeps them on their nodes while newer ones replace them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_environment::File;
use roundhouse_model::{Batch, CellId, LayoutId, NodeId};
use roundhouse_protocol::{FetchPiece, GetPlacement, Holding, LayoutPlacement, Lease, Piece, Placement};
use roundhouse_store::checkpoint;
use tokio::time::{sleep, timeout};

use crate::source::Chosen;
use crate::{Missed, Source};

/// Each has one piece on its way, so no node is asked for much at once.
const CELLS_AT_ONCE: usize = 16;
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// One hiccup must not cost a copy that is nearly done.
const PIECE_ATTEMPTS: usize = 4;
const PIECE_PAUSE: Duration = Duration::from_millis(250);
/// A lease is renewed this often, which many renewals in a row may miss.
const LEASE_PAUSE: Duration = Duration::from_secs(2);

/// A sound copy of one cell's checkpoint.
pub(crate) type Copied = (Holding, Arc<dyn File>);

impl Source {
    /// Has a batch closed at which the `chosen` graphs make checkpoints. Returns that batch, the placement as it will be once
    /// those are stable, and the graphs that this is still to come for. One that could not begin a checkpoint needs its log.
    pub(crate) async fn order_checkpoints(
        &self,
        chosen: &[Chosen<'_>],
        halted: &[LayoutId],
    ) -> Result<(Batch, Arc<Placement>, Vec<LayoutId>)> {
        let batch = self.close_for_all(chosen, true).await?;
        let (mut placement, mut unsaved) = (self.log.ask(&GetPlacement, self.patience).await?, Vec::new());
        let leaving = Vec::from_iter(placement.migrations.iter().map(|it| it.from));
        for (&id, part) in &mut Arc::make_mut(&mut placement).measures {
            if !self.is_wanted(&part.graph, Some(batch)) || leaving.contains(&id) {
                continue;
            }
            let is_known = chosen.iter().any(|&(known, _)| known == id);
            ensure!(is_known && part.stable.batch <= batch, Missed(format!("{} at batch {batch}", part.graph.name)));
            if part.pending == Some(batch) && !halted.contains(&id) {
                part.stable.batch = batch;
                unsaved.push(id);
            }
        }
        Ok((batch, placement, unsaved))
    }

    /// Returns once the checkpoints of `graphs` at `batch` have become stable.
    pub(crate) async fn await_checkpoints(&self, graphs: &[LayoutId], batch: Batch) -> Result<()> {
        let waiting = async {
            for id in graphs {
                let is_pending =
                    |placement: &Placement| placement.measures.get(id).is_some_and(|it| it.pending == Some(batch));
                while is_pending(&*self.log.ask(&GetPlacement, self.patience).await?) {
                    sleep(PIECE_PAUSE).await;
                }
            }
            Ok(())
        };
        timeout(self.patience, waiting).await.with_context(|| format!("batch {batch} has got no checkpoint in time"))?
    }

    /// Does `work` while the stable checkpoints of the `chosen` graphs stay on their checkpoint replicas.
    pub(crate) async fn leasing<T>(&self, chosen: &[Chosen<'_>], work: impl Future<Output = T>) -> T {
        let saved = || chosen.iter().filter(|(_, part)| part.has_checkpoint());
        let checkpoint_replicas =
            BTreeSet::from_iter(saved().flat_map(|(_, part)| part.checkpoint_replicas.iter().flatten().copied()));
        let checkpoints = saved().map(|&(id, part)| (id, part.stable.batch)).collect();
        let (lease, end) =
            (Lease { lessee: self.run, checkpoints }, Lease { lessee: self.run, checkpoints: Vec::new() });
        let renew = async |&checkpoint_replica: &NodeId| loop {
            let _asked_again = self.host.call(checkpoint_replica, &lease, PIECE_TIMEOUT).await;
            sleep(LEASE_PAUSE).await;
        };
        let outcome = tokio::select! {
            biased;
            _ = join_all(checkpoint_replicas.iter().map(renew)), if !checkpoint_replicas.is_empty() => unreachable!("it goes on for ever"),
            outcome = work => outcome,
        };
        // A lease that this does not reach runs out.
        join_all(
            checkpoint_replicas.iter().map(|&checkpoint_replica| self.host.call(checkpoint_replica, &end, PIECE_PAUSE)),
        )
        .await;
        outcome
    }

    /// The stable checkpoint of every cell of a measure. The empty graph has none.
    pub(crate) async fn copy_checkpoints(&self, measure: LayoutId, placement: &LayoutPlacement) -> Result<Vec<Copied>> {
        let batch = placement.stable.batch;
        let cells = (0..).map(CellId).zip(&placement.checkpoint_replicas).filter(|_| placement.has_checkpoint());
        let copies = cells.map(|(cell, checkpoint_replicas)| {
            self.copy_from_any(Holding { measure, cell, batch }, checkpoint_replicas)
        });
        let name = &placement.graph.name;
        stream::iter(copies).buffered(CELLS_AT_ONCE).try_collect().await.with_context(|| {
            format!("cannot copy graph {name}: see the status, and meanwhile name the other graphs with --graph")
        })
    }

    async fn copy_from_any(&self, which: Holding, checkpoint_replicas: &[NodeId]) -> Result<Copied> {
        for &checkpoint_replica in checkpoint_replicas {
            let (file, mut offset) = (self.host.disk().scratch()?, 0);
            while let Some(piece) =
                self.piece(checkpoint_replica, FetchPiece { checkpoint: which, offset, known: None }).await
            {
                file.append(&piece.bytes)?;
                offset += piece.bytes.len() as u64;
                if offset >= piece.file_bytes {
                    break;
                }
            }
            if checkpoint::verify(&file, which).is_ok() {
                return Ok((which, file));
            }
        }
        Err(Missed(checkpoint::name(which)).into())
    }

    async fn piece(&self, checkpoint_replica: NodeId, call: FetchPiece) -> Option<Piece> {
        for _ in 0..PIECE_ATTEMPTS {
            match self.host.call(checkpoint_replica, &call, PIECE_TIMEOUT).await {
                Ok(Some(piece)) => return Some(piece),
                _ if call.offset == 0 => break,
                _ => sleep(PIECE_PAUSE).await,
            }
        }
        None
    }
}
