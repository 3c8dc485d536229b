//! The meter of work on a thread.
//!
//! A *reduction* is about 100 ns of work: an order, level or session visited, a request handled, an
//! event produced, or a kilobyte copied. Every loop whose length a member or an operator controls
//! charges its iterations here. The scheduler reads the meter to end slices and turns, and the
//! simulator fails an activation that exceeds its budget.
//!
//! The count differs between replicas, so it may decide when work is done but never its result.

use std::cell::Cell;

thread_local! {
    static REDUCTION_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Adds `count` reductions to the meter of this thread.
#[inline]
pub fn charge_reductions(count: usize) {
    // `LocalKey::set` is not inlined.
    REDUCTION_COUNT.with(|total| total.set(total.get().wrapping_add(count as u64)));
}

/// Charges for copying `byte_count` bytes.
#[inline]
pub fn charge_bytes(byte_count: usize) {
    charge_reductions(byte_count >> 10);
}

/// Returns the reductions that this thread has been charged.
#[inline]
pub fn get_reduction_count() -> u64 {
    REDUCTION_COUNT.get()
}
