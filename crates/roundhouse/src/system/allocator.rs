//! The system's allocator, made to hand free pages back before they can take a node past its cap.
//!
//! Freed blocks in the middle of the heap stay resident, and a block that fits none of those holes takes new pages. One
//! step of a cell can free most of its room and take it again in other sizes, long before any timer looks. So the
//! allocator itself looks, whenever it has given out a small part of the cap.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// Smaller blocks fit almost any hole, and are too many to count.
const COUNTED_BYTES_MIN: usize = 4 << 10;
/// It looks this often while it gives out as much as the cap.
const LOOKS_PER_CAP: u64 = 32;
/// So near the cap, the program's own pages are unmapped too. They pile up as code runs once, and come back cheaply.
const CODE_MARGIN_BYTES: u64 = 4 << 20;

#[global_allocator]
static ALLOCATOR: Watched = Watched;
static WATCH: OnceLock<Watch> = OnceLock::new();

/// From now on, free pages are handed back at once while the process is in the last quarter of `cap_bytes`.
pub fn stay_under(cap_bytes: u64) {
    WATCH.get_or_init(|| Watch { cap_bytes, unseen_bytes: AtomicU64::new(0) });
}

struct Watch {
    cap_bytes: u64,
    /// What has been given out since the last look.
    unseen_bytes: AtomicU64,
}

impl Watch {
    /// Notes that `bytes` are about to be given out, and says whether to hand back free pages first.
    fn is_tight(&self, bytes: u64, resident_bytes: impl FnOnce() -> u64) -> bool {
        if self.unseen_bytes.fetch_add(bytes, Ordering::Relaxed).saturating_add(bytes) < self.cap_bytes / LOOKS_PER_CAP
        {
            return false;
        }
        self.unseen_bytes.store(0, Ordering::Relaxed);
        resident_bytes().saturating_add(bytes) > self.cap_bytes / 4 * 3
    }

    /// Whether `resident_bytes` leave so little room that code must go as well.
    fn is_short_of_room(&self, resident_bytes: u64) -> bool {
        resident_bytes.saturating_add(CODE_MARGIN_BYTES) > self.cap_bytes
    }
}

/// Nothing here allocates.
#[inline]
fn make_room(bytes: usize) {
    if bytes >= COUNTED_BYTES_MIN
        && WATCH.get().is_some_and(|watch| watch.is_tight(bytes as u64, roundhouse_machine::resident_bytes))
    {
        super::release_free_memory();
        release_code_if_short(bytes as u64);
    }
}

/// Unmaps the program's pages if the process, with `more_bytes`, would be near its cap. It does not allocate.
pub fn release_code_if_short(more_bytes: u64) {
    if WATCH
        .get()
        .is_some_and(|it| it.is_short_of_room(roundhouse_machine::resident_bytes().saturating_add(more_bytes)))
    {
        super::release_startup_code();
    }
}

struct Watched;

// SAFETY: every call goes to the system's allocator as it is, under the caller's own guarantees.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        make_room(new_bytes.saturating_sub(layout.size()));
        unsafe { System.realloc(block, layout, new_bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::budget::MIB;

    use super::*;

    #[test]
    fn pages_go_back_only_near_the_cap_and_not_for_every_block() {
        let watch = Watch { cap_bytes: 64 * MIB, unseen_bytes: AtomicU64::new(0) };
        let is_tight = |block_mib, resident_mib| watch.is_tight(block_mib * MIB, || resident_mib * MIB);
        assert_eq!([50; 4].map(|resident_mib| is_tight(1, resident_mib)), [false, true, false, true]);
        assert_eq!([is_tight(8, 39), is_tight(10, 39)], [false, true]);
        assert_eq!([59, 61].map(|resident_mib| watch.is_short_of_room(resident_mib * MIB)), [false, true]);
    }
}
