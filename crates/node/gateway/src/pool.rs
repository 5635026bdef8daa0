//! Many small questions in one call.
//!
//! A call costs both nodes several times as much as one claim or one key in it. See journal/claims-cost.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::Error;

type Askers<Q, A> = Vec<(Q, oneshot::Sender<A>)>;

/// Gathers the questions `Q` that have the same key `K`, and hands each asker its answer `A`.
///
/// The first call for a key is made as soon as the tasks that are ready have had their turn, so a lone question does not wait.
/// Further calls are a `pause` apart, unless they are full.
pub(crate) struct Pool<K, Q, A> {
    open: Arc<Mutex<BTreeMap<K, Askers<Q, A>>>>,
    count_max: usize,
    pause: Duration,
}

impl<K: Copy + Ord + Send + 'static, Q: Send + 'static, A: Send + 'static> Pool<K, Q, A> {
    pub fn new(count_max: usize, pause: Duration) -> Self {
        Self { open: Arc::default(), count_max, pause }
    }

    /// The answer to `question`, unless its call gave too few. That may be another asker's `call`, so all of one key must be alike.
    ///
    /// The question is put even if its asker stops waiting. The askers bound how many there are.
    pub fn ask<C, F>(&self, key: K, question: Q, call: C) -> oneshot::Receiver<A>
    where
        C: Fn(Vec<Q>) -> F + Send + 'static,
        F: Future<Output = Vec<A>> + Send + 'static,
    {
        let start = move |askers: Askers<Q, A>| {
            let (questions, senders): (Vec<_>, Vec<_>) = askers.into_iter().unzip();
            let answers = call(questions);
            tokio::spawn(async { answers.await.into_iter().zip(senders).for_each(|(it, asker)| drop(asker.send(it))) });
        };
        let ((sender, answer), mut open) = (oneshot::channel(), self.open.lock());
        let is_first = !open.contains_key(&key);
        let askers = open.entry(key).or_default();
        askers.push((question, sender));
        if askers.len() >= self.count_max {
            start(std::mem::take(askers));
        }
        if is_first {
            let (open, pause) = (self.open.clone(), self.pause);
            tokio::spawn(async move {
                while let Some(askers) = take_or_close(&open, key) {
                    start(askers);
                    if !pause.is_zero() {
                        tokio::time::sleep(pause).await;
                    }
                }
            });
        }
        answer
    }
}

impl<K: Copy + Ord + Send + 'static, Q: Send + 'static, A: Send + 'static> Pool<K, Q, Result<A, Error>> {
    /// The same for a `call` that can fail as a whole.
    pub async fn try_ask<C, F>(&self, key: K, question: Q, call: C) -> Result<A, Error>
    where
        C: Fn(Vec<Q>) -> F + Send + 'static,
        F: Future<Output = Result<Vec<A>, Error>> + Send + 'static,
    {
        let answer = self.ask(key, question, move |questions| {
            let count = questions.len();
            call(questions).map(move |answers| match answers {
                Ok(answers) => answers.into_iter().map(Ok).collect(),
                Err(error) => (0..count).map(|_| Err(error.clone())).collect(),
            })
        });
        answer.await.unwrap_or_else(|_| Err(Error::unavailable("a node answered only part of a call")))
    }
}

fn take_or_close<K: Ord, T>(open: &Mutex<BTreeMap<K, Vec<T>>>, key: K) -> Option<Vec<T>> {
    let mut open = open.lock();
    open.remove(&key).filter(|askers| !askers.is_empty()).inspect(|_| drop(open.insert(key, Vec::new())))
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn questions_of_one_key_share_a_call_and_wait_only_if_another_has_just_been_made() {
        let (pool, began) = (Pool::new(3, Duration::from_millis(10)), Instant::now());
        // Each answer is its question, the size of its call, and the time of that.
        let call = move |all: Vec<u8>| async move {
            Vec::from_iter(all.iter().map(|&it| (it, all.len(), began.elapsed().as_millis())))
        };
        let ask =
            |questions: &[u8]| try_join_all(Vec::from_iter(questions.iter().map(|&it| pool.ask(it / 10, it, call))));
        assert_eq!(ask(&[1, 11, 2]).await.unwrap(), [(1, 2, 0), (11, 1, 0), (2, 2, 0)]);
        assert_eq!(ask(&[3, 4, 5, 6]).await.unwrap(), [(3, 3, 0), (4, 3, 0), (5, 3, 0), (6, 1, 10)]);
        tokio::time::sleep(Duration::from_millis(11)).await;
        assert!(pool.open.lock().is_empty());
    }
}
