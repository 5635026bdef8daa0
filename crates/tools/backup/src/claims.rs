//! Claims in a backup.
//!
//! The log says only what was asked for, and who got it depends on where batches ended. So a backup reads the claims from
//! the result of its batch, and a restore makes them again once the edges are in place.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{At, Body, Claim, Client, Error, Graph, Id, Ids, NamedUpdate, Producer, Row};
use roundhouse_model::{Batch, CellId, LayoutId, NodeId, Update};
use roundhouse_protocol::{Holding, LayoutPlacement, ReadNames, Scan, ScanPage};
use roundhouse_rounds::{Change, ClaimsTable, Key, Named, Side};

use crate::archive::{Archive, Series};
use crate::restore::close_batch;
use crate::{Contents, Missed, Source};

pub(crate) const CELLS_AT_ONCE: usize = 16;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

impl Source {
    /// Every claim in the result of `batch`.
    pub(crate) async fn copy_claims(
        &self,
        (measure, placement): (LayoutId, &LayoutPlacement),
        batch: Batch,
        ClaimsTable { table, count }: ClaimsTable,
    ) -> Result<Vec<NamedUpdate>> {
        let entries = match count {
            0 => Vec::new(),
            _ => self.changes((measure, placement), [Batch(0), batch], table).await?,
        };
        let claims =
            Vec::from_iter(entries.iter().filter_map(|it| Some(Update::claim(it.key.id, it.key.second, it.new?))));
        ensure!(claims.len() as u64 == count, Missed(format!("all claims of {}", placement.graph.name)));
        self.with_names((measure, placement), batch, claims).await
    }

    /// The net changes to one table of the cells' views, from one result to a later one.
    pub(crate) async fn changes(
        &self,
        (measure, placement): (LayoutId, &LayoutPlacement),
        [since, batch]: [Batch; 2],
        table: u8,
    ) -> Result<Vec<Change>> {
        ensure!(!placement.replica_nodes.is_empty(), Missed(format!("the results of {}", placement.graph.name)));
        let cells = (0..).map(CellId).zip(&placement.replica_nodes);
        let copies = cells.map(|(cell, nodes)| self.changes_in(Holding { measure, cell, batch }, since, table, nodes));
        stream::iter(copies).buffered(CELLS_AT_ONCE).try_concat().await
    }

    /// Some `claims` or pairs of the result of `batch`, as a client writes them.
    pub(crate) async fn with_names(
        &self,
        (measure, placement): (LayoutId, &LayoutPlacement),
        batch: Batch,
        claims: Vec<Update>,
    ) -> Result<Vec<NamedUpdate>> {
        let definition = self.measure(&placement.graph)?;
        let Some(named) = Named::of(&*definition) else { return Ok(claims.into_iter().map(Into::into).collect()) };
        let mut by_home = BTreeMap::<_, BTreeSet<u64>>::new();
        for (side, id) in claims.iter().flat_map(|claim| [(Side::Left, claim.src), (Side::Right, claim.dst)]) {
            by_home.entry((named.home(side, id), side == Side::Right)).or_default().insert(id);
        }
        let mut texts = HashMap::new();
        for ((cell, is_right), ids) in by_home {
            let (view, side) = (Holding { measure, cell, batch }, if is_right { Side::Right } else { Side::Left });
            for ids in Vec::from_iter(ids).chunks(ReadNames::IDS_MAX) {
                let call = ReadNames { view, side, ids: ids.into(), pins: false };
                let found = self.names_in(&call, &placement.replica_nodes[cell.index()]).await?;
                texts.extend(ids.iter().map(|&id| (is_right, id)).zip(found));
            }
        }
        Ok(claims
            .into_iter()
            .map(|it| NamedUpdate::new(it, &texts[&(false, it.src)], &texts[&(true, it.dst)]))
            .collect())
    }

    async fn names_in(&self, call: &ReadNames, replica_nodes: &[NodeId]) -> Result<Vec<Box<str>>> {
        for &node in replica_nodes {
            if let Ok(Ok(texts)) = self.host.call(node, call, PAGE_TIMEOUT).await
                && let Some(texts) =
                    texts.into_iter().collect::<Option<Vec<_>>>().filter(|it| it.len() == call.ids.len())
            {
                return Ok(texts);
            }
        }
        Err(Missed(format!("the names of cell {}", call.view.cell)).into())
    }

    async fn changes_in(
        &self,
        view: Holding,
        since: Batch,
        table: u8,
        replica_nodes: &[NodeId],
    ) -> Result<Vec<Change>> {
        let (mut changes, mut next, mut replica_nodes) = (Vec::new(), Some(Key::first(table, 0)), replica_nodes);
        while let Some(start) = next {
            let &replica_node =
                replica_nodes.first().ok_or_else(|| Missed(format!("the claims of cell {}", view.cell)))?;
            let scan = Scan { view, since, start, changes_max: ScanPage::CHANGES_MAX as u16 };
            let Ok(Ok(page)) = self.host.call(replica_node, &scan, PAGE_TIMEOUT).await else {
                replica_nodes = &replica_nodes[1..];
                continue;
            };
            changes.extend(page.changes.iter());
            next = page.next;
        }
        Ok(changes)
    }
}

/// One graph's claims on their way back into a cluster.
pub(crate) struct Reclaim {
    graph: Graph,
    ids: Ids,
    /// In order.
    claims: Vec<Claim<Id>>,
    /// The capacity that each claimed right vertex is to end with.
    capacities: HashMap<Id, u32>,
}

impl Reclaim {
    pub fn into_claims(self) -> Vec<Claim<Id>> {
        self.claims
    }

    pub async fn read(archive: &Archive, contents: &Contents) -> Result<Self> {
        let (graph, ids, mut claims) = (contents.graph, contents.ids(), Vec::<Claim<Id>>::new());
        for number in 0..contents.claim_parts {
            let part = archive.read(Series::Claims(graph), number).await?;
            for line in str::from_utf8(part.as_ref())?.lines() {
                let claim = line.strip_prefix("claim,").and_then(|line| Claim::parse(line, ids));
                claims.push(claim.context("a claim is damaged")?);
            }
        }
        ensure!(claims.len() as u64 == contents.claims, "the backup lacks some claims of {graph}");
        claims.sort_unstable();
        Ok(Self { graph, ids, capacities: claims.iter().map(|claim| (claim.right.clone(), 1)).collect(), claims })
    }

    /// Notes the capacities among the lines of one of the graph's parts.
    pub fn note(&mut self, csv: &[u8]) {
        let lines = csv.split(|&byte| byte == b'\n').filter_map(|line| line.strip_prefix(b"capacity,"));
        for (right, capacity) in lines.filter_map(|line| <(Id, Id)>::parse(str::from_utf8(line).ok()?, self.ids)) {
            self.capacities.entry(right).and_modify(|known| *known = capacity.to_string().parse().unwrap_or(*known));
        }
    }

    /// Makes the claims, once all edges and capacities are saved, and fails unless the graph then has just those.
    /// Says when all of it shows.
    ///
    /// A vertex keeps its claims when its capacity is lowered, and so may have more than it could be granted now. Its
    /// capacity is raised until they are.
    pub async fn run(self, client: &Client, producer: &mut Producer, closes_batches: bool) -> Result<At> {
        let (graph, mut counts, mut at) = (self.graph, BTreeMap::<&Id, u32>::new(), At::Latest);
        self.claims.iter().for_each(|claim| *counts.entry(&claim.right).or_default() += 1);
        counts.retain(|right, count| *count > self.capacities[*right]);
        let close = async || if closes_batches { close_batch(client, &[graph]).await.map(drop) } else { Ok(()) };
        let set_capacities = async |producer: &mut Producer, capacity: &dyn Fn(&Id) -> u32, mut at| {
            let updates =
                Vec::from_iter(counts.keys().map(|right| NamedUpdate::capacity(&right.to_string(), capacity(right))));
            for piece in updates.chunks(Claim::IMPORTED_MAX) {
                at = At::showing(producer.send_body(graph, Body::named(piece)).await?);
                close().await?;
            }
            anyhow::Ok(at)
        };
        set_capacities(producer, &|right| counts[right], at).await?;
        let (mut unsent, mut count_max) = (&self.claims[..], Claim::IMPORTED_MAX);
        while !unsent.is_empty() {
            let (piece, rest) = unsent.split_at(count_max.min(unsent.len()));
            match producer.import_claims(graph, piece).await {
                // Cells with very little memory take fewer, and long names take more of a request.
                Err(Error::Refused { status: 413, .. }) if piece.len() > 1 => count_max = piece.len() / 2,
                sent => (unsent, at) = (rest, At::showing(sent?)),
            }
            close().await?;
        }
        // Claims are judged after the other updates of their batch, so the capacities must wait for a later one.
        client.on(graph).matching(at).await?;
        let at = set_capacities(producer, &|right| self.capacities[right], at).await?;

        let (_, mut found) = client.with_ids::<Id>().on(graph).all_claims(at).await?;
        found.sort_unstable();
        ensure!(
            found == self.claims,
            "{graph} has {} claims, which are not the backup's {}",
            found.len(),
            self.claims.len()
        );
        Ok(at)
    }
}
