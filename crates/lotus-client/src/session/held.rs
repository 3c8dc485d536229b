//! Requests that wait while their session changes gateways. None of them has been sent.

use super::SessionEvent;
use lotus_types::{PartitionId, RefuseReason, Request, RequestId};
use std::time::Duration;

/// The `retry_after` of a request that the library refuses.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct HeldRequest {
    pub request: Request,
    /// Empty unless it is a mass quote.
    pub entries: Vec<lotus_types::QuoteEntry>,
    pub partition: PartitionId,
    /// When it is refused, on the caller's clock.
    pub deadline: u64,
    /// The end of its lifetime on the same clock, if it has one.
    pub expiry: Option<u64>,
}

impl HeldRequest {
    pub fn create_refusal(&self) -> SessionEvent {
        SessionEvent::Refused {
            partition: self.partition,
            request_id: self.request.request_id,
            reason: RefuseReason::Unavailable,
            retry_after: RETRY_INTERVAL,
        }
    }
}

/// In the order of the request ids.
#[derive(Debug, Default)]
pub(super) struct HeldRequests {
    requests: Vec<HeldRequest>,
    deadline: Option<u64>,
}

impl HeldRequests {
    pub fn get_count(&self) -> usize {
        self.requests.len()
    }

    pub fn get_first_id(&self) -> Option<RequestId> {
        self.requests.first().map(|held| held.request.request_id)
    }

    pub fn get_deadline(&self) -> Option<u64> {
        self.deadline
    }

    pub fn push(&mut self, held: HeldRequest) {
        self.deadline = Some(self.deadline.map_or(held.deadline, |time| time.min(held.deadline)));
        self.requests.push(held);
    }

    pub fn take_all(&mut self) -> Vec<HeldRequest> {
        std::mem::take(self).requests
    }

    /// Refuses the requests whose deadline is at or before `time`.
    pub fn refuse_expired(&mut self, time: u64, events: &mut Vec<SessionEvent>) {
        if self.deadline.is_none_or(|deadline| time < deadline) {
            return;
        }
        let expired = self.requests.extract_if(.., |held| held.deadline <= time);
        events.extend(expired.map(|held| held.create_refusal()));
        self.deadline = self.requests.iter().map(|held| held.deadline).min();
    }
}
