//! The connectors from and to Kafka.

mod brokers;
mod records;
mod sink;
mod source;

pub use sink::ToKafka;
pub use source::FromKafka;
