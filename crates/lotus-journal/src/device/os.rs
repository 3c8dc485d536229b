//! The backend of a real node.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use super::thread::WriterThread;
use super::{Completion, LogDevice, LogWrite};
use crate::Durability;

/// How synced writes reach the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackendKind {
    /// Direct synchronous writes, submitted from the scheduler thread with Linux's `io_uring`.
    IoUring,
    /// Blocking writes on a dedicated thread. It works everywhere, and costs two thread wakeups.
    Thread,
}

/// Executes writes asynchronously. Its descriptor becomes readable when one completes.
pub(super) trait WriteQueue: AsRawFd {
    /// Starts `write`, or returns it if it failed at once.
    fn submit_write(&mut self, write: LogWrite) -> Option<Completion>;
    /// Returns a finished write without blocking.
    fn take_completion(&mut self) -> Option<Completion>;
}

/// Completes the writes of a [`LogDevice`] on a real disk.
///
/// The event loop registers the descriptor for readability, calls
/// [`poll_completions`](Self::poll_completions) before each turn and
/// [`submit_writes`](Self::submit_writes) after it. A completion may also interrupt `epoll_wait`.
pub struct OsLogBackend {
    device: LogDevice,
    kind: BackendKind,
    queue: Box<dyn WriteQueue>,
    in_flight_count: usize,
}

impl OsLogBackend {
    /// Returns the fastest backend that the system and the file system support.
    pub fn new(device: LogDevice) -> io::Result<Self> {
        Self::with_kind(device.clone(), BackendKind::IoUring).or_else(|error| {
            if device.0.borrow().durability == Durability::Synced {
                tracing::info!(%error, "io_uring is unavailable; the log uses a writer thread");
            }
            Self::with_kind(device, BackendKind::Thread)
        })
    }

    /// Returns a backend of the given kind, or fails if it is unsupported here.
    pub fn with_kind(device: LogDevice, kind: BackendKind) -> io::Result<Self> {
        let is_direct = device.0.borrow().is_direct;
        let queue: Box<dyn WriteQueue> = match (kind, is_direct) {
            #[cfg(target_os = "linux")]
            (BackendKind::IoUring, true) => Box::new(super::io_uring::UringQueue::new()?),
            (BackendKind::IoUring, _) => {
                let message = "the log's segments are not open with O_DIRECT";
                return Err(io::Error::new(io::ErrorKind::Unsupported, message));
            }
            (BackendKind::Thread, _) => Box::new(WriterThread::spawn()?),
        };
        Ok(Self { device, kind, queue, in_flight_count: 0 })
    }

    /// Returns the kind in use.
    pub fn get_kind(&self) -> BackendKind {
        self.kind
    }

    /// Starts the journal's writes. Returns true if one has already completed, as every write with
    /// [`Durability::Written`] does; the next turn must then run without waiting for an event.
    pub fn submit_writes(&mut self) -> bool {
        let mut has_completed = false;
        while let Some(write) = self.device.take_submission() {
            let completion = match write.durability {
                Durability::Synced => self.queue.submit_write(write),
                // A copy into resident pages of the page cache costs less than a thread wakeup.
                Durability::Written => {
                    let result = write.write_bytes();
                    Some((write, result))
                }
            };
            has_completed |= completion.is_some();
            match completion {
                Some(completion) => self.device.complete_write(completion),
                None => self.in_flight_count += 1,
            }
        }
        has_completed
    }

    /// Delivers finished writes to the journal, and returns whether there were any. Never blocks,
    /// and makes no system call while nothing is in flight.
    pub fn poll_completions(&mut self) -> bool {
        let old_count = self.in_flight_count;
        while self.in_flight_count > 0
            && let Some(completion) = self.queue.take_completion()
        {
            self.in_flight_count -= 1;
            self.device.complete_write(completion);
        }
        self.in_flight_count < old_count
    }
}

impl AsRawFd for OsLogBackend {
    fn as_raw_fd(&self) -> RawFd {
        self.queue.as_raw_fd()
    }
}
