//! What one cell searches: its own district, and a *rim* around it that is as many hops deep as there is room for.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::districts;
use crate::link::Link;
use crate::order::Place;
use crate::plain::lists::Lists;
use crate::plain::{Hop, Plain};
use crate::queue::Queue;
use crate::room::Allowance;
use crate::table::{grow, grown_bytes};

/// With a shallower rim, bands save too little over waves.
const RIM_HOPS_MIN: usize = 4;
/// The far end of a hop that leaves the patch.
const OUTSIDE: u32 = u32::MAX;

/// A vertex, as all cells name it. Its place says whose district it is in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Name {
    pub place: Place,
    pub number: u32,
}

/// Some cells, with a bit for each.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Holders(u64);

impl Holders {
    pub fn cells(self) -> impl Iterator<Item = usize> + Clone {
        let rest = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        rest.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }
}

/// How large a patch is, or one layer of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub vertices: usize,
    pub hops: usize,
}

/// What a home tells each holder of a vertex.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Introduction {
    name: Name,
    degree: u32,
    holders: Holders,
}

/// Its vertices are numbered in the order of their names, so that neighbours are mostly close in memory.
pub(in crate::plain) struct Patch {
    pub(super) names: Vec<Name>,
    /// The vertices of the district, and who has each of them, this cell included.
    pub(super) own: Range<u32>,
    holders: Vec<Holders>,
    starts: Vec<u32>,
    hops: Vec<Hop>,
}

/// What a home knows of the patches that its vertices are in.
struct Rims {
    places: Vec<Place>,
    holders: Vec<Holders>,
    /// For each hop out from the districts, the vertices that it added, each with the cell that it added it for.
    layers: Vec<Vec<[u32; 2]>>,
}

impl Size {
    /// What a patch takes.
    pub fn bytes(self) -> usize {
        (self.vertices + 1) * (size_of::<Name>() + 4 + size_of::<Holders>()) + self.hops * size_of::<Hop>()
    }
}

impl Patch {
    /// `None` if the graph is not deep, or some patch does not fit. `room` is what is free beside the lists,
    /// and what is free once they are dropped.
    pub async fn gather(plain: &Plain<'_>, lists: &Lists, link: &mut Link, room: [Allowance; 2]) -> Option<Self> {
        let [allowance, without_lists] = room;
        let may_have_rims = plain.layout.effort.rim_hops_max >= RIM_HOPS_MIN && link.cells <= u64::BITS as usize;
        (may_have_rims && lists.giant_hops == 0).then_some(())?;
        let places = districts::draw(plain, lists, link, allowance).await?;

        // The rims may come to as many vertices as the districts, and half as many again.
        let entries_max = plain.residents_max() * 3 / 2;
        let rims_bytes = plain.residents_max() * (4 + size_of::<Holders>()) + grown_bytes::<[u32; 2]>(entries_max);
        link.set_window(allowance.window_beside(rims_bytes + grown_bytes::<[u32; 2]>(entries_max))?);
        let mut rims = Rims::spread(plain, lists, link, places, entries_max).await;

        let window_bytes = allowance.narrowest_window_bytes();
        let building = allowance.less(rims_bytes + 2 * window_bytes);
        let fits = |size: Size| building.fits(size.bytes() + 8 * size.vertices) && super::fits(size, without_lists);
        let sizes = rims.sizes(lists, link).await;
        let own_depth = sizes.iter().take_while(|&&size| fits(size)).count();
        let depth = link.share(own_depth as u64).await.into_iter().min()?.checked_sub(1)? as usize;
        (depth >= RIM_HOPS_MIN).then_some(())?;
        rims.narrow(lists, depth);
        link.set_window(window_bytes);
        Some(Self::fetch(&rims, lists, link, sizes[depth]).await)
    }

    async fn fetch(rims: &Rims, lists: &Lists, link: &mut Link, size: Size) -> Self {
        let held = || (lists.first..).zip(rims.places.iter().zip(&rims.holders));
        let introductions = held().flat_map(|(number, (&place, &holders))| {
            let degree = lists.of(number).len() as u32;
            holders.cells().map(move |cell| (cell, Introduction { name: Name { place, number }, degree, holders }))
        });
        // They take no more than the hops and the numbers will.
        let mut all = Vec::with_capacity(size.vertices);
        link.shuffle(introductions, |_, introduction| all.push(introduction)).await;
        all.sort_unstable_by_key(|it| it.name);
        let before = |cell| all.partition_point(|it| it.name.place.cell(link.cells) < cell);
        let own = before(link.me)..before(link.me + 1);
        let (mut starts, holders) = (Vec::with_capacity(all.len() + 1), all[own.clone()].iter().map(|it| it.holders));
        all.iter().for_each(|it| starts.push(starts.last().unwrap_or(&0) + it.degree));
        starts.push(size.hops as u32);
        let (names, holders): (Vec<Name>, _) = (all.iter().map(|it| it.name).collect(), holders.collect());
        drop(all);

        let mut numbers: Vec<[u32; 2]> = names.iter().zip(0..).map(|(name, vertex)| [name.number, vertex]).collect();
        numbers.sort_unstable();
        let local = |number| numbers.binary_search_by_key(&number, |it| it[0]).map_or(OUTSIDE, |at| numbers[at][1]);
        let ways = held().flat_map(|(from, (_, holders))| {
            let ways_for = move |cell| lists.of(from).iter().map(move |hop| (cell, [from, hop.weight, hop.to]));
            holders.cells().flat_map(ways_for)
        });
        // Each start is the end of its list so far. The lists fill backwards, so the heaviest hop ends up first.
        let mut hops = vec![Hop::default(); size.hops];
        link.shuffle(ways, |_, [from, weight, to]| {
            let start = &mut starts[local(from) as usize];
            *start -= 1;
            hops[*start as usize] = Hop { weight, to: local(to) };
        })
        .await;
        Self { names, own: own.start as u32..own.end as u32, holders, starts, hops }
    }

    pub(super) fn size(&self) -> Size {
        Size { vertices: self.names.len(), hops: self.hops.len() }
    }

    pub(super) fn find(&self, name: Name) -> Option<u32> {
        self.names.binary_search(&name).ok().map(|vertex| vertex as u32)
    }

    pub(super) fn holders(&self, own_vertex: u32) -> Holders {
        self.holders[(own_vertex - self.own.start) as usize]
    }

    /// All hops of `vertex`. Those that leave the patch lead to no vertex of it.
    #[inline]
    pub(super) fn hops(&self, vertex: u32) -> &[Hop] {
        &self.hops[self.starts[vertex as usize] as usize..self.starts[vertex as usize + 1] as usize]
    }

    #[inline]
    pub(super) fn heaviest(&self, vertex: u32) -> u64 {
        self.hops(vertex)[0].weight.into()
    }

    /// How far it is from the district to a vertex that has a neighbour outside the patch, if any has.
    pub(super) fn rim_width(&self) -> Option<u64> {
        let (mut distances, mut queue) = (vec![u64::MAX; self.names.len()], Queue::new(self.names.len()));
        for vertex in (0..self.names.len() as u32).filter(|&it| self.hops(it).iter().any(|hop| hop.to == OUTSIDE)) {
            distances[vertex as usize] = 0;
            queue.offer(vertex, 0);
        }
        loop {
            let (vertex, distance) = queue.pop()?;
            if self.own.contains(&vertex) {
                return Some(distance);
            }
            for hop in self.hops(vertex) {
                let offered = distance + u64::from(hop.weight);
                if let Some(known) = distances.get_mut(hop.to as usize).filter(|known| offered < **known) {
                    *known = offered;
                    queue.offer(hop.to, offered);
                }
            }
        }
    }
}

impl Rims {
    /// Widens all districts by a hop a round, until some home has `entries_max` in its layers.
    async fn spread(plain: &Plain<'_>, lists: &Lists, link: &mut Link, places: Vec<Place>, entries_max: usize) -> Self {
        let cells = link.cells;
        let mut holders: Vec<Holders> = places.iter().map(|place| Holders(1 << place.cell(cells))).collect();
        let (mut layers, mut entries) = (Vec::<Vec<[u32; 2]>>::new(), 0);
        loop {
            let districts = (lists.first..).zip(&places).map(|(vertex, place)| [vertex, place.cell(cells) as u32]);
            let told = districts.take(if layers.is_empty() { places.len() } else { 0 });
            let told = told.chain(layers.last().into_iter().flatten().copied());
            let mut layer = Vec::new();
            link.post(u8::from(entries == entries_max));
            let hear = |vertex: u32, cell: u32| {
                let own = &mut holders[(vertex - lists.first) as usize];
                if own.0 & 1 << cell == 0 && entries < entries_max {
                    (own.0, entries) = (own.0 | 1 << cell, entries + 1);
                    grow(&mut layer).push([vertex, cell]);
                }
            };
            lists.tell_neighbours(plain, link, told, hear).await;
            layers.push(layer);
            // A layer with gaps would do no harm, as the rim's width is measured afterwards.
            if link.notices::<u8>().contains(&1) || layers.len() == plain.layout.effort.rim_hops_max {
                return Self { places, holders, layers };
            }
        }
    }

    /// The size of this cell's patch for each depth of the rim, from none on.
    async fn sizes(&self, lists: &Lists, link: &mut Link) -> Vec<Size> {
        let (cells, depths) = (link.cells, self.layers.len() + 1);
        let mut added = vec![[0u32; 2]; cells * depths];
        let districts = (lists.first..).zip(&self.places).map(|(vertex, place)| (vertex, place.cell(cells), 0));
        let layers = self.layers.iter().zip(1..);
        let rims = layers.flat_map(|(layer, depth)| layer.iter().map(move |it| (it[0], it[1] as usize, depth)));
        for (vertex, cell, depth) in districts.chain(rims) {
            let [vertices, hops] = &mut added[cell * depths + depth];
            (*vertices, *hops) = (*vertices + 1, *hops + lists.of(vertex).len() as u32);
        }
        let mut sizes = vec![Size::default(); depths];
        let receive = |depth: usize, [vertices, hops]: [u32; 2]| {
            for size in &mut sizes[depth..] {
                (size.vertices, size.hops) = (size.vertices + vertices as usize, size.hops + hops as usize);
            }
        };
        link.scatter(|cell| added[cell * depths..][..depths].iter().copied(), receive).await;
        sizes
    }

    /// Takes back the layers beyond `depth`.
    fn narrow(&mut self, lists: &Lists, depth: usize) {
        for [vertex, cell] in std::mem::take(&mut self.layers).into_iter().skip(depth).flatten() {
            self.holders[(vertex - lists.first) as usize].0 &= !(1 << cell);
        }
    }
}
