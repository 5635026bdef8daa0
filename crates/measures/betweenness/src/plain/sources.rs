//! Brandes's algorithm (2001): the shortest paths from one source to all targets, on a [`Reduced`] graph.

use bytemuck::Zeroable;

use super::edges::HopSums;
use super::frontier::{Frontier, Reach};
use super::lists::Hop;
use super::moments::Moments;
use super::reduced::{FRINGE_DEGREE_MAX, Reduced};
use super::scaling::{Label, Scaling};
use crate::count::Count;
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::Way;

/// With [`Scaling::Only`], no vertex counts itself as a target, and so the one target starts with this.
const ONE_TARGET: [f64; 2] = [1.0, 0.0];

/// On the tape, it marks a vertex, as against one of its parents.
const SETTLED: u32 = 1 << 31;

/// The lists of a search, kept from one source to the next.
pub(super) struct Search {
    pub graph: Reduced,
    /// Every hop looks at one of these, and only a hop of a shortest path at a label. So they are kept apart.
    reaches: Paged<Reach>,
    labels: Paged<Label>,
    /// The vertices as they were settled, each after its parents. The way back reads this, and not the graph again.
    tape: Paged<u32>,
    frontier: Frontier,
    memory: Memory,
    /// For each vertex, the shares of all sources so far.
    pub moments: Paged<Moments>,
}

impl Search {
    /// Takes all the `memory` that is of use to it, for the arrays that gain most first.
    pub fn new(graph: Reduced, memory: &Memory) -> Result<Self> {
        let count = graph.vertex_count();
        Self::adding_to(graph, memory, || Paged::new(count, Access::Sequential, memory, 80))
    }

    /// The same with given `moments`, which are asked for when their turn for memory has come.
    pub fn adding_to(
        mut graph: Reduced,
        memory: &Memory,
        moments: impl FnOnce() -> Result<Paged<Moments>>,
    ) -> Result<Self> {
        graph.fringe.refit(10)?;
        graph.kept.refit(20)?;
        let count = graph.kept.count();
        let (reaches, frontier) = (Paged::new(count, Access::Random, memory, 50)?, Frontier::new(count, memory));
        let labels = Paged::new(count, Access::Random, memory, 75)?;
        graph.kept.refit(90)?;
        let tape = Paged::new(count + graph.kept.hops.len() / 2, Access::Sequential, memory, 50)?;
        let moments = moments()?;
        graph.fringe.refit(100)?;
        Ok(Self { graph, reaches, labels, tape, frontier, memory: memory.clone(), moments })
    }

    /// Notes for each vertex its share of the paths from `source` to all others, or in the other `way` from those.
    pub fn run(&mut self, source: u32, way: Way, scaling: Scaling) -> Result<()> {
        self.memory.ensure_wanted()?;
        let tape_len = self.descend(source, way)?;
        let Self { graph, reaches, labels, tape, moments, .. } = self;
        let kept_count = graph.kept.count();
        let (only_target, target_share) = scaling.aim(moments.len());
        if let Some(target) = only_target.filter(|&target| target < kept_count) {
            labels.get_mut(target)?.beyond = ONE_TARGET;
        }
        let mut credit = |vertex: usize, label: Label| match scaling.targets(label) {
            targets if targets > 0.0 && vertex != source as usize && Some(vertex) != only_target => {
                moments.get_mut(vertex).map(|moments| moments.note(targets * target_share))
            }
            _ => Ok(()),
        };
        let mut buffers = [[Hop::zeroed(); FRINGE_DEGREE_MAX]; 2];
        let fringe_targets = match only_target {
            Some(target) => target.checked_sub(kept_count).map_or(0..0, |vertex| vertex..vertex + 1),
            None => 0..graph.fringe.count(),
        };
        for vertex in fringe_targets.filter(|vertex| kept_count + vertex != source as usize) {
            let hops = graph.fringe.short(vertex as u32, way.opposite(), &mut buffers[0])?.expect("its degree is low");
            let Some(mut far) = label_between(hops, reaches, labels)? else { continue };
            if only_target.is_some() {
                far.0.beyond = ONE_TARGET;
            }
            for hop in hops {
                let reach = *reaches.get(hop.to as usize)?;
                if reach + u64::from(hop.weight) == far.1 {
                    scaling.pass_back(far, labels.get_mut(hop.to as usize)?, reach);
                }
            }
        }
        let mut far = (Label::zeroed(), 0);
        for at in (0..tape_len).rev() {
            let entry = *tape.get(at)?;
            let vertex = (entry & !SETTLED) as usize;
            if entry >= SETTLED {
                far = (*labels.get(vertex)?, *reaches.get(vertex)?);
            } else {
                scaling.pass_back(far, labels.get_mut(vertex)?, *reaches.get(vertex)?);
            }
        }
        (0..kept_count).try_for_each(|vertex| credit(vertex, *labels.get(vertex)?))?;
        for vertex in 0..graph.inner_fringe {
            let lists = graph.fringe.both_short(vertex as u32, way, &mut buffers, FRINGE_DEGREE_MAX)?;
            if let Some((label, _)) = label_with_beyond(lists.expect("its degree is low"), reaches, labels, scaling)? {
                credit(kept_count + vertex, label)?;
            }
        }
        Ok(())
    }

    /// The same, and adds the edges' shares to `sums`.
    pub fn run_with(&mut self, source: u32, way: Way, scaling: Scaling, sums: &mut HopSums) -> Result<()> {
        self.run(source, way, scaling)?;
        self.credit_hops(source, way, scaling, |_, hop, share| sums.add(hop, share))
    }

    /// After a run with the same arguments, gives each edge its share, by one of its hops. A bypass gets one too, which is void.
    pub fn credit_hops(
        &mut self,
        source: u32,
        way: Way,
        scaling: Scaling,
        mut credit: impl FnMut(&mut Reduced, usize, f64) -> Result<()>,
    ) -> Result<()> {
        let Self { graph, reaches, labels, .. } = self;
        let (only_target, target_share) = scaling.aim(graph.vertex_count());
        let mut credit =
            |graph: &mut Reduced, hop, far, near_paths, weight| match scaling.targets_over(far, near_paths, weight) {
                targets if targets > 0.0 => credit(graph, hop, targets * target_share),
                _ => Ok(()),
            };
        let is_tight = |near: Reach, weight: u32, far: Reach| near > 0 && near + u64::from(weight) == far;
        for vertex in 0..graph.kept.count() {
            let far = (*labels.get(vertex)?, *reaches.get(vertex)?);
            if far.1 == 0 || (only_target.is_some() && scaling.targets(far.0) == 0.0) {
                continue;
            }
            for place in graph.kept.places(vertex as u32, way.opposite())? {
                let Hop { weight, to } = *graph.kept.hops.get(place)?;
                if is_tight(*reaches.get(to as usize)?, weight, far.1) {
                    credit(graph, place, far, labels.get(to as usize)?.paths, weight)?;
                }
            }
        }
        let mut buffers = [[Hop::zeroed(); FRINGE_DEGREE_MAX]; 2];
        for (vertex, number) in (0..graph.fringe.count() as u32).zip(graph.kept.count()..) {
            let lists =
                graph.fringe.both_short(vertex, way, &mut buffers, FRINGE_DEGREE_MAX)?.expect("its degree is low");
            let own = match label_with_beyond(lists, reaches, labels, scaling)? {
                _ if number == source as usize => (Label { paths: Count::ONE, beyond: [0.0; 2] }, 1),
                Some((label, reach)) if Some(number) == only_target => (Label { beyond: ONE_TARGET, ..label }, reach),
                Some(own) => own,
                None => continue,
            };
            let first = graph.kept.hops.len();
            for (&Hop { weight, to }, place) in lists[0].iter().zip(graph.fringe.places(vertex, way)?) {
                let reach = *reaches.get(to as usize)?;
                if is_tight(own.1, weight, reach) {
                    credit(graph, first + place, (*labels.get(to as usize)?, reach), own.0.paths, weight)?;
                }
            }
            for (&Hop { weight, to }, place) in lists[1].iter().zip(graph.fringe.places(vertex, way.opposite())?) {
                if is_tight(*reaches.get(to as usize)?, weight, own.1) {
                    credit(graph, first + place, own, labels.get(to as usize)?.paths, weight)?;
                }
            }
        }
        Ok(())
    }

    /// After a run, the distance of a `target` other than its source, if that was reached.
    pub fn distance(&mut self, target: u32, way: Way) -> Result<Option<u64>> {
        let Some(of_fringe) = target.checked_sub(self.graph.kept.count() as u32) else {
            return Ok(self.reaches.get(target as usize)?.checked_sub(1));
        };
        let mut buffer = [Hop::zeroed(); FRINGE_DEGREE_MAX];
        let hops = self.graph.fringe.short(of_fringe, way.opposite(), &mut buffer)?.expect("its degree is low");
        Ok(label_between(hops, &mut self.reaches, &mut self.labels)?.map(|(_, reach)| reach - 1))
    }

    /// Frees all but the graph and the moments.
    pub fn end(self) -> (Reduced, Paged<Moments>) {
        (self.graph, self.moments)
    }

    /// Dijkstra's algorithm, counting paths. Returns the length of the tape.
    fn descend(&mut self, source: u32, way: Way) -> Result<usize> {
        let Self { graph, reaches, labels, tape, frontier, .. } = self;
        reaches.clear();
        labels.clear();
        tape.clear();
        let (mut buffer, mut len) = ([Hop { weight: 0, to: source }; FRINGE_DEGREE_MAX], 0);
        let first_hops = match source.checked_sub(graph.kept.count() as u32) {
            Some(vertex) => graph.fringe.short(vertex, way, &mut buffer)?.expect("its degree is low"),
            None => &buffer[..1],
        };
        for &Hop { weight, to } in first_hops {
            *reaches.get_mut(to as usize)? = 1 + u64::from(weight);
            frontier.push(1 + u64::from(weight), to);
        }
        let mut record = |entry: u32| tape.get_mut(len).map(|place| (*place, len) = (entry, len + 1));
        let is_directed = graph.kept.ways.is_directed();
        while let Some((vertex, reach)) = frontier.pop(reaches)? {
            let is_first = first_hops.iter().any(|hop| hop.to == vertex && 1 + u64::from(hop.weight) == reach);
            let mut paths = if is_first { Count::ONE } else { Count::ZERO };
            // An undirected graph has one list, which leads both to children and to parents.
            let mut visit = |Hop { weight, to }, may_be_child: bool, may_be_parent: bool| {
                let (known, offered) = (*reaches.get(to as usize)?, reach + u64::from(weight));
                if known == 0 || offered < known {
                    if may_be_child {
                        *reaches.get_mut(to as usize)? = offered;
                        frontier.push(offered, to);
                    }
                } else if known + u64::from(weight) == reach && may_be_parent {
                    paths += labels.get(to as usize)?.paths;
                    record(to)?;
                }
                Ok(())
            };
            for list in graph.kept.ways.each() {
                graph.kept.for_each(vertex, list, |hop| {
                    visit(hop, !is_directed || list == way, !is_directed || list != way)
                })?;
            }
            labels.get_mut(vertex as usize)?.paths = paths;
            record(vertex | SETTLED)?;
        }
        Ok(len)
    }
}

/// As [`label_between`], with what lies beyond the vertex. It has the hops `onward`, and those `back` towards the source.
#[inline(always)]
fn label_with_beyond(
    [onward, back]: [&[Hop]; 2],
    reaches: &mut Paged<Reach>,
    labels: &mut Paged<Label>,
    scaling: Scaling,
) -> Result<Option<(Label, Reach)>> {
    let Some((mut near, reach)) = label_between(back, reaches, labels)? else { return Ok(None) };
    for hop in onward {
        let far_reach = *reaches.get(hop.to as usize)?;
        if far_reach == reach + u64::from(hop.weight) {
            scaling.pass_back((*labels.get(hop.to as usize)?, far_reach), &mut near, reach);
        }
    }
    Ok(Some((near, reach)))
}

/// The label of a vertex of the fringe, which has these `hops`, if it has been reached.
#[inline(always)]
fn label_between(
    hops: &[Hop],
    reaches: &mut Paged<Reach>,
    labels: &mut Paged<Label>,
) -> Result<Option<(Label, Reach)>> {
    let (mut paths, mut least) = (Count::ZERO, Reach::MAX);
    for hop in hops {
        let reach = *reaches.get(hop.to as usize)?;
        let offered = reach + u64::from(hop.weight);
        if reach > 0 && offered <= least {
            let more = labels.get(hop.to as usize)?.paths;
            (paths, least) = (if offered == least { paths + more } else { more }, offered);
        }
    }
    Ok((least < Reach::MAX).then_some((Label { paths, beyond: [0.0; 2] }, least)))
}
