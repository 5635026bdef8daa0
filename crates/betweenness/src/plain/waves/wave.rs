//! What passes along a hop.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::mix;

use crate::count::Count;
use crate::plain::Hop;

/// Going out, `value` more paths of length `distance`. Coming back, the flow for each path of that length.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Wave {
    pub vertex: u32,
    pub lane: u32,
    pub distance: u64,
    pub value: Count,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    Out,
    Back,
}

impl Wave {
    /// What it becomes at the far end of `hop`.
    #[inline]
    pub fn pass(self, hop: Hop, way: Way) -> Option<Self> {
        let weight = u64::from(hop.weight);
        let distance = if way == Way::Out { self.distance + weight } else { self.distance.checked_sub(weight)? };
        Some(Self { vertex: hop.to, distance, ..self })
    }
}

/// Joins waves for the same vertex and lane that meet in a small cache, which spares hubs most of them.
pub(super) fn combine(
    mut waves: impl Iterator<Item = Wave>,
    way: Way,
    slot_count: usize,
) -> impl Iterator<Item = Wave> {
    let mut slots: Vec<Option<Wave>> = vec![None; slot_count];
    std::iter::from_fn(move || {
        for wave in waves.by_ref() {
            let slot = &mut slots[(mix(wave.vertex.into()) as u32).wrapping_add(wave.lane) as usize % slot_count];
            match slot {
                Some(held) if (held.vertex, held.lane) == (wave.vertex, wave.lane) => {
                    // Coming back, no wave is further out than the vertex that it reaches, so the furthest counts.
                    if held.distance == wave.distance {
                        held.value += wave.value;
                    } else if (wave.distance < held.distance) == (way == Way::Out) {
                        *held = wave;
                    }
                }
                Some(_) => return slot.replace(wave),
                None => *slot = Some(wave),
            }
        }
        std::iter::from_fn(|| slots.pop()).flatten().next()
    })
}
