//! Taking a base and reading it back. Nothing else of the archive knows that a base is a backup of plain updates.

use anyhow::{Context, Error, Result, ensure};
use object_store::ObjectStoreExt;
use roundhouse_client::{Claim, Id, NamedUpdate};
use roundhouse_gateway::{Format, parse_updates};
use roundhouse_model::{Batch, Rules, Update};
use roundhouse_protocol::Positions;
use roundhouse_rounds::Namer;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::archive::{MANIFEST, Series};
use crate::claims::Reclaim;
use crate::{Archive, Contents, Manifest, Source, sources};

/// A base that is whole.
pub(super) struct Taken {
    pub batch: Batch,
    pub checksum: u32,
    pub graphs: Vec<Contents>,
}

/// What the cluster has published of a graph at its base.
#[derive(Default)]
pub(super) struct Vouched {
    pub edges: u64,
    pub graph_digest: u64,
    pub claims: Vec<NamedUpdate>,
    pub positions: Positions,
    /// Whether those only say that they are lost.
    pub lacks_sources: bool,
}

/// Takes one as of a new batch. That has a thread of its own, as it would otherwise keep the follower from the log.
///
/// The thread gives up if the receiver is dropped. It needs the runtime for as long as it has `busy`.
pub(super) fn take(source: Source, place: Archive, busy: mpsc::Sender<()>) -> oneshot::Receiver<Result<Taken>> {
    let ((mut sender, receiver), runtime) = (oneshot::channel(), Handle::current());
    std::thread::spawn(move || {
        let taking = async {
            let Manifest { batch, graphs, .. } = source.back_up_now(&place).await?;
            Ok(Taken { batch, checksum: checksum(&place).await?, graphs })
        };
        let taken = runtime.block_on(async {
            tokio::select! {
                taken = taking => taken,
                () = sender.closed() => Err(Error::msg("it is no longer wanted")),
            }
        });
        let _or_stopped = sender.send(taken);
        drop((source, place, busy));
    });
    receiver
}

/// Each part has a checksum of its own, but the manifest has none.
async fn checksum(place: &Archive) -> Result<u32> {
    Ok(crc32fast::hash(&place.store.get(&place.path(MANIFEST)).await?.bytes().await?))
}

/// Hands `sink` the updates, in pieces, that make the graph `name` of the base in `place` again when they are one job.
pub(super) async fn read(
    place: &Archive,
    (name, expected): (&str, u32),
    rules: Rules,
    mut sink: impl FnMut(&[Update]) -> Result<()>,
) -> Result<Vouched> {
    let file = place.path(MANIFEST);
    let manifest = place.manifest().await?.with_context(|| format!("{file} is missing"))?;
    let (place, damaged) = (&place.of(&manifest), || format!("{file} is damaged"));
    ensure!(checksum(place).await? == expected, damaged());
    let contents @ &Contents { graph, edges, .. } =
        manifest.graphs.iter().find(|it| it.graph.name() == name).with_context(damaged)?;
    let graph_digest = u64::from_str_radix(&contents.graph_digest, 16).with_context(damaged)?;
    let parsed = async |series, number| {
        let (part, mut updates) = (place.read(series, number).await?, Vec::new());
        let parsing = parse_updates(Format::Csv, rules, part.as_ref(), |update| updates.push(update));
        parsing.map_err(Error::msg).with_context(|| format!("{} is damaged", place.part_path(series, number)))?;
        anyhow::Ok(updates)
    };
    for number in 0..contents.parts {
        sink(&parsed(Series::Updates(graph), number).await?)?;
    }
    let (mut claims, mut updates, mut namer) = (Vec::new(), Vec::new(), Namer::new(true, 0));
    for Claim { left, right, owner } in Reclaim::read(place, contents).await?.into_claims() {
        if let (&Id::Number(left), &Id::Number(right)) = (&left, &right) {
            updates.push(Update::claimed_pair(left, right, owner));
            claims.push(Update::claim(left, right, owner).into());
        } else {
            let [left, right] = [left, right].map(|id| id.to_string());
            let (pair, names) = (Update::claimed_pair(0, 0, owner), [left.as_bytes(), right.as_bytes()]);
            namer.push(pair, names, &mut |update| updates.push(update)).map_err(Error::msg)?;
            claims.push(NamedUpdate::new(Update::claim(0, 0, owner), &left, &right));
        }
    }
    sink(&updates)?;
    for number in 0..contents.deadline_parts {
        sink(&parsed(Series::Deadlines(graph), number).await?)?;
    }
    let positions = sources::read(place, contents).await?;
    Ok(Vouched { edges, graph_digest, claims, positions, lacks_sources: contents.lacks_sources })
}

/// How the graphs of a base lay in their cluster, if it says so and has just the graphs `names`.
pub(super) async fn layouts(place: &Archive, names: &[&str]) -> Option<Vec<u8>> {
    let manifest = place.manifest().await.ok()?.filter(|it| it.has_layouts)?;
    let part = place.of(&manifest).read(Series::Layouts, 0).await.ok()?;
    manifest.graphs.iter().map(|it| it.graph.name()).eq(names.iter().copied()).then(|| part.as_ref().to_vec())
}
