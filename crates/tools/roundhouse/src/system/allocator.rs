//! The system's allocator, made to hand free pages back before they can take a node past its cap.
//!
//! Freed blocks in the middle of the heap stay resident, and a block that fits none of those holes takes new pages. One
//! step of a cell can free most of its room and take it again in other sizes, long before any timer looks. So the
//! allocator itself looks, whenever it has given out a small part of the cap.
//!
//! The pages of the program's own file are resident too. How many depends on the build, so no budget can count them. But
//! they are a cache, and near the cap they are unmapped. Nearly all code allocates, so the allocator sees to that as well.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Once, OnceLock};

/// Smaller blocks fit almost any hole, and are too many to add up across threads.
const COUNTED_BYTES_MIN: usize = 4 << 10;
/// It looks this often while it gives out as much as the cap.
const LOOKS_PER_CAP: u64 = 32;
/// A thread looks at the code after this many small blocks, as code that runs for the first time need make no large one.
const SMALL_BLOCKS_PER_LOOK: u32 = 2048;
/// So near the cap, the program's own pages are unmapped. It covers what heap and code can add between two looks.
const CODE_MARGIN_BYTES: u64 = 5 << 20;
/// A busy node can map ten MiB of code between two such looks. So from this near the cap, a thread also glances at every
/// counted block, and after this many small ones.
const GLANCING_MARGIN_BYTES: u64 = 14 << 20;
const SMALL_BLOCKS_PER_GLANCE: u32 = 32;
/// A glance unmaps the code only this near the cap, as most of it comes straight back. Where much code is mapped, as much as three quarters
/// of that can be added before the next glance, and so is the margin.
const LAST_MARGIN_BYTES: u64 = 5 << 19;
/// So near the cap, they are mapped in small pieces. In the usual ones, a start or a first request can map over ten MiB
/// between two looks. It costs the kernel half a MiB, which a node that stays far from its cap is spared.
const SMALL_PIECES_MARGIN_BYTES: u64 = 20 << 20;

#[global_allocator]
static ALLOCATOR: Watched = Watched;
static WATCH: OnceLock<Watch> = OnceLock::new();
thread_local!(static SMALL_BLOCKS: Cell<u32> = const { Cell::new(0) });

/// From now on, free pages are handed back at once while the process is in the last quarter of `cap_bytes`.
pub fn stay_under(cap_bytes: u64) {
    WATCH.get_or_init(|| Watch::new(cap_bytes));
    release_code_if_short(0);
}

struct Watch {
    cap_bytes: u64,
    /// What has been given out since the last look.
    unseen_bytes: AtomicU64,
    /// Whether the last look found the process within [`GLANCING_MARGIN_BYTES`] of its cap.
    is_near: AtomicBool,
}

impl Watch {
    fn new(cap_bytes: u64) -> Self {
        Self { cap_bytes, unseen_bytes: AtomicU64::new(0), is_near: AtomicBool::new(false) }
    }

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
        self.is_near.store(resident_bytes.saturating_add(GLANCING_MARGIN_BYTES) > self.cap_bytes, Ordering::Relaxed);
        resident_bytes.saturating_add(CODE_MARGIN_BYTES) > self.cap_bytes
    }

    /// Whether code must go before the next look, with `bytes` about to be given out.
    fn cannot_wait(&self, bytes: u64, resident_and_code_bytes: impl FnOnce() -> (u64, u64)) -> bool {
        self.is_near.load(Ordering::Relaxed) && {
            let (resident_bytes, code_bytes) = resident_and_code_bytes();
            resident_bytes.saturating_add(bytes).saturating_add(LAST_MARGIN_BYTES.max(code_bytes / 4 * 3))
                > self.cap_bytes
        }
    }
}

/// Nothing here allocates.
#[inline]
fn make_room(bytes: usize) {
    if bytes < COUNTED_BYTES_MIN {
        let count = SMALL_BLOCKS.replace(SMALL_BLOCKS.get().wrapping_add(1));
        if count.is_multiple_of(SMALL_BLOCKS_PER_LOOK) {
            release_code_if_short(0);
        } else if count.is_multiple_of(SMALL_BLOCKS_PER_GLANCE) {
            glance(0);
        }
    } else if WATCH.get().is_some_and(|watch| watch.is_tight(bytes as u64, roundhouse_linux::resident_bytes)) {
        super::release_free_memory();
        release_code_if_short(bytes as u64);
    } else {
        glance(bytes as u64);
    }
}

fn glance(more_bytes: u64) {
    if WATCH.get().is_some_and(|watch| watch.cannot_wait(more_bytes, roundhouse_linux::resident_and_file_bytes)) {
        super::release_code();
    }
}

/// Unmaps the program's pages if the process, with `more_bytes`, would be near its cap. It does not allocate.
pub fn release_code_if_short(more_bytes: u64) {
    static SMALL_PIECES: Once = Once::new();
    let Some(watch) = WATCH.get() else { return };
    let resident_bytes = roundhouse_linux::resident_bytes().saturating_add(more_bytes);
    if resident_bytes.saturating_add(SMALL_PIECES_MARGIN_BYTES) > watch.cap_bytes {
        SMALL_PIECES.call_once(super::map_code_in_small_pieces);
    }
    if watch.is_short_of_room(resident_bytes) {
        super::release_code();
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
        let watch = Watch::new(64 * MIB);
        let is_tight = |block_mib, resident_mib| watch.is_tight(block_mib * MIB, || resident_mib * MIB);
        assert_eq!([50; 4].map(|resident_mib| is_tight(1, resident_mib)), [false, true, false, true]);
        assert_eq!([is_tight(8, 39), is_tight(10, 39)], [false, true]);
        assert_eq!([59, 61].map(|resident_mib| watch.is_short_of_room(resident_mib * MIB)), [false, true]);
    }

    #[test]
    fn code_goes_between_two_looks_only_at_the_very_cap() {
        let watch = Watch::new(24 * MIB);
        assert!(!watch.is_short_of_room(9 * MIB) && !watch.cannot_wait(0, || unreachable!("it is far from its cap")));
        assert!(!watch.is_short_of_room(18 * MIB));
        let cannot_wait =
            |block_mib, resident_mib| watch.cannot_wait(block_mib * MIB, || (resident_mib * MIB, 3 * MIB));
        assert_eq!([cannot_wait(0, 21), cannot_wait(1, 21), cannot_wait(0, 22)], [false, true, true]);
        assert_eq!([6, 7].map(|code_mib| watch.cannot_wait(0, || (19 * MIB, code_mib * MIB))), [false, true]);
    }
}
