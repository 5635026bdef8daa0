//! Keeping the regions' copy of the graph in step with the stores.

use bytemuck::{Pod, Zeroable};

use super::tree::common_level;
use super::{Member, PINNED, Regions};
use crate::directory::{Directory, Ends};
use crate::layout::Layout;
use crate::link::Link;
use crate::place::Place;
use crate::store::{Road, Store};

/// News of an edge, or of a vertex if both ends are the same. A weight of zero says that it is gone.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct News {
    road: Road,
    places: [Place; 2],
}

impl Regions {
    /// Copies the changed edges of all stores to the regions that they are in; all edges, if the regions are new.
    /// The regions grow to `bytes_max` at most.
    pub async fn catch_up(&mut self, link: &mut Link, store: &Store, directory: &Directory, bytes_max: usize) {
        let (layout, is_new) = (self.layout, std::mem::take(&mut self.is_new));
        let edges = || store.table().iter().filter(move |edge| is_new || edge.has_changed());
        let ends: Ends<Place> = directory.look_up(link, edges(), |id| directory.get(id).place).await;
        // A vertex that is no longer there by itself may still have edges. If not, its home says so.
        let of_edges = edges().filter(|edge| !edge.is_vertex() || edge.weight > 0).flat_map(|edge| {
            let news = News { road: Road { weight: edge.weight, ..edge.road() }, places: ends.of(edge) };
            let place = if edge.is_vertex() {
                news.places[0]
            } else {
                Place::of_edge(news.places, layout.edge_key(edge.a, edge.b))
            };
            let holder = place.cell(layout.cells);
            // An end in another cell has to be pinned there. A hub is already, and must not hear of all its edges.
            let far_ends = news.places.map(|place| Some(place.cell(layout.cells)).filter(|_| !place.is_hub()));
            let far_end = far_ends.into_iter().flatten().find(|&cell| cell != holder && edge.weight > 0);
            // A closed edge comes and goes, which leaves its ends as members.
            let closure = (edge.is_closed() && !edge.is_vertex()).then(|| (holder, News { road: edge.road(), ..news }));
            [Some(holder), far_end].into_iter().flatten().map(move |cell| (cell, news)).chain(closure)
        });
        let residents = directory.table().iter();
        let of_vertices = residents.filter(|it| it.degree == 0 || (is_new && it.place.is_hub())).map(|it| {
            let road = Road { ends: [it.id; 2], weight: it.degree };
            (it.place.cell(layout.cells), News { road, places: [it.place; 2] })
        });
        let tables_bytes_max = bytes_max.saturating_sub(self.tree.bytes());
        link.shuffle(of_edges.chain(of_vertices), |_, news| {
            self.has_overflowed |= self.members.bytes() + self.roads.bytes() > tables_bytes_max;
            if !self.has_overflowed {
                self.hear(news);
            }
        })
        .await;
    }

    fn hear(&mut self, News { road, places }: News) {
        let (Layout { me, cells, .. }, [a, b]) = (self.layout, road.ends);
        if a == b {
            match road.weight {
                0 => drop(self.members.remove(self.layout.shelf(a), a)),
                _ => self.raise(a, places[0], if places[0].is_hub() { PINNED } else { 0 }),
            }
            return;
        }
        let place = Place::of_edge(places, self.layout.edge_key(a, b));
        let (leaf, is_here) = (self.leaf(place), place.cell(cells) == me);
        if is_here {
            self.tree.touch_edge(leaf);
            match road.weight {
                0 => drop(self.roads.remove(leaf, road.ends)),
                _ => *self.roads.entry(leaf, road) = road,
            }
        }
        for (id, place) in [a, b].into_iter().zip(places) {
            if road.weight > 0 && !place.is_hub() && place.cell(cells) == me {
                self.raise(id, place, if is_here { common_level(leaf, self.leaf(place)) } else { PINNED });
            }
        }
    }

    /// Makes sure that a vertex is a member, and of `level` at least.
    fn raise(&mut self, id: u64, place: Place, level: u8) {
        let member = self.members.entry(self.layout.shelf(id), Member { id, place, ..Member::zeroed() });
        if level > member.level {
            member.level = level;
            self.tree.touch_vertex(self.leaf(place));
        }
    }

    fn leaf(&self, place: Place) -> usize {
        place.slice(self.layout.cells, self.cut.leaves as usize)
    }
}
