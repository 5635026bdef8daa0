//! The kinds of measure that a graph can be created with.

use std::sync::Arc;

use roundhouse_model::{Grid, Since};
use serde::{Deserialize, Serialize};

use crate::{Costs, Definition, Measure, Setup};

const REFRESH_MS_MAX: u64 = 60_000;

/// A kind of measure, such as the matching: all that the rest of the engine knows about it.
pub trait Kind: Send + Sync {
    /// What clients call it, in a graph's definition and in the path of its result.
    fn name(&self) -> &'static str;

    /// Whether edges go from a left vertex to a right one. If not, both ends are of one kind.
    fn is_bipartite(&self) -> bool;

    /// Whether edges have weights. `None` if each graph says so for itself.
    fn is_weighted(&self) -> Option<bool>;

    /// Whether readers count the milliseconds. Its cells then run on two nodes, and get a job as soon as they are free.
    fn is_urgent(&self) -> bool;

    /// Whether its graphs may be defined with this optional field, such as `directed`.
    fn takes(&self, _field: &str) -> bool {
        false
    }

    /// Whether cells of this setup may need much less memory in a [lean](Layout::is_lean) layout.
    fn gains_by_being_lean(&self, _setup: Setup) -> bool {
        false
    }

    /// Up to what need the cells of `layout` are quicker than more of them would be.
    fn unspread_bytes_max(&self, _definition: &Definition, _layout: &Layout) -> u64 {
        0
    }

    /// Whether it has a method for [`Method::Exact`].
    fn has_exact_method(&self) -> bool {
        false
    }

    /// The measure of one graph. Every node builds its own, so it must depend on nothing but the arguments.
    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure>;

    /// What an [`Outcome::summary`](crate::Outcome::summary) says, or `None` if it is not this kind's.
    fn figures(&self, summary: &[u8]) -> Option<Figures>;

    /// How many edges a summary counts, with all else that it tells of and that takes the room of one.
    fn stored_edges(&self, summary: &[u8]) -> u64 {
        self.figures(summary).map_or(0, |figures| figures.edges)
    }

    /// If a summary is that of a poor result: what is wrong with it, and what would help. The status shows this.
    fn warning(&self, _summary: &[u8]) -> Option<String> {
        None
    }

    /// Whether its result lists the best vertices. They are then in table 0 of the view of cell 0: the vertex of rank r,
    /// from 0, at id 2r, and the bits of its score, an `f64`, at id 2r + 1.
    fn ranks_vertices(&self) -> bool {
        false
    }

    /// Where the result with this summary has its claims, if this kind has any. Backups keep them.
    fn claims(&self, _summary: &[u8]) -> Option<ClaimsTable> {
        None
    }

    /// The table of the cells' views that has each pair by its left end, if this kind has pairs. An archive keeps their changes.
    fn pairs_table(&self) -> Option<u8> {
        None
    }
}

/// The claims of one result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimsTable {
    /// The table of the cells' views that maps each claimed edge to its owner.
    pub table: u8,
    /// How many entries that has in all cells together.
    pub count: u64,
}

/// The most claims in one import.
pub const IMPORTED_CLAIMS_MAX: u32 = 256;
/// A layout with this [`Layout::claims_min`] takes a dispatcher's tick on any grid, also with text ids. No older format has one so high.
pub const TICK_CLAIMS_MIN: u32 = 1_100;

/// How a layout's results are computed. A graph changes its method by moving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// By cells that exchange messages. It suits any grid.
    #[default]
    Distributed,
    /// By one cell, which has the whole graph and solves it exactly. That takes more memory for each vertex.
    Exact,
}

/// What the cluster chooses for a graph. Results depend on it, so it is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Its seed, its grid and its caps.
    pub setup: Setup,
    /// The memory to which a cell should fit its working memory.
    pub working_quota_bytes: u64,
    /// The memory that the smallest worker has for all its cells. `None` if every cell can have a worker to itself.
    pub shared_quota_bytes: Option<u64>,
    /// The grid of an urgent graph that spans the cluster. Optional work should leave room for a cell of that.
    pub urgent_grid: Grid,
    /// Whether its cells keep only the working memory that they cannot do without. It is for a graph that would otherwise be full.
    #[serde(with = "Since::<15>")]
    pub is_lean: bool,
    /// Being lean does not take a job below this many claims. Unless it is 0, text ids do not take it below [`IMPORTED_CLAIMS_MAX`].
    /// See also [`TICK_CLAIMS_MIN`].
    #[serde(with = "Since::<16>")]
    pub claims_min: u32,
    /// How its results are computed.
    #[serde(with = "Since::<17>")]
    pub method: Method,
    /// Whether a matching that is [distributed](Method::Distributed) is solved in blocks, and not by the auction.
    #[serde(with = "Since::<17>")]
    pub has_blocks: bool,
    /// Whether its cells are charged what they take, however large they may become. Older layouts charge more in large cells.
    #[serde(with = "Since::<17>")]
    pub has_real_charges: bool,
    /// Whether its graph was busy when it moved here. The import then ends as early as it can, with a loose bound on what the cells need.
    /// The log has another in the [forecast](Measure::forecast_need), and gives the cells a further job in any case.
    #[serde(with = "Since::<18>")]
    pub has_hurried_import: bool,
    /// Whether each cell of a graph with demand may take the memory to route all of it alone.
    #[serde(with = "Since::<18>")]
    pub has_room_for_demand: bool,
}

impl Layout {
    /// That of cells which have their nodes to themselves, as in a test.
    pub fn alone(setup: Setup) -> Self {
        let (working_quota_bytes, urgent_grid) = (setup.cell_bytes_max, setup.grid);
        Self {
            setup,
            working_quota_bytes,
            shared_quota_bytes: None,
            urgent_grid,
            is_lean: false,
            claims_min: 0,
            method: Method::Distributed,
            has_blocks: false,
            has_real_charges: false,
            has_hurried_import: false,
            has_room_for_demand: false,
        }
    }
}

/// The headline of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Figures {
    /// How many edges the graph has.
    pub edges: u64,
    /// The contract's digest of the graph. It proves a restore.
    pub graph_digest: u64,
    /// Further fields of `GET /v1/graphs/{graph}/{measure}`, for a kind that has no route of its own.
    pub others: Vec<(&'static str, u64)>,
}

/// The kinds that a program knows.
#[derive(Clone, Default)]
pub struct Kinds(Vec<Arc<dyn Kind>>);

impl Kinds {
    /// These and `kind`, which replaces any of the same name.
    #[must_use]
    pub fn with(mut self, kind: impl Kind + 'static) -> Self {
        self.0.retain(|other| other.name() != kind.name());
        self.0.push(Arc::new(kind));
        self
    }

    /// The kind called `name`.
    pub fn get(&self, name: &str) -> Option<&Arc<dyn Kind>> {
        self.0.iter().find(|kind| kind.name() == name)
    }

    /// The definition that a client means, or what is wrong with it.
    pub fn define(&self, measure: &str, is_weighted: Option<bool>) -> Result<Definition, String> {
        let names = || Vec::from_iter(self.0.iter().map(|kind| kind.name())).join(", ");
        let kind = self.get(measure).ok_or_else(|| format!("the measure is one of: {}", names()))?;
        match (kind.is_weighted(), is_weighted) {
            (Some(fixed), Some(asked)) if fixed != asked => Err(format!("weighted is always {fixed} for {measure}")),
            (fixed, asked) => Ok(Definition::new(measure, fixed.or(asked) == Some(true))),
        }
    }

    /// As [`Kind::takes`].
    pub fn takes(&self, measure: &str, field: &str) -> bool {
        self.get(measure).is_some_and(|kind| kind.takes(field))
    }

    /// `plain` with the fields that only some kinds take, or what is wrong with those.
    pub fn refine(
        &self,
        plain: Definition,
        directed: Option<bool>,
        refresh_ms: Option<u64>,
    ) -> Result<Definition, String> {
        for (field, is_given) in [("directed", directed.is_some()), ("refresh_ms", refresh_ms.is_some())] {
            if is_given && !self.takes(&plain.measure, field) {
                return Err(format!("{field} does not apply to {}", plain.measure));
            }
        }
        match refresh_ms.unwrap_or(plain.refresh_ms) {
            refresh_ms @ ..=REFRESH_MS_MAX => {
                Ok(Definition { is_directed: directed == Some(true), refresh_ms, ..plain })
            }
            _ => Err(format!("refresh_ms is from 0 to {REFRESH_MS_MAX}")),
        }
    }

    /// `plain` with `costs`, or what is wrong with those.
    pub fn with_costs(&self, plain: Definition, costs: Costs) -> Result<Definition, String> {
        if costs != Costs::default() && !self.takes(&plain.measure, "objective") {
            return Err(format!("objective, unmatched_cost and switch_cost do not apply to {}", plain.measure));
        }
        plain.with_costs(costs)
    }

    /// `definition` with text ids if they are asked for, or what is wrong with that.
    pub fn with_ids(&self, definition: Definition, has_text_ids: bool) -> Result<Definition, String> {
        match has_text_ids && !self.takes(&definition.measure, "ids") {
            true => Err(format!("text ids do not apply to {}", definition.measure)),
            false => Ok(Definition { has_text_ids, ..definition }),
        }
    }

    /// `definition` with `demand` if that is given, or what is wrong with it.
    pub fn with_demand(&self, definition: Definition, demand: Option<bool>) -> Result<Definition, String> {
        match demand.is_some() && !self.takes(&definition.measure, "demand") {
            true => Err(format!("demand does not apply to {}", definition.measure)),
            false => Ok(Definition { has_demand: demand == Some(true), ..definition }),
        }
    }

    /// The measure of a graph, unless this program lacks its kind.
    pub fn build(&self, definition: &Definition, layout: &Layout) -> Option<Arc<dyn Measure>> {
        Some(self.get(&definition.measure)?.build(definition, layout))
    }
}
