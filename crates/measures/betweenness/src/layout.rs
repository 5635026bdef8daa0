//! Which cell stores an edge, and which is the home of a vertex.

use roundhouse_model::{Coin, mix};

use crate::Effort;
use crate::room::Room;
use crate::table::HASHED_SHELVES;
use crate::way::Ways;

/// What the cluster's coin is tossed for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Home,
    Shelf,
    Cluster,
    Sample,
    Source,
    Noise,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Coins {
    all: Coin,
    home: Coin,
    shelf: Coin,
}

/// What all cells know alike, and which of them this is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub me: usize,
    pub cells: usize,
    pub room: Room,
    pub effort: Effort,
    pub ways: Ways,
    pub has_demand: bool,
    pub coins: Coins,
    /// The bits of its ends that decide where an edge is stored.
    pub placing_bits: u64,
}

impl Layout {
    pub fn new(seed: u64, cells: usize, room: Room) -> Self {
        let coin = Coin::new(seed).with(u64::from_be_bytes(*b"routes\0\0"));
        let [home, shelf] = [Purpose::Home, Purpose::Shelf].map(|purpose| coin.with(purpose as u64));
        Self {
            me: 0,
            cells,
            room,
            effort: Effort::USUAL,
            ways: Ways::Undirected,
            has_demand: false,
            coins: Coins { all: coin, home, shelf },
            placing_bits: u64::MAX,
        }
    }

    pub fn coin(&self, purpose: Purpose) -> Coin {
        self.coins.all.with(purpose as u64)
    }

    /// The cell that keeps the directory's entry for `vertex`.
    #[inline]
    pub fn home(&self, vertex: u64) -> usize {
        self.coins.home.below(vertex, self.cells as u64) as usize
    }

    /// The cell that stores an edge. A hub's edges spread over all of them.
    #[inline]
    pub fn store_of(&self, a: u64, b: u64) -> usize {
        self.home(self.edge_key(a & self.placing_bits, b & self.placing_bits))
    }

    /// One number for an edge, whichever end comes first. It is keyed, so nobody can make many edges share one.
    #[inline]
    pub fn edge_key(&self, a: u64, b: u64) -> u64 {
        mix(self.coins.shelf.toss(a.min(b)) ^ a.max(b))
    }

    /// The shelf of `key` in a table that is spread by hash.
    #[inline]
    pub fn shelf(&self, key: u64) -> usize {
        self.coins.shelf.below(key, HASHED_SHELVES as u64) as usize
    }
}
