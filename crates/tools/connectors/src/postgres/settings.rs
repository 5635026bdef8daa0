//! The settings that `from-postgres` gives its own sessions, whatever those of the role, the database or the server are.

use anyhow::Result;
use tokio_postgres::Client;

/// Each with its value. Older servers lack some.
const SETTINGS: [(&str, &str); 9] = [
    // A copy, a large transaction in the stream and the making of a slot would each be ended again at every try.
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("transaction_timeout", "0"),
    ("idle_session_timeout", "0"),
    // A census that gives way to a lock does so by an error.
    ("exit_on_error", "off"),
    // A query must see what was committed while its transaction waited for a lock.
    ("default_transaction_isolation", "read committed"),
    // A query that a policy might keep rows from is an error.
    ("row_security", "off"),
    // Types are known by the names of their functions.
    ("quote_all_identifiers", "off"),
    // With less, a `real` is rounded to six digits.
    ("extra_float_digits", "1"),
];

/// The names and values of those that this server has.
pub async fn settings(sql: &Client) -> Result<Vec<(&'static str, &'static str)>> {
    let query = "SELECT ARRAY(SELECT name FROM pg_settings WHERE name = ANY ($1))";
    let row = sql.query_one(query, &[&&SETTINGS.map(|(name, _)| name)[..]]).await?;
    let known: Vec<&str> = row.get(0);
    Ok(SETTINGS.into_iter().filter(|(name, _)| known.contains(name)).collect())
}
