//! The prices that prove a matching's bound, as a stream.

use std::io::Write;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_model::Decimal;
use roundhouse_rounds::Tariff;

use super::extract::{GraphName, ReadErrors, Sought};
use super::matching::figures;
use super::weight::Weight;
use super::{Shared, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::{Holder, Patience, Prices, Wanted};

/// The prices of the right vertices, which prove `upper_bound`.
///
/// A stream that cannot be finished is cut off, so that the client sees an error.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/prices", tag = "matching",
    params(
        GraphName,
        ("min_batch" = Option<u64>, Query, description = "Answer for the newest batch at hand, if it is this one or later."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for `min_batch`.", maximum = 30000),
    ),
    responses(
        (
            status = 200, content_type = "text/csv", body = String,
            description = "Lines `right,price` for all prices above 0, in any order. They are exact decimals, in units of `weight`.",
        ),
        ReadErrors,
    ),
)]
pub(super) async fn prices(State(gateway): Shared, sought: Sought, wanted: Wanted) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    if matches!(wanted, Wanted::Exactly(_)) {
        return Err(Error::bad_request("prices are read at the newest batch: give min_batch, and not batch"));
    }
    let result = graph.results.choose(wanted).await?;
    let prices = match figures(&result)?.upper_bound {
        // No edge can be used, so that needs no price. The cells of a new graph may not run yet.
        0 => Prices::none(&gateway.cells, result.batch),
        _ => Box::pin(Prices::find(&gateway.cells, &graph, result.batch, wanted)).await?,
    };
    let (batch, mut lines) = (prices.batch, Lines { gateway, graph, prices });
    // So what is out of reach is a plain error if possible.
    let first = lines.next().await?;
    let rest = stream::try_unfold(lines, |mut lines| async move {
        Ok::<_, Error>(if lines.prices.is_finished() { None } else { Some((lines.next().await?, lines)) })
    });
    Ok(labelled(batch, ([(CONTENT_TYPE, "text/csv")], Body::from_stream(stream::iter([Ok(first)]).chain(rest)))))
}

struct Lines {
    gateway: Arc<Gateway>,
    graph: Arc<Graph>,
    prices: Prices,
}

impl Lines {
    async fn next(&mut self) -> Result<Vec<u8>, Error> {
        let (Self { gateway, graph, prices }, mut text) = (self, Vec::new());
        while text.is_empty() && !prices.is_finished() {
            // This also keeps the pages that all such streams are merging within the gateway's memory.
            let _turn = gateway.names.turn(Holder::Stream, 256).await?;
            let found = Box::pin(prices.next()).await?;
            let (rights, names) = (Vec::from_iter(found.keys().copied()), &gateway.names);
            let ids = names.at(graph, prices.batch, Patience::LONG).known_ids(roundhouse_rounds::Side::Right, &rights);
            // A vertex without a name has no edge, and so needs no price.
            for (id, price) in ids.await?.into_iter().zip(found.into_values()).filter_map(|it| Some((it.0?, it.1))) {
                id.push_csv(&mut text);
                let Weight(price) = Weight::of_fraction(graph, Decimal::of(price as i128, Tariff::PLACES));
                writeln!(text, ",{price}").expect("it is in memory");
            }
        }
        Ok(text)
    }
}
