//! Large fields that are decoded without a copy.
//!
//! A node's one event loop decodes every request, entry and message, and copying their bytes out was a tenth of its work at high rates.

use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use serde::Deserializer;
use serde::de::Visitor;

thread_local! {
    /// Serde hands a field no context, so this has the buffer that is being decoded, and the least payload that may share it.
    static SOURCE: RefCell<(Bytes, usize)> = const { RefCell::new((Bytes::new(), 0)) };
}

/// Lets a payload that `decode` reads from `source` share its memory. It keeps all of that alive, so it must be nearly all of it.
pub fn sharing<T>(source: &Bytes, decode: impl FnOnce() -> T) -> T {
    with_source(source, source.len() / 16 * 15, decode)
}

/// The same for all the payloads in `source`, if none of them will outlive the others.
pub fn sharing_all<T>(source: &Bytes, decode: impl FnOnce() -> T) -> T {
    with_source(source, 0, decode)
}

fn with_source<T>(source: &Bytes, len_min: usize, decode: impl FnOnce() -> T) -> T {
    let outer = SOURCE.replace((source.clone(), len_min));
    let decoded = decode();
    SOURCE.set(outer);
    decoded
}

/// Decodes a field of bytes, for `#[serde(deserialize_with)]`.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    deserializer.deserialize_byte_buf(Payload)
}

struct Payload;

impl Visitor<'_> for Payload {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Bytes, E> {
        Ok(SOURCE.with_borrow(|(source, len_min)| {
            let is_shared = bytes.len() >= *len_min && source.as_ptr_range().contains(&bytes.as_ptr());
            if is_shared { source.slice_ref(bytes) } else { Bytes::copy_from_slice(bytes) }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Records;

    #[test]
    fn a_payload_shares_its_source_only_if_it_is_nearly_all_of_it() {
        let records = Records::from(Bytes::from(vec![7; 1000]));
        for (count, is_shared) in [(1, true), (2, false)] {
            let sent = vec![records.clone(); count];
            let [source, other] = [(); 2].map(|()| Bytes::from(postcard::to_stdvec(&sent).unwrap()));
            for (decoded_from, is_shared) in [(&source, is_shared), (&other, false)] {
                let decoded: Vec<Records> = sharing(&source, || postcard::from_bytes(decoded_from)).unwrap();
                assert_eq!(decoded, sent);
                assert_eq!(decoded_from.as_ptr_range().contains(&decoded[0].as_bytes().as_ptr()), is_shared);
            }
        }
    }
}
