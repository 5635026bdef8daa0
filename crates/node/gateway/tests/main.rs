//! The gateway's parsers, routes and server, without a cluster behind them.

mod arrow;
mod parse;
mod scripted;
mod server;
mod tls;
