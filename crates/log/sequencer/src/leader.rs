//! The leader's loops: one closes batches, and one looks after checkpoints and placement from the nodes' heartbeats.
//!
//! Every log node runs them. They do nothing while it does not lead.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::{Pace, Survey, Turn};
use roundhouse_cluster_state::{Answer, ClusterState, Command, Limits};
use roundhouse_plan::Plan;
use roundhouse_protocol::{
    Bulletin, FromLeader, GetPlacement, Heartbeats, HoldLog, Holders, MayStop, Placement, PlacementNews,
};
use tokio::time::{Instant, sleep, timeout};

use crate::closes::heed_order;
use crate::growth;
use crate::log_node::{LogNode, Tenure, ask_again};

const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// The same in a leader's first second, when results may be waiting for it to move the last leader's cells.
const FIRST_LOOK_PAUSE: Duration = Duration::from_millis(20);
const FIRST_LOOKS_MS: u64 = 1_000;
/// The longest that other news than a [stir](ClusterState::last_stir) waits to be heeded for the next close.
const UNSTIRRED_PAUSE: Duration = Duration::from_millis(20);
/// Even a stir waits a millisecond for every so many graphs.
const GRAPHS_PER_TURN_MS: usize = 64;
/// The time between two rounds of moves that can wait. Every node is told of each.
const UPKEEP_PAUSE_MS: u64 = 500;
/// For this long after an insert needed a checkpoint, jobs get one. It spans the pause of a measure that skips batches.
const WANTS_ROOM_MS: u64 = 2_000;

pub(crate) fn start(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve(ask_again, move |call| std::future::ready(hear(&server, call)));
    let server = log_node.clone();
    log_node
        .serve(ask_again, move |Holders(held)| std::future::ready(server.lead(|_, tenure| tenure.roll.holders(held))));
    let server = log_node.clone();
    log_node.serve(ask_again, move |GetPlacement| {
        let server = server.clone();
        async move {
            server.confirm().await?;
            server.lead(|cluster_state, _| cluster_state.placement().clone())
        }
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| std::future::ready(hold_log(&server, call)));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| std::future::ready(may_stop(&server, call)));
    tokio::spawn(close_batches(log_node.clone()));
    tokio::spawn(do_chores(log_node.clone()));
}

fn hear(log_node: &LogNode, call: Heartbeats) -> FromLeader<Bulletin> {
    log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        tenure.roll.hear_heartbeat_group(cluster_state, call, now_ms)
    })
}

fn may_stop(log_node: &LogNode, call: MayStop) -> FromLeader<bool> {
    log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        tenure.roll.note_stopping(&call, now_ms);
        Survey::new(cluster_state, &tenure.roll, now_ms).may_stop(call.node)
    })
}

fn hold_log(log_node: &LogNode, HoldLog(measures): HoldLog) -> FromLeader<()> {
    log_node.lead(|cluster_state, tenure| {
        let (until_ms, holds) = (tenure.now_ms() + HoldLog::TERM.as_millis() as u64, &mut tenure.roll.log_holds);
        holds.extend(measures.into_iter().map(|measure| (measure, until_ms)));
        holds.retain(|&measure, _| cluster_state.has(measure));
    })
}

async fn close_batches(log_node: Arc<LogNode>) {
    let (mut news, has_own_cores) = (log_node.news(), log_node.plan.cluster().has_computer_for_each_node());
    loop {
        let (wall_ms, stir) = (log_node.wall_ms(), log_node.read(ClusterState::last_stir));
        let turn = log_node.lead(|cluster_state, tenure| {
            let now_ms = tenure.now_ms();
            let wants_room = tenure.wanted_room_ms.is_some_and(|at_ms| now_ms < at_ms + WANTS_ROOM_MS);
            let (pause_ms, wants_slack) = (log_node.plan.cluster().batch_pause_ms, tenure.roll.wants_slack());
            let has_held_writes = tenure.held_write_ms.is_some_and(|at_ms| now_ms < at_ms + WANTS_ROOM_MS);
            let is_asked = tenure.asked_batch == Some(cluster_state.open_batch());
            let turn = Pace {
                wants_room,
                has_held_writes,
                pause_ms,
                polish_pause_ms: log_node.plan.cluster().polish_pause_ms,
                polishes_at_once: log_node.plan.cluster().polish_at_once,
                has_own_cores,
                wants_slack,
                is_asked,
                roll: Some(&tenure.roll),
                wall_ms,
            }
            .turn(cluster_state, now_ms);
            let turn = match turn {
                Turn::Close(closing) if tenure.growth.puts_off(cluster_state, &closing) => Turn::Rest,
                Turn::Close(closing) => Turn::Close(heed_order(tenure, closing)),
                turn => turn,
            };
            (turn, now_ms)
        });
        let pause = match turn {
            Ok((Turn::Close(closing), _)) => {
                crate::growth::heed_floods(&log_node);
                let began = Instant::now();
                match log_node.propose(Command::Close(closing)).await {
                    Ok(Answer::Closed(Ok(batch))) => {
                        tracing::debug!(target: "stopwatch", %batch, us = began.elapsed().as_micros(), "closed");
                    }
                    _ => sleep(LOOK_PAUSE).await,
                }
                continue;
            }
            Ok((Turn::WaitUntil(at_ms), now_ms)) => Duration::from_millis(at_ms - now_ms),
            Ok((Turn::Rest, _)) | Err(_) => Duration::from_millis(WANTS_ROOM_MS / 4),
        };
        // The turn looks at all graphs, so it is not worked out again for each entry of a busy one.
        let stirred = async {
            let (now, mut until) = (Instant::now(), Instant::now() + pause);
            let least_ms = log_node.read(|it| it.placement().measures.len() / GRAPHS_PER_TURN_MS) as u64;
            if least_ms > 0 {
                sleep(pause.min(Duration::from_millis(least_ms))).await;
            }
            while news.wait(until).await && log_node.read(ClusterState::last_stir) == stir {
                until = until.min(now + UNSTIRRED_PAUSE);
            }
        };
        tokio::select! {
            biased;
            () = stirred => {}
            () = log_node.close_asked.notified() => {}
        }
    }
}

async fn do_chores(log_node: Arc<LogNode>) {
    let (mut upkept_ms, mut learned, mut status) = (0, (0, false), log_node.status.clone());
    let mut has_dropped_files = false;
    loop {
        // A follower too must know where a new voter is, even if no leader is there to tell it.
        let is_recovered = status.borrow().is_recovered;
        log_node.read(|cluster_state| {
            let placement = cluster_state.placement();
            if cluster_state.is_founded() && (placement.members_version, is_recovered) != learned {
                learned = (placement.members_version, is_recovered);
                // Addresses in the configuration win over those in the log. An operator may have edited them, and a
                // cluster state that has not recovered may be another cluster's.
                let nodes = placement.nodes.iter().filter(|node| log_node.plan.entry(node.id).is_none());
                nodes.for_each(|node| log_node.host.net().learn(node.id, &node.address));
            }
        });
        log_node.note_time();
        log_node.begin_generation().await;
        let chore = log_node.lead(|cluster_state, tenure| {
            log_node.archives.report_to(cluster_state, tenure);
            let upgrade = log_node.missed_upgrade(cluster_state);
            let chore = upgrade.or_else(|| next_chore(cluster_state, tenure, &log_node.plan, &mut upkept_ms));
            if tenure.roll.disks.wants_checkpoints() {
                log_node.close_asked.notify_one();
            }
            chore
        });
        if let Ok(Some(command)) = chore {
            // Many graphs make more checkpoints than there are looks, and the log is cut only once all are stable.
            let may_be_one_of_many = matches!(
                command,
                Command::Stabilize(..) | Command::WindDown(_) | Command::Purge(_) | Command::EndFarewell(_)
            );
            let drops_files = may_be_one_of_many || matches!(command, Command::StabilizeEach(_));
            let before = drops_files.then(|| log_node.read(|it| it.placement().clone()));
            if !has_dropped_files {
                hold_news(&log_node, before.clone());
            }
            if carry_out(&log_node, command).await && drops_files {
                has_dropped_files = true;
                // This entry has proved all before it.
                hold_news(&log_node, before);
                if may_be_one_of_many {
                    continue;
                }
            }
        }
        // A node that restarts without a leader serves stale reads from the entries that a later one proves committed.
        // Without this tick it could miss the last `Stabilize`, and name a checkpoint that the workers have deleted.
        // So they hear of that entry only once the tick is committed.
        if std::mem::take(&mut has_dropped_files) {
            carry_out(&log_node, Command::Tick).await;
        }
        hold_news(&log_node, None);
        let is_new = log_node.lead(|_, tenure| tenure.age_ms() < FIRST_LOOKS_MS) == Ok(true);
        // A tenure begins with the first look at it, so that should come at once.
        let _ = timeout(if is_new { FIRST_LOOK_PAUSE } else { LOOK_PAUSE }, status.changed()).await;
    }
}

/// Has heartbeats answered with the placement that is `proved`, or again with the newest.
fn hold_news(log_node: &LogNode, proved: Option<Arc<Placement>>) {
    let _or_it_answers_none = log_node.lead(|_, tenure| tenure.roll.proved_placement = proved);
}

/// Commits `command`, and says whether it could.
async fn carry_out(log_node: &LogNode, command: Command) -> bool {
    let mut concerned = BTreeSet::new();
    match &command {
        Command::Place(moves) => {
            tracing::info!(?moves, "moving work");
            let _or_the_proposal_fails = log_node.lead(|cluster_state, tenure| {
                let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
                concerned.extend(moves.iter().flat_map(|&step| survey.first_to_tell(step)));
            });
        }
        Command::SetReplicas(measures, replicas, _) => tracing::info!(?measures, replicas, "changing graphs' replicas"),
        Command::SaveExport(measure, moves) => tracing::info!(%measure, ?moves, "a move goes on by way of the disks"),
        Command::Purge(measure) => {
            let graph = log_node
                .read(|cluster_state| cluster_state.has(*measure).then(|| cluster_state.name(*measure).to_owned()));
            tracing::info!(graph, "a dropped graph is purged, as its day is over or it cannot be kept");
        }
        Command::GiveUpCheckpoint(measure, batch) => {
            tracing::warn!(%measure, %batch, "a checkpoint is given up, as the disks have no space for it")
        }
        Command::Stabilize(measure, batch) => tracing::debug!(%measure, %batch, "a checkpoint is stable"),
        _ => {}
    }
    let changes_migration = matches!(command, Command::Stabilize(measure, _) | Command::SaveExport(measure, _) if !log_node.read(|it| it.is_graph(measure)));
    // If it fails it is decided afresh, by this leader or the next.
    if log_node.propose(command).await.is_err() {
        return false;
    }
    if changes_migration {
        growth::tell_all(log_node);
    } else if !concerned.is_empty() {
        // Results may be waiting for these nodes, and their next heartbeats would fetch the placement up to 0.7 s later.
        let news = log_node.read(|cluster_state| {
            PlacementNews::of(cluster_state.placement(), cluster_state.placement().members_version)
        });
        news.iter().for_each(|news| log_node.host.tell(concerned.iter().copied(), news));
    }
    true
}

fn next_chore(cluster_state: &ClusterState, tenure: &mut Tenure, plan: &Plan, upkept_ms: &mut u64) -> Option<Command> {
    let (now_ms, cluster) = (tenure.now_ms(), plan.cluster());
    tenure.roll.review_disks(cluster_state, now_ms);
    tenure.roll.review_absences(cluster_state, now_ms);
    tracing::trace!(target: "disks", watch = ?tenure.roll.disks);
    let survey = Survey::new(cluster_state, &tenure.roll, now_ms);
    let place = |moves: Vec<_>| (!moves.is_empty()).then_some(Command::Place(moves));
    let urgent = place(survey.rescues())
        .or_else(|| survey.chore(Limits::of(cluster)))
        .or_else(|| cluster_state.spare_room_change(cluster.keeps_spare_room()));
    // A node that is told to stop may be killed soon. But a round takes longer the more members there are.
    let hurried_ms = UPKEEP_PAUSE_MS.min(cluster_state.placement().nodes.len() as u64);
    let pause_ms = if tenure.roll.has_stopping_node(now_ms) { hurried_ms } else { UPKEEP_PAUSE_MS };
    if urgent.is_some() || upkept_ms.abs_diff(now_ms) < pause_ms {
        return urgent;
    }
    *upkept_ms = now_ms;
    tenure.roll.review_stragglers(cluster_state, now_ms);
    tenure.roll.review_demands(cluster_state, now_ms);
    tenure.roll.review_repacking(cluster_state, now_ms);
    let replicas = tenure.roll.review_replicas(cluster_state, plan, now_ms);
    replicas.or_else(|| place(Survey::new(cluster_state, &tenure.roll, now_ms).upkeep()))
}
