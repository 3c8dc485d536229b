//! Limits what one firm has in flight from this gateway to one partition.
//!
//! Without the limit, a flood would queue in the sockets between nodes, where neither priority nor
//! expiry applies, and delay everyone. The window shrinks only while its firm both fills it and
//! sees slow responses, so the flooder is refused and a firm that shares its queue is not.

use crate::options::CANCEL_CAPACITY_FACTOR;
use lotus_types::PartitionId;
use std::cell::Cell;
use std::rc::Rc;

/// The limit is kept in these fractions of a request. A prompt response adds one of them, and a
/// slow one removes a whole request, so a full window settles where one response in nine is slow.
const SCALE: u32 = 8;
const MIN_LIMIT: u32 = 4;
/// Fewer requests in flight than this are never taken for a standing queue.
const MIN_BACKLOG: u32 = 128;

/// A self-adjusting limit on unanswered orders. Cancels have a multiple of it, for themselves.
struct Window {
    /// Orders, then cancels.
    in_flight_counts: [Cell<u32>; 2],
    scaled_limit: Cell<u32>,
    max_limit: u32,
}

impl Window {
    /// Returns the requests of one kind in flight, in units of the order limit.
    #[inline]
    fn get_load(&self, is_cancel: bool) -> u32 {
        let count = self.in_flight_counts[usize::from(is_cancel)].get();
        if is_cancel { count / CANCEL_CAPACITY_FACTOR } else { count }
    }
}

/// One firm's windows, indexed by partition.
#[derive(Clone)]
pub(super) struct FirmWindows(Rc<[Window]>);

impl FirmWindows {
    pub fn new(partition_count: u16, max_limit: u32) -> Self {
        let create_window = |_| Window {
            in_flight_counts: Default::default(),
            scaled_limit: Cell::new(max_limit * SCALE),
            max_limit,
        };
        Self((0..partition_count).map(create_window).collect())
    }

    /// Takes a slot, unless the window is full. `is_backlogged` tells that an earlier request is
    /// overdue, which stops a growing queue before any slow response has come back.
    #[inline]
    pub fn try_acquire(
        &self,
        partition: PartitionId,
        is_cancel: bool,
        is_backlogged: bool,
    ) -> Option<Permit> {
        let window = &self.0[usize::from(partition.0)];
        let load = window.get_load(is_cancel);
        if is_backlogged && !is_cancel && load >= MIN_BACKLOG {
            window.scaled_limit.update(|limit| limit.min(load * SCALE));
        }
        (load < window.scaled_limit.get() / SCALE).then(|| {
            window.in_flight_counts[usize::from(is_cancel)].update(|count| count + 1);
            Permit { windows: self.clone(), partition, is_cancel, is_slow: false }
        })
    }
}

/// A slot in a window. Dropping it frees the slot, also when its session crashes.
pub(super) struct Permit {
    windows: FirmWindows,
    partition: PartitionId,
    is_cancel: bool,
    /// Whether the response missed the latency target.
    pub is_slow: bool,
}

impl Drop for Permit {
    #[inline]
    fn drop(&mut self) {
        let window = &self.windows.0[usize::from(self.partition.0)];
        let (limit, max_limit) = (window.scaled_limit.get(), window.max_limit);
        if !self.is_slow {
            window.scaled_limit.set((limit + 1).min(max_limit * SCALE));
        } else if window.get_load(self.is_cancel) * SCALE * 2 > limit {
            window.scaled_limit.set((limit - SCALE).max(MIN_LIMIT.min(max_limit) * SCALE));
        }
        window.in_flight_counts[usize::from(self.is_cancel)].update(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(windows: &FirmWindows, is_cancel: bool, is_backlogged: bool) -> Vec<Permit> {
        std::iter::from_fn(|| windows.try_acquire(PartitionId(0), is_cancel, is_backlogged))
            .collect()
    }

    fn run_round(windows: &FirmWindows, is_slow: bool) -> usize {
        let mut permits = fill(windows, false, false);
        permits.iter_mut().for_each(|permit| permit.is_slow = is_slow);
        permits.len()
    }

    #[test]
    fn shrinks_under_a_slow_flood_and_recovers() {
        let windows = FirmWindows::new(1, 4096);
        let slow_counts: Vec<_> = (0..5).map(|_| run_round(&windows, true)).collect();
        let fast_counts: Vec<_> = (0..70).map(|_| run_round(&windows, false)).collect();

        assert_eq!((slow_counts[0], slow_counts[4], fast_counts[69]), (4096, 4, 4096));
    }

    #[test]
    fn does_not_shrink_for_a_light_sender_that_sees_slow_responses() {
        let windows = FirmWindows::new(1, 4096);
        for _ in 0..100_000 {
            windows.try_acquire(PartitionId(0), false, true).unwrap().is_slow = true;
        }
        assert_eq!(fill(&windows, false, false).len(), 4096);
    }

    #[test]
    fn stops_a_backlog_of_orders_and_keeps_room_for_cancels() {
        let windows = FirmWindows::new(1, 4096);
        let orders = fill(&windows, false, true);

        assert_eq!((orders.len(), fill(&windows, true, true).len()), (128, 512));
    }
}
