//! Detects a copy of a request under a new number, which must not be refused because its original
//! may have had an effect. A copy keeps the original's type and ids, and has its `SendingTime` as
//! `OrigSendingTime`.

use super::in_doubt::{RequestIdentity, get_request_identity};
use super::request_bounds::convert_to_microseconds;
use lotus_types::{ReportKind, RequestId, RequestLabel, Timestamp, charge_reductions};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// With this many requests of one `SendingTime`, every copy with that time may be of one of them.
const MAX_IDENTITY_COUNT: usize = 1024;
const IDENTITIES_PER_REDUCTION: usize = 64;
/// Each of the [`RecentOrders`] adds up to 20 bytes to a checkpoint.
const MAX_RECENT_ORDER_COUNT: usize = 16;

/// A superset of the requests that a connection has submitted.
#[derive(Debug, Default)]
pub(super) struct SubmittedRequests {
    latest_time: Timestamp,
    /// The requests whose `SendingTime` is `latest_time`.
    identities: Vec<RequestIdentity>,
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

/// A lower bound on the `SendingTime` of every original request above `number`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct SendingTimeBound {
    pub number: u32,
    pub min_time: Timestamp,
}

impl SendingTimeBound {
    pub fn is_renumbered(&self, number: u32, original_time: Timestamp) -> bool {
        number > self.number && original_time < self.min_time
    }
}

/// The last orders and replaces that took effect, by [`hash_order_ids`] and request id. It covers
/// those that a [`SendingTimeBound`] does not, such as those of its own whole second.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct RecentOrders(VecDeque<(u64, RequestId)>);

/// Combines `ClOrdID` and `OrigClOrdID`, which a copy keeps. A collision only withholds a refusal.
fn hash_order_ids(label: &RequestLabel) -> u64 {
    let ([order_id, original_id], _) = get_request_identity(label);
    order_id.0 ^ original_id.0.rotate_left(31)
}

impl RecentOrders {
    pub fn add_report(&mut self, label: &RequestLabel, kind: &ReportKind) {
        let (ReportKind::Accepted { request_id, .. } | ReportKind::Replaced { request_id, .. }) =
            *kind
        else {
            return;
        };
        let entry = (hash_order_ids(label), request_id);
        if !self.0.contains(&entry) {
            if self.0.len() >= MAX_RECENT_ORDER_COUNT {
                self.0.pop_front();
            }
            self.0.push_back(entry);
        }
    }

    pub fn remove_sent_before(&mut self, time: Timestamp) {
        self.0.retain(|(_, request_id)| request_id.0 >= convert_to_microseconds(time));
    }

    /// Returns whether one has the ids of `label`, and may have been sent at `original_time`.
    pub fn may_contain_request(&self, label: &RequestLabel, original_time: Timestamp) -> bool {
        let label_hash = hash_order_ids(label);
        self.0.iter().any(|&(hash, request_id)| {
            hash == label_hash && request_id.0 >= convert_to_microseconds(original_time)
        })
    }
}
