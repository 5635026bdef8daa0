//! The best few of many edges, in bounded memory.

use crate::store::Slot;

/// Keeps at least the `len` edges with the lowest keys, and never holds more than half as many again.
pub struct Shortlist {
    edges: Vec<(u32, [Slot; 2])>,
    len: usize,
    /// No key from here up can be among the lowest.
    bar: u32,
}

impl Shortlist {
    pub fn new(len: usize) -> Self {
        Self { edges: Vec::new(), len, bar: if len == 0 { 0 } else { u32::MAX } }
    }

    /// The lowest key that is no longer worth considering.
    pub fn bar(&self) -> u32 {
        self.bar
    }

    #[inline]
    pub fn consider(&mut self, key: u32, slots: [Slot; 2]) {
        if key >= self.bar {
            return;
        }
        let len_max = self.len + self.len.div_ceil(2);
        if self.edges.len() == self.edges.capacity() {
            self.edges.reserve_exact(self.edges.len().max(64).min(len_max - self.edges.len()));
        }
        self.edges.push((key, slots));
        if self.edges.len() == len_max {
            self.bar = self.edges.select_nth_unstable(self.len).1.0;
            self.edges.truncate(self.len);
        }
    }

    /// The edges, best first.
    pub fn finish(mut self) -> impl ExactSizeIterator<Item = (u32, [Slot; 2])> {
        self.edges.sort_unstable();
        self.edges.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_keys_come_out_first() {
        for len in [0, 1, 2, 7, 100] {
            let mut list = Shortlist::new(len);
            (0..1000).map(|i| i * 37 % 1000).for_each(|key| list.consider(key, [key; 2]));
            assert!(list.finish().take(len).map(|(key, _)| key).eq(0..len as u32));
        }
    }
}
