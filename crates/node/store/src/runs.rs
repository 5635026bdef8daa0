//! Updates in a scratch file, in their order.

use std::io;
use std::ops::Range;
use std::slice::SliceIndex;
use std::sync::Arc;

use roundhouse_environment::{Disk, File};
use roundhouse_model::{Lane, LaneSet, Records, RecordsBuilder, Update};

use crate::damaged;

/// A [`RunsBuilder`] ends a run at this size.
const RUN_BYTES: usize = 16 << 10;

/// Runs of updates, each as it was added.
#[derive(Clone)]
pub struct Runs {
    file: Arc<dyn File>,
    /// Where each is in the file.
    pub places: Vec<Range<u64>>,
}

impl Runs {
    /// None so far.
    pub fn new(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { file: disk.scratch()?, places: Vec::new() })
    }

    /// Adds a run.
    pub fn push(&mut self, records: &Records) -> io::Result<()> {
        let (start, checksum) = (self.file.len_bytes()?, crc32fast::hash(records.as_bytes()));
        self.file.append(&postcard::to_stdvec(&(records, checksum)).map_err(io::Error::other)?)?;
        self.places.push(start..self.file.len_bytes()?);
        Ok(())
    }

    /// All runs.
    pub fn iter(&self) -> impl Iterator<Item = io::Result<Records>> {
        self.places.iter().map(|place| self.read(place))
    }

    /// Visits the updates of the runs that have some `numbers`.
    pub fn for_each(
        &self,
        numbers: impl SliceIndex<[Range<u64>], Output = [Range<u64>]>,
        mut visit: impl FnMut(Update) -> io::Result<()>,
    ) -> io::Result<()> {
        self.places[numbers].iter().try_for_each(|place| self.read(place)?.updates().try_for_each(&mut visit))
    }

    /// A copy of the updates in `lanes`.
    pub fn only(&self, lanes: &LaneSet, disk: &dyn Disk) -> io::Result<Self> {
        let mut copy = Self::new(disk)?;
        for records in self.iter() {
            let mut chosen = RecordsBuilder::default();
            chosen.copy_for(lanes, &records?);
            copy.push(&chosen.finish())?;
        }
        Ok(copy)
    }

    fn read(&self, place: &Range<u64>) -> io::Result<Records> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_at(place.start, &mut bytes)?;
        match postcard::from_bytes::<(Records, u32)>(&bytes) {
            Ok((records, checksum)) if crc32fast::hash(records.as_bytes()) == checksum => Ok(records),
            _ => Err(damaged("a temporary file of updates")),
        }
    }
}

/// [`Runs`] that are made an update at a time, and have no lanes.
pub struct RunsBuilder {
    runs: Runs,
    last: RecordsBuilder,
}

impl RunsBuilder {
    /// None so far.
    pub fn new(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { runs: Runs::new(disk)?, last: RecordsBuilder::default() })
    }

    /// Adds an update.
    pub fn push(&mut self, update: Update) -> io::Result<()> {
        self.last.push(Lane(0), update);
        if self.last.len_bytes() >= RUN_BYTES { self.end_run().map(drop) } else { Ok(()) }
    }

    /// Has the next update begin a run, and returns how many come before that.
    pub fn end_run(&mut self) -> io::Result<usize> {
        if self.last.len_bytes() > 0 {
            self.runs.push(&std::mem::take(&mut self.last).finish())?;
        }
        Ok(self.runs.places.len())
    }

    /// All that was added.
    pub fn finish(mut self) -> io::Result<Runs> {
        self.end_run().map(|_| self.runs)
    }
}
