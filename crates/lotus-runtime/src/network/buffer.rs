//! Socket buffers. A socket holds one only while it has bytes in it, so an idle socket is small
//! and a busy one reuses memory that is already in the cache.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::Time;

const MAX_POOLED_BUFFERS: usize = 4096;
const MAX_POOLED_BYTES: usize = 16 << 20;
const MAX_ARRIVALS: usize = 64;

/// A FIFO queue of bytes.
#[derive(Default)]
pub(super) struct Buffer {
    /// The queued bytes are `bytes[start..]`.
    pub bytes: Vec<u8>,
    start: usize,
    /// For input: the index in `bytes` and the earliest arrival time of each delivery.
    arrivals: VecDeque<(usize, Time)>,
}

impl Buffer {
    #[inline]
    pub fn get_queued(&self) -> &[u8] {
        &self.bytes[self.start..]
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
        let Some(buffer) = slot.take_if(|buffer| buffer.bytes.is_empty()) else { return };
        let mut free_list = self.0.borrow_mut();
        let byte_count = free_list.byte_count + buffer.bytes.capacity();
        if free_list.buffers.len() < MAX_POOLED_BUFFERS && byte_count <= MAX_POOLED_BYTES {
            free_list.byte_count = byte_count;
            free_list.buffers.push(buffer);
        }
    }
}
