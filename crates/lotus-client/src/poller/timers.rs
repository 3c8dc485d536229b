//! The timers of a poller's machines, in heaps whose outdated entries are skipped.

use crate::machine::MILLISECOND;
use std::{cmp::Reverse, collections::BinaryHeap};

/// Requests' timeouts are below this. Their heap stays small and cached, because it does not also
/// hold every machine's heartbeat.
const MAX_NEAR_DELAY_NS: u64 = 100 * MILLISECOND;

/// One machine's live entries in the heaps, earliest first. The first may be earlier than its
/// deadline, so that a deadline that moves later costs nothing. The second keeps a distant entry,
/// such as the next heartbeat's, from being added again after every request's timeout.
#[derive(Debug, Default)]
pub(super) struct MachineTimers([Option<u64>; 2]);

impl MachineTimers {
    /// Returns whether the machine had a live entry at `time`.
    pub fn remove_entry(&mut self, time: u64) -> bool {
        let Some(position) = self.0.iter().position(|&it| it == Some(time)) else { return false };
        self.0 = [self.0[1 - position], None];
        true
    }
}

#[derive(Debug, Default)]
pub(super) struct TimerHeap {
    /// The entries that were due soon when they were added, and the others.
    heaps: [BinaryHeap<Reverse<(u64, usize)>>; 2],
    last_poll_time: u64,
}

impl TimerHeap {
    /// Makes the timer of the machine at `index` fire at or before `deadline`.
    #[inline]
    pub fn schedule_timer(&mut self, index: usize, timers: &mut MachineTimers, deadline: u64) {
        let [next, later] = timers.0;
        if next.is_none_or(|time| deadline < time) {
            timers.0 = [Some(deadline), later.or(next)];
            let is_distant = deadline > self.last_poll_time + MAX_NEAR_DELAY_NS;
            self.heaps[usize::from(is_distant)].push(Reverse((deadline, index)));
        }
    }

    pub fn get_next_time(&self) -> Option<u64> {
        self.heaps.iter().filter_map(BinaryHeap::peek).map(|&Reverse((time, _))| time).min()
    }

    /// Removes the earliest entry if it is due at `now`, and returns its time and machine index.
    pub fn pop_due_entry(&mut self, now: u64) -> Option<(u64, usize)> {
        self.last_poll_time = now;
        let heap = self.heaps.iter_mut().max_by_key(|heap| heap.peek().copied())?;
        heap.peek().filter(|Reverse((time, _))| *time <= now)?;
        heap.pop().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_one_entry_for_a_distant_deadline_that_nearer_ones_interrupt() {
        let (mut heap, mut timers) = (TimerHeap::default(), MachineTimers::default());
        for time in 1..100 {
            heap.schedule_timer(0, &mut timers, 1000);
            heap.schedule_timer(0, &mut timers, time);
            assert_eq!(heap.pop_due_entry(time), Some((time, 0)));
            assert!(timers.remove_entry(time));
        }

        assert_eq!([(); 2].map(|()| heap.pop_due_entry(1000)), [Some((1000, 0)), None]);
        assert!(timers.remove_entry(1000) && !timers.remove_entry(1000));
    }
}
