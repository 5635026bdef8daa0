//! What one cell searches: its own district, and a *rim* around it that is as many hops deep as there is room for.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::districts;
use super::rims::{Holders, Rims};
use crate::adjacency::{Adjacency, degree_list};
use crate::allowance::Allowance;
use crate::link::Link;
use crate::order::Place;
use crate::plain::lists::Lists;
use crate::plain::{Hop, Plain};
use crate::queue::Queue;

/// With a shallower rim, bands save too little over waves.
const RIM_HOPS_MIN: usize = 4;
/// What fetching a patch takes for a vertex besides: its introduction, of which a part is made up for by the hops that
/// come later, or its number.
const FETCHING_VERTEX_BYTES: usize = 12;
/// The far end of a hop that leaves the patch.
const OUTSIDE: u32 = u32::MAX;

/// A vertex, as all cells name it. Its place says whose district it is in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Name {
    pub place: Place,
    pub number: u32,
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
    /// The heaviest first.
    hops: Adjacency<Hop>,
}

impl Size {
    /// What a patch takes.
    pub fn bytes(self) -> usize {
        self.vertices * (size_of::<Name>() + size_of::<Holders>()) + Adjacency::<Hop>::bytes(self.vertices, self.hops)
    }
}

impl Patch {
    /// `None` if the graph is not deep, or some patch would not fit. It is made in what is free `beside_lists`, and is to
    /// be searched in `allowance`, once the lists are dropped.
    pub async fn gather(
        plain: &Plain<'_>,
        lists: &Lists,
        link: &mut Link,
        beside_lists: Allowance,
        allowance: Allowance,
    ) -> Option<Self> {
        let may_have_rims = plain.layout.effort.rim_hops_max >= RIM_HOPS_MIN && link.cells <= Holders::CELLS_MAX;
        if !may_have_rims || lists.giant_hops > 0 {
            return None;
        }
        let places = districts::draw(plain, lists, link, beside_lists).await?;
        // A layer may be copied as it grows.
        link.set_window(beside_lists.window_beside(2 * Rims::bytes(plain))?);
        let mut rims = Rims::spread(plain, lists, link, places).await;

        let window_bytes = allowance.narrowest_window_bytes();
        let fetching = beside_lists.less(Rims::bytes(plain) + 2 * window_bytes);
        let fits = |&&size: &&Size| {
            fetching.fits(size.bytes() + size.vertices * FETCHING_VERTEX_BYTES) && super::is_searchable(size, allowance)
        };
        let sizes = rims.sizes(lists, link).await;
        let depths = link.least(sizes.iter().take_while(fits).count() as u64).await as usize;
        let depth = depths.checked_sub(1).filter(|&depth| depth >= RIM_HOPS_MIN)?;
        rims.narrow(lists, depth);
        link.set_window(window_bytes);
        Some(Self::fetch(&rims, lists, link, sizes[depth]).await)
    }

    async fn fetch(rims: &Rims, lists: &Lists, link: &mut Link, size: Size) -> Self {
        let introductions = rims.held(lists).flat_map(|(name, holders)| {
            let introduction = Introduction { name, degree: lists.of(name.number).len() as u32, holders };
            holders.cells().map(move |cell| (cell, introduction))
        });
        let mut all = Vec::with_capacity(size.vertices);
        link.shuffle(introductions, |_, introduction| all.push(introduction)).await;
        // The degrees come from letters, and say how much is allocated.
        let hop_count: usize = all.iter().map(|it| it.degree as usize).sum();
        assert_eq!(hop_count, size.hops, "the degrees do not add up to the patch that was found to fit");
        all.sort_unstable_by_key(|it| it.name);
        let before = |cell| all.partition_point(|it| it.name.place.cell(link.cells) < cell);
        let own = before(link.me)..before(link.me + 1);
        let holders = all[own.clone()].iter().map(|it| it.holders).collect();
        let names: Vec<Name> = all.iter().map(|it| it.name).collect();
        let mut hops = Adjacency::with_degrees(degree_list(all.len(), all.into_iter().map(|it| it.degree)));

        let mut numbers: Vec<[u32; 2]> = names.iter().zip(0..).map(|(name, vertex)| [name.number, vertex]).collect();
        numbers.sort_unstable();
        let local = |number| numbers.binary_search_by_key(&number, |it| it[0]).map_or(OUTSIDE, |at| numbers[at][1]);
        let ways = rims.held(lists).flat_map(|(Name { number: from, .. }, holders)| {
            let ways_for = move |cell| lists.of(from).iter().map(move |hop| (cell, [from, hop.weight, hop.to]));
            holders.cells().flat_map(ways_for)
        });
        link.shuffle(ways, |_, [from, weight, to]| hops.push(local(from), Hop { weight, to: local(to) })).await;
        Self { names, own: own.start as u32..own.end as u32, holders, hops }
    }

    pub(super) fn size(&self) -> Size {
        Size { vertices: self.names.len(), hops: self.hops.all().len() }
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
        self.hops.of(vertex)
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
