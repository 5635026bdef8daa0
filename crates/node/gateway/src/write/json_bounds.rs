//! Bounds what serde can make of a client's JSON.
//!
//! serde copies a string to unescape it, and quotes it in an error at up to six times its size. No string that means
//! anything here is long, so long ones are replaced before serde sees them. They are not refused, because a field that
//! is ignored may hold anything.

use std::borrow::Cow;

use roundhouse_model::NAME_BYTES_MAX;
use serde::de::IgnoredAny;

/// Room for the longest text id with every byte escaped.
const STRING_BYTES_MAX: usize = 2 + 6 * NAME_BYTES_MAX;
/// serde keeps a byte for each level of a value that it skips.
const DEPTH_MAX: usize = 128;
/// No id has a tab.
const STAND_IN: &[u8] = br#""(a long string)\t""#;

/// `json` with a stand-in for each long string. It is copied only if it has one.
pub(crate) fn shortened(json: &[u8]) -> Result<Cow<'_, [u8]>, String> {
    let refusal = |at: usize, why| format!("line {}: {why}", 1 + memchr::memchr_iter(b'\n', &json[..at]).count());
    let (mut copy, mut copied, mut at, mut depth) = (Vec::new(), 0, 0, 0usize);
    while let Some(&byte) = json.get(at) {
        let end = if byte == b'"' { string_end(json, at) } else { at + 1 };
        match byte {
            b'[' | b'{' if depth == DEPTH_MAX => return Err(refusal(at, "lists and objects are nested too deeply")),
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ if end - at > STRING_BYTES_MAX => {
                serde_json::from_slice::<IgnoredAny>(&json[at..end]).map_err(|_| refusal(at, "a malformed string"))?;
                if copy.is_empty() {
                    copy.reserve_exact(json.len() - (end - at) + STAND_IN.len());
                }
                copy.extend_from_slice(&json[copied..at]);
                copy.extend_from_slice(STAND_IN);
                copied = end;
            }
            _ => {}
        }
        at = end;
    }
    if copy.is_empty() {
        return Ok(json.into());
    }
    copy.extend_from_slice(&json[copied..]);
    Ok(copy.into())
}

/// Just past the string whose opening quote is at `start`, or the end of `json` if it has no closing one.
fn string_end(json: &[u8], start: usize) -> usize {
    let mut at = start + 1;
    while let Some(&byte) = json.get(at) {
        match byte {
            b'"' => return at + 1,
            b'\\' => at += 2,
            _ => at += 1,
        }
    }
    json.len()
}
