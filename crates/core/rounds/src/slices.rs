//! Writing an increment in slices, while its cell goes on to later jobs.
//!
//! The cell is [frozen](crate::Incremental::freeze), which takes next to no time. From then on it keeps whatever it is about to
//! change and has yet to write. So the bytes are those that it would have written at once, whenever the slices are taken.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::{Scratch, Stripes};

/// The memory that frozen cells share for what they keep. Clones share it too.
#[derive(Clone)]
pub struct Purse(Arc<AtomicUsize>);

impl Purse {
    /// One that has so many `bytes`.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(AtomicUsize::new(bytes)))
    }

    /// What is not lent.
    pub fn left_bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    /// Lends so many `bytes`, if it has them.
    pub fn lend(&self, bytes: usize) -> Option<Loan> {
        let taken = self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(bytes));
        taken.ok().map(|_| Loan { purse: self.clone(), bytes })
    }
}

/// Memory that goes back to its [`Purse`] when this is dropped.
pub struct Loan {
    purse: Purse,
    bytes: usize,
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.purse.0.fetch_add(self.bytes, Ordering::Relaxed);
    }
}

/// Where a frozen cell keeps things.
#[derive(Clone)]
pub struct Keep {
    /// In memory, while this has any.
    pub purse: Purse,
    /// Otherwise an array is written here at once, with all that it has left.
    pub scratch: Arc<dyn Scratch>,
}

/// How far the slices of an increment have come.
pub struct Bookmark {
    /// What the increment has beside the changes.
    pub stripes: Stripes,
    /// Of the bytes so far, if there are any.
    pub checksum: Option<u32>,
    /// How many of the cell's arrays are done.
    pub done_count: usize,
    /// The end of the last slice, which does not fill a block.
    pub unwritten: Vec<u8>,
    _loan: Loan,
}

impl Bookmark {
    /// The start of an increment, whose cell needs that `loan` for being frozen.
    pub fn new(stripes: Stripes, loan: Loan) -> Self {
        Self { stripes, checksum: None, done_count: 0, unwritten: Vec::new(), _loan: loan }
    }
}
