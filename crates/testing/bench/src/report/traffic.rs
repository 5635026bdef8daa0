//! What the busiest node of each role exchanged with other nodes during the stream, by the nodes' own counts.

use std::collections::BTreeMap;
use std::fmt;

use roundhouse_client::{At, Batch, Client, Member};
use roundhouse_model::NodeId;
use serde::Serialize;

use super::line;

/// Every node's counts at one moment.
pub struct Counts {
    batch: Batch,
    leader: Option<NodeId>,
    members: Vec<Member>,
}

impl Counts {
    /// `None` for a cluster that does not list its nodes, as the baseline commit does not.
    pub async fn take(client: &Client) -> Option<Self> {
        let (matching, status, members) =
            tokio::try_join!(client.matching(At::Latest), client.status(), client.members()).ok()?;
        Some(Self { batch: matching.batch, leader: status.leader, members })
    }

    /// The role that a node is listed under: the first that it has.
    fn role<'a>(&self, member: &'a Member) -> &'a str {
        if self.leader == Some(member.id) { "leader" } else { member.roles.first().map_or("", String::as_str) }
    }
}

/// For each role, the most of any node. Reads are not counted.
#[derive(Serialize)]
pub struct Traffic(BTreeMap<String, Busiest>);

#[derive(Default, Serialize)]
struct Busiest {
    /// In the stream's last ten seconds.
    peers: u64,
    /// Sent and received.
    messages_per_batch: u64,
    sent_bytes_per_batch: u64,
    received_bytes_per_batch: u64,
    /// At the stream's end.
    resident_bytes: u64,
}

impl Traffic {
    /// A node that was silent at either moment is left out, and one that restarted in between is undercounted.
    pub fn between(before: &Counts, after: &Counts) -> Self {
        let batch_count = (after.batch.0 - before.batch.0).max(1);
        let earlier: BTreeMap<_, _> = before.members.iter().map(|member| (member.id, member.vitals)).collect();
        let mut roles = BTreeMap::<String, Busiest>::new();
        for member in &after.members {
            let Some((old, new)) = earlier.get(&member.id).copied().flatten().zip(member.vitals) else { continue };
            let per_batch = |old: u64, new: u64| new.saturating_sub(old) / batch_count;
            let most = roles.entry(after.role(member).to_owned()).or_default();
            *most = Busiest {
                peers: most.peers.max(new.peers),
                messages_per_batch: most.messages_per_batch.max(per_batch(old.messages, new.messages)),
                sent_bytes_per_batch: most.sent_bytes_per_batch.max(per_batch(old.sent_bytes, new.sent_bytes)),
                received_bytes_per_batch: most
                    .received_bytes_per_batch
                    .max(per_batch(old.received_bytes, new.received_bytes)),
                resident_bytes: most.resident_bytes.max(new.resident_bytes),
            };
        }
        Self(roles)
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (role, most) in &self.0 {
            let (sent_kb, received_kb) = (most.sent_bytes_per_batch / 1000, most.received_bytes_per_batch / 1000);
            let batch =
                format!("{} messages, {sent_kb} kB out and {received_kb} kB in a batch", most.messages_per_batch);
            line(
                f,
                "traffic",
                format_args!("{role}: {} peers, {} MiB; {batch}", most.peers, most.resident_bytes >> 20),
            )?;
        }
        Ok(())
    }
}
