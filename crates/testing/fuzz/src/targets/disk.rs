//! A node's own files. What lies behind their checksums is reached by the targets for messages and checkpoints.
//!
//! The outbox's and the views' files have no names, so only the tests of `store` can get at them to damage them.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_consensus::{Log, Settings, StateMachine};
use roundhouse_environment::{Disk, File};
use roundhouse_linux::{Folder, Identity};
use roundhouse_model::NodeId;
use roundhouse_sim_machine::World;
use serde::{Deserialize, Serialize};

use super::{choose, chosen, folder};
use crate::Target;

const NODE: NodeId = NodeId(0);

pub(super) fn file_with(disk: &dyn Disk, bytes: &[u8]) -> Arc<dyn File> {
    disk.scratch().and_then(|file| file.append(bytes).map(|()| file)).expect("the disk works")
}

pub(super) fn contents(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.len_bytes().expect("the disk works") as usize];
    file.read_at(0, &mut bytes).map(|()| bytes).expect("the disk works")
}

/// A damaged identity file is written again, so it was accepted if it is still there.
pub(super) fn identity() -> Target {
    let folder = folder();
    let reopen = move |input: &[u8]| {
        let path = folder.path().join("identity");
        std::fs::write(&path, input).ok()?;
        Folder::open(folder.path(), Identity { cluster: 7, node: NODE }).ok()?;
        std::fs::read(path).ok()
    };
    Target::new(reopen(b""), move |input| reopen(input).is_some_and(|left| left == input))
}

/// A state machine that has its log cut now and then.
#[derive(Serialize, Deserialize)]
struct Applied(u64);

impl StateMachine for Applied {
    type Command = u64;
    type Answer = ();

    fn apply(&mut self, index: u64, _: &u64) {
        self.0 = index;
    }

    fn cut_point(&self) -> u64 {
        self.0 / 8 * 8
    }

    fn cut(&self) -> u64 {
        self.cut_point().saturating_sub(8)
    }
}

/// Starts a log of one node, and says whether it saves a command within a few seconds.
fn saves(world: &mut World) -> bool {
    let settings = Settings {
        first_voters: vec![NODE],
        later_nodes: Vec::new(),
        listing: Default::default(),
        generation: Default::default(),
        buffer_bytes: 2 << 20,
    };
    let log = world.start(NODE, |host| Log::start(host, settings, Applied(0)));
    let mut saving = world.spawn(NODE, |_| async move {
        log.status().wait_for(|status| status.is_leading).await.is_ok() && log.propose(5).await.is_ok()
    });
    world.run_until(Duration::from_secs(5), |_| saving.poll()) == Some(Some(true))
}

/// An input is which of the log's files to replace, and by what.
pub(super) fn log_files() -> Target {
    let mut world = World::new(1);
    for _ in 0..10 {
        assert!(saves(&mut world));
        world.run_for(Duration::from_secs(1));
        world.kill(NODE);
    }
    let sound = world.disk(NODE).copy();
    let names = Vec::from_iter(sound.0.keys().cloned());
    let samples = Vec::from_iter(sound.0.values().enumerate().map(|(place, bytes)| chosen(place, bytes)));
    Target::new(samples, move |input| {
        let Some((name, bytes)) = choose(&names, input) else { return false };
        let (mut world, mut damaged) = (World::new(1), sound.clone());
        damaged.0.insert(name.clone(), bytes.to_vec());
        world.disk(NODE).restore(&damaged);
        saves(&mut world)
    })
}
