//! Where a vertex is in the order.

use bytemuck::{Pod, Zeroable};

const BITS: u32 = 31;
const HUB: u32 = 1 << BITS;

/// A point between 0 and 1, and whether the vertex there is a hub. Vertices that are close in the graph mostly have
/// places that are close. Cells, regions and strata are all equal slices of this one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Place(u32);

impl Place {
    /// Of a vertex that has none yet.
    pub const NONE: Self = Self(u32::MAX);

    /// The place at `position` out of `total`.
    pub fn new(position: u32, total: u32, is_hub: bool) -> Self {
        let point = (u64::from(position) << BITS) / (u64::from(total) + 1);
        Self(point.min(u64::from(HUB) - 2) as u32 | if is_hub { HUB } else { 0 })
    }

    pub fn at_random(bits: u64) -> Self {
        Self::new(bits as u32, u32::MAX, false)
    }

    pub fn is_hub(self) -> bool {
        self.0 & HUB != 0
    }

    pub fn as_plain(self) -> Self {
        Self(self.0 & !HUB)
    }

    /// The place of an edge: that of one end, but never of a hub, which would draw too many. `bits` are random.
    pub fn of_edge(ends: [Self; 2], bits: u64) -> Self {
        let first = Self(ends[0].0.min(ends[1].0));
        if first.is_hub() { Self::at_random(bits) } else { first }
    }

    /// Which of `cells` slices it is in.
    pub fn cell(self, cells: usize) -> usize {
        (self.stretched(cells) >> BITS) as usize
    }

    /// Which of `slices` slices it is in, within its cell.
    pub fn slice(self, cells: usize, slices: usize) -> usize {
        ((self.stretched(cells) % u64::from(HUB) * slices as u64) >> BITS) as usize
    }

    fn stretched(self, cells: usize) -> u64 {
        u64::from(self.as_plain().0) * cells as u64
    }
}
