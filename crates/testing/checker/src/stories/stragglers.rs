//! Requests that lie at a paused or cut-off gateway, on connections that stay open, while their clients move on.
//!
//! Each race leaves a request there that would undo what is then done through the other gateways. When the fault ends it must
//! do nothing, which the judge sees from its status and from the graph.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::Stage;
use super::markets::{delete, insert};
use crate::clients::{Caller, Gateway, Straggler};
use crate::nemesis::{can_cut, perform_around};
use crate::record::{Call, Direction, Named, Step};
use crate::reference::{Claim, Kind, Line};

const BOOKING: Claim = Claim { left: 1, right: 1, owner: 7 };
/// Long enough for a request to reach its gateway's socket.
const ON_ITS_WAY: Duration = Duration::from_millis(200);
/// Long enough for what a gateway had passed on during a cut to be sent again.
const AFTERMATH: Duration = Duration::from_secs(1);

type Race = fn(&mut Scene) -> Result<()>;
const RACES: [Race; 8] =
    [late_drop, late_creation, late_import, late_claim, late_release, abandoned, for_a_namesake, renamed];

/// Every race at every gateway, in random order, and all that again until the time is up.
pub fn stragglers(stage: &mut Stage) -> Result<()> {
    let (began, mut generation) = (Instant::now(), 0);
    while began.elapsed().as_secs() < stage.load.seconds {
        let at_each = |race| stage.cluster.gateways().into_iter().map(move |gateway| (race, gateway));
        let mut turns = Vec::from_iter(RACES.into_iter().flat_map(at_each));
        stage.rng.shuffle(&mut turns);
        for (race, gateway) in turns {
            generation += 2;
            let mut caller = Caller::impatient(stage.session, &mut stage.rng);
            let graph = open_market(&mut caller, generation)?;
            let mut scene = Scene { stage, gateway, caller, graph };
            race(&mut scene)?;
            scene.caller.read_newest(&scene.graph)?;
            scene.caller.administer(&scene.graph, &Call::Drop).context("no drop")?;
        }
    }
    Ok(())
}

struct Scene<'a, 'b> {
    stage: &'b mut Stage<'a>,
    /// The one that holds the requests.
    gateway: Gateway,
    caller: Caller<'a>,
    graph: Named,
}

impl<'a> Scene<'a, '_> {
    /// Leaves requests at the gateway during a fault, does `meanwhile` through the others, and waits for their answers.
    fn overtake(
        &mut self,
        stragglers: &[Straggler],
        meanwhile: impl FnOnce(&mut Caller<'a>, &mut Named) -> Result<()>,
    ) -> Result<()> {
        let Scene { stage, gateway, caller, graph } = self;
        let (session, all, node) = (stage.session, stage.cluster.gateways(), gateway.node);
        let others = Vec::from_iter((0..stage.cluster.layout().nodes).filter(|&other| other != node));
        let (fault, end) = match can_cut() && stage.rng.u8(..3) == 0 {
            true => (Step::Cut(vec![node], others, Direction::Both), Step::Heal),
            false => (Step::Pause(vec![node]), Step::Resume(vec![node])),
        };
        let end = [Step::Sleep([0, 0, 1000, 4000][stage.rng.usize(..4)]), end, Step::AwaitHealthy];
        stage.perform(&[Step::AwaitHealthy])?;
        session.set_gateways(all.iter().filter(|it| it.node != node).cloned().collect());
        let gateway = &*gateway;
        let outcome = thread::scope(|scope| {
            let race = || {
                for straggler in stragglers {
                    scope.spawn(move || straggler.send(session, gateway));
                }
                thread::sleep(ON_ITS_WAY);
                meanwhile(caller, graph)
            };
            perform_around(&[fault], race, &end, &mut stage.cluster, session)
        });
        session.set_gateways(all);
        outcome?;
        thread::sleep(AFTERMATH);
        // What has been applied by now shows in every later result.
        caller.publish(graph, vec![delete(0, 1)])
    }
}

fn open_market(caller: &mut Caller, generation: u32) -> Result<Named> {
    let graph = caller.create("raced", generation, Kind::Weighted)?;
    caller.publish(&graph, (0..100).map(|id| insert(id, id, generation)).collect())?;
    Ok(graph)
}

/// Drops the graph, and makes another of its name.
fn replace(caller: &mut Caller, graph: &mut Named) -> Result<()> {
    caller.administer(graph, &Call::Drop).context("no drop")?;
    *graph = open_market(caller, graph.generation + 1)?;
    Ok(())
}

fn late_drop(scene: &mut Scene) -> Result<()> {
    let id = scene.caller.await_id(&scene.graph)?;
    let plain = Straggler::refused("a late drop", &scene.graph, &Call::Drop, 404);
    scene.overtake(&[plain.clone().for_graph(id), plain], replace)
}

fn late_creation(scene: &mut Scene) -> Result<()> {
    let gone = Named { name: "gone".to_owned(), ..scene.graph.clone() };
    let plain = Straggler::refused("a late creation", &gone, &Call::Create, 412);
    let ticket = scene.caller.ticket(&scene.graph)?;
    scene.overtake(&[plain.clone().with_ticket(&ticket), plain], |caller, _| {
        caller.create(&gone.name, gone.generation, gone.kind)?;
        caller.administer(&gone, &Call::Drop).map(drop).context("no drop")
    })?;
    scene.caller.call(&gone, &Call::List);
    Ok(())
}

/// The judge is not told of imported claims, so it is shown the graph only once this one has been released.
fn late_import(scene: &mut Scene) -> Result<()> {
    let import = Straggler::import(&scene.graph, BOOKING, &mut scene.caller.rng, 200);
    scene.overtake(std::slice::from_ref(&import), |caller, graph| {
        let batch = import.deliver(caller).context("the import was not saved")?;
        let claims = caller.unrecorded_claims(graph, batch).context("the import was not published")?;
        ensure!(claims.trim() == "1,1,7", "the import of a free pair left the claims {claims:?}");
        caller.write(graph, vec![Line::Release(BOOKING)]).map(drop).context("no release")
    })
}

fn late_claim(scene: &mut Scene) -> Result<()> {
    let call = scene.caller.next_claim(BOOKING);
    let mut other = Caller::impatient(scene.stage.session, &mut scene.stage.rng);
    scene.overtake(&[Straggler::attempt(&scene.graph, &call)], |caller, graph| {
        caller.deliver(graph, call).context("no outcome")?;
        let releaser = if other.rng.bool() { caller } else { &mut other };
        releaser.write(graph, vec![Line::Release(BOOKING)]).map(drop).context("no release")
    })
}

fn late_release(scene: &mut Scene) -> Result<()> {
    scene.caller.claim(&scene.graph, BOOKING).context("no outcome")?;
    let call = scene.caller.next_write(vec![Line::Release(BOOKING)]);
    let mut other = Caller::impatient(scene.stage.session, &mut scene.stage.rng);
    scene.overtake(&[Straggler::attempt(&scene.graph, &call)], |caller, graph| {
        caller.deliver(graph, call).context("no release")?;
        let claimant = if other.rng.bool() { caller } else { &mut other };
        claimant.claim(graph, BOOKING).map(drop).context("no outcome")
    })
}

/// A killed program's release, claim and import are never sent again. Its next run makes their ticket void.
fn abandoned(scene: &mut Scene) -> Result<()> {
    let Scene { caller, graph, .. } = scene;
    caller.claim(graph, BOOKING).context("no outcome")?;
    let (ticket, free) = (caller.ticket(graph)?, |id| Claim { left: id, right: id, owner: 7 });
    let mut stranger = || Caller::impatient(caller.session, &mut caller.rng);
    let calls = [stranger().next_write(vec![Line::Release(BOOKING)]), stranger().next_claim(free(2))];
    let requests = calls.iter().map(|call| Straggler::refused("an abandoned request", graph, call, 412));
    let import = Straggler::import(graph, free(3), &mut caller.rng, 412);
    let stragglers = Vec::from_iter(requests.chain([import]).map(|it| it.with_ticket(&ticket)));
    scene.overtake(&stragglers, |caller, graph| caller.ticket(graph).map(drop))
}

/// Writes for a graph that is dropped must not reach the next of its name: one that was saved, and two that never were.
fn for_a_namesake(scene: &mut Scene) -> Result<()> {
    let Scene { caller, graph, .. } = scene;
    let (id, ticket) = (caller.await_id(graph)?, caller.ticket(graph)?);
    let mut unsaved = |status| {
        let call = Caller::impatient(caller.session, &mut caller.rng).next_write(vec![delete(5, 5)]);
        Straggler::refused("a write for an earlier graph", graph, &call, status)
    };
    let (by_id, by_ticket) = (unsaved(404).for_graph(id), unsaved(412).with_ticket(&ticket));
    let mut writer = Caller::impatient(caller.session, &mut caller.rng);
    let call = writer.next_write(vec![delete(6, 6)]);
    let stragglers = [by_id, by_ticket, Straggler::attempt(graph, &call)];
    scene.overtake(&stragglers, |caller, graph| {
        writer.deliver(graph, call).context("a write was refused")?;
        replace(caller, graph)
    })
}

/// A graph comes back under another name. A write and a claim for its old name, which is free now, must not reach it.
fn renamed(scene: &mut Scene) -> Result<()> {
    let Scene { caller, graph, .. } = scene;
    let old = caller.create("before", graph.generation, Kind::Weighted)?;
    caller.publish(&old, vec![insert(1, 1, 1), insert(5, 5, 1)])?;
    let id = caller.await_id(&old)?;
    let mut stranger = || Caller::impatient(caller.session, &mut caller.rng);
    // A producer's first request is lent a ticket, which would stop it too.
    let mut known = [stranger(), stranger()];
    known.iter_mut().try_for_each(|it| it.publish(&old, vec![delete(0, 1)]))?;
    let calls = [known[0].next_write(vec![delete(5, 5)]), known[1].next_claim(BOOKING)];
    let stragglers = calls.map(|call| Straggler::refused("a request for a former name", &old, &call, 404));
    scene.overtake(&stragglers, |caller, _| {
        caller.administer(&old, &Call::Drop).context("no drop")?;
        Straggler::undrop(&old, id, "after").deliver(caller).map(drop).context("no undrop")
    })?;
    scene.caller.administer(&Named { name: "after".to_owned(), ..old }, &Call::Drop).map(drop).context("no drop")
}
