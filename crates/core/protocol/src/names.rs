//! From a gateway to a node that runs the home of some names: which texts and ids went together in a published batch.

use roundhouse_rounds::Side;
use serde::{Deserialize, Serialize};

use crate::{Holding, ReadError};

/// Asks for the name of each of `ids`. It is `None` for one that was no vertex.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNames {
    /// Which cell, as of which batch.
    pub view: Holding,
    /// Whose names they are.
    pub side: Side,
    /// Up to [`ReadNames::IDS_MAX`].
    pub ids: Vec<u64>,
    /// Whether a stream will go on asking about this batch, perhaps until after it has expired.
    pub pins: bool,
}
call!(141, ReadNames => Result<Vec<Option<Box<str>>>, ReadError>, Clients);

impl ReadNames {
    /// The most ids in a call.
    pub const IDS_MAX: usize = 512;
}

/// Asks for the id of each of `texts`. It is `None` for one that was no vertex.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNames {
    /// Which cell, as of which batch.
    pub view: Holding,
    /// Whose names they are.
    pub side: Side,
    /// Up to [`ReadNames::IDS_MAX`].
    pub texts: Vec<Box<str>>,
}
call!(142, FindNames => Result<Vec<Option<u64>>, ReadError>, Clients);
