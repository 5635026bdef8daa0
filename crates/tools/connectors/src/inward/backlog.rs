//! What has been read behind a request that a full cluster refuses.
//!
//! The deletes that would make room come later in the source, so they must overtake. But no result may show half of a
//! transaction. So a group of updates overtakes only as a whole: if it has nothing but deletes, and inserts that are undone by
//! later deletes which have overtaken or are its own. It is sent without moving the position, and cancels the inserts before it.
//! All else keeps its order, so the graph ends as it would have.
//!
//! A retirement or a block overtakes as the plain delete that it begins with. It also stays in its place, for its duration's sake.
//! A clear cancels no insert, since that may be of a claimed edge. It stays in its place, and overtakes again after such inserts.
//! An expiry does the same once it has run out, unless a later one replaces it.
//!
//! After a crash such a delete is applied again. That ends no claim, since no insert that follows it is saved before the
//! position has passed it.

use std::collections::{HashMap, HashSet, VecDeque};
use std::mem::take;

use roundhouse_client::{Body, Id, NamedUpdate, Op, Update};
use roundhouse_model::Shape;

use super::Groups;

/// With this many updates it takes up to 300 MB, and no more is read.
const UPDATES_MAX: u32 = 2_000_000;

/// For each delete, the number of its latest occurrence.
type Deletes = HashMap<Target, u32>;
/// A delete: its op, and one end or both.
type Target = (Op, Id, Option<Id>);

/// An update, and its place among all that the backlog was given.
#[derive(Clone)]
struct Waiting {
    number: u32,
    ends_group: bool,
    /// Whether its delete has overtaken.
    is_sent: bool,
    /// When its duration runs out, counted from when it was read.
    due_ms: u64,
    /// Whether it is its vertex's last expiry, and that time has come.
    has_run_out: bool,
    update: NamedUpdate,
}

impl Waiting {
    fn clears(&self) -> bool {
        self.has_run_out || matches!(self.update.update.op, Op::ClearLeft | Op::ClearRight)
    }
}

/// A request's groups that have not overtaken, and the position after them.
struct Request<P> {
    waiting: Vec<Waiting>,
    /// Where it can be parted: the number of an update, and the position after that.
    stops: Vec<(u32, P)>,
    position: P,
    ends_batch: bool,
}

pub struct Backlog<P> {
    shape: Shape,
    requests: VecDeque<Request<P>>,
    /// Whether a request has been saved since deletes last overtook.
    has_moved: bool,
    /// Those that have overtaken.
    deletes: Deletes,
    count: u32,
}

impl<P: Clone> Backlog<P> {
    pub fn new(shape: Shape) -> Self {
        Self { shape, requests: VecDeque::new(), has_moved: false, deletes: HashMap::new(), count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.count >= UPDATES_MAX
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.shape);
    }

    /// Takes the next request.
    pub fn push(&mut self, groups: &Groups<P>, position: P, now_ms: u64) {
        let mut waiting = Vec::with_capacity(groups.len());
        for group in groups.each() {
            for (count, update) in (1..).zip(group) {
                self.count += update.size() as u32;
                waiting.push(Waiting {
                    number: self.count,
                    ends_group: count == group.len(),
                    is_sent: false,
                    due_ms: update.update.term().map_or(u64::MAX, |term| term.deadline_ms(now_ms)),
                    has_run_out: false,
                    update: update.clone(),
                });
            }
        }
        let stops = groups.stops.iter().map(|(end, position)| (waiting[end - 1].number, position.clone())).collect();
        match self.requests.back_mut() {
            Some(last) if waiting.is_empty() => last.position = position,
            _ => self.requests.push_back(Request { waiting, stops, position, ends_batch: false }),
        }
    }

    /// Notes that the next request must not share a batch with those that it has.
    #[cfg(feature = "kafka")]
    pub fn end_batch(&mut self) {
        if let Some(last) = self.requests.back_mut() {
            last.ends_batch = true;
        }
    }

    fn mark_expiries(&mut self, now_ms: u64) {
        let mut later = HashSet::new();
        for each in self.requests.iter_mut().flat_map(|request| &mut request.waiting).rev() {
            if let op @ (Op::ExpireLeft | Op::ExpireRight) = each.update.update.op {
                let [vertex, _] = each.update.ends();
                each.has_run_out = later.insert((op, vertex)) && each.due_ms <= now_ms;
            }
        }
    }

    /// Takes out the groups that may overtake, and returns their deletes as requests.
    ///
    /// They must be saved in this order, the newest first, since a group may be whole only thanks to a later one.
    pub fn overtakers(&mut self, now_ms: u64) -> Vec<Vec<NamedUpdate>> {
        self.mark_expiries(now_ms);
        let (mut requests, mut found) = (take(&mut self.requests), Vec::<Groups<P>>::new());
        for Request { waiting, .. } in requests.iter_mut().rev() {
            let mut staying = Vec::new();
            for group in waiting.split_inclusive(|each| each.ends_group).rev() {
                let Some(deletes) = self.only_deletes(group) else {
                    staying.push(group.to_vec());
                    continue;
                };
                let lasting = group.iter().filter(|each| each.update.update.op.needs_term() || each.clears());
                staying.push(lasting.map(|each| Waiting { ends_group: true, is_sent: true, ..each.clone() }).collect());
                let updates =
                    group.iter().map(|each| without_term(&each.update)).filter(|it| it.update.op != Op::Insert);
                let size = updates.clone().map(|update| update.size()).sum::<usize>();
                match found.last_mut() {
                    Some(last) if last.size() + size <= Body::UPDATES_MAX => last.push(updates),
                    _ => found.push(Groups::of(updates)),
                }
                for (key, number) in deletes {
                    self.deletes.entry(key).and_modify(|latest| *latest = number.max(*latest)).or_insert(number);
                }
            }
            *waiting = staying.into_iter().rev().flatten().collect();
        }
        (self.requests, self.has_moved) = (requests, false);
        found.iter().map(|request| request.to_vec()).collect()
    }

    /// The deletes of `group`, if it has some, and nothing else of it would last.
    fn only_deletes(&self, group: &[Waiting]) -> Option<Deletes> {
        let mut own = Deletes::new();
        for each @ Waiting { number, update, .. } in group.iter().rev() {
            let key = match (without_term(update).update.op, update.ends()) {
                _ if each.is_sent && !(self.has_moved && each.clears()) => return None,
                (op, [vertex, _]) if each.clears() => (op, vertex, None),
                (Op::Delete, ends) => self.edge(ends),
                (op @ (Op::DeleteLeft | Op::DeleteRight | Op::DeleteVertex), [vertex, _]) => (op, vertex, None),
                _ if self.is_undone(each, &self.deletes) || self.is_undone(each, &own) => continue,
                _ => return None,
            };
            own.entry(key).or_insert(*number);
        }
        Some(own).filter(|own| !own.is_empty())
    }

    /// What is left of the oldest request.
    pub fn front(&self) -> Option<(Vec<NamedUpdate>, P)> {
        let Request { waiting, position, .. } = self.requests.front()?;
        let left = waiting.iter().filter(|each| !self.is_undone(each, &self.deletes));
        Some((left.map(|each| each.update.clone()).collect(), position.clone()))
    }

    /// The position after all that it has been given.
    pub fn end(&self) -> Option<&P> {
        self.requests.back().map(|last| &last.position)
    }

    /// Parts the oldest request in two, and says so, if that can be done.
    pub fn halve_front(&mut self) -> bool {
        let Some(rest) = self.requests.front_mut() else { return false };
        let mut stops = Vec::from_iter(rest.stops.drain(..rest.stops.len().div_ceil(2)));
        let Some((last, position)) = stops.pop() else { return false };
        let waiting = rest.waiting.drain(..rest.waiting.partition_point(|each| each.number <= last)).collect();
        self.requests.push_front(Request { waiting, stops, position, ends_batch: false });
        true
    }

    /// Leaves out of the oldest request each insert that its group repeats before any other op, and says whether there was one.
    pub fn thin_front(&mut self) -> bool {
        let Some(mut request) = self.requests.pop_front() else { return false };
        let (count, mut later) = (request.waiting.len(), HashSet::new());
        request.waiting.reverse();
        request.waiting.retain(|Waiting { ends_group, update, .. }| {
            let is_insert = update.update.op == Op::Insert;
            if *ends_group || !is_insert {
                later.clear();
            }
            !is_insert || later.insert(self.edge(update.ends()))
        });
        request.waiting.reverse();
        let is_thinner = request.waiting.len() < count;
        self.requests.push_front(request);
        is_thinner
    }

    /// Drops the oldest request, and says whether its batch must end before the next is sent.
    pub fn pop_front(&mut self) -> bool {
        self.has_moved = true;
        let ends_batch = self.requests.pop_front().is_some_and(|request| request.ends_batch);
        if self.is_empty() {
            self.clear();
        }
        ends_batch
    }

    /// Whether it is an insert that one of `deletes` comes after.
    fn is_undone(&self, Waiting { number, update, .. }: &Waiting, deletes: &Deletes) -> bool {
        let [left, right] =
            if self.shape.has_sides() { [Op::DeleteLeft, Op::DeleteRight] } else { [Op::DeleteVertex; 2] };
        let [src, dst] = update.ends();
        let keys = [self.edge(update.ends()), (left, src, None), (right, dst, None)];
        update.update.op == Op::Insert && keys.iter().any(|key| deletes.get(key).is_some_and(|later| later > number))
    }

    fn edge(&self, [src, dst]: [Id; 2]) -> Target {
        let (src, dst) = self.shape.ordered(src, dst);
        (Op::Delete, src, Some(dst))
    }
}

/// The delete that a retirement or a block begins with, the clear that an expiry ends with, and any other update as it is.
fn without_term(named: &NamedUpdate) -> NamedUpdate {
    let (update, mut plain) = (named.update, named.clone());
    plain.update = match update.op {
        Op::RetireLeft => Update::on_vertex(Op::DeleteLeft, update.src),
        Op::RetireRight => Update::on_vertex(Op::DeleteRight, update.src),
        Op::ExpireLeft => Update::on_vertex(Op::ClearLeft, update.src),
        Op::ExpireRight => Update::on_vertex(Op::ClearRight, update.src),
        Op::Block => Update::delete(update.src, update.dst),
        _ => update,
    };
    plain
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    type Edges = BTreeMap<(u64, u64), u32>;

    fn apply(edges: &mut Edges, updates: &[NamedUpdate], shape: Shape) {
        for Update { op, src, dst, weight, .. } in updates.iter().map(|it| it.update) {
            let edge = if shape != Shape::Undirected { (src, dst) } else { (src.min(dst), src.max(dst)) };
            match op {
                Op::Insert => drop(edges.insert(edge, weight)),
                Op::Delete => drop(edges.remove(&edge)),
                Op::DeleteLeft => edges.retain(|&(left, _), _| left != src),
                Op::DeleteRight => edges.retain(|&(_, right), _| right != src),
                _ => edges.retain(|&(one, other), _| one != src && other != src),
            }
        }
    }

    #[test]
    fn a_retirement_makes_room_at_once_and_gets_its_duration_in_its_turn() {
        let (retirement, mut groups) = (Update::on_vertex(Op::RetireLeft, 1).lasting(500), Groups::default());
        [Update::insert(1, 2), Update::insert(3, 4), retirement].into_iter().for_each(|it| groups.push([it.into()]));
        let mut backlog = Backlog::new(Shape::Bipartite);
        backlog.push(&groups, (), 0);
        assert_eq!(backlog.overtakers(0), [[Update::on_vertex(Op::DeleteLeft, 1).into()]]);
        assert!(backlog.overtakers(0).is_empty());
        assert_eq!(backlog.front().unwrap().0, [Update::insert(3, 4), retirement].map(NamedUpdate::from));
    }

    #[test]
    fn a_clear_makes_room_again_after_each_insert_before_it() {
        let [first, second, clear] = [Update::insert(1, 2), Update::insert(1, 3), Update::on_vertex(Op::ClearLeft, 1)]
            .map(|it| vec![NamedUpdate::from(it)]);
        let mut backlog = Backlog::new(Shape::Bipartite);
        [&first, &second, &clear].into_iter().for_each(|group| backlog.push(&Groups::of(group.clone()), (), 0));
        for next in [&first, &second, &clear] {
            assert_eq!(backlog.overtakers(0).concat(), clear);
            assert!(backlog.overtakers(0).is_empty());
            assert_eq!(backlog.front().unwrap().0, *next);
            backlog.pop_front();
        }
    }

    #[test]
    fn an_expiry_makes_room_once_it_has_run_out_unless_a_later_one_replaces_it() {
        let (expiry, mut backlog) = (|load| Update::on_vertex(Op::ExpireLeft, load), Backlog::new(Shape::Bipartite));
        for update in [Update::insert(9, 9), expiry(1).until(1100), expiry(2).until(1100), expiry(2).lasting(500)] {
            backlog.push(&Groups::of([update.into()]), (), 1000);
        }
        for (now_ms, load) in [(1099, None), (1100, Some(1)), (1499, None), (1500, Some(2))] {
            let clear = load.map(|load| NamedUpdate::from(Update::on_vertex(Op::ClearLeft, load)));
            assert_eq!(backlog.overtakers(now_ms).concat(), clear.as_slice());
        }
        backlog.pop_front();
        assert_eq!(backlog.front().unwrap().0, [expiry(1).until(1100).into()]);
    }

    proptest! {
        /// After each request the cluster may take the oldest, and in the end the connector may crash.
        #[test]
        fn deletes_that_overtake_leave_the_same_graph(
            steps in prop::collection::vec((prop::collection::vec((0..6_usize, 0..3_u64, 0..3_u64, 1..9_u32), 0..5), any::<bool>()), 0..12),
            shape in prop::sample::select(&[Shape::Bipartite, Shape::Undirected, Shape::Directed]),
            crashes: bool,
            group_len in 1..5_usize,
        ) {
            let [left, right] = if shape.has_sides() { [Op::DeleteLeft, Op::DeleteRight] } else { [Op::DeleteVertex; 2] };
            let ops = [Op::Insert, Op::Insert, Op::Insert, Op::Delete, left, right];
            let update = |&(op, src, dst, weight): &(usize, _, _, _)| Update { op: ops[op], src, dst, weight, owner: 0 }.into();
            let requests: Vec<Vec<NamedUpdate>> = steps.iter().map(|(each, _)| each.iter().map(update).collect()).collect();
            let (mut wanted, mut found, mut backlog, mut saved) = (Edges::new(), Edges::new(), Backlog::new(shape), 0);
            apply(&mut wanted, &requests.concat(), shape);
            // The graphs that some of the groups so far lead to, each taken whole and in its order.
            let mut wholes = vec![Edges::new()];
            for (index, &(_, has_room)) in steps.iter().enumerate() {
                let mut groups = Groups::default();
                for group in requests[index].chunks(group_len) {
                    groups.push(group.iter().cloned());
                    let mut with_it = wholes.clone();
                    with_it.iter_mut().for_each(|edges| apply(edges, group, shape));
                    wholes.extend(with_it);
                    wholes.sort_unstable();
                    wholes.dedup();
                }
                backlog.push(&groups, index + 1, 0);
                apply(&mut found, &backlog.overtakers(0).concat(), shape);
                prop_assert!(wholes.contains(&found));
                let is_last = index + 1 == steps.len() && !crashes;
                for _ in 0..if is_last { steps.len() } else { usize::from(has_room) } {
                    if steps.len() % 2 == 0 {
                        backlog.thin_front();
                    }
                    let Some((updates, position)) = backlog.front() else { break };
                    apply(&mut found, &updates, shape);
                    prop_assert!(wholes.contains(&found));
                    backlog.pop_front();
                    saved = position;
                }
            }
            apply(&mut found, &requests[saved..].concat(), shape);
            prop_assert_eq!(found, wanted);
        }
    }
}
