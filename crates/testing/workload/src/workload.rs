//! A market, with the hub, the prices and the storms that can be laid over any market.

use roundhouse_model::Update;

use crate::exchange::{Exchange, Shape};
use crate::fixed::Fixed;
use crate::hub::{Hub, HubSide};
use crate::market::Market;
use crate::prices::{Capacities, Prices, Tariff};
use crate::{Edge, WeightedEdge};

/// Storms take turns at these shares of the edges. At 50M edges they are 1,000 to 500,000 pairs.
const STORM_EDGES_PER_PAIR: [usize; 4] = [100, 50_000, 500, 5_000];

/// A graph to load, and an endless stream of changes to it.
pub struct Workload {
    market: Box<dyn Market>,
    hub: Option<Hub>,
    prices: Prices,
    edges: usize,
    seed: u64,
    storms: usize,
    unmatched_cost: Option<u32>,
}

impl Workload {
    /// The `dense` stand-in: regional and skewed, with a mean degree of 100 from 640,000 edges up.
    pub fn dense(edges: usize, seed: u64) -> Self {
        Self::exchange(Shape::dense(edges), seed)
    }

    /// The `wide` stand-in: four vertices to five edges, a tenth of which are a hub's.
    pub fn wide(edges: usize, seed: u64) -> Self {
        Self::new(Exchange::new(Shape::wide(edges - edges / 10), seed), edges, seed).with_hub(Some(HubSide::Both))
    }

    /// Loads `edges` in their order. Its stream takes edges out, published pairs first, and later puts them back.
    ///
    /// # Panics
    /// If there are no edges.
    pub fn fixed(edges: Vec<Edge>, seed: u64) -> Self {
        let count = edges.len();
        Self::new(Fixed::new(edges, seed), count, seed)
    }

    /// The same for edges with weights, which drift around those that are given.
    ///
    /// # Panics
    /// If there are no edges.
    pub fn listed(edges: Vec<WeightedEdge>, seed: u64) -> Self {
        let count = edges.len();
        Self::new(Fixed::weighted(edges, seed), count, seed).with_tariff(Tariff::Given)
    }

    pub(crate) fn exchange(shape: Shape, seed: u64) -> Self {
        Self::new(Exchange::new(shape, seed), shape.edges, seed)
    }

    pub(crate) fn new(market: impl Market + 'static, edges: usize, seed: u64) -> Self {
        Self {
            market: Box::new(market),
            hub: None,
            prices: Prices::new(edges, seed),
            edges,
            seed,
            storms: 0,
            unmatched_cost: None,
        }
    }

    /// Whether it needs a weighted graph. One that does not may still set capacities.
    pub fn is_weighted(&self) -> bool {
        self.prices.tariff != Tariff::None
    }

    /// If it is meant for a graph with costs: what each edge weighs together with its cost.
    pub fn unmatched_cost(&self) -> Option<u32> {
        self.unmatched_cost
    }

    pub(crate) fn with_costs(self, unmatched_cost: Option<u32>) -> Self {
        Self { unmatched_cost, ..self }
    }

    /// Adds the drifting prices of freight, and capacities that average 1, unless it has its own.
    pub fn weighted(mut self) -> Self {
        if !self.is_weighted() {
            self.prices.tariff = Tariff::Freight;
            if self.prices.capacities == Capacities::One {
                self.prices.capacities = Capacities::Trucks;
            }
        }
        self
    }

    /// Adds one carrier that has an edge to half of the loads, and can take a fifth of them or 100,000.
    pub fn with_giant(mut self) -> Self {
        self.prices.has_giant = true;
        self
    }

    pub(crate) fn with_tariff(mut self, tariff: Tariff) -> Self {
        self.prices.tariff = tariff;
        self
    }

    pub(crate) fn with_capacities(mut self, capacities: Capacities) -> Self {
        self.prices.capacities = capacities;
        self
    }

    pub(crate) fn with_volatility(mut self, volatility: f64) -> Self {
        self.prices.volatility = volatility;
        self
    }

    /// Sets the hub: a vertex with a tenth as many edges as the graph, or one to every vertex if there are fewer.
    ///
    /// It is there after the load. Again and again it loses its partner, is deleted, and returns.
    pub fn with_hub(mut self, side: Option<HubSide>) -> Self {
        self.hub = side.map(|side| Hub::new(side, self.edges / 10, &*self.market, self.seed));
        self
    }

    /// The next `count` or slightly more updates of the first load; none once it is complete.
    pub fn load(&mut self, count: usize) -> Vec<Update> {
        let mut out = Vec::new();
        while out.len() < count {
            let market = &mut *self.market;
            let has_more = self.prices.load(market, &mut out)
                || market.load(&mut out)
                || self.hub.as_mut().is_some_and(|hub| hub.arrive(market, &mut out));
            if !has_more {
                break;
            }
        }
        self.prices.price_load(&mut out);
        out
    }

    /// The next `count` or more updates of the stream. An event is never split, so the graph keeps its size.
    pub fn stream(&mut self, count: usize) -> Vec<Update> {
        let mut out = Vec::with_capacity(count + count / 8);
        while out.len() < count {
            let before = out.len();
            self.market.step(&mut out);
            if let Some(hub) = &mut self.hub {
                hub.step(out.len() - before, &*self.market, &mut out);
            }
            self.prices.step(before, &mut *self.market, &mut out);
        }
        out
    }

    /// Deletes the edges of many published pairs at once: `pairs` of them, or each of four sizes in turn.
    ///
    /// Storms hit neighbouring pairs and scattered ones by turns. The stream then makes up for the lost edges.
    pub fn storm(&mut self, pairs: Option<usize>) -> Vec<Update> {
        let sizes = STORM_EDGES_PER_PAIR.len();
        let count = pairs.unwrap_or(self.edges.div_ceil(STORM_EDGES_PER_PAIR[self.storms % sizes]));
        // The second term shifts the turns after each cycle, so that every size comes in both patterns.
        let scattered = (self.storms + self.storms / sizes) % 2 == 1;
        self.storms += 1;
        self.market.sever(count, scattered)
    }

    /// Learns that a pair has been published.
    pub fn paired(&mut self, left: u64, right: u64) {
        self.market.note((left, right), true);
        if let Some(hub) = &mut self.hub {
            hub.paired((left, right));
        }
    }

    /// Learns that a pair is no longer published.
    pub fn unpaired(&mut self, left: u64, right: u64) {
        self.market.note((left, right), false);
    }
}
