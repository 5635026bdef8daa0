//! The solver between two jobs, in 17 bytes a vertex. All the rest follows from those and the graph.

use std::io;

use roundhouse_rounds::{Loader, Saver, ensure};

use super::state::{CLOSED, NONE};
use super::{Graph, Pair, Solver};
use crate::facts::Method;
use crate::layout::Side;
use crate::lists::collect;
use crate::store::{Gaps, Slot};
use crate::word::packed;

packed! {
    /// The two carriers are a load's.
    Saved { price: i64, working: Slot, published: Slot, is_hard: u8 }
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
        Side::BOTH.into_iter().try_for_each(|side| saver.list(&Vec::from_iter(self.saved(side))))
    }

    pub fn read(loader: &mut Loader) -> io::Result<SavedSolver> {
        Ok(SavedSolver {
            switch_cost: loader.record()?,
            stalls: loader.record()?,
            vertices: [loader.list()?, loader.list()?],
        })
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
