//! The time of a batch.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use roundhouse_model::Batch;
use roundhouse_protocol::{BatchTime, GetBatchTime};
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;
use super::extract::Segment;
use crate::Gateway;
use crate::error::{Error, ErrorBody};
use crate::write::decimal;

const LOG_TIMEOUT: Duration = Duration::from_secs(8);

/// A batch and its time.
#[derive(Serialize, ToSchema)]
pub(super) struct Dated {
    batch: u64,
    /// Milliseconds since 1970. It never falls from one batch to the next.
    time_ms: u64,
}

/// The time of a batch of the last minute, published or not.
///
/// Durations count from it. A batch gets its time when it is closed, and this waits for that unless batches are manual.
#[utoipa::path(
    get, path = "/v1/batches/{batch}", tag = "write", params(("batch" = u64, Path)),
    responses(
        (status = 200, description = "Its time.", body = Dated),
        (status = 400, description = "That is not a number.", body = ErrorBody),
        (status = 404, description = "It has not been closed.", body = ErrorBody),
        (status = 410, description = "It is over a minute old.", body = ErrorBody),
        (status = 503, description = "The log is out of reach.", body = ErrorBody),
    ),
)]
pub(super) async fn batch_time(State(gateway): Shared, Segment(number): Segment) -> Result<Json<Dated>, Error> {
    let batch =
        decimal(number.as_bytes()).ok_or_else(|| Error::bad_request("a batch is a decimal number below 2^64"))?;
    Ok(Json(Dated { batch, time_ms: time_of(&gateway, Batch(batch)).await? }))
}

pub(super) async fn time_of(gateway: &Gateway, batch: Batch) -> Result<u64, Error> {
    if let Some(result) = gateway.graphs.at_hand().iter().find_map(|graph| graph.results.readable(batch)) {
        return Ok(result.time_ms);
    }
    match gateway.log.ask(&GetBatchTime(batch), LOG_TIMEOUT).await? {
        BatchTime::Known(time_ms) => Ok(time_ms),
        BatchTime::Unclosed => {
            Err(Error::not_found(format!("batch {batch} has not been closed, so it has no time yet")))
        }
        BatchTime::Forgotten => Err(Error::gone(format!("the time of batch {batch} is no longer known"))),
    }
}
