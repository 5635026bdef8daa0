//! A changing graph, kept the way that suits one machine: numbered vertices, and a list of neighbours for each.

use roundhouse_model::{Op, Update};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Indexed;
use rustc_hash::FxHashMap;

/// An edge or a pair, by the numbers of its ends.
pub type Link = (u32, u32);

#[derive(Default)]
struct Side {
    numbers: FxHashMap<u64, u32>,
    ids: Vec<u64>,
    neighbours: Vec<Vec<u32>>,
}

impl Side {
    /// Numbers are not reused, which costs little in a run of minutes.
    fn number(&mut self, id: u64) -> u32 {
        *self.numbers.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.neighbours.push(Vec::new());
            self.ids.len() as u32 - 1
        })
    }

    fn unlink(&mut self, vertex: u32, neighbour: u32) -> bool {
        let neighbours = &mut self.neighbours[vertex as usize];
        neighbours.iter().position(|&other| other == neighbour).map(|at| neighbours.swap_remove(at)).is_some()
    }

    /// Removes a vertex's edges, and shows `removed` the vertex and the other end of each.
    fn clear(&mut self, id: u64, others: &mut Side, mut removed: impl FnMut(u32, u32)) {
        let vertex = self.number(id);
        for neighbour in std::mem::take(&mut self.neighbours[vertex as usize]) {
            others.unlink(neighbour, vertex);
            removed(vertex, neighbour);
        }
    }
}

#[derive(Default)]
pub struct Store {
    lefts: Side,
    rights: Side,
}

impl Store {
    /// Applies an update, and shows `changed` each edge that it adds (+1) or removes (-1).
    pub fn apply(&mut self, Update { op, src, dst, .. }: Update, mut changed: impl FnMut(Link, i32)) {
        let Self { lefts, rights } = self;
        match op {
            Op::DeleteLeft => lefts.clear(src, rights, |left, right| changed((left, right), -1)),
            Op::DeleteRight => rights.clear(src, lefts, |right, left| changed((left, right), -1)),
            _ => {
                let (left, right) = (lefts.number(src), rights.number(dst));
                if op == Op::Insert && !lefts.neighbours[left as usize].contains(&right) {
                    lefts.neighbours[left as usize].push(right);
                    rights.neighbours[right as usize].push(left);
                    changed((left, right), 1);
                } else if op == Op::Delete && lefts.unlink(left, right) {
                    rights.unlink(right, left);
                    changed((left, right), -1);
                }
            }
        }
    }

    pub fn ids(&self, (left, right): Link) -> Edge {
        (self.lefts.ids[left as usize], self.rights.ids[right as usize])
    }

    pub fn contains(&self, (left, right): Edge) -> bool {
        let numbers = self.lefts.numbers.get(&left).zip(self.rights.numbers.get(&right));
        numbers.is_some_and(|(&left, right)| self.lefts.neighbours[left as usize].contains(right))
    }

    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        let lefts = self.lefts.ids.iter().zip(&self.lefts.neighbours);
        lefts.flat_map(move |(&left, rights)| rights.iter().map(move |&right| (left, self.rights.ids[right as usize])))
    }

    /// Each left vertex takes its first free neighbour.
    pub fn greedy_pairs(&self) -> Vec<Edge> {
        let mut taken = vec![false; self.rights.ids.len()];
        let take = |(&left, rights): (&u64, &Vec<u32>)| {
            let right = *rights.iter().find(|&&right| !taken[right as usize])? as usize;
            taken[right] = true;
            Some((left, self.rights.ids[right]))
        };
        self.lefts.ids.iter().zip(&self.lefts.neighbours).filter_map(take).collect()
    }

    pub fn maximum_pairs(&self) -> Vec<Edge> {
        Indexed::new(self.edges()).maximum_pairs()
    }
}
