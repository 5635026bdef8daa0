//! Asking all gateways at once whether they are there, when a call is slow.
//!
//! A zone takes many gateways with it. A call that tried them one by one would wait for each, and so would the calls that
//! later found out whether they were back. See journal/silent-gateways.md.

use std::sync::Arc;
use std::time::Duration;

use reqwest::StatusCode;
use tokio::time::Instant;

use crate::rotation::Condition;
use crate::{Client, VertexId};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const WATCH_PAUSE: Duration = Duration::from_millis(500);

impl<I: VertexId> Client<I> {
    /// Returns once a `gateway` has not answered a probe within `timeout`. One that is at work on a long answer still does.
    pub(crate) async fn silence_of(&self, gateway: usize, timeout: Duration) {
        let url = format!("{}/healthz", self.shared.base_urls[gateway]);
        loop {
            tokio::time::sleep(WATCH_PAUSE).await;
            if self.shared.http.get(&url).timeout(timeout).send().await.is_err_and(|it| it.is_timeout()) {
                return;
            }
        }
    }

    /// Probes the gateways that are [due](crate::rotation::Rotation::take_probes), in the background.
    pub(crate) fn probe_gateways(&self, is_slow: bool) {
        let due = self.shared.rotation.lock().take_probes(Instant::now(), is_slow);
        for gateway in due {
            let url = format!("{}/healthz", self.shared.base_urls[gateway]);
            let (answer, shared) =
                (self.shared.http.get(url).timeout(PROBE_TIMEOUT).send(), Arc::downgrade(&self.shared));
            tokio::spawn(async move {
                let response = answer.await.ok()?;
                // A proxy that does not pass the probe on may still pass calls on.
                let is_unwell = response.status() >= StatusCode::INTERNAL_SERVER_ERROR;
                let condition = if is_unwell { Condition::Unwell } else { Condition::Well };
                shared.upgrade()?.rotation.lock().probed(gateway, condition, Instant::now());
                // Its connection is used again only if the body has been read.
                response.bytes().await.ok()
            });
        }
    }
}
