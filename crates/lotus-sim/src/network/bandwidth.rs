//! Bottlenecks: FIFO queues of a limited rate, each of which some links share.
//!
//! TCP keeps a full queue from growing, and shares it between the connections. So a connection adds
//! to one only when its previous segment has passed, and some of those segments are lost and resent.

use super::{EndpointId, HostIndex, Network};
use crate::random::{MILLISECOND, SECOND};
use lotus_runtime::PacketCounts;

/// A queue is full if it takes this long to drain.
const MAX_QUEUE_TIME: u64 = 20 * MILLISECOND;
const MAX_SEGMENT_LENGTH: usize = 1460;
/// The share of the segments that a full queue loses.
const LOSS_PERCENT: u32 = 5;

pub(super) struct Bottleneck {
    /// Each is a sender and a receiver.
    links: Vec<(HostIndex, HostIndex)>,
    bytes_per_second: u64,
    /// When its last segment has passed.
    end_time: u64,
}

impl Network {
    /// Makes `links` share `bytes_per_second`.
    #[cfg(test)]
    pub fn limit_bandwidth(&mut self, links: Vec<(HostIndex, HostIndex)>, bytes_per_second: u64) {
        self.bottlenecks.push(Bottleneck { links, bytes_per_second, end_time: 0 });
    }

    /// Returns the segments that the connection has sent since the last call, and their losses.
    pub fn take_packet_counts(&mut self, id: EndpointId) -> PacketCounts {
        std::mem::take(&mut self.endpoints[id.0].packet_counts)
    }

    /// Passes a prefix of `length` bytes through the bottlenecks of the connection, and returns its
    /// length. The sender is woken when it can send the rest.
    pub(super) fn reserve_bandwidth(&mut self, id: EndpointId, length: usize, now: u64) -> usize {
        let Self { endpoints, bottlenecks, random, .. } = self;
        let endpoint = &mut endpoints[id.0];
        let link = (endpoint.host, endpoint.remote_host);
        let mut path = Vec::from_iter(bottlenecks.iter_mut().filter(|it| it.links.contains(&link)));
        if path.is_empty() {
            endpoint.packet_counts.sent_count += 1;
            return length;
        }
        let mut reserved_length = 0;
        while reserved_length < length {
            let is_full = path.iter().any(|it| it.end_time > now + MAX_QUEUE_TIME);
            if is_full && endpoint.departure_time > now {
                let (host, time) = (endpoint.host, endpoint.departure_time);
                self.wake_host(host, time);
                break;
            }
            let segment_length = MAX_SEGMENT_LENGTH.min(length - reserved_length);
            let is_lost = is_full && random.draw_chance(LOSS_PERCENT);
            for Bottleneck { bytes_per_second, end_time, .. } in &mut path {
                *end_time = now.max(*end_time) + segment_length as u64 * SECOND / *bytes_per_second;
                let time = *end_time + if is_lost { MAX_QUEUE_TIME } else { 0 };
                endpoint.departure_time = endpoint.departure_time.max(time);
            }
            endpoint.packet_counts.sent_count += 1;
            endpoint.packet_counts.lost_count += u32::from(is_lost);
            reserved_length += segment_length;
        }
        reserved_length
    }
}
