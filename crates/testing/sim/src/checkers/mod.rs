//! One checker for each promise of the contract.

mod betweenness;
mod bounded;
mod edges;
mod exclusive;
mod forward;
mod good;
mod honest;
mod labelled;
mod live;
mod repeatable;
mod saved;
mod steady;
mod timely;
mod truth;

use crate::Simulation;
use truth::Truth;

/// A promise of the contract, P1 to P10.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// An acknowledged update is never lost, and is applied exactly once, in the batch that its receipt names.
    Saved,
    /// A result reflects exactly the graph through its batch, and one batch has one result.
    Labelled,
    /// A client never sees the batch number go backward.
    Forward,
    /// A matching is valid, and within 2+ε of the maximum.
    Good,
    /// A node that is cut off refuses or goes stale, and makes nothing up.
    Honest,
    /// A result depends only on the batches, the seed and the configuration.
    Repeatable,
    /// A full cluster refuses inserts before it acknowledges them, and still takes deletes.
    Bounded,
    /// Once faults end, the cluster heals and publishes every saved update.
    Live,
    /// A granted pair is its owner's alone until the claim ends, and a claim is refused only for a true reason.
    Exclusive,
    /// Pairs change only where that gains the switch cost.
    Steady,
    /// A batch's time never falls, and is right while a majority's clocks are.
    Timely,
}

/// A promise that was not kept.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?} is broken: {evidence}")]
pub struct Broken {
    /// Which.
    pub promise: Promise,
    /// What shows it.
    pub evidence: String,
}

/// What a checker finds wrong.
type Verdict = Result<(), String>;

/// Returns the evidence, unless a condition holds.
macro_rules! require {
    ($condition:expr, $($evidence:tt)+) => {
        match $condition {
            true => {}
            false => return Err(format!($($evidence)+)),
        }
    };
}
use require;

/// Has the cluster heal, and checks every promise. Wrong answers are reported first, as they may be why it cannot.
pub(crate) fn check_all(sim: &mut Simulation) -> Result<(), Broken> {
    let of = |promise| move |evidence| Broken { promise, evidence };
    let liveness = live::check(sim).map_err(of(Promise::Live));
    let (record, plan) = (sim.record(), &*sim.machines.plan);
    saved::check_receipts(record).map_err(of(Promise::Saved))?;
    forward::check(record).map_err(of(Promise::Forward))?;
    betweenness::check_forward(record).map_err(of(Promise::Forward))?;
    edges::check_forward(record).map_err(of(Promise::Forward))?;
    honest::check(record).map_err(of(Promise::Honest))?;
    timely::check(record).map_err(of(Promise::Timely))?;
    bounded::check(record).map_err(of(Promise::Bounded))?;
    // While a request is unsettled, no one knows which graph a result should reflect. The cluster is then not live.
    if sim.clients.shared.unsettled_count == 0 {
        let truth = Truth::new(record, plan);
        saved::check_last_graph(&truth).map_err(of(Promise::Saved))?;
        labelled::check(record, &truth).map_err(of(Promise::Labelled))?;
        betweenness::check_labelled(record, &truth).map_err(of(Promise::Labelled))?;
        edges::check_labelled(record, &truth).map_err(of(Promise::Labelled))?;
        let standings = exclusive::check(record, &truth).map_err(of(Promise::Exclusive))?;
        good::check(&truth, &standings, plan).map_err(of(Promise::Good))?;
        let calm = || repeatable::check(&truth, plan, &sim.machines.layouts);
        let results = sim.machines.world.newest_format.applying_to(calm).map_err(of(Promise::Repeatable))?;
        steady::check(&truth, &results, plan.cluster()).map_err(of(Promise::Steady))?;
    }
    liveness
}
