//! The connectors from and to Kafka.

mod brokers;
mod doubts;
mod expiries;
mod gaps;
mod guard;
mod key_meanings;
mod moves;
mod offsets;
mod partitioner;
mod position;
mod sink;
mod source;
mod tails;
mod tombstones;
mod witness;
mod writing;

pub use sink::ToKafka;
pub use source::FromKafka;
