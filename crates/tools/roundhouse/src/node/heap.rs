//! Looks after the heap: hands its free pages back, or else has it put in huge pages.
//!
//! A cell's steps jump all over its heap, and between two of them other processes empty the processor's tables of
//! pages. Walking those again, twice over in a virtual machine, is an eighth of a worker's time. But a huge page is
//! resident as a whole. So a heap gets them only while it is nearly all in use and the node is far from its cap.
//!
//! A large node has several heaps, as its cells would otherwise queue for the lock of one.

use std::ops::Range;
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_plan::budget::MIB;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::system::{self, Heap};

const LOOK_PAUSE: Duration = Duration::from_secs(2);
/// The usual size on x86 and ARM. Where it is larger, asking for these does nothing.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The most free memory that stays resident for the sake of huge pages.
const FREE_BYTES_MAX: u64 = 8 * MIB;
/// None does in the last quarter of the cap, where the allocator hands free pages back. That headroom is at least the first
/// of these, and need not pass the second.
const HEADROOM_BYTES_MIN: u64 = 16 * MIB;
const HEADROOM_BYTES_MAX: u64 = 24 * MIB;
/// The pause after a refusal doubles up to this. The heap may just have shrunk, or the kernel may never be able to.
const REFUSAL_PAUSE_MAX: Duration = Duration::from_secs(60);

/// A smaller node has no slack for the holes that large blocks leave in its heap.
pub(super) const LARGE_BLOCKS_FROM_BYTES: u64 = 64 * MIB;
/// A node has no more heaps than it has this many bytes, as each has holes and an end of its own.
const BYTES_PER_HEAP: u64 = 256 * MIB;
/// Several heaps get huge pages while they span at most this part of the cap, and their holes this part of that.
const SPAN_SHARE: u64 = 2;
const HOLES_SHARE: u64 = 8;
/// After each of their huge pages, the cells have so many times as long as that took.
const REST_PER_COLLAPSE: u32 = 3;

/// How many heaps a node with so much memory and so many cores has.
pub(super) fn count(memory_bytes: u64, cores: usize) -> u64 {
    if cores == 1 { 1 } else { (memory_bytes / BYTES_PER_HEAP).clamp(1, 2 * cores as u64) }
}

/// Runs for ever, in place of [`look_after`] where there are several heaps.
pub(super) async fn look_after_several(host: Host, memory_bytes: u64, is_at_rest: watch::Receiver<bool>) {
    loop {
        sleep(LOOK_PAUSE).await;
        let span_bytes_max = if *is_at_rest.borrow() { 0 } else { memory_bytes / SPAN_SHARE };
        let tend = move || {
            let heaps = system::heaps();
            let span_bytes: u64 = heaps.iter().map(|heap| heap.len() as u64).sum();
            let is_affordable = span_bytes.max(roundhouse_linux::resident_bytes()) <= span_bytes_max
                && system::heap()
                    .is_some_and(|all| all.free_bytes <= (span_bytes_max / HOLES_SHARE).min(span_bytes / 2));
            let pages = heaps.into_iter().map(whole_pages).filter(|pages| is_affordable && !pages.is_empty());
            if pages.flat_map(|pages| pages.step_by(HUGE_PAGE_BYTES)).filter(|&start| collapse_and_rest(start)).count()
                == 0
            {
                system::release_free_memory();
                system::release_code_if_short(0);
            }
        };
        host.blocking(tend).await;
    }
}

/// Has the kernel make one huge page, and says whether it did. No heap can grow meanwhile, so with many in a row all cells would stop.
fn collapse_and_rest(start: usize) -> bool {
    let began = std::time::Instant::now();
    let is_done = system::use_huge_pages(start..start + HUGE_PAGE_BYTES);
    std::thread::sleep(REST_PER_COLLAPSE * began.elapsed());
    is_done
}

fn whole_pages(Range { start, end }: Range<usize>) -> Range<usize> {
    start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES
}

/// Runs for ever, except while `is_at_rest`. `memory_bytes` is the node's cap.
pub(super) async fn look_after(host: Host, memory_bytes: u64, mut is_at_rest: Option<watch::Receiver<bool>>) {
    let (mut huge_end, mut next_try, mut refusal_pause) = (0, Instant::now(), Duration::ZERO);
    loop {
        if let Some(is_at_rest) = &mut is_at_rest {
            let _or_shutting_down = is_at_rest.wait_for(|is_at_rest| !is_at_rest).await.is_err();
        }
        sleep(LOOK_PAUSE).await;
        let affordable = |heap| huge_pages(&heap, memory_bytes, || host.vitals().resident_bytes);
        let pages = system::heap().filter(|_| Instant::now() >= next_try).and_then(affordable);
        let is_huge = match pages.clone() {
            // The kernel copies each page, which takes a millisecond or more.
            Some(pages) if pages.end > huge_end => {
                let is_done = host.blocking(move || system::use_huge_pages(pages)).await;
                let longer_pause = (2 * refusal_pause).clamp(LOOK_PAUSE / 2, REFUSAL_PAUSE_MAX);
                refusal_pause = if is_done { Duration::ZERO } else { longer_pause };
                next_try = Instant::now() + refusal_pause;
                is_done
            }
            pages => pages.is_some(),
        };
        huge_end = pages.filter(|_| is_huge).map_or(0, |pages| pages.end);
        if !is_huge {
            system::release_free_memory();
            system::release_code_if_short(0);
        }
    }
}

/// The part of `heap` that should be in huge pages, if any.
fn huge_pages(heap: &Heap, cap_bytes: u64, resident_bytes: impl Fn() -> u64) -> Option<Range<usize>> {
    let pages = whole_pages(heap.addresses.clone());
    let headroom_bytes = (cap_bytes / 4).clamp(HEADROOM_BYTES_MIN, HEADROOM_BYTES_MAX);
    let is_affordable =
        || heap.free_bytes <= FREE_BYTES_MAX && resident_bytes() + heap.free_bytes + headroom_bytes <= cap_bytes;
    (pages.len() >= 2 * HUGE_PAGE_BYTES && is_affordable()).then_some(pages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_full_heap_far_from_the_cap_gets_huge_pages() {
        let pages_mib = |end_mib: usize, free_mib, resident_mib, cap_mib| {
            let heap = Heap { addresses: 1 << 20..end_mib << 20, free_bytes: free_mib * MIB };
            huge_pages(&heap, cap_mib * MIB, || resident_mib * MIB).map(|pages| pages.start >> 20..pages.end >> 20)
        };
        assert_eq!([pages_mib(17, 2, 24, 64), pages_mib(29, 8, 40, 64)], [Some(2..16), Some(2..28)]);
        assert_eq!([pages_mib(5, 0, 24, 64), pages_mib(17, 9, 24, 64), pages_mib(17, 2, 47, 64)], [None, None, None]);
        assert_eq!([pages_mib(7, 0, 17, 32), pages_mib(17, 2, 103, 128)], [None, None]);
    }
}
