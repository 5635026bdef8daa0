//! Clients' requests to close the open batch. However many there are, they never keep an update from its result.
//!
//! Every close takes a place among the results, which stay readable for a minute and are capped. So where the leader
//! closes batches, a client only asks it to, and all who ask meanwhile share that close. Where clients do, they are
//! spaced out before the cap is reached, and held while the cells are far behind. A held one is given up if its client has gone.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::{Answer, Closing, ClusterState, Command, Obstacle};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    CloseBatch, CloseForAll, CloseIfAwaited, EndOfBatch, FromLeader, IsCloseAwaited, Refusal, SkipPast,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::log_node::{LogNode, Tenure, ask_again};
use crate::sources::read_confirmed;
use crate::volatile::Order;

/// How long a close may wait for the jobs before it.
const HOLD: Duration = Duration::from_secs(8);
/// About the fewest rounds in a manual batch's job. It stands in for the times of jobs, until there are some.
const MANUAL_ROUNDS_MIN: u64 = 5;
/// The time between two closes while results are short. A minute of them fits the quarter of the cap that is left.
const SPARING_PAUSE: Duration = Duration::from_millis(100);
/// A close that has waited no longer than this is made without asking whether its client is still there.
const PROMPT: Duration = Duration::from_millis(250);
/// The closes behind it wait for that answer too.
const AWAITED_TIMEOUT: Duration = Duration::from_secs(1);

type Closed = FromLeader<Result<Batch, Refusal>>;

/// The manual closes that are being served.
#[derive(Default)]
struct Queue {
    turn: Mutex<()>,
    /// Those that are only for some graphs. Each would wait for the others, so one entry speaks for them all.
    partial: parking_lot::Mutex<Vec<Weak<CloseIfAwaited>>>,
}

impl Queue {
    /// Has `close` among the partial ones for as long as the result lives.
    fn list(&self, close: CloseIfAwaited) -> Arc<CloseIfAwaited> {
        let (close, mut partial) = (Arc::new(close), self.partial.lock());
        partial.retain(|it| it.strong_count() > 0);
        partial.push(Arc::downgrade(&close));
        close
    }

    fn partial(&self) -> Vec<CloseIfAwaited> {
        self.partial.lock().iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone).collect()
    }
}

/// `closing`, with what the disks call for and a backup has ordered.
pub(crate) fn heed_order(tenure: &Tenure, closing: Closing) -> Closing {
    let closing = tenure.roll.disks.heed(closing);
    match tenure.order.as_ref().filter(|order| Instant::now() < order.until) {
        Some(order) => Closing { saving: order.graphs.clone(), is_for_backup: order.is_ripe, ..closing },
        None => closing,
    }
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let (server, queue) = (log_node.clone(), Arc::new(Queue::default()));
    let turns = queue.clone();
    log_node.serve(ask_again, move |call| {
        let (server, queue, deadline) = (server.clone(), turns.clone(), Instant::now() + HOLD);
        async move { close(&server, &queue, deadline, Some(call)).await }
    });
    let server = log_node.clone();
    log_node.serve(ask_again, move |CloseBatch| {
        let (server, queue, deadline) = (server.clone(), queue.clone(), Instant::now() + HOLD);
        async move {
            match server.plan.cluster().manual_batches {
                true => close(&server, &queue, deadline, None).await,
                false => await_close(&server, deadline).await,
            }
        }
    });
    let server = log_node.clone();
    log_node.serve(ask_again, move |call| close_for_all(server.clone(), call));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |EndOfBatch(batch)| {
        read_confirmed(server.clone(), move |it| it.end_of_batch(batch))
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |SkipPast(old)| {
        let server = server.clone();
        async move { propose(&server, Command::SkipPast(old, server.host.incarnation())).await }
    });
}

async fn close_for_all(log_node: Arc<LogNode>, CloseForAll { mut graphs, with_checkpoints }: CloseForAll) -> Closed {
    log_node.lead(|cluster_state, _| graphs.retain(|&id| !cluster_state.has_halted(id)))?;
    if with_checkpoints {
        await_checkpoints(&log_node, &graphs).await?;
    }
    let closed = match log_node.plan.cluster().manual_batches {
        true => last_manual_batch(&log_node, graphs, with_checkpoints).await,
        false => close_for_backup(&log_node, graphs, with_checkpoints).await,
    };
    log_node.lead(|_, tenure| tenure.order.take_if(|_| with_checkpoints))?;
    closed
}

/// The batch of a client's last close, or else of the next, if that comes soon and is to end in checkpoints of `graphs`.
async fn last_manual_batch(log_node: &LogNode, graphs: Vec<LayoutId>, with_checkpoints: bool) -> Closed {
    if with_checkpoints {
        let (open_batch, until) =
            (log_node.lead(|cluster_state, _| cluster_state.open_batch())?, Instant::now() + HOLD);
        let ordered = |cluster_state: &ClusterState| {
            let parts = graphs.iter().filter_map(|id| cluster_state.placement().measures.get(id));
            parts.map(|part| part.pending.unwrap_or(part.stable.batch)).filter(|&batch| batch >= open_batch).min()
        };
        log_node.lead(|_, tenure| tenure.order = Some(Order { graphs: graphs.clone(), is_ripe: true, until }))?;
        // If no client closes a batch, no checkpoint cuts the log either.
        log_node.lead_until(until, |cluster_state, _| ordered(cluster_state).is_some()).await?;
        if let Some(batch) = log_node
            .lead(|cluster_state, _| ordered(cluster_state).filter(|&batch| batch < cluster_state.open_batch()))?
        {
            log_node.confirm().await?;
            return Ok(Ok(batch));
        }
    }
    log_node.confirm().await?;
    log_node.lead(|cluster_state, _| Ok(Batch(cluster_state.open_batch().0 - 1)))
}

async fn close_for_backup(log_node: &LogNode, joining: Vec<LayoutId>, with_checkpoints: bool) -> Closed {
    let saving = if with_checkpoints { joining.clone() } else { Vec::new() };
    let present = |cluster_state: &ClusterState| {
        Vec::from_iter(joining.iter().copied().filter(|&id| cluster_state.has(id) && !cluster_state.is_dropped(id)))
    };
    let obstacle = |cluster_state: &ClusterState| {
        present(cluster_state).into_iter().find_map(|measure| cluster_state.job_obstacle(measure))
    };
    log_node.lead_until(Instant::now() + HOLD, |cluster_state, _| obstacle(cluster_state).is_none()).await?;
    if let Some(obstacle) = log_node.lead(|cluster_state, _| obstacle(cluster_state))? {
        return Ok(Err(obstacle.into()));
    }
    let closing = Closing { joining: joining.clone(), is_for_backup: true, saving, ..Closing::default() };
    let closed = propose(log_node, Command::Close(closing)).await?;
    // Another close may have filled a graph's queue of jobs since the check above. This close has then skipped that
    // graph, and the backup would wait for a job that may never come.
    log_node.lead(|cluster_state, _| {
        let has_all =
            |batch| present(cluster_state).into_iter().all(|measure| cluster_state.newest_job(measure) >= batch);
        closed.and_then(|batch| if has_all(batch) { Ok(batch) } else { Err(Obstacle::Jobs.into()) })
    })
}

/// Has `graphs` begin no checkpoint, and waits for those that they have pending. The caller asks again meanwhile.
///
/// That costs writers little, as the log is not cut before those are stable either. But it is cut past a slow graph, which is
/// therefore waited for only a while.
async fn await_checkpoints(log_node: &LogNode, graphs: &[LayoutId]) -> FromLeader<()> {
    // An earlier try of the backup may still hold the log, which keeps the pending checkpoints from becoming stable.
    log_node.lead(|_, tenure| tenure.roll.log_holds.retain(|measure, _| !graphs.contains(measure)))?;
    let order = Order { graphs: graphs.to_vec(), is_ripe: false, until: Instant::now() + 2 * HOLD };
    log_node.lead(|_, tenure| tenure.order = Some(order))?;
    let is_free = |cluster_state: &ClusterState, id| {
        cluster_state.placement().measures.get(id).is_none_or(|part| part.pending.is_none())
    };
    log_node.lead_until(Instant::now() + HOLD, |it, _| graphs.iter().all(|id| is_free(it, id))).await?;
    let is_over = log_node.lead(|it, _| graphs.iter().all(|id| is_free(it, id) || it.is_carried(*id)))?;
    if is_over { Ok(()) } else { ask_again() }
}

/// Has the leader's own loop close the open batch.
pub(crate) async fn await_close(log_node: &LogNode, deadline: Instant) -> Closed {
    let batch = log_node.lead(|cluster_state, tenure| *tenure.asked_batch.insert(cluster_state.open_batch()))?;
    log_node.close_asked.notify_one();
    if log_node.lead_until(deadline, |cluster_state, _| cluster_state.open_batch() > batch).await? {
        return Ok(Ok(batch));
    }
    log_node.lead(|cluster_state, _| Err(cluster_state.closing_obstacle().unwrap_or(Obstacle::Jobs).into()))
}

/// Closes a manual batch.
async fn close(log_node: &LogNode, queue: &Queue, deadline: Instant, asker: Option<CloseIfAwaited>) -> Closed {
    let mut only_for = asker.as_ref().map(|asker| asker.only_for.clone()).unwrap_or_default();
    let _listed = asker.clone().filter(|_| !only_for.is_empty()).map(|asker| queue.list(asker));
    let is_shared = |it: &ClusterState, names: &[_]| it.answer_without_close(names).is_some_and(|it| it.is_err());
    let all_names = || Vec::from_iter(queue.partial().into_iter().flat_map(|close| close.only_for));
    // It must not keep the close that it waits for from its turn.
    let is_refused = |it: &ClusterState| is_shared(it, &only_for) && is_shared(it, &all_names());
    log_node.lead_until(deadline - HOLD / 2, |cluster_state, _| !is_refused(cluster_state)).await?;
    if log_node.read(is_refused) {
        return Ok(Err(Obstacle::Shared.into()));
    }
    // Closes take turns, so that each counts the jobs of the last.
    let Ok(_turn) = timeout_at(deadline, queue.turn.lock()).await else {
        return log_node
            .lead(|cluster_state, _| Err(cluster_state.closing_obstacle().unwrap_or(Obstacle::Jobs).into()));
    };
    let job_ms_min = MANUAL_ROUNDS_MIN * log_node.plan.cluster().round_delay_ms;
    let may_close = |cluster_state: &ClusterState, _: &mut _| {
        cluster_state.closing_obstacle().is_none() && !cluster_state.has_long_queue(job_ms_min)
    };
    log_node.lead_until(deadline, may_close).await?;
    if !Box::pin(crate::growth::prepare_close(log_node, deadline)).await? {
        return Ok(Err(Obstacle::Jobs.into()));
    }
    if let Some(scarcity) = log_node
        .lead(|cluster_state, _| cluster_state.is_short_of_results().then(|| cluster_state.results_scarcity()))?
    {
        sleep(SPARING_PAUSE * scarcity).await;
    }
    if log_node.read(|it| is_shared(it, &only_for)) {
        let awaited = async |close: CloseIfAwaited| is_awaited(log_node, &close).await.then_some(close.only_for);
        only_for.extend(join_all(queue.partial().into_iter().map(awaited)).await.into_iter().flatten().flatten());
    }
    if let Some(asker) = asker.filter(|_| Instant::now() + HOLD > deadline + PROMPT)
        && !is_awaited(log_node, &asker).await
    {
        return Ok(Err(Obstacle::Jobs.into()));
    }
    if let Some(obstacle) = log_node.lead(|cluster_state, _| cluster_state.closing_obstacle())? {
        return Ok(Err(obstacle.into()));
    }
    let closing = Closing { only_for, ..Closing::default() };
    propose(log_node, log_node.lead(|_, tenure| Command::Close(heed_order(tenure, closing)))?).await
}

async fn is_awaited(log_node: &LogNode, close: &CloseIfAwaited) -> bool {
    Box::pin(log_node.host.call(close.gateway, &IsCloseAwaited(close.number), AWAITED_TIMEOUT)).await.unwrap_or(false)
}

async fn propose(log_node: &LogNode, command: Command) -> Closed {
    match log_node.propose(command).await? {
        Answer::Closed(closed) => Ok(closed),
        answer => unreachable!("a close was answered with {answer:?}"),
    }
}
