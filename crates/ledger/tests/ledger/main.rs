//! The ledger and its leader's decisions, on a fake clock and with pretended workers.

mod adoption;
mod any_order;
mod bench;
mod claims;
mod crew;
mod dropped;
mod feed;
mod handover;
mod health;
mod log;
mod pace;
mod placement;
mod precedence;
mod producers;
mod quotas;
mod reclaim;
mod resilience;
mod restore;
mod results;
mod room;
mod size;
mod sources;
mod spare;
mod tail;
mod tickets;
mod zones;
