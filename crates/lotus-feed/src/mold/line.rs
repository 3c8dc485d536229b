//! Sends one encoding of one channel on the lines that are assigned to this node.
//!
//! All replicas would send the same messages, so two senders on a line only cause duplicates. A new
//! sender continues its predecessor's [backlog](super::backlogs). Without one it starts at the present,
//! and receivers fill the time of the takeover from the other line or by re-request.

use super::Endpoint;
use crate::cursor::{Cursor, Encoding, Session, Wait};
use crate::history::Account;
use lotus_itch::mold::{END_OF_SESSION, Header, PacketWriter, encode_truncation};
use lotus_runtime::Time;
use lotus_types::NodeId;
use std::net::SocketAddr;
use std::time::Duration;

/// The first heartbeat follows a message this soon, which reveals the loss of a last packet.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_BACKOFF_FACTOR: u32 = 4;
/// A line repeats the end of a session for this long, and sends nothing else. A receiver may abort
/// at another session's name, so it must first have time to request the last messages.
const SESSION_END_DURATION: Duration = Duration::from_secs(1);
const SESSION_END_INTERVAL: Duration = Duration::from_millis(100);
/// A sender that is not current keeps its position for this long, which covers an election.
const MAX_INTERRUPTION: Duration = Duration::from_secs(1);
/// A sender that has not caught up after this long is slower than its channel, and skips its backlog.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(60);
/// Once a turn has queued this many datagrams, each channel adds only one packet.
const DATAGRAMS_PER_TURN: usize = 16;
/// Before this cluster version, the first able voter takes over each line, even if it has the other.
const DISTINCT_SUBSTITUTES_VERSION: u16 = 5;

/// Returns the nodes that send line A and line B. The first of `voters` is the preferred leader,
/// so it sends only in place of a node that cannot. Each node computes this, so all need one rule.
pub(crate) fn select_senders(
    voters: &[NodeId],
    cluster_version: u16,
    is_unable: impl Fn(NodeId) -> bool,
) -> [Option<NodeId>; 2] {
    let able_voters = || voters.iter().copied().filter(|&node| !is_unable(node));
    let preferred = [1, 2].map(|index| voters.get(index).copied().filter(|&node| !is_unable(node)));
    let mut substitutes = able_voters().filter(|&node| {
        cluster_version >= DISTINCT_SUBSTITUTES_VERSION && !preferred.contains(&Some(node))
    });
    preferred.map(|sender| sender.or_else(|| substitutes.next()).or_else(|| able_voters().next()))
}

/// Builds the packet that starts at the position of `cursor`, and ends before `end_position`.
pub(super) fn build_packet(
    buffer: &mut Vec<u8>,
    cursor: &mut Cursor,
    session: &Session,
    end_position: u64,
) -> Wait {
    let sequence = session.convert_to_sequence(cursor.position);
    let mut writer = PacketWriter::new(buffer, session.name, sequence);
    cursor.read_messages(end_position.min(session.positions.end), |message| {
        writer.push_message(|output| output.extend_from_slice(message))
    })
}

pub(super) fn encode_session_end(session: &Session) -> Vec<u8> {
    if session.is_truncated {
        return encode_truncation(session.name);
    }
    let (sequence, mut packet) = (session.convert_to_sequence(session.positions.end), Vec::new());
    Header { session: session.name, sequence, count: END_OF_SESSION }.encode(&mut packet);
    packet
}

pub(super) struct LineSender {
    /// Empty while both lines are assigned to other nodes.
    pub destinations: Vec<SocketAddr>,
    /// The position and the day at which another node has left these lines behind.
    pub peer_backlog: Option<(u64, u32)>,
    /// Whether the other voters may take these lines to be behind.
    pub has_announced_backlog: bool,
    /// Where it started to send. Earlier messages were up to other nodes.
    first_position: u64,
    cursor: Cursor,
    /// The session that contains the position of `cursor`, or 0 before it has one.
    day: u32,
    heartbeat_interval: Duration,
    next_heartbeat_time: Time,
    last_current_time: Option<Time>,
    /// When it first needed a message that had left memory, until it has caught up.
    backlog_start_time: Option<Time>,
    /// The packet that ended the previous session, and until when it is repeated.
    session_end: (Vec<u8>, Time),
}

impl LineSender {
    pub fn new(cursor: Cursor) -> Self {
        Self {
            destinations: Vec::new(),
            peer_backlog: None,
            has_announced_backlog: false,
            first_position: 0,
            cursor,
            day: 0,
            heartbeat_interval: MIN_HEARTBEAT_INTERVAL,
            next_heartbeat_time: Time::ZERO,
            last_current_time: None,
            backlog_start_time: None,
            session_end: (Vec::new(), Time::ZERO),
        }
    }

    /// Sends what is due, and returns when it must be called again at the latest.
    pub fn send_packets(&mut self, endpoint: &mut Endpoint, now: Time) -> Time {
        // A stale replica stays silent, so that its heartbeats do not hide a failure.
        let is_current = self.cursor.channel.is_current();
        // The other replicas have announced the end of any session that a catch-up passes.
        if self.last_current_time.is_none_or(|time| now > time + MAX_INTERRUPTION) {
            self.day = 0;
        }
        if is_current {
            self.last_current_time = Some(now);
        }
        if self.destinations.is_empty() || self.day == 0 {
            self.skip_backlog(now);
            self.keep_session_start(now);
            self.first_position = self.cursor.position;
        }
        if self.destinations.is_empty() || !is_current {
            return Time::MAX;
        }
        self.adopt_peer_backlog();
        if now < self.session_end.1 {
            if now >= self.next_heartbeat_time {
                self.next_heartbeat_time = now + SESSION_END_INTERVAL;
                self.send_packet(endpoint, &self.session_end.0);
            }
            return self.next_heartbeat_time.min(self.session_end.1);
        }
        let Some(session) = self.cursor.find_session(self.day) else { return Time::MAX };
        loop {
            let first_position = self.cursor.position;
            let wait = build_packet(&mut endpoint.buffer, &mut self.cursor, &session, u64::MAX);
            if self.cursor.position > first_position {
                self.send_packet(endpoint, &endpoint.buffer);
                self.heartbeat_interval = MIN_HEARTBEAT_INTERVAL;
                self.next_heartbeat_time = now + MIN_HEARTBEAT_INTERVAL;
            } else if now >= self.next_heartbeat_time {
                self.send_heartbeat(endpoint, now);
            }
            self.backlog_start_time.take_if(|_| self.cursor.position >= session.live_position);
            match wait {
                _ if self
                    .backlog_start_time
                    .is_some_and(|time| now >= time + MAX_BACKLOG_DURATION) =>
                {
                    self.skip_backlog(now)
                }
                Wait::Wakeup => return self.next_heartbeat_time,
                Wait::History => {
                    self.backlog_start_time.get_or_insert(now);
                    self.cursor.request_history(Account::Lines)
                }
                // Receivers ask another replica for what this one cannot send.
                Wait::Unavailable | Wait::Expired | Wait::Forked(_) => self.skip_backlog(now),
                Wait::Nothing if self.cursor.position >= session.positions.end => {
                    self.end_session(&session, now);
                    self.day = if session.is_truncated { 0 } else { self.day + 1 };
                }
                Wait::Nothing if endpoint.socket.get_output_count() < DATAGRAMS_PER_TURN => {
                    continue;
                }
                Wait::Nothing => {}
            }
            return now;
        }
    }

    /// Every line is behind at the start of an ITCH session, also one whose sender fails before it can
    /// announce that. So a node without a line stays there during the previous session's end, and a takeover.
    fn keep_session_start(&mut self, now: Time) {
        let (packet, end_time) = &self.session_end;
        if !packet.is_empty()
            && now < *end_time + MAX_INTERRUPTION
            && self.cursor.encoding == Encoding::Itch
            && let Some(session) = self.cursor.find_session(self.day)
        {
            self.cursor.position = session.positions.start;
        }
    }

    /// Goes back to the messages that neither a previous sender nor this one has sent.
    fn adopt_peer_backlog(&mut self) {
        if let Some((position, day)) = self.peer_backlog.filter(|it| it.0 < self.first_position)
            && self.cursor.find_session(day).is_some_and(|it| it.positions.start <= position)
        {
            if day != self.day {
                // The end of that session must follow its messages.
                self.session_end.1 = Time::ZERO;
            }
            self.cursor.release_task();
            (self.cursor.position, self.first_position, self.day) = (position, position, day);
            self.has_announced_backlog = true;
        }
    }

    /// Returns `None` unless it sends. Otherwise returns its position and day if it is behind.
    pub fn find_backlog(&self) -> Option<Option<(u64, u32)>> {
        let is_sending = !self.destinations.is_empty() && self.cursor.channel.is_current();
        let session = self.cursor.find_session(0).filter(|_| is_sending && self.day > 0)?;
        let position = self.cursor.position;
        Some((position < session.live_position).then_some((position, self.day)))
    }

    fn end_session(&mut self, session: &Session, now: Time) {
        self.session_end = (encode_session_end(session), now + SESSION_END_DURATION);
        self.next_heartbeat_time = now;
    }

    fn skip_backlog(&mut self, now: Time) {
        self.backlog_start_time = None;
        self.cursor.release_task();
        if let Some(session) = self.cursor.find_session(0) {
            if ![0, session.name.day].contains(&self.day)
                && let Some(ended_session) = self.cursor.find_session(self.day)
            {
                self.end_session(&ended_session, now);
            }
            (self.day, self.cursor.position) = (session.name.day, session.live_position);
        }
    }

    /// Sends the packet without messages that `endpoint` holds.
    fn send_heartbeat(&mut self, endpoint: &Endpoint, now: Time) {
        self.send_packet(endpoint, &endpoint.buffer);
        self.heartbeat_interval =
            MAX_HEARTBEAT_INTERVAL.min(self.heartbeat_interval * HEARTBEAT_BACKOFF_FACTOR);
        self.next_heartbeat_time = now + self.heartbeat_interval;
    }

    fn send_packet(&self, endpoint: &Endpoint, packet: &[u8]) {
        self.destinations.iter().for_each(|&address| endpoint.socket.send_to(packet, address));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{link::ReplicaReport, tests::Fixture};
    use lotus_partition::{FeedItem, Numbering};
    use lotus_runtime::Waker;

    /// Returns a sender that awaits a task for the first of its 99 messages, which never finishes.
    fn start_backlog(fixture: &Fixture) -> (LineSender, Endpoint) {
        let (server, address) = (&fixture.server, SocketAddr::from(([127, 0, 0, 1], 1)));
        let channel = &server.channels[0];
        let numbering = Numbering { next_number: 100, ..Numbering::default() };
        channel.apply_item(FeedItem::Numbering(numbering), &mut Vec::new());
        let report = ReplicaReport {
            partition: channel.id,
            is_current: true,
            own_lines: [true; 2],
            peer_backlogs: [None; 2],
        };
        channel.report.set(Some((report, server.system.get_time())));
        let socket = server.system.get_network().bind_datagram_socket(address, 0, Waker::noop());
        let mut endpoint = Endpoint { socket, buffer: Vec::new(), waker: Waker::noop() };
        let mut sender =
            LineSender::new(Cursor::new(server, channel, Encoding::Native, Waker::noop()));
        sender.destinations.push(address);
        sender.send_packets(&mut endpoint, Time::ZERO);
        sender.cursor.position = 1;
        sender.send_packets(&mut endpoint, Time::ZERO);
        assert!(sender.cursor.is_awaiting_task());
        (sender, endpoint)
    }

    #[test]
    fn releases_the_task_of_a_line_that_it_gives_up() {
        let fixture = Fixture::new();
        let (mut sender, mut endpoint) = start_backlog(&fixture);

        sender.destinations.clear();
        sender.send_packets(&mut endpoint, Time::ZERO);

        assert!(!sender.cursor.is_awaiting_task());
    }

    #[test]
    fn goes_back_once_to_the_backlog_of_a_previous_sender() {
        let fixture = Fixture::new();
        let (mut sender, mut endpoint) = start_backlog(&fixture);
        sender.peer_backlog = Some((40, sender.day));

        let positions = [100, 60].map(|position| {
            sender.cursor.position = position;
            sender.send_packets(&mut endpoint, Time::ZERO);
            sender.cursor.position
        });

        assert_eq!(positions, [40, 60]);
    }

    #[test]
    fn skips_a_backlog_whose_task_does_not_finish_in_time() {
        let fixture = Fixture::new();
        let (mut sender, mut endpoint) = start_backlog(&fixture);

        let skip_second = (1..100).find(|&second| {
            sender.send_packets(&mut endpoint, Time::ZERO + Duration::from_secs(second));
            sender.cursor.position == 100
        });

        assert_eq!(skip_second, Some(MAX_BACKLOG_DURATION.as_secs()));
    }

    #[test]
    fn selects_the_senders_of_the_previous_release_until_the_finalization() {
        let actual =
            select_senders(&[0, 1, 2, 3, 4].map(NodeId), 4, |node| matches!(node.0, 1 | 2));

        assert_eq!(actual, [Some(NodeId(0)); 2]);
    }

    #[test]
    fn keeps_the_lines_on_different_nodes_while_two_are_unsuspected() {
        let select = |voters: &[u16], suspects: &[u16]| {
            let voters: Vec<_> = voters.iter().copied().map(NodeId).collect();
            select_senders(&voters, 5, |node| suspects.contains(&node.0))
                .map(|node| node.unwrap().0)
        };
        assert_eq!(select(&[7, 8, 9], &[]), [8, 9]);
        assert_eq!(select(&[7, 8, 9], &[7]), [8, 9]);
        assert_eq!(select(&[7, 8, 9], &[8]), [7, 9]);
        assert_eq!(select(&[7, 8, 9], &[9]), [8, 7]);
        assert_eq!(select(&[7, 8], &[]), [8, 7]);
        assert_eq!(select(&[5, 6, 7, 8, 9], &[6, 7]), [5, 8]);
        assert_eq!(select(&[5, 6, 7, 8, 9], &[5, 6]), [8, 7]);
        assert_eq!(select(&[7, 8, 9], &[7, 8]), [9, 9]);
        assert_eq!(select(&[7], &[]), [7, 7]);
    }
}
