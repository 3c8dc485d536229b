//! The Linux write queue: `io_uring(7)` writes to `O_DIRECT | O_DSYNC` files.
//!
//! The kernel posts a completion only after the data is durable. It may read a buffer until then,
//! so each `LogWrite` stays in `in_flight` until its completion is reaped. A write that would
//! block the submitting thread is handed to a kernel worker instead.

use std::os::fd::{AsRawFd, RawFd};
use std::{io, mem};

use io_uring::{IoUring, opcode, types};

use super::os::WriteQueue;
use super::{AlignedBuffer, Completion, LogWrite};
use crate::StoreOptions;

pub(super) struct UringQueue {
    ring: IoUring,
    in_flight: Vec<LogWrite>,
}

impl UringQueue {
    pub fn new() -> io::Result<Self> {
        let depth = StoreOptions::MAX_WRITE_DEPTH;
        let ring = IoUring::new(depth as u32)?;
        // This feature and `IORING_OP_WRITE` both arrived in Linux 5.6.
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "io_uring lacks IORING_OP_WRITE",
            ));
        }
        Ok(Self { ring, in_flight: Vec::with_capacity(depth) })
    }

    #[allow(unsafe_code)]
    fn start_write(&mut self, write: &LogWrite) -> io::Result<()> {
        let descriptor =
            write.file.file.get_direct_descriptor().ok_or(io::ErrorKind::Unsupported)?;
        let (descriptor, bytes) = (types::Fd(descriptor.as_raw_fd()), write.buffer.get_bytes());
        let entry = opcode::Write::new(descriptor, bytes.as_ptr(), bytes.len() as u32);
        let entry = entry.offset(write.offset).build().user_data(write.end_position);
        // SAFETY: the buffer is on the heap. The caller either keeps it and the file unchanged in
        // `in_flight` until the completion is reaped, or leaks them.
        unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        self.enter_ring(0)
    }

    /// Submits the queued entries and waits for `completion_count` completions.
    fn enter_ring(&self, completion_count: usize) -> io::Result<()> {
        loop {
            match self.ring.submit_and_wait(completion_count) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result.map(drop),
            }
        }
    }
}

impl WriteQueue for UringQueue {
    fn submit_write(&mut self, mut write: LogWrite) -> Option<Completion> {
        let Err(error) = self.start_write(&write) else {
            self.in_flight.push(write);
            return None;
        };
        // The entry may still be queued and be submitted later. The node stops on this error.
        mem::forget((
            mem::replace(&mut write.buffer, AlignedBuffer::new(0, 1)),
            write.file.clone(),
        ));
        Some((write, Err(error)))
    }

    fn take_completion(&mut self) -> Option<Completion> {
        let (slot, result) = self.ring.completion().find_map(|event| {
            let is_owner = |write: &LogWrite| write.end_position == event.user_data();
            Some((self.in_flight.iter().position(is_owner)?, event.result()))
        })?;
        let write = self.in_flight.swap_remove(slot);
        let expected_length = write.buffer.get_bytes().len();
        let result = match usize::try_from(result) {
            Ok(length) if length == expected_length => Ok(()),
            Ok(length) => {
                Err(io::Error::other(format!("wrote {length} of {expected_length} bytes")))
            }
            Err(_) => Err(io::Error::from_raw_os_error(-result)),
        };
        Some((write, result))
    }
}

impl AsRawFd for UringQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.ring.as_raw_fd()
    }
}

impl Drop for UringQueue {
    /// Closing a ring does not wait for its writes, so their buffers must outlive them here.
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            if self.take_completion().is_none() && self.enter_ring(1).is_err() {
                mem::forget(mem::take(&mut self.in_flight));
            }
        }
    }
}
