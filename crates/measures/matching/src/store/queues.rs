//! The sets of vertices that have work waiting. Each takes one bit a vertex, so no batch can make one grow.

use super::Marks;

/// A method's queues for one side. A record is charged for fourteen.
pub trait Queues: Default {
    /// New copies whose homes have not been asked for their state.
    fn unasked(&mut self) -> &mut Marks;

    /// Records that may no longer be needed.
    fn idle(&mut self) -> &mut Marks;

    /// Loads whose claimed edge goes when the claim ends, as one of its ends has expired.
    fn doomed(&self) -> &Marks;

    fn doomed_mut(&mut self) -> &mut Marks;

    /// All of them, beginning with the unasked.
    fn all(&self) -> impl Iterator<Item = &Marks>;

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Marks>;
}

/// Declares a struct of the queues `unasked`, `idle` and `doomed`, and of those that are named.
macro_rules! queues {
    ($name:ident { $($(#[$doc:meta])* $queue:ident,)* }) => {
        #[derive(Default)]
        pub struct $name {
            pub unasked: $crate::store::Marks,
            pub idle: $crate::store::Marks,
            doomed: $crate::store::Marks,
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

            fn doomed(&self) -> &$crate::store::Marks {
                &self.doomed
            }

            #[inline]
            fn doomed_mut(&mut self) -> &mut $crate::store::Marks {
                &mut self.doomed
            }

            fn all(&self) -> impl Iterator<Item = &$crate::store::Marks> {
                [&self.unasked, &self.idle, &self.doomed, $(&self.$queue),*].into_iter()
            }

            fn all_mut(&mut self) -> impl Iterator<Item = &mut $crate::store::Marks> {
                [&mut self.unasked, &mut self.idle, &mut self.doomed, $(&mut self.$queue),*].into_iter()
            }
        }
    };
}
pub(crate) use queues;
