//! Copying the stable checkpoints to this machine. A lease keeps them on their nodes while newer ones replace them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_host::File;
use roundhouse_model::{Batch, CellId, MeasureId, NodeId};
use roundhouse_protocol::{Board, FetchPiece, GetBoard, Holding, Lease, MeasureBoard, Piece};
use roundhouse_store::checkpoint;
use tokio::time::{sleep, timeout};

use crate::take::Chosen;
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
    /// Has a batch closed at which the `chosen` graphs make checkpoints. Returns that batch, the board as it will be once
    /// those are stable, and the graphs that this is still to come for. One that could not begin a checkpoint needs its log.
    pub(crate) async fn order_checkpoints(&self, chosen: &[Chosen<'_>]) -> Result<(Batch, Arc<Board>, Vec<MeasureId>)> {
        let batch = self.close_for_all(chosen, true).await?;
        let (mut board, mut unsaved) = (self.log.ask(&GetBoard, self.patience).await?, Vec::new());
        for (&id, part) in &mut Arc::make_mut(&mut board).measures {
            if !self.is_wanted(&part.graph, Some(batch)) {
                continue;
            }
            let is_known = chosen.iter().any(|&(known, _)| known == id);
            ensure!(is_known && part.stable.batch <= batch, Missed(format!("{} at batch {batch}", part.graph.name)));
            if part.pending == Some(batch) {
                part.stable.batch = batch;
                unsaved.push(id);
            }
        }
        Ok((batch, board, unsaved))
    }

    /// Returns once the checkpoints of `graphs` at `batch` have become stable.
    pub(crate) async fn await_checkpoints(&self, graphs: &[MeasureId], batch: Batch) -> Result<()> {
        let waiting = async {
            for id in graphs {
                let is_pending = |board: &Board| board.measures.get(id).is_some_and(|it| it.pending == Some(batch));
                while is_pending(&*self.log.ask(&GetBoard, self.patience).await?) {
                    sleep(PIECE_PAUSE).await;
                }
            }
            Ok(())
        };
        timeout(self.patience, waiting).await.with_context(|| format!("batch {batch} has got no checkpoint in time"))?
    }

    /// Does `work` while the stable checkpoints of the `chosen` graphs stay on their keepers.
    pub(crate) async fn leasing<T>(&self, chosen: &[Chosen<'_>], work: impl Future<Output = T>) -> T {
        let saved = || chosen.iter().filter(|(_, part)| part.has_checkpoint());
        let keepers = BTreeSet::from_iter(saved().flat_map(|(_, part)| part.keepers.iter().flatten().copied()));
        let checkpoints = saved().map(|&(id, part)| (id, part.stable.batch)).collect();
        let (lease, end) =
            (Lease { lessee: self.run, checkpoints }, Lease { lessee: self.run, checkpoints: Vec::new() });
        let renew = async |&keeper: &NodeId| loop {
            let _asked_again = self.host.call(keeper, &lease, PIECE_TIMEOUT).await;
            sleep(LEASE_PAUSE).await;
        };
        let outcome = tokio::select! {
            biased;
            _ = join_all(keepers.iter().map(renew)), if !keepers.is_empty() => unreachable!("it goes on for ever"),
            outcome = work => outcome,
        };
        // A lease that this does not reach runs out.
        join_all(keepers.iter().map(|&keeper| self.host.call(keeper, &end, PIECE_PAUSE))).await;
        outcome
    }

    /// The stable checkpoint of every cell of a measure. The empty graph has none.
    pub(crate) async fn copy_checkpoints(&self, measure: MeasureId, board: &MeasureBoard) -> Result<Vec<Copied>> {
        let batch = board.stable.batch;
        let cells = (0..).map(CellId).zip(&board.keepers).filter(|_| board.has_checkpoint());
        let copies = cells.map(|(cell, keepers)| self.copy_from_any(Holding { measure, cell, batch }, keepers));
        stream::iter(copies).buffered(CELLS_AT_ONCE).try_collect().await
    }

    async fn copy_from_any(&self, which: Holding, keepers: &[NodeId]) -> Result<Copied> {
        for &keeper in keepers {
            let (file, mut offset) = (self.host.disk().scratch()?, 0);
            while let Some(piece) = self.piece(keeper, FetchPiece { checkpoint: which, offset }).await {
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

    async fn piece(&self, keeper: NodeId, call: FetchPiece) -> Option<Piece> {
        for _ in 0..PIECE_ATTEMPTS {
            match self.host.call(keeper, &call, PIECE_TIMEOUT).await {
                Ok(Some(piece)) => return Some(piece),
                _ if call.offset == 0 => break,
                _ => sleep(PIECE_PAUSE).await,
            }
        }
        None
    }
}
