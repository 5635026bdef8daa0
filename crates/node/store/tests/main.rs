//! The files that a worker keeps.

mod export;
mod history;
mod outbox;
mod slices;
