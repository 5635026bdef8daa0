//! The sets of vertices that have work waiting. Each takes one bit a vertex, so no batch can make one grow.

use super::Marks;

/// A method's queues for one side. A record is charged for eleven.
pub trait Queues: Default {
    /// New copies whose homes have not been asked for their state.
    fn unasked(&mut self) -> &mut Marks;

    /// Records that may no longer be needed.
    fn idle(&mut self) -> &mut Marks;

    /// All of them, beginning with the unasked.
    fn all(&self) -> impl Iterator<Item = &Marks>;

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Marks>;
}

/// Declares a struct of the queues `unasked` and `idle`, and of those that are named.
macro_rules! queues {
    ($name:ident { $($(#[$doc:meta])* $queue:ident,)* }) => {
        #[derive(Default)]
        pub struct $name {
            pub unasked: $crate::store::Marks,
            pub idle: $crate::store::Marks,
            $($(#[$doc])* pub $queue: $crate::store::Marks,)*
        }

        impl $crate::store::Queues for $name {
            #[inline]
            fn unasked(&mut self) -> &mut $crate::store::Marks {
                &mut self.unasked
            }

            #[inline]
            fn idle(&mut self) -> &mut $crate::store::Marks {
                &mut self.idle
            }

            fn all(&self) -> impl Iterator<Item = &$crate::store::Marks> {
                [&self.unasked, &self.idle, $(&self.$queue),*].into_iter()
            }

            fn all_mut(&mut self) -> impl Iterator<Item = &mut $crate::store::Marks> {
                [&mut self.unasked, &mut self.idle, $(&mut self.$queue),*].into_iter()
            }
        }
    };
}
pub(crate) use queues;
