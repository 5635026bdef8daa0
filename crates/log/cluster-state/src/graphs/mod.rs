//! The graphs: the catalogue of them, what the cluster state holds for each, and their moves between layouts.

pub(crate) mod catalogue;
mod dropped;
pub(crate) mod layout_state;
pub(crate) mod migration;
