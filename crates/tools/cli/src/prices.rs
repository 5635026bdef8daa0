//! `roundhouse matching --prices`, and what a summary says of how near the best it is.

use std::io::Write;

use anyhow::Result;
use roundhouse_client::{Id, Matching, Price, Rows, VertexId};

/// Prints the prices with all their digits, as CSV or as lines of JSON.
pub async fn list_prices(out: &mut impl Write, mut rows: Rows<Price<Id>>, is_json: bool) -> Result<()> {
    let batch = rows.batch();
    if !is_json {
        remark!("Batch {batch}:");
        writeln!(out, "right,price")?;
    }
    while let Some(prices) = rows.next().await? {
        for Price { right, price } in prices {
            match is_json {
                true => {
                    writeln!(out, r#"{{"batch":{batch},"right":{},"price":{price}}}"#, serde_json::to_string(&right)?)
                }
                false => writeln!(out, "{},{price}", right.to_csv()),
            }?;
        }
    }
    Ok(())
}

/// A sentence after a space, if `matching` is exact.
pub fn describe_exactness(matching: &Matching) -> String {
    match matching.exact && matching.size > 0 {
        false => String::new(),
        true if matching.upper_bound == matching.weight => " That is the optimum.".into(),
        true => format!(
            " No change gains more than the switch cost of {} for each pair that it undoes.",
            matching.switch_cost
        ),
    }
}
