//! The program as real processes, and the house rules.

mod bench;
mod contract;
mod operate;
mod promises;
mod secure;
mod tidy;
