//! The prices that prove a matching's bound.

use std::fmt;

use roundhouse_model::{Batch, Decimal, leading_csv_field};
use serde::{Deserialize, Serialize};

use crate::reads::whole;
use crate::{At, Client, Error, Ids, Row, Rows, VertexId};

/// What one place of a right vertex is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Price<I = u64> {
    /// The vertex.
    pub right: I,
    /// It is exact, above 0, and in units of the summary's `weight`.
    pub price: Decimal,
}

impl<I: VertexId> Row for Price<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (right, rest) = leading_csv_field(line.as_bytes()).ok()?;
        let right = I::from_written(str::from_utf8(&right).ok()?, ids)?;
        Some(Self { right, price: Decimal::parse(rest.strip_prefix(b",")?)? })
    }
}

/// What a vertex, or one place of it, is worth in a graph with costs. In a result that is not exact it may be an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Worth {
    /// How many pairs the matching would lose without the vertex: 0 or 1.
    pub pairs: u32,
    /// By how much the pairs' total cost would then rise. It may fall if a pair is lost.
    pub cost: f64,
}

impl fmt::Display for Worth {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(&match self.pairs {
            0 => format!("{:.2}", self.cost),
            _ => format!("a pair {} {:.2}", if self.cost > 0.0 { '+' } else { '-' }, self.cost.abs()),
        })
    }
}

impl<I: VertexId> Client<I> {
    /// All prices above 0, as a stream. They prove the `upper_bound` of its batch. It takes no [`At::Exactly`].
    pub async fn prices(&self, at: At) -> Result<Rows<Price<I>>, Error> {
        self.rows("matching/prices?", None, at).await
    }

    /// As [`Self::all_pairs`], for prices.
    pub async fn all_prices(&self, at: At) -> Result<(Batch, Vec<Price<I>>), Error> {
        whole(|| self.prices(at)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_keeps_all_its_digits() {
        let price = "4294967294.99999904632568359375";
        let row = Price::<String>::parse(&format!("\"a,b\",{price}"), Ids::Text).unwrap();
        assert_eq!((&*row.right, &*row.price.to_string()), ("a,b", price));
    }
}
