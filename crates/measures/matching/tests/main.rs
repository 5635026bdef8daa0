//! The matching on a grid in lockstep, against a sequential model. The same tests run in a stream and under manual batches.
#![expect(clippy::duplicate_mod, reason = "a test's file is a module of each suite")]

#[path = "../../../testing/sim/tests/cases/mod.rs"]
mod cases;

/// What serves the graphs of a suite.
enum Method {
    Auction,
    Filter,
    Blocks,
}

/// Declares a module in which the named files test one way of batching.
macro_rules! suite {
    ($suite:ident, $batching:ident, $method:ident: $($(#[$attribute:meta])* mod $file:ident;)*) => {
        #[path = "."]
        mod $suite {
            const BATCHING: roundhouse_matching::Batching = roundhouse_matching::Batching::$batching;
            const HAS_BLOCKS: bool = matches!(crate::Method::$method, crate::Method::Blocks);
            const HAS_FILTER: bool = matches!(crate::Method::$method, crate::Method::Filter);
            #[allow(dead_code, reason = "no one suite need use all of it")]
            mod common;
            $($(#[$attribute])* mod $file;)*
        }
    };
}

suite! { manual_auction, Manual, Auction:
    mod promises;
    mod ending;
    mod exact;
    mod expiry;
    mod quality;
    mod room;
    mod rounds;
    mod slow_shapes;
    mod solver;
    mod ticks;
    mod weight_limit;
    mod own_job;
    mod filter_manual;
    mod stopping;
    #[cfg(feature = "planted-bugs")] mod planted;
    #[cfg(feature = "planted-bugs")] mod bids_planted;
}

suite! { auction, Stream, Auction:
    mod promises;
    mod ending;
    mod exact;
    mod expiry;
    mod quality;
    mod room;
    mod rounds;
    mod slow_shapes;
    mod solver;
    mod ticks;
    mod weight_limit;
    mod exchanges;
    mod moves;
    mod costs;
    mod refinement;
    mod short_jobs;
    mod filter;
    mod filter_behind;
    mod slices;
    #[cfg(feature = "planted-bugs")] mod planted;
    #[cfg(feature = "planted-bugs")] mod bids_planted;
}

suite! { manual_filtered, Manual, Filter:
    mod promises;
    mod expiry;
    mod room;
    mod slow_shapes;
    mod ticks;
    mod weight_limit;
}

suite! { filtered, Stream, Filter:
    mod promises;
    mod expiry;
    mod room;
    mod slow_shapes;
    mod ticks;
    mod weight_limit;
}

suite! { manual_blocks, Manual, Blocks:
    mod blocks;
    mod expiry;
    mod ticks;
    mod weight_limit;
}

suite! { stream_blocks, Stream, Blocks:
    mod blocks;
    mod blocks_found;
    mod slices;
    mod expiry;
    mod ticks;
    mod weight_limit;
}
