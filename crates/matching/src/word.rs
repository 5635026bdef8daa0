//! Numbers as little-endian bytes, for messages and checkpoints.

/// A value with a fixed-size encoding.
pub(crate) trait Word: Copy {
    const BYTES: usize;

    /// Fills `bytes`, which are exactly [`Word::BYTES`] long.
    fn write(self, bytes: &mut [u8]);

    /// The value that [`Word::write`] wrote.
    fn read(bytes: &[u8]) -> Self;
}

macro_rules! integer_words {
    ($($integer:ty),*) => {$(
        impl Word for $integer {
            const BYTES: usize = size_of::<Self>();

            #[inline]
            fn write(self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn read(bytes: &[u8]) -> Self {
                Self::from_le_bytes(bytes.try_into().expect("the slice is one word long"))
            }
        }
    )*};
}
integer_words!(u8, u16, u32, u64);

/// Declares a struct whose encoding is that of its fields, one after another.
macro_rules! packed {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident: $word:ty),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct $name {
            $($(#[$field_doc])* pub $field: $word),*
        }

        impl $crate::word::Word for $name {
            const BYTES: usize = 0 $(+ <$word as $crate::word::Word>::BYTES)*;

            #[inline]
            fn write(self, mut bytes: &mut [u8]) {
                $(self.$field.write(bytes.split_off_mut(..<$word>::BYTES).expect("the fields fit"));)*
            }

            #[inline]
            fn read(mut bytes: &[u8]) -> Self {
                Self { $($field: <$word>::read(bytes.split_off(..<$word>::BYTES).expect("the fields fit"))),* }
            }
        }
    };
}
pub(crate) use packed;
