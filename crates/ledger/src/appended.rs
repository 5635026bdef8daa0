//! Fields that the ledger has gained since a release.
//!
//! A saved ledger has no names or lengths, but nothing follows it, in a snapshot or in the entry that founds a cluster.
//! So a new field goes at the very end of [`Ledger`](crate::Ledger), and has its default where the bytes end before it:
//!
//! ```text
//! #[serde(deserialize_with = "crate::appended::or_default")]
//! pub(crate) quotas: BTreeMap<MeasureId, u64>,
//! ```
//!
//! That does not work for the types inside the ledger. What is new for each graph or node is a map at its end.

use serde::{Deserialize, Deserializer};

/// Decodes a field that older bytes end before. Those have passed a checksum, so no other error is to be expected.
pub fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(bytes: D) -> Result<T, D::Error> {
    Ok(T::deserialize(bytes).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Grown(u64, #[serde(deserialize_with = "or_default")] Vec<u64>, #[serde(deserialize_with = "or_default")] u8);

    #[test]
    fn bytes_from_before_a_field_was_appended_decode_with_its_default() {
        let decode = |bytes: postcard::Result<Vec<u8>>| postcard::from_bytes::<Grown>(&bytes?);
        assert_eq!(decode(postcard::to_stdvec(&300_u64)), Ok(Grown(300, vec![], 0)));
        assert_eq!(decode(postcard::to_stdvec(&(300_u64, vec![7_u64]))), Ok(Grown(300, vec![7], 0)));
        assert_eq!(decode(postcard::to_stdvec(&(300_u64, vec![7_u64], 9_u8))), Ok(Grown(300, vec![7], 9)));
        assert!(decode(Ok(Vec::new())).is_err());
    }
}
