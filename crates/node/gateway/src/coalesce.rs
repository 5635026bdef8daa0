//! Many readers, one question to the leader at a time.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

/// The rest between two calls while readers keep arriving. It bounds what one gateway can cost the leader.
const BUSY_PAUSE: Duration = Duration::from_millis(5);

/// Gives each asker the answer to a call that *began after it asked*. One that was already under way could miss a
/// result that the asker has seen elsewhere.
#[derive(Clone)]
pub(crate) struct Coalesced<T>(mpsc::UnboundedSender<oneshot::Sender<T>>);

impl<T: Clone + Send + 'static> Coalesced<T> {
    /// Makes the calls in a task of its own. `call` must end in bounded time, which is what bounds the queue.
    pub fn start<F: Future<Output = T> + Send>(call: impl Fn() -> F + Send + 'static) -> Self {
        let (sender, mut queue) = mpsc::unbounded_channel::<oneshot::Sender<T>>();
        tokio::spawn(async move {
            let mut askers = Vec::new();
            while queue.recv_many(&mut askers, usize::MAX).await > 0 {
                let answer = call().await;
                for asker in askers.drain(..) {
                    let _ = asker.send(answer.clone());
                }
                if !queue.is_empty() {
                    tokio::time::sleep(BUSY_PAUSE).await;
                }
            }
        });
        Self(sender)
    }

    /// The answer to the next call.
    pub async fn ask(&self) -> T {
        let (asker, answer) = oneshot::channel();
        let _ = self.0.send(asker);
        match answer.await {
            Ok(answer) => answer,
            Err(_shutting_down) => std::future::pending().await,
        }
    }
}
