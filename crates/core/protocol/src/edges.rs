//! From a gateway to a node that runs a cell: the cell's edges of one vertex.

use roundhouse_model::Since;
use roundhouse_rounds::{Loss, Neighbour, Side};
use serde::{Deserialize, Serialize};

use crate::{Holding, ReadError};

/// Asks for them as of a recent published batch. The node waits a little if it is about to have the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadEdges {
    /// Which cell, as of which batch.
    pub view: Holding,
    /// Which end of its edges the vertex is. It does not matter in an undirected graph.
    pub side: Side,
    /// Its id.
    pub vertex: u64,
    /// The most edges that are wanted, up to [`ReadEdges::LIMIT_MAX`].
    pub limit: u16,
    /// Whether [`CellEdges::terms`] are wanted.
    pub wants_terms: bool,
    /// For a reader who goes through all edges: the last that it has, if any. Capacities are then as of the batch, and ties go by number.
    #[serde(with = "Since::<17>")]
    pub page_after: Option<Option<Neighbour>>,
}
call!(140, ReadEdges => Result<CellEdges, ReadError>, Clients);

impl ReadEdges {
    /// The most edges in an answer.
    pub const LIMIT_MAX: u16 = 10_000;
}

/// One cell's edges of one vertex.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellEdges {
    /// How many there are.
    pub degree: u64,
    /// The heaviest, in order. With text ids it may have more than were wanted, for the gateway to choose from by name.
    pub neighbours: Vec<Neighbour>,
    /// If they were asked for: those of each of the neighbours, and then those of the vertex itself.
    pub terms: Vec<Terms>,
    /// In a page of a left vertex without edges here: whether it is retired, and whether an edge of it is blocked here.
    #[serde(with = "Since::<17>")]
    pub bars: [bool; 2],
}

/// What a cell knows of a vertex *now*, which may be a few jobs after the batch that was asked about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// Its price, in units of weight.
    pub price: Option<f64>,
    /// How many pairs it may be in.
    pub capacity: Option<u32>,
    /// What the matching would lose without it, if that is known.
    #[serde(with = "Since::<18>")]
    pub loss: Option<Loss>,
}
