//! The process behind one SoupBinTCP connection, which serves one session or one GLIMPSE snapshot.

use super::FeedServer;
use super::backpressure::Backpressure;
use super::cursor::{Cursor, Wait};
use super::history::{Account, SnapshotFormat, SnapshotProgress, SnapshotReader, SnapshotRequest};
use lotus_access::IdleTimer;
use lotus_itch::soup::{ClientPacket, Login, RejectReason, ServerPacket, append_sequenced};
use lotus_itch::{ADDRESSES_TEXT, Content, EXPIRED_TEXT, HISTORY_CHANGED_TEXT, SessionName};
use lotus_runtime::{Context, ExitReason, Outcome, Process, Socket, Time};
use lotus_types::{FirmId, PartitionId};
use std::convert::Infallible;
use std::fmt::Display;
use std::rc::Rc;
use std::time::Duration;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Some clients send their heartbeats ten seconds apart by default.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Below the protocol's one second, so that a client can detect a failed node sooner.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that is not current for this long disconnects, so that the client moves to another.
const STALE_TIMEOUT: Duration = Duration::from_millis(500);
const PACKETS_PER_ACTIVATION: usize = 64;

enum Phase {
    /// The login is answered once the scheduler publishes the stream.
    Starting {
        name: SessionName,
        sequence: u64,
    },
    /// A login with sequence number 0 is answered once it is known whether this replica can serve
    /// the most recent message.
    Locating(SessionName),
    Streaming {
        day: u32,
    },
    SendingSnapshot(SnapshotReader),
    /// The end of the session was sent. Closing first could reset the connection and discard it.
    Ended,
}

pub(super) struct SoupConnection {
    server: Rc<FeedServer>,
    socket: Socket,
    /// `None` before the login.
    subscription: Option<(Cursor, Phase)>,
    grant: Option<crate::grant::CachedGrant>,
    firm: FirmId,
    backpressure: Backpressure,
    idle_timer: IdleTimer,
    next_heartbeat_time: Time,
    stale_since: Option<Time>,
    has_requested_addresses: bool,
    /// The layout version of the last addresses sent.
    address_version: Option<u64>,
}

fn send_packet(socket: &Socket, packet: ServerPacket<'_>) {
    let _ = socket.write_with(|output| packet.encode(output));
}

/// Tells the client `cause`, and returns the reason with which the process exits.
fn close_connection(socket: &Socket, cause: impl Display) -> ExitReason {
    send_packet(socket, ServerPacket::Debug(cause.to_string().as_bytes()));
    ExitReason::Normal
}

fn reject_login(socket: &Socket, reason: RejectReason) -> ExitReason {
    send_packet(socket, ServerPacket::LoginRejected(reason));
    ExitReason::Normal
}

/// Moves `cursor` past the most recent message unless that can be served, and then returns its
/// sequence number. Newer messages do not wait for the recomputation.
fn poll_start_sequence(cursor: &mut Cursor, day: u32, firm: FirmId) -> Option<u64> {
    let session = cursor.find_session(day)?;
    if cursor.position < session.live_position {
        let is_most_recent = cursor.position + 1 == session.live_position;
        match cursor.read_messages(u64::MAX, |_| false) {
            Wait::Nothing | Wait::Forked(_) => {}
            Wait::History if is_most_recent => {
                cursor.request_history(Account::Firm(firm));
                return None;
            }
            Wait::Wakeup if is_most_recent => return None,
            _ => cursor.position += 1,
        }
    }
    Some(session.convert_to_sequence(cursor.position))
}

impl SoupConnection {
    pub fn new(server: Rc<FeedServer>, socket: Socket, now: Time) -> Self {
        Self {
            server,
            socket,
            subscription: None,
            grant: None,
            firm: FirmId(0),
            backpressure: Backpressure::default(),
            idle_timer: IdleTimer::new(now + LOGIN_TIMEOUT),
            next_heartbeat_time: now + HEARTBEAT_INTERVAL,
            stale_since: None,
            has_requested_addresses: false,
            address_version: None,
        }
    }

    /// Returns whether more packets may be waiting.
    fn read_packets(&mut self, context: &Context<Self>) -> Result<bool, ExitReason> {
        for _ in 0..PACKETS_PER_ACTIVATION {
            if let Some((cursor, Phase::Starting { name, sequence })) =
                self.subscription.take_if(|(cursor, phase)| {
                    matches!(phase, Phase::Starting { name, .. } if !cursor.is_starting(name.day == 0))
                })
            {
                let subscription = self.start_subscription(cursor, name, sequence, context);
                let reject = || reject_login(&self.socket, RejectReason::SessionUnavailable);
                self.subscription = Some(subscription.ok_or_else(reject)?);
            } else if matches!(self.subscription, Some((_, Phase::Starting { .. }))) {
                return Ok(false);
            }
            let mut result = Ok(None);
            self.socket.read_with(|bytes| {
                let mut remaining = bytes;
                result = ClientPacket::decode(&mut remaining).map(|packet| match packet? {
                    ClientPacket::Login(login) => Some(ClientPacket::Login(login)),
                    ClientPacket::Logout => Some(ClientPacket::Logout),
                    ClientPacket::Heartbeat => Some(ClientPacket::Heartbeat),
                    ClientPacket::Debug(text) => {
                        self.has_requested_addresses |= text == ADDRESSES_TEXT.as_bytes();
                        Some(ClientPacket::Heartbeat)
                    }
                });
                bytes.len() - remaining.len()
            });
            match result.map_err(|error| close_connection(&self.socket, error))? {
                None => return Ok(false),
                Some(ClientPacket::Logout) => return Err(ExitReason::Normal),
                Some(ClientPacket::Login(_)) if self.subscription.is_some() => {
                    return Err(close_connection(&self.socket, "already logged in"));
                }
                Some(ClientPacket::Login(login)) => self
                    .log_in(&login, context)
                    .map_err(|reason| reject_login(&self.socket, reason))?,
                Some(_) => {}
            }
            if !matches!(self.subscription, None | Some((_, Phase::Ended))) {
                self.idle_timer.set_deadline(context.get_time() + IDLE_TIMEOUT);
            }
        }
        Ok(true)
    }

    fn log_in(&mut self, login: &Login, context: &Context<Self>) -> Result<(), RejectReason> {
        self.server.receive_output();
        let logins = self.server.get_logins().ok_or(RejectReason::SessionUnavailable)?;
        let session = login.username.get_session().ok_or(RejectReason::NotAuthorized)?;
        let firm = logins.authenticate_soup(session, &login.password);
        let failure = match logins.may_be_outdated {
            true => RejectReason::SessionUnavailable,
            false => RejectReason::NotAuthorized,
        };
        self.firm = firm.ok_or(failure)?;
        let roles = logins.find_permissions(session).unwrap_or_default().roles;
        if !roles.has_any(lotus_types::LoginRoles::MARKET_DATA) {
            return Err(failure);
        }
        self.grant = Some(logins.create_grant(session).into());
        self.socket.set_authenticated(session.0);
        self.send_addresses();
        // Of several channels none is the default, because it would pass for the whole market.
        let has_one_channel = self.server.options.partition_count == 1;
        let name = match has_one_channel && login.session.trim_ascii().is_empty() {
            true => SessionName::for_current_day(Content::Itch, PartitionId(0)),
            false => SessionName::parse(&login.session).ok_or(RejectReason::SessionUnavailable)?,
        };
        let channel =
            self.server.find_channel(name.partition).ok_or(RejectReason::SessionUnavailable)?;
        let cursor = Cursor::new(&self.server, channel, name.content.into(), context.get_waker());
        self.subscription = Some((cursor, Phase::Starting { name, sequence: login.sequence }));
        Ok(())
    }

    fn send_addresses(&mut self) {
        if self.has_requested_addresses
            && self.grant.is_some()
            && let Some(text) = self.server.format_new_addresses(&mut self.address_version)
        {
            send_packet(&self.socket, ServerPacket::Debug(text.as_bytes()));
        }
    }

    /// Accepts the login, unless this node cannot serve its session.
    fn start_subscription(
        &self,
        mut cursor: Cursor,
        name: SessionName,
        sequence: u64,
        context: &Context<Self>,
    ) -> Option<(Cursor, Phase)> {
        if !cursor.channel.accepts_requests() {
            return None;
        } else if cursor.channel.is_current()
            && cursor.is_discarded(name.day, sequence.max(1))
            && (sequence > 0 || name.content != Content::Native)
        {
            send_packet(&self.socket, ServerPacket::Debug(HISTORY_CHANGED_TEXT.as_bytes()));
            return None;
        }
        let session = cursor.find_session(name.day)?;
        let day = session.name.day;
        let (sequence, phase) = if name.content == Content::Glimpse {
            // Every snapshot is different, so none can be resumed.
            (sequence <= 1 && session.positions.end == u64::MAX).then_some(())?;
            let request = SnapshotRequest {
                partition: name.partition,
                format: SnapshotFormat::Glimpse(day),
                symbol: None,
                time: context.get_time(),
            };
            let reader = SnapshotReader::new(&self.server, request, self.firm, context.get_waker());
            (1, Phase::SendingSnapshot(reader))
        } else {
            cursor.position = match sequence {
                0 => session.positions.start.max(session.live_position - 1),
                sequence => session.convert_to_position(sequence),
            };
            // The generation has no most recent message yet.
            if cursor.is_discarded(day, session.convert_to_sequence(cursor.position)) {
                cursor.position = session.live_position;
            }
            if sequence == 0 {
                return Some((cursor, Phase::Locating(session.name)));
            }
            (session.convert_to_sequence(cursor.position).max(sequence), Phase::Streaming { day })
        };
        let session = SessionName { day, ..name };
        send_packet(&self.socket, ServerPacket::LoginAccepted { session, sequence });
        Some((cursor, phase))
    }

    /// Sends what is ready, and returns whether more is.
    fn send_messages(&mut self) -> Result<bool, ExitReason> {
        let Self { socket, subscription: Some((cursor, phase)), .. } = self else {
            return Ok(false);
        };
        let refuse = || close_connection(socket, "this replica lacks the requested messages");
        let is_complete = match phase {
            Phase::Locating(name) => {
                let Some(sequence) = poll_start_sequence(cursor, name.day, self.firm) else {
                    return Ok(false);
                };
                send_packet(socket, ServerPacket::LoginAccepted { session: *name, sequence });
                *phase = Phase::Streaming { day: name.day };
                false
            }
            Phase::Streaming { day } => {
                let Some(session) = cursor.find_session(*day) else { return Ok(false) };
                let end_position = session.positions.end;
                let wait = cursor.read_messages(end_position, |message| {
                    let append_message = |output: &mut Vec<u8>| output.extend_from_slice(message);
                    socket.write_with(|output| append_sequenced(output, append_message)).is_ok()
                });
                match wait {
                    Wait::Nothing if !session.is_truncated || cursor.position < end_position => {}
                    Wait::Nothing | Wait::Forked(_) => {
                        return Err(close_connection(socket, HISTORY_CHANGED_TEXT));
                    }
                    Wait::Wakeup => {}
                    Wait::History => cursor.request_history(Account::Firm(self.firm)),
                    Wait::Unavailable => return Err(refuse()),
                    Wait::Expired => return Err(close_connection(socket, EXPIRED_TEXT)),
                }
                if wait != Wait::Nothing {
                    return Ok(false);
                }
                cursor.position >= end_position
            }
            Phase::SendingSnapshot(reader) => {
                match reader.send_chunk(socket).map_err(|_| refuse())? {
                    SnapshotProgress::Waiting => return Ok(false),
                    progress => progress == SnapshotProgress::Complete,
                }
            }
            Phase::Starting { .. } | Phase::Ended => return Ok(false),
        };
        if is_complete {
            send_packet(socket, ServerPacket::EndOfSession);
            *phase = Phase::Ended;
        }
        Ok(!is_complete)
    }

    /// Checks the login and the replica, and sends a heartbeat if one is due. Returns when the next one is.
    fn poll_heartbeat(&mut self, now: Time) -> Result<Time, ExitReason> {
        let cursor = match &self.subscription {
            None | Some((_, Phase::Ended)) => return Ok(Time::MAX),
            Some((_, Phase::Starting { .. })) => return Ok(now + HEARTBEAT_INTERVAL),
            // Only a client that knows the venue's extensions expects a heartbeat before the answer.
            Some((_, Phase::Locating(_))) if !self.has_requested_addresses => {
                return Ok(now + HEARTBEAT_INTERVAL);
            }
            Some((cursor, _)) => cursor,
        };
        if now >= self.next_heartbeat_time {
            self.next_heartbeat_time = now + HEARTBEAT_INTERVAL;
            if self.grant.as_ref().is_some_and(|grant| self.server.is_revoked(grant)) {
                return Err(close_connection(&self.socket, "the credentials were revoked"));
            }
            if cursor.channel.is_current() && !self.server.has_missed_records() {
                self.stale_since = None;
                // A heartbeat claims that nothing is missing.
                send_packet(&self.socket, ServerPacket::Heartbeat);
            } else if now >= *self.stale_since.get_or_insert(now) + STALE_TIMEOUT {
                return Err(close_connection(&self.socket, "this replica is not current"));
            }
        }
        Ok(self.next_heartbeat_time)
    }
}

impl Process for SoupConnection {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.socket.set_waker(context.get_waker());
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        if now >= self.next_heartbeat_time {
            self.server.receive_report();
            self.send_addresses();
        }
        let has_more_input = self.read_packets(context)?;
        let mut has_more = has_more_input;
        if self.backpressure.poll_capacity(&self.socket, now)
            && self.grant.as_ref().is_none_or(|grant| self.server.is_grant_confirmed(grant))
        {
            has_more |= self.send_messages()?;
        }
        let idle_deadline = self.idle_timer.poll_deadline(now, &self.socket, || has_more_input);
        let deadline = idle_deadline.unwrap_or(now).min(self.backpressure.get_deadline());
        if self.socket.is_closed() || now >= deadline {
            return Err(ExitReason::Normal);
        }
        let deadline = deadline.min(self.poll_heartbeat(now)?);
        // A timer in the past fires in the next turn, after the sockets were served.
        context.set_timer(if has_more { now } else { deadline });
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
