//! One cell's slice of the order: a copy of the edges placed there, kept contracted.
//!
//! The slice is cut in two ways. *Leaves* are the smallest regions, and are contracted one by one. *Strata* each give one
//! sample vertex, which stands for all the stratum's vertices and is never eliminated.
//!
//! The invariant: a vertex is eliminated only in a region that has all its edges. Each vertex is a *member* of the cell
//! that its place is in, and its level only rises as edges arrive. A level that is too high costs speed alone, and is
//! put right when the order is renewed.

mod contraction;
mod eliminate;
mod news;
mod shortcut;
mod tree;

use std::io;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Format, Loader, Saver, Scratch, ScratchFailed};

pub(crate) use shortcut::Shortcut;
pub(crate) use tree::Passed;

use self::eliminate::Standing;
use self::tree::Tree;
use crate::flow::Flow;
use crate::layout::{Layout, Purpose};
use crate::paged::{Result, Spill};
use crate::place::Place;
use crate::store::Road;
use crate::table::{HASHED_SHELVES, Keyed, Table, grow};

/// About how many edges a leaf has.
const LEAF_EDGES: usize = 1_024;
/// The level of a vertex that has edges in other cells.
const PINNED: u8 = u8::MAX;
const PARKED: Format = *b"regions ";

/// A vertex whose place is in this cell's slice.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Member {
    id: u64,
    place: Place,
    /// The lowest level on which one region has all its edges.
    level: u8,
    is_sample: u8,
    /// Whether it has been listed for the core in this job.
    is_listed: u16,
}

impl Keyed for Member {
    type Key = u64;

    fn key(&self) -> u64 {
        self.id
    }
}

/// A vertex of the core, and how many vertices it stands for as a sample.
#[derive(Clone, Copy)]
pub(crate) struct Listed {
    pub id: u64,
    pub mass: u32,
}

/// How the slice is cut, and what all cells remember alike to tell when the order has decayed.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Cut {
    /// The batch at which the order was made. Samples are drawn anew with each order.
    pub batch: u64,
    /// The size of the core, and the largest mass of a sample, at that batch.
    pub core_edges: u64,
    pub mass_max: u64,
    /// The graph's edges at that batch, and how many have been added or removed since.
    pub edges: u64,
    pub drift: u64,
    /// How many strata each cell has.
    pub strata: u32,
    leaves: u32,
    /// One if the contractions go to the disk, and are made again in every job.
    pub spills: u64,
}

impl Cut {
    /// Whether the largest stratum has doubled, now that it has `mass_max` vertices.
    pub fn has_become_uneven(self, mass_max: u64) -> bool {
        mass_max > 2 * self.mass_max + 4
    }

    /// Whether the core has grown by a fifth, now that it has `core_edges`.
    pub fn is_outgrown_by(self, core_edges: u64) -> bool {
        core_edges > self.core_edges + self.core_edges / 5 + 64
    }
}

pub(crate) struct Regions {
    pub cut: Cut,
    layout: Layout,
    members: Table<Member>,
    /// A shelf for each leaf.
    roads: Table<Road>,
    tree: Tree,
    /// Whether it has yet to be given its first edges.
    is_new: bool,
    /// Set when news had to be dropped for want of room. The regions are useless from then on.
    has_overflowed: bool,
}

impl Regions {
    pub fn new(layout: Layout, batch: u64, edges: u64, strata: u32) -> Self {
        let leaves = (edges as usize).div_ceil(layout.cells * LEAF_EDGES).max(1);
        let cut = Cut { batch, edges, strata, leaves: leaves as u32, ..Cut::zeroed() };
        let (members, roads) = (Table::new(HASHED_SHELVES), Table::new(leaves));
        Self { cut, layout, members, roads, tree: Tree::new(leaves, None), is_new: true, has_overflowed: false }
    }

    /// What an even share of a graph takes before it is contracted.
    pub fn uncontracted_bytes(edges: usize, vertices: usize) -> usize {
        (edges * size_of::<Road>() + vertices * size_of::<Member>()) / 16 * 17
    }

    pub fn bytes(&self) -> usize {
        self.members.bytes() + self.roads.bytes() + self.tree.bytes()
    }

    /// What [`Regions::expand`] takes, with the flows of all this cell's part of the core.
    pub fn expansion_bytes(&self, listed: &[Listed]) -> usize {
        self.tree.expansion_bytes() + (listed.len() + self.core_edges().len()) * size_of::<Flow>()
    }

    /// If they spill, gives them a new file for that. An error needs no care, as the runtime then drops the step.
    pub fn begin_job(&mut self, scratch: &Arc<dyn Scratch>) -> Result<()> {
        if self.cut.spills == 1 {
            self.tree = Tree::new(self.cut.leaves as usize, Some(Spill::new(scratch.clone())?));
        }
        Ok(())
    }

    /// Leaves all regions to be contracted again.
    pub fn uncontract(&mut self) {
        self.tree = Tree::new(self.cut.leaves as usize, None);
    }

    /// What [`Regions::park`] frees.
    pub fn parked_bytes(&self) -> usize {
        (self.members.len() * size_of::<Member>() + self.roads.len() * size_of::<Road>()).saturating_sub(Spill::BYTES)
    }

    /// Moves the copy of the graph to the disk, as the search of the core has no use for it.
    pub fn park(&mut self, file: &mut Spill) -> Result<()> {
        let mut save = || {
            let mut saver = Saver::new(file, PARKED)?;
            std::mem::replace(&mut self.members, Table::new(0)).save(&mut saver)?;
            std::mem::replace(&mut self.roads, Table::new(0)).save(&mut saver)
        };
        save().map_err(|_| ScratchFailed)
    }

    pub fn unpark(&mut self, file: &mut Spill) -> Result<()> {
        let mut load = || -> io::Result<_> {
            let mut loader = Loader::new(file, PARKED)?;
            Ok((Table::load(HASHED_SHELVES, &mut loader)?, Table::load(self.cut.leaves as usize, &mut loader)?))
        };
        (self.members, self.roads) = load().map_err(|_| ScratchFailed)?;
        Ok(())
    }

    /// Picks the member with the least hash in each stratum. So a sample stays put while its stratum barely changes.
    fn draw_samples(&mut self) -> Vec<Listed> {
        let (cells, strata, leaves) = (self.layout.cells, self.cut.strata as usize, self.cut.leaves as usize);
        let coin = self.layout.coin(Purpose::Sample).with(self.cut.batch);
        let mut samples = vec![Listed { id: 0, mass: 0 }; strata];
        for member in self.members.iter() {
            let sample = &mut samples[member.place.slice(cells, strata)];
            if sample.mass == 0 || coin.toss(member.id) < coin.toss(sample.id) {
                sample.id = member.id;
            }
            sample.mass += 1;
        }
        for member in self.members.iter_mut() {
            let is_sample = samples[member.place.slice(cells, strata)].id == member.id;
            if member.is_sample != u8::from(is_sample) {
                self.tree.touch_vertex(member.place.slice(cells, leaves));
            }
            (member.is_sample, member.is_listed) = (u8::from(is_sample), u16::from(is_sample));
        }
        samples.retain(|sample| sample.mass > 0);
        samples
    }

    /// Contracts what has changed, within `bytes_max` in all. Returns the work that it took, and the members that are
    /// left: first the samples, in the order of their strata.
    pub fn contract(&mut self, bytes_max: usize, scratch: &dyn Scratch) -> Option<(u64, Vec<Listed>)> {
        if self.has_overflowed {
            return None;
        }
        let mut listed = self.draw_samples();
        let Self { layout, members, roads, tree, .. } = self;
        let edge = |&Road { ends: [a, b], weight }: &Road| Shortcut::of_edge(a, b, weight);
        let standing = |id, level| match members.get(layout.shelf(id), id).filter(|member| member.is_sample == 0) {
            Some(member) if member.level == level => Standing::Untried,
            Some(member) if member.level < level => Standing::Tried,
            _ => Standing::Kept,
        };
        let tables_bytes = members.bytes() + roads.bytes() + self.cut.strata as usize * size_of::<Listed>();
        let edges_of = |leaf| roads.shelf(leaf).map(edge);
        let work = tree.contract(edges_of, standing, layout.ways, bytes_max.checked_sub(tables_bytes)?, scratch)?;

        // The list may be copied as it grows.
        let listed_max = (bytes_max - tables_bytes - tree.bytes()) / (2 * size_of::<Listed>());
        let mut list = |member: &mut Member| {
            if std::mem::replace(&mut member.is_listed, 1) == 0 && listed.len() < listed_max {
                grow(&mut listed).push(Listed { id: member.id, mass: 0 });
            }
        };
        for id in tree.output().iter().flat_map(|edge| edge.ends) {
            members.get_mut(layout.shelf(id), id).into_iter().for_each(&mut list);
        }
        members.iter_mut().filter(|member| member.level == PINNED).for_each(list);
        (listed.len() < listed_max).then_some((work, listed))
    }

    /// How many edges of the graph it has, unless those may be parked.
    pub fn road_count(&self) -> Option<u64> {
        (self.cut.spills == 0).then_some(self.roads.len() as u64)
    }

    /// This cell's edges of the core.
    pub fn core_edges(&self) -> &[Shortcut] {
        self.tree.output()
    }

    /// Given the flows on [`Regions::core_edges`], credits each eliminated vertex that they reach once, and each edge.
    pub fn expand(&mut self, flows: &[Flow], credit: &mut impl FnMut(Passed, &Flow)) -> Result<()> {
        self.tree.expand(flows, |leaf| self.roads.shelf(leaf).map(|road| road.ends), credit)
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.record(self.cut)?;
        self.members.save(saver)?;
        self.roads.save(saver)?;
        self.tree.save(saver)
    }

    pub fn load(layout: Layout, loader: &mut Loader) -> io::Result<Self> {
        let cut: Cut = loader.record()?;
        let (members, roads) = (Table::load(HASHED_SHELVES, loader)?, Table::load(cut.leaves as usize, loader)?);
        Ok(Self {
            cut,
            layout,
            members,
            roads,
            tree: Tree::load(cut.leaves as usize, loader)?,
            is_new: false,
            has_overflowed: false,
        })
    }
}
