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
/// A new leader has not heard of all the workers for this long.
const NEW_LEADER_MS: u64 = 1_000;

/// What a search for a better layout for a full graph came to, by which board and when.
pub(crate) struct FoundFull {
    version: u64,
    at: Instant,
    can_move: bool,
}

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let log_node = log_node.clone();
    tokio::spawn(async move {
        loop {
            sleep(LOOK_PAUSE).await;
            let _or_next_time = look(&log_node, None).await;
        }
    });
}

/// Begins the next change of layout if it can, and says whether one is due. `refused` has just been found full.
pub(crate) async fn look(log_node: &LogNode, refused: Option<MeasureId>) -> FromLeader<bool> {
    begin(log_node, |layouts, is_settled| (is_settled || refused.is_some()).then(|| layouts.next(refused))?).await
}

/// Whether a graph that has no room for an insert may be about to get more.
pub(crate) async fn makes_room(log_node: &LogNode, measure: MeasureId) -> FromLeader<bool> {
    // A full cluster may refuse thousands of requests a second, and nothing changes between them.
    let known = log_node.lead(|ledger, tenure| {
        tenure.found_full.retain(|_, found| found.version == ledger.board().version && found.at.elapsed() < LOOK_PAUSE);
        let is_in_flux = tenure.age_ms() < NEW_LEADER_MS || !ledger.is_graph(measure) || ledger.is_moving();
        is_in_flux.then_some(true).or(tenure.found_full.get(&measure).map(|found| found.can_move))
    })?;
    if let Some(known) = known {
        return Ok(known);
    }
    let can_move = look(log_node, Some(measure)).await?;
    log_node.lead(|ledger, tenure| {
        tenure.found_full.insert(measure, FoundFull { version: ledger.board().version, at: Instant::now(), can_move });
        can_move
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
    let is_moving = !is_settled || begin(log_node, |layouts, _| layouts.to_fit(nodes)).await?;
    Ok(if is_moving { Ok(Progress::Moving(1)) } else { Err(AdminError::TooLittleMemory) })
}

/// Proposes what `choose` comes up with if the cluster is settled, and says whether there was anything.
async fn begin(log_node: &LogNode, choose: impl FnOnce(Layouts, bool) -> Option<Regrid>) -> FromLeader<bool> {
    let chosen = log_node.lead(|ledger, tenure| {
        let survey = Survey::new(ledger, &tenure.roll, tenure.now_ms());
        let seed = mix(ledger.seed() ^ log_node.host.fresh_number());
        let is_settled = survey.is_settled();
        let regrid = choose(Layouts::new(&survey, &log_node.plan, &log_node.kinds, seed), is_settled)?;
        Some((ledger.name(regrid.from).to_owned(), regrid, is_settled))
    })?;
    let Some((graph, regrid, is_settled)) = chosen else { return Ok(false) };
    let (grid, need_bytes) = (regrid.policy.grid, regrid.need.claim_bytes(0));
    if is_settled && log_node.propose(Command::Regrid(Box::new(regrid))).await? == Answer::Noted {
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
