//! The settings that the connectors give their own sessions, whatever those of the role, the database or the server are.

use anyhow::Result;
use tokio_postgres::Client;

/// Names and values. Older servers lack some.
pub type Settings = [(&'static str, &'static str)];

/// A copy, a large transaction or result, and the making of a slot would each be ended again at every try.
const NO_TIMEOUTS: &Settings =
    &[("statement_timeout", "0"), ("lock_timeout", "0"), ("transaction_timeout", "0"), ("idle_session_timeout", "0")];

/// What `from-postgres` needs besides.
pub const OF_A_FEED: &Settings = &[
    // A census that gives way to a lock does so by an error.
    ("exit_on_error", "off"),
    // A query must see what was committed while its transaction waited for a lock.
    ("default_transaction_isolation", "read committed"),
    // A query that a policy might keep rows from is an error.
    ("row_security", "off"),
    // Types are known by the names of their functions.
    ("quote_all_identifiers", "off"),
    // Some queries have backslashes.
    ("standard_conforming_strings", "on"),
    // With less, a `real` is rounded to six digits.
    ("extra_float_digits", "1"),
];

/// Those that lift the timeouts, and `more`, as far as this server has them.
pub async fn settings(sql: &Client, more: &Settings) -> Result<Vec<(&'static str, &'static str)>> {
    let (query, all) =
        ("SELECT ARRAY(SELECT name FROM pg_settings WHERE name = ANY ($1))", [NO_TIMEOUTS, more].concat());
    let row = sql.query_one(query, &[&Vec::from_iter(all.iter().map(|(name, _)| name))]).await?;
    let known: Vec<&str> = row.get(0);
    Ok(all.into_iter().filter(|(name, _)| known.contains(name)).collect())
}
