//! The right to have a request worked on, and the memory for its head.
//!
//! Writes may keep their turns for seconds while their graph is behind. So they stand in [`Line`]s. A free turn goes to the line that
//! has the fewest, and each line leaves some to the others. A flood then holds up only requests that are like its own.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::TcpStream as IdleSocket;
use std::sync::Arc;

use axum::extract::Request;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use super::head::Framing;
use crate::lines::size_class;
use crate::places::Trust;

/// A line of writes gets a further turn only while it has fewer than so many for each that is free.
const HELD_PER_FREE: usize = 7;
/// Graphs are told apart by a hash of their names below this, which caps the memory for lines.
const GRAPH_HASHES: u64 = 1024;

/// Requests that are alike. Those of one line get their turns in the order in which they came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Line {
    kind: Kind,
    size_class: u8,
    graph_hash: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    #[default]
    Read,
    Claims,
    Small,
    /// A body that does not wait in the kernel. All these together leave a quarter of the turns to the others.
    Large,
}

impl Line {
    /// That of a request for `target`.
    pub fn of(target: &str, framing: Framing) -> Self {
        if !framing.is_write {
            return Self::default();
        }
        let path = target.split('?').next().and_then(|path| path.strip_prefix("/v1/graphs/")).unwrap_or_default();
        let (graph, route) = path.split_once('/').unwrap_or((path, ""));
        Self {
            kind: match framing.is_small() {
                _ if route.starts_with("matching/claims") => Kind::Claims,
                true => Kind::Small,
                false => Kind::Large,
            },
            size_class: size_class(framing.body_bytes.map_or(usize::MAX, |bytes| bytes as usize)),
            graph_hash: (xxhash_rust::xxh3::xxh3_64(graph.as_bytes()) % GRAPH_HASHES) as u16,
        }
    }
}

/// A small request that waits without a task, while its bytes are still the kernel's, and when it came.
pub(super) type Parked = (IdleSocket, Trust, Framing, Instant);

/// The turns of reads, of writes, or of anonymous requests.
pub(super) struct Turns {
    hall: Arc<Mutex<Hall>>,
    heads: Arc<Semaphore>,
    heads_bytes: usize,
}

struct Hall {
    count_max: usize,
    /// How many turns are taken: in all, and by large bodies.
    taken_counts: [usize; 2],
    /// The lines that have turns or waiters.
    lines: BTreeMap<Line, Standing>,
    /// How many turns have been given.
    given_count: u64,
    parked_count: usize,
    called: mpsc::UnboundedSender<(Parked, Place)>,
}

struct Standing {
    taken_count: usize,
    /// The hall's `given_count` when this line last got a turn, or began.
    served_at: u64,
    waiters: VecDeque<Waiter>,
}

enum Waiter {
    Task(oneshot::Sender<Place>),
    Parked(Parked),
}

/// What a request keeps until its route has answered.
pub(super) struct Place {
    hall: Arc<Mutex<Hall>>,
    line: Line,
}

pub(super) struct Turn {
    place: Place,
    head: OwnedSemaphorePermit,
}

impl Turns {
    /// Returns them with the [parked](Self::park) requests whose time has come.
    pub fn new(count_max: usize, heads_bytes: usize) -> (Self, mpsc::UnboundedReceiver<(Parked, Place)>) {
        let (called, calls) = mpsc::unbounded_channel();
        let hall =
            Hall { count_max, taken_counts: [0; 2], lines: BTreeMap::new(), given_count: 0, parked_count: 0, called };
        (Self { hall: Arc::new(Mutex::new(hall)), heads: Arc::new(Semaphore::new(heads_bytes)), heads_bytes }, calls)
    }

    pub fn taken_count(&self) -> usize {
        self.hall.lock().taken_counts[0]
    }

    pub fn parked_count(&self) -> usize {
        self.hall.lock().parked_count
    }

    pub fn park(&self, parked @ (_, _, framing, _): Parked) {
        self.hall.lock().join(framing.line, Waiter::Parked(parked));
        call(&self.hall);
    }

    pub async fn take(&self, framing @ Framing { line, .. }: Framing) -> io::Result<Turn> {
        let at_once = self.hall.lock().give_at_once(line);
        if at_once {
            return self.with_head(Place { hall: self.hall.clone(), line }, framing).await;
        }
        let (sender, place) = oneshot::channel();
        self.hall.lock().join(line, Waiter::Task(sender));
        call(&self.hall);
        self.with_head(place.await.map_err(io::Error::other)?, framing).await
    }

    /// Waits for the memory for the head of a request that has its `place`.
    pub async fn with_head(&self, place: Place, framing: Framing) -> io::Result<Turn> {
        let held_bytes = framing.held_bytes().min(self.heads_bytes) as u32;
        Ok(Turn { place, head: self.heads.clone().acquire_many_owned(held_bytes).await.map_err(io::Error::other)? })
    }
}

/// Gives turns to all who may have one. A place that nobody takes is dropped, so the lock must not be held by then.
fn call(shared: &Arc<Mutex<Hall>>) {
    loop {
        let mut hall = shared.lock();
        let Some((line, waiter)) = hall.next() else { return };
        let (place, called) = (Place { hall: shared.clone(), line }, hall.called.clone());
        drop(hall);
        match waiter {
            Waiter::Task(sender) => drop(sender.send(place)),
            Waiter::Parked(parked) => drop(called.send((parked, place))),
        }
    }
}

impl Hall {
    fn allows(&self, Line { kind, .. }: Line, taken_count: usize) -> bool {
        let free_count = self.count_max - self.taken_counts[0];
        let large_count = self.count_max - self.count_max / 4 - self.taken_counts[1];
        match kind {
            Kind::Read => free_count > 0,
            Kind::Claims | Kind::Small => taken_count < HELD_PER_FREE * free_count,
            Kind::Large => taken_count < HELD_PER_FREE * free_count.min(large_count),
        }
    }

    fn standing(&mut self, line: Line) -> &mut Standing {
        let served_at = self.given_count;
        self.lines.entry(line).or_insert(Standing { taken_count: 0, served_at, waiters: VecDeque::new() })
    }

    fn join(&mut self, line: Line, waiter: Waiter) {
        self.parked_count += usize::from(matches!(waiter, Waiter::Parked(_)));
        let standing = self.standing(line);
        standing.forget_the_gone();
        standing.waiters.push_back(waiter);
    }

    fn give_at_once(&mut self, line: Line) -> bool {
        let (taken_count, is_first) =
            self.lines.get(&line).map_or((0, true), |it| (it.taken_count, it.waiters.is_empty()));
        (is_first && self.allows(line, taken_count)).then(|| self.give(line)).is_some()
    }

    fn give(&mut self, line: Line) {
        self.taken_counts[0] += 1;
        self.taken_counts[1] += usize::from(line.kind == Kind::Large);
        self.given_count += 1;
        let (served_at, standing) = (self.given_count, self.standing(line));
        (standing.taken_count, standing.served_at) = (standing.taken_count + 1, served_at);
    }

    /// The waiter who gets a turn now, if any does.
    fn next(&mut self) -> Option<(Line, Waiter)> {
        if self.taken_counts[0] == self.count_max {
            return None;
        }
        self.lines.retain(|_, standing| {
            standing.forget_the_gone();
            standing.taken_count > 0 || !standing.waiters.is_empty()
        });
        let lines =
            self.lines.iter().filter(|(line, it)| !it.waiters.is_empty() && self.allows(**line, it.taken_count));
        let (&line, _) = lines.min_by_key(|(_, it)| (it.taken_count, it.served_at))?;
        self.give(line);
        let waiters = &mut self.standing(line).waiters;
        let waiter = waiters.pop_front()?;
        if waiters.len() < waiters.capacity() / 4 {
            waiters.shrink_to(2 * waiters.len());
        }
        self.parked_count -= usize::from(matches!(waiter, Waiter::Parked(_)));
        Some((line, waiter))
    }
}

impl Standing {
    /// It is the oldest who are displaced or time out.
    fn forget_the_gone(&mut self) {
        while matches!(self.waiters.front(), Some(Waiter::Task(sender)) if sender.is_closed()) {
            self.waiters.pop_front();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut hall = self.hall.lock();
        hall.taken_counts[0] -= 1;
        hall.taken_counts[1] -= usize::from(self.line.kind == Kind::Large);
        hall.standing(self.line).taken_count -= 1;
        drop(hall);
        call(&self.hall);
    }
}

impl Turn {
    /// Returns what must be kept until the route has answered.
    ///
    /// The head's memory comes back just when the head is dropped. If a long poll kept it, a few would hold up all reads.
    pub fn begin(self, request: &mut Request) -> Place {
        request.extensions_mut().insert(Arc::new(self.head));
        self.place
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;
    use crate::server::head::frame_small;

    fn write(graph: usize, bytes: usize) -> Framing {
        let head = format!("POST /v1/graphs/g{graph}/updates HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n");
        frame_small((head + &"x".repeat(bytes)).as_bytes()).unwrap().unwrap()
    }

    #[tokio::test]
    async fn a_smaller_write_passes_a_flood_of_its_own_graph_and_a_free_turn_goes_to_the_line_with_the_fewest() {
        let (turns, _) = Turns::new(16, 1 << 20);
        let take_all = |framing| Vec::from_iter(std::iter::from_fn(|| turns.take(framing).now_or_never()));
        let mut flood = take_all(write(0, 4_000));
        let small = take_all(write(0, 40));
        assert_eq!([flood.len(), small.len()], [14, 2]);
        let (mut more, mut other) = (Box::pin(turns.take(write(0, 4_000))), Box::pin(turns.take(write(1, 4_000))));
        assert!(more.as_mut().now_or_never().is_none() && other.as_mut().now_or_never().is_none());
        flood.pop();
        assert!(other.now_or_never().is_some() && more.as_mut().now_or_never().is_none());
        drop((flood, small, more));
        assert!(turns.taken_count() == 0 && turns.hall.lock().lines.is_empty());
    }

    #[tokio::test]
    async fn more_lines_than_turns_go_round_and_each_keeps_its_order() {
        let ((turns, _), order) = (Turns::new(1, 1 << 20), Mutex::new(Vec::new()));
        let requests = (0..3).flat_map(|graph| (0..3).map(move |number| (graph, number)));
        join_all(requests.map(async |(graph, number)| {
            let _turn = turns.take(write(graph, 40)).await;
            order.lock().push(number);
            tokio::task::yield_now().await;
        }))
        .await;
        assert_eq!(order.into_inner(), [0, 1, 0, 0, 2, 1, 1, 2, 2]);
    }
}
