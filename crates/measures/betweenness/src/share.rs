//! All that one cell keeps between jobs.

use std::io::{self, Read, Write};

use roundhouse_rounds::{Format, Loader, Saver};

use crate::Summary;
use crate::directory::Directory;
use crate::layout::Layout;
use crate::ranking::Ranked;
use crate::regions::Regions;
use crate::room::Shape;
use crate::store::Store;

const FORMAT: Format = *b"routes/3";

pub(crate) struct Share {
    pub layout: Layout,
    pub store: Store,
    pub directory: Directory,
    /// A cache: any job may drop them.
    pub regions: Option<Regions>,
    /// The last result. Only one cell has its ranking.
    pub summary: Summary,
    pub shape: Shape,
    pub ranking: Vec<Ranked>,
    /// After the graph failed to contract, how many more changes to wait for before trying again.
    pub patience: u64,
}

impl Share {
    pub fn new(layout: Layout) -> Self {
        let (store, directory) = (Store::new(layout), Directory::new(layout));
        let (summary, shape, ranking) = Default::default();
        Self { layout, store, directory, regions: None, summary, shape, ranking, patience: 0 }
    }

    /// What it takes without its regions.
    pub fn vital_bytes(&self) -> usize {
        self.store.table().bytes() + self.directory.table().bytes() + size_of_val(&self.ranking[..])
    }

    pub fn held_bytes(&self) -> usize {
        self.vital_bytes() + self.regions.as_ref().map_or(0, Regions::bytes)
    }

    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.record(self.summary)?;
        saver.record(self.shape)?;
        saver.record([self.patience, u64::from(self.regions.is_some())])?;
        saver.list(&self.ranking)?;
        self.store.save(&mut saver)?;
        self.directory.save(&mut saver)?;
        self.regions.iter().try_for_each(|regions| regions.save(&mut saver))?;
        saver.finish()
    }

    pub fn load(layout: Layout, saved: &mut dyn Read) -> io::Result<Self> {
        let mut loader = Loader::new(saved, FORMAT)?;
        let (summary, shape) = (loader.record()?, loader.record()?);
        let [patience, has_regions]: [u64; 2] = loader.record()?;
        let (ranking, store) = (loader.list()?, Store::load(layout, &mut loader)?);
        let directory = Directory::load(layout, &mut loader)?;
        let regions = if has_regions == 1 { Some(Regions::load(layout, &mut loader)?) } else { None };
        loader.finish()?;
        Ok(Self { layout, store, directory, regions, summary, shape, ranking, patience })
    }
}
