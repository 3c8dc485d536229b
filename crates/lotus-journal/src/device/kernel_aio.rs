//! The Linux write queue: `io_submit(2)` on `O_DIRECT | O_DSYNC` files, with an `eventfd(2)`.
//!
//! The kernel reports a completion only after the data and the cache flush have reached the disk.
//! It may read a buffer until then, so each `LogWrite` stays in `in_flight` until its event is
//! reaped or `io_destroy` has returned.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use libc::{c_long, c_ulong};

use super::os::WriteQueue;
use super::{Completion, LogWrite};
use crate::StoreOptions;

// From <linux/aio_abi.h>.
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_FLAG_RESFD: u32 = 1;

#[repr(C)]
#[derive(Default)]
struct ControlBlock {
    data: u64,
    key_and_write_flags: [u32; 2],
    opcode: u16,
    priority: i16,
    descriptor: u32,
    buffer: u64,
    length: u64,
    offset: i64,
    reserved: u64,
    flags: u32,
    event_descriptor: u32,
}

#[repr(C)]
#[derive(Default)]
struct Event {
    data: u64,
    control_block: u64,
    result: i64,
    secondary_result: i64,
}

pub(super) struct AioQueue {
    context: c_ulong,
    /// Never read: each completion increments it, which is an edge for `epoll`.
    event_descriptor: OwnedFd,
    in_flight: Vec<LogWrite>,
}

fn check_result(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

impl AioQueue {
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call takes no pointer.
        let descriptor = unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) };
        check_result(descriptor.into())?;
        // SAFETY: the descriptor is open and has no other owner.
        let event_descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
        let (depth, mut context) = (StoreOptions::MAX_WRITE_DEPTH, 0);
        // SAFETY: `context` is a writable `aio_context_t`, initialized to 0 as required.
        check_result(unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut context) })?;
        Ok(Self { context, event_descriptor, in_flight: Vec::with_capacity(depth) })
    }

    fn start_write(&self, write: &LogWrite) -> io::Result<()> {
        let descriptor =
            write.file.file.get_direct_descriptor().ok_or(io::ErrorKind::Unsupported)?;
        let bytes = write.buffer.get_bytes();
        let mut block = ControlBlock {
            data: write.end_position,
            opcode: IOCB_CMD_PWRITE,
            descriptor: descriptor.as_raw_fd() as u32,
            buffer: bytes.as_ptr().expose_provenance() as u64,
            length: bytes.len() as u64,
            offset: write.offset as i64,
            flags: IOCB_FLAG_RESFD,
            event_descriptor: self.event_descriptor.as_raw_fd() as u32,
            ..ControlBlock::default()
        };
        let blocks = [&raw mut block];
        // SAFETY: the kernel copies `block` during the call. The buffer is on the heap, and the
        // caller keeps it alive and unchanged in `in_flight`.
        let result = unsafe {
            libc::syscall(libc::SYS_io_submit, self.context, blocks.len(), blocks.as_ptr())
        };
        check_result(result).map(drop)
    }
}

impl WriteQueue for AioQueue {
    fn submit_write(&mut self, write: LogWrite) -> Option<Completion> {
        if let Err(error) = self.start_write(&write) {
            return Some((write, Err(error)));
        }
        self.in_flight.push(write);
        None
    }

    fn take_completion(&mut self) -> Option<Completion> {
        let mut event = Event::default();
        let timeout = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let (min_count, max_count): (c_long, c_long) = (0, 1);
        // SAFETY: `event` has room for the one event requested, and `timeout` is readable.
        let result = unsafe {
            libc::syscall(
                libc::SYS_io_getevents,
                self.context,
                min_count,
                max_count,
                &raw mut event,
                &raw const timeout,
            )
        };
        match check_result(result) {
            Ok(0) => return None,
            Ok(_) => {}
            // A ready event is returned even when a signal is pending, so none is missed.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return None,
            Err(error) => panic!("io_getevents rejected its arguments: {error}"),
        }
        let slot = self.in_flight.iter().position(|write| write.end_position == event.data);
        let write =
            self.in_flight.swap_remove(slot.expect("the event belongs to a write in flight"));
        let expected_length = write.buffer.get_bytes().len() as i64;
        let result = match event.result {
            length if length == expected_length => Ok(()),
            error if error < 0 => Err(io::Error::from_raw_os_error(-error as i32)),
            length => Err(io::Error::other(format!("wrote {length} of {expected_length} bytes"))),
        };
        Some((write, result))
    }
}

impl AsFd for AioQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event_descriptor.as_fd()
    }
}

impl Drop for AioQueue {
    fn drop(&mut self) {
        // SAFETY: the context is valid and not used again. The call blocks until the kernel has
        // finished with every buffer; `in_flight` is dropped afterwards.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}
