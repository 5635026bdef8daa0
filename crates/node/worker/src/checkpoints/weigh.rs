//! Finding out for the leader what an adopted checkpoint needs, before any node is told to run it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_conversion::read_cell;
use roundhouse_environment::contain_panic;
use roundhouse_protocol::{CheckpointWeight, Holding, WeighCheckpoint};
use roundhouse_store::checkpoint::{self, SavedCell};
use roundhouse_store::inventory;

use crate::shared::Shared;

/// Weighs one file at a time, as there may be room for only one. That can outlast a call, so the leader asks again.
pub(crate) fn serve_weights(shared: &Arc<Shared>) {
    let (asked, latest) = (shared.clone(), Arc::new(Mutex::new(None::<(Holding, CheckpointWeight)>)));
    shared.host.serve(move |_, call: WeighCheckpoint| {
        let (which, mut slot) = (call.which, latest.lock());
        let answer = match slot.take() {
            busy @ Some((_, CheckpointWeight::Busy)) => {
                *slot = busy;
                CheckpointWeight::Busy
            }
            Some((weighed, weight)) if weighed == which => weight,
            _ => {
                *slot = Some((which, CheckpointWeight::Busy));
                let (host, shared, latest) = (asked.host.clone(), asked.clone(), latest.clone());
                tokio::spawn(async move {
                    let weight = host.blocking(move || weigh(&shared, &call)).await;
                    *latest.lock() = Some((which, weight.map_or(CheckpointWeight::Unable, CheckpointWeight::Found)));
                });
                CheckpointWeight::Busy
            }
        };
        std::future::ready(answer)
    });
}

fn weigh(shared: &Shared, call: &WeighCheckpoint) -> io::Result<Bytes> {
    let measure = call.graph.measure(&shared.kinds).ok_or(io::ErrorKind::Unsupported)?;
    let file = inventory::open(&**shared.host.disk(), call.history, call.which)?;
    let weigh = || match SavedCell::verified(&file, call.which)? {
        saved if saved.len_bytes() > call.quota_bytes => Err(io::ErrorKind::OutOfMemory.into()),
        // Its conversion will be one job that imports it all.
        saved if saved.is_of_first_release() => {
            let mut cell = measure.new_cell(call.which.cell);
            let mut import = |update| {
                cell.apply(&[update]);
                Ok(())
            };
            read_cell(&saved, call.graph.definition.is_weighted, &mut import).map(|()| cell.weigh())
        }
        _ => Ok(checkpoint::read_cell(&file, call.which, &*measure, call.quota_bytes)?.weigh()),
    };
    contain_panic(weigh).map_err(io::Error::other)?
}
