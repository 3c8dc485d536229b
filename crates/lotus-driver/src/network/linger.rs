//! The lingering close of a client's connection.
//!
//! Input that reaches a closed socket resets the connection, which discards its unsent output. So
//! the driver sends all output, shuts down its own side, and discards input until the client closes.

use std::io::{ErrorKind, Read};
use std::net::Shutdown;
use std::time::Duration;

use lotus_runtime::Time;
use lotus_tls::TlsSession;

use super::connection::{ReadResult, WriteResult};
use super::stream::Stream;

const LINGER_TIMEOUT: Duration = Duration::from_secs(30);
/// Above what the kernels of both ends can hold for a client that has stopped sending.
const MAX_DISCARDED_BYTES: usize = 16 << 20;

pub(super) struct Linger {
    /// The output that was unsent when the process dropped its socket.
    pub output_length: usize,
    deadline: Time,
    discarded_byte_count: usize,
    has_input_ended: bool,
    has_output_ended: bool,
}

impl Linger {
    pub fn start(now: Time, output_length: usize) -> Self {
        Self {
            output_length,
            deadline: now + LINGER_TIMEOUT,
            discarded_byte_count: 0,
            has_input_ended: false,
            has_output_ended: false,
        }
    }

    /// Reads once, without decrypting.
    pub fn discard_input(&mut self, stream: &mut Stream, buffer: &mut [u8]) -> (usize, ReadResult) {
        let count = match stream.socket.read(buffer) {
            Ok(0) if !self.has_output_ended => {
                self.has_input_ended = true;
                return (0, ReadResult::Waiting);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => return (0, ReadResult::Waiting),
            Err(error) if error.kind() == ErrorKind::Interrupted => 0,
            Ok(0) | Err(_) => return (0, ReadResult::Closed),
            Ok(count) => count,
        };
        self.discarded_byte_count += count;
        match self.discarded_byte_count > MAX_DISCARDED_BYTES {
            true => (count, ReadResult::Closed),
            false => (count, ReadResult::Incomplete),
        }
    }

    /// Ends the output, of which the kernel has all unless `is_full`.
    pub fn end_output(
        &mut self,
        stream: &mut Stream,
        is_full: &mut bool,
        now: Time,
    ) -> WriteResult {
        if !*is_full && !self.has_output_ended {
            stream.session.iter_mut().for_each(TlsSession::queue_close);
            stream.send(&[], is_full, now);
            self.has_output_ended = !*is_full;
            if self.has_output_ended && stream.socket.shutdown(Shutdown::Write).is_err() {
                return WriteResult::Finished;
            }
        }
        match now >= self.deadline || (self.has_output_ended && self.has_input_ended) {
            true => WriteResult::Finished,
            false => WriteResult::DelayedUntil(self.deadline),
        }
    }
}
