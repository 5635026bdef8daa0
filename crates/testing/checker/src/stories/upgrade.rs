//! An upgrade of one node at a time, with a step back, and with faults while the programs differ and once the format has risen.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::Stage;
use super::stalls::episode;
use crate::nemesis::plan;
use crate::record::NodeId;
use crate::record::Step::{DownAndUp, LimitGaps, Sleep, Start, Terminate};

const RISE_PATIENCE: Duration = Duration::from_secs(30);

pub fn upgrade(stage: &mut Stage) -> Result<()> {
    let (next, count) = (stage.next_binary.context("this story needs --next-binary")?, stage.cluster.layout().nodes);
    ensure!(count >= 3, "this story needs three nodes or more");
    let (old, first_formats) = (stage.cluster.program(0).clone(), formats(stage)?);
    // Every second node, so that the log's nodes differ too, and so do twins.
    (0..count).step_by(2).try_for_each(|node| switch(stage, node, next))?;
    chaos(stage)?;
    switch(stage, 0, &old)?;
    (1..count).step_by(2).try_for_each(|node| switch(stage, node, next))?;
    ensure!(formats(stage)? == first_formats, "the format has risen although a node lacks it");

    switch(stage, 0, next)?;
    let began = Instant::now();
    while formats(stage)?.iter().any(|format| *format <= first_formats[0]) {
        ensure!(began.elapsed() < RISE_PATIENCE, "the format has not risen");
        stage.perform(&[Sleep(100)])?;
    }
    chaos(stage)
}

fn switch(stage: &mut Stage, node: NodeId, program: &str) -> Result<()> {
    *stage.cluster.program(node) = program.to_owned();
    episode(stage, node, &[LimitGaps(Some(2000)), Terminate(node), Start(vec![node])])
}

/// `up` would start all nodes with one program.
fn chaos(stage: &mut Stage) -> Result<()> {
    let mut steps = plan::chaos(&stage.cluster.layout(), stage.load.seconds * 500, &mut stage.rng);
    steps.retain(|step| !matches!(step, DownAndUp));
    stage.perform(&steps)
}

/// The cluster's format, as each gateway has it.
fn formats(stage: &Stage) -> Result<Vec<u64>> {
    #[derive(Deserialize)]
    struct Status {
        format: u64,
    }
    let format = |gateway| Some(stage.session.status(gateway)?.success()?.json::<Status>().ok()?.format);
    stage.cluster.gateways().iter().map(format).collect::<Option<_>>().context("a status has no format")
}
