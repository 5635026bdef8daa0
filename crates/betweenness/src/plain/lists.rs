//! A graph that no cell can gather, with each vertex's hops at its home.
//!
//! The hash evens that out only if no list is long. So the hops of a *giant* stay where its edges are stored, in pieces,
//! and whoever needs them has to ask all cells.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::numbering::End;
use super::{Hop, Plain};
use crate::adjacency::{Adjacency, degree_list};
use crate::allowance::Allowance;
use crate::directory::{Ends, Resident};
use crate::link::{Link, Rounds};
use crate::table::grow;

/// A list that is no giant's has at most one in this many of an average home's hops, unless it is short.
const LISTS_PER_HOME_MIN: usize = 64;
const SHORT_LIST_HOPS: usize = 16;

/// A giant, with one of its hops.
pub(super) type Piece = [u32; 3];

/// What one cell's lists come to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Size {
    bytes: u64,
    pieces: u64,
    hops: u64,
}

pub(super) struct Lists {
    /// The number of this cell's first vertex.
    pub first: u32,
    /// No home has a longer list.
    pub degree_max: usize,
    /// How many hops all giants have.
    pub giant_hops: usize,
    /// The hops of giants along the edges that this cell stores, as giant, weight and neighbour, in order.
    pub pieces: Vec<Piece>,
    /// The most hops that any home has, and those of this one.
    pub hops_max: usize,
    pub hops: Adjacency<Hop>,
}

impl Lists {
    /// Sends each hop to its home, in four rounds and more for a narrow window. Also returns what is still free.
    pub async fn spread(plain: &Plain<'_>, link: &mut Link, allowance: Allowance) -> (Self, Allowance) {
        // A list must also fit one message of the narrowest window, with room for others.
        let message_hops = allowance.narrowest_window_bytes() / link.cells / size_of::<Hop>();
        let degree_max = (2 * plain.edges / link.cells / LISTS_PER_HOME_MIN).min(message_hops / 2).max(SHORT_LIST_HOPS);
        let ends_bytes = plain.stored_max() * Ends::<End>::EDGE_BYTES;
        link.set_window(allowance.window_beside_vital(ends_bytes));
        let ends = plain.numbering.look_up(link, plain.store, degree_max as u32).await;

        let first = plain.numbering.of(link.me).start as u32;
        let kept_hops = |resident: &Resident| if resident.degree as usize > degree_max { 0 } else { resident.degree };
        let degrees = degree_list(plain.numbering.of(link.me).len(), plain.numbering.residents().map(kept_hops));
        let hop_count = degrees.iter().sum::<u32>() as usize;
        let ways = plain.store.table().iter().flat_map(|edge| {
            let [a, b] = ends.of(edge);
            [(a, b), (b, a)].map(|(from, to)| (from.is_giant(), [from.number(), edge.weight, to.number()]))
        });
        let mut pieces = Vec::new();
        if plain.censuses.max(|cell| cell.degree_max) > degree_max {
            ways.clone().filter(|&(is_giant, _)| is_giant).for_each(|(_, piece)| grow(&mut pieces).push(piece));
            pieces.shrink_to_fit();
            pieces.sort_unstable();
        }
        let bytes = Adjacency::<Hop>::bytes(degrees.len(), hop_count) + size_of_val(&pieces[..]);
        let sizes = link.share(Size { bytes: bytes as u64, pieces: pieces.len() as u64, hops: hop_count as u64 }).await;
        let most = |figure: fn(&Size) -> u64| sizes.iter().map(figure).max().unwrap_or(0) as usize;
        let (allowance, hops_max) = (allowance.less(most(|size| size.bytes)), most(|size| size.hops));

        let mut hops = Adjacency::with_degrees(degrees);
        let records = ways.filter(|&(is_giant, _)| !is_giant).map(|(_, way)| (plain.numbering.home(way[0]), way));
        link.set_window(allowance.window_beside_vital(ends_bytes));
        link.shuffle(records, |_, [from, weight, to]| hops.push(from - first, Hop { weight, to })).await;
        hops.sort_lists();
        let giant_hops = sizes.iter().map(|size| size.pieces as usize).sum();
        (Self { first, degree_max, giant_hops, pieces, hops_max, hops }, allowance)
    }

    /// Where the hops of one of this cell's vertices are. A giant has none here, and any other vertex has some.
    #[inline]
    pub fn places(&self, vertex: u32) -> Range<usize> {
        self.hops.places(vertex - self.first)
    }

    #[inline]
    pub fn of(&self, vertex: u32) -> &[Hop] {
        self.hops.of(vertex - self.first)
    }

    /// For each of some vertices of this home, none a giant, lets all its neighbours `hear` a word at their homes.
    pub fn tell_neighbours<'a>(
        &'a self,
        plain: &'a Plain<'_>,
        link: &'a mut Link,
        words: impl Iterator<Item = [u32; 2]> + Send + 'a,
        mut hear: impl FnMut(u32, u32) + Send + 'a,
    ) -> Rounds<'a, ()> {
        let told = words.flat_map(|[vertex, word]| self.of(vertex).iter().map(move |hop| [hop.to, word]));
        link.shuffle(told.map(|it| (plain.numbering.home(it[0]), it)), move |_, [vertex, word]| hear(vertex, word))
    }

    /// This cell's piece of the hops of any giant.
    pub fn piece_of(&self, giant: u32) -> impl Iterator<Item = Hop> {
        let pieces = self.pieces[self.pieces.partition_point(|piece| piece[0] < giant)..].iter();
        pieces.take_while(move |piece| piece[0] == giant).map(|&[_, weight, to]| Hop { weight, to })
    }
}
