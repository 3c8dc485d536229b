//! The Linux write queue: `io_uring(7)` writes to `O_DIRECT | O_DSYNC` files.
//!
//! The kernel posts a completion only after the data is durable. It may read a buffer until then,
//! so each `LogWrite` stays in `in_flight` until its completion is reaped. A write that would
//! block the submitting thread is handed to a kernel worker instead. Like `write(2)`, a write can be
//! short or interrupted; its remainder is then submitted again.

use std::os::fd::{AsRawFd, RawFd};
use std::{io, mem};

use io_uring::{IoUring, opcode, squeue, types};

use super::os::WriteQueue;
use super::{AlignedBuffer, Completion, LogWrite};
use crate::StoreOptions;

/// A write fails once this many of its short attempts have not completed a block.
const MAX_STALLED_ATTEMPT_COUNT: u32 = 100;

struct PendingWrite {
    write: LogWrite,
    /// The durable prefix of the buffer, in whole blocks, because direct I/O must be aligned.
    written_length: usize,
    stalled_attempt_count: u32,
}

impl PendingWrite {
    fn new(write: LogWrite) -> Self {
        Self { write, written_length: 0, stalled_attempt_count: 0 }
    }

    /// Records the `result` of one attempt. Returns `None` if the write needs another.
    fn record_result(&mut self, result: i32) -> Option<io::Result<()>> {
        let Ok(length) = usize::try_from(result) else {
            let error = io::Error::from_raw_os_error(-result);
            return (!is_transient(&error)).then_some(Err(error));
        };
        let (end, expected_end) =
            (self.written_length + length, self.write.buffer.get_bytes().len());
        if end == expected_end {
            return Some(Ok(()));
        }
        let aligned_length = length - length % self.write.buffer.get_alignment();
        self.written_length += aligned_length;
        self.stalled_attempt_count += u32::from(aligned_length == 0);
        (self.stalled_attempt_count >= MAX_STALLED_ATTEMPT_COUNT)
            .then(|| Err(io::Error::other(format!("wrote {end} of {expected_end} bytes"))))
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock)
}

pub(super) struct UringQueue {
    ring: IoUring,
    in_flight: Vec<PendingWrite>,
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

    /// Submits the remainder of `pending`, or returns its write if that fails at once.
    fn submit_attempt(
        &mut self,
        pending: PendingWrite,
        flags: squeue::Flags,
    ) -> Option<Completion> {
        let Err(error) = self.push_entry(&pending, flags) else {
            self.in_flight.push(pending);
            return None;
        };
        // The entry may still be queued and be submitted later. The node stops on this error.
        let mut write = pending.write;
        mem::forget((
            mem::replace(&mut write.buffer, AlignedBuffer::new(0, 1)),
            write.file.clone(),
        ));
        Some((write, Err(error)))
    }

    /// Returns the write if the `result` of its last attempt ends it.
    fn handle_result(&mut self, mut pending: PendingWrite, result: i32) -> Option<Completion> {
        match pending.record_result(result) {
            Some(result) => Some((pending.write, result)),
            // A kernel worker can wait for what was lacking, so this thread does not spin.
            None => self.submit_attempt(pending, squeue::Flags::ASYNC),
        }
    }

    #[allow(unsafe_code)]
    fn push_entry(&mut self, pending: &PendingWrite, flags: squeue::Flags) -> io::Result<()> {
        let &PendingWrite { ref write, written_length, .. } = pending;
        let descriptor =
            write.file.file.get_direct_descriptor().ok_or(io::ErrorKind::Unsupported)?;
        let (descriptor, bytes) =
            (types::Fd(descriptor.as_raw_fd()), &write.buffer.get_bytes()[written_length..]);
        let entry = opcode::Write::new(descriptor, bytes.as_ptr(), bytes.len() as u32);
        let entry = entry.offset(write.offset + written_length as u64).build();
        let entry = entry.flags(flags).user_data(write.end_position);
        // SAFETY: the buffer is on the heap. The caller either keeps it and the file unchanged in
        // `in_flight` until the completion is reaped, or leaks them.
        unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        self.enter_ring(0)
    }

    /// Submits the queued entries and waits for `completion_count` completions.
    fn enter_ring(&self, completion_count: usize) -> io::Result<()> {
        loop {
            match self.ring.submit_and_wait(completion_count) {
                // `EAGAIN` means that the kernel lacks memory for a request, which stays queued.
                Err(error) if is_transient(&error) => std::thread::yield_now(),
                result => return result.map(drop),
            }
        }
    }
}

impl WriteQueue for UringQueue {
    fn submit_write(&mut self, write: LogWrite) -> Option<Completion> {
        self.submit_attempt(PendingWrite::new(write), squeue::Flags::empty())
    }

    fn take_completion(&mut self) -> Option<Completion> {
        loop {
            let (slot, result) = self.ring.completion().find_map(|event| {
                let is_owner =
                    |pending: &PendingWrite| pending.write.end_position == event.user_data();
                Some((self.in_flight.iter().position(is_owner)?, event.result()))
            })?;
            let pending = self.in_flight.swap_remove(slot);
            if let Some(completion) = self.handle_result(pending, result) {
                return Some(completion);
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::open_file::OpenFile;
    use crate::pacing::Pacing;
    use crate::{Durability, FileSystem, OpenMode, OsFileSystem};
    use rustix::io::Errno;

    const BLOCK_SIZE: usize = 4096;

    /// Returns a write of three blocks, filled with 1, 2 and 3, after the first block of `file`.
    fn create_write(file: &tempfile::NamedTempFile) -> PendingWrite {
        std::fs::write(file, [0; 4 * BLOCK_SIZE]).unwrap();
        let mut buffer = AlignedBuffer::new(3 * BLOCK_SIZE, BLOCK_SIZE);
        let blocks = buffer.resize(3 * BLOCK_SIZE).chunks_mut(BLOCK_SIZE);
        blocks.zip(1..).for_each(|(block, byte)| block.fill(byte));
        let path = file.path().to_owned();
        let file = OsFileSystem.open_file(&path, OpenMode::Direct).unwrap();
        PendingWrite::new(LogWrite {
            file: OpenFile { file, path, pacing: Pacing::new() }.into(),
            offset: BLOCK_SIZE as u64,
            buffer,
            end_position: 1,
            durability: Durability::Synced,
            start_time: lotus_runtime::Time(0),
        })
    }

    #[test]
    fn resubmits_the_remainder_of_a_short_or_interrupted_write() {
        for (result, expected) in [
            (-Errno::AGAIN.raw_os_error(), [0, 1, 2, 3]),
            (-Errno::INTR.raw_os_error(), [0, 1, 2, 3]),
            (0, [0, 1, 2, 3]),
            (4096, [0, 0, 2, 3]),
            (9000, [0, 0, 0, 3]),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            assert!(create_write(&file).record_result(result).is_none(), "result {result}");
            let pending = create_write(&file);
            // Such a host uses the writer thread.
            let (Ok(mut queue), Some(_)) =
                (UringQueue::new(), pending.write.file.file.get_direct_descriptor())
            else {
                continue;
            };

            assert!(queue.handle_result(pending, result).is_none());

            queue.enter_ring(1).unwrap();
            queue.take_completion().unwrap().1.unwrap();
            let expected = expected.map(|byte| [byte; BLOCK_SIZE]).concat();
            assert!(std::fs::read(&file).unwrap() == expected, "result {result}");
        }
    }

    #[test]
    fn fails_a_write_at_a_disk_error_or_without_progress() {
        let mut pending = create_write(&tempfile::NamedTempFile::new().unwrap());
        assert!(pending.record_result(-Errno::IO.raw_os_error()).unwrap().is_err());

        let result = (0..MAX_STALLED_ATTEMPT_COUNT).find_map(|_| pending.record_result(100));

        assert_eq!(result.unwrap().unwrap_err().to_string(), "wrote 100 of 12288 bytes");
    }
}
