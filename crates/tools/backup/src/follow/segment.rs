//! One file of an archive's chain, and its bytes. No I/O.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use roundhouse_client::NamedUpdate;
use roundhouse_model::{Batch, FormatVersion, Op, Records, Update};
use roundhouse_protocol::{Positions, SourceMoves};
use serde::{Deserialize, Serialize};

use super::catalogue::{Catalogue, Point, TrackId};

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    /// What the archive holds with this segment.
    pub catalogue: Catalogue,
    /// The batches that it adds.
    pub batches: Vec<Point>,
    pub pieces: BTreeMap<TrackId, Piece>,
}

/// What a segment has of one graph.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Piece {
    pub items: Vec<(Batch, Item)>,
    /// They may be of earlier or later batches than the segment's own.
    pub results: Vec<Outcome>,
    /// If it has sources: where they stood at the archive's last batch, or else their names.
    pub positions: Option<Result<Positions, Vec<String>>>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Item {
    /// Whole requests, as the log has accepted them.
    Updates(Records),
    /// The end of a job, at which claims are judged, and the format that it has run in.
    JobEnd(FormatVersion),
    /// What the requests of the updates before this have done to their sources.
    Moves(SourceMoves),
}

/// One result.
#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    pub at: Point,
    /// The result before it.
    pub since: Batch,
    pub summary: Vec<u8>,
    pub edges: u64,
    pub graph_digest: u64,
    pub claims: u64,
    /// What has changed since, unless the cells could no longer say.
    pub changes: Option<Vec<Changed>>,
}

/// A pair or a claim that has begun or ended.
#[derive(Serialize, Deserialize)]
pub(super) struct Changed {
    pub has_begun: bool,
    /// A pair has none.
    pub owner: Option<u64>,
    pub ends: [u64; 2],
    pub names: Option<[String; 2]>,
}

impl Changed {
    pub fn of(named: &NamedUpdate, has_begun: bool) -> Self {
        let Update { op, src, dst, owner, .. } = named.update;
        let (owner, names) = ((op == Op::Claim).then_some(owner), named.names().map(|it| it.map(String::from)));
        Self { has_begun, owner, ends: [src, dst], names }
    }

    /// The claim or the pair.
    pub fn named(&self) -> NamedUpdate {
        let [left, right] = self.ends;
        let update = self.owner.map_or(Update::pair(left, right), |owner| Update::claim(left, right, owner));
        self.names.as_ref().map_or(update.into(), |[left, right]| NamedUpdate::new(update, left, right))
    }
}

impl Segment {
    /// The last batch so far, and the last time at which that was the newest.
    pub fn last(&self) -> Point {
        self.catalogue.spans.last().map(|span| span.last).unwrap_or_default()
    }

    /// Its compressed encoding, and a checksum of that.
    pub fn pack(&self) -> Result<Vec<u8>> {
        let mut packed = zstd::bulk::compress(&FormatVersion::NEWEST.encode(self), COMPRESSION_LEVEL)?;
        packed.extend(crc32fast::hash(&packed).to_le_bytes());
        Ok(packed)
    }

    pub fn unpack(bytes: &[u8]) -> Result<Self> {
        let (packed, &checksum) = bytes.split_last_chunk().context("it is too short")?;
        ensure!(!packed.is_empty() && crc32fast::hash(packed).to_le_bytes() == checksum, "its checksum is wrong");
        FormatVersion::decode(&zstd::decode_all(packed)?).context("it may be of a later release")
    }
}
