//! Deletes that must not take their edge, since it has a row all the same.
//!
//! - In an undirected graph, a unique index on the ends allows an edge two rows: one for each direction.
//! - The stream begins before the copy, which may have saved a newer row of the edge. That may have been claimed since.
//!
//! So before such a delete is saved, the table is asked for that row. Whatever happens to it after the question is in the stream.

use anyhow::Result;
use roundhouse_client::{NamedUpdate, Op};
use tokio_postgres::Client;

use super::audit::look_up;
use super::changes::Request;
use super::policies::with_all_rows;
use super::server::leave_mark;
use super::table::Table;

/// Puts the insert of the same row or the reverse one, if the table has it, in the place of each delete.
/// Others must see the request's commits by now.
pub async fn spare_edges(
    sql: &Client,
    table: &Table,
    (updates, position): &mut Request,
    is_reverse: bool,
) -> Result<()> {
    let wanted = |delete: &NamedUpdate| {
        let [src, dst] = delete.ends();
        table.texts(&if is_reverse { [dst, src] } else { [src, dst] }, position.signs)
    };
    let deletes = Vec::from_iter(updates.iter_mut().filter(|named| named.update.op == Op::Delete));
    if deletes.is_empty() {
        return Ok(());
    }
    let weight = table.weight_as_streamed();
    let finding =
        look_up(sql, table, deletes.iter().map(|delete| wanted(delete)), &weight, !is_reverse || table.has_like_ends());
    let found = with_all_rows(sql, table, finding).await?;
    for delete in deletes {
        if let Some(([src, dst], weight)) = found.get_key_value(&wanted(delete)) {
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
