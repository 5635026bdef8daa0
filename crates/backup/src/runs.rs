//! Updates in a scratch file, in their order.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_host::{Disk, File};
use roundhouse_model::{LaneSet, Records, RecordsBuilder};

/// Runs of updates, each as the log gave it.
#[derive(Clone)]
pub(crate) struct Runs {
    file: Arc<dyn File>,
    pub places: Vec<Range<u64>>,
}

impl Runs {
    pub fn new(disk: &dyn Disk) -> Result<Self> {
        Ok(Self { file: disk.scratch()?, places: Vec::new() })
    }

    pub fn push(&mut self, records: &Records) -> Result<()> {
        let start = self.file.len_bytes()?;
        self.file.append(&postcard::to_stdvec(records)?)?;
        self.places.push(start..self.file.len_bytes()?);
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = Result<Records>> {
        self.places.iter().map(|place| {
            let mut bytes = vec![0; (place.end - place.start) as usize];
            self.file.read_at(place.start, &mut bytes)?;
            Ok(postcard::from_bytes(&bytes)?)
        })
    }

    /// A copy of the updates in `lanes`.
    pub fn only(&self, lanes: &LaneSet, disk: &dyn Disk) -> Result<Self> {
        let mut copy = Self::new(disk)?;
        for records in self.iter() {
            let mut chosen = RecordsBuilder::default();
            chosen.copy_for(lanes, &records?);
            copy.push(&chosen.finish())?;
        }
        Ok(copy)
    }
}
