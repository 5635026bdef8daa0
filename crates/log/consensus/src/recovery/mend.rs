//! Filling the holes in a damaged log from the other copies.
//!
//! It only ever adds files, and asks for entries by id, so it needs no leader and cannot make things worse. Three
//! copies that are damaged in three different places all become whole.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use roundhouse_environment::Host;
use roundhouse_model::NodeId;

use crate::COMMAND_BYTES_MAX;
use crate::copy::files::Body;
use crate::copy::{LocalCopy, Point, Record};
use crate::messages::{Fetch, Fetched};
use crate::pieces::{Added, Assembly};
use crate::timing::transfer_timeout;
use crate::types::EntryId;

/// Mends what `peers` have, and says whether that was anything. A peer that does not answer is taken out of them.
pub(super) async fn mend(host: &Host, copy: &Arc<LocalCopy>, peers: &mut BTreeSet<NodeId>) -> io::Result<bool> {
    let mut has_mended = false;
    let holes = copy.damage().map(|damage| damage.holes).unwrap_or_default();
    for mut wanted in holes {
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
