//! From a gateway to a node that runs a cell: the prices that prove a result's bound.

use roundhouse_model::Batch;
use roundhouse_rounds::Tariff;
use serde::{Deserialize, Serialize};

use crate::{Holding, ReadError, ScanPage};

/// Asks for which batches, from that of the view on, the copy has prices. It then keeps those of its next few jobs too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindPrices(pub Holding);
call!(148, FindPrices => Result<Vec<Batch>, ReadError>);

/// Asks the same copy for a page of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadPrices {
    /// Which cell, and one of those batches.
    pub view: Holding,
    /// The first right vertex that is wanted.
    pub start: u64,
    /// The most that are wanted.
    pub count_max: u16,
}
call!(149, ReadPrices => Result<PricePage, ReadError>, Clients);

/// Some right vertices in order, as the ids of keys, with their amounts as the new values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PricePage {
    /// What those amounts mean.
    pub tariff: Tariff,
    /// The entries.
    pub page: ScanPage,
}
