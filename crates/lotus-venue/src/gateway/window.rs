//! Limits what one firm has in flight from this gateway to one partition.
//!
//! Without the limit, a flood would queue in the sockets between nodes, where neither priority nor
//! expiry applies, and delay everyone. The window shrinks only while its firm both fills it and
//! sees slow responses, so the flooder is refused and a firm that shares its queue is not.

use crate::options::CANCEL_CAPACITY_FACTOR;
use lotus_types::PartitionId;
use std::cell::Cell;
use std::rc::Rc;

/// The limit moves by one request for this many responses.
const RESPONSES_PER_STEP: u32 = 4;

/// A self-adjusting limit on unanswered requests.
#[derive(Clone)]
struct Window {
    in_flight_count: Cell<u32>,
    /// The limit multiplied by [`RESPONSES_PER_STEP`].
    scaled_limit: Cell<u32>,
    max_limit: u32,
}

impl Window {
    fn new(max_limit: u32) -> Self {
        let scaled_limit = Cell::new(max_limit * RESPONSES_PER_STEP);
        Self { in_flight_count: Cell::new(0), scaled_limit, max_limit }
    }

    /// Takes a slot, or returns false if the window is full.
    #[inline]
    fn try_acquire(&self) -> bool {
        let has_room = self.in_flight_count.get() < self.scaled_limit.get() / RESPONSES_PER_STEP;
        self.in_flight_count.update(|count| count + u32::from(has_room));
        has_room
    }

    /// Frees a slot. `is_slow` tells whether the response missed the latency target.
    #[inline]
    fn release(&self, is_slow: bool) {
        let scaled_limit = self.scaled_limit.get();
        let scaled_max = self.max_limit * RESPONSES_PER_STEP;
        if !is_slow {
            self.scaled_limit.set(scaled_max.min(scaled_limit + 1));
        } else if self.in_flight_count.get() * RESPONSES_PER_STEP * 2 > scaled_limit {
            self.scaled_limit.set((scaled_max / 64).max(RESPONSES_PER_STEP).max(scaled_limit - 1));
        }
        self.in_flight_count.update(|count| count - 1);
    }
}

/// One firm's windows: for each partition, one for orders and one for cancels.
#[derive(Clone)]
pub(super) struct FirmWindows(Rc<[Window]>);

impl FirmWindows {
    pub fn new(partition_count: u16, max_order_count: u32) -> Self {
        let limits = [max_order_count, max_order_count * CANCEL_CAPACITY_FACTOR];
        Self((0..partition_count).flat_map(|_| limits.map(Window::new)).collect())
    }

    #[inline]
    pub fn try_acquire(&self, partition: PartitionId, is_cancel: bool) -> Option<Permit> {
        let index = u32::from(partition.0) * 2 + u32::from(is_cancel);
        let has_room = self.0[index as usize].try_acquire();
        has_room.then(|| Permit { windows: self.clone(), index, is_slow: false })
    }
}

/// A slot in a window. Dropping it frees the slot, also when its session crashes.
pub(super) struct Permit {
    windows: FirmWindows,
    index: u32,
    /// Whether the response missed the latency target.
    pub is_slow: bool,
}

impl Drop for Permit {
    #[inline]
    fn drop(&mut self) {
        self.windows.0[self.index as usize].release(self.is_slow);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(window: &Window) -> usize {
        std::iter::repeat_with(|| window.try_acquire()).take_while(|&is_taken| is_taken).count()
    }

    fn run_round(window: &Window, is_slow: bool) -> usize {
        let count = fill(window);
        (0..count).for_each(|_| window.release(is_slow));
        count
    }

    #[test]
    fn shrinks_under_a_slow_flood_and_recovers() {
        let window = Window::new(4096);
        let slow_counts: Vec<_> = (0..60).map(|_| run_round(&window, true)).collect();
        let fast_counts: Vec<_> = (0..30).map(|_| run_round(&window, false)).collect();

        assert_eq!((slow_counts[0], slow_counts[59], fast_counts[29]), (4096, 64, 4096));
    }

    #[test]
    fn does_not_shrink_for_a_light_sender_that_sees_slow_responses() {
        let window = Window::new(4096);
        for _ in 0..100_000 {
            assert!(window.try_acquire());
            window.release(true);
        }
        assert_eq!(fill(&window), 4096);
    }
}
