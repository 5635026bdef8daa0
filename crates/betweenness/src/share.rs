//! All that one cell keeps between jobs.

use std::io::{self, Read, Write};

use crate::directory::Directory;
use crate::layout::Layout;
use crate::ranking::Ranked;
use crate::regions::Regions;
use crate::room::Shape;
use crate::store::Store;
use crate::{Summary, saved};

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
        saved::write(out, &self.summary)?;
        saved::write(out, &self.shape)?;
        saved::write(out, &[self.patience, u64::from(self.regions.is_some())])?;
        saved::write_list(out, &self.ranking)?;
        self.store.save(out)?;
        self.directory.save(out)?;
        self.regions.iter().try_for_each(|regions| regions.save(out))
    }

    pub fn load(layout: Layout, saved: &mut dyn Read) -> io::Result<Self> {
        let (summary, shape) = (saved::read(saved)?, saved::read(saved)?);
        let [patience, has_regions]: [u64; 2] = saved::read(saved)?;
        let (ranking, store) = (saved::read_list(saved)?, Store::load(layout, saved)?);
        let directory = Directory::load(layout, saved)?;
        let regions = if has_regions == 1 { Some(Regions::load(layout, saved)?) } else { None };
        Ok(Self { layout, store, directory, regions, summary, shape, ranking, patience })
    }
}
