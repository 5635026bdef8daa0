//! The generated graphs and streams, and the reference algorithms.

mod families;
mod planted;
mod reference;
mod routes;
mod streams;
