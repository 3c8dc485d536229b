//! The portable write queue: one thread that writes and syncs in submission order.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use super::os::WriteQueue;
use super::{Completion, LogWrite};
use crate::StoreOptions;

pub(super) struct WriterThread {
    submissions: Option<SyncSender<LogWrite>>,
    completions: Receiver<Completion>,
    /// Receives one byte after each completion.
    notifications: UnixStream,
    thread: Option<JoinHandle<()>>,
}

impl WriterThread {
    pub fn spawn() -> io::Result<Self> {
        let (submissions, writes) = sync_channel::<LogWrite>(StoreOptions::MAX_WRITE_DEPTH);
        let (results, completions) = sync_channel(StoreOptions::MAX_WRITE_DEPTH);
        let (mut notifier, notifications) = UnixStream::pair()?;
        notifications.set_nonblocking(true)?;
        let thread = thread::Builder::new().name("log-writer".into()).spawn(move || {
            for write in writes {
                let result = write.write_bytes().and_then(|()| write.make_durable());
                results.send((write, result)).expect("the receiver outlives this thread");
                notifier.write_all(&[0]).expect("the other end outlives this thread");
            }
        })?;
        Ok(Self {
            submissions: Some(submissions),
            completions,
            notifications,
            thread: Some(thread),
        })
    }
}

impl WriteQueue for WriterThread {
    fn submit_write(&mut self, write: LogWrite) -> Option<Completion> {
        let error = self.submissions.as_ref()?.send(write).err()?;
        Some((error.0, Err(io::Error::other("the log-writer thread has stopped"))))
    }

    fn take_completion(&mut self) -> Option<Completion> {
        self.notifications.read_exact(&mut [0]).ok()?;
        self.completions.try_recv().ok()
    }
}

impl AsRawFd for WriterThread {
    fn as_raw_fd(&self) -> RawFd {
        self.notifications.as_raw_fd()
    }
}

impl Drop for WriterThread {
    /// Waits for the writes in flight, so that none reaches a segment that was since recycled.
    fn drop(&mut self) {
        self.submissions = None;
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the log-writer thread panicked");
        }
    }
}
