//! Injected faults of peer traffic.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lotus_runtime::{SocketPort, Time};

/// The most bytes that a delayed connection has in flight, like a TCP window.
const DELAY_WINDOW_SIZE: usize = 4 << 20;

/// Faults by peer tag. As in a real network cut, traffic is held silently: nothing is lost or
/// reordered on a connection that survives, and closes are held like data. A new connection needs
/// both directions, so it carries nothing while either is blocked. The exception is what an
/// accepted connection receives before its process can know, and set, the tag.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerFaults {
    /// The peers from which nothing is received.
    pub blocked_inbound: BTreeSet<u16>,
    /// The peers to which nothing is sent.
    pub blocked_outbound: BTreeSet<u16>,
    /// The delay of everything that is sent to a peer.
    pub outbound_delays: BTreeMap<u16, Duration>,
    /// The millionths of a peer's packets that are dropped on arrival. TCP then retransmits them.
    pub inbound_losses_ppm: BTreeMap<u16, u32>,
}

/// The faults that apply to one connection.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkFaults {
    pub is_inbound_blocked: bool,
    pub is_outbound_blocked: bool,
    pub delay: Duration,
    pub loss_ppm: u32,
}

impl PeerFaults {
    pub(super) fn get_link_faults(&self, peer_tag: u16) -> LinkFaults {
        LinkFaults {
            is_inbound_blocked: self.blocked_inbound.contains(&peer_tag),
            is_outbound_blocked: self.blocked_outbound.contains(&peer_tag),
            delay: self.outbound_delays.get(&peer_tag).copied().unwrap_or_default(),
            loss_ppm: self.inbound_losses_ppm.get(&peer_tag).copied().unwrap_or_default(),
        }
    }
}

/// Output that waits for its delay to pass, in order.
#[derive(Default)]
pub(super) struct DelayQueue {
    /// Each chunk with the time at which it was written.
    chunks: VecDeque<(Time, Vec<u8>)>,
    byte_count: usize,
}

impl DelayQueue {
    /// Returns when the oldest chunk was written, or `None` if the queue is empty.
    pub fn get_oldest_time(&self) -> Option<Time> {
        self.chunks.front().map(|&(time, _)| time)
    }

    /// Moves as much of the output of `port` into the queue as the window permits.
    pub fn take_output(&mut self, port: &SocketPort, now: Time) {
        port.drain_output(|bytes| {
            let count = bytes.len().min(DELAY_WINDOW_SIZE - self.byte_count);
            if count > 0 {
                self.chunks.push_back((now, bytes[..count].to_vec()));
            }
            self.byte_count += count;
            count
        });
    }

    /// Passes the chunks written by `cutoff` to `sender`, until it sends only part of one.
    pub fn release_chunks(&mut self, cutoff: Time, mut sender: impl FnMut(&[u8]) -> usize) {
        while let Some((_, bytes)) = self.chunks.front_mut().filter(|(time, _)| *time <= cutoff) {
            let sent_count = sender(bytes);
            self.byte_count -= sent_count;
            bytes.drain(..sent_count);
            if !bytes.is_empty() {
                return;
            }
            self.chunks.pop_front();
        }
    }
}
