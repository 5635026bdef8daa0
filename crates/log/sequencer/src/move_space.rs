//! Finding out whether the disks can take a move, before it begins.

use futures::stream::{self, StreamExt};
use roundhouse_cluster_state::MigrationPlan;
use roundhouse_cluster_state::leader::{Hindrance, Survey};
use roundhouse_model::CellId;
use roundhouse_protocol::{CountFor, FromLeader, Holding, MeasureExport};

use crate::counts::{CALLS_MAX, count_timeout, while_cells_live};
use crate::log_node::LogNode;
use crate::reclaim::first_answer;

/// How long a cell waits for the job that is under way.
const JOB_WAIT_MS: u32 = 10_000;

/// What each old cell would export for `plan`, if the disks can take that.
///
/// To measure it holds a cell up for as long as the export does. So the cells are asked only if the disks cannot spare the most that it can be.
pub(crate) async fn weigh(log_node: &LogNode, plan: &MigrationPlan) -> FromLeader<Result<Vec<u64>, Hindrance>> {
    let can_measure = log_node.host.format() >= MeasureExport::FORMAT;
    let fitting = |measured: Option<Vec<u64>>| {
        let is_final = measured.is_some() || !can_measure;
        log_node.lead(|cluster_state, tenure| {
            let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
            cluster_state.is_graph(plan.from).then_some(()).ok_or(Hindrance::NoNodes)?;
            let export_bytes = measured.unwrap_or_else(|| survey.export_bytes_max(plan.from));
            let is_final = is_final || survey.can_spare_disks_for(plan, &export_bytes);
            let hindrance = survey.disks_hinder_move(plan, &export_bytes).or((!is_final).then_some(Hindrance::NotYet));
            hindrance.map_or(Ok(export_bytes), Err)
        })
    };
    let mut found = fitting(None)?;
    if found.is_err() && can_measure {
        let Some(measured) = measure(log_node, plan).await else { return Ok(Err(Hindrance::NotYet)) };
        found = fitting(Some(measured))?;
    }
    if found != Err(Hindrance::NoNodes) {
        return Ok(found);
    }
    log_node.lead(|cluster_state, tenure| {
        let graph = cluster_state.has(plan.from).then(|| cluster_state.name(plan.from));
        tracing::warn!(graph, "a graph stays on its grid, as the disks have no space for its move");
        let now_ms = tenure.now_ms();
        tenure.roll.disks.press(now_ms);
        Err(Hindrance::NoNodes)
    })
}

async fn measure(log_node: &LogNode, plan: &MigrationPlan) -> Option<Vec<u64>> {
    let (replica_nodes, batch, cell_bytes) = log_node.read(|cluster_state| {
        let part = cluster_state.placement().measures.get(&plan.from)?;
        Some((part.replica_nodes.clone(), cluster_state.newest(plan.from), part.graph.layout.setup.cell_bytes_max))
    })?;
    let ask = |(cell, nodes)| {
        let after = Holding { measure: plan.from, cell: CellId(cell), batch };
        let call = CountFor { after, layout: plan.layout, wait_ms: JOB_WAIT_MS };
        first_answer(log_node, nodes, MeasureExport(call), count_timeout(call, cell_bytes))
    };
    let answers = stream::iter((0..).zip(replica_nodes)).map(ask).buffered(CALLS_MAX).collect::<Vec<_>>();
    while_cells_live(log_node, plan.from, answers).await?.into_iter().collect()
}
