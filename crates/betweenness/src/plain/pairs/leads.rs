//! Lists as searches fetch them: in parts, the lightest hops first, and each hop with the weight of the way onward.
//!
//! Both spare a search most of what it would fetch in vain: the heavy edges of hubs, and the lists of dead ends.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::link::Link;
use crate::plain::lists::Lists;
use crate::plain::{Hop, Plain, lightest_onward};

/// The first part has this many hops, and each later one makes what has been fetched this many times longer.
const FIRST_PART_HOPS: usize = 12;
const PART_GROWTH: usize = 8;

/// Names one part of the list of one vertex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct PartId(pub u32);

impl PartId {
    pub const VERTICES_MAX: usize = 1 << 28;
    /// No list has that many parts.
    pub const NONE: Self = Self(u32::MAX);

    pub fn new(vertex: u32, part: u8) -> Self {
        Self(vertex << 4 | u32::from(part))
    }

    pub fn vertex(self) -> u32 {
        self.0 >> 4
    }

    /// Its heading, and where it is in a list of `length`.
    pub fn cut(self, length: usize) -> (Lead, Range<usize>) {
        let end = |part: u32| (FIRST_PART_HOPS * PART_GROWTH.pow(part)).min(length);
        let places = (self.0 & 15).checked_sub(1).map_or(0, end)..end(self.0 & 15);
        (Lead { hop: Hop { to: self.0, weight: places.len() as u32 }, onward: (places.end < length).into() }, places)
    }
}

/// A hop and its way onward. A part travels and lies behind a *heading* of the same size, which [`Lead::heading`] reads.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Lead {
    pub hop: Hop,
    /// A weight, rounded down to its four leading bits: how many were dropped, and then the last three.
    onward: u8,
}

impl Lead {
    /// Says nothing of the way onward.
    pub fn blind(hop: Hop) -> Self {
        Self { hop, onward: 0 }
    }

    fn round(weight: u32) -> u8 {
        let dropped = weight.ilog2().saturating_sub(3);
        ((dropped << 3) + (weight >> dropped)) as u8
    }

    #[inline]
    pub fn onward(self) -> u32 {
        let dropped = (u32::from(self.onward) >> 3).saturating_sub(1);
        (u32::from(self.onward) - (dropped << 3)) << dropped
    }

    /// Which part follows, how many hops it has, and whether its list has another.
    #[inline]
    pub fn heading(self) -> (PartId, usize, bool) {
        (PartId(self.hop.to), self.hop.weight as usize, self.onward == 1)
    }
}

/// A cell's own lists, ready to be fetched. It takes a byte for each hop.
pub(super) struct Leads<'a> {
    lists: &'a Lists,
    onwards: Vec<u8>,
}

impl<'a> Leads<'a> {
    /// Every vertex tells its neighbours the way onward from it, unless that is as light as any edge.
    pub async fn new(plain: &Plain<'_>, lists: &'a Lists, link: &mut Link) -> Self {
        let own = plain.numbering.of(link.me);
        let ways = (own.start as u32..own.end as u32).flat_map(|vertex| {
            let hops = lists.of(vertex);
            hops.iter().map(move |hop| [hop.to, hop.weight, vertex, lightest_onward(hops, hop.to)])
        });
        let news = ways.filter(|way| way[3] > plain.lightest).map(|way| (plain.numbering.home(way[0]), way));
        let mut onwards = vec![0; lists.hops.all().len()];
        link.shuffle(news, |_, [from, weight, to, onward]| {
            // A giant's hops are not at its home, and stay blind.
            if let Ok(at) = lists.of(from).binary_search(&Hop { weight, to }) {
                onwards[lists.places(from).start + at] = Lead::round(onward);
            }
        })
        .await;
        Self { lists, onwards }
    }

    /// One part behind its heading.
    pub fn part(&self, id: PartId) -> (Lead, impl ExactSizeIterator<Item = Lead>) {
        let list = self.lists.places(id.vertex());
        let (heading, places) = id.cut(list.len());
        let lead =
            move |at| Lead { hop: self.lists.hops.all()[list.start + at], onward: self.onwards[list.start + at] };
        (heading, places.map(lead))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_way_onward_is_rounded_down_by_less_than_an_eighth() {
        for weight in (1..5_000).chain((0..32).flat_map(|bits| [u32::MAX >> bits, 1 << bits])) {
            let rounded = Lead { onward: Lead::round(weight), ..Lead::zeroed() }.onward();
            assert!(rounded <= weight && weight - rounded <= weight / 8, "{weight} became {rounded}");
        }
    }
}
