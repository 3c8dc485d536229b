//! Chooses the path of each write, and repeats unacknowledged datagrams over TCP.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::time::Duration;

use lotus_runtime::{PacketCounts, Time};
use zerocopy::IntoBytes;

use super::{Acknowledgement, GAP_DETECTED, PROBE_RECEIVED, SegmentHeader};

/// Acknowledgements only accompany the peer's own output, so a timeout is usually needless. It
/// costs one TCP segment.
pub(super) const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(4);
/// The most unacknowledged bytes in datagrams. The excess is subject to TCP's congestion control.
pub(super) const WINDOW_LENGTH: usize = 64 << 10;
const MAX_WRITE_LENGTH: usize = 256 << 10;
/// Seven timeouts without an acknowledgement between them end the use of datagrams.
const MAX_CREDIT: u8 = 64;
const PROBE_CREDIT: u8 = 4;
/// A probe accompanies one in this many closely spaced TCP writes, so an idle link sends none.
const WRITES_PER_PROBE: u32 = 32;
/// Exceeds a round trip, so that the answer to one probe is not taken for that of the next.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// The sending side of the datagram path.
pub(super) trait DatagramPath {
    /// Returns the longest payload, which is 0 until the destination is known.
    fn get_max_length(&self) -> usize;
    /// May lose, repeat or reorder the segment.
    fn send_segment(&mut self, header: &SegmentHeader, payload: &[u8]);
}

#[derive(Default)]
pub(super) struct Sender {
    /// The length of the stream so far.
    end_offset: u64,
    /// The end of the stream, as far as it is neither acknowledged nor given to TCP.
    pending_bytes: Vec<u8>,
    /// The end offset and the timeout of each datagram in `pending_bytes`.
    timeouts: VecDeque<(u64, Time)>,
    /// Encoded bytes that the kernel has not taken.
    pub tcp_output: Vec<u8>,
    /// Datagrams are used while this is positive. An acknowledgement adds 1; a timeout halves it.
    credit: u8,
    last_write_time: Time,
    busy_write_count: u32,
    probe_time: Option<Time>,
    /// The totals of the datagrams, which wrap. A timeout proves no loss.
    pub packet_counts: PacketCounts,
}

impl Sender {
    /// Returns when [`flush`](Self::flush) must be called next.
    pub fn get_timeout(&self) -> Option<Time> {
        self.timeouts.front().map(|&(_, time)| time)
    }

    /// Takes a prefix of `bytes`, which is not empty, and returns its length.
    pub fn write(
        &mut self,
        bytes: &[u8],
        acknowledgement: Acknowledgement,
        now: Time,
        datagrams: &mut impl DatagramPath,
    ) -> usize {
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_LENGTH)];
        let offset = self.end_offset.into();
        let create_header = |length| SegmentHeader { offset, length, acknowledgement };
        let is_busy = now - self.last_write_time < RETRANSMISSION_TIMEOUT / 2;
        self.last_write_time = now;
        if self.credit == 0 && is_busy && datagrams.get_max_length() > 0 {
            self.busy_write_count = (self.busy_write_count + 1) % WRITES_PER_PROBE;
            if self.busy_write_count == 0
                && self.probe_time.is_none_or(|time| now - time >= MIN_PROBE_INTERVAL)
            {
                self.probe_time = Some(now);
                datagrams.send_segment(&create_header(0.into()), &[]);
            }
        }
        let free_length = WINDOW_LENGTH - self.pending_bytes.len();
        if self.credit > 0 && bytes.len() <= datagrams.get_max_length().min(free_length) {
            datagrams.send_segment(&create_header((bytes.len() as u32).into()), bytes);
            self.packet_counts.sent_count = self.packet_counts.sent_count.wrapping_add(1);
            self.end_offset += bytes.len() as u64;
            self.pending_bytes.extend_from_slice(bytes);
            self.timeouts.push_back((self.end_offset, now + RETRANSMISSION_TIMEOUT));
        } else {
            self.queue_tcp_segment(bytes, acknowledgement);
        }
        bytes.len()
    }

    /// Gives TCP the datagrams that have timed out at `now`, and writes its output to `socket`.
    pub fn flush(
        &mut self,
        acknowledgement: Acknowledgement,
        now: Time,
        mut socket: impl Write,
    ) -> io::Result<()> {
        if self.get_timeout().is_some_and(|timeout| timeout <= now) {
            self.credit /= 2;
            self.queue_tcp_segment(&[], acknowledgement);
        }
        while !self.tcp_output.is_empty() {
            match socket.write(&self.tcp_output) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => drop(self.tcp_output.drain(..result?)),
            }
        }
        Ok(())
    }

    /// Can make the timeout earlier. Ignores an `offset` beyond the stream, which would otherwise
    /// discard the only copy of a lost datagram.
    pub fn handle_acknowledgement(&mut self, Acknowledgement { offset, flags }: Acknowledgement) {
        let Some(unacknowledged_length) = self.end_offset.checked_sub(offset.get()) else { return };
        if unacknowledged_length < self.pending_bytes.len() as u64 {
            self.pending_bytes.drain(..self.pending_bytes.len() - unacknowledged_length as usize);
            while self.timeouts.pop_front_if(|&mut (end, _)| end <= offset.get()).is_some() {}
            self.credit = MAX_CREDIT.min(self.credit + 1);
        }
        // After a late answer every datagram would time out, and so be sent twice.
        if flags & PROBE_RECEIVED != 0
            && self
                .probe_time
                .is_some_and(|time| self.last_write_time - time < RETRANSMISSION_TIMEOUT)
        {
            self.credit = self.credit.max(PROBE_CREDIT);
        }
        // A gap before `pending_bytes` is one that TCP is already filling.
        if flags & GAP_DETECTED != 0
            && unacknowledged_length == self.pending_bytes.len() as u64
            && let Some((_, timeout)) = self.timeouts.front_mut()
            && std::mem::replace(timeout, Time::ZERO) != Time::ZERO
        {
            self.packet_counts.lost_count = self.packet_counts.lost_count.wrapping_add(1);
        }
    }

    /// The segment repeats `pending_bytes`, so one that arrives by TCP never follows a gap.
    fn queue_tcp_segment(&mut self, new_bytes: &[u8], acknowledgement: Acknowledgement) {
        let header = SegmentHeader {
            offset: (self.end_offset - self.pending_bytes.len() as u64).into(),
            length: ((self.pending_bytes.len() + new_bytes.len()) as u32).into(),
            acknowledgement,
        };
        self.tcp_output.extend_from_slice(header.as_bytes());
        self.tcp_output.append(&mut self.pending_bytes);
        self.tcp_output.extend_from_slice(new_bytes);
        self.end_offset += new_bytes.len() as u64;
        self.timeouts.clear();
    }
}
