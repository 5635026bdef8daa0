//! P8: once faults end, the cluster heals by itself, and every saved update is published, even a lone one.

use std::time::Duration;

use roundhouse_model::Update;

use super::{Verdict, require};
use crate::{Answer, Ask, Simulation, What, When};

/// Long enough for the cluster to come to rest.
const QUIET: Duration = Duration::from_secs(2);

/// Unlike the others it needs a running cluster. It leaves every request settled, and every batch read.
pub(super) fn check(sim: &mut Simulation) -> Verdict {
    heal(sim).map_err(|evidence| {
        let health = sim.clients.shared.health.as_ref().map(|(_, health)| &health.problems);
        format!("{evidence}; the last status says {health:?}")
    })
}

fn heal(sim: &mut Simulation) -> Verdict {
    let never = |what: &'static str| move |last: Answer| format!("{what}; the last answer is {last:?}");
    require!(wait(sim, |sim| sim.clients.shared.unsettled_count == 0), "a request is never saved");
    require!(wait(sim, |sim| sim.operation.is_none()), "{:?} never ends", sim.operation.as_ref().map(|it| &it.call));
    sim.try_summary_through(sim.clients.shared.saved_batch).map_err(never("a saved update is never published"))?;
    let of_routes = sim.record().receipts().filter(|&(_, request, _)| sim.record().requests[request].is_routes);
    let ask = Ask::Top(When::AtLeast(of_routes.map(|(.., receipt)| receipt.batch).max().unwrap_or(0)));
    let is_top = |answer: &Answer| matches!(answer, Answer::Top(_)).then_some(());
    sim.insist(ask, is_top).map_err(never("a saved route is never published"))?;
    sim.try_await_health().map_err(never("the cluster is never healthy"))?;

    sim.run_for(QUIET);
    let write = sim.draft(vec![Update::insert(u64::MAX, u64::MAX)]);
    let lone = sim.try_save(write).map_err(never("a lone update is never saved"))?;
    sim.try_summary_through(lone.batch).map_err(never("a lone update is never published"))?;
    let is_result = |answer: &Answer| matches!(answer, Answer::Result(..)).then_some(());
    sim.insist(Ask::Read(What::Pairs, When::Newest), is_result).map_err(never("the pairs can never be read"))?;
    require!(wait(sim, |sim| sim.clients.shared.is_audited()), "a batch can never be read");
    // Making room for the lone update may have taken another request.
    require!(wait(sim, |sim| sim.clients.shared.unsettled_count == 0), "a deletion is never saved");
    Ok(())
}

fn wait(sim: &mut Simulation, is_done: impl Fn(&Simulation) -> bool) -> bool {
    let has_time = sim.patience();
    while !is_done(sim) && has_time(sim) {
        sim.step();
    }
    is_done(sim)
}
