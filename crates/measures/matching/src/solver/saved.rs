//! The solver between two jobs, in about six bytes a vertex. All the rest follows from those and the graph.

use std::io;

use roundhouse_rounds::{Loader, Saver, ensure};

use super::state::{CLOSED, NONE};
use super::{Graph, Pair, Solver};
use crate::facts::Method;
use crate::layout::Side;
use crate::lists::collect;
use crate::store::{Gaps, Packer, SLOTS_MAX, Slot, Unpacker};
use crate::word::packed;

packed! {
    /// The two carriers are a load's.
    Saved { price: i64, working: Slot, published: Slot, is_hard: u8 }
}

/// A packed vertex begins with these flags. The last three each say that a number follows, and the low half of a price always does.
const IS_HARD: u32 = 1;
const IS_CLOSED: u32 = 2;
const HAS_HIGH_PRICE: u32 = 4;
const IS_PUBLISHED: u32 = 8;
const HAS_MOVED: u32 = 16;

impl Saved {
    fn pack(self, packer: &mut Packer) -> io::Result<()> {
        let Self { price, working, published, is_hard } = self;
        let (is_closed, flag) = (price == CLOSED, |flag, is_set| if is_set { flag } else { 0 });
        let price = if is_closed { 0 } else { price as u64 };
        let extras = [
            (HAS_HIGH_PRICE, price >> 32 > 0, (price >> 32) as u32),
            (IS_PUBLISHED, published != NONE, published),
            (HAS_MOVED, working != published, working),
        ];
        let flags = extras.iter().map(|&(bit, is_set, _)| flag(bit, is_set)).sum::<u32>();
        packer.number(flags | flag(IS_HARD, is_hard != 0) | flag(IS_CLOSED, is_closed));
        packer.number(price as u32);
        extras.into_iter().filter(|extra| extra.1).for_each(|(.., number)| packer.number(number));
        packer.end_item()
    }

    fn unpack(unpacker: &mut Unpacker) -> io::Result<Self> {
        let (flags, low) = (unpacker.number()?, unpacker.number()?);
        let mut extra = |flag, otherwise| if flags & flag != 0 { unpacker.number() } else { Ok(otherwise) };
        let price = (u64::from(extra(HAS_HIGH_PRICE, 0)?) << 32 | u64::from(low)) as i64;
        let published = extra(IS_PUBLISHED, NONE)?;
        let (working, is_hard) = (extra(HAS_MOVED, published)?, (flags & IS_HARD) as u8);
        Ok(Self { price: if flags & IS_CLOSED != 0 { CLOSED } else { price }, working, published, is_hard })
    }
}

/// A solver that has been read, and waits for its graph.
pub struct SavedSolver {
    switch_cost: i64,
    stalls: [u32; 2],
    vertices: [Vec<Saved>; 2],
}

impl Solver {
    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.record(self.switch_cost)?;
        saver.record(self.stalls)?;
        saver.record(self.vertices.each_ref().map(|side| side.len() as Slot))?;
        saver.seal()?;
        let mut packer = Packer::new(saver);
        Side::BOTH.into_iter().flat_map(|side| self.saved(side)).try_for_each(|it| it.pack(&mut packer))?;
        packer.finish()
    }

    pub fn read(loader: &mut Loader) -> io::Result<SavedSolver> {
        let (switch_cost, stalls, counts): (_, _, [Slot; 2]) = (loader.record()?, loader.record()?, loader.record()?);
        loader.check_seal()?;
        ensure(counts.iter().all(|&count| count <= SLOTS_MAX), "it has too many slots")?;
        let (mut vertices, mut unpacker) = (counts.map(|it| Vec::with_capacity(it as usize)), Unpacker::new(loader));
        for (side, count) in vertices.iter_mut().zip(counts) {
            (0..count).try_for_each(|_| Saved::unpack(&mut unpacker).map(|it| side.push(it)))?;
        }
        Ok(SavedSolver { switch_cost, stalls, vertices })
    }

    /// Follows a `graph` that has closed the `gaps` among its slots.
    pub fn compact(&mut self, graph: &impl Graph, gaps: &[Gaps; 2]) {
        let lower = |carrier| if carrier == NONE { NONE } else { gaps[Side::Right].lower(carrier) };
        let lowered =
            |(_, it): (Slot, Saved)| Saved { working: lower(it.working), published: lower(it.published), ..it };
        let kept = |side: Side| (0..).zip(self.saved(side)).filter(move |it| !gaps[side].has(it.0)).map(lowered);
        let vertices = Side::BOTH.map(|side| collect(|| kept(side)));
        let Self { switch_cost, stalls, mut floors, .. } = std::mem::take(self);
        for side in Side::BOTH {
            let mut slots = 0..;
            floors[side].retain(|_| slots.next().is_some_and(|slot| !gaps[side].has(slot)));
            floors[side].shrink_to_fit();
        }
        let saved = SavedSolver { switch_cost, stalls, vertices };
        *self = saved.restore(graph, saved.slot_counts()).expect("a vertex with a pair leaves no gap");
        self.floors = floors;
    }

    fn saved(&self, side: Side) -> impl Iterator<Item = Saved> {
        self.vertices[side].iter().zip(&self.tags[side]).map(move |(vertex, tag)| {
            let working = if side == Side::Left { vertex.working().carrier } else { NONE };
            Saved { price: tag.price, working, published: vertex.published.carrier, is_hard: vertex.is_hard.into() }
        })
    }
}

impl SavedSolver {
    fn slot_counts(&self) -> [Slot; 2] {
        self.vertices.each_ref().map(|side| side.len() as Slot)
    }

    /// The solver, for the `graph` that it was saved with.
    pub fn restore(&self, graph: &impl Graph, slot_counts: [Slot; 2]) -> io::Result<Solver> {
        ensure(self.slot_counts() == slot_counts, "its prices are of other vertices")?;
        let (saved, mut solver) =
            (&self.vertices, Solver { switch_cost: self.switch_cost, stalls: self.stalls, ..Solver::default() });
        for side in Side::BOTH {
            for (slot, &Saved { price, is_hard, .. }) in (0..).zip(&saved[side]) {
                let places = if side == Side::Left { graph.claim(slot).is_none().into() } else { graph.places(slot) };
                ensure((places == 0) == (price == CLOSED), "its prices are of other claims")?;
                solver.add_vertex(side, slot);
                solver.set_price(side, slot, price);
                let vertex = solver.vertex_mut(side, slot);
                (vertex.places, vertex.is_hard) = (places, is_hard != 0);
            }
        }
        for (load, &Saved { working, published, .. }) in (0..).zip(&saved[Side::Left]) {
            let pair_with = |carrier: Slot| {
                let is_carrier = (carrier as usize) < saved[Side::Right].len();
                let weight = is_carrier.then(|| graph.weight([load, carrier])).flatten().unwrap_or(0);
                ensure(weight > 0, "a pair is no edge").map(|()| Pair { carrier, weight })
            };
            if published != NONE {
                solver.set_published(load, pair_with(published)?, &mut |_, _| {});
                solver.unpublished.insert(load);
            }
            if working != NONE {
                solver.join(load, pair_with(working)?);
            }
        }
        solver.forget_published();
        solver.count_touched();
        Ok(solver)
    }
}
