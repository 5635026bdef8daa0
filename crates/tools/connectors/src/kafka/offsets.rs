//! How a position has its offsets: as a list or, if that would leave too little room, as varints in base64.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

const LISTED_MAX: usize = 128;

#[derive(Deserialize)]
#[serde(untagged)]
enum Saved {
    Listed(Vec<i64>),
    Packed(String),
}

pub fn serialize<S: Serializer>(offsets: &[i64], serializer: S) -> Result<S::Ok, S::Error> {
    if offsets.len() <= LISTED_MAX {
        return offsets.serialize(serializer);
    }
    BASE64_STANDARD_NO_PAD.encode(postcard::to_stdvec(offsets).map_err(ser::Error::custom)?).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<i64>, D::Error> {
    match Saved::deserialize(deserializer)? {
        Saved::Listed(offsets) => Ok(offsets),
        Saved::Packed(text) => {
            let bytes = BASE64_STANDARD_NO_PAD.decode(text).map_err(de::Error::custom)?;
            postcard::from_bytes(&bytes).map_err(de::Error::custom)
        }
    }
}
