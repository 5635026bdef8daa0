//! A map of edges that can be searched from either end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use roundhouse_model::{Op, Update};

#[derive(Default)]
pub(crate) struct EdgeMap<T> {
    by_src: BTreeMap<(u64, u64), T>,
    by_dst: BTreeSet<(u64, u64)>,
}

impl<T: Copy> EdgeMap<T> {
    pub fn get(&self, edge: &Update) -> Option<T> {
        self.by_src.get(&(edge.src, edge.dst)).copied()
    }

    pub fn insert(&mut self, edge: &Update, value: T) {
        self.by_src.insert((edge.src, edge.dst), value);
        self.by_dst.insert((edge.dst, edge.src));
    }

    pub fn remove(&mut self, edge: &Update) {
        if self.by_src.remove(&(edge.src, edge.dst)).is_some() {
            self.by_dst.remove(&(edge.dst, edge.src));
        }
    }

    pub fn remove_src(&mut self, src: u64) {
        for ((_, dst), _) in self.by_src.extract_if(edges_of(src), |_, _| true) {
            self.by_dst.remove(&(dst, src));
        }
    }

    pub fn remove_dst(&mut self, dst: u64) {
        for (_, src) in self.by_dst.extract_if(edges_of(dst), |_| true) {
            self.by_src.remove(&(src, dst));
        }
    }

    /// Removes the edges that `update` deletes, if it deletes any.
    pub fn remove_deleted(&mut self, update: &Update) {
        if update.op == Op::Delete {
            self.remove(update);
        }
        if matches!(update.op, Op::DeleteLeft | Op::DeleteVertex) {
            self.remove_src(update.src);
        }
        if matches!(update.op, Op::DeleteRight | Op::DeleteVertex) {
            self.remove_dst(update.src);
        }
    }

    pub fn src_degree(&self, src: u64) -> u32 {
        self.by_src.range(edges_of(src)).count() as u32
    }

    pub fn dst_degree(&self, dst: u64) -> u32 {
        self.by_dst.range(edges_of(dst)).count() as u32
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, u64, T)> {
        self.by_src.iter().map(|(&(src, dst), &value)| (src, dst, value))
    }
}

fn edges_of(vertex: u64) -> RangeInclusive<(u64, u64)> {
    (vertex, 0)..=(vertex, u64::MAX)
}
