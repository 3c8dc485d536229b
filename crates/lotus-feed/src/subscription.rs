//! One subscription on the feed port.

use super::cursor::{Cursor, Encoding, Wait};
use lotus_access::{BreakLog, Connection, Logout};
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_runtime::Time;
use lotus_types::{FirmId, SessionId};

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// The number after the last one requested.
    pub end_number: u64,
    /// The first number that was published after the subscription started.
    pub first_live_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
    /// Whether the client has version 2, with `GenerationStarted`, `HistoryLost` and broken trades.
    pub knows_generations: bool,
}

impl Subscription {
    /// Sends the next messages to a subscriber that is logged in as `session` of `firm`.
    pub fn send_messages(
        &mut self,
        connection: &Connection,
        session: SessionId,
        firm: FirmId,
        break_log: &BreakLog,
        now: Time,
    ) -> Result<Wait, Logout> {
        let mut broken_trade = None;
        let was_replaying = self.cursor.position < self.first_live_number;
        let wait = self.cursor.read_messages(self.end_number, |message| {
            if broken_trade.is_some() {
                return false;
            }
            self.has_sent = true;
            let append = |output: &mut Vec<u8>| match self.knows_generations {
                true => output.extend_from_slice(message),
                false => broken_trade = ServerMessage::append_as_version_1(message, output),
            };
            connection.socket.write_with(append).is_ok()
        });
        if let Some(trade) = broken_trade {
            let is_drop_copy = self.cursor.encoding != Encoding::Native;
            if is_drop_copy {
                break_log.log_unreported_break(connection, trade, firm, None);
            }
            let is_live = self.cursor.position > self.first_live_number;
            break_log.record_placeholder(
                connection,
                trade,
                (session, is_drop_copy),
                is_live,
                now,
            )?;
            break_log.check_notice(connection, now)?;
        }
        if was_replaying && self.cursor.position >= self.first_live_number.min(self.end_number) {
            connection.expire_break_notice();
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
                self.end_number =
                    self.end_number.saturating_add(fork.generation - fork.last_number);
                return Ok(Wait::Nothing);
            }
        };
        connection.expire_break_notice();
        connection.send(&ServerMessage::SubscribeRejected { partition, reason });
        self.end_number = self.cursor.position;
        Ok(wait)
    }
}
