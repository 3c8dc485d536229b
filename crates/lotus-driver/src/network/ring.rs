//! Experiment: submits an iteration's reads, and its sends, with one `io_uring_enter` each.
//! A send waits for buffer space, so this is not fit for production.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use io_uring::{IoUring, opcode, types::Fd};
use std::cell::RefCell;

pub struct Ring {
    ring: IoUring,
    output: Vec<u8>,
    sends: Vec<(i32, usize, usize)>,
    input: Vec<u8>,
    reads: Vec<(i32, usize, i32)>,
    cursor: usize,
}

thread_local! {
    pub static RING: RefCell<Ring> = RefCell::new(Ring {
        ring: IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024).unwrap(),
        output: Vec::new(), sends: Vec::new(), input: vec![1; 16 << 20], reads: Vec::new(), cursor: 0,
    });
}

impl Ring {
    pub fn queue_send(&mut self, descriptor: i32, bytes: &[u8]) {
        if self.sends.len() == 1024 || self.sends.iter().any(|send| send.0 == descriptor) {
            self.flush_sends();
        }
        self.sends.push((descriptor, self.output.len(), bytes.len()));
        self.output.extend_from_slice(bytes);
    }

    pub fn flush_sends(&mut self) {
        let count = self.sends.len();
        if count == 0 {
            return;
        }
        for (descriptor, offset, length) in self.sends.drain(..) {
            let entry =
                opcode::Send::new(Fd(descriptor), self.output[offset..].as_ptr(), length as u32);
            // MSG_WAITALL | MSG_NOSIGNAL
            unsafe { self.ring.submission().push(&entry.flags(0x4100).build()).unwrap() };
        }
        while self.ring.completion().len() < count {
            let _ = self.ring.submit_and_wait(count);
        }
        self.ring.completion().for_each(drop);
        self.output.clear();
    }

    pub fn read_ahead(&mut self, sockets: impl Iterator<Item = (i32, usize)>) {
        self.reads.clear();
        self.cursor = 0;
        let mut offset = 0;
        for (descriptor, size) in sockets {
            let entry = opcode::Recv::new(
                Fd(descriptor),
                self.input[offset..offset + size].as_mut_ptr(),
                size as u32,
            );
            // MSG_DONTWAIT
            let entry = entry.flags(0x40).build().user_data(self.reads.len() as u64);
            unsafe { self.ring.submission().push(&entry).unwrap() };
            self.reads.push((descriptor, offset, 0));
            offset += size + 576;
        }
        while self.ring.completion().len() < self.reads.len() {
            let _ = self.ring.submit_and_wait(self.reads.len());
        }
        for event in self.ring.completion() {
            self.reads[event.user_data() as usize].2 = event.result();
        }
    }

    pub fn take_input(
        &mut self,
        descriptor: i32,
        buffer: &mut [u8],
    ) -> Option<std::io::Result<usize>> {
        let &(_, offset, result) =
            self.reads.get(self.cursor).filter(|read| read.0 == descriptor)?;
        self.cursor += 1;
        let Ok(length) = usize::try_from(result) else {
            return Some(Err(std::io::Error::from_raw_os_error(-result)));
        };
        buffer[..length].copy_from_slice(&self.input[offset..offset + length]);
        Some(Ok(length))
    }
}
