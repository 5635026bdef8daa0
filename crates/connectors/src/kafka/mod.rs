//! The connectors from and to Kafka.

mod brokers;
mod sink;
mod source;

pub use sink::ToKafka;
pub use source::FromKafka;
