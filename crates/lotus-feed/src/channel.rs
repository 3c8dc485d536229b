//! One subscription on the feed port.

use super::cursor::{Cursor, Wait};
use lotus_access::Connection;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_runtime::{ExitReason, Waker};

pub(super) struct Channel {
    pub cursor: Cursor,
    /// The number after the last one requested.
    pub end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
}

impl Channel {
    /// Sends the next messages. `serial` and `waker` belong to the subscriber's process.
    pub fn send_messages(
        &mut self,
        connection: &Connection,
        serial: u64,
        waker: &Waker,
    ) -> Result<Wait, ExitReason> {
        let wait = self.cursor.read_messages(self.end_number, |message| {
            self.has_sent = true;
            connection.socket.write_with(|output| message.encode(output)).is_ok()
        })?;
        match wait {
            Wait::Nothing | Wait::History => {}
            Wait::Wakeup => self.cursor.wake_on_change(serial, waker),
            Wait::Unavailable => {
                let partition = self.cursor.partition.id;
                let reason = match self.cursor.is_expired {
                    true => SubscribeRejectReason::Expired,
                    false => SubscribeRejectReason::Unavailable,
                };
                connection.send(&ServerMessage::SubscribeRejected { partition, reason });
                self.end_number = self.cursor.position;
            }
        }
        Ok(wait)
    }
}
