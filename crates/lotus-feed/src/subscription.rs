//! One subscription on the feed port.

use super::cursor::{Cursor, Wait};
use super::group_cursor::GroupCursor;
use lotus_access::Connection;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_types::RiskGroupId;

pub(super) struct Subscription {
    pub cursor: Cursor,
    /// Only the drop copy of a risk group has it.
    group: Option<GroupCursor>,
    /// The number after the last one requested.
    end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
}

impl Subscription {
    /// A drop copy has only the reports of `risk_group`, if that is a group.
    pub fn new(mut cursor: Cursor, risk_group: RiskGroupId, numbers: std::ops::Range<u64>) -> Self {
        cursor.position = numbers.start;
        let group = (risk_group != RiskGroupId::NONE)
            .then(|| GroupCursor::new(&mut cursor, risk_group, numbers.start));
        Self { cursor, group, end_number: numbers.end, has_sent: false }
    }

    pub fn get_next_number(&self) -> u64 {
        self.group.as_ref().map_or(self.cursor.position, |group| group.next_number)
    }

    pub fn is_complete(&self) -> bool {
        self.get_next_number() >= self.end_number
    }

    pub fn send_messages(&mut self, connection: &Connection) -> Wait {
        let write = |bytes: &[u8]| {
            self.has_sent = true;
            connection.socket.write_with(|output| output.extend_from_slice(bytes)).is_ok()
        };
        let wait = match &mut self.group {
            Some(group) => group.read_copies(&mut self.cursor, self.end_number, write),
            None => self.cursor.read_batches(self.end_number, u64::MAX, write),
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
            Wait::Forked(fork) if self.get_next_number() - 1 > fork.last_number => {
                SubscribeRejectReason::HistoryLost
            }
            Wait::Forked(fork) => {
                connection.send(&ServerMessage::GenerationStarted { partition, fork });
                self.cursor.position = fork.generation + 1;
                self.group.iter_mut().for_each(|group| group.enter_generation(fork.generation));
                self.end_number =
                    self.end_number.saturating_add(fork.generation - fork.last_number);
                return Wait::Nothing;
            }
        };
        connection.send(&ServerMessage::SubscribeRejected { partition, reason });
        self.end_number = 0;
        wait
    }
}
