//! Copies the graphs out of a running cluster as of one batch, and into an empty one.
//!
//! A backup is made from what a replay would start from: the stable checkpoints, and the log's updates from there to
//! the batch. It is taken with the calls that workers use, and a lease on those checkpoints. It is kept as plain
//! inserts, so it fits a cluster of any size, seed or version, and the graphs' digests prove a restore. A [`Salvage`] makes
//! one from the disks of a cluster that does not run. A [`Follower`] keeps an archive, from which any moment can be made into a backup.
//!
//! ```no_run
//! use roundhouse_backup::{Archive, Restore};
//!
//! # async fn example(client: roundhouse_client::Client) -> anyhow::Result<()> {
//! let archive = Archive::at("s3://backups/monday")?;
//! let manifest = Restore::default().run(&archive, &client).await?;
//! println!("the graphs are as they were at batch {}", manifest.batch);
//! # Ok(()) }
//! ```

mod archive;
mod bookings;
mod check;
mod checkpoints;
mod claims;
mod describe;
mod dictionary;
mod follow;
mod graph;
mod layouts;
mod net;
mod reach;
mod restore;
mod salvage;
mod source;
mod sources;
mod stage;
mod tail;
mod take;
mod turn;

pub use archive::{Archive, Contents, Manifest};
pub use follow::{Follower, History, Moment, Past, Rebuilt, parse_time};
pub use restore::Restore;
pub use salvage::{Salvage, StoppedDisk};
pub use source::Source;

/// The cluster has replaced what was being copied by a newer checkpoint, or it is out of reach. Another try may do.
#[derive(Debug, thiserror::Error)]
#[error("no node gave {0}")]
struct Missed(String);
