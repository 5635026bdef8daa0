//! Speaks to the log's leader as a node would.
//!
//! Changes of members do not go through the gateways, whose ports are open to every client.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use roundhouse_machine::{Folder, Port};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_protocol::{Admin, LogClient, Progress};

use crate::config;
use crate::security::Security;

/// No member has an id this high. There are several, so that two operators rarely take the same one.
const GUEST_IDS: u32 = 64;
const NETWORK_BYTES: usize = 1 << 20;
const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_PAUSE: Duration = Duration::from_millis(250);

/// Repeats `change` until it is done, or has made no progress for `patience`.
pub(super) fn see_through(plan: &Plan, security: &Security, change: &Admin, patience: Duration) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let node = NodeId(u32::MAX - roundhouse_machine::random() as u32 % GUEST_IDS);
    let identity = config::identity_on_the_network(plan, node);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let port = Port::bind(if security.is_local() { "127.0.0.1:0" } else { "0.0.0.0:0" }).await?;
        let port = security.for_nodes(port)?;
        let host = roundhouse_machine::start(identity, Folder::open(folder.path(), identity)?, port, NETWORK_BYTES);
        plan.cluster().present().for_each(|node| host.net().learn(node.id, &node.address));
        let log = LogClient::start(host, plan.log_contacts());
        let (mut last_words, mut since) = (String::new(), Instant::now());
        while since.elapsed() < patience {
            let words = match log.ask(change, ASK_TIMEOUT).await {
                Ok(Ok(Progress::Done)) => return Ok(()),
                Ok(Ok(Progress::Moving(count))) => format!("{count} cells, relays and checkpoints are left to move"),
                Ok(Err(refusal)) => return Err(refusal.into()),
                Err(_) => "waiting for a leader of the log, or for a new log node to start and catch up".to_owned(),
            };
            if words != last_words {
                eprintln!("{words}");
                (last_words, since) = (words, Instant::now());
            }
            tokio::time::sleep(ASK_PAUSE).await;
        }
        bail!("no progress ({last_words}); moves go on once other workers have room, and it is safe to ask again")
    })
}
