//! Plain values, which travel and are saved as they lie in memory.

/// A value whose bytes are its encoding.
pub(crate) trait Word: bytemuck::Pod {
    const BYTES: usize = size_of::<Self>();
}

impl<T: bytemuck::Pod> Word for T {}

/// Declares a struct that is its fields, one after another with no padding.
macro_rules! packed {
    ($(#[$doc:meta])* $name:ident $(<$generic:ident>)? { $($(#[$field_doc:meta])* $field:ident: $word:ty),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, bytemuck::Pod, bytemuck::Zeroable)]
        #[repr(C, packed)]
        pub struct $name $(<$generic>)? {
            $($(#[$field_doc])* pub $field: $word),*
        }
    };
}
pub(crate) use packed;
