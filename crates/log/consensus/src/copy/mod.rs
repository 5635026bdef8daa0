//! This node's copy of the log: its entries, its cut and its vote, on the disk and in memory.
//!
//! The first disk error spoils the copy for good, since nothing is known about a file after a failed write or sync.
//! The node then opens a new copy from what the disk really holds, just as after a crash.

mod change;
mod cut;
pub(crate) mod files;
mod inspect;
pub(crate) mod offline;
mod outline;
mod recent;
mod record;
mod scrub;
mod write_times;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_environment::quarantine::Reason;
use roundhouse_environment::{Crew, Disk, Host, is_damage};
use tokio::sync::{Notify, RwLock, Semaphore, mpsc, oneshot, watch};

pub(crate) use inspect::Damage;
pub(crate) use outline::Outline;
pub(crate) use record::{Point, Record, Saved, entry_bytes};

use self::change::{Change, Done};
use self::inspect::{inspect, read_record};
use self::recent::Recent;
use self::record::Owner;
use self::write_times::WriteTimes;
use crate::Settings;
use crate::history::History;
use crate::store::{Store, Unread};
use crate::types::{Entry, EntryId, ORIGIN, Payload, Term, Vote};

/// A read stops before the entry that would take it past this, unless that is its first.
const READ_BYTES_MAX: usize = 512 << 10;
/// Further reads from the disk wait.
const READS_AT_ONCE: usize = 2;

pub(crate) struct LocalCopy {
    host: Host,
    store: Store,
    origin: Saved,
    cluster: u32,
    memory: Mutex<Memory>,
    queue: mpsc::UnboundedSender<(Change, Done)>,
    unwritten_bytes: watch::Sender<usize>,
    /// A leader whose own disk is this far behind holds proposals back. Older entries are dropped from memory beyond it.
    buffer_bytes: usize,
    /// The last entry that is on the disk.
    synced: watch::Sender<EntryId>,
    /// Why the copy is no longer used.
    spoiled: watch::Sender<Option<String>>,
    /// Shared by all work on the disk, so that closing can wait for it.
    in_use: Arc<RwLock<()>>,
    reading: Semaphore,
    write_times: Mutex<WriteTimes>,
    garbage_made: Notify,
    saving_cut: tokio::sync::Mutex<()>,
}

struct Memory {
    outline: Outline,
    recent: Recent,
    vote: Vote,
    found_term: Option<Term>,
    cut: Point,
    history: History,
    /// Stays until an append overwrites what lies beyond it.
    damage: Option<Damage>,
}

impl LocalCopy {
    /// Opens and checks what the disk holds, and writes nothing. `origin` is the state before any entry.
    pub async fn open(host: &Host, origin: &Saved, settings: &Settings) -> io::Result<Arc<Self>> {
        let (cluster, buffer_bytes) = (settings.listing.cluster, settings.buffer_bytes);
        let (disk, seed, start) = (host.disk().clone(), host.incarnation(), origin.point.clone());
        let (store, memory) = host.blocking_on(Crew::Log, move || load(disk, seed, start, cluster)).await?;
        let (queue, queued) = mpsc::unbounded_channel();
        let copy = Arc::new(Self {
            host: host.clone(),
            store,
            origin: origin.clone(),
            cluster,
            synced: watch::Sender::new(memory.outline.last()),
            memory: Mutex::new(memory),
            queue,
            unwritten_bytes: watch::Sender::new(0),
            buffer_bytes,
            spoiled: watch::Sender::new(None),
            in_use: Arc::default(),
            reading: Semaphore::new(READS_AT_ONCE),
            write_times: Mutex::default(),
            garbage_made: Notify::new(),
            saving_cut: tokio::sync::Mutex::default(),
        });
        let writer = copy.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = writer.spoiled() => {}
                _ = writer.clone().write(queued) => {}
                _ = writer.clone().sweep() => {}
            }
        });
        Ok(copy)
    }

    /// Makes sure of what was found, which may never have been synced, and promises `term` if that is newer.
    pub async fn settle(self: &Arc<Self>, term: Term) -> io::Result<()> {
        let (term, end, is_whole) = {
            let memory = &mut *self.memory.lock();
            memory.vote.leader_id = memory.vote.leader_id.max(term);
            (memory.vote.leader_id, memory.outline.last().index + 1, memory.damage.is_none())
        };
        let promise = self.promise(term);
        self.on_disk(move |disk, store| {
            files::remove_before(disk, files::CUT_POINT, u64::MAX)?;
            // What precedes damage had been synced, and what follows it must stay as long as it can.
            if is_whole {
                store.append(end, &[])?;
            }
            files::replace(disk, files::TERM, &promise, &[])
        })
        .await
    }

    /// Looks at the ids of the entries, those that are not on the disk yet included.
    pub fn outline<T>(&self, look: impl FnOnce(&Outline) -> T) -> T {
        look(&self.memory.lock().outline)
    }

    /// The newest vote, even if it is not on the disk yet.
    pub fn vote(&self) -> Vote {
        self.memory.lock().vote
    }

    /// The term that the disk had promised when it was opened, if that could be read.
    pub fn found_term(&self) -> Option<Term> {
        self.memory.lock().found_term
    }

    pub fn damage(&self) -> Option<Damage> {
        self.memory.lock().damage.clone()
    }

    /// Whose entries and cut these are.
    pub fn history(&self) -> History {
        self.memory.lock().history
    }

    /// Notes the history of a state that was made from this copy.
    pub fn name(&self, history: Option<u64>) {
        self.memory.lock().history.join(history.into());
    }

    /// How far the log goes, or went before it was damaged.
    pub fn reached(&self) -> EntryId {
        let memory = self.memory.lock();
        memory.damage.as_ref().map_or(memory.outline.last(), |damage| damage.reached)
    }

    /// What of the damage is only that reads have failed.
    pub fn unread(&self) -> Unread {
        self.memory.lock().damage.as_ref().map_or(Unread::Nothing, |damage| damage.unread)
    }

    /// Whether the file of the cut is among that.
    pub fn is_cut_unread(&self) -> bool {
        self.damage().is_some_and(|damage| damage.unread_file.as_deref() == Some(files::CUT))
    }

    /// Which part cannot be read, if any, in words for an operator.
    pub fn unread_part(&self) -> Option<String> {
        let damage = self.damage().filter(|damage| damage.unread != Unread::Nothing)?;
        let (file, first) = (damage.unread_file.as_deref().unwrap_or("log-*"), self.outline(Outline::last).index + 1);
        let end = if damage.unread == Unread::End { "on".into() } else { format!("to {}", damage.reached.index) };
        Some(format!("the file `{file}` cannot all be read, so the log's entries from {first} {end} are out of reach"))
    }

    /// Notes that the disk once held the committed entry `id`. If it does not now, that is damage, whatever it looks like.
    pub fn recall(&self, id: EntryId) {
        let memory = &mut *self.memory.lock();
        if memory.outline.last() < id {
            let damage = memory.damage.get_or_insert(Damage::through(id));
            damage.reached = damage.reached.max(id);
        }
    }

    pub fn write_times(&self) -> WriteTimes {
        *self.write_times.lock()
    }

    /// Follows the last entry that is on the disk.
    pub fn synced(&self) -> watch::Receiver<EntryId> {
        self.synced.subscribe()
    }

    /// Returns once `vote` and all changes before it are on the disk.
    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let earlier = std::mem::replace(&mut self.memory.lock().vote, vote);
        // That a term was won need not survive a restart, which spares an election two waits for the disk.
        let change = if earlier.leader_id == vote.leader_id { Change::Wait } else { Change::Promise(vote.leader_id) };
        let (done, finished) = oneshot::channel();
        self.enqueue(change, Box::new(|| done.send(()).unwrap_or(())));
        finished.await.map_err(io::Error::other)
    }

    /// Adds entries at the end. They can be read at once.
    pub fn append(&self, entries: impl IntoIterator<Item = Entry>, done: Done) {
        let (memory, mut records) = (&mut *self.memory.lock(), Vec::new());
        for entry in entries {
            self.unwritten_bytes.send_modify(|bytes| *bytes += entry_bytes(&entry));
            if let Payload::Normal(command) = &entry.payload {
                memory.history.join(command.1.into());
            }
            let owner = memory.history.number().map(|history| (self.cluster, history));
            records.push(Record { previous: memory.outline.last(), owner, entry: entry.clone() });
            memory.outline.push(&entry);
            memory.recent.push(entry);
            memory.damage = None;
        }
        memory.recent.shrink(self.buffer_bytes, *self.unwritten_bytes.borrow());
        self.enqueue(Change::Append(records), done);
    }

    /// Forgets the entries after `index`. The disk keeps them until the next append: Raft lets a node keep such a tail.
    pub fn truncate_after(&self, index: u64) {
        let Memory { outline, recent, .. } = &mut *self.memory.lock();
        outline.truncate_after(index);
        recent.keep(outline.purged().index, outline.last().index);
    }

    /// Forgets the entries through `id`, which the cut has replaced.
    pub fn purge(&self, id: EntryId) {
        let Memory { outline, recent, cut, .. } = &mut *self.memory.lock();
        outline.purge(id, cut);
        recent.keep(outline.purged().index, outline.last().index);
        self.enqueue(Change::Purge(outline.purged().index + 1), Box::new(|| ()));
    }

    /// Waits until the disk has caught up enough to take more.
    pub async fn room(&self) {
        let _ = self.unwritten_bytes.subscribe().wait_for(|&bytes| bytes < self.buffer_bytes).await;
    }

    /// The first entries of `range`: at least one, unless that one is not held.
    pub async fn read(self: &Arc<Self>, range: Range<u64>) -> io::Result<Vec<Entry>> {
        let (first_id, end) = {
            let memory = self.memory.lock();
            let Some(first_id) = memory.outline.id(range.start) else { return Ok(Vec::new()) };
            let recent = take_some(memory.recent.from(range.start).take(range.clone().count()).cloned());
            if !recent.is_empty() {
                return Ok(recent);
            }
            (first_id, range.end.min(memory.recent.first_index().unwrap_or(memory.outline.last().index + 1)))
        };
        let _turn = self.reading.acquire().await;
        let read = move |disk: &dyn Disk, store: &Store| {
            let first = read_record(disk, store, range.start)?;
            let rest = (range.start + 1..end).map_while(|index| read_record(disk, store, index).ok());
            Ok(take_some(std::iter::once(first).chain(rest).map(|record| record.entry)))
        };
        let entries = self.try_on_disk(read).await;
        // The log may have been truncated or purged meanwhile, and then a failure is no sign of damage.
        let is_held = |id: EntryId| self.outline(|outline| outline.id(id.index) == Some(id));
        match entries {
            _ if !is_held(first_id) => Ok(Vec::new()),
            Ok(entries) if entries[0].log_id != first_id => Err(self.spoil(crate::types::damaged("the log"))),
            Ok(entries) => Ok(entries.into_iter().take_while(|entry| is_held(entry.log_id)).collect()),
            Err(error) => Err(self.spoil(error)),
        }
    }

    /// The record of the entry `id`, even if it lies beyond damage. It fails if a read does.
    pub async fn find(self: &Arc<Self>, id: EntryId) -> io::Result<Option<Record>> {
        match self.record_at(id.index).await {
            Err(error) if !is_damage(&error) => Err(error),
            record => Ok(record.ok().filter(|record| record.entry.log_id == id)),
        }
    }

    /// Whatever record the disk has at `index`.
    pub async fn record_at(self: &Arc<Self>, index: u64) -> io::Result<Record> {
        let _turn = self.reading.acquire().await;
        self.try_on_disk(move |disk, store| read_record(disk, store, index)).await
    }

    /// Keeps `record` in place of a damaged one. It takes effect when the copy is next opened.
    pub async fn patch(self: &Arc<Self>, record: Record) -> io::Result<()> {
        let name = format!("{}{}", files::PATCH, record.entry.log_id.index);
        let (head, command) = record.split();
        self.on_disk(move |disk, _| files::replace(disk, &name, &head, &command)).await
    }

    /// Ends the use of this copy, and hands `error` back. The first reason is the one that is kept.
    pub fn spoil(&self, error: io::Error) -> io::Error {
        self.spoiled.send_if_modified(|why| why.is_none() && why.replace(error.to_string()).is_none());
        error
    }

    /// Fails if the copy is spoiled.
    pub fn check(&self) -> io::Result<()> {
        self.spoiled.borrow().as_deref().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }

    /// Waits until the copy is spoiled, and says why.
    pub async fn spoiled(&self) -> io::Error {
        let _ = self.spoiled.subscribe().wait_for(Option::is_some).await;
        self.check().expect_err("a spoiled copy stays so")
    }

    /// Returns once this copy will never touch the disk again.
    pub async fn close(&self) {
        self.spoil(io::Error::other("the log was closed"));
        drop(self.in_use.write().await);
    }

    /// Makes way for another log, which nothing else does. This one goes into the quarantine, and must be closed next.
    ///
    /// Only a sound log that no command has ever reached is not kept.
    pub async fn set_aside(self: &Arc<Self>, reason: Reason) -> io::Result<()> {
        let is_blank = !self.outline(Outline::has_beginning) && self.damage().is_none();
        match reason {
            Reason::Foreign if is_blank && self.history() == History::Unnamed => {
                self.on_disk(|disk, _| files::discard(disk)).await
            }
            _ => self.on_disk(move |disk, _| files::set_aside(disk, reason)).await,
        }
    }

    /// Writes the term again, after the log has been set aside.
    pub async fn keep_term(self: &Arc<Self>) -> io::Result<()> {
        let promise = self.promise(self.vote().leader_id);
        self.on_disk(move |disk, _| files::replace(disk, files::TERM, &promise, &[])).await
    }

    /// What the file of the term holds. Another history's term could name this one's leader, in a term that it never had.
    fn promise(&self, term: Term) -> (Term, Owner) {
        (term, self.history().number().map(|history| (self.cluster, history)))
    }

    fn enqueue(&self, change: Change, done: Done) {
        // With no writer the copy is spoiled, and dropping `done` says so.
        let _ = self.queue.send((change, done));
    }

    /// Does work whose failure spoils the copy.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&dyn Disk, &Store) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.try_on_disk(work).await.map_err(|error| self.spoil(error))
    }

    async fn try_on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&dyn Disk, &Store) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.try_on_disk_by(Crew::Log, work).await
    }

    async fn try_on_disk_by<T: Send + 'static>(
        self: &Arc<Self>,
        crew: Crew,
        work: impl FnOnce(&dyn Disk, &Store) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (copy, in_use) = (self.clone(), self.in_use.clone().read_owned().await);
        self.host
            .blocking_on(crew, move || {
                let _in_use = in_use;
                copy.check().and_then(|()| work(&**copy.host.disk(), &copy.store))
            })
            .await
    }
}

fn load(disk: Arc<dyn Disk>, seed: u64, origin: Point, cluster: u32) -> io::Result<(Store, Memory)> {
    let cut = files::open::<Point>(&*disk, files::CUT).map(|(point, _)| point);
    let is_cut_lost = cut.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound);
    let is_cut_unread = cut.as_ref().is_err_and(|error| !is_damage(error));
    let cut = cut.unwrap_or(origin);
    let store = Store::open(disk.clone(), seed, cut.id.index + 1)?;
    let mut history = History::Unnamed;
    let (outline, mut damage) = inspect(&*disk, &store, &cut, cluster, &mut history);
    if is_cut_lost && outline.last() == ORIGIN {
        damage.get_or_insert(Damage::through(EntryId { index: 1, ..ORIGIN }));
    }
    if let Some(damage) = damage.as_mut().filter(|_| is_cut_unread) {
        (damage.unread, damage.unread_file) = (Unread::End, Some(files::CUT.into()));
    }
    // A term that is lost is learned from the others, like one that an old disk never had.
    let (found_term, owner) = files::read(&*disk, files::TERM).map(|(promise, _)| promise).ok().unzip();
    history.join(History::of(owner.flatten(), cluster));
    let term = outline.last().leader_id.max(found_term.unwrap_or(ORIGIN.leader_id));
    let vote = Vote { leader_id: term, committed: false };
    Ok((store, Memory { outline, recent: Recent::default(), vote, found_term, cut, history, damage }))
}

/// As many of `entries` as one read returns.
fn take_some(entries: impl Iterator<Item = Entry>) -> Vec<Entry> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        bytes += entry_bytes(&entry);
        if taken.is_empty() || bytes <= READ_BYTES_MAX {
            taken.push(entry);
        }
        if bytes >= READ_BYTES_MAX {
            break;
        }
    }
    taken
}
