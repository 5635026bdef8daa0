//! What can go wrong.

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster said no, and asking again would not help. A refused write was not applied.
    #[error("{message} ({status} {code})")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The error's short name.
        code: String,
        /// The cluster's explanation.
        message: String,
    },
    /// No gateway gave an answer in time. A write may yet be applied: see [`Producer::settle`](crate::Producer::settle).
    #[error("no gateway answered in time; the last attempt ended with: {0}")]
    Unavailable(String),
    /// No gateway has ever taken a connection from this client, so nothing was sent.
    #[error("the cluster is not running, or not at these addresses, and nothing was sent: {0}")]
    Unreachable(String),
    /// A write has been in doubt for longer than the cluster remembers, or a forced recovery has forgotten it. It will not be applied from now on.
    #[error(
        "after over an hour or a forced recovery the cluster cannot say whether the request was applied; it is not sent again"
    )]
    Forgotten,
    /// The cluster contradicts what it has shown this client and its clones, whose reads and writes all fail from now on.
    /// A write that first meets this may have been applied.
    #[error(
        "the cluster's history has changed, as after a restore: {0}. Discard what was read before, and start afresh"
    )]
    HistoryChanged(String),
    /// A stream ended before it was whole.
    #[error("the stream was cut off: {0}")]
    CutOff(String),
    /// An answer did not have the form that the contract gives it.
    #[error("a gateway's answer makes no sense: {0}")]
    BadAnswer(String),
    /// The client was given something that it cannot use.
    #[error("{0}")]
    BadInput(String),
}

impl Error {
    /// The number of the producer's latest request that the cluster has, if a request was refused for its own number.
    pub fn latest_seq(&self) -> Option<u64> {
        let Self::Refused { status: 409, message, .. } = self else { return None };
        message.split_once("latest seq is ")?.1.split_once(':')?.0.parse().ok()
    }

    /// Whether this refusal of the request `seq` shows that the cluster lacks earlier ones, as after a forced recovery.
    pub fn shows_loss_before(&self, seq: u64) -> bool {
        self.latest_seq().is_some_and(|latest| latest < seq.saturating_sub(1))
            || matches!(self, Self::Refused { status: 409, message, .. } if message.starts_with("a forced recovery"))
    }
}

/// An error with all its causes. `reqwest` alone says little more than that sending failed.
pub(crate) fn with_causes(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
