//! One subscription on the feed port.

use super::cursor::{Cursor, Wait};
use super::group_filter::GroupFilter;
use lotus_access::Connection;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// The number after the last one requested.
    pub end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
}

impl Subscription {
    /// Sends the next drop copies that `filter` selects, and `DropCopySkipped` for the others.
    fn send_group_copies(&mut self, connection: &Connection, filter: &GroupFilter) -> Wait {
        let (partition, mut number, mut count) = (self.cursor.channel.id, self.cursor.position, 0);
        let send_skip = |number, count| {
            if count > 0 {
                connection.send(&ServerMessage::DropCopySkipped { partition, number, count });
            }
        };
        let mut is_unknown = false;
        let wait = self.cursor.read_messages(self.end_number, |bytes| {
            match filter.selects_copy(bytes) {
                None => is_unknown = true,
                Some(false) => count += 1,
                Some(true) => {
                    send_skip(number, count);
                    (number, count) = (number + count + 1, 0);
                    return connection
                        .socket
                        .write_with(|output| output.extend_from_slice(bytes))
                        .is_ok();
                }
            }
            !is_unknown
        });
        send_skip(number, count);
        if is_unknown { Wait::Unavailable } else { wait }
    }

    /// Sends the next messages.
    pub fn send_messages(&mut self, connection: &Connection, filter: Option<&GroupFilter>) -> Wait {
        let wait = match filter {
            Some(filter) => self.send_group_copies(connection, filter),
            None => self.cursor.read_batches(self.end_number, u64::MAX, |bytes| {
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
