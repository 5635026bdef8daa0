//! Reading a backup back, to see that it is what its manifest is about to say.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{Body, Id, Ids, VertexId};
use roundhouse_model::{Decimal, leading_csv_field, mix};
use tokio::task::spawn_blocking;

use crate::archive::PARTS_AT_ONCE;
use crate::claims::Reclaim;
use crate::{Archive, Contents};

/// Fails unless the stored parts of a graph have its edges, its digest and its claims.
pub(crate) async fn check(archive: &Archive, contents: &Contents, is_undirected: bool) -> Result<()> {
    let (graph, expected) = (contents.graph, (contents.edges, contents.graph_digest.clone()));
    let found = tally(archive, contents, is_undirected).await?;
    ensure!(found == expected, "the stored edges and digest of {graph} are {found:?}, and the cluster's {expected:?}");
    Ok(())
}

/// The number of edges and the digest of the stored parts of a graph. It fails unless they have its claims.
pub(crate) async fn tally(archive: &Archive, contents: &Contents, is_undirected: bool) -> Result<(u64, String)> {
    let is_weighted = contents.definition.as_ref().is_some_and(|definition| definition.weighted);
    let (graph, places, ids) = (contents.graph, contents.rules().decimals.unwrap_or(0), contents.ids());
    let add_up = move |part: Body| {
        let mut last = 0u64;
        str::from_utf8(part.as_ref())?.lines().try_fold((0, 0u64), |(edges, digest), line| {
            // A closure follows the insert of its edge.
            if line.starts_with("close,") {
                return Ok((edges, digest.wrapping_sub(last).wrapping_add(mix(!last))));
            }
            let term = term(line, is_undirected, is_weighted, places, ids);
            last = term.with_context(|| format!("{graph} has the line {line}"))?;
            anyhow::Ok((edges + u64::from(line.starts_with("insert,")), digest.wrapping_add(last)))
        })
    };
    let of_part = |number| async move {
        let part = archive.part(graph, number).await?;
        spawn_blocking(move || add_up(part)).await?
    };
    let (mut sums, mut edges, mut digest) =
        (stream::iter(0..contents.parts).map(of_part).buffered(PARTS_AT_ONCE), 0, 0u64);
    while let Some((more_edges, terms)) = sums.try_next().await? {
        (edges, digest) = (edges + more_edges, digest.wrapping_add(terms));
    }
    let found = (edges, format!("{digest:016x}"));
    Reclaim::read(archive, contents).await.map(|_| found)
}

/// What a line adds to the contract's `graph_digest`.
fn term(line: &str, is_undirected: bool, is_weighted: bool, places: u8, ids: Ids) -> Option<u64> {
    let (op, fields) = line.split_once(',')?;
    let (one, rest) = leading_csv_field(fields.as_bytes()).ok()?;
    let (other, rest) =
        if op == "insert_vertex" { (one.clone(), rest) } else { leading_csv_field(rest.strip_prefix(b",")?).ok()? };
    let number = |field: &[u8], ids| Id::from_written(str::from_utf8(field).ok()?, ids).map(|id| id.digest_id());
    let other_ids = if op == "capacity" { Ids::Number } else { ids };
    let (one, other) = (number(&one, ids)?, number(&other, other_ids)?);
    let places = if matches!(op, "demand" | "insert_vertex") { 0 } else { places };
    let weight = Decimal::parse(rest.strip_prefix(b",").unwrap_or(b"1"))?.scaled(places)?;
    let with = |first, second| mix(mix(first).wrapping_add(second));
    let edge = if is_undirected { with(one.min(other), one.max(other)) } else { with(one, other) };
    match op {
        "capacity" => Some(with(!one, other)),
        "demand" => Some(mix(with(!one, other).wrapping_add(weight))),
        "insert_vertex" => Some(mix(!mix(edge.wrapping_add(1)))),
        "insert" => Some(if is_weighted { mix(edge.wrapping_add(weight)) } else { edge }),
        _ => None,
    }
}
