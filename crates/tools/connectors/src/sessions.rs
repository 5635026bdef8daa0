//! Which failures a connector outlasts.
//!
//! A *session* is one connection to the other system. If the first cannot be opened, a setting is probably wrong, and the
//! connector ends at once. After that it opens new ones for as long as it takes, unless a failure is [`Fatal`] or [`Lost`].

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::Metrics;

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// A failure that trying again would not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Fatal(pub String);

/// Returns a [`Fatal`] error with this message.
macro_rules! fatal {
    ($($message:tt)*) => { return Err($crate::sessions::Fatal(format!($($message)*)).into()) };
}
pub(crate) use fatal;

/// The source has lost changes that the graph needs. It may not show that for long, so this is saved with the position.
///
/// A setting that does not fit the position is only [`Fatal`], so that putting it right is enough.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Lost(pub String);

/// Returns a [`Lost`] error with this message.
macro_rules! lost {
    ($($message:tt)*) => { return Err($crate::sessions::Lost(format!($($message)*)).into()) };
}
pub(crate) use lost;

/// Tells a connector's loop whether to open another session, and when.
pub struct Retries {
    metrics: Metrics,
    pause: Duration,
    resumed: Instant,
}

impl Retries {
    pub fn new(metrics: &Metrics) -> Self {
        Self { metrics: metrics.clone(), pause: PAUSE_MIN, resumed: Instant::now() }
    }

    /// Passes a fatal error on. Any other is logged, and waited out for longer each time.
    pub async fn outlast(&mut self, outcome: Result<()>) -> Result<()> {
        let Err(error) = outcome else { return Ok(()) };
        let has_changed = matches!(error.downcast_ref(), Some(roundhouse_client::Error::HistoryChanged(_)));
        if error.is::<Fatal>() || error.is::<Lost>() || has_changed {
            return Err(error);
        }
        self.metrics.retries.inc();
        self.pause = if self.resumed.elapsed() > PAUSE_MAX { PAUSE_MIN } else { PAUSE_MAX.min(2 * self.pause) };
        tracing::warn!("{error:#}; trying again in {}", humantime::format_duration(self.pause));
        sleep(self.pause).await;
        self.resumed = Instant::now();
        Ok(())
    }
}
