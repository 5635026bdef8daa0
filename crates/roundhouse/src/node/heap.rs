//! Looks after the heap: hands its free pages back, or else has it put in huge pages.
//!
//! A cell's steps jump all over its heap, and between two of them other processes empty the processor's tables of
//! pages. Walking those again, twice over in a virtual machine, is an eighth of a worker's time. But a huge page is
//! resident as a whole. So a heap gets them only while it is nearly all in use and the node is out of the last quarter
//! of its cap. In that quarter the allocator hands free pages back by itself, which splits huge ones.

use std::ops::Range;
use std::time::Duration;

use roundhouse_host::Host;
use roundhouse_plan::budget::MIB;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::system::{self, Heap};

const LOOK_PAUSE: Duration = Duration::from_secs(2);
/// The usual size on x86 and ARM. Where it is larger, asking for these does nothing.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// So much free memory may stay resident for the sake of huge pages, or one part in so many of a larger heap.
const FREE_BYTES: u64 = 4 * MIB;
const FREE_SHARE: u64 = 16;
/// The pause after a refusal doubles up to this. The heap may just have shrunk, or the kernel may never be able to.
const REFUSAL_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Runs for ever, except while `is_at_rest`. `memory_bytes` is the node's cap.
pub(super) async fn look_after(host: Host, memory_bytes: u64, mut is_at_rest: Option<watch::Receiver<bool>>) {
    let (mut is_huge, mut next_try, mut refusal_pause) = (false, Instant::now(), Duration::ZERO);
    loop {
        if let Some(is_at_rest) = &mut is_at_rest {
            let _or_shutting_down = is_at_rest.wait_for(|is_at_rest| !is_at_rest).await.is_err();
        }
        sleep(LOOK_PAUSE).await;
        let room_bytes = system::loose_bytes_max(memory_bytes).saturating_sub(host.vitals().resident_bytes);
        let heap = system::heap().filter(|_| Instant::now() >= next_try);
        is_huge = match heap.and_then(|heap| huge_pages(&heap, is_huge, room_bytes)) {
            // The kernel copies each page that is not huge yet, or has been split, which takes a millisecond or more.
            Some(pages) => {
                let is_done = host.blocking(move || system::use_huge_pages(pages)).await;
                let longer_pause = (2 * refusal_pause).clamp(LOOK_PAUSE / 2, REFUSAL_PAUSE_MAX);
                refusal_pause = if is_done { Duration::ZERO } else { longer_pause };
                next_try = Instant::now() + refusal_pause;
                is_done
            }
            None => false,
        };
        if !is_huge {
            system::release_free_memory();
        }
    }
}

/// The part of `heap` that should be in huge pages, if any. If it `is_huge` already, its free pages take no more room.
fn huge_pages(heap: &Heap, is_huge: bool, room_bytes: u64) -> Option<Range<usize>> {
    let Range { start, end } = heap.addresses;
    let pages = start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES;
    let is_full = heap.free_bytes <= FREE_BYTES.max(pages.len() as u64 / FREE_SHARE);
    let fits = room_bytes > if is_huge { 0 } else { heap.free_bytes };
    (pages.len() >= 2 * HUGE_PAGE_BYTES && is_full && fits).then_some(pages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_full_heap_far_from_the_cap_gets_huge_pages() {
        let pages_mib = |end_mib: usize, free_mib, room_mib| {
            let heap = Heap { addresses: 1 << 20..end_mib << 20, free_bytes: free_mib * MIB };
            huge_pages(&heap, false, room_mib * MIB).map(|pages| pages.start >> 20..pages.end >> 20)
        };
        assert_eq!(pages_mib(17, 2, 40), Some(2..16));
        assert_eq!([pages_mib(5, 0, 40), pages_mib(17, 5, 40), pages_mib(17, 2, 1)], [None, None, None]);
        assert_eq!([pages_mib(131, 7, 40), pages_mib(131, 9, 40)], [Some(2..130), None]);
    }
}
