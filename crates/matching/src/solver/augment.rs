//! Hopcroft and Karp's phases, all on one machine: this is where rounds are saved.
//!
//! A distributed algorithm would spend two exchanges on every pair along a path, in every phase. We depart from the
//! paper in two ways. Scarce vertices go first, as a vertex once matched stays matched. And a late phase takes paths
//! of any length that its layers allow, not only the shortest.

use super::subgraph::{NONE, Subgraph};

/// No path undoes more pairs than this for the one that it gains. Leaving all longer ones costs under 1.6%.
pub const PATH_PAIRS_MAX: u32 = 64;
/// A bound on the work. The paper's analysis leaves at most one pair in this many unfound.
pub const PHASES_MAX: usize = 64;
/// This share of the phases come first and take only the shortest paths, which undo the fewest pairs.
const PHASES_PER_SHORT: u32 = 8;
/// So many choosers in a row take their turn together, as their edges lie together in memory.
const CHOOSERS_PER_TURN: u32 = 8;

/// What the phases have found.
pub struct Augmented {
    /// Each chooser's new mate.
    pub mates: Vec<u32>,
    /// Whether the subgraph has no larger matching.
    pub is_maximum: bool,
}

/// A matching of a subgraph, as each vertex's mate or [`NONE`].
pub struct Mates {
    pub of_choosers: Vec<u32>,
    pub of_chosen: Vec<u32>,
}

impl Mates {
    /// The matching that was gathered.
    pub fn of(graph: &Subgraph) -> Self {
        Self { of_choosers: graph.choosers.mates.clone(), of_chosen: graph.chosen.mates.clone() }
    }

    #[inline]
    pub fn pair(&mut self, chooser: u32, chosen: u32) {
        (self.of_choosers[chooser as usize], self.of_chosen[chosen as usize]) = (chosen, chooser);
    }
}

struct Phases<'a> {
    graph: &'a Subgraph,
    mates: Mates,
    /// How many pairs lie between each chooser and a free one; [`NONE`] once the phase has been there.
    layers: Vec<u32>,
    /// The most pairs that a path of this phase may undo.
    pairs_max: u32,
}

/// Enlarges `mates`, a matching of the subgraph, in up to `phases_max` phases.
pub fn augment(graph: &Subgraph, mates: Mates, phases_max: usize) -> Augmented {
    let choosers = mates.of_choosers.len();
    let mut queue = Vec::with_capacity(choosers);
    queue.extend((0..choosers as u32).filter(|&chooser| mates.of_choosers[chooser as usize] == NONE));
    // Choosers are numbered sender by sender. If the first always won, its cell would come to own most of the pairs.
    let turn = |chooser: u32| (chooser / CHOOSERS_PER_TURN).reverse_bits();
    queue.sort_unstable_by_key(|&chooser| (graph.choosers.plenty[chooser as usize], turn(chooser), chooser));
    let mut phases = Phases { graph, layers: vec![NONE; choosers], mates, pairs_max: 0 };
    let mut is_maximum = false;
    let phases_max = phases_max.min(PHASES_MAX) as u32;
    for phase in 0..phases_max {
        phases.pairs_max = if phase < phases_max / PHASES_PER_SHORT { phase } else { PATH_PAIRS_MAX };
        let roots = queue.len();
        is_maximum = !phases.lay_out(&mut queue);
        queue.truncate(roots);
        queue.retain(|&root| is_maximum || !phases.extend(root));
        if is_maximum || (queue.len() == roots && phases.pairs_max == PATH_PAIRS_MAX) {
            break;
        }
    }
    Augmented { mates: phases.mates.of_choosers, is_maximum }
}

impl Phases<'_> {
    /// Searches breadth first from the free choosers in `queue`, and says whether any augmenting path exists.
    fn lay_out(&mut self, queue: &mut Vec<u32>) -> bool {
        self.layers.fill(NONE);
        queue.iter().for_each(|&root| self.layers[root as usize] = 0);
        let (mut at, mut found) = (0, false);
        while let Some(&chooser) = queue.get(at) {
            for &chosen in self.graph.neighbours(chooser) {
                match self.mates.of_chosen[chosen as usize] {
                    NONE => found = true,
                    next if self.layers[next as usize] == NONE => {
                        self.layers[next as usize] = self.layers[chooser as usize] + 1;
                        queue.push(next);
                    }
                    _ => {}
                }
            }
            at += 1;
        }
        found
    }

    /// Follows the layers from `chooser` to a free vertex, and flips the path if there is one.
    fn extend(&mut self, chooser: u32) -> bool {
        let layer = std::mem::replace(&mut self.layers[chooser as usize], NONE);
        let neighbours = self.graph.neighbours(chooser);
        let free = neighbours.iter().find(|&&chosen| self.mates.of_chosen[chosen as usize] == NONE);
        let leads_on = |&&chosen: &&u32| {
            let next = self.mates.of_chosen[chosen as usize];
            layer < self.pairs_max && self.layers[next as usize] == layer + 1 && self.extend(next)
        };
        let Some(&chosen) = free.or_else(|| neighbours.iter().find(leads_on)) else { return false };
        self.mates.pair(chooser, chosen);
        true
    }
}
