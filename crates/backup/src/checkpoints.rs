//! Copying the stable checkpoints to this machine, before newer ones replace them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_host::File;
use roundhouse_model::{CellId, MeasureId, NodeId};
use roundhouse_protocol::{FetchPiece, Holding, MeasureBoard};
use roundhouse_store::checkpoint;

use crate::{Missed, Source};

/// Each has one piece on its way, so no node is asked for much at once.
const CELLS_AT_ONCE: usize = 16;
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);

/// A sound copy of one cell's checkpoint.
pub(crate) type Copied = (Holding, Arc<dyn File>);

impl Source {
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
            while let Ok(Some(piece)) =
                self.host.call(keeper, &FetchPiece { checkpoint: which, offset }, PIECE_TIMEOUT).await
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
}
