//! After a storm or a great batch: a pass that leaves most edges where they are.
//!
//! A gather carries a few edges for each free vertex at most, and then drops those that lead to another solver. When
//! most vertices are free that leaves far too few. But the grid is itself a random partition: each line has all the
//! edges of its own vertices, the *chosen* ones. So each line solves for itself, and a free vertex of the other side, a
//! *chooser*, picks the line where its edges are worth most. Only its best edges there ever travel, and only for one
//! hop.
//!
//! | stage | what happens | module |
//! |---|---|---|
//! | weigh | each line finds out how scarce the free neighbours of its chosen vertices are | `worth` |
//! | bid | each cell tells the chooser's line what its edges there are worth | `bids` |
//! | visit | the highest bidder sends the best of them to a *host* in its other line | `visits` |
//! | host | the host finds a maximum matching of them, and *grants* each pair to the cell that has its edge | `hosting` |
//! | announce | that cell broadcasts the pair, in as many exchanges as the news takes | `grants` |
//!
//! A vertex has one host: a chosen one by its hash, and a chooser by bids that its whole line heard. Hosts see only
//! free vertices, so a storm undoes no pair. A graph that is small enough goes to one solver instead (`whole`).
//! On a small grid, a storm that is too much for the hosts is mended in place (`turns`).

mod bids;
mod grants;
mod hosting;
mod notes;
mod turns;
mod venue;
mod visits;
pub mod whole;
mod worth;

pub use bids::{bid, won};
pub use grants::Grants;
pub use hosting::{Hosted, guests_max, host};
pub use notes::Notes;
pub use turns::take_turn;
pub use venue::Venue;
pub use visits::visit;
pub use worth::Worth;
