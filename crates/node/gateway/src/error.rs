//! The contract's statuses, and the one body that they all have.

use axum::Json;
use axum::http::header::RETRY_AFTER;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use roundhouse_protocol::{NotServed, Refusal};
use serde::Serialize;
use utoipa::ToSchema;

use crate::BODY_BYTES_MAX;

/// The header in which a client shows a ticket, and is given one.
pub(crate) const TICKET: &str = "roundhouse-ticket";

/// A message may quote the client, who must not be able to make it large.
const MESSAGE_CHARS_MAX: usize = 400;

/// Why a request was not served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct Error {
    #[serde(skip)]
    status: StatusCode,
    /// A word for programs, such as `bad_request`, `conflict`, `behind`, `full` or `unavailable`.
    code: &'static str,
    /// A sentence for people.
    message: String,
    /// Always `roundhouse`. A proxy's own error may have the same form and code, but says nothing of an earlier attempt.
    from: &'static str,
    /// The ticket to try again with.
    #[serde(skip)]
    ticket: Option<u64>,
}

/// An answer's error without the name of a graph that has nothing to do with the request, for a token that may not know of that.
#[derive(Clone)]
pub(crate) struct Discreet(pub Error);

/// The body of every error.
#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorBody {
    pub error: Error,
}

impl Error {
    /// Both clients list every `code`, and take any other for a proxy's.
    pub fn new(status: StatusCode, code: &'static str, message: impl AsRef<str>) -> Self {
        let message = message.as_ref().chars().take(MESSAGE_CHARS_MAX).collect();
        Self { status, code, message, from: "roundhouse", ticket: None }
    }

    pub fn bad_request(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn not_found(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn no_graph(name: &str) -> Self {
        Self::not_found(format!(
            "there is no graph {name}: GET /v1/graphs lists them, and PUT /v1/graphs/{name} makes one"
        ))
    }

    /// The same status and code, with another message.
    pub fn reworded(self, message: impl AsRef<str>) -> Self {
        Self::new(self.status, self.code, message)
    }

    pub fn status(&self) -> StatusCode {
        self.status
    }

    pub fn gone(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::GONE, "gone", message)
    }

    pub fn too_large() -> Self {
        Self::larger_than(BODY_BYTES_MAX)
    }

    pub fn larger_than(bytes_max: usize) -> Self {
        let message = format!("this route's body has at most {bytes_max} bytes");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    /// This error if a body was too long, and otherwise one that has the client send it again.
    pub fn or_unreadable(self, cause: axum::Error) -> Self {
        match cause.into_inner() {
            cause if cause.is::<http_body_util::LengthLimitError>() => self,
            cause => Self::unavailable(format!("the body could not be read: {cause}")),
        }
    }

    pub fn unavailable(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }
}

impl std::fmt::Display for Error {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.message.fmt(f)
    }
}

impl std::error::Error for Error {}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let (status, code) = match refusal {
            Refusal::Conflict { .. } | Refusal::SourceMoved { .. } => (StatusCode::CONFLICT, "conflict"),
            Refusal::Busy | Refusal::Behind(_) => (StatusCode::TOO_MANY_REQUESTS, "behind"),
            Refusal::TooManySources => (StatusCode::INSUFFICIENT_STORAGE, "too_many_sources"),
            Refusal::NoGraph => (StatusCode::NOT_FOUND, "not_found"),
            Refusal::Full | Refusal::DiskFull | Refusal::Quota { .. } => (StatusCode::INSUFFICIENT_STORAGE, "full"),
            Refusal::Void { ticket } => {
                let error = Self::new(StatusCode::PRECONDITION_FAILED, "void_ticket", refusal.to_string());
                return Self { ticket: Some(ticket), ..error };
            }
        };
        Self::new(status, code, refusal.to_string())
    }
}

impl From<NotServed> for Error {
    fn from(_: NotServed) -> Self {
        Self::unavailable("no quorum of the log is within reach")
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, ticket) = (self.status, self.ticket);
        // The log's refusals first say what is behind, and then which graph is to blame.
        let blameless =
            self.message.split_once(", and ").filter(|(_, rest)| self.code == "behind" && rest.contains("graph "));
        let discreet = blameless.map(|(start, _)| Discreet(self.clone().reworded(start)));
        let mut response = (status, Json(ErrorBody { error: self })).into_response();
        if let Some(discreet) = discreet {
            response.extensions_mut().insert(discreet);
        }
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if let Some(ticket) = ticket {
            response.headers_mut().insert(TICKET, ticket.into());
        }
        response
    }
}
