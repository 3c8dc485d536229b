//! A heap that does not stall the scheduler thread (`journal/heap.md`).
//!
//! The system allocator takes a lock when one thread frees another's memory, so a preempted job
//! thread can stop the scheduler. mimalloc takes none, and uses huge pages. But on a virtual machine
//! the first write to a huge page takes up to 10 ms, so a thread populates the pages that follow
//! the newest allocations before they are needed. All other memory has small pages.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::Thread;

use mimalloc::MiMalloc;
#[cfg(target_os = "linux")]
use rustix::mm::Advice;

const HUGE_PAGE_SIZE: usize = 2 << 20;
/// mimalloc reserves 1 GiB at a time.
#[cfg(target_os = "linux")]
const ARENA_PAGE_COUNT: usize = 512;
/// Covers 16 GiB of consecutive addresses. In a larger heap, collisions cause needless wakeups.
const SLOT_COUNT: usize = 8192;

/// The numbers of the huge pages in which an allocation has ended, each at its number's remainder.
static USED_PAGES: [AtomicUsize; SLOT_COUNT] = [const { AtomicUsize::new(0) }; SLOT_COUNT];
static POPULATING_THREAD: OnceLock<Thread> = OnceLock::new();

/// The global allocator of a program that runs a [`Driver`](crate::Driver).
pub struct Heap;

impl Heap {
    /// From now on, populates memory ahead of its use and keeps freed memory for reuse, so the
    /// process stays at its peak size. Call it once, before pinning the calling thread to a CPU.
    pub fn start_populating() -> std::io::Result<()> {
        // SAFETY: this stores an integer in mimalloc's option table; -1 is documented as "never".
        unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, -1) };
        #[cfg(target_os = "linux")]
        {
            // SAFETY: as above. After mimalloc's start it only keeps new arenas from being advised as huge.
            unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_allow_thp, 0) };
            // A thread that overtakes the populating one then takes many short page faults.
            let page = std::ptr::from_ref(&*Box::new(0)).addr() / HUGE_PAGE_SIZE;
            advise_pages(page, ARENA_PAGE_COUNT, Advice::LinuxNoHugepage);
            let scratch_page = ScratchPage::map()?;
            let builder = std::thread::Builder::new().name("heap".into());
            let thread = builder.spawn(move || populate_pages(&scratch_page))?;
            POPULATING_THREAD.get_or_init(|| thread.thread().clone()).unpark();
        }
        Ok(())
    }
}

#[inline]
fn record_allocation(pointer: *mut u8, size: usize) -> *mut u8 {
    let page = pointer.addr().wrapping_add(size) / HUGE_PAGE_SIZE;
    let slot = &USED_PAGES[page % SLOT_COUNT];
    if slot.load(Ordering::Relaxed) != page && !pointer.is_null() {
        slot.store(page, Ordering::Relaxed);
        POPULATING_THREAD.get().inspect(|thread| thread.unpark());
    }
    pointer
}

// SAFETY: every method passes its arguments to `MiMalloc` and returns its result unchanged.
// `record_allocation` neither allocates nor unwinds.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is that of the caller.
        record_allocation(unsafe { MiMalloc.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is that of the caller.
        record_allocation(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the contract is that of the caller.
        record_allocation(unsafe { MiMalloc.realloc(pointer, layout, new_size) }, new_size)
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the contract is that of the caller.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[cfg(target_os = "linux")]
fn populate_pages(scratch_page: &ScratchPage) {
    /// How far the populated memory reaches beyond a used page: a fraction of the heap, within
    /// limits. A new replica takes over 8 MiB at once (`journal/planned-operations.md`).
    const LEAD_DIVISOR: usize = 6;
    const MIN_LEAD_PAGE_COUNT: usize = 4;
    const MAX_LEAD_PAGE_COUNT: usize = 16;
    /// mimalloc gives each class of sizes its own 32 MiB regions, in ascending order.
    const PAGES_PER_REGION: usize = 16;

    let (mut handled_pages, mut used_page_count) = (vec![0; SLOT_COUNT], 0);
    let mut populated_pages = vec![0; SLOT_COUNT];
    loop {
        std::thread::park();
        for (slot, handled_page) in USED_PAGES.iter().zip(&mut handled_pages) {
            let page = slot.load(Ordering::Relaxed);
            if std::mem::replace(handled_page, page) != page {
                used_page_count += 1;
                let lead_page_count = (used_page_count / LEAD_DIVISOR)
                    .clamp(MIN_LEAD_PAGE_COUNT, MAX_LEAD_PAGE_COUNT);
                let next_region = (page + 1).next_multiple_of(PAGES_PER_REGION);
                (page + 1..=page + lead_page_count)
                    .chain([next_region])
                    .filter(|&page| {
                        std::mem::replace(&mut populated_pages[page % SLOT_COUNT], page) != page
                    })
                    .for_each(|page| populate_page(page, scratch_page));
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn populate_page(page: usize, scratch_page: &ScratchPage) {
    scratch_page.prepare_free_page();
    // A thread that reached the page while it is advised as huge would take the long fault.
    if (page - 1..=page).any(|page| USED_PAGES[page % SLOT_COUNT].load(Ordering::Relaxed) == page) {
        return advise_pages(page, 1, Advice::LinuxPopulateWrite);
    }
    // The last advice keeps a huge page, and stops the kernel from collapsing small ones later.
    for advice in [Advice::LinuxHugepage, Advice::LinuxPopulateWrite, Advice::LinuxNoHugepage] {
        advise_pages(page, 1, advice);
    }
}

/// The number of a huge page outside the heap, which holds no data.
#[cfg(target_os = "linux")]
struct ScratchPage(usize);

#[cfg(target_os = "linux")]
impl ScratchPage {
    fn map() -> std::io::Result<Self> {
        use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
        let (protection, length) = (ProtFlags::READ | ProtFlags::WRITE, 2 * HUGE_PAGE_SIZE);
        // SAFETY: a mapping at an address of the kernel's choice replaces no other.
        let start =
            unsafe { mmap_anonymous(std::ptr::null_mut(), length, protection, MapFlags::PRIVATE) }?;
        let page = start.addr().div_ceil(HUGE_PAGE_SIZE);
        advise_pages(page, 1, Advice::LinuxHugepage);
        Ok(Self(page))
    }

    /// Takes the long first write to a physical page, and frees that page. The kernel reuses it for
    /// this thread's next huge page, so a page of the heap is advised as huge for only about 0.1 ms.
    fn prepare_free_page(&self) {
        advise_pages(self.0, 1, Advice::LinuxPopulateWrite);
        let address = std::ptr::without_provenance_mut(self.0 * HUGE_PAGE_SIZE);
        // SAFETY: the range is inside the mapping of `map`, whose contents nothing reads.
        let _ = unsafe { rustix::mm::madvise(address, HUGE_PAGE_SIZE, Advice::LinuxDontNeed) };
    }
}

#[cfg(target_os = "linux")]
fn advise_pages(first_page: usize, page_count: usize, advice: Advice) {
    let address = std::ptr::without_provenance_mut(first_page * HUGE_PAGE_SIZE);
    // SAFETY: the callers' advice changes no contents and no protection, whatever is mapped at
    // `address`. It fails on an unmapped range and on an old kernel, which only leaves a page fault.
    let _ = unsafe { rustix::mm::madvise(address, page_count * HUGE_PAGE_SIZE, advice) };
}
