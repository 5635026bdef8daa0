//! Reading a table that has row-level security.
//!
//! The stream has every row, whatever the policies say, so a query must have every row too. With the connector's
//! [settings](super::settings), one to which a policy applies is an error. Here it is allowed if the policies can hide nothing.

use anyhow::Result;
use futures::FutureExt;
use tokio_postgres::Client;

use super::table::Table;
use crate::sessions::fatal;

/// The user's name, if the policies of the table `$1` may hide a row from it.
const RESTRICTED_USER: &str = "
    WITH own AS (SELECT polpermissive, pg_get_expr(polqual, polrelid) = 'true' AS is_open FROM pg_policy
        WHERE polrelid = $1 AND polcmd IN ('r', '*')
            AND EXISTS (SELECT FROM unnest(polroles) id WHERE CASE id WHEN 0 THEN true ELSE pg_has_role(id, 'USAGE') END))
    SELECT quote_ident(current_user) WHERE row_security_active($1::oid) AND (
        NOT EXISTS (SELECT FROM own WHERE polpermissive AND is_open) OR EXISTS (SELECT FROM own WHERE NOT polpermissive AND NOT is_open))";

/// Fails if a policy may hide a row.
pub async fn check_policies(sql: &Client, table: &Table) -> Result<()> {
    let Some(row) = sql.query_opt(RESTRICTED_USER, &[&table.oid]).await? else { return Ok(()) };
    let (name, user) = (&table.name, row.get::<_, &str>(0));
    fatal!("row-level security may hide rows of {name} from this user. Run: ALTER ROLE {user} BYPASSRLS")
}

async fn has_policies(sql: &Client, table: &Table) -> Result<bool> {
    Ok(sql.query_one("SELECT row_security_active($1::oid)", &[&table.oid]).await?.get(0))
}

/// Runs `read`, whose queries on `sql` see all the table's rows, or fail.
pub async fn with_all_rows<T>(sql: &Client, table: &Table, read: impl Future<Output = Result<T>>) -> Result<T> {
    if has_policies(sql, table).await? { in_one_transaction(sql, table, read).await } else { read.await }
}

/// The same in one transaction, which keeps its locks to the end.
pub async fn in_one_transaction<T>(sql: &Client, table: &Table, read: impl Future<Output = Result<T>>) -> Result<T> {
    let reading = async {
        sql.batch_execute("BEGIN").await?;
        if has_policies(sql, table).await? {
            // This query's lock keeps the policies as they are.
            sql.batch_execute(&format!("SET LOCAL row_security = on; SELECT FROM ONLY {} LIMIT 0", table.name)).await?;
            check_policies(sql, table).await?;
        }
        read.await
    };
    let outcome = reading.await;
    // It is only sent. Its answer comes after the rows, which the caller may have yet to take.
    sql.batch_execute("ROLLBACK").now_or_never();
    outcome
}
