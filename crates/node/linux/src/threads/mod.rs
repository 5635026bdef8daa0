//! A node's threads: one for each event loop, and crews of spare ones, which exist only while they have had work lately.

mod doze;
mod further;
mod in_place;
mod leisure;

use std::io;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roundhouse_environment::{Crew, Threads, Work, contain_panic};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

pub(crate) use doze::{Doze, Watched};
use in_place::InPlace;
use leisure::Leisure;

/// A node has this many beside one for each of its cores. A thousand nodes must fit one machine's process table.
const FURTHER_THREADS: usize = 3;
/// The log's one writer, its two readers, the saving of a cut and the removal of old entries.
const LOG_THREADS_MAX: usize = 5;
/// A new checkpoint, a copy of another's, and one to spare.
const SYNC_THREADS_MAX: usize = 3;
/// Short steps of cells that are not urgent take turns, so that a batch for many small graphs needs few threads.
static BACKGROUND_TURNS: Semaphore = Semaphore::const_new(2);
/// A step that takes longer keeps its thread and gives up its turn. It may go on for minutes, and must hold up no other graph.
const BACKGROUND_TURN: Duration = Duration::from_millis(100);
/// So there is a thread for each long step. A cell has one step at a time, and a node far fewer cells than this.
const BACKGROUND_THREADS_MAX: usize = 4_096;
/// A third of the share of any other thread. With a tenth, betweenness starved on machines whose cores were all busy.
const BACKGROUND_NICENESS: i32 = 5;
/// How long work waits before it asks again for a thread that the system has refused.
const NO_THREAD_PAUSE: Duration = Duration::from_millis(250);

static LOG_THREADS: LazyLock<Runtime> = LazyLock::new(|| spare_threads(LOG_THREADS_MAX, || ()));
static SYNC_THREADS: LazyLock<Runtime> = LazyLock::new(|| spare_threads(SYNC_THREADS_MAX, || ()));
static BACKGROUND_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    // On Linux this is for the calling thread alone. If it fails, the work merely gets its full share.
    spare_threads(BACKGROUND_THREADS_MAX, || _ = rustix::process::nice(BACKGROUND_NICENESS))
});

/// The loop that runs a node's tasks: all of them, unless it [has companions](EventLoop::with_channels).
pub struct EventLoop {
    runtime: Arc<Runtime>,
    thrift: Thrift,
}

/// An event loop's two ways of saving wake-ups: it dozes through hushed frames, and does a cell's steps itself.
#[derive(Clone)]
pub struct Thrift {
    pub(crate) doze: Option<Doze>,
    in_place: Arc<InPlace>,
    /// A loop that has this does only brief work itself.
    leisure: Option<Arc<Leisure>>,
    handle: Handle,
    /// Those of its companions, which stand still for as long as their gates exist.
    further: Vec<Thrift>,
    gates: Arc<Mutex<Vec<mpsc::Sender<()>>>>,
}

impl EventLoop {
    /// A loop that sees to everything at once, as the log and a gateway need, for a node with so many `cores`.
    pub fn prompt(cores: usize) -> io::Result<Self> {
        let (leisure, mut builder) = (Arc::new(Leisure::new(Instant::now())), builder(cores));
        let (before, after) = (leisure.clone(), leisure.clone());
        builder.on_thread_park(move || before.fall_asleep(Instant::now()));
        let runtime = Arc::new(builder.on_thread_unpark(move || after.wake(Instant::now())).build()?);
        Self::new(runtime, None, Some(leisure))
    }

    /// A loop that may let all but a round's progress wait a few milliseconds, for a node of one core that is only a worker.
    pub fn thrifty() -> io::Result<Self> {
        let doze = Doze::new()?;
        let between_tasks = doze.clone();
        let runtime = Arc::new(builder(1).on_thread_park(move || between_tasks.sleep()).build()?);
        Self::new(runtime, Some(doze), None)
    }

    fn new(runtime: Arc<Runtime>, doze: Option<Doze>, leisure: Option<Arc<Leisure>>) -> io::Result<Self> {
        let (in_place, handle) = (InPlace::start(runtime.clone(), doze.clone())?, runtime.handle().clone());
        let (further, gates) = Default::default();
        Ok(Self { runtime, thrift: Thrift { doze, in_place, leisure, handle, further, gates } })
    }

    /// What [`start`](crate::start) needs to know of this loop.
    pub fn thrift(&self) -> Option<Thrift> {
        Some(self.thrift.clone())
    }

    /// Runs the tasks until `main` ends. Unlike them, `main` stands still while a step is done in place.
    pub fn run<T>(self, main: impl Future<Output = T>) -> T {
        let outcome = self.thrift.in_place.run(&self.runtime, main);
        // Dropping the tasks would run code that a crash does not, and wait for any computation under way.
        std::mem::forget(self);
        outcome
    }
}

impl Thrift {
    fn takes(&self, crew: Crew) -> bool {
        match &self.leisure {
            Some(leisure) => matches!(crew, Crew::BriefStep | Crew::BriefLog) && leisure.has_any(Instant::now()),
            None => matches!(crew, Crew::Step | Crew::BriefStep),
        }
    }
}

/// The spare threads of the current runtime and of this process.
pub(crate) fn crews(thrift: Option<Thrift>) -> Threads {
    Threads::Real(Box::new(move |crew, work| {
        let unstarted = match thrift.as_ref().and_then(Thrift::current) {
            Some(thrift) if thrift.takes(crew) => thrift.in_place.offer(work),
            _ => Some(work),
        };
        if let Some(work) = unstarted {
            hand_over(crew, work, thrift.as_ref().and_then(|thrift| thrift.doze.clone()));
        }
    }))
}

fn hand_over(crew: Crew, work: Work, doze: Option<Doze>) {
    let then_ring = move |work: Work| {
        work();
        doze.inspect(Doze::ring);
    };
    match crew {
        Crew::Usual | Crew::Step | Crew::BriefStep => start_on(&Handle::current(), || then_ring(work)),
        Crew::Log | Crew::BriefLog => start_on(LOG_THREADS.handle(), || then_ring(work)),
        Crew::Syncs => start_on(SYNC_THREADS.handle(), work),
        Crew::Background => drop(tokio::spawn(async {
            let (_turn, (ended, end)) = (BACKGROUND_TURNS.acquire().await, oneshot::channel::<()>());
            let work = Box::new(|| {
                work();
                drop(ended);
            });
            start_on(BACKGROUND_THREADS.handle(), || then_ring(work));
            let _ended_or_long = timeout(BACKGROUND_TURN, end).await;
        })),
    }
}

/// Has one of `threads` do `work`: now, or as soon as the system has a thread to give.
///
/// The runtime panics if it has none and gets none. That would end all nodes of a machine whose process table is full for a moment.
fn start_on(threads: &Handle, work: impl FnOnce() + Send + 'static) {
    // A failed attempt loses what it was given, so the work itself stays here until a thread takes it.
    let waiting = Arc::new(Mutex::new(Some(work)));
    let attempt = move |threads: &Handle| {
        let waiting = waiting.clone();
        let take_and_do = move || {
            let work = waiting.lock().take();
            work.map(|work| work())
        };
        contain_panic(|| threads.spawn_blocking(take_and_do)).is_ok()
    };
    if attempt(threads) {
        return;
    }
    let threads = threads.clone();
    tokio::spawn(async move {
        while !attempt(&threads) {
            sleep(NO_THREAD_PAUSE).await;
        }
    });
}

fn builder(cores: usize) -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(cores + FURTHER_THREADS);
    builder
}

/// A runtime that runs no task, and is there only for its spare threads.
fn spare_threads(count_max: usize, prepare: fn()) -> Runtime {
    let runtime = Builder::new_current_thread().max_blocking_threads(count_max).on_thread_start(prepare).build();
    runtime.expect("a runtime without I/O needs nothing from the system")
}
