//! What is kept of a contracted region: the edges that are left, and a tape that turns their flows into scores.

use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Loader, Saver};

use super::eliminate::{Region, Standing};
use super::shortcut::Shortcut;
use crate::flow::Flow;
use crate::paged::{Result, Spill};
use crate::way::Ways;

const UNUSED: u32 = u32::MAX;

/// `share` of the flow in the slot `whole` passes through `via`, and so over both `parts`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Split {
    via: u64,
    whole: u32,
    parts: [u32; 2],
    share: f32,
}

/// An input's `share` of the flow in `slot`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Feed {
    slot: u32,
    share: f32,
}

/// Each edge that flow can reach has a *slot*. The output's edges have the first ones, in their order.
#[derive(Clone, Default)]
pub(super) struct Contraction {
    pub output: Vec<Shortcut>,
    /// The last elimination comes first.
    splits: Vec<Split>,
    /// One for each input, if their flows are wanted.
    feeds: Vec<Feed>,
    slot_count: u32,
    /// It outlasts the output.
    output_count: usize,
    /// Where the splits and the feeds are on the disk, if they have gone there.
    spilled: [Range<usize>; 2],
}

impl Contraction {
    /// Eliminates what it can of the vertices that are free, within `bytes_max`. Also returns the work that it took.
    ///
    /// A region that is too large is left as it is, for no work.
    pub fn new(input: Vec<Shortcut>, standing: impl Fn(u64) -> Standing, ways: Ways, bytes_max: usize) -> (Self, u64) {
        let mut ids: Vec<u64> = input.iter().flat_map(|edge| edge.ends).collect();
        ids.sort_unstable();
        ids.dedup();
        ids.shrink_to_fit();
        if Region::bytes(input.len(), ids.len()) > bytes_max {
            return (Self::as_it_is(input), 0);
        }

        let mut region = Region::new(ids.len(), input.len(), ways);
        let number = |id: u64| ids.binary_search(&id).expect("every end was listed") as u32;
        let joined: Vec<u32> = input.iter().map(|edge| region.add_input({ edge.ends }.map(number), edge)).collect();
        region.eliminate(&mut ids.iter().map(|&id| standing(id)).collect::<Vec<_>>());
        let survivors = region.survivors();
        let (mut contraction, slots) = Self::record(&region, &survivors, &ids);
        let feed = |(input, &edge): (&Shortcut, &u32)| match region.edges[edge as usize] {
            whole if whole.length == input.length => {
                Feed { slot: slots[edge as usize], share: input.count.share_of(whole.count) as f32 }
            }
            _ => Feed { slot: UNUSED, share: 0.0 },
        };
        contraction.feeds = input.iter().zip(&joined).map(feed).collect();
        (contraction, region.work)
    }

    /// One that eliminates nothing, and passes flow on to its inputs.
    fn as_it_is(input: Vec<Shortcut>) -> Self {
        let feeds = (0..input.len() as u32).map(|slot| Feed { slot, share: 1.0 }).collect();
        Self { slot_count: input.len() as u32, output_count: input.len(), output: input, feeds, ..Self::default() }
    }

    /// Keeps only the eliminations that flow on `survivors` can reach. Also returns the slot of each edge.
    fn record(region: &Region, survivors: &[u32], ids: &[u64]) -> (Self, Vec<u32>) {
        let (mut slots, mut slot_count) = (vec![UNUSED; region.edges.len()], survivors.len() as u32);
        survivors.iter().zip(0..).for_each(|(&edge, slot)| slots[edge as usize] = slot);
        let mut splits = Vec::with_capacity(region.origins.len());
        for origin in region.origins.iter().rev() {
            let [first, second] = origin.parts.map(|part| region.edges[part as usize]);
            let (edge, whole) = (region.edges[origin.whole as usize], slots[origin.whole as usize]);
            if whole == UNUSED || first.length + second.length != edge.length {
                continue;
            }
            let parts = origin.parts.map(|part| {
                if slots[part as usize] == UNUSED {
                    (slots[part as usize], slot_count) = (slot_count, slot_count + 1);
                }
                slots[part as usize]
            });
            let share = (first.count * second.count).share_of(edge.count) as f32;
            splits.push(Split { via: ids[origin.via as usize], whole, parts, share });
        }
        splits.shrink_to_fit();
        let shortcut = |&edge: &u32| {
            let edge = region.edges[edge as usize];
            Shortcut { ends: { edge.ends }.map(|end| ids[end as usize]), length: edge.length, count: edge.count }
        };
        let (output, output_count) = (survivors.iter().map(shortcut).collect(), survivors.len());
        (Self { output, splits, slot_count, output_count, ..Self::default() }, slots)
    }

    /// The least that making one takes, which is when its region is left as it is.
    pub fn bytes_min(input_count: usize) -> usize {
        input_count * (size_of::<Shortcut>() + 2 * size_of::<[u64; 2]>())
    }

    pub fn into_output(self) -> Vec<Shortcut> {
        self.output
    }

    /// Moves the tape to the disk.
    pub fn spill(&mut self, tapes: &mut Spill) -> Result<()> {
        self.spilled =
            [tapes.append(&std::mem::take(&mut self.splits))?, tapes.append(&std::mem::take(&mut self.feeds))?];
        Ok(())
    }

    /// One that can be expanded, from one that was spilled.
    pub fn restored(&self, tapes: &mut Spill) -> Result<Self> {
        let (splits, feeds) = (tapes.records(&self.spilled[0])?, tapes.records(&self.spilled[1])?);
        Ok(Self { splits, feeds, slot_count: self.slot_count, output_count: self.output_count, ..Self::default() })
    }

    /// Where its tape ends on the disk.
    pub fn spilled_end(&self) -> usize {
        self.spilled[1].end
    }

    pub fn output_count(&self) -> usize {
        self.output_count
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.output[..]) + size_of_val(&self.splits[..]) + size_of_val(&self.feeds[..])
    }

    /// What [`Contraction::expand`] takes while it runs, and what it returns besides.
    pub fn expansion_bytes(&self) -> [usize; 2] {
        let [splits_bytes, feeds_bytes] = self.spilled.each_ref().map(ExactSizeIterator::len);
        let feed_count = self.feeds.len() + feeds_bytes / size_of::<Feed>();
        [self.slot_count as usize * size_of::<Flow>() + splits_bytes + feeds_bytes, feed_count * size_of::<Flow>()]
    }

    /// Given the flows on the output, credits each eliminated vertex once, and returns the flows on the input.
    pub fn expand(&self, output_flows: &[Flow], credit: &mut impl FnMut(u64, &Flow)) -> Vec<Flow> {
        let mut flows = vec![Flow::default(); self.slot_count as usize];
        flows[..self.output_count].copy_from_slice(output_flows);
        for splits in self.splits.chunk_by(|x, y| x.via == y.via) {
            let mut through = Flow::default();
            for split in splits {
                let (whole, share) = (flows[split.whole as usize], f64::from(split.share));
                through.add(&whole, share);
                split.parts.iter().for_each(|&part| flows[part as usize].add(&whole, share));
            }
            credit(splits[0].via, &through);
        }
        let fed = |feed: &Feed| {
            let mut flow = Flow::default();
            flows.get(feed.slot as usize).into_iter().for_each(|whole| flow.add(whole, f64::from(feed.share)));
            flow
        };
        self.feeds.iter().map(fed).collect()
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.list(&self.output)?;
        saver.list(&self.splits)?;
        saver.list(&self.feeds)?;
        saver.record(self.slot_count)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        let output: Vec<Shortcut> = loader.list()?;
        let (splits, feeds) = (loader.list()?, loader.list()?);
        Ok(Self { output_count: output.len(), output, splits, feeds, slot_count: loader.record()?, ..Self::default() })
    }
}
