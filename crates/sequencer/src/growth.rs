//! Giving graphs new layouts, and nodes new memory caps.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use roundhouse_ledger::leader::{Candidate, Layouts, Roll, Survey};
use roundhouse_ledger::{Answer, Command, Ledger, Regrid, Resized};
use roundhouse_model::{MeasureId, mix};
use roundhouse_protocol::{AdminError, BoardNews, Forecast, FromLeader, Holding, NodeEntry, Progress};
use roundhouse_rounds::add_forecast;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// Whoever changes memory asks again within this long, until it is done.
const RESIZING_MS: u64 = 2_000;
/// A new leader has not heard of all the workers for this long.
const NEW_LEADER_MS: u64 = 1_000;
/// A layout that a graph does not fit is tried again only after this long, or once nodes or graphs have come or gone.
const MISFIT_MS: u64 = 10_000;

/// What the cells' counts have shown.
enum Confirmed<T> {
    Fits(Box<T>),
    TooLarge,
    /// Some cell has not answered, or too many updates are on their way.
    NotYet,
}

/// A copy of what the leader knows, to plan by.
struct Snapshot {
    ledger: Ledger,
    roll: Roll,
    now_ms: u64,
}

impl Snapshot {
    fn survey(&self) -> Survey<'_> {
        Survey::new(&self.ledger, &self.roll, self.now_ms)
    }
}

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let log_node = log_node.clone();
    tokio::spawn(async move {
        loop {
            sleep(LOOK_PAUSE).await;
            // While memory is being lowered, a graph that has been given fewer cells must not spread again.
            let is_free =
                log_node.lead(|_, tenure| tenure.resizing_ms.is_none_or(|at_ms| at_ms + RESIZING_MS < tenure.now_ms()));
            if is_free == Ok(true) {
                let _or_next_time = look(&log_node, None).await;
            }
        }
    });
}

/// Whether a graph that has no room for an insert may be about to get more.
pub(crate) async fn makes_room(log_node: &LogNode, measure: MeasureId) -> FromLeader<bool> {
    let is_in_flux = log_node
        .lead(|ledger, tenure| tenure.age_ms() < NEW_LEADER_MS || !ledger.is_graph(measure) || ledger.is_moving())?;
    Ok(is_in_flux || look(log_node, Some(measure)).await?)
}

/// Begins the next change of layout if it can, and says whether one may be due. `refused` has just been found full.
pub(crate) async fn look(log_node: &LogNode, refused: Option<MeasureId>) -> FromLeader<bool> {
    let (candidates, is_settled, now) = log_node.lead(|ledger, tenure| {
        let now @ (now_ms, version) = (tenure.now_ms(), ledger.board().members_version);
        tenure.misfits.retain(|&(_, (at_ms, among))| now_ms < at_ms + MISFIT_MS && among == version);
        let survey = Survey::new(ledger, &tenure.roll, now_ms);
        let mut candidates = layouts(log_node, ledger, &survey).candidates(refused);
        candidates.retain(|candidate| tenure.misfits.iter().all(|misfit| misfit.0 != candidate.outline()));
        (candidates, survey.is_settled(), now)
    })?;
    let turn = log_node.placing.try_lock();
    if candidates.is_empty() || !is_settled || turn.is_err() {
        return Ok(!candidates.is_empty());
    }
    let mut is_in_doubt = false;
    for candidate in candidates {
        let outline = candidate.outline();
        let placed = match confirm(log_node, candidate).await? {
            Confirmed::Fits(candidate) => place(log_node, snapshot(log_node)?, *candidate).await.0,
            Confirmed::TooLarge => None,
            Confirmed::NotYet => {
                is_in_doubt = true;
                continue;
            }
        };
        match placed {
            Some(regrid) => return begin(log_node, regrid).await.map(|_| true),
            None => log_node.lead(|_, tenure| tenure.misfits.push((outline, now)))?,
        }
    }
    Ok(is_in_doubt)
}

/// Takes one step towards giving `nodes` the memory that their entries name.
///
/// No graph moves until all the moves that it takes are known to be possible, so a refusal changes nothing.
pub(crate) async fn resize(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<Result<Progress, AdminError>> {
    log_node.lead(|_, tenure| tenure.resizing_ms = Some(tenure.now_ms()))?;
    let resized = Vec::from_iter(nodes.iter().map(|node| (node.id, node.memory_bytes, log_node.plan.budget_for(node))));
    if log_node.lead(|ledger, _| ledger.can_resize(&resized))? {
        let is_done = log_node.propose(Command::Resize(resized)).await? == Answer::Noted;
        return Ok(Ok(if is_done { Progress::Done } else { Progress::Moving(1) }));
    }
    let is_settled = log_node.lead(|ledger, tenure| Survey::new(ledger, &tenure.roll, tenure.now_ms()).is_settled())?;
    let Some(_turn) = log_node.placing.try_lock().ok().filter(|_| is_settled) else {
        return Ok(Ok(Progress::Moving(1)));
    };
    let (planned_for, mut moves) = log_node.lead(|_, tenure| std::mem::take(&mut tenure.fitting))?;
    if planned_for != nodes || moves.is_empty() {
        moves = match plan_to_fit(log_node, nodes, &resized).await? {
            Confirmed::Fits(moves) => *moves,
            Confirmed::TooLarge => return Ok(Err(AdminError::TooLittleMemory)),
            Confirmed::NotYet => VecDeque::new(),
        };
    }
    let count = moves.len().max(1) as u32;
    if let Some(regrid) = moves.pop_front()
        && begin(log_node, regrid).await?
    {
        log_node.lead(|_, tenure| tenure.fitting = (nodes.to_vec(), moves))?;
    }
    Ok(Ok(Progress::Moving(count)))
}

/// The moves after which the graphs fit the `resized` nodes. They are tried out on a copy of the ledger.
async fn plan_to_fit(
    log_node: &LogNode,
    nodes: &[NodeEntry],
    resized: &[Resized],
) -> FromLeader<Confirmed<VecDeque<Regrid>>> {
    let (mut trial, mut moves) = (snapshot(log_node)?, VecDeque::new());
    'moves: while !trial.ledger.can_resize(resized) {
        let candidates = layouts(log_node, &trial.ledger, &trial.survey()).to_fit(nodes);
        for candidate in candidates {
            let placed;
            (placed, trial) = match confirm(log_node, candidate).await? {
                Confirmed::Fits(candidate) => place(log_node, trial, *candidate).await,
                Confirmed::TooLarge => continue,
                Confirmed::NotYet => return Ok(Confirmed::NotYet),
            };
            if let Some(regrid) = placed.filter(|regrid| trial.ledger.assume_moved(regrid)) {
                moves.push_back(regrid);
                continue 'moves;
            }
        }
        return Ok(Confirmed::TooLarge);
    }
    Ok(Confirmed::Fits(Box::new(moves)))
}

/// Has the cells of a graph count what the cells of `candidate` would need, unless that is known already.
async fn confirm(log_node: &LogNode, candidate: Candidate) -> FromLeader<Confirmed<Candidate>> {
    if !candidate.is_unconfirmed() {
        return Ok(Confirmed::Fits(Box::new(candidate)));
    }
    let find = |ledger: &Ledger| ledger.find(&candidate.name);
    if let Some(weigh) = log_node.lead(|ledger, _| ledger.before_forecast(find(ledger)?))? {
        log_node.propose(weigh).await?;
    }
    let is_weighed = |ledger: &Ledger, _: &mut _| find(ledger).and_then(|id| ledger.weighing(id)).is_none();
    log_node.lead_until(Instant::now() + LOOK_PAUSE, is_weighed).await?;
    let question = log_node.lead(|ledger, _| {
        let (call, updates) = candidate.question(ledger).filter(|_| !candidate.is_outrun(ledger))?;
        Some((call, updates, ledger.board().measures[&call.after.measure].runners.clone()))
    })?;
    let Some((call, updates, runners)) = question else { return Ok(Confirmed::NotYet) };
    let answers = log_node.ask_cells(&runners, |cell| Forecast { after: Holding { cell, ..call.after }, ..call });
    let add = async |sums, answer: Option<_>| answer.map(|answer| add_forecast(sums, answer)).ok_or(());
    let Ok(sums) = answers.map(Ok).try_fold(Vec::new(), add).await else { return Ok(Confirmed::NotYet) };
    Ok(candidate.with_forecast(&sums, updates).map_or(Confirmed::TooLarge, |it| Confirmed::Fits(Box::new(it))))
}

fn layouts<'a>(log_node: &'a LogNode, ledger: &Ledger, survey: &'a Survey<'a>) -> Layouts<'a> {
    Layouts::new(survey, &log_node.plan, &log_node.kinds, mix(ledger.seed() ^ log_node.host.fresh_number()))
}

fn snapshot(log_node: &LogNode) -> FromLeader<Box<Snapshot>> {
    log_node.lead(|ledger, tenure| {
        Box::new(Snapshot { ledger: ledger.without_producers(), roll: tenure.roll.clone(), now_ms: tenure.now_ms() })
    })
}

/// Placing the cells of a thousand nodes takes longer than a leader may be silent, so it is done on another thread.
async fn place(log_node: &LogNode, within: Box<Snapshot>, candidate: Candidate) -> (Option<Regrid>, Box<Snapshot>) {
    log_node.host.blocking(move || (within.survey().place_candidate(candidate), within)).await
}

/// Commits the entry that begins a move, and says whether that was still possible.
async fn begin(log_node: &LogNode, regrid: Regrid) -> FromLeader<bool> {
    let (from, grid, need_bytes) = (regrid.from, regrid.policy.grid, regrid.need.claim_bytes(0));
    let graph = log_node.read(|ledger| ledger.has(from).then(|| ledger.name(from).to_owned()));
    let has_begun = log_node.propose(Command::Regrid(Box::new(regrid))).await? == Answer::Noted;
    if has_begun {
        let waits_for_room = log_node.read(|ledger| ledger.board().handovers.iter().any(|it| it.saved_as.is_some()));
        tracing::info!(graph, grid.rows, grid.columns, need_bytes, waits_for_room, "moving a graph to another grid");
        tell_all(log_node);
    }
    Ok(has_begun)
}

/// Sends every node the board. Results wait for the workers to act on it, and a heartbeat would fetch it up to 0.7 s later.
pub(crate) fn tell_all(log_node: &LogNode) {
    let board = log_node.read(|ledger| ledger.board().clone());
    log_node.host.tell(board.nodes.iter().map(|node| node.id), &BoardNews::Whole(board.clone()));
}
