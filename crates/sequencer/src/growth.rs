//! Giving graphs new layouts, and nodes new memory caps.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_ledger::leader::{Layouts, Survey};
use roundhouse_ledger::{Answer, Command, Regrid};
use roundhouse_model::{MeasureId, mix};
use roundhouse_protocol::{AdminError, BoardNews, FromLeader, NodeEntry, Progress};
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let log_node = log_node.clone();
    tokio::spawn(async move {
        loop {
            sleep(LOOK_PAUSE).await;
            let _or_next_time = look(&log_node, None).await;
        }
    });
}

/// Begins the next change of layout, if one is due, and says whether one was. `refused` has just been found full.
pub(crate) async fn look(log_node: &LogNode, refused: Option<MeasureId>) -> FromLeader<bool> {
    begin(log_node, |layouts| layouts.next(refused)).await
}

/// Whether a graph that has no room for an insert is about to get more.
pub(crate) async fn makes_room(log_node: &LogNode, measure: MeasureId) -> FromLeader<bool> {
    // A full cluster may refuse thousands of requests a second, and nothing changes between them.
    let is_known = log_node.lead(|ledger, tenure| {
        let is_recent =
            |&(version, at): &(u64, Instant)| version == ledger.board().version && at.elapsed() < LOOK_PAUSE;
        tenure.found_full.retain(|_, found| is_recent(found));
        tenure.found_full.contains_key(&measure)
    })?;
    if is_known {
        return Ok(false);
    }
    let is_moving = look(log_node, Some(measure)).await?;
    log_node.lead(|ledger, tenure| {
        let is_moving = is_moving || !ledger.is_graph(measure) || !ledger.board().handovers.is_empty();
        tenure.found_full.extend((!is_moving).then(|| (measure, (ledger.board().version, Instant::now()))));
        is_moving
    })
}

/// Takes one step towards giving `nodes` the memory that their entries name.
pub(crate) async fn resize(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<Result<Progress, AdminError>> {
    let resized = Vec::from_iter(nodes.iter().map(|node| (node.id, node.memory_bytes, log_node.plan.budget_for(node))));
    if log_node.lead(|ledger, _| ledger.can_resize(&resized))? {
        let is_done = log_node.propose(Command::Resize(resized)).await? == Answer::Noted;
        return Ok(Ok(if is_done { Progress::Done } else { Progress::Moving(1) }));
    }
    let is_settled = log_node.lead(|ledger, tenure| Survey::new(ledger, &tenure.roll, tenure.now_ms()).is_settled())?;
    let is_moving = !is_settled || begin(log_node, |layouts| layouts.to_fit(nodes)).await?;
    Ok(if is_moving { Ok(Progress::Moving(1)) } else { Err(AdminError::TooLittleMemory) })
}

/// Proposes what `choose` comes up with, and says whether there was anything.
async fn begin(log_node: &LogNode, choose: impl FnOnce(Layouts) -> Option<Regrid>) -> FromLeader<bool> {
    let chosen = log_node.lead(|ledger, tenure| {
        let survey = Survey::new(ledger, &tenure.roll, tenure.now_ms());
        let seed = mix(ledger.seed() ^ log_node.host.fresh_number());
        let regrid = choose(Layouts::new(&survey, &log_node.plan, &log_node.kinds, seed))?;
        Some((ledger.name(regrid.from).to_owned(), regrid))
    })?;
    let Some((graph, regrid)) = chosen else { return Ok(false) };
    let (grid, need_bytes) = (regrid.policy.grid, regrid.need.claim_bytes(0));
    if log_node.propose(Command::Regrid(Box::new(regrid))).await? == Answer::Noted {
        tracing::info!(graph, grid.rows, grid.columns, need_bytes, "moving a graph to another grid");
        tell_all(log_node);
    }
    Ok(true)
}

/// Sends every node the board. Results wait for the workers to act on it, and a heartbeat would fetch it up to 0.7 s later.
pub(crate) fn tell_all(log_node: &LogNode) {
    let board = log_node.read(|ledger| ledger.board().clone());
    log_node.host.tell(board.nodes.iter().map(|node| node.id), &BoardNews::Whole(board.clone()));
}
