//! Many small questions in one call.
//!
//! A call costs both nodes several times as much as one claim or one key in it. See journal/claims-cost.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::Error;

type Askers<Q, A> = Vec<(Q, oneshot::Sender<A>)>;

/// Gathers the questions `Q` that have the same key `K`, and hands each asker its answer `A`.
///
/// The first call for a key is made as soon as the tasks that are ready have had their turn, so a lone question does not wait.
/// Further calls are a `pause` apart, unless they are full, or the pool is [not busy](Pool::pausing_from).
pub(crate) struct Pool<K, Q, A> {
    open: Arc<Mutex<BTreeMap<K, Askers<Q, A>>>>,
    count_max: usize,
    pause: Duration,
    /// There is no pause while fewer calls than this are under way.
    busy_from: usize,
    call_count: Arc<AtomicUsize>,
}

impl<K: Copy + Ord + Send + 'static, Q: Send + 'static, A: Send + 'static> Pool<K, Q, A> {
    pub fn new(count_max: usize, pause: Duration) -> Self {
        Self { open: Arc::default(), count_max, pause, busy_from: 0, call_count: Arc::default() }
    }

    /// The same, but it pauses only while so many calls are under way. So one asker after another never waits.
    pub fn pausing_from(self, busy_from: usize) -> Self {
        Self { busy_from, ..self }
    }

    /// The answer to `question`, unless its call gave too few. That may be another asker's `call`, so all of one key must be alike.
    ///
    /// The question is put even if its asker stops waiting. The askers bound how many there are.
    pub fn ask<C, F>(&self, key: K, question: Q, call: C) -> oneshot::Receiver<A>
    where
        C: Fn(Vec<Q>) -> F + Send + 'static,
        F: Future<Output = Vec<A>> + Send + 'static,
    {
        let ((sender, answer), mut open) = (oneshot::channel(), self.open.lock());
        let is_first = !open.contains_key(&key);
        let askers = open.entry(key).or_default();
        askers.push((question, sender));
        let full = (askers.len() >= self.count_max).then(|| std::mem::take(askers));
        drop(open);
        if let Some(askers) = full {
            start(askers, &call, &self.call_count);
        }
        if is_first {
            let (open, call_count) = (self.open.clone(), self.call_count.clone());
            let (pause, busy_from) = (self.pause, self.busy_from);
            tokio::spawn(async move {
                while let Some(askers) = take_or_close(&open, key) {
                    if start(askers, &call, &call_count) >= busy_from && !pause.is_zero() {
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

/// Makes one call for all the `askers`, and returns how many are under way with it.
fn start<Q, A: Send + 'static, F: Future<Output = Vec<A>> + Send + 'static>(
    askers: Askers<Q, A>,
    call: impl Fn(Vec<Q>) -> F,
    call_count: &Arc<AtomicUsize>,
) -> usize {
    let (questions, senders): (Vec<_>, Vec<_>) = askers.into_iter().unzip();
    let (answers, call_count) = (call(questions), call_count.clone());
    let earlier_count = call_count.fetch_add(1, Ordering::Relaxed);
    tokio::spawn(async move {
        let answers = answers.await;
        call_count.fetch_sub(1, Ordering::Relaxed);
        answers.into_iter().zip(senders).for_each(|(it, asker)| drop(asker.send(it)));
    });
    earlier_count + 1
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

    #[tokio::test(start_paused = true)]
    async fn a_pool_that_pauses_only_while_it_is_busy_holds_up_no_question_before_that() {
        let (pool, began) = (Pool::new(64, Duration::from_millis(10)).pausing_from(3), Instant::now());
        // Each answer takes 100 ms, and is the time of its call.
        let call = move |all: Vec<()>| async move {
            let at_ms = began.elapsed().as_millis();
            tokio::time::sleep(Duration::from_millis(100)).await;
            vec![at_ms; all.len()]
        };
        for (from_ms, expected_ms) in [(0, [0, 1, 2, 12, 12]), (112, [112, 113, 114, 124, 124])] {
            assert_eq!(began.elapsed().as_millis(), from_ms);
            let mut answers = Vec::new();
            for _ in expected_ms {
                answers.push(pool.ask((), (), call));
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert_eq!(try_join_all(answers).await.unwrap(), expected_ms);
        }
    }
}
