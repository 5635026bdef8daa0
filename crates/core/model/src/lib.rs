//! The words that every part of Roundhouse shares: batches, updates, grids and hashes.
//!
//! ```
//! use roundhouse_model::{Lane, Records, RecordsBuilder, Update};
//!
//! let mut request = RecordsBuilder::default();
//! request.push(Lane(3), Update::insert(12, 40));
//! let records: Records = request.finish();
//! assert_eq!(records.updates().collect::<Vec<_>>(), [Update::insert(12, 40)]);
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod decimal;
mod formats;
mod generation;
mod grid;
mod hash;
mod ids;
mod name;
pub mod payload;
mod records;
mod shape;
mod timeline;
mod update;

pub use decimal::Decimal;
pub use formats::{FormatVersion, Since};
pub use generation::Generation;
pub use grid::Grid;
pub use hash::{Coin, mix};
pub use ids::{Batch, CellId, LayoutId, NodeId, Round};
pub use name::{
    NAME_BYTES_MAX, NamePiece, NameReader, Naming, PLACING_BITS, Purpose, candidate_id, checked_name, fnv,
    leading_csv_field, push_csv_field,
};
pub use records::{Lane, LaneSet, Record, Records, RecordsBuilder};
pub use shape::{Fields, Rules, Shape, op_named};
pub use timeline::{Ancestry, Lineage, Order, Position, Timeline};
pub use update::{Op, Term, Update};
