//! Arrow's IPC stream, for the few flat columns that Roundhouse takes and gives.
//!
//! Only the library's types for a message's metadata are used. Its reader and writer would put 3 MB of code, for every
//! Arrow type, in the memory of every node. The tests hold this module against both.

mod pairs;
mod updates;

pub(crate) use pairs::{END_OF_STREAM, named_pairs_batch, pairs_batch, pairs_schema};
pub(crate) use updates::parse;

/// The media type of the stream format.
pub(crate) const MEDIA_TYPE: &str = "application/vnd.apache.arrow.stream";

/// Comes before the length of each message's metadata.
const CONTINUATION: [u8; 4] = [0xff; 4];
