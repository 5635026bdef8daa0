//! Filling the holes in a damaged log from the other copies.
//!
//! It only ever adds files, and asks for entries by id, so it needs no leader and cannot make things worse. Three
//! copies that are damaged in three different places all become whole.
//!
//! Only a [second log](crate::outgrown) has other entries under the same ids. A log that may be one is mended as far as its bytes show it to be none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roundhouse_environment::Host;
use roundhouse_model::NodeId;

use super::rule::Report;
use crate::COMMAND_BYTES_MAX;
use crate::copy::files::Body;
use crate::copy::{LocalCopy, Point, Record};
use crate::messages::{Fetch, Fetched};
use crate::pieces::{Added, Assembly};
use crate::timing::transfer_timeout;
use crate::types::{EntryId, Payload};

/// The index of a late command beyond the damage that one of `peers` has too, byte for byte, or else 0.
///
/// A command has its leader's clock and random mark, so no two logs come to the same one by themselves. A peer that does not answer is taken out.
pub(super) async fn last_shared(
    host: &Host,
    copy: &Arc<LocalCopy>,
    reports: &BTreeMap<NodeId, Report>,
    peers: &mut BTreeSet<NodeId>,
) -> u64 {
    let mut shared = 0;
    for peer in peers.clone() {
        let peer_end = reports[&peer].held_before_damage.unwrap_or(reports[&peer].holds.entry).index;
        let (sound_end, end) = (copy.outline(|outline| outline.last().index), copy.reached().index.min(peer_end));
        // Either log may end in entries that were never committed, so it looks ever further back.
        let indices = (0..u64::BITS).map_while(|power| end.checked_sub((1 << power) - 1));
        for index in indices.take_while(|&index| index > sound_end) {
            let Ok(own) = copy.record_at(index).await else { continue };
            if !matches!(own.entry.payload, Payload::Normal(_)) {
                continue;
            }
            match host.call(peer, &Fetch { id: own.entry.log_id, offset: 0 }, transfer_timeout(COMMAND_BYTES_MAX)).await
            {
                Ok(Some(Fetched::Entry(other))) if other.clone().split().1 == own.split().1 => {
                    shared = shared.max(index)
                }
                Ok(Some(Fetched::Entry(_) | Fetched::Nothing)) => continue,
                Ok(Some(Fetched::Cut(_))) => {}
                Ok(None) | Err(_) => drop(peers.remove(&peer)),
            }
            break;
        }
    }
    shared
}

/// Mends what `peers` have before the index `end`, and says whether that was anything. A peer that does not answer is taken out of them.
pub(super) async fn mend(
    host: &Host,
    copy: &Arc<LocalCopy>,
    end: u64,
    peers: &mut BTreeSet<NodeId>,
) -> io::Result<bool> {
    let mut has_mended = false;
    let holes = copy.damage().map(|damage| damage.holes).unwrap_or_default();
    for mut wanted in holes.into_iter().filter(|hole| hole.index < end) {
        // Each record names the one before it, so a hole is filled from its end.
        while wanted.index > copy.outline(|outline| outline.last().index)
            && !matches!(copy.find(wanted).await, Ok(Some(_)))
        {
            match fetch(host, peers, wanted).await.map_err(|error| copy.spoil(error))? {
                Some(Found::Entry(record)) => {
                    wanted = record.previous;
                    copy.patch(record).await?;
                    has_mended = true;
                }
                Some(Found::Cut(point, state)) => return copy.save_cut(point, state).await.map(|()| true),
                None => break,
            }
        }
    }
    Ok(has_mended)
}

/// An entry, or the cut that has taken its place.
enum Found {
    Entry(Record),
    Cut(Point, Body),
}

async fn fetch(host: &Host, peers: &mut BTreeSet<NodeId>, id: EntryId) -> io::Result<Option<Found>> {
    for peer in peers.clone() {
        match fetch_from(host, peer, id).await {
            Some(Ok(None)) => {}
            Some(found) => return found,
            None => drop(peers.remove(&peer)),
        }
    }
    Ok(None)
}

/// It is `None` if the peer has not said whether it has the entry. The error is of this node's own disk.
async fn fetch_from(host: &Host, peer: NodeId, id: EntryId) -> Option<io::Result<Option<Found>>> {
    let mut cut = Assembly::default();
    loop {
        let fetch = Fetch { id, offset: cut.len_bytes() };
        match host.call(peer, &fetch, transfer_timeout(COMMAND_BYTES_MAX)).await.ok()?? {
            Fetched::Entry(record) => return Some(Ok(Some(Found::Entry(record)))),
            Fetched::Cut(piece) => match cut.add(&**host.disk(), piece) {
                Ok(Added::Done(point, state)) => return Some(Ok(Some(Found::Cut(point, state)))),
                Ok(Added::WantsMore) => {}
                // Its cut has moved, so it is asked again.
                Ok(Added::Stray) => return None,
                Err(error) => return Some(Err(error)),
            },
            Fetched::Nothing => return Some(Ok(None)),
        }
    }
}
