//! Reads one channel over SoupBinTCP, from whichever node can serve it.

use super::{StreamEvent, StreamPosition};
use crate::machine::{CommandQueue, MILLISECOND, convert_to_ns};
use crate::retry::{Backoff, Timeout};
use crate::{Command, ConnectionId, Credentials, StateMachine, TlsOptions};
use lotus_itch::soup::{ClientPacket, Login, Password, RejectReason, ServerPacket, Username};
use lotus_itch::{
    ADDRESSES_TEXT, Content, EXPIRED_TEXT, HISTORY_CHANGED_TEXT, Message, SessionName, SnapshotEnd,
};
use rand::SeedableRng;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

const HEARTBEAT_INTERVAL: u64 = 1000 * MILLISECOND;
const MAX_BACKOFF: u64 = 500 * MILLISECOND;

/// Settings of a [`SoupReceiver`].
#[derive(Clone, Debug)]
pub struct SoupOptions {
    /// The `itch_address` of some nodes; the venue tells the others. They are tried in turn until
    /// one has the channel.
    pub addresses: Vec<SocketAddr>,
    /// The login's username.
    pub username: Username,
    /// The login's password.
    pub password: Password,
    /// How a [`StreamSubscriber`](super::StreamSubscriber) connects. The default allows only
    /// loopback addresses.
    pub tls: TlsOptions,
    /// A node is abandoned when it has sent nothing for this long, 500 ms by default.
    pub silence_timeout: Duration,
}

impl SoupOptions {
    /// Returns the default settings. Fails without an address, or if the session id has more than
    /// the six digits of a username.
    pub fn new(addresses: Vec<SocketAddr>, credentials: Credentials) -> io::Result<Self> {
        let Credentials { session, secret } = credentials;
        let username = Username::new(session).ok_or_else(|| {
            io::Error::other(format!("session {session} does not fit a SoupBinTCP username"))
        })?;
        addresses.first().ok_or_else(|| io::Error::other("no SoupBinTCP address was given"))?;
        Ok(Self {
            addresses,
            username,
            password: Password::derive(&secret),
            tls: TlsOptions::default(),
            silence_timeout: Duration::from_millis(500),
        })
    }
}

#[derive(Debug)]
struct Link {
    id: ConnectionId,
    start_time: u64,
    is_accepted: bool,
    silence_timeout: Timeout,
    next_heartbeat_time: u64,
    snapshot: Vec<Message>,
}

#[derive(Debug)]
enum Phase {
    WaitingUntil(u64),
    Connected(Link),
    Stopped,
}

/// Why a connection ends.
#[derive(Clone, Copy, PartialEq)]
enum LinkEnd {
    /// The session or snapshot is complete, and the same node has what follows.
    Completed,
    Failed,
    /// Every other node would refuse too.
    Refused,
}

/// One channel's receiver.
#[derive(Debug)]
pub struct SoupReceiver {
    options: SoupOptions,
    next_position: StreamPosition,
    has_started: bool,
    phase: Phase,
    address_index: usize,
    backoff: Backoff,
    random: rand_pcg::Pcg32,
    commands: CommandQueue,
}

impl SoupReceiver {
    /// Creates a receiver that connects at its first timer.
    pub fn new(options: SoupOptions, start: StreamPosition) -> Self {
        let session = options.username.get_session().unwrap_or_default();
        // Different channels and members start at different nodes.
        let seed = u64::from(session.0) + u64::from(start.session.partition.0);
        Self {
            address_index: seed as usize % options.addresses.len(),
            options,
            next_position: start,
            has_started: false,
            phase: Phase::WaitingUntil(0),
            backoff: Backoff::default(),
            random: SeedableRng::seed_from_u64(seed),
            commands: CommandQueue::default(),
        }
    }

    /// Closes any connection, and opens no other.
    pub(super) fn stop(&mut self) {
        if let Phase::Connected(link) = std::mem::replace(&mut self.phase, Phase::Stopped) {
            self.commands.close(link.id);
        }
    }

    /// Returns whether the receiver needs a login, or its node has been silent since a poll.
    pub(super) fn is_awaiting_node(&self) -> bool {
        match &self.phase {
            Phase::WaitingUntil(_) => true,
            Phase::Connected(link) => !link.is_accepted || link.silence_timeout.has_advanced(),
            Phase::Stopped => false,
        }
    }

    fn start_silence_timeout(&self, now: u64) -> Timeout {
        Timeout::start(now, self.backoff.scale_timeout(convert_to_ns(self.options.silence_timeout)))
    }

    fn open_link(&mut self, now: u64) {
        let SoupOptions { username, password, .. } = self.options;
        let StreamPosition { session, sequence } = self.next_position;
        let login = Login { username, password, session: session.to_bytes(), sequence };
        let id = self.commands.connect(self.options.addresses[self.address_index]);
        self.commands.send_with(id, |output| {
            ClientPacket::Debug(ADDRESSES_TEXT.as_bytes()).encode(output);
            ClientPacket::Login(login).encode(output);
        });
        self.phase = Phase::Connected(Link {
            id,
            start_time: now,
            is_accepted: false,
            silence_timeout: self.start_silence_timeout(now),
            next_heartbeat_time: now + HEARTBEAT_INTERVAL,
            snapshot: Vec::new(),
        });
    }

    fn close_link(&mut self, now: u64, end: LinkEnd) {
        let Phase::Connected(link) = std::mem::replace(&mut self.phase, Phase::WaitingUntil(now))
        else {
            unreachable!("the caller has found the link");
        };
        self.commands.close(link.id);
        if end == LinkEnd::Refused {
            self.phase = Phase::Stopped;
        } else if end == LinkEnd::Failed {
            // The day of an interrupted snapshot can end before the next attempt.
            if self.next_position.session.content == Content::Glimpse {
                self.next_position.session.day = 0;
            }
            self.address_index = (self.address_index + 1) % self.options.addresses.len();
            // Most nodes lack the channel, so rejections cause a delay only once per round.
            if link.is_accepted || self.address_index == 0 {
                let uptime = if link.is_accepted { now - link.start_time } else { 0 };
                let delay = self.backoff.record_failure(uptime, MAX_BACKOFF, &mut self.random);
                self.phase = Phase::WaitingUntil(now + delay);
            }
        }
    }

    fn is_linked(&self, connection: ConnectionId) -> bool {
        matches!(&self.phase, Phase::Connected(link) if link.id == connection)
    }

    fn read_packets(
        &mut self,
        now: u64,
        input: &mut &[u8],
        events: &mut Vec<StreamEvent>,
    ) -> Result<(), LinkEnd> {
        let silence_timeout = self.start_silence_timeout(now);
        let address = self.options.addresses[self.address_index];
        let Self {
            phase: Phase::Connected(link),
            next_position,
            has_started,
            options,
            address_index,
            ..
        } = self
        else {
            return Ok(());
        };
        link.silence_timeout = silence_timeout;
        let is_snapshot = next_position.session.content == Content::Glimpse;
        while let Some(packet) = ServerPacket::decode(input).map_err(|_| LinkEnd::Failed)? {
            match (link.is_accepted, packet) {
                (_, ServerPacket::Heartbeat) => {}
                (_, ServerPacket::Debug(text)) if text == HISTORY_CHANGED_TEXT.as_bytes() => {
                    events.push(StreamEvent::HistoryChanged(next_position.session));
                    return Err(LinkEnd::Refused);
                }
                (_, ServerPacket::Debug(text)) if text == EXPIRED_TEXT.as_bytes() => {
                    events.push(StreamEvent::Expired(*next_position));
                    return Err(LinkEnd::Refused);
                }
                (_, ServerPacket::Debug(text)) => match parse_addresses(text) {
                    Some(listed) => adopt_addresses(&mut options.addresses, address_index, listed),
                    None => {
                        events.push(StreamEvent::Warning(address, text.escape_ascii().to_string()))
                    }
                },
                (false, ServerPacket::LoginAccepted { session, sequence }) => {
                    *next_position = resolve_position(*next_position, session, sequence)?;
                    link.is_accepted = true;
                    if !is_snapshot && !std::mem::replace(has_started, true) {
                        events.push(StreamEvent::Started(*next_position, address));
                    }
                }
                (false, ServerPacket::LoginRejected(RejectReason::NotAuthorized)) => {
                    events.push(StreamEvent::NotAuthorized);
                    return Err(LinkEnd::Refused);
                }
                (true, ServerPacket::Sequenced(bytes)) if is_snapshot => {
                    if let Ok(SnapshotEnd { next_sequence }) = SnapshotEnd::decode(bytes) {
                        next_position.session.content = Content::Itch;
                        next_position.sequence = next_sequence;
                        let messages = std::mem::take(&mut link.snapshot);
                        events.push(StreamEvent::Snapshot {
                            messages,
                            next_position: *next_position,
                        });
                        return Err(LinkEnd::Completed);
                    }
                    link.snapshot.push(Message::decode(bytes).map_err(|_| LinkEnd::Failed)?);
                }
                (true, ServerPacket::Sequenced(bytes)) => {
                    let sequence = next_position.sequence.checked_add(1).ok_or(LinkEnd::Failed)?;
                    events.push(StreamEvent::Message(*next_position, bytes.to_vec()));
                    next_position.sequence = sequence;
                }
                (true, ServerPacket::EndOfSession) if !is_snapshot => {
                    events.push(StreamEvent::SessionEnded(next_position.session));
                    next_position.start_next_session();
                    return Err(LinkEnd::Completed);
                }
                _ => return Err(LinkEnd::Failed),
            }
        }
        Ok(())
    }
}

fn parse_addresses(text: &[u8]) -> Option<Vec<SocketAddr>> {
    let words = std::str::from_utf8(text).ok()?.strip_prefix(ADDRESSES_TEXT)?.split_whitespace();
    words.map(|word| word.parse().ok()).collect()
}

/// Replaces `addresses` by the venue's list. That lacks the address in use, and is ignored, if the
/// client reaches the venue through a proxy or address translation.
fn adopt_addresses(addresses: &mut Vec<SocketAddr>, index: &mut usize, listed: Vec<SocketAddr>) {
    if let Some(new_index) = listed.iter().position(|&address| address == addresses[*index]) {
        (*addresses, *index) = (listed, new_index);
    }
}

/// Returns the position that a node accepted, unless it differs from a part of `requested`.
fn resolve_position(
    requested: StreamPosition,
    session: SessionName,
    sequence: u64,
) -> Result<StreamPosition, LinkEnd> {
    let is_match = [session, SessionName { day: 0, ..session }].contains(&requested.session)
        && [sequence, 0].contains(&requested.sequence);
    let is_valid = is_match && session.day > 0 && sequence > 0;
    is_valid.then_some(StreamPosition { session, sequence }).ok_or(LinkEnd::Failed)
}

impl StateMachine for SoupReceiver {
    type Event = StreamEvent;

    fn handle_input(
        &mut self,
        now: u64,
        connection: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<StreamEvent>,
    ) -> usize {
        if self.is_linked(connection) {
            let mut remaining = bytes;
            match self.read_packets(now, &mut remaining, events) {
                Ok(()) => return bytes.len() - remaining.len(),
                Err(end) => self.close_link(now, end),
            }
        }
        bytes.len()
    }

    fn handle_close(&mut self, now: u64, connection: ConnectionId, _: &mut Vec<StreamEvent>) {
        if self.is_linked(connection) {
            self.close_link(now, LinkEnd::Failed);
        }
    }

    fn handle_timer(&mut self, now: u64, _: &mut Vec<StreamEvent>) {
        match &mut self.phase {
            Phase::WaitingUntil(time) if now >= *time => self.open_link(now),
            Phase::Connected(link) => {
                if link.silence_timeout.advance(now) {
                    self.close_link(now, LinkEnd::Failed);
                } else if now >= link.next_heartbeat_time {
                    link.next_heartbeat_time = now + HEARTBEAT_INTERVAL;
                    self.commands
                        .send_with(link.id, |output| ClientPacket::Heartbeat.encode(output));
                }
            }
            Phase::WaitingUntil(_) | Phase::Stopped => {}
        }
    }

    fn get_next_deadline(&self) -> Option<u64> {
        match &self.phase {
            Phase::WaitingUntil(time) => Some(*time),
            Phase::Connected(link) => {
                Some(link.silence_timeout.get_deadline().min(link.next_heartbeat_time))
            }
            Phase::Stopped => None,
        }
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.commands.drain(execute);
    }
}
