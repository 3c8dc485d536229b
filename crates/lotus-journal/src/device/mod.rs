//! The port through which the journal's writes leave the scheduler, and its backends.

#[cfg(target_os = "linux")]
mod io_uring;
mod os;
mod simulated;
mod thread;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lotus_runtime::{Time, Waker};
pub use os::{BackendKind, OsLogBackend};
pub use simulated::SimulatedLogBackend;

use crate::Durability;
use crate::open_file::OpenFile;

/// A resident buffer whose address is aligned for direct I/O and stable when it is moved.
pub(crate) struct AlignedBuffer {
    storage: Box<[u8]>,
    start: usize,
    capacity: usize,
    length: usize,
}

impl AlignedBuffer {
    pub fn new(capacity: usize, alignment: usize) -> Self {
        // Filled with a non-zero byte, so that its pages are faulted in now.
        let storage = vec![1; capacity + alignment].into_boxed_slice();
        let address = storage.as_ptr().addr();
        Self { start: address.next_multiple_of(alignment) - address, storage, capacity, length: 0 }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    #[cfg(target_os = "linux")]
    fn get_alignment(&self) -> usize {
        self.storage.len() - self.capacity
    }

    /// Sets the length and returns the bytes, whose values are unspecified.
    pub fn resize(&mut self, length: usize) -> &mut [u8] {
        self.length = length;
        &mut self.storage[self.start..][..length]
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.storage[self.start..][..self.length]
    }
}

/// Consecutive frames on their way to a segment.
pub(crate) struct LogWrite {
    pub file: Arc<OpenFile>,
    pub offset: u64,
    pub buffer: AlignedBuffer,
    /// Stream position after the frame. It identifies the write.
    pub end_position: u64,
    pub durability: Durability,
    /// When the journal submitted it.
    pub start_time: Time,
}

impl LogWrite {
    fn write_bytes(&self) -> io::Result<()> {
        self.file.file.write_at(self.buffer.get_bytes(), self.offset)
    }

    fn make_durable(&self) -> io::Result<()> {
        match self.durability {
            Durability::Synced => self.file.file.sync_range(self.offset, self.buffer.length as u64),
            Durability::Written => Ok(()),
        }
    }
}

pub(crate) type Completion = (LogWrite, io::Result<()>);

/// The queues between a [`Journal`](crate::Journal) and a backend. They hold at most
/// [`write_depth`](crate::StoreOptions::write_depth) writes in all.
#[derive(Clone)]
pub struct LogDevice(Rc<RefCell<Port>>);

struct Port {
    durability: Durability,
    /// Whether the segments were opened with `O_DIRECT | O_DSYNC`.
    is_direct: bool,
    submissions: VecDeque<LogWrite>,
    completions: VecDeque<Completion>,
    waker: Option<Waker>,
    sync_delay: Duration,
    /// When the journal first saw the oldest completion, while `sync_delay` holds it back.
    delay_start: Option<Time>,
}

impl LogDevice {
    pub(crate) fn new(durability: Durability, is_direct: bool) -> Self {
        Self(Rc::new(RefCell::new(Port {
            durability,
            is_direct,
            submissions: VecDeque::new(),
            completions: VecDeque::new(),
            waker: None,
            sync_delay: Duration::ZERO,
            delay_start: None,
        })))
    }

    /// Fault injection: makes every write take `delay` longer, with any backend.
    pub fn set_sync_delay(&self, delay: Duration) {
        let mut port = self.0.borrow_mut();
        port.sync_delay = delay;
        port.waker.iter().for_each(Waker::wake);
    }

    pub(crate) fn set_waker(&self, waker: Waker) {
        self.0.borrow_mut().waker = Some(waker);
    }

    pub(crate) fn submit_write(&self, write: LogWrite) {
        self.0.borrow_mut().submissions.push_back(write);
    }

    pub(crate) fn take_completion(&self, now: Time) -> Option<Completion> {
        let port = &mut *self.0.borrow_mut();
        if port.completions.is_empty()
            || now < *port.delay_start.get_or_insert(now) + port.sync_delay
        {
            return None;
        }
        port.delay_start = None;
        port.completions.pop_front()
    }

    pub(crate) fn get_delayed_completion_time(&self) -> Option<Time> {
        let port = self.0.borrow();
        port.delay_start.map(|start| start + port.sync_delay)
    }

    fn take_submission(&self) -> Option<LogWrite> {
        self.0.borrow_mut().submissions.pop_front()
    }

    fn complete_write(&self, completion: Completion) {
        let mut port = self.0.borrow_mut();
        port.completions.push_back(completion);
        port.waker.iter().for_each(Waker::wake);
    }
}
