//! Bounds the sends of one iteration, so that a burst leaves no input unread (`journal/many-sessions.md`).

/// A send takes about 10 µs. An iteration sends for this many of the machines that rarely do, or
/// for a fraction of all changed ones.
const MIN_SEND_COUNT: usize = 12;
const SEND_DIVISOR: usize = 8;
/// That applies only to a caller that has polled for this long without a longer gap. Any other may
/// not poll again soon.
const MIN_SPIN_DURATION_NS: u64 = 20_000_000;
const MAX_SPIN_GAP_NS: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct SendBudget {
    last_flush_time: u64,
    spin_start_time: u64,
}

impl SendBudget {
    pub fn get_last_flush_time(&self) -> u64 {
        self.last_flush_time
    }

    /// Returns the most quiet machines that may send at `now`, or `None` if all must.
    pub fn start_flush(&mut self, now: u64, changed_count: usize) -> Option<usize> {
        if now - std::mem::replace(&mut self.last_flush_time, now) > MAX_SPIN_GAP_NS {
            self.spin_start_time = now;
        }
        (now - self.spin_start_time >= MIN_SPIN_DURATION_NS)
            .then(|| MIN_SEND_COUNT.max(changed_count / SEND_DIVISOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_sends_only_during_continuous_polling() {
        let mut budget = SendBudget::default();
        let mut start_flush = |time_ms: u64, count| budget.start_flush(time_ms * 1_000_000, count);

        assert!((100..120).all(|time_ms| start_flush(time_ms, 40).is_none()));
        assert_eq!([start_flush(120, 40), start_flush(121, 800)], [Some(12), Some(100)]);
        assert_eq!(start_flush(124, 40), None);
    }
}
