//! All that one cell keeps between jobs.

use std::io::{self, Read, Write};

use roundhouse_model::Coin;
use roundhouse_rounds::{Format, Loader, Saver};

use crate::census::Censuses;
use crate::directory::Directory;
use crate::layout::Layout;
use crate::plain::{Plain, Retained};
use crate::ranking::{Ranked, Ties};
use crate::regions::Regions;
use crate::room::Shape;
use crate::store::Store;
use crate::{Freight, Summary};

const FORMAT: Format = *b"routes/4";
/// Marks saved pairs that a bound can be proved from. Those of release 0.2.0 have a 1, and are dropped.
const SOUND_PAIRS: u64 = 2;

pub(crate) struct Share {
    pub layout: Layout,
    pub store: Store,
    pub directory: Directory,
    /// The layer for text ids saves its names itself.
    pub ties: Ties,
    /// A cache: any job may drop them.
    pub regions: Option<Regions>,
    /// Another, for a graph that has no regions.
    pub retained: Option<Retained>,
    /// The last result. Only one cell has its ranking.
    pub summary: Summary,
    /// Only a graph with demand has this.
    pub freight: Option<Freight>,
    pub shape: Shape,
    pub ranking: Vec<Ranked>,
    /// After the graph failed to contract, how many more changes to wait for before trying again.
    pub patience: u64,
    /// How many jobs since the last revision were small enough for one, and yet drew new pairs.
    pub setbacks: u64,
}

impl Share {
    pub fn new(layout: Layout) -> Self {
        let (store, directory) = (Store::new(layout), Directory::new(layout));
        let (summary, shape, ranking) = Default::default();
        Self {
            layout,
            store,
            directory,
            ties: Ties::default(),
            regions: None,
            retained: None,
            summary,
            freight: layout.has_demand.then(Freight::default),
            shape,
            ranking,
            patience: 0,
            setbacks: 0,
        }
    }

    /// What it takes without its caches.
    pub fn vital_bytes(&self) -> usize {
        self.store.table().bytes() + self.directory.table().bytes() + size_of_val(&self.ranking[..])
    }

    pub fn held_bytes(&self) -> usize {
        self.vital_bytes()
            + self.regions.as_ref().map_or(0, Regions::bytes)
            + self.retained.as_ref().map_or(0, Retained::bytes)
    }

    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.record(self.summary)?;
        saver.record(self.shape)?;
        let retained = if self.retained.is_some() { SOUND_PAIRS } else { 0 };
        saver.record([self.patience, self.setbacks, self.regions.is_some().into(), retained])?;
        saver.list(&self.ranking)?;
        self.store.save(&mut saver)?;
        self.directory.save(&mut saver)?;
        self.regions.iter().try_for_each(|regions| regions.save(&mut saver))?;
        self.retained.iter().try_for_each(|retained| retained.save(&mut saver))?;
        self.freight.into_iter().try_for_each(|freight| saver.record(freight))?;
        saver.finish()
    }

    pub fn load(layout: Layout, saved: &mut dyn Read) -> io::Result<Self> {
        let mut loader = Loader::new(saved, FORMAT)?;
        let (summary, shape) = (loader.record()?, loader.record()?);
        let [patience, setbacks, has_regions, retained]: [u64; 4] = loader.record()?;
        let (ranking, store) = (loader.list()?, Store::load(layout, &mut loader)?);
        let directory = Directory::load(layout, &mut loader)?;
        let regions = if has_regions == 1 { Some(Regions::load(layout, &mut loader)?) } else { None };
        let retained =
            (retained > 0).then(|| Retained::load(&mut loader)).transpose()?.filter(|_| retained == SOUND_PAIRS);
        let freight = layout.has_demand.then(|| loader.record()).transpose()?;
        loader.finish()?;
        Ok(Self {
            layout,
            store,
            directory,
            ties: Ties::default(),
            regions,
            retained,
            summary,
            freight,
            shape,
            ranking,
            patience,
            setbacks,
        })
    }

    /// The graph as the searches without contraction need it. `lightest` is the least weight of any edge.
    pub fn plain<'a>(&'a self, censuses: &'a Censuses, lightest: u32, coin: Coin) -> Plain<'a> {
        Plain::new(self, censuses, lightest, coin)
    }
}
