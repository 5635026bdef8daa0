//! Giving graphs new layouts, and nodes new memory caps.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_ledger::leader::{Candidate, Layouts, Survey};
use roundhouse_ledger::{Answer, Command};
use roundhouse_model::{MeasureId, mix};
use roundhouse_protocol::{AdminError, BoardNews, FromLeader, NodeEntry, Progress};
use tokio::time::sleep;

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// Whoever changes memory asks again within this long, until it is done.
const RESIZING_MS: u64 = 2_000;
/// A new leader has not heard of all the workers for this long.
const NEW_LEADER_MS: u64 = 1_000;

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

/// Begins the next change of layout if it can, and says whether one may be due. `refused` has just been found full.
pub(crate) async fn look(log_node: &LogNode, refused: Option<MeasureId>) -> FromLeader<bool> {
    begin(log_node, |layouts| layouts.candidates(refused)).await
}

/// Whether a graph that has no room for an insert may be about to get more.
pub(crate) async fn makes_room(log_node: &LogNode, measure: MeasureId) -> FromLeader<bool> {
    let is_in_flux = log_node
        .lead(|ledger, tenure| tenure.age_ms() < NEW_LEADER_MS || !ledger.is_graph(measure) || ledger.is_moving())?;
    Ok(is_in_flux || look(log_node, Some(measure)).await?)
}

/// Takes one step towards giving `nodes` the memory that their entries name.
pub(crate) async fn resize(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<Result<Progress, AdminError>> {
    log_node.lead(|_, tenure| tenure.resizing_ms = Some(tenure.now_ms()))?;
    let resized = Vec::from_iter(nodes.iter().map(|node| (node.id, node.memory_bytes, log_node.plan.budget_for(node))));
    if log_node.lead(|ledger, _| ledger.can_resize(&resized))? {
        let is_done = log_node.propose(Command::Resize(resized)).await? == Answer::Noted;
        return Ok(Ok(if is_done { Progress::Done } else { Progress::Moving(1) }));
    }
    let is_settled = log_node.lead(|ledger, tenure| Survey::new(ledger, &tenure.roll, tenure.now_ms()).is_settled())?;
    let is_moving = !is_settled || begin(log_node, |layouts| layouts.to_fit(nodes)).await?;
    Ok(if is_moving { Ok(Progress::Moving(1)) } else { Err(AdminError::TooLittleMemory) })
}

/// Moves a graph to the first layout of `choose` that can be placed. Says whether there is one, or may be in a moment.
async fn begin(log_node: &LogNode, choose: impl FnOnce(Layouts) -> Vec<Candidate>) -> FromLeader<bool> {
    let (candidates, is_settled) = log_node.lead(|ledger, tenure| {
        let survey = Survey::new(ledger, &tenure.roll, tenure.now_ms());
        let seed = mix(ledger.seed() ^ log_node.host.fresh_number());
        (choose(Layouts::new(&survey, &log_node.plan, &log_node.kinds, seed)), survey.is_settled())
    })?;
    let turn = log_node.placing.try_lock();
    if candidates.is_empty() || !is_settled || turn.is_err() {
        return Ok(!candidates.is_empty());
    }
    // Placing the cells of a thousand nodes takes longer than a leader may be silent.
    let (ledger, roll, now_ms) =
        log_node.lead(|ledger, tenure| (ledger.without_producers(), tenure.roll.clone(), tenure.now_ms()))?;
    let place = move || {
        let survey = Survey::new(&ledger, &roll, now_ms);
        let regrid = candidates.into_iter().find_map(|candidate| survey.place_candidate(candidate))?;
        Some((ledger.name(regrid.from).to_owned(), regrid))
    };
    let Some((graph, regrid)) = log_node.host.blocking(place).await else { return Ok(false) };
    let (grid, need_bytes) = (regrid.policy.grid, regrid.need.claim_bytes(0));
    if log_node.propose(Command::Regrid(Box::new(regrid))).await? == Answer::Noted {
        let waits_for_room = log_node.read(|ledger| ledger.board().handovers.iter().any(|it| it.saved_as.is_some()));
        tracing::info!(graph, grid.rows, grid.columns, need_bytes, waits_for_room, "moving a graph to another grid");
        tell_all(log_node);
    }
    Ok(true)
}

/// Sends every node the board. Results wait for the workers to act on it, and a heartbeat would fetch it up to 0.7 s later.
pub(crate) fn tell_all(log_node: &LogNode) {
    let board = log_node.read(|ledger| ledger.board().clone());
    log_node.host.tell(board.nodes.iter().map(|node| node.id), &BoardNews::Whole(board.clone()));
}
