//! Which batch answers a read, and fetching what is in it.

mod backlog;
mod catalog;
mod cells;
mod confirm;
mod edges;
mod names;
mod pager;
mod pages;
mod prices;
mod results;

pub(crate) use backlog::Backlogs;
pub(crate) use cells::{Cells, Patience};
pub(crate) use confirm::Confirmer;
pub(crate) use edges::{EdgeReader, EdgesOf};
pub(crate) use names::{Holder, NamePins, Names, NamesAt};
pub(crate) use pager::Pager;
pub(crate) use pages::{Pages, Span};
pub(crate) use prices::Prices;
pub(crate) use results::{ManualStatus, Results, Wanted};
