//! After a storm or a great batch: solving where the edges already are.
//!
//! A gather carries a few edges for each free vertex at most, and when most vertices are free that is far too few. But
//! the grid is itself a random partition. The cells of a *diagonal* share no vertex, and each has one in √N of the edges
//! of its vertices. So they can all solve at once, with nothing gathered, and their pairs reach both lines in one exchange.
//!
//! That leaves out the scarce vertices, which have no edge in their own solver. Each of those then *visits* the solver
//! where it has the most neighbours, which solves again and makes room for it along augmenting paths.
//!
//! | stage | what happens | module |
//! |---|---|---|
//! | settle | the diagonal matches its own free vertices | `hosting` |
//! | offer | each cell tells the line what it has for a vertex that is still free | `visits` |
//! | visit | the cell with the best offer sends its edges to the solver | `visits` |
//! | host | the solver takes its own pairs and the visitors | `hosting` |
//! | forward | the owner of a visitor's pair tells the visitor's line | `news` |
//!
//! A vertex has one solver at a time: a pair has its owner, and a free vertex follows offers that its whole line heard.

mod diagonal;
mod hosting;
mod visits;

pub use diagonal::Diagonal;
pub use hosting::{Guests, solve_in_place};
pub use visits::{offer, visit};
