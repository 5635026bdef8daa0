//! The connectors from and to Postgres.

mod audit;
mod changes;
mod history;
mod login;
mod origin;
mod policies;
mod raw;
mod seal;
mod seams;
mod server;
mod settings;
mod sink;
mod source;
mod stamp;
mod survivors;
mod table;
mod tally;
mod tls;
mod tunnel;

pub use sink::ToPostgres;
pub use source::FromPostgres;

/// `name` as an identifier of SQL.
fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
