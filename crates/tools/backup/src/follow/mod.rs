//! The archive: a backup that follows the log, so that any moment can be restored and explained.
//!
//! It has *bases*, which are backups of one batch, and a chain of *segments*. Each of those has the updates of some batches, the
//! results that have come meanwhile, and the whole *catalogue* of what the archive then held. No file is written twice.
//! `journal/archive.md` says why.

mod base;
mod catalogue;
mod files;
mod follower;
mod history;
mod past;
mod rebuild;
mod results;
mod round;
mod segment;

use anyhow::{Context, Result};
use chrono::{DateTime, SecondsFormat};

pub use self::follower::Follower;
pub use self::history::History;
pub use self::past::{Moment, Past};
pub use self::rebuild::Rebuilt;

/// The milliseconds since 1970 of a time that is written as RFC 3339 says.
pub fn parse_time(text: &str) -> Result<u64> {
    let time = DateTime::parse_from_rfc3339(text).ok().and_then(|time| time.timestamp_millis().try_into().ok());
    time.context("a time is written as 2027-01-31T14:02:00Z or 2027-01-31T15:02:00.250+01:00")
}

fn time_text(time_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(time_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}

#[test]
fn a_time_may_have_an_offset_and_must_have_a_zone() {
    let time_ms = parse_time("2027-01-31T15:02:00.250999+01:00").unwrap();
    assert_eq!(time_text(time_ms), "2027-01-31T14:02:00.250Z");
    assert!(["2027-01-31T14:02:00", "14:02", "1969-01-31T14:02:00Z"].iter().all(|it| parse_time(it).is_err()));
}
