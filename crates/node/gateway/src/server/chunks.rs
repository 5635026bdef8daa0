//! The syntax between the chunks of a body, to the letter of RFC 9112.
//!
//! `httparse` takes a bare LF for a line's end and an empty size for zero. A proxy in front may read those otherwise,
//! and a body that was cut short would be applied as if it were whole.

use httparse::{EMPTY_HEADER, Status};

const TRAILERS_MAX: usize = 16;

/// The length of a piece of syntax and its meaning, or `None` if it is wrong.
pub(super) type Parsed<T> = Option<Status<(usize, T)>>;

/// The line before a chunk, which gives its size.
pub(super) fn size_line(bytes: &[u8]) -> Parsed<u64> {
    let Some(end) = memchr::memchr(b'\n', bytes) else { return Some(Status::Partial) };
    let line = bytes[..end].strip_suffix(b"\r")?;
    let (digits, rest) = line.split_at(line.iter().take_while(|byte| byte.is_ascii_hexdigit()).count());
    let size = u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
    let is_extension =
        rest.trim_ascii_start().starts_with(b";") && rest.iter().all(|&byte| byte == b'\t' || !byte.is_ascii_control());
    (rest.is_empty() || is_extension).then_some(Status::Complete((end + 1, size)))
}

/// What follows a chunk: a line's end, and before that any trailers if the chunk `is_last`.
pub(super) fn ending(bytes: &[u8], is_last: bool) -> Parsed<()> {
    let trailers_max = if is_last { TRAILERS_MAX } else { 0 };
    match httparse::parse_headers(bytes, &mut [EMPTY_HEADER; TRAILERS_MAX][..trailers_max]).ok()? {
        Status::Complete((end, _)) => ends_lines_with_crlf(&bytes[..end]).then_some(Status::Complete((end, ()))),
        Status::Partial => (is_last || bytes == b"\r").then_some(Status::Partial),
    }
}

/// Whether no line of `bytes` ends with a bare LF.
pub(super) fn ends_lines_with_crlf(bytes: &[u8]) -> bool {
    memchr::memchr_iter(b'\n', bytes).all(|at| bytes[..at].ends_with(b"\r"))
}
