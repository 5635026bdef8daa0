//! Shutting out a node's earlier process, which may still run on the machine that the node has moved from.
//!
//! The [rule](crate::rule) copes with what an earlier life has promised, but not with one that goes on promising. So each process has an
//! [`Incarnation`], and each call and answer has a [`Stamp`] with the latest of every node that its sender knows of. Nobody hears an
//! earlier one than that. Whoever has answered a sweep, or holds a barrier, thus knows the process that asked, and every majority has
//! such a node. They also note it on their disks, in case all of them restart.
//!
//! A process that learns of a later one ends its life. It may be the only one left, so after a pause it takes a later incarnation still,
//! and recovers like any node that starts. No clock needs to be right: a wrong one only makes for such a second start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::{Call, Host, NoAnswer};
use roundhouse_model::NodeId;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::Node;
use crate::recovery::history::Standing;
use crate::{read_note, write_note};

/// The file with the latest incarnations. It is no part of the log, and stays if that is given up.
const NOTE: &str = "incarnations";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Orders the processes of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    /// When it began by its machine's clock, or just after the latest that it knew of.
    began_ms: u64,
    /// Random bits.
    salt: u32,
}

type Latest = BTreeMap<NodeId, Incarnation>;

/// Who has sent a message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamp {
    own: Incarnation,
    latest: Latest,
    pub standing: Standing,
}

/// A message and its stamp. That comes last, where release 0.4.0 overlooks it, as nodes sweep before they know their format.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped<T>(pub T, #[serde(deserialize_with = "if_present")] pub Option<Stamp>);

fn if_present<'de, D: Deserializer<'de>>(rest: D) -> Result<Option<Stamp>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

impl<C: Call> Call for Stamped<C> {
    const KIND: u8 = C::KIND;
    type Reply = Stamped<C::Reply>;
}

/// What one process knows of its own incarnation and the others'.
pub(crate) struct Incarnations {
    own_id: NodeId,
    own: parking_lot::Mutex<Incarnation>,
    latest: watch::Sender<Latest>,
}

impl Incarnations {
    pub fn new(host: &Host) -> Self {
        let own = Incarnation { began_ms: host.wall_clock_ms(), salt: host.incarnation() as u32 };
        Self { own_id: host.id(), own: own.into(), latest: watch::Sender::new([(host.id(), own)].into()) }
    }

    pub fn own(&self) -> Incarnation {
        *self.own.lock()
    }

    /// Whether a later process of this node is known.
    pub fn is_superseded(&self) -> bool {
        self.latest.borrow()[&self.own_id] > *self.own.lock()
    }

    /// Waits for that.
    pub async fn until_superseded(&self) {
        let _ = self.latest.subscribe().wait_for(|latest| latest[&self.own_id] > *self.own.lock()).await;
    }

    /// Makes this process the latest again. It must be between two lives.
    pub fn take_over(&self) {
        if self.is_superseded() {
            let began_ms = self.latest.borrow()[&self.own_id].began_ms.saturating_add(1);
            let own = Incarnation { began_ms, ..*self.own.lock() };
            *self.own.lock() = own;
            self.learn(&[(self.own_id, own)].into());
        }
    }

    fn learn(&self, news: &Latest) {
        self.latest.send_if_modified(|latest| {
            let is_news = |&(node, it): &(&NodeId, &Incarnation)| latest.get(node) < Some(it);
            let later = Vec::from_iter(news.iter().filter(is_news));
            latest.extend(later.iter().copied());
            !later.is_empty()
        });
    }
}

impl Node {
    /// This process's stamp as of now.
    pub fn stamp(&self) -> Stamp {
        let Incarnations { own, latest, .. } = &self.incarnations;
        let latest = latest.borrow().clone();
        Stamp { own: *own.lock(), latest, standing: Standing::of(self) }
    }

    /// Takes in the `stamp` of a message from `peer`, and says whether both processes are still their nodes' latest.
    pub fn may_hear(&self, peer: NodeId, stamp: Option<&Stamp>) -> bool {
        let is_latest = stamp.is_none_or(|stamp| {
            self.incarnations.learn(&stamp.latest);
            Standing::of(self).meet(stamp.standing, self);
            self.incarnations.latest.borrow().get(&peer) <= Some(&stamp.own)
        });
        is_latest && !self.incarnations.is_superseded()
    }

    /// Makes a call whose answer counts towards a majority or a sweep. An earlier process of `peer` seems to take no part.
    pub async fn call<T, C>(&self, peer: NodeId, call: C, timeout: Duration) -> Result<Option<T>, NoAnswer>
    where
        C: Call<Reply = Option<T>>,
    {
        let Stamped(reply, stamp) = self.host.call(peer, &Stamped(call, Some(self.stamp())), timeout).await?;
        let may_hear = self.may_hear(peer, stamp.as_ref());
        Ok(reply.filter(|_| may_hear))
    }
}

/// Takes in what earlier processes have noted on this disk, and from then on keeps that note current.
pub(crate) async fn recall(node: &Arc<Node>) {
    let mut noted: Latest = read_note(&node.host, NOTE).await.unwrap_or_default();
    noted.retain(|id, _| !node.settings.listing.left.contains(id));
    node.incarnations.learn(&noted);
    let (host, mut latest) = (node.host.clone(), node.incarnations.latest.subscribe());
    tokio::spawn(async move {
        // A node that hears of no other has nobody to shut out.
        while let Ok(known) = latest.wait_for(|it| it.len() > 1 && *it != noted).await.map(|it| it.clone()) {
            match write_note(&host, NOTE, known.clone()).await {
                Ok(()) => noted = known,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::encode;

    #[test]
    fn a_message_reads_the_same_with_a_stamp_and_without() {
        let own = Incarnation { began_ms: 1 << 40, salt: 7 };
        let stamp = Stamp { own, latest: [(NodeId(1), own)].into(), standing: Standing::Founded };
        let wire = encode(&Stamped(Some(300_u32), Some(stamp)));
        assert_eq!(postcard::from_bytes(&wire), Ok(Some(300_u32)));
        let read = |wire| postcard::from_bytes(wire).map(|Stamped(it, stamp)| (it, stamp.map(|it| it.own)));
        assert_eq!(read(&wire), Ok((Some(300_u32), Some(own))));
        assert_eq!(read(&encode(&Some(300_u32))), Ok((Some(300), None)));
    }
}
