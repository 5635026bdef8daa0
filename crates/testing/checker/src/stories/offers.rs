//! Offers, expiries, retirements and blocks in chaos. None may end early or late, and a confirmation must hold.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Result, ensure};

use super::{Stage, faults};
use crate::clients::Racer;

const RACERS: u64 = 16;

pub fn offers(stage: &mut Stage) -> Result<()> {
    let racers = (1..=RACERS).map(|owner| Racer::new(stage.session, owner, &mut stage.rng));
    let (racers, is_over) = (racers.collect::<Result<Vec<_>>>()?, AtomicBool::new(false));
    let race = |mut racer: Racer| {
        let rounds = std::iter::from_fn(|| (!is_over.load(Ordering::Relaxed)).then(|| racer.race()));
        rounds.filter_map(Result::transpose).collect::<Result<Vec<bool>>>()
    };
    let outcomes = thread::scope(|scope| {
        let threads = Vec::from_iter(racers.into_iter().map(|racer| scope.spawn(|| race(racer))));
        let faults = faults::chaos(stage);
        is_over.store(true, Ordering::Relaxed);
        faults.and(threads.into_iter().map(|it| it.join().expect("a racer does not panic")).collect::<Result<Vec<_>>>())
    })?;
    let were_in_time = outcomes.concat();
    ensure!(were_in_time.contains(&true) && were_in_time.contains(&false), "no race was close: {were_in_time:?}");
    Ok(())
}
