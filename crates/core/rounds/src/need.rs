//! How a measure tells the log what its cells may take.

use serde::{Deserialize, Serialize};

/// The room that a measure's largest cell needs, and how that grows with what is reserved in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// The most that any one cell can need if nothing more is inserted, working memory included.
    pub cell_bytes: u64,
    /// What may come on top of the reservations.
    pub ramp: Ramp,
}

impl Need {
    /// The most that a cell can take in which `reserved_bytes` are reserved.
    pub fn reservation_bytes(self, reserved_bytes: u64) -> u64 {
        let Self { cell_bytes, ramp } = self.after(reserved_bytes);
        ramp.ceiling.map_or(cell_bytes, |[a, b]| cell_bytes.min(a.start_bytes.max(b.start_bytes)))
    }

    /// The part that is the graph's own, if `empty` is the need of the empty graph: not what any graph soon takes.
    pub fn stored_bytes(self, empty: Self) -> u64 {
        self.cell_bytes.saturating_sub(empty.cell_bytes + empty.ramp.bytes_max.saturating_sub(self.ramp.bytes_max))
    }

    /// The need if all of `reserved_bytes` are taken.
    #[must_use]
    pub fn after(self, reserved_bytes: u64) -> Self {
        let Ramp { steepness, bytes_max, ceiling } = self.ramp;
        let steep_bytes = reserved_bytes.saturating_mul(steepness).min(bytes_max);
        let ceiling = ceiling.map(|slopes| slopes.map(|slope| slope.after(reserved_bytes)));
        Self {
            cell_bytes: (self.cell_bytes + steep_bytes).saturating_add(reserved_bytes),
            ramp: Ramp { steepness, bytes_max: bytes_max - steep_bytes, ceiling },
        }
    }
}

/// Room that grows steeply while a graph is small, and then stops.
///
/// [`Measure::reserve`](crate::Measure::reserve) cannot charge for it: knowing nothing of the graph, it would go on
/// charging after the growth has stopped. So the log adds it to the reservations itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ramp {
    /// The growth for each byte that is reserved in the busiest cell.
    pub steepness: u64,
    /// All the growth that is still to come.
    pub bytes_max: u64,
    /// For a measure whose charges include optional memory, which ends somewhere: no cell passes the higher of these.
    pub ceiling: Option<[Slope; 2]>,
}

/// A size that grows by a share of what is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slope {
    /// What it is with nothing reserved.
    pub start_bytes: u64,
    /// Its growth for every thousand bytes that are.
    pub thousandths: u64,
}

impl Slope {
    fn after(self, reserved_bytes: u64) -> Self {
        let growth_bytes = reserved_bytes.saturating_mul(self.thousandths) / 1000;
        Self { start_bytes: self.start_bytes.saturating_add(growth_bytes), ..self }
    }
}
