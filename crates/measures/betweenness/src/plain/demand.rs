//! The exact flows of a graph's demand. Every cell is sent all the edges, and the demand of its share of the origins.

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
use crate::link::Link;
use crate::paged::{Memory, Result, Sequence};
use crate::room::Shape;
use crate::scores::Scores;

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
        let (demands, own) = self.share_out_demand(link, allowance, &memory, &ends).await?;
        link.post(own);
        let graph = self.gather(link, allowance, &memory, ends, 0..link.cells, Vec::new()).await?;
        let parts: Vec<Part> = link.notices();
        self.network.vertices = parts.iter().map(|part| part.vertices).sum();
        self.network.edges = parts.iter().map(|part| part.edges).sum();

        let mut shares = Shares::new(self.vertices, self.edges, &memory, 20)?;
        let credit = |number, amount| if amount > 0.0 { shares.note(number, amount) } else { Ok(()) };
        link.post(Router::new(graph, &memory)?.run_all(demands.into_records(), credit)?);
        let mut sums = Sums::default();
        sums.add(&self, link, allowance, &memory, shares, None).await?;
        let freight = link.notices::<Freight>().into_iter().fold(Freight::default(), |sum, cell| sum + cell);
        let (left, drawn) = (allowance.less(Sums::bytes_max(&self)), Drawn::of_amount(freight.demand, self.vertices));
        let estimate = sums.rank(&self, link, left, scratch, drawn, Findings::default()).await?;
        Ok((estimate.scores, self.network, freight))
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
