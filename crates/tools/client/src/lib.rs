//! The Rust client. It numbers and repeats writes so that each is applied once, and moves on from a gateway that is
//! dead, paused or cut off.
//!
//! ```no_run
//! use roundhouse_client::{At, Body, Client, Definition, Graph, Ids, NamedUpdate, Update};
//!
//! # async fn example() -> Result<(), roundhouse_client::Error> {
//! let client = Client::new(["127.3.0.1:7400", "127.3.0.2:7400", "127.3.0.3:7400"])?;
//! let receipt = client.producer().send(Graph::Compat, &[Update::insert(12, 40)]).await?;
//! let load = client.left(12, At::showing(receipt)).await?;
//! assert_eq!(load.right, Some(40));
//!
//! let berlin: Graph = "berlin".parse()?;
//! client.create_graph(berlin, &Definition::matching(true)).await?;
//! let receipt = client.producer().send(berlin, &[Update::weighted(12, 40, 950)]).await?;
//! assert_eq!(client.on(berlin).matching(At::showing(receipt)).await?.weight, 950);
//!
//! let (named, lanes) = (client.with_ids::<String>(), "lanes".parse()?);
//! client.create_graph(lanes, &Definition { ids: Ids::Text, ..Definition::matching(false) }).await?;
//! let receipt = client.producer().send_body(lanes, Body::named(&[NamedUpdate::insert("steel", "Acme")])).await?;
//! assert_eq!(named.on(lanes).left("steel".into(), At::showing(receipt)).await?.right.unwrap(), "Acme");
//! # Ok(())
//! # }
//! ```

mod access;
mod age;
mod answers;
mod call;
mod claims;
mod client;
mod cluster_file;
mod dropped;
mod edges;
mod error;
mod follow;
mod freight;
mod graphs;
mod ids;
mod numbers;
mod presence;
mod prices;
mod probe;
mod producer;
mod reads;
mod rotation;
mod rows;
mod seen;
mod sources;
mod ticks;
mod upload;

pub use access::{Access, is_loopback};
pub use answers::{
    Betweenness, Change, EdgeScore, Headline, Lookup, Matching, Member, Pair, Receipt, Score, Status, VertexScore,
    Vitals, digest_after,
};
pub use claims::{Claim, ClaimOutcome, ClaimTerms, Reason};
pub use client::{Client, Options};
pub use cluster_file::{ADDRESS_CLAIMS, ClusterFile, NodeEntry, is_same_folder};
pub use dropped::DroppedGraph;
pub use edges::{Alternative, Edge, Edges, Explanation, Holder, Unpaired, Vertex};
pub use error::Error;
pub use follow::{Follower, VertexNews};
pub use freight::{Shift, TotalCost, WhatIf, WhatIfSide};
pub use graphs::{Definition, Graph, GraphState, Ids, Listed, Name, Objective};
pub use ids::{Id, NamedUpdate, VertexId};
pub use numbers::{REAL_EXACT_BELOW, whole_number};
#[doc(hidden)]
pub use presence::Presence;
pub use prices::{Price, Worth};
pub use producer::{Body, Producer};
pub use reads::At;
pub use roundhouse_model::{Batch, Decimal, Op, Term, Update};
pub use rows::{Row, Rows};
pub use sources::Source;
pub use ticks::{ClaimOutcomes, ListedClaim, ListedOutcome, WeightedPair, WhichPairs};
