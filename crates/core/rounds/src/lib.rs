//! What a measure is: a grid of deterministic cells that exchange messages in rounds.
//!
//! A *job* takes a measure from one published batch to the next. Each cell is handed the job's updates, and then all
//! cells step together, each sending one message to each of its peers, until all say in the same round that they are
//! done. A cell has no clock, socket or file, so a message's bytes follow from its name (batch, round, from, to). That
//! is what lets the runtime run a cell twice, lose it, or replay it, without any two copies agreeing on anything.
//!
//! [`Lockstep`] runs a whole grid in one process. It is the meaning that the distributed runtime must reproduce.
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_matching::Matching;
//! use roundhouse_model::{Batch, CellId, Grid, Update};
//! use roundhouse_rounds::{Lockstep, Setup};
//!
//! let setup = Setup { seed: 7, grid: Grid::new(2, 2), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
//! let [mut calm, mut troubled] = [(); 2].map(|()| Lockstep::new(Arc::new(Matching::new(setup))));
//! for batch in 1..=3 {
//!     let updates = [Update::insert(batch, 10), Update::insert(1, 10 + batch)];
//!     assert_eq!(calm.run(Batch(batch), &updates), troubled.run(Batch(batch), &updates));
//!     // A cell that is lost and loaded again makes no difference to what follows.
//!     troubled.reload(CellId(0));
//! }
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod definition;
mod edges;
mod increments;
mod kind;
mod lockstep;
mod measure;
mod migration_plan;
mod named;
mod need;
mod prices;
mod saved;
mod scratch;
mod slices;
mod stopping;
mod view;

pub use definition::{Costs, Definition};
pub use edges::{EDGES_TABLE, EdgeChange, EdgeSource, INCOMING_TABLE, Loss, Neighbour, Side, Tally};
pub use increments::{Coverage, Incremental, Stripes, Unsaved};
pub use kind::{ClaimsTable, Figures, IMPORTED_CLAIMS_MAX, Kind, Kinds, Layout, Method, TICK_CLAIMS_MIN};
pub use lockstep::{JobReport, Lockstep};
pub use measure::{Cell, Measure, Moment, Outcome, Setup, Step};
pub use migration_plan::{Forecast, charges, import_order};
pub use named::{
    LiveNames, NAME_TABLES, NameTables, Nameable, Named, Namer, ViewedNames, WeakNameTables, may_hide_a_change,
    names_key,
};
pub use need::{Need, Ramp, Slope};
pub use prices::{Proof, Tariff, Witness, Witnesses};
pub use saved::{Format, Loader, Saver, ensure};
pub use scratch::{MemoryScratch, Scratch, ScratchFailed, ScratchFile};
pub use slices::{Bookmark, Keep, Loan, Purse};
pub use stopping::{end_if_unwanted, while_wanted};
pub use view::{Change, Key, View};
