//! Tokio as openraft's runtime, with a way for its tasks to draw a timeline.
//!
//! openraft makes the term of a campaign from a number and a node alone. So its tasks carry the rest with them.

use std::sync::Arc;
use std::time::Duration;

use openraft::{AsyncRuntime, OptionalSend};
use roundhouse_model::Timeline;

type Tokio = openraft::impls::TokioRuntime;

/// Gives the timeline for a term's number.
pub(crate) type Drawer = Arc<dyn Fn(u64) -> Timeline + Send + Sync>;

tokio::task_local! {
    static DRAWER: Option<Drawer>;
}

/// Does `work`, and has all tasks that openraft starts from it use `drawer`.
pub(super) async fn drawing_by<T>(drawer: Drawer, work: impl Future<Output = T>) -> T {
    DRAWER.scope(Some(drawer), work).await
}

fn drawer() -> Option<Drawer> {
    DRAWER.try_with(Clone::clone).ok().flatten()
}

/// The timeline of the campaign that this task begins in `term`.
pub(crate) fn draw(term: u64) -> Timeline {
    drawer().map_or(Timeline::FIRST, |draw| draw(term))
}

#[derive(Debug)]
pub(crate) struct Runtime(Tokio);

impl AsyncRuntime for Runtime {
    type JoinError = <Tokio as AsyncRuntime>::JoinError;
    type JoinHandle<T: OptionalSend + 'static> = <Tokio as AsyncRuntime>::JoinHandle<T>;
    type Sleep = <Tokio as AsyncRuntime>::Sleep;
    type Instant = <Tokio as AsyncRuntime>::Instant;
    type TimeoutError = <Tokio as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + OptionalSend> = <Tokio as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = <Tokio as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <Tokio as AsyncRuntime>::Mpsc;
    type Watch = <Tokio as AsyncRuntime>::Watch;
    type Oneshot = <Tokio as AsyncRuntime>::Oneshot;
    type Mutex<T: OptionalSend + 'static> = <Tokio as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + OptionalSend + 'static,
        T::Output: OptionalSend + 'static,
    {
        Tokio::spawn(DRAWER.scope(drawer(), future))
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        Tokio::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        Tokio::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + OptionalSend>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        Tokio::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + OptionalSend>(deadline: Self::Instant, future: F) -> Self::Timeout<R, F> {
        Tokio::timeout_at(deadline, future)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        Tokio::is_panic(error)
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        Tokio::thread_rng()
    }

    fn new(threads: usize) -> Self {
        Self(Tokio::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
