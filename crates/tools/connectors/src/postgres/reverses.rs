//! In an undirected graph, a unique index on the ends still allows an edge two rows: one for each direction.
//!
//! So before a delete is saved, the table is asked for the reverse row. That may be newer than the delete, but whatever happens
//! to it after the question is in the stream.

use anyhow::Result;
use roundhouse_client::{NamedUpdate, Op};
use tokio_postgres::Client;

use super::audit::look_up;
use super::changes::Request;
use super::server::leave_mark;
use super::table::Table;

/// Puts the insert of the reverse row, if there is one, in the place of each delete.
pub async fn spare_edges(sql: &Client, table: &Table, (updates, position): &mut Request) -> Result<()> {
    let reverse = |delete: &NamedUpdate| {
        let [src, dst] = delete.ends();
        table.texts(&[dst, src], position.signs)
    };
    let deletes = Vec::from_iter(updates.iter_mut().filter(|named| named.update.op == Op::Delete));
    if deletes.is_empty() {
        return Ok(());
    }
    let weight = if table.has_weights() { table.as_streamed(2) } else { "NULL".into() };
    let found =
        look_up(sql, table, deletes.iter().map(|delete| reverse(delete)), &weight, table.has_like_ends()).await?;
    for delete in deletes {
        if let Some(([src, dst], weight)) = found.get_key_value(&reverse(delete)) {
            let row = [Some(src), Some(dst), weight.as_ref()].map(|text| text.map(String::as_bytes));
            if let Ok(insert) = table.update(Op::Insert, &row, &mut position.signs.clone()) {
                *delete = insert;
            }
        }
    }
    if !found.is_empty() {
        // Such a row may be of a commit that did not wait for the disk.
        leave_mark(sql).await?;
    }
    Ok(())
}
