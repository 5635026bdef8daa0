//! One set of types for every version of what nodes store and send.
//!
//! Postcard has no field names, so bytes say in a *tag* which version wrote them, and a field says which version added it:
//!
//! ```
//! use roundhouse_model::{FormatVersion, Since};
//!
//! #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
//! struct Offer {
//!     #[serde(with = "Since::<15>")]
//!     ttl_ms: Option<u64>,
//!     owner: u64,
//! }
//!
//! let offer = Offer { ttl_ms: Some(500), owner: 7 };
//! assert_eq!(FormatVersion(14).encode(&offer), [7]);
//! assert_eq!(FormatVersion::decode(&[7]), Ok(Offer { ttl_ms: None, owner: 7 }));
//! assert_eq!(FormatVersion::decode(&FormatVersion(15).encode(&offer)), Ok(offer));
//! ```

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A tag begins with a zero in two bytes, which postcard never writes. The version follows.
const TAG_START: [u8; 2] = [0x80, 0];

thread_local! {
    /// Serde hands a field no context, so this has the version of the bytes that are being read or written.
    static IN_USE: Cell<FormatVersion> = const { Cell::new(FormatVersion::NEWEST) };
}

/// A version of all that nodes store and send, and of what it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// That of release 0.1.0, whose bytes have no tag. Every later program reads its files.
    pub const FIRST: Self = Self(14);
    /// That of release 0.2.0. A cluster state begins in it, and its founding entry raises that.
    pub const FIRST_TAGGED: Self = Self(15);
    /// The oldest that this program can run a cluster in. It keeps only the facts and pairs of an older one.
    pub const OLDEST: Self = Self(17);
    /// The newest.
    pub const NEWEST: Self = Self(18);
    /// The length of a tag.
    pub const TAG_BYTES: usize = TAG_START.len() + 1;

    /// What bytes of this version begin with.
    pub fn tag(self) -> Vec<u8> {
        if self == Self::FIRST { Vec::new() } else { [&TAG_START[..], &[self.0]].concat() }
    }

    /// The version of some bytes, and what follows their tag. It fails if they are too new for this program.
    pub fn untag(bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        match bytes.strip_prefix(&TAG_START) {
            None => Ok((Self::FIRST, bytes)),
            Some([number, rest @ ..]) if Self(*number) <= Self::NEWEST => Ok((Self(*number), rest)),
            Some(_) => Err(postcard::Error::DeserializeBadEncoding),
        }
    }

    /// The version that [applies](FormatVersion::applying_to) just now. In a cell, it is that of the latest job.
    pub fn in_use() -> Self {
        IN_USE.get()
    }

    /// Has whatever `work` encodes or decodes be in this version.
    pub fn applying_to<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = IN_USE.replace(self);
        let outcome = work();
        IN_USE.set(outer);
        outcome
    }

    /// A tag and `value`, in a buffer of just their size: one that doubled its way there could be twice as large.
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        self.applying_to(|| {
            let mut bytes = self.tag();
            bytes.reserve_exact(postcard::experimental::serialized_size(value).expect("it is plain data"));
            postcard::to_extend(value, bytes).expect("it is plain data")
        })
    }

    /// Undoes [`FormatVersion::encode`] of any version. The type must begin with a number, a length or a `bool`.
    pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
        let (version, rest) = Self::untag(bytes)?;
        version.applying_to(|| postcard::from_bytes(rest))
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// For `#[serde(with)]` on a field that `VERSION` added. Older bytes lack it, and it then has its default.
pub struct Since<const VERSION: u8>;

impl<const VERSION: u8> Since<VERSION> {
    /// Writes the field, if the bytes are to have it.
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, out: S) -> Result<S::Ok, S::Error> {
        if IN_USE.get().0 >= VERSION { field.serialize(out) } else { out.serialize_unit() }
    }

    /// Reads the field, if the bytes have it.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(bytes: D) -> Result<T, D::Error> {
        if IN_USE.get().0 >= VERSION { T::deserialize(bytes) } else { Ok(T::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_untagged_number_passes_for_a_tag_and_a_later_version_is_refused() {
        for number in (0..70_000).chain([1_u64 << 21, 1 << 63]) {
            assert_eq!(FormatVersion::decode(&FormatVersion::FIRST.encode(&(number, 0_u8))), Ok((number, 0_u64)));
        }
        let later = FormatVersion(FormatVersion::NEWEST.0 + 1).encode(&5_u64);
        assert!(FormatVersion::decode::<u64>(&later).is_err());
    }
}
