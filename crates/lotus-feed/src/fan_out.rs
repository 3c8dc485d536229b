//! Paces the wakeups of streams with many readers.
//!
//! A send costs about 10 µs whatever its length, so an unpaced thread with hundreds of readers never
//! rests, and starves the threads that share its CPUs (`journal/feed-thread.md`).

use crate::channel::Stream;
use lotus_runtime::Time;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

/// A stream with at most this many connections is woken at once.
const MAX_UNPACED_READER_COUNT: usize = 16;
/// How long each woken reader of another stream delays the next such stream.
const DELAY_PER_READER: Duration = Duration::from_micros(20);
/// How late the receiver's timer may call [`FanOut::wake_readers`] without lowering the rate.
const MAX_CATCH_UP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct FanOut {
    /// The changed streams whose readers have not been woken, oldest first.
    waiting_streams: VecDeque<Rc<Stream>>,
    next_wake_time: Time,
}

impl FanOut {
    pub fn has_waiting_streams(&self) -> bool {
        !self.waiting_streams.is_empty()
    }

    /// Wakes the readers of `changed_streams` and of earlier ones that are due. Returns their number.
    pub fn wake_readers(&mut self, changed_streams: Vec<Rc<Stream>>, now: Time) -> usize {
        let mut woken_count = 0;
        for stream in changed_streams {
            stream.announce_change();
            if stream.count_readers() <= MAX_UNPACED_READER_COUNT {
                woken_count += stream.wake_readers();
            } else if !self.waiting_streams.iter().any(|other| Rc::ptr_eq(other, &stream)) {
                self.waiting_streams.push_back(stream);
            }
        }
        while let Some(stream) = self.waiting_streams.pop_front_if(|_| now >= self.next_wake_time) {
            let count = stream.wake_readers();
            self.next_wake_time =
                self.next_wake_time.max(now - MAX_CATCH_UP) + DELAY_PER_READER * count as u32;
            woken_count += count;
        }
        woken_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_runtime::Waker;

    #[test]
    fn wakes_large_streams_in_turn_and_small_ones_at_once() {
        let waker = Rc::new(Waker::noop());
        let streams = [150, 100, 1].map(|reader_count| {
            let stream = Rc::new(Stream::default());
            (0..reader_count).for_each(|_| stream.add_reader(&waker));
            stream
        });
        let (mut fan_out, start_time) = (FanOut::default(), Time::ZERO + Duration::from_secs(1));

        let actual_counts = [0, 1, 2, 3, 4, 5, 6, 7].map(|time_ms| {
            let changed_streams = if time_ms < 4 { streams.to_vec() } else { Vec::new() };
            fan_out.wake_readers(changed_streams, start_time + Duration::from_millis(time_ms))
        });

        assert_eq!(actual_counts, [151, 1, 101, 1, 150, 0, 0, 100]);
        assert!(!fan_out.has_waiting_streams());
    }
}
