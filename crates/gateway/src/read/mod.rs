//! Which batch answers a read, and fetching what is in it.

mod catalog;
mod cells;
mod pages;
mod results;

pub(crate) use cells::{Cells, Patience};
pub(crate) use pages::Pages;
pub(crate) use results::{Results, Wanted};
