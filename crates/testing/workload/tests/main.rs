//! The generated graphs and streams, and the reference algorithms.

mod families;
mod marketplaces;
mod planted;
mod reference;
mod routes;
mod streams;
