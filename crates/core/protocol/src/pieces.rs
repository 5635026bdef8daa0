//! Between workers: copies of checkpoints and exports, a piece at a time.

use std::time::Duration;

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId, Since};
use serde::{Deserialize, Serialize};

use crate::Holding;

/// Asks a node for a piece of a checkpoint that it holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchPiece {
    /// Which checkpoint.
    pub checkpoint: Holding,
    /// Where the piece starts.
    pub offset: u64,
    /// An earlier checkpoint that the asker holds. What that makes needless is left out.
    #[serde(with = "Since::<15>")]
    pub known: Option<Batch>,
}
call!(44, FetchPiece => Option<Piece>, Bulk);

/// Tells a node that a copy of its checkpoint has arrived damaged, so that it checks its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recheck(pub Holding);
call!(79, Recheck => ());

/// Up to [`Piece::BYTES_MAX`] of a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The piece.
    pub bytes: Bytes,
    /// The size of the whole.
    pub file_bytes: u64,
}

impl Piece {
    /// The size of every piece but the last.
    pub const BYTES_MAX: u64 = 120 << 10;
}

/// Asks a node for a part of what an old cell leaves to a new one. It waits a little if it is about to have that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchExport {
    /// The old cell's export.
    pub export: Holding,
    /// The new cell.
    pub to: CellId,
    /// One of the [`ExportPart::starts`], or `None` to ask for those.
    pub start: Option<PartStart>,
}
call!(55, FetchExport => Option<ExportPart>, Bulk);

/// Where a part begins. An offset means something only in the very file that it was listed from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartStart {
    /// That of the whole export.
    pub checksum: u32,
    /// The place in it.
    pub offset: u64,
    /// The size of the part. It is 0 in an older format.
    #[serde(with = "Since::<18>")]
    pub bytes: u32,
    /// Stands for all of the above, for an asker that does not wait for the list.
    #[serde(with = "Since::<18>")]
    pub early: Option<EarlyPart>,
}

/// A run of up to [`EarlyPart::RUN`] of the first parts of an export, by its number. The answer has no slices unless there is such a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyPart {
    /// How many runs the list has before it.
    pub number: u32,
    /// Nor has it any if the parts up to its end have more than so much.
    pub bytes_max: u64,
}

impl EarlyPart {
    /// The holder answers all new cells in turn, so each answer has several parts.
    pub const RUN: usize = 3;
    /// The first format that has it.
    pub const FORMAT: FormatVersion = FormatVersion(18);
}

/// Up to about twice [`Piece::BYTES_MAX`] of an export, or the list of such parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportPart {
    /// That of the holder's export. If a part was asked for under another, nothing else is sent.
    pub checksum: u32,
    /// Updates, and the past of a view, in the export's own encoding.
    pub slices: Vec<Bytes>,
    /// Where each of the new cell's parts starts, in order.
    pub starts: Vec<PartStart>,
}

/// Asks a node not to discard some checkpoints for the next [`Lease::TERM`], as a backup is copying them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    /// Who asks. This replaces its earlier lease.
    pub lessee: u64,
    /// The checkpoints, each as a measure and a batch. With none, the lease ends.
    pub checkpoints: Vec<(LayoutId, Batch)>,
}
call!(172, Lease => ());

/// Asks the leader to make no newer checkpoint of some measures stable for the next [`HoldLog::TERM`], as a backup is
/// copying their log. It does so only while that keeps no writer waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldLog(pub Vec<LayoutId>);
call!(183, HoldLog => crate::FromLeader<()>);

impl HoldLog {
    /// How long it lasts unless it is renewed.
    pub const TERM: Duration = Duration::from_secs(10);
}

impl Lease {
    /// How long it lasts unless it is renewed, and so how long a backup that was killed takes up room on the disks.
    pub const TERM: Duration = Duration::from_secs(60);
}
