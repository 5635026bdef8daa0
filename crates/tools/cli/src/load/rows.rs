//! Rows on their way from the thread that reads them. They come in bunches, as handing each over took a quarter of a load's time.

use anyhow::{Error, Result};
use tokio::sync::mpsc::Receiver;

use super::source::Row;

pub struct Rows {
    bunches: Receiver<Result<Vec<Row>>>,
    /// Those that have come and were not wanted yet, and the error that came after them.
    spare: Vec<Row>,
    error: Option<Error>,
}

impl Rows {
    pub const BUNCH_LEN: usize = 512;

    pub fn new(bunches: Receiver<Result<Vec<Row>>>) -> Self {
        Self { bunches, spare: Vec::new(), error: None }
    }

    /// Up to `most` of the rows that have been read. It waits only for the first, and gives none at the end of the file.
    pub async fn take(&mut self, most: usize) -> Result<Option<Vec<Row>>> {
        while self.spare.len() < most && self.error.is_none() {
            match if self.spare.is_empty() { self.bunches.recv().await } else { self.bunches.try_recv().ok() } {
                Some(Ok(bunch)) => self.spare.extend(bunch),
                Some(Err(error)) => self.error = Some(error),
                None => break,
            }
        }
        if self.spare.is_empty() {
            return self.error.take().map_or(Ok(None), Err);
        }
        let rest = self.spare.split_off(most.min(self.spare.len()));
        Ok(Some(std::mem::replace(&mut self.spare, rest)))
    }
}
