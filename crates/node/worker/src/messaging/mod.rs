//! Posting messages, waiting for them, and asking again for those that do not come.

mod collect;
mod mailbox;
mod overflow;
mod plane;
mod post;
mod prefetch;
mod race;
mod retransmit;
mod round_trip;

pub(crate) use collect::{Collector, Inbox};
pub(crate) use mailbox::EarlyBytes;
pub(crate) use post::{PeerReplica, Poster, Subscribers};
