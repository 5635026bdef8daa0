//! What a position is a position in.
//!
//! The stream does not say that a table was replaced, or left its publication for a while, or that a column was dropped and
//! added again. The catalogue does, since none of those gets its old number back.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use super::changes::START_AFRESH;
use super::table::{Form, Table};
use crate::sessions::fatal;

/// The versions of the catalogue's rows by which the publication `$1` has the table `$2`: the publication's own, and its
/// entries for the table, for a table that this is a partition of, or for the schema of either. Entries for other tables may
/// come and go. It is null if there is no such publication.
const MEMBERSHIP: &str = "
    WITH RECURSIVE lineage (oid) AS (
        SELECT $2::oid UNION SELECT inhparent FROM pg_inherits JOIN lineage ON inhrelid = oid),
    ways (refclassid, refobjid, version) AS (
        SELECT 'pg_class'::regclass::oid, oid, '' FROM lineage
        UNION ALL SELECT refclassid, refobjid, '/' || d.xmin FROM pg_depend d JOIN lineage ON objid = oid
            WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_namespace'::regclass)
    SELECT max(concat_ws(' ', p.oid, p.xmin, (SELECT count(*) FROM lineage WHERE puballtables AND pubviaroot), (
        SELECT string_agg(DISTINCT objid || version, ' ')
        FROM pg_depend entry JOIN (pg_depend JOIN ways USING (refclassid, refobjid)) USING (classid, objid)
        WHERE entry.refclassid = 'pg_publication'::regclass AND entry.refobjid = p.oid)))
    FROM pg_publication p WHERE pubname = $1";

const DATABASE: &str = "SELECT concat(system_identifier, '/', oid) FROM pg_control_system(), pg_database WHERE datname = current_database()";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Which server, or copy of it, and which database there.
    database: String,
    table: u32,
    columns: Vec<Form>,
    publication: Option<String>,
}

impl Origin {
    pub async fn of(sql: &Client, table: &Table, publication: &str) -> Result<Self> {
        Ok(Self {
            database: sql.query_one(DATABASE, &[]).await?.get(0),
            table: table.oid,
            columns: table.forms.clone(),
            publication: sql.query_one(MEMBERSHIP, &[&publication, &table.oid]).await?.get(0),
        })
    }

    /// Fails unless this is the `saved` one. That verdict need not be saved: it comes again until the flags name the old things.
    pub fn must_be(&self, saved: &Self, slot: &str) -> Result<()> {
        let what = if (&self.database, self.table) != (&saved.database, saved.table) {
            "another table or server"
        } else if !self.columns.iter().map(Form::essence).eq(saved.columns.iter().map(Form::essence)) {
            "other columns: one was dropped or added, or has another type"
        } else if self.publication != saved.publication {
            "another publication, or the publication has been altered, and may have left changes out"
        } else {
            return Ok(());
        };
        fatal!("the position saved as {slot} is of {what}. Put the flags right, or: {START_AFRESH}")
    }
}
