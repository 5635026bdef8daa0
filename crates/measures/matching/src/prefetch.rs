//! Fetching memory before it is needed.

/// Starts fetching the item `at` of `items` into the second-level cache. It may lie beyond their end.
///
/// The first level can wait for only two dozen lines, and AMD's processors drop further hints for it, which a cell then waits for
/// one by one. See journal/auction-misses.md.
#[inline(always)]
pub fn prefetch_index<T>(items: impl AsRef<[T]>, at: usize) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code, reason = "the library has no hint for the second level")]
    // SAFETY: a hint reads nothing and cannot fault, whatever its address. Every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(items.as_ref().as_ptr().wrapping_add(at).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch_index::prefetch_index(items, at);
}
