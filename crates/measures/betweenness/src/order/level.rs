//! One level of clustering: a graph whose nodes are vertices or clusters, each kept with its arcs at its home.
//!
//! Each home drops arcs at its own cap, so an arc may lack its way back. Nothing here may assume that it has one.
//!
//! The invariant: a label always names a node of its level, as that is where the cluster adds up. An anchor can become a
//! label on any later level, so a hub must be a node of them all. It is, because no arc ever leads from or to a hub's
//! cluster, which therefore never takes another label.

use roundhouse_model::Coin;

use super::note::{Note, fold_arcs, group};
use super::{DEGREE_MAX, Size, merge};
use crate::directory::{Directory, Ends};
use crate::layout::Layout;
use crate::link::Link;
use crate::store::Store;

/// The cell that merges the last level.
const MERGING_CELL: usize = 0;
/// One way along the `weight` edges between a node of this home, by its index, and any other, by its id.
#[derive(Clone, Copy)]
struct Arc {
    from: u32,
    weight: u32,
    to: u64,
}

/// The nodes of a level, in order of id.
#[derive(Default)]
pub(super) struct Nodes {
    ids: Vec<u64>,
    /// How long a stretch of the line each gets: about twice the edges that will be placed there.
    loads: Vec<u32>,
    /// The node of the next level that each is part of. Until there is one, its anchor, or else its own id.
    labels: Vec<u64>,
}

pub(super) struct Level {
    layout: Layout,
    nodes: Nodes,
    arcs: Vec<Arc>,
}

/// An id, a load and a label.
const NODE_BYTES: usize = 20;
/// What a node takes besides: while labels spread, while its cluster is made, and while stretches are handed out.
const SPREADING_NODE_BYTES: usize = 21;
const CLUSTERING_NODE_BYTES: usize = 12 + NODE_BYTES;
const CUTTING_NODE_BYTES: usize = size_of::<Note>() + 20;
/// Notes about the same cluster are joined among so many at a time, which spares the home of a hub most of them.
const NOTES_JOINED_AT_ONCE: usize = 2_048;

impl Nodes {
    pub fn bytes(&self) -> usize {
        self.ids.len() * NODE_BYTES
    }

    fn index(&self, id: u64) -> usize {
        self.ids.binary_search(&id).expect("a node is known at its home")
    }

    /// Cuts each node's stretch from that of its label, given the ids and starts of the level above. Returns its own.
    pub async fn take_stretches(
        self,
        link: &mut Link,
        layout: Layout,
        above: Vec<u64>,
        mut starts: Vec<u32>,
    ) -> (Vec<u64>, Vec<u32>) {
        let groups =
            group(self.labels.iter().zip(&self.loads).map(|(&label, &load)| Note::of_node(label, label, load)));
        let questions = groups.iter().copied().map(|note| (layout.home(note.node), note));
        let cut = |start: &mut u32, load: u32| std::mem::replace(start, *start + load);
        let answer = |note: Note| {
            let label = above.binary_search(&{ note.node }).expect("a label is a node of the level above");
            cut(&mut starts[label], note.amount())
        };
        let mut cuts = link.ask(questions, answer).await;
        let own_cut = |(&label, &load): (&u64, &u32)| {
            cut(&mut cuts[groups.binary_search_by_key(&label, |note| note.node).expect("it was grouped")], load)
        };
        let starts = self.labels.iter().zip(&self.loads).map(own_cut).collect();
        (self.ids, starts)
    }
}

/// The `values` of those nodes that have a load, and so have given a cluster its name.
fn of_clusters<T: Copy>(values: &[T], loads: &[u32]) -> Vec<T> {
    let mut kept = Vec::with_capacity(loads.iter().filter(|&&load| load > 0).count());
    kept.extend(values.iter().zip(loads).filter(|(_, load)| **load > 0).map(|(&value, _)| value));
    kept
}

impl Level {
    /// How many arcs a home keeps of the first level, at most.
    fn first_arcs_max(edges: usize) -> usize {
        2 * edges + edges / 8 + 256
    }

    pub fn first_bytes(edges: usize, vertices: usize) -> usize {
        edges * Ends::<u8>::EDGE_BYTES + vertices * (NODE_BYTES + 4) + Self::first_arcs_max(edges) * size_of::<Arc>()
    }

    /// The graph without its hubs. No home gets many arcs of one vertex, as only hubs have many.
    pub async fn first(
        link: &mut Link,
        layout: Layout,
        store: &Store,
        directory: &Directory,
        edges_max: usize,
    ) -> Self {
        let mut ids = Vec::with_capacity(directory.table().len());
        ids.extend(directory.table().iter().map(|resident| resident.id));
        ids.sort_unstable();
        let mut nodes = Nodes { loads: vec![1; ids.len()], labels: ids.clone(), ids };
        let mut anchor_weights = vec![u32::MAX; nodes.ids.len()];

        let hubs =
            directory.look_up(link, store.table().iter(), |id| u8::from(directory.get(id).degree > DEGREE_MAX)).await;
        let mut arcs = Vec::with_capacity(Self::first_arcs_max(edges_max));
        let notes = store.table().iter().filter(|edge| !edge.is_vertex()).flat_map(|edge| {
            let [a_is_hub, b_is_hub] = hubs.of(edge).map(|flag| flag == 1);
            [(edge.a, a_is_hub, edge.b, b_is_hub), (edge.b, b_is_hub, edge.a, a_is_hub)].map(|way| match way {
                (_, true, _, _) => None,
                (node, _, hub, true) => Some(Note::of_node(node, hub, edge.weight >> 1)),
                (node, _, other, _) => Some(Note { node, other, weight: 1 }),
            })
        });
        link.shuffle(notes.flatten().map(|note| (layout.home(note.node), note)), |_, note: Note| {
            let from = nodes.index(note.node);
            // An edge to a hub is always placed here, and any other half of the time.
            nodes.loads[from] += if note.load().is_some() { 2 } else { 1 };
            match note.load() {
                Some(weight) if weight < anchor_weights[from] => {
                    (anchor_weights[from], nodes.labels[from]) = (weight, note.other);
                }
                None if arcs.len() < arcs.capacity() => {
                    arcs.push(Arc { from: from as u32, weight: 1, to: note.other });
                }
                _ => {}
            }
        })
        .await;
        // Shrinking may copy, for which there is room only in what the answers took.
        drop(hubs);
        if arcs.len() <= edges_max {
            arcs.shrink_to_fit();
        }
        Self { layout, nodes, arcs }
    }

    /// Whether each node has an arc.
    fn linked(&self) -> Vec<bool> {
        let mut linked = vec![false; self.nodes.ids.len()];
        self.arcs.iter().for_each(|arc| linked[arc.from as usize] = true);
        linked
    }

    /// How many arcs between clusters a home keeps. Where there are more, clustering has failed anyway.
    fn crossings_max(&self) -> usize {
        self.arcs.len() / 3 * 2 + 256
    }

    /// What this cell tells the others. The levels below take `below_bytes`.
    pub fn size(&self, below_bytes: usize) -> Size {
        let Nodes { ids, loads, labels } = &self.nodes;
        let (arc_bytes, crossing_bytes) =
            (self.arcs.capacity() * size_of::<Arc>(), self.crossings_max() * size_of::<Note>());
        // The stages of [`Level::cluster`] come one after another, and each frees what the last one took.
        let stages_bytes = [
            ids.len() * SPREADING_NODE_BYTES + arc_bytes,
            ids.len() * size_of::<u64>() + arc_bytes + crossing_bytes / 2,
            ids.len() * NODE_BYTES + crossing_bytes + self.crossings_max() * size_of::<Arc>(),
            ids.len() * CLUSTERING_NODE_BYTES + crossing_bytes,
            ids.len() * CUTTING_NODE_BYTES,
        ];
        let joining_bytes = NOTES_JOINED_AT_ONCE * size_of::<Note>();
        let bytes = below_bytes + self.nodes.bytes() + joining_bytes + stages_bytes.into_iter().max().unwrap_or(0);
        let mut size = Size { bytes: bytes as u64, arcs: self.arcs.len() as u64, ..Size::default() };
        for (node, is_linked) in self.linked().into_iter().enumerate() {
            let load = u64::from(loads[node]);
            size.linked_nodes += u64::from(is_linked);
            *(if is_linked { &mut size.linked_load } else { &mut size.lone_load }) += load;
            size.anchored_load += if !is_linked && labels[node] != ids[node] { load } else { 0 };
        }
        size
    }

    /// Spreads the least label over `hops` hops. A node without arcs takes its anchor instead.
    async fn spread_labels(&self, link: &mut Link, hops: usize, coin: Coin) -> Vec<u64> {
        let (nodes, mut changed) = (&self.nodes, self.linked());
        let start = |node: usize| if changed[node] { nodes.ids[node] } else { nodes.labels[node] };
        let mut labels: Vec<u64> = (0..nodes.ids.len()).map(start).collect();
        let lower = |label: &mut u64, heard: u64| *label = std::cmp::min_by_key(*label, heard, |&id| coin.toss(id));
        let mut heaviest = vec![0; labels.len()];
        self.arcs.iter().for_each(|arc| heaviest[arc.from as usize] = arc.weight.max(heaviest[arc.from as usize]));
        // Labels do not cross thin arcs, which are where a cluster should end.
        let is_heavy = |arc: &&Arc| u64::from(arc.weight) * 5 >= u64::from(heaviest[arc.from as usize]) * 3;
        // A node knows the ids of its neighbours, so the first hop is free.
        if hops > 0 {
            self.arcs.iter().filter(is_heavy).for_each(|arc| lower(&mut labels[arc.from as usize], arc.to));
        }
        for _ in 1..hops {
            let told = labels.clone();
            let news = self
                .arcs
                .iter()
                .filter(is_heavy)
                .filter(|arc| changed[arc.from as usize] && coin.toss(told[arc.from as usize]) < coin.toss(arc.to));
            let records = news.map(|arc| (self.layout.home(arc.to), [arc.to, told[arc.from as usize]]));
            link.shuffle(records, |_, [node, label]: [u64; 2]| lower(&mut labels[nodes.index(node)], label)).await;
            changed.iter_mut().enumerate().for_each(|(node, changed)| *changed = labels[node] != told[node]);
        }
        labels
    }

    /// Returns its own nodes with their labels, and the level that the labels make.
    pub async fn cluster(self, link: &mut Link, hops: usize, coin: Coin) -> (Nodes, Self) {
        let labels = self.spread_labels(link, hops, coin).await;
        let (crossings_max, Self { layout, nodes, arcs }) = (self.crossings_max(), self);

        // Each edge is told one way only, and the end that hears of it makes both arcs of the next level.
        let mut crossings = Vec::with_capacity(crossings_max / 2);
        let told = arcs.into_iter().filter(|arc| coin.toss(arc.to) < coin.toss(nodes.ids[arc.from as usize]));
        let told = told.map(|arc| Note { node: arc.to, other: labels[arc.from as usize], weight: arc.weight });
        link.shuffle(told.map(|note| (layout.home(note.node), note)), |_, note: Note| {
            let at = nodes.index(note.node);
            // A node that lost all its arcs has joined its anchor, and must not bring that hub the arcs of its neighbours.
            let (node, has_joined_hub) = (labels[at], labels[at] != note.node && labels[at] == nodes.labels[at]);
            if !has_joined_hub && node != note.other && crossings.len() < crossings_max / 2 {
                crossings.push(Note { node: node.min(note.other), other: node.max(note.other), ..note });
            }
        })
        .await;
        fold_arcs(&mut crossings);

        let part = |node: usize| {
            let anchor = if nodes.labels[node] == nodes.ids[node] { labels[node] } else { nodes.labels[node] };
            Note::of_node(labels[node], anchor, nodes.loads[node])
        };
        let joined = |start: usize| group((start..labels.len().min(start + NOTES_JOINED_AT_ONCE)).map(part));
        let parts = (0..labels.len()).step_by(NOTES_JOINED_AT_ONCE).flat_map(joined);
        let arcs = crossings.into_iter().flat_map(|arc| [arc, Note { node: arc.other, other: arc.node, ..arc }]);
        // A cluster is named after one of its nodes, and adds up in that node's place.
        let (mut loads, mut anchors) = (vec![0; labels.len()], nodes.ids.clone());
        let mut next_arcs = Vec::with_capacity(crossings_max);
        link.shuffle(parts.chain(arcs).map(|note| (layout.home(note.node), note)), |_, note: Note| match note.load() {
            Some(load) => {
                let at = nodes.index(note.node);
                loads[at] += load;
                anchors[at] = std::cmp::min_by_key(anchors[at], note.other, |&anchor| (anchor == note.node, anchor));
            }
            None if next_arcs.len() < crossings_max => next_arcs.push(note),
            None => {}
        })
        .await;
        let nodes = Nodes { labels, ..{ nodes } };
        let next = Nodes {
            ids: of_clusters(&nodes.ids, &loads),
            labels: of_clusters(&anchors, &loads),
            loads: of_clusters(&loads, &loads),
        };
        drop((loads, anchors));
        fold_arcs(&mut next_arcs);
        let arcs =
            next_arcs.iter().map(|arc| Arc { from: next.index(arc.node) as u32, weight: arc.weight, to: arc.other });
        (nodes, Self { layout, arcs: arcs.collect(), nodes: next })
    }

    /// Where each node's stretch starts. If `is_merged`, the linked nodes come first, in the order of their merging.
    /// The others follow as they lie, cell by cell.
    pub async fn line_up(&self, link: &mut Link, sizes: &[Size], is_merged: bool) -> Vec<u32> {
        let Nodes { ids, loads, .. } = &self.nodes;
        let merged = if is_merged { self.linked() } else { vec![false; ids.len()] };
        let linked_before = &sizes[..if is_merged { sizes.len() } else { link.me }];
        let mut next_start = linked_before.iter().map(|size| size.linked_load as u32).sum::<u32>()
            + sizes[..link.me].iter().map(|size| size.lone_load as u32).sum::<u32>();
        let mut starts = vec![0; ids.len()];
        for node in (0..ids.len()).filter(|&node| !merged[node]) {
            starts[node] = next_start;
            next_start += loads[node];
        }
        if !is_merged {
            return starts;
        }
        let nodes = (0..ids.len()).filter(|&node| merged[node]).map(|node| Note::of_node(ids[node], 0, loads[node]));
        let arcs = self.arcs.iter().map(|arc| Note { node: ids[arc.from as usize], other: arc.to, weight: arc.weight });
        // Each edge goes one way only, and about half of each home's.
        let notes = nodes.chain(arcs.filter(|arc| (arc.node < arc.other) == ((arc.node ^ arc.other) & 1 == 0)));
        let sum = |part: fn(&Size) -> u64| sizes.iter().map(part).sum::<u64>() as usize;
        let mut merger = merge::Merger::new(sum(|size| size.linked_nodes), sum(Size::linked_records));
        link.shuffle(notes.map(|note| (MERGING_CELL, note)), |_, note| merger.push(note)).await;
        let line = merger.line_up();
        let records = line.into_iter().map(|note| (self.layout.home(note.node), note));
        link.shuffle(records, |_, note: Note| starts[self.nodes.index(note.node)] = note.weight).await;
        starts
    }

    pub fn into_ids(self) -> Vec<u64> {
        self.nodes.ids
    }
}

#[cfg(test)]
mod tests;
