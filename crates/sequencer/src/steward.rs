//! The leader's loops: one closes batches, and one looks after checkpoints and placement from the nodes' pulses.
//!
//! Every log node runs them. They do nothing while it does not lead.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_ledger::leader::{Pace, Survey, Turn};
use roundhouse_ledger::{Answer, Command, Ledger, Limits, Move, Task};
use roundhouse_protocol::{BoardNews, Bulletin, FromLeader, Heartbeats, Holders};
use tokio::time::{Instant, sleep, timeout};

use crate::office::{Office, Tenure, ask_again};

const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// The same in a leader's first second, when results may be waiting for it to move the last leader's cells.
const FIRST_LOOK_PAUSE: Duration = Duration::from_millis(20);
const FIRST_LOOKS_MS: u64 = 1_000;
/// The time between two rounds of moves that can wait. Every node is told of each.
const UPKEEP_PAUSE_MS: u64 = 500;
/// For this long after an insert needed a checkpoint, jobs get one. It spans the pause of a measure that skips batches.
const WANTS_ROOM_MS: u64 = 2_000;

pub(crate) fn start(office: &Arc<Office>) {
    let server = office.clone();
    office.serve(ask_again, move |call| std::future::ready(hear(&server, call)));
    let server = office.clone();
    office
        .serve(ask_again, move |Holders(held)| std::future::ready(server.lead(|_, tenure| tenure.roll.holders(held))));
    tokio::spawn(close_batches(office.clone()));
    tokio::spawn(keep_house(office.clone()));
}

fn hear(office: &Office, call: Heartbeats) -> FromLeader<Bulletin> {
    office.lead(|ledger, tenure| {
        let now_ms = tenure.now_ms();
        tenure.roll.hear_squad(ledger, call, now_ms)
    })
}

async fn close_batches(office: Arc<Office>) {
    let mut news = office.news();
    loop {
        let turn = office.lead(|ledger, tenure| {
            let now_ms = tenure.now_ms();
            let wants_room = tenure.wanted_room_ms.is_some_and(|at_ms| now_ms < at_ms + WANTS_ROOM_MS);
            let (pause_ms, wants_slack) = (office.plan.cluster().batch_pause_ms, tenure.stragglers.want_slack(now_ms));
            (Pace { wants_room, pause_ms, wants_slack }.turn(ledger, now_ms), now_ms)
        });
        let pause = match turn {
            Ok((Turn::Close(closing), _)) => {
                if !matches!(office.propose(Command::Close(closing)).await, Ok(Answer::Closed(Ok(_)))) {
                    sleep(LOOK_PAUSE).await;
                }
                continue;
            }
            Ok((Turn::WaitUntil(at_ms), now_ms)) => Duration::from_millis(at_ms - now_ms),
            Ok((Turn::Rest, _)) | Err(_) => Duration::from_millis(WANTS_ROOM_MS / 4),
        };
        news.wait(Instant::now() + pause).await;
    }
}

async fn keep_house(office: Arc<Office>) {
    let limits = Limits::of(office.plan.cluster());
    let (mut upkept_ms, mut learned_version, mut status) = (0, 0, office.status.clone());
    loop {
        // A follower too must know where a new voter is, even if no leader is there to tell it.
        office.read(|ledger| {
            if ledger.board().members_version != learned_version {
                learned_version = ledger.board().members_version;
                ledger.board().nodes.iter().for_each(|node| office.host.net().learn(node.id, &node.address));
            }
        });
        office.begin_generation().await;
        if let Ok(Some(command)) = office.lead(|ledger, tenure| next_chore(ledger, tenure, limits, &mut upkept_ms)) {
            carry_out(&office, command).await;
        }
        let is_new = office.lead(|_, tenure| tenure.age_ms() < FIRST_LOOKS_MS) == Ok(true);
        // A tenure begins with the first look at it, so that should come at once.
        let _ = timeout(if is_new { FIRST_LOOK_PAUSE } else { LOOK_PAUSE }, status.changed()).await;
    }
}

async fn carry_out(office: &Office, command: Command) {
    let mut starters = BTreeSet::new();
    match &command {
        Command::Place(moves) => {
            tracing::info!(?moves, "moving work");
            starters.extend(moves.iter().filter_map(|step| match step {
                Move::Give(node, duty) if duty.task != Task::Keep => Some(*node),
                _ => None,
            }));
        }
        Command::Stabilize(measure, batch) => tracing::debug!(%measure, %batch, "a checkpoint is stable"),
        _ => {}
    }
    // If it fails it is decided afresh, by this leader or the next.
    if office.propose(command).await.is_ok() && !starters.is_empty() {
        // Results may be waiting for these nodes, and their next pulses would fetch the board up to 0.7 s later.
        let news = office.read(|ledger| BoardNews::of(ledger.board(), ledger.board().members_version));
        news.iter().for_each(|news| office.host.tell(starters.iter().copied(), news));
    }
}

fn next_chore(ledger: &Ledger, tenure: &mut Tenure, limits: Limits, upkept_ms: &mut u64) -> Option<Command> {
    let now_ms = tenure.now_ms();
    let survey = Survey::new(ledger, &tenure.roll, now_ms);
    let place = |moves: Vec<_>| (!moves.is_empty()).then_some(Command::Place(moves));
    place(survey.rescues()).or_else(|| survey.chore(limits)).or_else(|| {
        (upkept_ms.abs_diff(now_ms) >= UPKEEP_PAUSE_MS).then(|| *upkept_ms = now_ms)?;
        tenure.stragglers.note(survey.behind(), now_ms);
        place(survey.upkeep())
    })
}
