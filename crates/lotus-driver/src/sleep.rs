//! Sleeps until an event, and bounds from below when that event happened.
//!
//! Input is dated to the last time at which it was known not to have arrived. Reading the clock
//! after a sleep does not give such a time, because the thread may have been stopped, or have waited
//! for a core, long after the event. There are two ways to keep the date sound and recent:
//!
//! - A short sleep dates the event to its start. It assumes nothing, but an idle node that slept
//!   this way would spend several percent of a core on wakeups.
//! - A long sleep asks the kernel's scheduler statistics whether the thread was scheduled exactly
//!   once and how long it waited for a core, and subtracts that wait and a margin from the clock.
//!   A stall that they miss, such as one by a hypervisor, can make input appear newer than it is,
//!   by less than the 3 ms of the sleep.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use lotus_runtime::{System, Time};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;

/// The kernel adds up to 50 µs of timer slack.
const SHORT_SLEEP: Duration = Duration::from_micros(450);
const LONG_SLEEP: Duration = Duration::from_millis(3);
const UNDATED_SLEEP: Duration = Duration::from_millis(500);
/// Covers the part of a wakeup that the statistics omit, such as leaving an idle state.
const WAKEUP_MARGIN: Duration = Duration::from_micros(400);

/// Two counters of `/proc/thread-self/schedstat`.
#[derive(Clone, Copy)]
struct Statistics {
    /// The total time spent runnable but not running.
    run_delay: Duration,
    /// How many times the thread was given a core.
    run_count: u64,
}

/// Belongs to the thread that created it.
pub(crate) struct Sleeper {
    system: System,
    /// `None` where the kernel has no such file, in which case all sleeps are short.
    statistics_file: Option<File>,
}

impl Sleeper {
    pub fn new(system: System) -> Sleeper {
        Sleeper { system, statistics_file: File::open("/proc/thread-self/schedstat").ok() }
    }

    /// Sleeps until `descriptor` or `socket` is readable, until `deadline`, or for a bounded time,
    /// which is longer if `is_quiet`. They had no event at `poll_time`; returns the latest time for
    /// which that is known now.
    pub fn sleep(
        &self,
        descriptor: impl AsFd,
        socket: Option<BorrowedFd<'_>>,
        poll_time: Time,
        deadline: Time,
        is_quiet: bool,
    ) -> io::Result<Time> {
        let start = self.system.get_time();
        let is_long = is_quiet && deadline - start > SHORT_SLEEP;
        let before = if is_long { self.read_statistics() } else { None };
        let timeout =
            (deadline - start).min(if before.is_some() { LONG_SLEEP } else { SHORT_SLEEP });
        match wait_until_readable(descriptor, socket, timeout) {
            Ok(0) => return Ok(start + timeout),
            Ok(_) => {}
            Err(Errno::INTR) => return Ok(poll_time),
            Err(error) => return Err(error.into()),
        }
        // The clock is read first, so that the statistics include any stall before the reading.
        let end = self.system.get_time();
        let samples = before.and_then(|before| Some((before, self.read_statistics()?)));
        let bound = samples.and_then(|(before, after)| bound_event_time(before, after, end));
        // A bound after the timeout shows a stall that the statistics missed.
        Ok(bound
            .filter(|time| (poll_time..=poll_time + timeout).contains(time))
            .unwrap_or(poll_time))
    }

    /// Like [`sleep`](Self::sleep), for a thread that neither dates its input nor polls flags.
    pub fn sleep_undated(&self, descriptor: impl AsFd, deadline: Time) -> io::Result<()> {
        match wait_until_readable(
            descriptor,
            None,
            (deadline - self.system.get_time()).min(UNDATED_SLEEP),
        ) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the total time that the thread has waited for a core, or zero if that is unknown.
    pub fn get_run_delay(&self) -> Duration {
        self.read_statistics().map_or(Duration::ZERO, |statistics| statistics.run_delay)
    }

    fn read_statistics(&self) -> Option<Statistics> {
        let mut buffer = [0; 64];
        let length = self.statistics_file.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().skip(1);
        let run_delay = Duration::from_nanos(fields.next()?.parse().ok()?);
        let run_count = fields.next()?.parse().ok()?;
        // A kernel that does not collect the statistics reports zeros.
        (run_count > 0).then_some(Statistics { run_delay, run_count })
    }
}

/// `epoll_wait` rounds its timeout up to milliseconds; `ppoll` on its descriptor does not.
fn wait_until_readable(
    descriptor: impl AsFd,
    socket: Option<BorrowedFd<'_>>,
    timeout: Duration,
) -> Result<usize, Errno> {
    let timespec = Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() };
    let descriptors = [descriptor.as_fd(), socket.unwrap_or(descriptor.as_fd())];
    let mut entries = descriptors.map(|entry| PollFd::from_borrowed_fd(entry, PollFlags::IN));
    rustix::event::poll(&mut entries[..=usize::from(socket.is_some())], Some(&timespec))
}

/// Returns a time before the event that ended a sleep at `end`, unless the thread was also stopped
/// or preempted, or never slept.
fn bound_event_time(before: Statistics, after: Statistics, end: Time) -> Option<Time> {
    let run_delay = after.run_delay.checked_sub(before.run_delay)?;
    (after.run_count == before.run_count + 1).then(|| end - run_delay - WAKEUP_MARGIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_event_time_only_if_the_thread_was_scheduled_exactly_once() {
        let before = Statistics { run_delay: Duration::from_millis(7), run_count: 10 };
        let actual = [10, 11, 12].map(|run_count| {
            let after = Statistics { run_delay: Duration::from_millis(10), run_count };
            bound_event_time(before, after, Time(9_000_000))
        });

        assert_eq!(actual, [None, Some(Time(5_600_000)), None]);
    }
}
