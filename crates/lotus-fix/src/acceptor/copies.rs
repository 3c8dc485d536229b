//! Detects a copy, under a new number, of a request of the same connection. A copy keeps the
//! original's type and ids, and has its `SendingTime` as `OrigSendingTime`.

use super::requests::get_message_type;
use foldhash::quality::FixedState;
use lotus_types::{RequestLabel, Timestamp, charge_reductions};
use smallvec::SmallVec;
use std::hash::BuildHasher;

/// With this many requests of one `SendingTime`, every copy with that time may be of one of them.
const MAX_IDENTITY_COUNT: usize = 1024;
const IDENTITIES_PER_REDUCTION: usize = 128;

/// Returns a hash of the ids and the type. A collision only makes a copy seem to be in doubt.
fn get_request_identity(label: &RequestLabel) -> u64 {
    let ids = [&label.client_order_id, &label.original_client_order_id];
    FixedState::default().hash_one((ids.map(|id| id.as_bytes()), get_message_type(label.kind)))
}

/// A superset of the requests that a connection has submitted.
#[derive(Debug, Default)]
pub(super) struct SubmittedRequests {
    latest_time: Timestamp,
    /// The requests whose `SendingTime` is `latest_time`.
    identities: SmallVec<[u64; 2]>,
}

impl SubmittedRequests {
    pub fn add_request(&mut self, label: &RequestLabel, sending_time: Timestamp) {
        if sending_time > self.latest_time {
            self.latest_time = sending_time;
            self.identities.clear();
        }
        if sending_time == self.latest_time && self.identities.len() < MAX_IDENTITY_COUNT {
            self.identities.push(get_request_identity(label));
        }
    }

    pub fn may_contain_request(&self, label: &RequestLabel, sending_time: Timestamp) -> bool {
        (sending_time == self.latest_time && self.identities.len() == MAX_IDENTITY_COUNT)
            || self.is_renumbered(label, sending_time)
    }

    /// Returns whether the next request repeats a submitted one, or was first sent before one.
    pub fn is_renumbered(&self, label: &RequestLabel, sending_time: Timestamp) -> bool {
        if sending_time != self.latest_time {
            return sending_time < self.latest_time;
        }
        charge_reductions(self.identities.len() / IDENTITIES_PER_REDUCTION);
        self.identities.contains(&get_request_identity(label))
    }
}
