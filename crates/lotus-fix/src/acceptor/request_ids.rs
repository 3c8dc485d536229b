//! The request ids of a connection, which its two ends can compute independently.

use super::request_bounds::convert_to_microseconds;
use lotus_types::{RequestId, Timestamp};

/// Maps `MsgSeqNum` to increasing ids. None is below its request's `SendingTime` in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct RequestIds {
    offset: u64,
}

impl RequestIds {
    /// Starts at `epoch`, the id of the `Logon` with `logon_number`.
    pub fn new(logon_number: u32, epoch: u64) -> Self {
        Self { offset: epoch.saturating_sub(logon_number.into()) }
    }

    /// Raises the ids for the request `number`, which was first sent at `sending_time`.
    pub fn add_request(&mut self, number: u32, sending_time: Timestamp) {
        let offset = convert_to_microseconds(sending_time).saturating_sub(number.into());
        self.offset = self.offset.max(offset);
    }

    /// Returns the id of `number`, which must not precede the last added request.
    pub fn get_id(&self, number: u32) -> RequestId {
        RequestId(self.offset + u64::from(number))
    }
}
