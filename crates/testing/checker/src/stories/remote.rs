//! Recording a cluster that runs elsewhere, while somebody else breaks it.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use fastrand::Rng;

use super::{Ballast, Load};
use crate::answers::Content;
use crate::clients::{FOLLOWERS_ELSEWHERE, Gateway, Session, Witness, await_healthy, settle, under_load};
use crate::record::{At, Goal, Graph, Route};

/// A cluster on other machines.
#[derive(Clone, Debug, Args)]
pub struct Elsewhere {
    /// Its gateways, as HOST:PORT with commas between them. All have to be back in the end.
    #[arg(long, required = true, value_delimiter = ',')]
    pub gateways: Vec<String>,
    /// The file to write the record to.
    #[arg(long)]
    pub record: PathBuf,
    /// Its folder of keys, if it has any. `ca.pem` and the three tokens are read.
    #[arg(long)]
    pub keys: Option<PathBuf>,
    /// How many seconds the cluster is given to heal once the load is over.
    #[arg(long, default_value_t = 240)]
    pub patience: u64,
}

/// A load of our own on such a cluster. Nobody else may write to it.
#[derive(Clone, Debug, Args)]
pub struct Remote {
    /// The cluster.
    #[command(flatten)]
    pub cluster: Elsewhere,
    /// How it is loaded.
    #[command(flatten)]
    pub load: Load,
    /// The large graphs that it is given first.
    #[command(flatten)]
    pub ballast: Ballast,
}

impl Elsewhere {
    /// Begins the record, with a read which shows that the cluster is fresh.
    pub(super) fn open(&self, graphs: Vec<Graph>, rng: &mut Rng) -> Result<Session> {
        let (session, edges) = self.join(graphs, "compat", rng)?;
        ensure!(edges == 0, "the checker needs a fresh cluster, but this one has {edges} edges");
        Ok(session)
    }

    /// Begins the record, and says how many edges the graph `matching` has.
    pub(super) fn join(&self, graphs: Vec<Graph>, matching: &'static str, rng: &mut Rng) -> Result<(Session, u64)> {
        let gateways = self.gateways.iter().cloned().enumerate().map(|(node, address)| Gateway { node, address });
        let patience = Duration::from_secs(self.patience);
        let mut session = Session::new(gateways.collect(), graphs, patience, &self.record)?;
        self.keys.iter().try_for_each(|keys| session.use_keys(keys))?;
        session.use_matching(matching);
        let mut first = None;
        session.insist(Goal::Published(Graph::Compat, 0), patience, || {
            first = session.read(&session.any_gateway(rng), Route::Summary, At::Plain);
            first.is_some()
        });
        let Some((_, Content::Summary(summary))) = first else { bail!("the cluster does not answer for `{matching}`") };
        Ok((session, summary.edges))
    }
}

/// Loads the cluster for a while, waits for it to heal and settle, and leaves the record for the judge.
pub fn record_remote(remote: &Remote) -> Result<()> {
    let mut rng = Rng::with_seed(remote.load.seed);
    let mut session = remote.cluster.open(remote.load.graphs(), &mut rng)?;
    session.followers = if remote.load.followers { FOLLOWERS_ELSEWHERE } else { &[] };
    (session.speaks_arrow, session.loads) = (remote.load.arrow, remote.load.loads);
    (session.has_rides, session.ids, session.switch_cost) =
        (remote.load.rides, remote.load.ids(), remote.load.switch_cost);
    session.has_freight = remote.load.freight;
    let has_healed = thread::scope(|scope| {
        remote.ballast.lay(scope, &session, &mut rng).map(|()| {
            eprintln!("the load is on for {} s: make the faults now", remote.load.seconds);
            under_load(&session, remote.load.shape(), &mut rng, || {
                session.rest(Duration::from_secs(remote.load.seconds));
                eprintln!("waiting for the cluster to heal: end the faults now");
                await_healthy(&session, Witness::Every, || ())
            })
        })
    });
    // A wait that fails is in the record, and so is for the judge to report.
    if matches!(has_healed, Ok(true)) {
        settle(&session, None, &mut rng);
    }
    session.finish().and(has_healed.map(drop))
}
