//! What a process asks of Linux for itself. All of the program's `unsafe` is here, but for one call that writes back a file.
#![allow(unsafe_code)]

mod allocator;
mod panics;

use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, setsid};

pub use self::allocator::{release_code_if_short, stay_under};
pub use self::panics::abort_on_panic;

/// Lifts the customary limit of 1,024 open files as far as is allowed.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    // Most clusters fit the old limit, and one that does not will say so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Ignores any further SIGTERM. Other processes can see that, and so know that this one is stopping.
pub fn show_stopping() {
    // SAFETY: no handler is installed, so no code of ours runs in a signal's context.
    unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
}

/// How many files this process may have open, if there is a limit.
pub fn open_files_max() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Has a static program look names up in `/etc/hosts` and the DNS alone. Call it before there is a second thread.
///
/// For any other source in `nsswitch.conf`, glibc would load the machine's own plug-in, which needs the machine's own glibc.
pub fn avoid_resolver_plugins() {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    {
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const libc::c_char, sources: *const libc::c_char) -> libc::c_int;
        }
        // SAFETY: both strings end in a zero, and no other thread is looking a name up.
        unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
    }
}

/// Has a child run in a session of its own, beyond the reach of this terminal's signals.
pub fn detach(command: &mut Command) -> &mut Command {
    // SAFETY: the hook makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) }
}

/// Whether this process was the first of its session, as it is after [`detach`].
pub fn leads_its_session() -> bool {
    // Not the `getsid` of rustix, which assumes that no session has the id 0. In a container, one often does.
    // SAFETY: it takes a number and returns one.
    u32::try_from(unsafe { libc::getsid(0) }) == Ok(std::process::id())
}

/// Makes resident memory follow the live heap. Call it before there is a second thread.
///
/// By default glibc keeps a heap for each thread, and stops handing large blocks back once it has seen one freed.
pub fn tune_allocator() {
    set_allocator(1, 256 << 10, 1 << 20);
}

/// Has bodies and the log's entries come from the heap, so that they are not mapped and unmapped each time. Call it before there is
/// a second thread.
///
/// It is for a node without cells. Their many lasting blocks would break up the holes that such large ones leave.
pub fn keep_large_blocks() {
    set_allocator(1, 2 << 20, 4 << 20);
}

/// Lets up to `count` threads allocate at once, each from a heap of its own. Call it before there is a second thread.
///
/// Each may keep 8 MiB at its end. Bodies and messages then fit a heap too, and are not mapped and unmapped each time.
pub fn allow_heaps(count: u64) {
    set_allocator(count as i32, 2 << 20, 8 << 20);
}

#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
fn set_allocator(heap_count: i32, mapped_bytes_min: i32, free_end_bytes_max: i32) {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, heap_count),
        (libc::M_MMAP_THRESHOLD, mapped_bytes_min),
        (libc::M_TRIM_THRESHOLD, free_end_bytes_max),
    ] {
        // SAFETY: it only sets a number, and no other thread is allocating.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Where all of those heaps are. The allocator begins each but the first at a multiple of 64 MiB.
pub fn heaps() -> Vec<Range<usize>> {
    let heap = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let (start, end) = fields.first()?.split_once('-')?;
        let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        let is_further = fields.len() == 5 && fields[1] == "rw-p" && addresses.start.is_multiple_of(64 << 20);
        (is_further || line.ends_with("[heap]")).then_some(addresses)
    };
    std::fs::read_to_string("/proc/self/maps").unwrap_or_default().lines().filter_map(heap).collect()
}

/// Hands back the free pages in the middle of the heap, which `free` never does.
pub fn release_free_memory() {
    // SAFETY: it takes the allocator's own lock, and touches only free memory.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// The allocator's main stretch of memory. Large blocks lie outside it.
pub struct Heap {
    /// Where it is.
    pub addresses: Range<usize>,
    /// How much of it is not in use.
    pub free_bytes: u64,
}

/// The heap as it is now, if the allocator says.
pub fn heap() -> Option<Heap> {
    #[cfg(target_env = "gnu")]
    {
        // SAFETY: both only read, and the second takes the allocator's own lock.
        let (end, counts) = unsafe { (libc::sbrk(0).addr(), libc::mallinfo()) };
        // The counts have 32 bits. A larger heap seems to be only its own last part.
        let [len_bytes, free_bytes] = [counts.arena, counts.fordblks].map(i32::cast_unsigned);
        Some(Heap { addresses: end.checked_sub(len_bytes as usize)?..end, free_bytes: free_bytes.into() })
    }
    #[cfg(not(target_env = "gnu"))]
    None
}

/// Has the kernel put `addresses` in huge pages, and says whether it did. Handing part of one back splits it again.
pub fn use_huge_pages(addresses: Range<usize>) -> bool {
    /// Since Linux 6.1.
    const MADV_COLLAPSE: libc::c_int = 25;
    let start = std::ptr::without_provenance_mut(addresses.start);
    // SAFETY: this advice changes no byte of any memory, and fails where none is mapped.
    unsafe { libc::madvise(start, addresses.len(), MADV_COLLAPSE) == 0 }
}

/// Unmaps the pages of the program's own file that have been read so far. Those that are needed again come back.
///
/// They count as resident, and Linux maps 64 KiB or more around each one touched. So without this a node would go on paying
/// for all code that it has ever run, and for the other commands' code that lies next to that.
pub fn release_code() {
    let (start, len_bytes) = code();
    // SAFETY: up to the end of the code, the file is mapped read-only and never relocated, so it reads back the same.
    unsafe { libc::madvise(start.cast(), len_bytes, libc::MADV_DONTNEED) };
}

/// Has Linux map little more of the program's file than is touched.
///
/// One request passes through so many scattered functions that the usual 64 or 128 KiB around each come to ten MiB. There is
/// no setting for that, but it never crosses the end of a mapping, and neighbours with different advice are separate mappings.
pub fn map_code_in_small_pieces() {
    const PIECE_BYTES: usize = 16 << 10;
    let (start, len_bytes) = code();
    for offset in (0..len_bytes).step_by(2 * PIECE_BYTES) {
        // SAFETY: this advice only turns off reading ahead.
        unsafe { libc::madvise(start.wrapping_add(offset).cast(), PIECE_BYTES, libc::MADV_RANDOM) };
    }
}

/// The start and the length of the program's constants and code.
fn code() -> (*mut u8, usize) {
    // The linker defines these.
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let (start, end) = (&raw const __executable_start, &raw const etext);
    // Whole pages only, of any size that Linux has, since the next may be data.
    (start.cast_mut(), (end.addr() - start.addr()) & !0xffff)
}
