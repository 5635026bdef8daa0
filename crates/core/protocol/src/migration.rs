//! A graph on its way from one layout to the next.

use roundhouse_model::{Batch, FormatVersion, LayoutId, Since};
use roundhouse_rounds::{Forecast, Layout};
use serde::{Deserialize, Serialize};

use crate::{Holding, Placement};

/// Asks a copy of a cell what it would bring to the cells of another layout, and after which job it has counted that.
///
/// The answer is `None` if it is not outside a job in time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountFor {
    /// The cell, and a job that it must have finished.
    pub after: Holding,
    /// The other layout.
    pub layout: Layout,
    /// How long it waits for the job that is under way.
    pub wait_ms: u32,
}
call!(57, CountFor => Option<(Forecast, Batch)>);

/// Asks in the same way how many bytes the cell's export for that layout would have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeasureExport(pub CountFor);
call!(62, MeasureExport => Option<u64>);

impl MeasureExport {
    /// The first format that has this call.
    pub const FORMAT: FormatVersion = FormatVersion(18);
}

/// The two layouts of one graph, from the entry that chose the new one until that has a stable checkpoint.
///
/// The old cells end with the job of the new layout's [`since`](crate::GraphEntry::since), and then export what they hold.
/// The new cells start by importing that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The old layout.
    pub from: LayoutId,
    /// The new one.
    pub to: LayoutId,
    /// Set if the nodes have no room for both. The export is then saved as the old layout's checkpoint of this batch, and
    /// the old cells stop when that is stable. Only then do the new ones start. The loss of a node may set it later.
    pub saved_as: Option<Batch>,
    /// Whether the new cells have finished their first job.
    pub is_imported: bool,
    /// The room that each of them has until then. It is 0 in an older format.
    #[serde(with = "Since::<18>")]
    pub cell_bytes: u64,
}

impl Placement {
    /// The migration in which `measure` is the old layout.
    pub fn migration_from(&self, measure: LayoutId) -> Option<Migration> {
        self.migrations.iter().copied().find(|migration| migration.from == measure)
    }

    /// The migration in which `measure` is the new layout.
    pub fn migration_to(&self, measure: LayoutId) -> Option<Migration> {
        self.migrations.iter().copied().find(|migration| migration.to == measure)
    }

    /// Whether the old cells of `migration` still run.
    pub fn runs_old_cells(&self, migration: Migration) -> bool {
        !self.measures[&migration.from].replica_nodes.is_empty()
    }

    /// Whether its new cells must not start yet, as the old ones have their memory.
    pub fn holds_back(&self, migration: Migration) -> bool {
        migration.saved_as.is_some() && self.runs_old_cells(migration)
    }
}
