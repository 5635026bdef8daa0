//! The connectors from and to Kafka.

mod brokers;
mod sink;
mod source;
mod witness;

pub use sink::ToKafka;
pub use source::FromKafka;
