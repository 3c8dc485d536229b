//! Sleeps until an event, and bounds from below when that event happened.
//!
//! Input is dated to the last time at which it was known not to have arrived. Reading the clock
//! after a sleep does not give such a time, because the thread may have been stopped, or have waited
//! for a core, long after the event. No statistic shows a stall of a virtual CPU. So an event is
//! dated to the start of its sleep, and sleeps are short to keep that date recent.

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
const UNDATED_SLEEP: Duration = Duration::from_millis(500);

/// Belongs to the thread that created it.
pub(crate) struct Sleeper {
    system: System,
    /// `None` where the kernel has no such file.
    statistics_file: Option<File>,
}

impl Sleeper {
    pub fn new(system: System) -> Sleeper {
        Sleeper { system, statistics_file: File::open("/proc/thread-self/schedstat").ok() }
    }

    /// Sleeps until `descriptor` or `socket` is readable, until `deadline`, or for [`SHORT_SLEEP`].
    /// They had no event at `poll_time`; returns the latest time for which that is known now.
    pub fn sleep(
        &self,
        descriptor: impl AsFd,
        socket: Option<BorrowedFd<'_>>,
        poll_time: Time,
        deadline: Time,
    ) -> io::Result<Time> {
        let start = self.system.get_time();
        let timeout = (deadline - start).min(SHORT_SLEEP);
        match wait_until_readable(descriptor, socket, timeout) {
            Ok(0) => Ok(start + timeout),
            Ok(_) | Err(Errno::INTR) => Ok(poll_time),
            Err(error) => Err(error.into()),
        }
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
        self.read_run_delay().unwrap_or_default()
    }

    fn read_run_delay(&self) -> Option<Duration> {
        let mut buffer = [0; 64];
        let length = self.statistics_file.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let field = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().nth(1)?;
        Some(Duration::from_nanos(field.parse().ok()?))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::OsClock;
    use lotus_runtime::{Clock, Runtime, RuntimeOptions};
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    /// Simulates a stall of a virtual CPU, which starts when `socket` becomes readable.
    struct StallingClock {
        clock: OsClock,
        socket: UnixStream,
    }

    impl Clock for StallingClock {
        fn get_time(&self) -> Time {
            let is_readable = wait_until_readable(&self.socket, None, Duration::ZERO) == Ok(1);
            self.clock.get_time() + Duration::from_millis(is_readable.into())
        }

        fn convert_to_wall_time(&self, time: Time) -> u64 {
            self.clock.convert_to_wall_time(time)
        }
    }

    #[test]
    fn dates_no_event_after_its_time_if_a_stall_follows_it() {
        for _ in 0..50 {
            let ((reader, mut writer), clock) = (UnixStream::pair().unwrap(), OsClock::new());
            let socket = reader.try_clone().unwrap();
            let stalling_clock = StallingClock { clock: clock.clone(), socket };
            let runtime = Runtime::new(stalling_clock, RuntimeOptions::default());
            let sleeper = Sleeper::new(runtime.get_system().clone());
            let mut poll_time = clock.get_time();
            let writer_thread = std::thread::spawn(move || {
                std::thread::sleep(Duration::from_micros(500));
                writer.write_all(&[0]).unwrap();
                clock.get_time()
            });

            while wait_until_readable(&reader, None, Duration::ZERO) != Ok(1) {
                poll_time = sleeper.sleep(&reader, None, poll_time, Time::MAX).unwrap();
            }

            let event_time = writer_thread.join().unwrap();
            assert!(poll_time <= event_time, "an event at {event_time:?} is dated {poll_time:?}");
        }
    }
}
