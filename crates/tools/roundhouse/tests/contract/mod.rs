//! The contract, line by line, against clusters of real processes. Faults under load are in `promises.rs`.

mod bounds;
mod claims;
mod client;
mod cluster;
mod crowds;
mod edges;
mod extremes;
mod floods;
mod following;
mod graphs;
mod growth;
mod http;
mod ids;
mod late;
mod markets;
mod model;
mod reading;
mod routes;
mod running;
mod sources;
mod upgrades;
mod watching;
mod writing;
