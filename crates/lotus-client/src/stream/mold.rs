//! Merges the lines of one MoldUDP64 channel, and asks for what all of them lost.

use super::{StreamEvent, StreamPosition};
use crate::machine::MILLISECOND;
use lotus_itch::SessionName;
use lotus_itch::mold::{END_OF_SESSION, Header, Packet, encode_expiry, encode_truncation};
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// How long the other line has to fill a gap before a re-request.
const ARBITRATION_DELAY: u64 = 2 * MILLISECOND;
const MIN_REQUEST_TIMEOUT: u64 = 5 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 100 * MILLISECOND;
/// Further packets behind a gap are dropped, and requested when their turn comes.
const MAX_BUFFERED_PACKET_COUNT: usize = 4096;

/// One channel's receiver. Times are as in [`StateMachine`](crate::StateMachine).
///
/// Re-requests go to the nodes from which it has received packets.
#[derive(Debug)]
pub struct MoldReceiver {
    next_position: StreamPosition,
    /// The position after the last message that is known to exist. `None` before the first packet.
    live_position: Option<StreamPosition>,
    buffered_packets: BTreeMap<StreamPosition, Vec<u8>>,
    /// The node that is asked, and the one that is asked after a timeout.
    servers: [Option<SocketAddr>; 2],
    /// The sum of the timeouts of the re-requests that went unanswered since the last progress.
    unanswered_ns: u64,
    /// Set while there is a gap.
    request_time: Option<u64>,
    /// The timeout of the request that is in flight.
    request_timeout: Option<u64>,
    /// Whether a fork has truncated the session, or the next message has expired.
    is_stopped: bool,
}

impl MoldReceiver {
    /// Creates a receiver of ITCH or native content.
    pub fn new(start: StreamPosition) -> Self {
        Self {
            next_position: start,
            live_position: None,
            buffered_packets: BTreeMap::new(),
            servers: [None; 2],
            unanswered_ns: 0,
            request_time: None,
            request_timeout: None,
            is_stopped: false,
        }
    }

    /// Processes a datagram from any line or re-request. Ignores one that is malformed or belongs
    /// to another channel.
    pub fn handle_datagram(
        &mut self,
        now: u64,
        source: SocketAddr,
        datagram: &[u8],
        events: &mut Vec<StreamEvent>,
    ) {
        if self.is_stopped {
            return;
        }
        let Ok(packet) = Packet::decode(datagram) else {
            let StreamPosition { session, sequence } = self.next_position;
            if datagram == encode_truncation(session) {
                events.push(StreamEvent::HistoryChanged(session));
            } else if datagram == encode_expiry(session, sequence) {
                events.push(StreamEvent::Expired(self.next_position));
            } else {
                return;
            }
            (self.is_stopped, self.request_time) = (true, None);
            return;
        };
        let Header { session, sequence, count } = packet.header;
        if session != (SessionName { day: session.day, ..self.next_position.session })
            || (self.live_position.is_none() && !self.start_stream(packet.header, source, events))
        {
            return;
        }
        if *self.servers[0].get_or_insert(source) != source {
            self.servers[1] = Some(source);
        }
        let mut end_position = StreamPosition { session, sequence: packet.get_end_sequence() };
        if count == END_OF_SESSION {
            end_position.start_next_session();
        }
        self.live_position = self.live_position.max(Some(end_position));

        let (position, previous_position) =
            (StreamPosition { session, sequence }, self.next_position);
        if position <= self.next_position {
            self.deliver_packet(&packet, events);
            self.deliver_buffered_packets(events);
        } else if count > 0 && self.buffered_packets.len() < MAX_BUFFERED_PACKET_COUNT {
            // The lines divide the messages into packets differently.
            let buffered = self.buffered_packets.entry(position).or_default();
            if datagram.len() > buffered.len() {
                *buffered = datagram.to_vec();
            }
        }

        if self.request_time.is_none() || self.next_position > previous_position {
            self.unanswered_ns = 0;
        }
        let is_answered =
            self.next_position > previous_position && self.request_timeout.take().is_some();
        self.request_time = match self.request_time {
            // A later generation can have a lower session number. A re-request finds out.
            time if session.day + 1 < self.next_position.session.day => time.or(Some(now)),
            _ if self.live_position <= Some(self.next_position) => None,
            _ if is_answered => Some(now),
            time => time.or(Some(now + ARBITRATION_DELAY)),
        };
    }

    /// Returns the first missing message, and for how long re-requests for it have gone unanswered.
    /// That excludes the time in which the caller sent none.
    pub fn get_gap(&self) -> Option<(StreamPosition, u64)> {
        self.request_time.map(|_| (self.next_position, self.unanswered_ns))
    }

    /// Returns when [`poll_request`](Self::poll_request) is next due.
    pub fn get_next_deadline(&self) -> Option<u64> {
        self.request_time
    }

    /// Returns a re-request that is due and its destination. The answer goes to the address from
    /// which it is sent.
    pub fn poll_request(&mut self, now: u64) -> Option<(Vec<u8>, SocketAddr)> {
        self.request_time.filter(|&time| time <= now)?;
        self.unanswered_ns += self.request_timeout.unwrap_or(0);
        if self.request_timeout.is_some() && self.servers[1].is_some() {
            self.servers.reverse();
        }
        let timeout = (self.request_timeout)
            .map_or(MIN_REQUEST_TIMEOUT, |timeout| MAX_REQUEST_TIMEOUT.min(2 * timeout));
        (self.request_timeout, self.request_time) = (Some(timeout), Some(now + timeout));

        let StreamPosition { session, sequence } = self.next_position;
        let gap_end = self.buffered_packets.keys().next().filter(|end| end.session == session);
        let gap_length = gap_end.map_or(u64::MAX, |end| end.sequence - sequence);
        let (count, mut request) = (gap_length.min((END_OF_SESSION - 1).into()) as u16, Vec::new());
        Header { session, sequence, count }.encode(&mut request);
        Some((request, self.servers[0]?))
    }

    /// Resolves the start position, unless `header` repeats the end of a past session.
    fn start_stream(
        &mut self,
        header: Header,
        source: SocketAddr,
        events: &mut Vec<StreamEvent>,
    ) -> bool {
        let start = &mut self.next_position;
        if start.session.day == 0 || start.sequence == 0 {
            if header.count == END_OF_SESSION {
                return false;
            }
            start.session = header.session;
        }
        if start.sequence == 0 {
            start.sequence = header.sequence;
        }
        events.push(StreamEvent::Started(*start, source));
        true
    }

    fn deliver_buffered_packets(&mut self, events: &mut Vec<StreamEvent>) {
        while let Some(entry) = self.buffered_packets.first_entry()
            && *entry.key() <= self.next_position
        {
            let datagram = entry.remove();
            self.deliver_packet(&Packet::decode(&datagram).expect("it was decoded before"), events);
        }
    }

    /// Delivers the new part of a packet that starts at or before the next position.
    fn deliver_packet(&mut self, packet: &Packet<'_>, events: &mut Vec<StreamEvent>) {
        let next_position = &mut self.next_position;
        if packet.header.session != next_position.session {
            return;
        }
        for (sequence, message) in packet.iterate_messages() {
            if sequence == next_position.sequence {
                events.push(StreamEvent::Message(*next_position, message.to_vec()));
                next_position.sequence += 1;
            }
        }
        if packet.header.count == END_OF_SESSION {
            events.push(StreamEvent::SessionEnded(next_position.session));
            next_position.start_next_session();
        }
    }
}
