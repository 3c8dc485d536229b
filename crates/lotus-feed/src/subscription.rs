//! One subscription on the feed port.

use super::cursor::{Cursor, Wait};
use lotus_access::Connection;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_types::RiskGroupId;

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// The number after the last one requested.
    pub end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
}

impl Subscription {
    /// Sends the next drop copies of `risk_group`, and `DropCopySkipped` for the others.
    fn send_group_copies(&mut self, connection: &Connection, risk_group: RiskGroupId) -> Wait {
        let (partition, mut number, mut count) = (self.cursor.channel.id, self.cursor.position, 0);
        let send_skip = |number, count| {
            if count > 0 {
                connection.send(&ServerMessage::DropCopySkipped { partition, number, count });
            }
        };
        let channel = self.cursor.channel.clone();
        let wait = self.cursor.read_messages(self.end_number, |bytes| {
            let Ok(Some((ServerMessage::DropCopy { session, .. }, _))) =
                ServerMessage::decode(bytes)
            else {
                unreachable!("each message of a drop copy starts with DropCopy");
            };
            if channel.permissions.borrow().get_permissions(session).risk_group != risk_group {
                count += 1;
                return true;
            }
            send_skip(number, count);
            (number, count) = (number + count + 1, 0);
            connection.socket.write_with(|output| output.extend_from_slice(bytes)).is_ok()
        });
        send_skip(number, count);
        wait
    }

    /// Sends the next messages. A drop copy has only those of `risk_group`, if that is a group.
    pub fn send_messages(&mut self, connection: &Connection, risk_group: RiskGroupId) -> Wait {
        let wait = match risk_group == RiskGroupId::NONE {
            false => self.send_group_copies(connection, risk_group),
            true => self.cursor.read_batches(self.end_number, u64::MAX, |bytes| {
                self.has_sent = true;
                connection.socket.write_with(|output| output.extend_from_slice(bytes)).is_ok()
            }),
        };
        let partition = self.cursor.channel.id;
        let reason = match wait {
            // The replica has left this node. `NotHosted` only ever answers a request.
            Wait::Wakeup if self.cursor.channel.report.get().is_none() => {
                SubscribeRejectReason::Unavailable
            }
            Wait::Nothing | Wait::Wakeup | Wait::History => return wait,
            Wait::Expired => SubscribeRejectReason::Expired,
            Wait::Unavailable => SubscribeRejectReason::Unavailable,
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
