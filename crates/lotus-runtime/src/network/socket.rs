//! The two handles of a connection.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;

use super::buffer::Buffer;
use super::traffic_meter::Direction;
use super::{Network, NetworkCommand};
use crate::{Time, Waker};

const DEFAULT_INPUT_LIMIT: usize = 64 << 10;
const DEFAULT_OUTPUT_LIMIT: usize = 1 << 20;

/// Why nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The unsent output exceeds the output limit.
    #[error("the socket's output exceeds its limit")]
    Full,
    /// The connection is closed.
    #[error("the socket is closed")]
    Closed,
}

/// The packets that a connection has sent in some period, and how many of them were lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketCounts {
    /// The packets with data.
    pub sent_count: u32,
    /// Those that the remote end has proved to miss.
    pub lost_count: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Connecting,
    Connected,
    Closed,
}

type BufferSlot = RefCell<Option<Box<Buffer>>>;

struct SocketState {
    network: Network,
    id: u64,
    remote_address: SocketAddr,
    waker: RefCell<Waker>,
    status: Cell<Status>,
    peer_tag: Cell<Option<u16>>,
    account: Cell<Option<u32>>,
    input: BufferSlot,
    input_limit: Cell<usize>,
    /// The input reached its limit, so the driver waits for `ResumeInput`.
    is_input_paused: Cell<bool>,
    is_read_pending: Cell<bool>,
    last_arrival_time: Cell<Time>,
    output: BufferSlot,
    output_limit: Cell<usize>,
    /// The socket is in one of the network's dirty queues.
    is_dirty: Cell<bool>,
    is_awaiting_drain: Cell<bool>,
    driver_token: Cell<Option<usize>>,
    packet_counts: Cell<PacketCounts>,
}

impl SocketState {
    fn wake(&self) {
        self.waker.borrow().wake();
    }
}

#[inline]
fn get_length(slot: &BufferSlot) -> usize {
    slot.borrow().as_ref().map_or(0, |buffer| buffer.get_length())
}

/// Passes the queued bytes of `slot` to `reader` and removes as many as it returns.
#[inline]
fn consume_with(
    network: &Network,
    slot: &BufferSlot,
    reader: impl FnOnce(&[u8]) -> usize,
) -> usize {
    let count = reader(slot.borrow().as_ref().map_or(&[], |buffer| buffer.get_queued()));
    network.0.buffers.consume(&mut slot.borrow_mut(), count);
    count
}

/// A TCP connection. Dropping it closes the connection after a best-effort flush, so the exit of
/// the owning process closes it too.
pub struct Socket(Rc<SocketState>);

impl Socket {
    pub(super) fn create_pair(
        network: &Network,
        remote_address: SocketAddr,
        waker: Waker,
    ) -> (Socket, SocketPort) {
        let state = Rc::new(SocketState {
            network: network.clone(),
            id: network.generate_id(),
            remote_address,
            waker: RefCell::new(waker),
            status: Cell::new(Status::Connecting),
            peer_tag: Cell::new(None),
            account: Cell::new(None),
            input: RefCell::new(None),
            input_limit: Cell::new(DEFAULT_INPUT_LIMIT),
            is_input_paused: Cell::new(false),
            is_read_pending: Cell::new(false),
            last_arrival_time: Cell::new(Time::ZERO),
            output: RefCell::new(None),
            output_limit: Cell::new(DEFAULT_OUTPUT_LIMIT),
            is_dirty: Cell::new(false),
            is_awaiting_drain: Cell::new(false),
            driver_token: Cell::new(None),
            packet_counts: Cell::default(),
        });
        (Socket(state.clone()), SocketPort(state))
    }

    fn get_port(&self) -> SocketPort {
        SocketPort(self.0.clone())
    }

    /// Returns what the driver has reported since the last call. It reports only for a peer tag.
    pub fn take_packet_counts(&self) -> PacketCounts {
        self.0.packet_counts.take()
    }

    /// Replaces the waker, and fires the new one if input is unread or the socket is closed.
    pub fn set_waker(&self, waker: Waker) {
        self.0.waker.replace(waker);
        if self.get_input_length() > 0 || self.is_closed() {
            self.0.wake();
        }
    }

    /// Passes all unread input, possibly none, to `reader`, which returns how many bytes it
    /// consumed. Returns that count. Input that stays unread causes no further wakeup.
    ///
    /// `reader` may call every method of this socket except `read_with`.
    #[inline]
    pub fn read_with(&self, reader: impl FnOnce(&[u8]) -> usize) -> usize {
        let count = consume_with(&self.0.network, &self.0.input, reader);
        self.resume_input();
        count
    }

    /// Returns the number of unread bytes.
    #[inline]
    pub fn get_input_length(&self) -> usize {
        get_length(&self.0.input)
    }

    /// Returns whether the driver may not have read some input that had arrived by `time`, as after
    /// a pause of this node. Silence up to that time then proves nothing.
    pub fn may_have_undelivered_input(&self, time: Time) -> bool {
        let poll_time = self.0.network.0.poll_time.get();
        self.0.is_read_pending.get() || poll_time.is_some_and(|poll_time| poll_time < time)
    }

    /// Sets how many unread bytes stop the driver from reading (64 KiB by default).
    /// A reader that consumes whole frames needs at least the size of the largest frame.
    pub fn set_input_limit(&self, byte_count: usize) {
        self.0.input_limit.set(byte_count);
        self.resume_input();
    }

    #[inline]
    fn resume_input(&self) {
        if self.0.is_input_paused.get() && self.get_input_length() < self.0.input_limit.get() {
            self.0.is_input_paused.set(false);
            self.0.network.push_command(NetworkCommand::ResumeInput(self.get_port()));
        }
    }

    /// Returns the earliest time at which the first unread byte can have reached this machine.
    #[inline]
    pub fn get_arrival_time(&self) -> Time {
        self.get_arrival_time_at(0)
    }

    /// Like [`get_arrival_time`](Self::get_arrival_time), for the unread byte at `offset`.
    /// A frame has arrived when its last byte has.
    pub fn get_arrival_time_at(&self, offset: usize) -> Time {
        let input = self.0.input.borrow();
        let arrival_time = input.as_ref().and_then(|buffer| buffer.get_arrival_time(offset));
        arrival_time.unwrap_or(self.0.last_arrival_time.get())
    }

    /// Lets `writer` append to the output, which the driver sends after this turn. `writer` must
    /// not change the bytes already in the vector or use the output of this socket. It does not run
    /// if the socket is closed or its output already exceeds the limit.
    #[inline]
    pub fn write_with(&self, writer: impl FnOnce(&mut Vec<u8>)) -> Result<(), WriteError> {
        let state = &self.0;
        if self.is_closed() {
            return Err(WriteError::Closed);
        }
        if self.get_output_length() > state.output_limit.get() {
            return Err(WriteError::Full);
        }
        if !state.is_dirty.replace(true) {
            state.network.push_dirty_socket(self.get_port());
        }
        let mut output = state.output.borrow_mut();
        let bytes =
            output.get_or_insert_with(|| state.network.0.buffers.acquire()).prepare_append();
        let mut append = PendingAppend { committed_length: bytes.len(), bytes };
        writer(append.bytes);
        append.committed_length = append.bytes.len();
        Ok(())
    }

    /// Returns the number of bytes that the driver has not sent yet.
    #[inline]
    pub fn get_output_length(&self) -> usize {
        get_length(&self.0.output)
    }

    /// Sets the output length above which writes fail (1 MiB by default).
    pub fn set_output_limit(&self, byte_count: usize) {
        self.0.output_limit.set(byte_count);
    }

    /// Fires the waker once when the output is empty, which may be at once.
    pub fn wake_when_drained(&self) {
        if self.get_output_length() == 0 {
            self.0.wake();
        } else {
            self.0.is_awaiting_drain.set(true);
        }
    }

    /// Returns whether the connection is established and not closed.
    pub fn is_connected(&self) -> bool {
        self.0.status.get() == Status::Connected
    }

    /// Returns whether the connection failed or the remote end closed it.
    /// Input that arrived before that can still be read.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.0.status.get() == Status::Closed
    }

    /// Returns the address of the remote end.
    pub fn get_remote_address(&self) -> SocketAddr {
        self.0.remote_address
    }

    /// Marks this as a connection to the node `peer_tag`. Drivers serve tagged sockets first and
    /// select them by tag for fault injection.
    pub fn set_peer_tag(&self, peer_tag: u16) {
        self.0.peer_tag.set(Some(peer_tag));
    }

    /// Records that the remote end has logged in as `account`, such as a session id. A driver may
    /// close an accepted connection without an account to admit another, and limits each account.
    pub fn set_authenticated(&self, account: u32) {
        self.0.account.set(Some(account));
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.0.waker.replace(Waker::noop());
        self.0.network.push_command(NetworkCommand::Close(self.get_port()));
    }
}

/// Removes the partial frame of a writer that panics, since the socket may outlive its process.
struct PendingAppend<'a> {
    bytes: &'a mut Vec<u8>,
    committed_length: usize,
}

impl Drop for PendingAppend<'_> {
    #[inline]
    fn drop(&mut self) {
        self.bytes.truncate(self.committed_length);
    }
}

/// The driver's handle to a [`Socket`].
#[derive(Clone)]
pub struct SocketPort(Rc<SocketState>);

impl SocketPort {
    /// Returns a number that no other socket or listener of this node has.
    pub fn get_id(&self) -> u64 {
        self.0.id
    }

    /// Returns the address of the remote end.
    pub fn get_remote_address(&self) -> SocketAddr {
        self.0.remote_address
    }

    /// Returns the value of [`Socket::set_peer_tag`].
    #[inline]
    pub fn get_peer_tag(&self) -> Option<u16> {
        self.0.peer_tag.get()
    }

    /// Returns the value of [`Socket::set_authenticated`].
    pub fn get_account(&self) -> Option<u32> {
        self.0.account.get()
    }

    /// Returns the value of [`set_token`](Self::set_token), initially `None`.
    #[inline]
    pub fn get_token(&self) -> Option<usize> {
        self.0.driver_token.get()
    }

    /// Stores the driver's own index of this connection.
    pub fn set_token(&self, token: Option<usize>) {
        self.0.driver_token.set(token);
    }

    /// Returns the value of [`set_read_pending`](Self::set_read_pending), initially false.
    #[inline]
    pub fn is_read_pending(&self) -> bool {
        self.0.is_read_pending.get()
    }

    /// Reports whether the connection waits for the driver to read it.
    #[inline]
    pub fn set_read_pending(&self, is_pending: bool) {
        self.0.is_read_pending.set(is_pending);
    }

    /// Reports further packets for [`Socket::take_packet_counts`].
    pub fn add_packet_counts(&self, counts: PacketCounts) {
        self.0.packet_counts.update(|total| PacketCounts {
            sent_count: total.sent_count.saturating_add(counts.sent_count),
            lost_count: total.lost_count.saturating_add(counts.lost_count),
        });
    }

    /// Reports that the connection is established.
    pub fn set_connected(&self) {
        if self.0.status.get() == Status::Connecting {
            self.0.status.set(Status::Connected);
            self.0.wake();
        }
    }

    /// Reports that the connection failed or the remote end closed it. Discards unsent output.
    pub fn set_closed(&self) {
        if self.0.status.replace(Status::Closed) != Status::Closed {
            self.drain_output(|bytes| bytes.len());
            self.0.wake();
        }
    }

    /// Returns how many more bytes the input accepts. If that is 0, a
    /// [`NetworkCommand::ResumeInput`] follows when there is capacity again.
    #[inline]
    pub fn get_input_capacity(&self) -> usize {
        let capacity = self.0.input_limit.get().saturating_sub(get_length(&self.0.input));
        if capacity == 0 {
            self.0.is_input_paused.set(true);
        }
        capacity
    }

    /// Appends `bytes`, none of which reached this machine before `earliest_arrival_time`.
    /// The driver exceeds [`get_input_capacity`](Self::get_input_capacity) by at most two TLS
    /// records.
    pub fn deliver_input(&self, bytes: &[u8], earliest_arrival_time: Time) {
        if bytes.is_empty() {
            return;
        }
        let state = &self.0;
        let mut input = state.input.borrow_mut();
        let buffer = input.get_or_insert_with(|| state.network.0.buffers.acquire());
        buffer.append_input(bytes, earliest_arrival_time);
        state.network.0.traffic_meter.borrow_mut().record_traffic(Direction::Input, bytes.len());
        state.last_arrival_time.set(earliest_arrival_time);
        state.wake();
    }

    /// Returns the number of unsent bytes.
    #[inline]
    pub fn get_output_length(&self) -> usize {
        get_length(&self.0.output)
    }

    /// Passes the unsent output, possibly none, to `sender`, which returns how many bytes it sent.
    /// A long output takes one call per segment, until one is not sent completely. Returns the total.
    /// The driver must remember a socket whose output it left unsent.
    #[inline]
    pub fn drain_output(&self, mut sender: impl FnMut(&[u8]) -> usize) -> usize {
        let (mut count, mut is_segment_sent) = (0, false);
        loop {
            count += consume_with(&self.0.network, &self.0.output, |bytes| {
                let sent_count = sender(bytes);
                is_segment_sent = sent_count == bytes.len();
                sent_count
            });
            if !is_segment_sent || self.get_output_length() == 0 {
                break;
            }
        }
        if self.0.status.get() != Status::Closed {
            self.0.network.0.traffic_meter.borrow_mut().record_traffic(Direction::Output, count);
        }
        if self.get_output_length() == 0 && self.0.is_awaiting_drain.take() {
            self.0.wake();
        }
        count
    }

    pub(super) fn mark_clean(&self) {
        self.0.is_dirty.set(false);
    }
}
