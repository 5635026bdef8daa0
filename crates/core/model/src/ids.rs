//! Numbers that must not be mistaken for one another.

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            /// The number after this one.
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// This number as a position in a list.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A run of requests that is applied as one. Batch 0 is the empty graph.
    Batch(u64)
}
number! {
    /// How many exchanges of messages the cells have had since their input was in place.
    Round(u32)
}
number! {
    /// One process of the cluster.
    NodeId(u32)
}
number! {
    /// One logical share of a measure's graph, counted along the rows of its grid.
    CellId(u16)
}
number! {
    /// One graph and its measure. No later graph has the same number, even if it has the same name.
    LayoutId(u32)
}
