//! The matching on a grid in lockstep, against a sequential model. The same tests run on each method.
#![expect(clippy::duplicate_mod, reason = "a test's file is a module of each method's suite")]

#[path = "../../sim/tests/cases/mod.rs"]
mod cases;

/// Declares a module in which the named files test one method.
macro_rules! suite {
    ($suite:ident, $method:ident: $($(#[$attribute:meta])* $file:ident),*) => {
        #[path = "."]
        mod $suite {
            const METHOD: roundhouse_matching::Method = roundhouse_matching::Method::$method;
            #[allow(dead_code, reason = "no one suite need use all of it")]
            mod common;
            $($(#[$attribute])* mod $file;)*
        }
    };
}

suite!(sampled, Sampled: promises, quality, room, rounds, own_job, passes, #[cfg(feature = "planted-bugs")] planted, #[cfg(feature = "planted-bugs")] solvers_planted);
suite!(manual_auction, ManualAuction: promises, quality, room, rounds, own_job, #[cfg(feature = "planted-bugs")] planted, #[cfg(feature = "planted-bugs")] bids_planted);
suite!(auction, Auction: promises, quality, room, rounds, exchanges, costs, #[cfg(feature = "planted-bugs")] planted, #[cfg(feature = "planted-bugs")] bids_planted);
