//! The matching on a grid in lockstep, against a sequential model. The same tests run on each method.
#![expect(clippy::duplicate_mod, reason = "a test's file is a module of each method's suite")]

#[path = "../../../testing/sim/tests/cases/mod.rs"]
mod cases;

/// Declares a module in which the named files test one method.
macro_rules! suite {
    ($suite:ident, $method:ident: $($(#[$attribute:meta])* mod $file:ident;)*) => {
        #[path = "."]
        mod $suite {
            const METHOD: roundhouse_matching::Method = roundhouse_matching::Method::$method;
            #[allow(dead_code, reason = "no one suite need use all of it")]
            mod common;
            $($(#[$attribute])* mod $file;)*
        }
    };
}

suite! { manual_auction, ManualAuction:
    mod promises;
    mod expiry;
    mod quality;
    mod room;
    mod rounds;
    mod own_job;
    #[cfg(feature = "planted-bugs")] mod planted;
    #[cfg(feature = "planted-bugs")] mod bids_planted;
}

suite! { auction, Auction:
    mod promises;
    mod expiry;
    mod quality;
    mod room;
    mod rounds;
    mod exchanges;
    mod costs;
    #[cfg(feature = "planted-bugs")] mod planted;
    #[cfg(feature = "planted-bugs")] mod bids_planted;
}
