//! After a storm or a great batch: solving where the edges already are.
//!
//! A gather carries a few edges for each free vertex at most, and when most vertices are free that is far too few. But
//! the grid is itself a random partition. The cells of a *diagonal* share no vertex, and each has one in √N of the edges
//! of its vertices. So they can all solve at once, with nothing gathered, and their pairs reach both lines in one exchange.
//!
//! That leaves out the vertices that have no good edge in their own solver. Each such *chooser*, a vertex of one side,
//! then *visits* the solver where its edges are worth most. That one solves again, and makes room along augmenting paths.
//!
//! | stage | what happens | module |
//! |---|---|---|
//! | settle | the diagonal matches its own free vertices | `hosting` |
//! | offer | each cell tells the line what it has for a chooser that is still free | `visits` |
//! | visit | the cell with the best offer sends its edges to the solver | `visits` |
//! | host | the solver takes its own pairs, its free chosen vertices and the visitors | `hosting` |
//! | forward | the owner of a visitor's pair tells the visitor's line | `news` |
//!
//! A graph that is small enough goes to one solver instead (`whole`).
//!
//! A vertex has one solver at a time: a pair has its owner, a free chosen vertex has its line's, and a free chooser follows
//! offers that its whole line heard.

mod diagonal;
mod hosting;
mod visits;
pub mod whole;
mod worth;

pub use diagonal::Diagonal;
pub use hosting::{Guests, solve_in_place};
pub use visits::{offer, visit};
pub use worth::bar;
