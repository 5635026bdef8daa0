//! The sets of vertices that have work waiting. Each takes one bit a vertex, so no batch can make one grow.

use super::Marks;

macro_rules! queues {
    ($($(#[$doc:meta])* $queue:ident,)*) => {
        /// One side's queues. A record is charged for fourteen.
        #[derive(Default)]
        pub struct Queues {
            $($(#[$doc])* pub $queue: Marks,)*
            /// Behind a filter, the loads whose differences stand. They are of its current lap, or of the last.
            pub standing: Vec<Marks>,
            /// Within a long job, those that `filter::rush` is concerned with.
            pub rushed: Vec<Marks>,
        }

        impl Queues {
            pub fn all(&self) -> impl Iterator<Item = &Marks> {
                [$(&self.$queue),*].into_iter().chain(&self.standing)
            }

            pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Marks> {
                [$(&mut self.$queue),*].into_iter().chain(&mut self.standing).chain(&mut self.rushed)
            }
        }
    };
}

queues! {
    /// New copies whose homes have not been asked for their state.
    unasked,
    /// Records that may no longer be needed.
    idle,
    /// Loads whose claimed edge goes when the claim ends, as one of its ends has expired.
    doomed,
    /// Loads whose pair here may differ from the published one, and fleets that may have too many pairs.
    changed,
    /// Loads whose claims have ended without their lines having been told.
    released,
    /// Loads whose mates are to become their pairs, with no bid.
    unannounced,
    /// Vertices that should be called.
    wanted,
    /// Those that should be called one exchange later, when the new copy at the other end of an edge has its state.
    wanted_next,
    /// Vertices of which this cell holds a place that it must give back.
    vacated,
    /// Loads whose place this cell holds, in order to bid.
    bidding,
    /// Loads that have a pair and may bid here for a better one.
    moving,
    /// Until a job's claims are judged: the ends of fleets' pairs that are being claimed, whose place the cell keeps, and the
    /// ordinary carriers whose new loads are spared.
    pinned,
    /// Free vertices whose searches wait for their turn. See `auction::ration`.
    resting,
    /// Vertices that have a raise.
    raised,
}
