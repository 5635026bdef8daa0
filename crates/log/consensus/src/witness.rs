//! Noticing that most of the log's disks have been put back from old copies.
//!
//! Such logs look like sound ones, and would give the numbers of all that came after them to other things. So the leader
//! tells a few nodes, the *witnesses*, how far the log has been committed. A node that recovers by sweeps asks them, and waits
//! while no log has come that far. It has written nothing by then, so the newer disks can still be put back.
//!
//! A witness knows only of committed entries, and a minority of lost disks takes none of those away. So whatever befalls
//! the witnesses, they never stop a log that has lost nothing.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_environment::{Crew, Host, is_damage};
use roundhouse_model::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Obstacle;
use crate::copy::files;
use crate::messages::{AskSightings, Sighting};
use crate::node::Node;
use crate::recovery::rule::{Sweep, first_term, generation_of};
use crate::timing::CALL_TIMEOUT;
use crate::types::{EntryId, encode};

/// The file with a witness's latest sighting. It is no part of the log, and stays if that is given up.
pub(crate) const NOTE: &str = "witnessed";
/// The least time between two writes of it.
const NOTE_PAUSE: Duration = Duration::from_secs(1);
/// How long all witnesses are waited for, and how long a majority of them. The log must be able to start without any.
const PATIENCE_FOR_ALL: Duration = Duration::from_secs(1);
const PATIENCE_FOR_MOST: Duration = Duration::from_secs(10);
/// How long a node waits for all of them if its folder is a copy. That may be an old one, or just have been moved.
const PATIENCE_OF_A_COPY: Duration = Duration::from_secs(300);
/// The file that says when the folder was made in which this node last recovered.
const BIRTH_NOTE: &str = "born";
const ASK_PAUSE: Duration = Duration::from_millis(100);

impl Sighting {
    /// The generation in which it was made. A forced recovery gives up all that was seen in earlier ones.
    fn generation(&self) -> u16 {
        generation_of(self.entry) as u16
    }

    /// To be kept with it. One flipped bit could otherwise stop the log.
    pub fn checksum(&self) -> u32 {
        crc32fast::hash(&encode(self))
    }
}

/// Has this node, whatever its roles, keep the latest sighting that it is told of, and give it to whoever asks.
pub fn keep_sightings(host: &Host) -> watch::Receiver<Option<Sighting>> {
    let (told, latest) = watch::channel(None::<Sighting>);
    host.listen(move |_, new: Sighting| {
        let is_news = |old: Sighting| old.history != new.history || old.entry < new.entry;
        told.send_if_modified(|old| old.is_none_or(is_news) && old.replace(new) != Some(new));
    });
    let (asked, known) = (host.clone(), latest.clone());
    host.serve(move |_, AskSightings| {
        let (host, known) = (asked.clone(), *known.borrow());
        async move {
            match read_note(&host, NOTE).await {
                Ok(noted) => Some(known.into_iter().chain([noted]).collect()),
                Err(error) => (known.is_some() || is_damage(&error)).then(|| Vec::from_iter(known)),
            }
        }
    });
    let (host, mut news) = (host.clone(), latest.clone());
    tokio::spawn(async move {
        while news.changed().await.is_ok() {
            let Some(sighting) = *news.borrow_and_update() else { continue };
            // If it fails the older note stays, which is still true.
            let _ = write_note(&host, NOTE, sighting).await;
            sleep(NOTE_PAUSE).await;
        }
    });
    latest
}

/// What [`write_note`] last wrote under `name`.
pub async fn read_note<T: DeserializeOwned + Send + 'static>(host: &Host, name: &'static str) -> io::Result<T> {
    let disk = host.disk().clone();
    host.blocking(move || files::read(&*disk, name).map(|(note, _)| note)).await
}

/// Replaces a witness's small file, so that a crash leaves the old one or the new one.
pub async fn write_note(host: &Host, name: &'static str, note: impl Serialize + Send + 'static) -> io::Result<()> {
    let disk = host.disk().clone();
    host.blocking_on(Crew::Syncs, move || files::replace(&*disk, name, &note, &[])).await
}

/// The latest entry of `history` that any witness has seen committed since the last forced recovery, and that witness.
///
/// `found` is what the logs hold. What the witness `unheeded` has seen does not count.
pub(crate) async fn furthest(
    node: &Node,
    history: u64,
    found: Sweep,
    unheeded: Option<NodeId>,
) -> Option<(EntryId, NodeId)> {
    let (witnesses, began_at, mut heard) = (&node.settings.listing.witnesses, Instant::now(), BTreeMap::new());
    let ask = |&witness| async move {
        loop {
            match node.host.call(witness, &AskSightings, CALL_TIMEOUT).await {
                Ok(Some(sightings)) => return (witness, sightings),
                _ => sleep(ASK_PAUSE).await,
            }
        }
    };
    let mut answers = FuturesUnordered::from_iter(witnesses.iter().map(ask));
    let best = |heard: &BTreeMap<NodeId, Vec<Sighting>>| {
        let all = heard.iter().flat_map(|(&witness, sightings)| sightings.iter().map(move |it| (it, witness)));
        all.filter(|(it, _)| it.history == history && it.generation() >= node.settings.generation.number)
            .map(|(it, witness)| (it.entry, witness))
            .max()
    };
    // A forced recovery that has yet to begin makes all sightings void.
    let has_begun = found.covers(EntryId::new(first_term(&node.settings.generation), 0));
    let is_wary = has_begun && is_on_a_copy(&node.host).await;
    let patience = |heard: &BTreeMap<NodeId, _>| {
        let is_awaited = |it: &&NodeId| !heard.contains_key(it) && !node.settings.listing.joining.contains(it);
        let awaited = Vec::from_iter(witnesses.iter().filter(is_awaited).map(|it| it.0));
        if is_wary && !awaited.is_empty() && best(heard).is_none_or(|(entry, _)| found.covers(entry)) {
            *node.obstacle.lock() = Some(Obstacle::Unwitnessed(awaited));
            PATIENCE_OF_A_COPY
        } else if 2 * heard.len() > witnesses.len() {
            PATIENCE_FOR_ALL
        } else {
            PATIENCE_FOR_MOST
        }
    };
    while let Ok(Some((witness, sightings))) = timeout_at(began_at + patience(&heard), answers.next()).await {
        heard.insert(witness, if Some(witness) == unheeded { Vec::new() } else { sightings });
    }
    best(&heard)
}

async fn is_on_a_copy(host: &Host) -> bool {
    let Some(birth) = host.disk().birth() else { return false };
    read_note::<Duration>(host, BIRTH_NOTE).await.is_ok_and(|noted| noted != birth)
}

/// Notes that this node's folder, copy or not, has been found current.
pub(crate) async fn note_birth(host: Host) {
    if let Some(birth) = host.disk().birth()
        && read_note(&host, BIRTH_NOTE).await.ok() != Some(birth)
    {
        let _ = write_note(&host, BIRTH_NOTE, birth).await;
    }
}
