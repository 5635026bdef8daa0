//! How a gateway divides its share of the node's memory, and what happens when a part is used up.

use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_plan::budget::{MIB, USUAL_MEMORY_BYTES, body_bytes};

use crate::places::ANONYMOUS_SHARE;

/// The largest body of a request.
pub const BODY_BYTES_MAX: usize = 1 << 20;

/// A larger share would buy nothing, so it is left as slack.
const USEFUL_BYTES_MAX: u64 = 32 * MIB;
/// What a wide stream takes with the longest names.
const WIDE_STREAM_BYTES: usize = 3 << 20;
/// A gateway has a lane for each of these that it has for large bodies, up to the second figure. It takes about as much
/// again, from the same part of the allocator's allowance as those.
const LANE_BYTES: usize = 3 << 20;
const LANES_MAX: usize = 8;
/// What a follower of one vertex takes, and what its TLS adds.
const FOLLOWER_BYTES: u64 = 1_472;
const TLS_BYTES: u64 = 5 << 10;
/// The contract's figure for a gateway of 512 MiB, and some more for those who have just gone.
const PROMISED_FOLLOWERS: usize = 10_200;

/// The caps of one gateway. The figures in brackets are for a share of 8 MiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Connections that are idle, have sent part of a small request, or wait their turn (12,288 of up to 48 bytes). At the
    /// cap the one that has been idle longest is closed.
    pub waiting_max: usize,
    /// Large bodies on their way in (256 of 2 KiB, with a file each). At the cap the one stalled longest gets 503.
    pub uploads_max: usize,
    /// Answers of a known length that wait for their client (128 of 3 KiB). At the cap the one stalled longest is cut off.
    pub downloads_max: usize,
    /// Streams (160 of 3 KiB). At the cap a new one gets 429, unless another's client has stalled or gone.
    pub streams_max: usize,
    /// How many of those may be subscriptions (128), with the same rule.
    pub subscriptions_max: usize,
    /// Followers of one vertex, beside those (128, and more as the node has memory to spare). They have the open files of
    /// idle connections. At the cap a new one gets 429.
    pub followers_max: usize,
    /// How many of those may be further subscribers to a whole matching. Only large nodes have any.
    pub crowd_max: usize,
    /// The texts of recent changes, which subscribers share (256 KiB).
    pub editions_bytes: usize,
    /// Further threads for lookups and small writes. Only large nodes have any.
    pub lanes: usize,
    /// Bodies and answers that wait in memory for a client (256 KiB). The rest wait on disk.
    pub spool_bytes: usize,
    /// Writes with a body or a position that are being worked on (96 of up to 8 KiB, and that position). More wait their turn.
    pub writes_max: usize,
    /// Claims that wait for their outcome (1,024 of 1.5 KiB). At the cap a claim is saved, and gets its 503 early.
    pub claims_max: usize,
    /// Other requests that are being worked on (512 of 3 KiB). More wait their turn.
    pub reads_max: usize,
    /// Heads that their routes have not yet dropped, of reads and again of writes (768 KiB, of 5 to 42 KiB each). A route keeps one
    /// while it asks the leader about a graph that it does not know. More wait their turn.
    pub heads_bytes: usize,
    /// The reads that wait for a `min_batch` (384). At the cap the oldest gets its 503 early.
    pub long_polls_max: usize,
    /// Bodies being packed, and packed requests on their way to the log (3 MiB). More wait their turn, for a while.
    pub packing_bytes: usize,
    /// Pages of the matching that have been asked for (1.25 MiB); another measure has a quarter as much. More wait
    /// their turn, for a while. It is also what a stream can fetch in one round trip.
    pub fetching_bytes: usize,
    /// Edges that have been asked for (1 MiB). More reads of edges wait their turn, for a while.
    pub edges_bytes: usize,
    /// Text ids that have been asked for, by streams and again by other answers (512 KiB). More wait their turn, for a while.
    pub names_bytes: usize,
    /// Streams of a whole result that look up thousands of text ids at a time, and not hundreds. Only large nodes have any.
    pub wide_streams_max: usize,
    /// Pages that wait in memory for their streams (256 KiB). The rest wait on disk.
    pub backlog_bytes: usize,
    /// The one what-if at a time (2 MiB, and a sixty-fourth of what the node has beyond 64 MiB). The rest of its graph is on disk.
    pub what_if_bytes: usize,
    /// Connections with TLS (1,024 of 5 KiB, and 1 MiB for records that have come in part), which have a second
    /// share of the same size. At the cap the one that has been idle longest is closed.
    pub tls_max: usize,
}

impl Limits {
    /// The caps of the gateway on `node`. In a cluster with keys, half of its memory is for TLS.
    pub fn of(plan: &Plan, node: NodeId) -> Self {
        let share_count = if plan.cluster().keys.is_some() { 2 } else { 1 };
        let budget = plan.budget(node);
        let mut limits = Self::within(budget.gateway_bytes / share_count);
        let body_bytes = body_bytes(plan.cluster().memory_bytes_of(node)) as usize;
        limits.spool_bytes += body_bytes / 2;
        limits.packing_bytes += body_bytes / 2;
        limits.wide_streams_max = body_bytes / WIDE_STREAM_BYTES;
        limits.editions_bytes += body_bytes / 4;
        let cores = plan.cluster().node(node).map_or(1, |own| plan.cluster().cores_of(own));
        limits.lanes = (cores - 1).min(body_bytes / LANE_BYTES).min(LANES_MAX);
        // That is a quarter of what the budget leaves for the allocator's waste.
        limits.what_if_bytes += (plan.cluster().memory_bytes_of(node).saturating_sub(USUAL_MEMORY_BYTES) / 64) as usize;
        // Followers have what is left of a large share. On a worker, they have the thirty-second of the room that only a restore
        // may fill.
        let spare_bytes = budget.gateway_bytes.saturating_sub(share_count * USEFUL_BYTES_MAX) + budget.work_bytes / 32;
        let more_count = (spare_bytes / (FOLLOWER_BYTES + (share_count - 1) * TLS_BYTES)) as usize;
        (limits.followers_max, limits.tls_max) = (limits.followers_max + more_count, limits.tls_max + more_count);
        limits.crowd_max = if body_bytes > 0 { limits.followers_max / 2 } else { 0 };
        limits.within_files(plan.cluster().open_files_max.map_or(usize::MAX, |count| count as usize), share_count > 1)
    }

    /// The files of the clients that are neither idle nor followers.
    fn busy_files(self) -> usize {
        2 * (self.uploads_max + self.writes_max + self.downloads_max)
            + 5 * self.streams_max
            + self.reads_max
            + self.claims_max
    }

    /// The same, cut down until clients cannot take the last quarter of so many files. The node needs those for its peers and its disk.
    fn within_files(self, open_files_max: usize, has_tokens: bool) -> Self {
        // The anonymous have their share on top, both in the lobby and in their queue, and so do bodies that may not be written.
        let files = if has_tokens { open_files_max / (ANONYMOUS_SHARE + 2) * ANONYMOUS_SHARE } else { open_files_max };
        let (busy, for_clients) = (self.busy_files(), files - files / 4);
        // More memory raises the other caps, and that must not cost the followers who have been promised.
        let beside_followers = for_clients.saturating_sub(self.followers_max.min(PROMISED_FOLLOWERS).div_ceil(15) * 16);
        let can_spare = !has_tokens && beside_followers >= Self::within(8 * MIB).busy_files();
        let affordable = busy.min(files / 2).min(if can_spare { beside_followers } else { busy });
        let waiting_max = self.waiting_max.min(for_clients - affordable);
        let scaled = |count: usize| (count * affordable / busy).max(1);
        // A client has three files with TLS.
        let followers_max = self.followers_max.min(waiting_max / 16 * 15 / if has_tokens { 3 } else { 1 });
        Self {
            waiting_max,
            followers_max,
            crowd_max: self.crowd_max.min(followers_max / 2),
            uploads_max: scaled(self.uploads_max),
            downloads_max: scaled(self.downloads_max),
            streams_max: scaled(self.streams_max).max(2),
            subscriptions_max: scaled(self.subscriptions_max),
            writes_max: scaled(self.writes_max),
            claims_max: scaled(self.claims_max),
            reads_max: scaled(self.reads_max),
            long_polls_max: scaled(self.long_polls_max),
            ..self
        }
    }

    /// The caps that fit in `share_bytes`.
    pub fn within(share_bytes: u64) -> Self {
        let scaled = |at_8_mib: u64| (at_8_mib * share_bytes.min(USEFUL_BYTES_MAX) / (8 * MIB)).max(1) as usize;
        Self {
            waiting_max: scaled(12_288),
            uploads_max: scaled(256),
            downloads_max: scaled(128),
            streams_max: scaled(160),
            subscriptions_max: scaled(128),
            followers_max: scaled(128),
            crowd_max: 0,
            editions_bytes: scaled(MIB / 4),
            lanes: 0,
            spool_bytes: scaled(MIB / 4),
            writes_max: scaled(96),
            claims_max: scaled(1_024),
            reads_max: scaled(512),
            heads_bytes: scaled(3 * MIB / 4),
            long_polls_max: scaled(384),
            packing_bytes: scaled(3 * MIB),
            fetching_bytes: scaled(5 * MIB / 4),
            edges_bytes: scaled(MIB),
            names_bytes: scaled(MIB / 2),
            wide_streams_max: 0,
            backlog_bytes: scaled(MIB / 4),
            what_if_bytes: scaled(2 * MIB),
            tls_max: scaled(1_024),
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::Cluster;

    use super::*;

    /// Expected to fail: see docs/known-issues.md.
    #[test]
    #[should_panic = "out of the cells' room"]
    fn the_followers_of_a_gateway_that_is_a_worker_fit_the_gateways_share() {
        let plan = Plan::new(&Cluster::of_size(3)).unwrap();
        let within_share = Limits::within(plan.budget(NodeId(0)).gateway_bytes).followers_max;
        let more_bytes =
            Limits::of(&plan, NodeId(0)).followers_max.saturating_sub(within_share) as u64 * FOLLOWER_BYTES;
        assert!(more_bytes == 0, "they may take {more_bytes} bytes out of the cells' room");
    }

    #[test]
    fn any_gateway_of_512_mib_or_more_holds_ten_thousand_followers_within_20_000_files() {
        for (node_count, memory_mib) in [(1, 512), (3, 512), (9, 512), (64, 512), (3, 8192)] {
            let cluster = Cluster {
                memory_bytes: memory_mib * MIB,
                open_files_max: Some(20_000),
                ..Cluster::of_size(node_count)
            };
            let plan = Plan::new(&cluster).unwrap();
            let limits = Limits::of(&plan, (0..node_count).map(NodeId).find(|&id| plan.roles(id).gateway).unwrap());
            assert!(limits.followers_max >= 10_000, "{node_count} of {memory_mib} MiB: {limits:?}");
            assert!(limits.waiting_max + limits.busy_files() <= 15_000);
        }
    }
}
