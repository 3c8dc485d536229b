//! A write queue on `io_uring`, for comparison with kernel AIO.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use io_uring::{IoUring, opcode, types};

use super::os::WriteQueue;
use super::{Completion, LogWrite};
use crate::StoreOptions;

pub(super) struct UringQueue {
    ring: IoUring,
    in_flight: Vec<LogWrite>,
}

impl UringQueue {
    pub fn new() -> io::Result<Self> {
        let depth = StoreOptions::MAX_WRITE_DEPTH;
        Ok(Self { ring: IoUring::new(depth as u32)?, in_flight: Vec::with_capacity(depth) })
    }
}

impl WriteQueue for UringQueue {
    fn submit_write(&mut self, write: LogWrite) -> Option<Completion> {
        let descriptor = write.file.file.get_direct_descriptor().expect("the file is direct");
        let (descriptor, bytes) = (types::Fd(descriptor.as_raw_fd()), write.buffer.get_bytes());
        let entry = opcode::Write::new(descriptor, bytes.as_ptr(), bytes.len() as u32);
        let entry = entry.offset(write.offset).build().user_data(write.end_position);
        // SAFETY: the buffer stays in `in_flight` until its completion is reaped.
        unsafe { self.ring.submission().push(&entry) }.expect("the ring has room");
        self.in_flight.push(write);
        self.ring.submit().expect("io_uring_enter accepts the write");
        None
    }

    fn take_completion(&mut self) -> Option<Completion> {
        let event = self.ring.completion().next()?;
        let slot = self.in_flight.iter().position(|write| write.end_position == event.user_data());
        let write = self.in_flight.swap_remove(slot.expect("the write is in flight"));
        let is_complete = event.result() == write.buffer.get_bytes().len() as i32;
        let new_error = || io::Error::other(format!("the write returned {}", event.result()));
        Some((write, is_complete.then_some(()).ok_or_else(new_error)))
    }
}

impl AsFd for UringQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the ring owns the descriptor for as long as `self` is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }
    }
}

impl Drop for UringQueue {
    fn drop(&mut self) {
        while self.ring.submit_and_wait(self.in_flight.len()).is_err() {}
    }
}
