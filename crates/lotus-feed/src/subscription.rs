//! One subscription on the feed port.

use super::cursor::{Cursor, Wait};
use lotus_access::Connection;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_types::FirmId;

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// The number after the last one requested.
    pub end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
    /// Whether the client has version 2, with `GenerationStarted`, `HistoryLost` and broken trades.
    pub knows_generations: bool,
}

impl Subscription {
    /// Sends the next messages to a subscriber of `firm`.
    pub fn send_messages(&mut self, connection: &Connection, firm: FirmId) -> Wait {
        let wait = self.cursor.read_messages(self.end_number, |message| {
            self.has_sent = true;
            let append = |output: &mut Vec<u8>| match self.knows_generations {
                true => output.extend_from_slice(message),
                false => {
                    for report in ServerMessage::append_as_version_1(message, output) {
                        connection.log_unreported_break(firm, None, &report);
                    }
                }
            };
            connection.socket.write_with(append).is_ok()
        });
        let partition = self.cursor.channel.id;
        let reason = match wait {
            Wait::Nothing | Wait::Wakeup | Wait::History => return wait,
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
                return Wait::Nothing;
            }
        };
        connection.send(&ServerMessage::SubscribeRejected { partition, reason });
        self.end_number = self.cursor.position;
        wait
    }
}
