//! One subscription on the feed port.

use super::cursor::{Cursor, Encoding, Wait};
use lotus_access::{BreakLog, Connection, Logout, Placeholder};
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_runtime::Time;
use lotus_types::{FirmId, SessionId};

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// The first number requested.
    pub start_number: u64,
    /// The number after the last one requested.
    pub end_number: u64,
    /// The first number that was published after the subscription started.
    pub first_live_number: u64,
    /// The number after the last one sent. The cursor passes it while it collects broken trades.
    pub next_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
    /// Whether the client has version 2, with `GenerationStarted`, `HistoryLost` and broken trades.
    pub knows_generations: bool,
}

impl Subscription {
    /// Returns whether the cursor has yet to read requested messages that precede the subscription.
    pub fn is_replaying(&self) -> bool {
        self.cursor.position < self.first_live_number.min(self.end_number)
    }

    /// Sends the next messages to a subscriber that is logged in as `session` of `firm`.
    pub fn send_messages(
        &mut self,
        connection: &Connection,
        session: SessionId,
        firm: FirmId,
        break_log: &BreakLog,
        now: Time,
    ) -> Result<Wait, Logout> {
        let (mut broken_trade, mut frames) = (None, Vec::new());
        let was_replaying = self.next_number < self.first_live_number;
        let is_collecting = was_replaying && connection.has_break_notice();
        if is_collecting && self.cursor.position >= self.end_number {
            return Ok(Wait::Wakeup);
        }
        let wait = self.cursor.read_messages(self.end_number, |message| {
            if broken_trade.is_some() {
                return false;
            }
            self.has_sent |= !is_collecting;
            if !self.knows_generations {
                broken_trade = ServerMessage::append_as_version_1(message, &mut frames);
                return true;
            }
            connection.socket.write_with(|output| output.extend_from_slice(message)).is_ok()
        });
        if is_collecting {
            frames.clear();
        }
        if let Some(trade) = broken_trade {
            let is_drop_copy = self.cursor.encoding != Encoding::Native;
            if is_drop_copy {
                break_log.log_unreported_break(connection, trade, firm, None);
            }
            let is_live = self.cursor.position > self.first_live_number;
            let (number, start_number) = (self.cursor.position - 1, self.start_number);
            break_log.record_placeholder(
                connection,
                Placeholder { trade, number, start_number },
                frames,
                (session, is_drop_copy),
                is_live,
                now,
            )?;
            break_log.check_notice(connection, now)?;
        } else {
            connection.send_frames(&frames);
        }
        if !(was_replaying && connection.has_break_notice()) {
            self.next_number = self.cursor.position;
        }
        let partition = self.cursor.channel.id;
        let reason = match wait {
            // The replica has left this node. `NotHosted` only ever answers a request.
            Wait::Wakeup if self.cursor.channel.report.get().is_none() => {
                SubscribeRejectReason::Unavailable
            }
            Wait::Nothing | Wait::Wakeup | Wait::History => return Ok(wait),
            Wait::Expired => SubscribeRejectReason::Expired,
            Wait::Unavailable => SubscribeRejectReason::Unavailable,
            Wait::Forked(_) if !self.knows_generations => SubscribeRejectReason::Expired,
            Wait::Forked(fork) if self.cursor.position - 1 > fork.last_number => {
                SubscribeRejectReason::HistoryLost
            }
            Wait::Forked(fork) => {
                connection.send(&ServerMessage::GenerationStarted { partition, fork });
                self.cursor.position = fork.generation + 1;
                self.next_number = self.cursor.position;
                self.end_number =
                    self.end_number.saturating_add(fork.generation - fork.last_number);
                return Ok(Wait::Nothing);
            }
        };
        connection.expire_break_notice();
        break_log.check_notice(connection, now)?;
        connection.send(&ServerMessage::SubscribeRejected { partition, reason });
        self.end_number = self.cursor.position;
        Ok(wait)
    }
}
