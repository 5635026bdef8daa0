//! Having a graph's cells count what each cell of another layout would get.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use roundhouse_cluster_state::ClusterState;
use roundhouse_cluster_state::leader::{Candidate, Finding, Hindrance, Prospect, Question, Reason, Survey};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{CountFor, FromLeader, Holding};
use roundhouse_rounds::Forecast;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;
use crate::reclaim::first_answer;

/// How many hashes are tried for one layout: until one is found that fits, and in the hope of a more even one.
const HASHES_MAX: u64 = 12;
const HASHES_FOR_EVENNESS_MAX: u64 = 4;
/// A restore would fail otherwise, and only two hashes in nine keep three hubs apart on three cells.
const HASHES_FOR_A_RESTORE_MAX: u64 = 48;
/// How many cells are asked at once.
pub(crate) const CALLS_MAX: usize = 64;
/// A cell of gigabytes takes minutes to count. The wait ends sooner if its node is lost.
const COUNT_TIMEOUT: Duration = Duration::from_secs(1);
const COUNTED_BYTES_PER_MS: u64 = 5_000;
const WATCH_PAUSE: Duration = Duration::from_millis(250);
/// It spans two long jobs of most graphs.
const HOLD_MAX: Duration = Duration::from_secs(60);
const USAGE_PROBE_WAIT: Duration = Duration::from_secs(3);

/// Why a count has found no hash that fits.
enum Miss {
    Hindered(Hindrance),
    Outrun,
}

impl From<Miss> for Hindrance {
    fn from(miss: Miss) -> Self {
        if let Miss::Hindered(hindrance) = miss { hindrance } else { Self::NotYet }
    }
}

/// The layout of `prospect` with a hash that its graph fits, or why there is none.
///
/// Updates that are on their way to the cells are charged at their worst. If only those keep a graph from a move that it
/// needs, further ones are held back until the cells have caught up. The caller lets them in again.
pub(crate) async fn weigh(log_node: &LogNode, prospect: &Prospect) -> FromLeader<Result<Candidate, Hindrance>> {
    let counted = count(log_node, prospect).await?;
    if !matches!(counted, Err(Miss::Outrun)) || !prospect.reason.is_pressing() {
        return Ok(counted.map_err(Into::into));
    }
    let held_ms = log_node.lead(|_, tenure| {
        tenure.growth.held = Some(prospect.from);
        tenure.now_ms()
    })?;
    let (deadline, is_stuck) = (Instant::now() + HOLD_MAX, || !has_live_cells(log_node, prospect.from));
    let has_caught_up = |cluster_state: &ClusterState, _: &mut _| {
        prospect.waiting_since_ms(cluster_state).is_none_or(|since_ms| since_ms > held_ms)
    };
    while !log_node.lead_until(Instant::now() + WATCH_PAUSE, has_caught_up).await? {
        if Instant::now() > deadline || is_stuck() {
            return Ok(counted.map_err(Into::into));
        }
    }
    Ok(count(log_node, prospect).await?.map_err(Into::into))
}

async fn count(log_node: &LogNode, prospect: &Prospect) -> FromLeader<Result<Candidate, Miss>> {
    let counted = try_hashes(log_node, prospect).await?;
    // Finding no nodes for what has come meanwhile would be taken for a lack of room.
    log_node.lead(|cluster_state, _| {
        let is_too_early = prospect.reason == Reason::AtQuota && cluster_state.count_awaits_close(prospect.from);
        counted
            .and_then(|it| prospect.still_fits(cluster_state, &it).then_some(it).ok_or(Miss::Outrun))
            .map_err(|miss| if is_too_early { Miss::Hindered(Hindrance::NotYet) } else { miss })
    })
}

async fn try_hashes(log_node: &LogNode, prospect: &Prospect) -> FromLeader<Result<Candidate, Miss>> {
    if let Some(candidate) = log_node.lead(|cluster_state, _| prospect.without_count(cluster_state))? {
        return Ok(Ok(candidate));
    }
    if !has_live_cells(log_node, prospect.from) {
        return Ok(Err(Miss::Hindered(Hindrance::NoNodes)));
    }
    if !hand_out_open_batch(log_node, prospect).await? {
        return Ok(Err(Miss::Hindered(Hindrance::NotYet)));
    }
    let (mut fitting, mut miss) = (Vec::new(), Miss::Hindered(Hindrance::TooLarge));
    for attempt in 0..if prospect.reason == Reason::Unlucky { HASHES_FOR_A_RESTORE_MAX } else { HASHES_MAX } {
        let question = log_node.lead(|cluster_state, _| prospect.question(cluster_state, attempt))?;
        let Some(question) = question else { return Ok(Err(Miss::Hindered(Hindrance::NotYet))) };
        let Some((forecast, jobs)) = ask(log_node, &question).await else {
            return Ok(Err(Miss::Hindered(Hindrance::NotYet)));
        };
        match prospect.judge(&question, &forecast, jobs) {
            Finding::Fits(candidate) => return Ok(Ok(*candidate)),
            Finding::FitsUnevenly(candidate) => fitting.push(*candidate),
            Finding::Uneven => {}
            Finding::TooLarge => break,
            Finding::Outrun => {
                miss = Miss::Outrun;
                break;
            }
        }
        if !fitting.is_empty() && attempt + 1 >= HASHES_FOR_EVENNESS_MAX {
            break;
        }
    }
    Ok(fitting.into_iter().min_by_key(Candidate::need_bytes).ok_or(miss))
}

fn has_live_cells(log_node: &LogNode, measure: LayoutId) -> bool {
    log_node
        .lead(|cluster_state, tenure| Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).has_live_cells(measure))
        == Ok(true)
}

/// Relays keep back the end of a manual batch until a usage probe, and what is not counted is charged at its worst.
async fn hand_out_open_batch(log_node: &LogNode, prospect: &Prospect) -> FromLeader<bool> {
    let (measure, is_for_quota) = (prospect.from, prospect.reason == Reason::AtQuota);
    if let Some(probe) = log_node.lead(|cluster_state, _| cluster_state.probe_for_count(measure, is_for_quota))? {
        log_node.propose(probe).await?;
    }
    log_node
        .lead_until(Instant::now() + USAGE_PROBE_WAIT, |cluster_state, _| cluster_state.usage_probe(measure).is_none())
        .await
}

/// The forecast of all cells, and the jobs after which they counted. `None` if one of them did not.
async fn ask(log_node: &LogNode, question: &Question) -> Option<(Forecast, RangeInclusive<Batch>)> {
    let first = question.call;
    let timeout = count_timeout(first, question.cell_bytes);
    let ask = |(cell, nodes)| {
        first_answer(
            log_node,
            nodes,
            CountFor { after: Holding { cell: CellId(cell), ..first.after }, ..first },
            timeout,
        )
    };
    let mut answers = stream::iter((0..).zip(question.replica_nodes.clone())).map(ask).buffer_unordered(CALLS_MAX);
    let (mut sum, mut jobs) = (Forecast::default(), Vec::new());
    while let Some(answer) = while_cells_live(log_node, first.after.measure, answers.next()).await? {
        let (forecast, job) = answer?;
        sum = sum.plus(forecast);
        jobs.push(job);
    }
    Some((sum, *jobs.iter().min()?..=*jobs.iter().max()?))
}

/// How long a cell of `cell_bytes` may take to answer `call`.
pub(crate) fn count_timeout(call: CountFor, cell_bytes: u64) -> Duration {
    COUNT_TIMEOUT + Duration::from_millis(u64::from(call.wait_ms) + cell_bytes / COUNTED_BYTES_PER_MS)
}

/// The outcome of `work`, unless a cell of `measure` is lost before that.
pub(crate) async fn while_cells_live<T>(
    log_node: &LogNode,
    measure: LayoutId,
    work: impl Future<Output = T>,
) -> Option<T> {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            biased;
            outcome = &mut work => return Some(outcome),
            () = sleep(WATCH_PAUSE) => has_live_cells(log_node, measure).then_some(())?,
        }
    }
}
