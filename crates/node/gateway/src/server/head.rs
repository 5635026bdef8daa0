//! Where a request ends, and what its head says. The syntax is left to `httparse`.

use axum::body::Body;
use axum::http::{Request, StatusCode};
use httparse::{EMPTY_HEADER, Status};
use roundhouse_protocol::SOURCE_POSITION_BYTES_MAX;

use super::chunks::ends_lines_with_crlf;
use super::turns::Line;
use crate::BODY_BYTES_MAX;
use crate::error::Error;
use crate::write::decimal;

/// The longest head of most requests.
const USUAL_HEAD_BYTES_MAX: usize = 8 << 10;
/// The longest of all: that of a write, with a source's position of which every byte is escaped.
pub(super) const HEAD_BYTES_MAX: usize = USUAL_HEAD_BYTES_MAX + 3 * SOURCE_POSITION_BYTES_MAX;
/// The longest body that is left in the kernel until all of it is there.
pub(super) const SMALL_BODY_BYTES_MAX: usize = 4 << 10;
const HEADERS_MAX: usize = 64;

/// How to tell where a request ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Framing {
    pub head_bytes: u32,
    pub header_count: u8,
    /// `None` if the body comes in chunks.
    pub body_bytes: Option<u32>,
    /// The client waits for `100 Continue` before it sends the body.
    pub expects_continue: bool,
    /// Whether it takes a write's turn. A body alone does not make a write: any reader can send one with a long poll.
    pub is_write: bool,
    /// Whether it may be answered in a [lane](super::lanes).
    pub suits_lane: bool,
    pub line: Line,
    pub manners: Manners,
}

/// How a request wants to be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Manners {
    pub keeps_alive: bool,
    pub knows_chunks: bool,
    pub wants_body: bool,
    /// The answer's first byte has been [sent ahead](super::presence).
    pub is_answer_begun: bool,
}

impl Manners {
    /// For the answer to a request that could not be read.
    pub const LAST: Self = Self { keeps_alive: false, knows_chunks: false, wants_body: true, is_answer_begun: false };
}

/// Why a request cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Malformed {
    Syntax,
    Length,
    Chunks,
    HeadTooLarge,
    BodyTooLarge,
}

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Self {
        match malformed {
            Malformed::Syntax => Self::bad_request("this is not an HTTP/1.1 request"),
            Malformed::Length => Self::bad_request("give one Content-Length, or Transfer-Encoding: chunked"),
            Malformed::Chunks => Self::bad_request("the body's chunks are malformed"),
            Malformed::HeadTooLarge => {
                let message = format!("a head has at most {HEADERS_MAX} headers and {USUAL_HEAD_BYTES_MAX} bytes");
                Self::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "too_large", message)
            }
            Malformed::BodyTooLarge => Self::too_large(),
        }
    }
}

impl Framing {
    /// What the request takes until its route has dropped its head: the layers' futures, the table of headers, and their text.
    pub fn held_bytes(&self) -> usize {
        (5 << 10) + 192 * usize::from(self.header_count) + 5 * self.head_bytes as usize / 4
    }

    pub fn is_small(&self) -> bool {
        !self.expects_continue && self.body_bytes.is_some_and(|bytes| bytes as usize <= SMALL_BODY_BYTES_MAX)
    }

    /// The length of the head and the body, or of the head alone if the body comes in chunks.
    pub fn known_bytes(&self) -> usize {
        (self.head_bytes + self.body_bytes.unwrap_or(0)) as usize
    }
}

/// The framing of the request that `bytes` begin with, once they hold its head and, if it is small, its body.
pub(super) fn frame_small(bytes: &[u8]) -> Option<Result<Framing, Malformed>> {
    let mut headers = [EMPTY_HEADER; HEADERS_MAX];
    let mut head = httparse::Request::new(&mut headers);
    // The route for updates lets go of its head before it waits for anything.
    let bytes_max = if is_for_updates(bytes) { HEAD_BYTES_MAX } else { USUAL_HEAD_BYTES_MAX };
    let framing = match head.parse(&bytes[..bytes.len().min(bytes_max)]) {
        Ok(Status::Complete(head_bytes)) if !ends_lines_with_crlf(&bytes[..head_bytes]) => Err(Malformed::Syntax),
        Ok(Status::Complete(head_bytes)) => frame(&head, head_bytes, is_for_updates(bytes))
            .map(|framing| Framing { suits_lane: super::lanes::suits(bytes, framing), ..framing }),
        Ok(Status::Partial) if bytes.len() < bytes_max => return None,
        Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => Err(Malformed::HeadTooLarge),
        Err(_) => Err(Malformed::Syntax),
    };
    let is_partial = framing.is_ok_and(|framing| framing.is_small() && bytes.len() < framing.known_bytes());
    (!is_partial).then_some(framing)
}

/// Whether `bytes` begin with a request to the route for updates, which may have a source's position in place of a body.
fn is_for_updates(bytes: &[u8]) -> bool {
    let path = bytes.strip_prefix(b"POST /v1/graphs/").and_then(|rest| rest.split(|byte| b"?# ".contains(byte)).next());
    path.is_some_and(|path| path.ends_with(b"/updates"))
}

fn frame(head: &httparse::Request, head_bytes: usize, is_for_updates: bool) -> Result<Framing, Malformed> {
    let values = |name: &'static str| {
        let named = head.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    };
    let says = |name, word: &[u8]| values(name).any(|value| value.eq_ignore_ascii_case(word));
    let is_current = head.version == Some(1);
    if values("host").count() > 1 {
        return Err(Malformed::Syntax);
    }
    // Anything but one plain length is refused, so that a proxy in front cannot see another end than this server does.
    let body_bytes = match (values("content-length").count(), values("transfer-encoding").count()) {
        (0, 0) => Some(0),
        (1, 0) => match values("content-length").next().and_then(decimal).ok_or(Malformed::Length)? {
            bytes if bytes <= BODY_BYTES_MAX as u64 => Some(bytes as u32),
            _ => return Err(Malformed::BodyTooLarge),
        },
        (0, 1) if is_current && says("transfer-encoding", b"chunked") => None,
        _ => return Err(Malformed::Length),
    };
    let manners = Manners {
        keeps_alive: is_current && !says("connection", b"close"),
        knows_chunks: is_current,
        wants_body: head.method != Some("HEAD"),
        is_answer_begun: false,
    };
    let expects_continue = is_current && says("expect", b"100-continue");
    let is_what_if = head.path.and_then(|target| target.split('?').next()).is_some_and(crate::routes::is_what_if);
    let is_read = is_what_if || matches!(head.method, Some("GET" | "HEAD"));
    let framing = Framing {
        head_bytes: head_bytes as u32,
        header_count: head.headers.len() as u8,
        body_bytes,
        expects_continue,
        is_write: is_for_updates || (!is_read && body_bytes != Some(0)),
        suits_lane: false,
        line: Line::default(),
        manners,
    };
    Ok(Framing { line: Line::of(head.path.unwrap_or_default(), framing), ..framing })
}

/// The request with a head that has been framed.
pub(super) fn request(head_bytes: &[u8], body: Body) -> Result<Request<Body>, Malformed> {
    let mut headers = [EMPTY_HEADER; HEADERS_MAX];
    let mut head = httparse::Request::new(&mut headers);
    head.parse(head_bytes).map_err(|_| Malformed::Syntax)?;
    let line = Request::builder().method(head.method.unwrap_or_default()).uri(head.path.unwrap_or_default());
    let whole = head.headers.iter().fold(line, |request, header| request.header(header.name, header.value));
    whole.body(body).map_err(|_| Malformed::Syntax)
}
