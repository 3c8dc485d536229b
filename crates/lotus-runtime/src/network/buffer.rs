//! Socket buffers. A socket holds one only while it has bytes in it, so an idle socket is small
//! and a busy one reuses memory that is already in the cache.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::Time;

const MAX_POOLED_BUFFERS: usize = 4096;
const MAX_POOLED_BYTES: usize = 16 << 20;
const MAX_ARRIVALS: usize = 64;
/// Output continues in a new segment at this length, so neither growth nor compaction copies more.
const SEGMENT_LENGTH: usize = 224 << 10;
/// Leaves room for the write that crosses `SEGMENT_LENGTH`.
const SEGMENT_CAPACITY: usize = 256 << 10;

/// A FIFO queue of bytes.
#[derive(Default)]
pub(super) struct Buffer {
    /// The queued bytes are those of `full_segments` and then `bytes`, except the first `start`.
    bytes: Vec<u8>,
    start: usize,
    /// Always empty for input.
    full_segments: VecDeque<Vec<u8>>,
    full_segment_byte_count: usize,
    /// For input: the index in `bytes` and the earliest arrival time of each delivery.
    arrivals: VecDeque<(usize, Time)>,
}

impl Buffer {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.full_segment_byte_count + self.bytes.len() - self.start
    }

    /// Returns the queued bytes of the first segment.
    #[inline]
    pub fn get_queued(&self) -> &[u8] {
        &self.full_segments.front().unwrap_or(&self.bytes)[self.start..]
    }

    /// Returns the segment to which output is appended.
    #[inline]
    pub fn prepare_append(&mut self) -> &mut Vec<u8> {
        if self.bytes.len() >= SEGMENT_LENGTH {
            self.start_segment();
        }
        &mut self.bytes
    }

    #[cold]
    fn start_segment(&mut self) {
        let segment = std::mem::replace(&mut self.bytes, Vec::with_capacity(SEGMENT_CAPACITY));
        self.full_segment_byte_count += segment.len();
        self.full_segments.push_back(segment);
    }

    pub fn append_input(&mut self, bytes: &[u8], arrival_time: Time) {
        // Bytes without their own record inherit an earlier time, which is still a lower bound.
        if self.arrivals.len() < MAX_ARRIVALS {
            self.arrivals.push_back((self.bytes.len(), arrival_time));
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Returns the earliest arrival time of the byte at `offset` in the queued bytes.
    pub fn get_arrival_time(&self, offset: usize) -> Option<Time> {
        let index = self.start.saturating_add(offset);
        self.arrivals
            .iter()
            .take_while(|arrival| arrival.0 <= index)
            .last()
            .map(|arrival| arrival.1)
    }

    pub fn consume(&mut self, count: usize) {
        let length = self.get_queued().len();
        assert!(count <= length, "consumed count {count} exceeds buffer length {length}");
        self.start += count;
        if !self.full_segments.is_empty() {
            if count == length {
                self.full_segments.pop_front();
                self.full_segment_byte_count -= std::mem::take(&mut self.start);
            }
            return;
        }
        if count == length {
            self.bytes.clear();
            self.arrivals.clear();
            self.start = 0;
            return;
        }
        while self.arrivals.get(1).is_some_and(|arrival| arrival.0 <= self.start) {
            self.arrivals.pop_front();
        }
        // Compacting only when half is consumed keeps the cost linear in the bytes queued.
        if self.start >= length - count {
            // The reader of an input has charged for the consumed bytes, which are at least as many.
            if self.arrivals.is_empty() {
                lotus_types::charge_bytes(length - count);
            }
            self.bytes.drain(..self.start);
            for arrival in &mut self.arrivals {
                arrival.0 = arrival.0.saturating_sub(self.start);
            }
            self.start = 0;
        }
    }
}

/// Empty buffers, most recently used last. A buffer that would exceed a limit is freed.
#[derive(Default)]
pub(super) struct BufferPool(RefCell<FreeList>);

#[derive(Default)]
struct FreeList {
    #[expect(clippy::vec_box, reason = "sockets hold the box, which keeps an idle one small")]
    buffers: Vec<Box<Buffer>>,
    byte_count: usize,
}

impl BufferPool {
    pub fn acquire(&self) -> Box<Buffer> {
        let mut free_list = self.0.borrow_mut();
        let buffer = free_list.buffers.pop().unwrap_or_default();
        free_list.byte_count -= buffer.bytes.capacity();
        buffer
    }

    /// Consumes `count` bytes of the buffer in `slot` and reclaims the buffer if that empties it.
    pub fn consume(&self, slot: &mut Option<Box<Buffer>>, count: usize) {
        let Some(buffer) = slot else {
            assert_eq!(count, 0, "consumed count {count} exceeds buffer length 0");
            return;
        };
        buffer.consume(count);
        let Some(buffer) = slot.take_if(|buffer| buffer.get_length() == 0) else { return };
        let mut free_list = self.0.borrow_mut();
        let byte_count = free_list.byte_count + buffer.bytes.capacity();
        if free_list.buffers.len() < MAX_POOLED_BUFFERS && byte_count <= MAX_POOLED_BYTES {
            free_list.byte_count = byte_count;
            free_list.buffers.push(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::get_reduction_count;

    #[test]
    fn copies_at_most_one_segment_of_a_large_output() {
        let expected = Vec::from_iter((0..8 << 20).map(|index| (index % 251) as u8));
        let (mut buffer, mut actual) = (Buffer::default(), Vec::new());
        for message in expected.chunks(1000) {
            buffer.prepare_append().extend_from_slice(message);
        }
        let capacity = buffer.bytes.capacity();

        while actual.len() < expected.len() {
            assert_eq!(buffer.get_length(), expected.len() - actual.len());
            let (byte_count, start_count) =
                (buffer.get_queued().len().min(7001), get_reduction_count());
            actual.extend_from_slice(&buffer.get_queued()[..byte_count]);
            buffer.consume(byte_count);
            let reduction_count = get_reduction_count() - start_count;
            assert!(reduction_count <= 128, "consume took {reduction_count} reductions");
        }

        assert!(actual == expected, "the consumed bytes differ from the appended bytes");
        assert_eq!((capacity, buffer.get_length()), (SEGMENT_CAPACITY, 0));
    }
}
