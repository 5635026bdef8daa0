//! The exact flows of a graph's demand. One cell sends it all over a hierarchy, if that fits in its memory.
//! Otherwise every cell is sent all the edges, and searches from its share of the origins.

use std::sync::Arc;

use roundhouse_rounds::Scratch;

use super::Plain;
use super::bound::{Drawn, Findings};
use super::lists::Sorter;
use super::moments::{Shares, Sums};
use super::routing::Router;
use crate::Freight;
use crate::allowance::Allowance;
use crate::census::Part;
use crate::directory::Ends;
use crate::hierarchy::{self, Edge, Hierarchy, Routed};
use crate::link::Link;
use crate::paged::{Memory, Result, Sequence};
use crate::room::Shape;
use crate::scores::Scores;
use bytemuck::{Pod, Zeroable};

/// What one cell has routed, and the part of the graph without its demand that it has counted.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Report {
    freight: Freight,
    network: Part,
}

/// An edge or a demand on its way to the one cell: its ends, its length or its amount, and its kind.
type Record = [u32; 4];
const IS_DEMAND: u32 = 1;

impl Plain<'_> {
    /// Returns this cell's scores, the size of the graph without its demand, and what the demand comes to.
    pub async fn route_demand(
        mut self,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
    ) -> Result<(Scores, Shape, Freight)> {
        let memory = Memory::new(scratch.clone(), allowance.free_bytes());
        let ends = self.number_ends(link, allowance).await;
        let (shares, own) = match self.route_in_one_cell(link, allowance, &memory, &ends).await? {
            Some(routed) => {
                drop(ends);
                routed
            }
            None => self.route_in_all_cells(link, allowance, &memory, ends).await?,
        };
        link.post(own);
        let mut sums = Sums::default();
        sums.add(&self, link, allowance, &memory, shares, None).await?;
        let reports: Vec<Report> = link.notices();
        let freight = reports.iter().fold(Freight::default(), |sum, cell| sum + cell.freight);
        self.network.vertices = reports.iter().map(|cell| cell.network.vertices).sum();
        self.network.edges = reports.iter().map(|cell| cell.network.edges).sum();
        let (left, drawn) = (allowance.less(Sums::bytes_max(&self)), Drawn::of_amount(freight.demand, self.vertices));
        let estimate = sums.rank(&self, link, left, scratch, drawn, Findings::default()).await?;
        Ok((estimate.scores, self.network, freight))
    }

    /// Gives up if the hierarchy does. No cell but the first gets any shares.
    async fn route_in_one_cell(
        &self,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        ends: &Ends<u32>,
    ) -> Result<Option<(Shares, Report)>> {
        let ends_bytes = Ends::<u32>::bytes(self.vertices.min(2 * self.censuses.max(|cell| cell.stored.edges)));
        let lists_bytes = self.edges * size_of::<Record>() + self.vertices;
        let working_bytes =
            Hierarchy::<f64>::bytes_min(self.vertices, self.vertices).max(self.vertices * Ends::<u32>::INDEX_BYTES);
        let least_bytes = ends_bytes + lists_bytes + working_bytes;
        let Some(window_bytes) = allowance.window_beside(least_bytes) else { return Ok(None) };
        let is_router = link.me == 0;
        let counts = link.share(self.store.table().iter().filter(|edge| edge.is_demand()).count() as u64).await;
        let demand_count = counts.into_iter().sum::<u64>() as usize;
        let (mut roads, mut demands) = (Vec::new(), Vec::new());
        if is_router {
            roads.reserve_exact(self.edges - demand_count);
            demands.reserve_exact(demand_count);
        }
        let ends_of = ends.indexed(self.coin);
        let records = self.store.table().iter().map(move |edge| {
            let [a, b] = ends_of(edge);
            if edge.is_demand() { [a, b, edge.weight, IS_DEMAND] } else { [a, b, edge.length(), 0] }
        });
        let mut next_edges = self.numbering.first_edges().to_vec();
        link.set_window(window_bytes);
        link.multicast(0..1, records, |store, [a, b, weight, kind]: Record| {
            if kind == IS_DEMAND {
                demands.push([a, b, weight])
            } else {
                roads.push([a, b, weight, next_edges[store]])
            }
            next_edges[store] += 1;
        })
        .await;

        let mut outcome = Some((Shares::new(0, 0, memory, 0)?, Report::zeroed()));
        if is_router {
            let _lease = memory.lease(ends_bytes + lists_bytes, 100);
            let edges = roads.iter().filter_map(|&[a, b, length, _]| Edge::open([a, b], length));
            let routed = hierarchy::route(self.vertices, edges, self.layout.ways, demands, memory)?;
            outcome = routed.map(|routed| self.shares_of(&routed, &roads, memory)).transpose()?;
        }
        drop(roads);
        let is_routed = link.share(u8::from(outcome.is_some())).await[0] == 1;
        Ok(outcome.filter(|_| is_routed))
    }

    /// Each of the `roads` has its ends, its length and its number.
    fn shares_of(
        &self,
        Routed { flows, freight, .. }: &Routed,
        roads: &[Record],
        memory: &Memory,
    ) -> Result<(Shares, Report)> {
        let (mut shares, mut has_edge) =
            (Shares::new(self.vertices, self.edges, memory, 20)?, vec![false; self.vertices]);
        let of_vertices = (0..self.vertices as u32).map(|vertex| (vertex, flows.vertex(vertex)));
        let of_edges =
            roads.iter().filter_map(|&[a, b, length, number]| Some((number, flows.edge(Edge::open([a, b], length)?))));
        of_vertices
            .chain(of_edges)
            .filter(|&(_, amount)| amount > 0.0)
            .try_for_each(|(number, amount)| shares.note(number, amount))?;
        roads.iter().flat_map(|road| &road[..2]).for_each(|&end| has_edge[end as usize] = true);
        let vertices = has_edge.into_iter().filter(|&has_edge| has_edge).count() as u64;
        Ok((shares, Report { freight: *freight, network: Part { vertices, edges: roads.len() as u64 } }))
    }

    async fn route_in_all_cells(
        &self,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        ends: Ends<u32>,
    ) -> Result<(Shares, Report)> {
        let (demands, network) = self.share_out_demand(link, allowance, memory, &ends).await?;
        let graph = self.gather(link, allowance, memory, ends, 0..link.cells, Vec::new()).await?;
        let mut shares = Shares::new(self.vertices, self.edges, memory, 20)?;
        let credit = |number, amount| if amount > 0.0 { shares.note(number, amount) } else { Ok(()) };
        let freight = Router::new(graph, memory)?.run_all(demands.into_records(), credit)?;
        Ok((shares, Report { freight, network }))
    }

    /// Returns the demand of this cell's origins in order, and how many real edges and ends of those it has.
    async fn share_out_demand(
        &self,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        ends: &Ends<u32>,
    ) -> Result<(Sequence<[u32; 3]>, Part)> {
        let (own, cells) = (self.numbering.of(link.me), link.cells);
        let ends_bytes = Ends::<u32>::bytes(self.vertices.min(2 * self.censuses.max(|cell| cell.stored.edges)));
        let held_bytes = ends_bytes + self.censuses.max(|cell| cell.stored.vertices);
        let window_bytes = allowance.window_beside_vital(held_bytes + allowance.less(held_bytes).free_bytes() / 2);
        let _lease = memory.lease(held_bytes + 2 * window_bytes, 100);
        let mut sorter = Sorter::new(self.edges, self.layout.ways, memory, 80)?;
        let (mut has_edge, mut count, mut outcome) = (vec![false; own.len()], 0, Ok(()));
        // An amount of zero tells a home that its vertex has an edge.
        let records = self.store.table().iter().flat_map(|edge| match ends.of(edge) {
            [a, b] if edge.is_demand() => [Some((a as usize % cells, [a, b, edge.weight])), None],
            both => both.map(|end| Some((self.numbering.home(end), [end, 0, 0]))),
        });
        link.set_window(window_bytes);
        link.shuffle(records.flatten(), |_, record @ [vertex, _, amount]: [u32; 3]| match amount {
            0 => has_edge[vertex as usize - own.start] = true,
            _ => (count, outcome) = (count + 1, outcome.and_then(|()| sorter.push_triple(record))),
        })
        .await;
        let mut demands = outcome.and_then(|()| Sequence::new(count, memory, 25))?;
        sorter.drain_triples(|demand| demands.push(demand))?;
        let vertices = has_edge.into_iter().filter(|&has_edge| has_edge).count() as u64;
        Ok((demands, Part { vertices, edges: self.store.present().filter(|edge| !edge.is_demand()).count() as u64 }))
    }
}
