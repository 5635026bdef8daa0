//! Giving graphs new layouts, and nodes new memory caps.
//!
//! One loop does all of it, as a choice can take as long as the cells take to count. Requests only leave it their wishes.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::{Hindrance, Layouts, Prospect, Reason, Refused, Survey};
use roundhouse_cluster_state::{Answer, BeforeClose, ClusterState, Command, MigrationPlan, Resized};
use roundhouse_model::{LayoutId, mix};
use roundhouse_protocol::{AdminError, FromLeader, NodeEntry, PlacementNews, Progress};
use roundhouse_rounds::Method;
use tokio::time::{Instant, timeout};

use crate::log_node::{LogNode, Tenure};
use crate::volatile::Resizing;
use crate::{counts, move_space, repacking};

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// How long a refused insert waits to learn whether its graph will move.
const VERDICT_WAIT: Duration = Duration::from_millis(500);
/// Whoever changes memory asks again within this long, until it is done.
const RESIZING_MS: u64 = 2_000;
/// A new leader has not heard of all the workers for this long.
const NEW_LEADER_MS: u64 = 1_000;

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let log_node = log_node.clone();
    tokio::spawn(async move {
        loop {
            let _or_paused = timeout(LOOK_PAUSE, log_node.move_asked.notified()).await;
            let _or_next_time = look(&log_node).await;
            let _or_deposed = log_node.lead(|_, tenure| (tenure.growth.held, tenure.growth.splitting) = (None, None));
            log_node.looked.send_replace(());
        }
    });
}

/// Looks at once if a graph is flooded and might be split, as every moment adds to what must then be moved.
pub(crate) fn heed_floods(log_node: &LogNode) {
    let split_count = log_node.plan.split_grid().map_or(0, |grid| grid.cell_count());
    let is_due = |cluster_state: &ClusterState| {
        let cell_count = |id| cluster_state.placement().measures[&id].graph.layout.setup.grid.cell_count();
        cluster_state.flooded_graphs().any(|id| cell_count(id) < split_count)
    };
    if log_node.read(is_due) {
        log_node.move_asked.notify_one();
    }
}

/// Has second replicas make way for something that lacks room, on the nodes or in one graph's `quota`. Says whether any will.
pub(crate) fn sheds_replicas(log_node: &LogNode, quota: Option<LayoutId>) -> FromLeader<bool> {
    log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        tenure.roll.asks_replicas_for_room(cluster_state, &log_node.plan, quota, now_ms)
    })
}

/// Whether a graph that has no room for an insert may be about to get more.
pub(crate) async fn makes_room(log_node: &LogNode, refused: Refused) -> FromLeader<bool> {
    let measure = refused.measure;
    if sheds_replicas(log_node, refused.is_by_quota.then_some(measure))? {
        return Ok(true);
    }
    // A neighbour's move is a reason for 429 only while nothing hinders it. A busy neighbour may never be counted, and
    // this graph would then never get its 507.
    let is_hopeful = |prospect: &Prospect, hindrance| match hindrance {
        Some(Hindrance::NotYet) => prospect.from == measure || prospect.reason == Reason::Full,
        other => other.is_none(),
    };
    let outlook = |cluster_state: &ClusterState, tenure: &mut Tenure| {
        let is_moving = cluster_state.is_moving() || tenure.roll.is_repacking(tenure.now_ms());
        let may_get_room = !refused.is_by_quota && (tenure.age_ms() < NEW_LEADER_MS || is_moving);
        if may_get_room || !(cluster_state.is_graph(measure) || measure == cluster_state.placement().next_measure) {
            return Some(true);
        }
        let prospects = prospects(log_node, cluster_state, tenure, Some(refused));
        (!prospects.iter().any(|(prospect, hindrance)| is_hopeful(prospect, *hindrance))).then_some(false)
    };
    if let Some(is_sure) = log_node.lead(outlook)? {
        return Ok(is_sure);
    }
    let mut looked = log_node.looked.subscribe();
    log_node.lead(|_, tenure| tenure.growth.refused.insert(refused))?;
    log_node.move_asked.notify_one();
    let _or_still_counting = timeout(VERDICT_WAIT, looked.changed()).await;
    Ok(log_node.lead(outlook)?.unwrap_or(true))
}

/// Whether some graph may yet move to a layout that lets a drain end.
pub(crate) fn may_make_way(log_node: &LogNode) -> FromLeader<bool> {
    log_node.lead(|cluster_state, tenure| {
        prospects(log_node, cluster_state, tenure, None).iter().any(|(prospect, hindrance)| match hindrance {
            Some(Hindrance::NotYet) => prospect.reason == Reason::Oversized,
            other => other.is_none(),
        })
    })
}

/// Does what is due before the open manual batch is closed, and says whether all of it was done by the `deadline`.
pub(crate) async fn prepare_close(log_node: &LogNode, deadline: Instant) -> FromLeader<bool> {
    let next = |cluster_state: &ClusterState, tenure: &mut Tenure| {
        cluster_state.before_close().find(|step| {
            let &BeforeClose::Move(id) = step else { return true };
            let mut prospects = prospects(log_node, cluster_state, tenure, None).into_iter();
            prospects.any(|(it, hindrance)| it.from == id && hindrance.is_none_or(|it| it == Hindrance::NotYet))
        })
    };
    while let Some(step) = log_node.lead(next)? {
        match step {
            _ if Instant::now() >= deadline => return Ok(false),
            BeforeClose::Weigh(id) => drop(log_node.propose(Command::Weigh(id)).await?),
            BeforeClose::Move(_) => log_node.move_asked.notify_one(),
            BeforeClose::Cells => {}
        }
        let has_changed = |cluster_state: &ClusterState, _: &mut _| cluster_state.before_close().all(|it| it != step);
        log_node.lead_until(deadline.min(Instant::now() + LOOK_PAUSE), has_changed).await?;
    }
    Ok(true)
}

/// The layouts to try, each with what has lately hindered it.
fn prospects(
    log_node: &LogNode,
    cluster_state: &ClusterState,
    tenure: &Tenure,
    refused: Option<Refused>,
) -> Vec<(Prospect, Option<Hindrance>)> {
    let now_ms = tenure.now_ms();
    let prospects =
        layouts(log_node, cluster_state, &Survey::new(cluster_state, &tenure.roll, now_ms)).prospects(refused);
    prospects.into_iter().map(|it| (it.clone(), tenure.growth.setbacks.of(&it, now_ms))).collect()
}

fn layouts<'a>(log_node: &'a LogNode, cluster_state: &ClusterState, survey: &'a Survey<'a>) -> Layouts<'a> {
    Layouts::new(survey, &log_node.plan, &log_node.kinds, mix(cluster_state.seed() ^ log_node.host.fresh_number()))
}

/// Begins the next change of layout, if one is due and possible.
async fn look(log_node: &LogNode) -> FromLeader<()> {
    let (is_settled, resized, refused) = log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        tenure.growth.resizing.take_if(|it| it.asked_ms + RESIZING_MS < now_ms);
        let resized = tenure.growth.resizing.as_ref().map(|it| it.nodes.clone());
        (
            Survey::new(cluster_state, &tenure.roll, now_ms).is_settled(),
            resized,
            std::mem::take(&mut tenure.growth.refused),
        )
    })?;
    let regardless = log_node.lead(|cluster_state, tenure| {
        let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
        let layouts = || layouts(log_node, cluster_state, &survey);
        // Under manual batches, a fault must not decide which grid a graph gets.
        let outgrown = |step| if let BeforeClose::Move(id) = step { layouts().before_close(id) } else { None };
        let all = match log_node.plan.cluster().manual_batches {
            true => Vec::from_iter(cluster_state.before_close().filter_map(outgrown)),
            false if is_settled => Vec::new(),
            false => refused.iter().filter_map(|it| layouts().yielding_in_place(it.measure)).collect(),
        };
        let is_open =
            |it: &Prospect| tenure.growth.setbacks.of(it, tenure.now_ms()).is_none_or(|it| it == Hindrance::NotYet);
        Vec::from_iter(all.into_iter().filter(|it| survey.is_still() && is_open(it)))
    })?;
    if !is_settled || !regardless.is_empty() {
        return try_each(log_node, regardless.into_iter()).await.map(drop);
    }
    if let Some(nodes) = &resized {
        fit(log_node, nodes).await?;
    }
    // While memory is being lowered, a graph that has been given fewer cells must not spread again unless it is full.
    for refused in refused.into_iter().map(Some).chain(resized.is_none().then_some(None)) {
        let mut due = log_node.lead(|cluster_state, tenure| prospects(log_node, cluster_state, tenure, refused))?;
        let refused = refused.map(|it| it.measure);
        // After a count that came too early the cells usually get a rest. Those of a full graph get none, as its
        // writers are waiting.
        due.retain(|(it, hindrance)| {
            hindrance.is_none()
                || (*hindrance == Some(Hindrance::NotYet) && (Some(it.from) == refused || it.reason == Reason::Full))
        });
        // A busy graph is split at once. If it were spread first, it would have to move twice.
        due.sort_by_key(|(it, _)| (Some(it.from) != refused, it.reason != Reason::Busy));
        if try_each(log_node, due.into_iter().map(|(prospect, _)| prospect)).await? {
            return Ok(());
        }
    }
    repacking::wins_spare_room_back(log_node).await.map(drop)
}

/// Moves a graph to the first of `prospects` that it fits and that can be placed. Says whether there was one.
async fn try_each(log_node: &LogNode, prospects: impl Iterator<Item = Prospect>) -> FromLeader<bool> {
    let (mut put_off, mut reason, mut began) = (None, None, Instant::now());
    for prospect in prospects {
        // A layout that is put off rests as long as the better one, or it would be the first to be tried again.
        if reason.replace(prospect.reason) != Some(prospect.reason) || put_off != Some(prospect.from) {
            began = Instant::now();
        }
        log_node
            .lead(|_, tenure| tenure.growth.splitting = (prospect.reason == Reason::Busy).then_some(prospect.from))?;
        // A graph does not settle for a lesser layout while a better one is in doubt.
        let counted = match put_off == Some(prospect.from) {
            true => Err(Hindrance::NotYet),
            false => counts::weigh(log_node, &prospect).await?,
        };
        let hindrance = match counted {
            Ok(candidate) => match aside(log_node, move |survey| survey.place_candidate(candidate)).await? {
                Some(migration_plan) => match begin(log_node, migration_plan).await? {
                    Ok(()) => return Ok(true),
                    Err(hindrance) => hindrance,
                },
                None => Hindrance::NoNodes,
            },
            Err(hindrance) => hindrance,
        };
        put_off = (hindrance == Hindrance::NotYet).then_some(prospect.from);
        log_node.lead(|cluster_state, tenure| {
            let times_ms = [began.elapsed().as_millis() as u64, tenure.now_ms()];
            tenure.growth.held = None;
            tenure.growth.setbacks.note(&prospect, hindrance, cluster_state, times_ms);
        })?;
    }
    Ok(false)
}

/// Gives `nodes` the memory that their entries name if it can, or has graphs moved for that. It is asked until it has.
pub(crate) async fn resize(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<Result<Progress, AdminError>> {
    let resized = resized(log_node, nodes);
    if !log_node.read(|cluster_state| cluster_state.can_resize(&resized)) && sheds_replicas(log_node, None)? {
        return Ok(Ok(Progress::Moving(1)));
    }
    let (can_resize, is_refused) = log_node.lead(|cluster_state, tenure| {
        let asked_ms = tenure.now_ms();
        let earlier = tenure.growth.resizing.take().filter(|it| it.nodes == nodes);
        let (moves, is_refused) = earlier.map(|it| (it.moves, it.is_refused)).unwrap_or_default();
        // Once the operator has been told that the graphs do not fit, no graph may move for this change.
        tenure.growth.resizing = (!is_refused).then(|| Resizing { nodes: nodes.to_vec(), asked_ms, moves, is_refused });
        let can_resize = cluster_state.can_resize(&resized);
        if let [node] = nodes
            && !can_resize
        {
            tenure.growth.too_small.insert(node.id, asked_ms);
        }
        (can_resize, is_refused)
    })?;
    if can_resize {
        let is_done = log_node.propose(Command::Resize(resized)).await? == Answer::Noted;
        return Ok(Ok(if is_done { Progress::Done } else { Progress::Moving(1) }));
    }
    Ok(if is_refused { Err(AdminError::TooLittleMemory) } else { Ok(Progress::Moving(1)) })
}

/// The nodes that wait for a change of memory which the graphs do not allow, in words for an operator.
pub(crate) fn too_small(tenure: &Tenure) -> Option<String> {
    let asking = tenure.growth.too_small.iter().filter(|&(_, asked_ms)| tenure.now_ms() < asked_ms + RESIZING_MS);
    let nodes = Vec::from_iter(asking.map(|(node, _)| node.0));
    (!nodes.is_empty()).then(|| {
        format!(
            "nodes {nodes:?} have less memory than their cells need, and run none until others have taken them: start \
             them with their former memory, and then delete edges, drop a graph or add nodes"
        )
    })
}

fn resized(log_node: &LogNode, nodes: &[NodeEntry]) -> Vec<Resized> {
    // A standby that has had a vote still has its copy of the log.
    let budget = |node: &NodeEntry| match log_node.read(|cluster_state| cluster_state.has_room_for_log(node.id)) {
        true => log_node.plan.budget_with_log(node),
        false => log_node.plan.budget_for(node),
    };
    nodes.iter().map(|node| (node.id, node.memory_bytes, budget(node))).collect()
}

/// Makes the next of the moves after which the graphs fit the memory of `nodes`, or finds that there are none.
async fn fit(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<()> {
    let edit = |change: &mut dyn FnMut(&mut Resizing)| {
        log_node.lead(|_, tenure| tenure.growth.resizing.iter_mut().filter(|it| it.nodes == nodes).for_each(change))
    };
    let (mut moves, mut is_refused) = Default::default();
    edit(&mut |resizing| (moves, is_refused) = (std::mem::take(&mut resizing.moves), resizing.is_refused))?;
    let resized = resized(log_node, nodes);
    if is_refused || log_node.lead(|cluster_state, _| cluster_state.can_resize(&resized))? {
        return Ok(());
    }
    if moves.is_empty() {
        match plan_to_fit(log_node, nodes).await? {
            Ok(planned) => moves = planned.into(),
            Err(hindrance) => return edit(&mut |resizing| resizing.is_refused = hindrance != Hindrance::NotYet),
        }
    }
    // If one is declined, the rest is planned anew.
    let Some(migration_plan) = moves.pop_front() else { return Ok(()) };
    match begin(log_node, migration_plan).await? {
        Ok(()) => edit(&mut |resizing| resizing.moves = std::mem::take(&mut moves)),
        Err(hindrance) => edit(&mut |resizing| resizing.is_refused = hindrance != Hindrance::NotYet),
    }
}

async fn plan_to_fit(log_node: &LogNode, nodes: &[NodeEntry]) -> FromLeader<Result<Vec<MigrationPlan>, Hindrance>> {
    let graphs = log_node.lead(|cluster_state, tenure| {
        layouts(log_node, cluster_state, &Survey::new(cluster_state, &tenure.roll, tenure.now_ms()))
            .prospects_to_fit(nodes)
    })?;
    let mut options = Vec::new();
    for prospects in graphs {
        let mut fitting = Vec::new();
        for prospect in &prospects {
            match counts::weigh(log_node, prospect).await? {
                Ok(candidate) => fitting.push(candidate),
                Err(Hindrance::NotYet) => return Ok(Err(Hindrance::NotYet)),
                Err(Hindrance::TooLarge | Hindrance::NoNodes) => break,
            }
        }
        options.push(fitting);
    }
    let resized = resized(log_node, nodes);
    Ok(aside(log_node, move |survey| survey.moves_to_fit(&resized, &options)).await?.ok_or(Hindrance::TooLarge))
}

/// Plans by a copy of the cluster state, as placing the cells of a thousand nodes takes longer than a leader may be silent.
pub(crate) async fn aside<T: Send + 'static>(
    log_node: &LogNode,
    plan: impl FnOnce(&Survey) -> T + Send + 'static,
) -> FromLeader<T> {
    let (cluster_state, roll, now_ms) = log_node
        .lead(|cluster_state, tenure| (cluster_state.without_producers(), tenure.roll.clone(), tenure.now_ms()))?;
    Ok(log_node.host.blocking(move || plan(&Survey::new(&cluster_state, &roll, now_ms))).await)
}

/// Commits the entry that begins a move, unless that is no longer possible or the disks cannot take it.
async fn begin(log_node: &LogNode, migration_plan: MigrationPlan) -> FromLeader<Result<(), Hindrance>> {
    let export_bytes = match move_space::weigh(log_node, &migration_plan).await? {
        Ok(export_bytes) => export_bytes,
        Err(hindrance) => return Ok(Err(hindrance)),
    };
    let (from, grid, need_bytes) =
        (migration_plan.from, migration_plan.policy.grid, migration_plan.need.reservation_bytes(0));
    // Nodes may have come or gone while the cells counted.
    let graph = log_node.lead(|cluster_state, tenure| {
        let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
        let was_exact = cluster_state.placement().measures.get(&from)?.graph.layout.method == Method::Exact;
        let ignores_faults = was_exact && (grid.cell_count() == 1 || log_node.plan.cluster().manual_batches);
        let may_begin = survey.is_settled() || (ignores_faults && survey.is_still());
        (may_begin && cluster_state.has(from)).then(|| cluster_state.name(from).to_owned())
    })?;
    let Some(graph) = graph else { return Ok(Err(Hindrance::NotYet)) };
    let has_begun = log_node.propose(Command::MigrationPlan(Box::new(migration_plan.clone()))).await? == Answer::Noted;
    if has_begun {
        let waits_for_room =
            log_node.read(|cluster_state| cluster_state.placement().migrations.iter().any(|it| it.saved_as.is_some()));
        tracing::info!(graph, grid.rows, grid.columns, need_bytes, waits_for_room, "moving a graph to another grid");
        tell_all(log_node);
        log_node.lead(|cluster_state, tenure| {
            let now_ms = tenure.now_ms();
            tenure.roll.note_move(cluster_state, &migration_plan, &export_bytes, now_ms);
        })?;
    }
    Ok(if has_begun { Ok(()) } else { Err(Hindrance::NotYet) })
}

/// Sends every node the placement. Results wait for the workers to act on it, and a heartbeat would fetch it up to 0.7 s later.
pub(crate) fn tell_all(log_node: &LogNode) {
    let placement = log_node.read(|cluster_state| cluster_state.placement().clone());
    log_node.host.tell(placement.nodes.iter().map(|node| node.id), &PlacementNews::Whole(placement.clone()));
}
