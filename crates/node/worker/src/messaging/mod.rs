//! Posting letters, waiting for them, and asking again for those that do not come.

mod chase;
mod collect;
mod mailbox;
mod plane;
mod post;
mod round_trip;
mod stock;

pub(crate) use collect::{Collector, Inbox};
pub(crate) use mailbox::EarlyBytes;
pub(crate) use post::{Poster, Subscribers, Twin};
