//! What a restore asks of a cluster before it sends its updates.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use roundhouse_keys::Grant;
use roundhouse_model::Batch;
use roundhouse_protocol::SkipPast;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Params, Shown};
use crate::error::{Error, ErrorBody};

const LOG_TIMEOUT: Duration = Duration::from_secs(8);
/// Numbers stay below 2^53, so that they are exact in a browser.
const PAST_MAX: u64 = 8_000_000_000_000_000;
/// A token for some graphs must not be able to use them up.
const LIMITED_PAST_MAX: u64 = PAST_MAX / 8;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Backup {
    /// The batch of the backup that is about to be restored.
    past: u64,
}

/// Where the numbers go on.
#[derive(Serialize, ToSchema)]
pub(super) struct Skipped {
    open_batch: u64,
}

/// Skip the batch numbers of another cluster.
///
/// `roundhouse restore` does this, so that no number which a client has kept from the old cluster gets another result.
#[utoipa::path(
    post, path = "/v1/batches/skip", tag = "write", params(Backup),
    responses(
        (status = 200, description = "They are skipped. A repeat skips no more.", body = Skipped),
        (status = 400, description = "No cluster has such a batch.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 429, description = "The open manual batch has updates, so close it first.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn skip_batches(
    State(gateway): Shared,
    Params(Backup { past }): Params<Backup>,
    Shown(ticket): Shown,
    grant: Option<Extension<Grant>>,
) -> Result<Json<Skipped>, Error> {
    if past > PAST_MAX {
        return Err(Error::bad_request(format!("past is at most {PAST_MAX}")));
    }
    if let Some(grant) = grant.filter(|grant| grant.graphs.is_some()) {
        gateway.graphs.confirm().await?;
        if past > LIMITED_PAST_MAX || !gateway.graphs.at_hand().iter().all(|graph| grant.covers(&graph.entry.name)) {
            let message = "a skip changes the batch numbers of every graph, so it takes a token for them all";
            return Err(Error::new(StatusCode::FORBIDDEN, "forbidden", message));
        }
    }
    gateway.graphs.check_for_all(ticket).await?;
    let Batch(open_batch) = gateway.log.ask(&SkipPast(Batch(past)), LOG_TIMEOUT).await??;
    Ok(Json(Skipped { open_batch }))
}
