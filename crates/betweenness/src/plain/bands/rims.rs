//! Finding, at the vertices' homes, what lies within some hops of each district.

use bytemuck::{Pod, Zeroable};

use super::patch::{Name, Size};
use crate::link::Link;
use crate::order::Place;
use crate::plain::Plain;
use crate::plain::lists::Lists;
use crate::table::{grow, grown_bytes};

/// Some cells, with a bit for each.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Holders(u64);

impl Holders {
    /// A larger grid of cells searches by waves. The plan makes none unless it is told to.
    pub const CELLS_MAX: usize = u64::BITS as usize;

    pub fn cells(self) -> impl Iterator<Item = usize> + Clone {
        let rest = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        rest.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }
}

/// What a home knows of the patches that its vertices are in.
pub(super) struct Rims {
    places: Vec<Place>,
    holders: Vec<Holders>,
    /// For each hop out from the districts, the vertices that it added, each with the cell that it added it for.
    layers: Vec<Vec<[u32; 2]>>,
}

impl Rims {
    /// The rims may come to as many vertices as the districts, and half as many again.
    fn entries_max(plain: &Plain<'_>) -> usize {
        plain.residents_max() * 3 / 2
    }

    pub fn bytes(plain: &Plain<'_>) -> usize {
        let resident_bytes = size_of::<Place>() + size_of::<Holders>();
        plain.residents_max() * resident_bytes + grown_bytes::<[u32; 2]>(Self::entries_max(plain))
    }

    /// Widens all districts by a hop a round, until some home has no room for more.
    pub async fn spread(plain: &Plain<'_>, lists: &Lists, link: &mut Link, places: Vec<Place>) -> Self {
        let (cells, entries_max) = (link.cells, Self::entries_max(plain));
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
    pub async fn sizes(&self, lists: &Lists, link: &mut Link) -> Vec<Size> {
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

    /// Each of this home's vertices, with the cells whose patches it is in.
    pub fn held(&self, lists: &Lists) -> impl Iterator<Item = (Name, Holders)> {
        let names = self.places.iter().zip(lists.first..).map(|(&place, number)| Name { place, number });
        names.zip(self.holders.iter().copied())
    }

    /// Takes back the layers beyond `depth`.
    pub fn narrow(&mut self, lists: &Lists, depth: usize) {
        for [vertex, cell] in std::mem::take(&mut self.layers).into_iter().skip(depth).flatten() {
            self.holders[(vertex - lists.first) as usize].0 &= !(1 << cell);
        }
    }
}
