//! Ids by which a measure can charge for a request. It charges once for each id, and the names that share one are several vertices.

use hashbrown::HashTable;
use roundhouse_model::{Coin, NamePiece, PLACING_BITS, Update};

/// For the ids of one side that have been named: one with the same placing bits, whose others are a seeded hash of the text.
pub(super) struct StandIns {
    coin: Coin,
    by_id: HashTable<(u64, u64)>,
}

impl StandIns {
    pub fn new(seed: u64) -> Self {
        Self { coin: Coin::new(seed), by_id: HashTable::new() }
    }

    /// Takes the `update` that is `piece`.
    pub fn hear(&mut self, update: &Update, piece: NamePiece) {
        let (coin, id) = (self.coin, update.src);
        let entry = self.by_id.entry(coin.toss(id), |it| it.0 == id, |it| coin.toss(it.0));
        let (_, hash) = entry.or_insert((id, 0)).into_mut();
        // The weight's last byte is no text.
        let words = [u64::from(update.weight << 8), update.dst, update.owner];
        *hash = words.into_iter().fold(if piece.is_first() { 0 } else { *hash }, |hash, word| coin.toss(hash ^ word));
    }

    pub fn of(&self, id: u64) -> u64 {
        let found = self.by_id.find(self.coin.toss(id), |it| it.0 == id);
        found.map_or(id, |(_, hash)| (id & PLACING_BITS) | (hash & !PLACING_BITS))
    }
}
