//! What durations and clears come to, by the contract's text: plain inserts, deletes and releases.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Op, Term, Update};

use super::Graph;
use crate::Edge;

/// A graph with its claims and its deadlines. It is told which claims are granted.
#[derive(Clone, Debug, Default)]
pub struct Timetable {
    graph: Graph,
    now_ms: u64,
    owners: BTreeMap<Edge, u64>,
    /// When each claim that has a duration ends.
    offers: BTreeMap<Edge, u64>,
    /// The claimed edges that an expiry has spared.
    spared: BTreeSet<Edge>,
    /// Every other deadline, with the update that has set it.
    deadlines: Vec<(Update, u64)>,
}

impl Timetable {
    /// One whose graph keeps its weights.
    pub fn weighted() -> Self {
        Self { graph: Graph::new(true), ..Self::default() }
    }

    /// The plain updates that a batch of this time with these `updates` comes to. Its claims are passed on as they are.
    pub fn batch(&mut self, time_ms: u64, updates: &[Update]) -> Vec<Update> {
        let mut plain = Vec::new();
        self.now_ms = time_ms;
        let ended = Vec::from_iter(self.offers.iter().filter(|&(_, &due_ms)| due_ms <= time_ms).map(|(&edge, _)| edge));
        for edge @ (left, right) in ended {
            self.apply(Update::release(left, right, self.owners[&edge]), &mut plain);
        }
        for (update, _) in Vec::from_iter(self.deadlines.extract_if(.., |(_, due_ms)| *due_ms <= time_ms)) {
            if matches!(update.op, Op::ExpireLeft | Op::ExpireRight) {
                self.clear(update, &mut plain);
                self.spared.extend(self.edges_of(update));
            }
        }
        updates.iter().for_each(|&update| self.apply(update, &mut plain));
        plain
    }

    /// Notes that a claim or a renewal of the last batch is granted. They must come in their order.
    pub fn grant(&mut self, claim: Update) {
        let edge = (claim.src, claim.dst);
        self.owners.insert(edge, claim.owner);
        self.offers.remove(&edge);
        self.offers.extend(self.due_ms(claim).map(|due_ms| (edge, due_ms)));
    }

    /// The graph after the last batch.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// Who holds each claimed pair.
    pub fn owners(&self) -> &BTreeMap<Edge, u64> {
        &self.owners
    }

    /// When each claim runs out that has a deadline.
    pub fn offers(&self) -> &BTreeMap<Edge, u64> {
        &self.offers
    }

    /// How many retirements or blocks of a left vertex are running.
    pub fn running_count(&self, op: Op, left: u64) -> usize {
        self.deadlines.iter().filter(|(it, _)| (it.op, it.src) == (op, left)).count()
    }

    /// The earliest deadline.
    pub fn first_due_ms(&self) -> Option<u64> {
        self.offers.values().chain(self.deadlines.iter().map(|(_, due_ms)| due_ms)).min().copied()
    }

    fn apply(&mut self, update: Update, plain: &mut Vec<Update>) {
        let Update { op, src, dst, owner, .. } = update;
        let has = |op, src, dst| self.deadlines.iter().any(|(it, _)| (it.op, it.src, it.dst) == (op, src, dst));
        match op {
            Op::Insert if has(Op::RetireLeft, src, 0) || has(Op::RetireRight, dst, 0) || has(Op::Block, src, dst) => {}
            Op::ClearLeft | Op::ClearRight => self.clear(update, plain),
            Op::RetireLeft => self.pass_on(Update::on_vertex(Op::DeleteLeft, src), plain),
            Op::RetireRight => self.pass_on(Update::on_vertex(Op::DeleteRight, src), plain),
            Op::Block => self.pass_on(Update::delete(src, dst), plain),
            Op::Decline if self.owners.get(&(src, dst)).is_some_and(|&holder| holder != owner) => return,
            Op::Decline => return self.apply(Update { op: Op::Block, owner: 0, ..update }, plain),
            Op::ExpireLeft | Op::ExpireRight => {}
            Op::ExpireClaim => {
                let due_ms = self.due_ms(update).filter(|_| self.owners.contains_key(&(src, dst)));
                return self.offers.extend(due_ms.map(|due_ms| ((src, dst), due_ms)));
            }
            Op::Release if self.owners.get(&(src, dst)) == Some(&owner) => {
                self.pass_on(update, plain);
                if self.end_claim((src, dst)) {
                    self.pass_on(Update::delete(src, dst), plain);
                }
            }
            _ => self.pass_on(update, plain),
        }
        if let Some(due_ms) = self.due_ms(update).filter(|_| !op.is_claim()) {
            self.deadlines.retain(|(it, _)| (it.op, it.src, it.dst) != (op, src, dst));
            let is_over = due_ms <= self.now_ms && !matches!(op, Op::ExpireLeft | Op::ExpireRight);
            self.deadlines.extend((!is_over).then_some((update, due_ms)));
        }
    }

    fn due_ms(&self, update: Update) -> Option<u64> {
        update.term().map(|term| match term {
            Term::For(ms) => self.now_ms + u64::from(ms),
            Term::Until(at_ms) => at_ms,
        })
    }

    fn edges_of(&self, Update { op, src, .. }: Update) -> Vec<Edge> {
        match op {
            Op::ClearLeft | Op::ExpireLeft => self.graph.rights_of(src).map(|(right, _)| (src, right)).collect(),
            _ => self.graph.lefts_of(src).map(|left| (left, src)).collect(),
        }
    }

    fn clear(&mut self, vertex: Update, plain: &mut Vec<Update>) {
        for (left, right) in self.edges_of(vertex) {
            if !self.owners.contains_key(&(left, right)) {
                self.pass_on(Update::delete(left, right), plain);
            }
        }
    }

    fn pass_on(&mut self, update: Update, plain: &mut Vec<Update>) {
        let mut removed = Vec::new();
        self.graph.apply_watching(update, |edge| removed.push(edge));
        removed.into_iter().for_each(|edge| _ = self.end_claim(edge));
        plain.push(update);
    }

    /// Says whether the edge was to go with the claim.
    fn end_claim(&mut self, edge: Edge) -> bool {
        self.owners.remove(&edge);
        self.offers.remove(&edge);
        self.spared.remove(&edge)
    }
}
