//! A connector's metrics, in Prometheus's format.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

/// [`Metrics::registry`] says what each means. Clones share their figures.
#[derive(Clone, Default)]
pub struct Metrics {
    pub updates: Counter,
    pub rejects: Counter,
    pub retries: Counter,
    pub lag: Gauge,
    pub batch: Gauge,
    progress: Gauge,
    /// Whether a part of the source does not answer, although another may.
    is_blind: Arc<AtomicBool>,
}

impl Metrics {
    /// New metrics, which are served on `address` if there is one.
    pub async fn serve(address: Option<SocketAddr>) -> Result<Self> {
        let metrics = Self::default();
        let Some(address) = address else { return Ok(metrics) };
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics on {address}"))?;
        let registry = Arc::new(metrics.registry());
        let page = async move || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
            ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().route("/metrics", get(page))).into_future());
        Ok(metrics)
    }

    /// Notes that both systems have just answered. The lag cannot be measured while one does not.
    pub fn note_progress(&self) {
        if !self.is_blind.load(Relaxed) {
            self.progress.set(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as i64));
        }
    }

    /// Notes the lag. While that is unknown, nothing counts as progress.
    #[cfg(feature = "kafka")]
    pub fn note_lag(&self, lag: Option<i64>) {
        self.is_blind.store(lag.is_none(), Relaxed);
        self.lag.set(lag.unwrap_or(self.lag.get()));
    }

    fn registry(&self) -> Registry {
        let Self { updates, rejects, retries, lag, batch, progress, .. } = self.clone();
        let mut registry = Registry::with_prefix("roundhouse_connector");
        registry.register("updates", "Updates saved in the cluster, or changes written out", updates);
        registry.register("rejects", "Bad records written to the file of rejects", rejects);
        registry.register("retries", "Failures after which it tried again", retries);
        let behind = "What is still to be carried: records of Kafka, bytes of Postgres's WAL or, outward, batches";
        registry.register("lag", behind, lag);
        registry.register("batch", "The batch of the last update saved, or of the last result written out", batch);
        registry.register("progress_timestamp_seconds", "When it last carried something, or had nothing to", progress);
        registry
    }
}
