//! What all cells know alike about one pass of a storm: who chooses, and where the hosts are.

use roundhouse_model::Coin;

use crate::layout::{Position, Side};
use crate::store::Store;

/// Keys of the pass's coin.
const PRINTS: u64 = 0;
const PARTS: u64 = 1;
const HOSTS: u64 = 2;
const LUCK: u64 = 3;

/// One pass, as one cell sees it.
#[derive(Clone, Copy)]
pub struct Venue {
    /// The side that has the shorter lines. The fewer lines there are to choose among, the fewer edges go unused.
    pub chooser: Side,
    /// How many cells the line of the chosen vertices has, and so how many hosts it can have.
    pub hosts_max: usize,
    /// The size of a line in this job.
    pub line_bytes: usize,
    first_host: usize,
    prints: Coin,
    parts: Coin,
    luck: Coin,
}

impl Venue {
    /// The venue of a job's pass, whose shared randomness is `coin`.
    pub fn new(store: &Store, line_bytes: usize, coin: Coin) -> Self {
        let chooser = store.layout.short_side();
        let (hosts_max, position) = (store.layout.line_len(chooser.other()), u64::from(store.here[chooser]));
        let first_host = coin.with(HOSTS).below(position, hosts_max as u64) as usize;
        let (prints, parts, luck) = (coin.with(PRINTS), coin.with(PARTS), coin.with(LUCK).with(position));
        Self { chooser, hosts_max, line_bytes, first_host, prints, parts, luck }
    }

    /// A short name for a vertex. Two that share one are taken for rivals, which can cost a pair but never spoil one.
    #[inline]
    pub fn print(&self, vertex: u64) -> u32 {
        self.prints.toss(vertex) as u32
    }

    /// Which of so many `hosts` of its line has a chosen vertex.
    #[inline]
    pub fn host_of(&self, vertex: u64, hosts: usize) -> usize {
        self.parts.below(vertex, hosts as u64) as usize
    }

    /// Where in this cell's line a host is.
    #[inline]
    pub fn position(&self, host: usize) -> Position {
        ((self.first_host + host) % self.hosts_max) as Position
    }

    /// A number from 0 to 1 for breaking ties.
    #[inline]
    pub fn luck(&self, key: u64) -> f32 {
        f32::from(self.luck.toss(key) as u16) / f32::from(u16::MAX)
    }
}
