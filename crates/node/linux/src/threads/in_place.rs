//! Does a cell's steps on the event loop's own thread, with an understudy to run the loop during a long one.
//!
//! Most steps take a fraction of a millisecond. Handing one to another thread and back costs two wake-ups, and moves
//! its messages to another core's cache and back. But a few take seconds, nobody knows which beforehand, and the node
//! must go on answering. So the thread leaves the loop, sets a timer, and does the step. If the timer goes off first,
//! the understudy runs the loop until the thread is back.
//!
//! A node with other roles does this only for brief steps and writes of the log, and only while it has time to spare.

use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::Work;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::runtime::Runtime;
use tokio::sync::Notify;

use super::Doze;

/// How long the loop stands still for a step.
const UNATTENDED_MAX: Duration = Duration::from_millis(3);

pub(super) struct InPlace {
    /// Set from the offer of a step until it is done.
    is_taken: AtomicBool,
    offered: Mutex<Option<Work>>,
    has_offer: Notify,
    timer: OwnedFd,
    is_away: AtomicBool,
    has_stood_in: AtomicBool,
    is_back: Notify,
    doze: Option<Doze>,
}

impl InPlace {
    /// Starts the understudy, which lasts as long as the process.
    pub(super) fn start(runtime: Arc<Runtime>, doze: Option<Doze>) -> io::Result<Arc<Self>> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let (is_taken, offered, has_offer, is_away, has_stood_in, is_back) = Default::default();
        let shared = Arc::new(Self { is_taken, offered, has_offer, timer, is_away, has_stood_in, is_back, doze });
        let understudy = shared.clone();
        std::thread::Builder::new().name("understudy".into()).spawn(move || understudy.stand_by(&runtime))?;
        Ok(shared)
    }

    /// Takes a step to do, or gives it back if there is one already.
    pub(super) fn offer(&self, work: Work) -> Option<Work> {
        if self.is_taken.swap(true, SeqCst) {
            return Some(work);
        }
        *self.offered.lock() = Some(work);
        self.has_offer.notify_one();
        None
    }

    /// Runs the loop and the offered steps by turns, until `main` ends.
    pub(super) fn run<T>(&self, runtime: &Runtime, main: impl Future<Output = T>) -> T {
        let (mut main, _context) = (pin!(main), runtime.enter());
        loop {
            let ended = runtime.block_on(async {
                tokio::select! {
                    biased;
                    outcome = &mut main => Some(outcome),
                    () = self.has_offer.notified() => None,
                }
            });
            if let Some(outcome) = ended {
                return outcome;
            }
            let work = self.offered.lock().take();
            self.leave_for(work.expect("each offer is announced once"));
        }
    }

    fn leave_for(&self, work: Work) {
        self.is_away.store(true, SeqCst);
        self.set_timer(UNATTENDED_MAX);
        work();
        self.is_taken.store(false, SeqCst);
        self.set_timer(Duration::ZERO);
        // The understudy does these two the other way round, so one of us sees what the other has done.
        self.is_away.store(false, SeqCst);
        if self.has_stood_in.swap(false, SeqCst) {
            self.is_back.notify_one();
            self.doze.iter().for_each(Doze::ring);
        }
    }

    fn stand_by(&self, runtime: &Runtime) {
        loop {
            let _expired_or_interrupted = rustix::io::read(&self.timer, &mut [0; 8]);
            runtime.block_on(async {
                loop {
                    self.has_stood_in.store(true, SeqCst);
                    if !self.is_away.load(SeqCst) {
                        break;
                    }
                    self.is_back.notified().await;
                }
            });
        }
    }

    /// Zero stops it.
    fn set_timer(&self, after: Duration) {
        let it_value = Timespec::try_from(after).expect("it is a few milliseconds");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the timer and the time are sound");
    }
}
