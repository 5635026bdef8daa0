//! A matching by an auction that never stops. A job is two of its exchanges, so results keep coming however much is left to repair.
//!
//! Every carrier has a price. A free load takes the edge that leaves it most after that price, evicts whoever had the carrier, and
//! raises the price by all that it would lose by going elsewhere, and a *step* more (`rules`). That is Bertsekas's auction. Carriers that
//! stay free lower their prices and invite loads, which is the same auction in reverse.
//!
//! # One load's way
//!
//! Every exchange carries all of these stages, for different vertices.
//!
//! | exchange | along | what travels | |
//! |---|---|---|---|
//! | 1 | the row | a *call*: this load is free, or has a promising edge | `calls` |
//! | 2 | the row | each cell's *offer*: what its best edge would leave the load | `offers`, `pricing` |
//! | 3 | a column | the best cell's *bid*: a seeded sample of the load's best edges there | `bids` |
//! | 4 | the row | a *notice* of the load's new price. For a load that was evicted, this is exchange 1 | `bids` |
//!
//! Every cell of the column runs the same auction among all the bids that it has heard, for as many phases as that takes (`judge`).
//! So the phases are compressed into one round, and no answer need be sent back.
//!
//! # One job
//!
//! A *cut* is the pairs of all cells after the same exchange. Its totals take two more exchanges to reach every cell.
//!
//! ```text
//! apply the batch: end the pairs that it breaks, and queue calls for what it frees or brings     market
//! make new pairs among the places that those have vacated in this cell                           mend
//! repeat:                                                                                        step
//!     hear the exchange: take places back, judge the bids, and conclude from the offers
//!     if the totals of two steps ago prove that cut's pairs within 2 + ε: publish them, and end  job, publish
//!     send notices, bids, calls and offers, as far as the quotas go, and this cell's totals      quotas, totals
//! ```
//!
//! The result also has what the first exchange adds to that cut, where a whole column knows of it (`early`).
//! Claims are judged in the same two exchanges (`verdicts`). A graph that fits one cell is gathered there and solved exactly (`whole`).
//! A manual batch's job ends by giving every free load a spare place that is beside it (`fill`).
//!
//! # What holds
//!
//! - **Valid.** A load has one *place*, and a carrier as many as its capacity. A pair needs a place of each end, and a vertex's
//!   *line*, its row or column, gives out no more than there are (`places`). Every cell checks that
//!   the places add up before any reports the result.
//! - **Within 2+ε.** The prices are dual values, so their sum bounds every matching (`bound`). A job that is not proved at once
//!   takes larger steps. If it stalls, it keeps its pairs and goes on without the auction, by a method that is sure to end (`swaps`).
//!   A large graph that is near its bound takes finer steps, which tighten that (`refinement`).
//! - **Steady.** Readers see the auction's pairs only if the batch has changed something, or the weight has risen (`publish`).
//! - **Thrifty.** Long searches take turns, so that jobs stay short, and near the bound churn follows the updates (`ration`).
//!   A stream's jobs look at only a few of a hub's edges (`hubs`).
//! - **Bounded.** Everything that is sent has a quota, and every queue is one bit a vertex.
//! - **Repeatable.** Every choice is a hash of the seed, the batch and the item.

mod apply;
mod bids;
mod bound;
mod calls;
mod carried;
mod cell;
mod claims;
mod copies;
mod early;
mod fill;
mod filtered;
mod fleets;
mod hubs;
mod job;
mod judge;
mod market;
mod mend;
mod messages;
mod offers;
mod places;
mod polish;
mod pricing;
mod proof;
mod publish;
mod quotas;
mod ration;
mod refinement;
mod rules;
mod scale;
mod standstill;
mod step;
mod swaps;
mod totals;
mod verdicts;
mod walks;
mod whole;

pub use cell::AuctionCell;
pub use market::Market;
pub use messages::{PairChange, Request};
pub use quotas::Quotas;
