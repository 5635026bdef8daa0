//! The workers' memory: what cells need, what is reserved for inserts, and the caps on both. Start with [`room`].

mod ample;
pub(crate) mod headroom;
pub(crate) mod needs;
pub(crate) mod outgrowing;
pub(crate) mod quotas;
mod reclaim;
pub(crate) mod reservations;
pub(crate) mod resize;
pub(crate) mod room;
pub(crate) mod short_list;
pub(crate) mod shortage;
pub(crate) mod spare;
pub(crate) mod when_full;
