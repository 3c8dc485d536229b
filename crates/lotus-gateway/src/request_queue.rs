//! A connection's requests in one partition that have no outcome yet.

use super::route::Stream;
use super::window::Permit;
use lotus_runtime::Time;
use lotus_types::{Action, OrderingClass, ProtectionAction, Request, RequestId, charge_reductions};
use std::collections::VecDeque;

/// An answered request further than this from both ends of its queue is removed with a batch of others.
const MAX_SHIFT_COUNT: usize = 32;
/// Examining this many requests in flight costs one reduction.
pub(super) const REQUESTS_PER_REDUCTION: usize = 8;

/// Returns whether `action` only removes orders, so that it must not wait for a replay.
pub(super) fn removes_orders(action: &Action) -> bool {
    matches!(action, Action::Cancel { .. }) || find_exemption_index(action).is_some()
}

/// Returns the index of a mass cancel or a kill switch engagement in the key of `Member::exempt_ids`.
pub(super) fn find_exemption_index(action: &Action) -> Option<usize> {
    use OrderingClass::*;
    match action.get_ordering_class() {
        MassCancel => Some(0),
        Engagement => {
            let is_own = matches!(action, Action::Protection(ProtectionAction::KillSwitch { .. }));
            Some(if is_own { 1 } else { 2 })
        }
        Order | Cancel | Release | LimitChange | Status => None,
    }
}

/// Includes the release of a kill switch, which must not follow a later engagement.
pub(super) fn must_precede_cancels(action: &Action) -> bool {
    !removes_orders(action) && !action.is_status_request()
}

/// What keeps earlier ids out of a cancel for a while.
#[derive(Clone, Copy)]
pub(super) enum ChainLimit {
    /// Its session cannot pay for all of them.
    Rate,
    /// They depend on reports from before a FIX `Logon`.
    Replay,
}

/// A request that has no outcome yet.
pub(super) struct InFlight {
    pub request: Request,
    pub arrival_time: Time,
    pub deadline: Time,
    /// The stream that carried it and when, or `None` while the gateway holds it. Once that stream
    /// has ended, the request is in doubt.
    pub sent: Option<(u64, Time)>,
    pub is_pending_sent: bool,
    /// Whether it is held, and a later cancel that is about to be sent may select it.
    pub is_overtaken: bool,
    /// Whether its report has arrived, but waits for earlier ones or for the client to read.
    pub is_journaled: bool,
    /// Why a retry of this cancel may carry more earlier ids of its order.
    pub chain_limit: Option<ChainLimit>,
    /// `None` once it has its outcome.
    pub permit: Option<Permit>,
}

#[derive(Default)]
pub(super) struct RequestQueue {
    /// In order of request id.
    pub in_flight: VecDeque<InFlight>,
    /// The entries of `in_flight` that have their outcome. The first entry is never one of them.
    pub answered_count: u8,
    /// The nonce of the stream on which all of `in_flight` was sent, if there is one.
    pub settled_nonce: Option<u64>,
    /// Whether a cancel may be among the requests that were never sent.
    pub has_held_cancel: bool,
    /// No request below this id is waiting to be sent for the first time.
    pub first_held_id: RequestId,
    /// The nonce of the last stream for which the void cancels were determined during a gap.
    pub void_check_nonce: u64,
    /// This connection's last journaled order or replace. No earlier one may be sent after it.
    pub highest_request_id: RequestId,
    /// The highest cancel that may be journaled. No earlier order or replace may be sent again: if
    /// its refusal was lost, it would follow a cancel that named it.
    pub highest_cancel_id: RequestId,
    /// The last journaled release of the kill switch, which no earlier engagement may follow.
    pub highest_release_id: RequestId,
}

impl RequestQueue {
    /// Returns the index of a sent request. It is 0 unless the leader has reordered requests.
    #[inline(always)]
    pub fn find_sent_request(&self, request_id: RequestId) -> Option<usize> {
        let in_flight = &self.in_flight;
        let oldest = in_flight.front()?;
        if oldest.request.request_id == request_id {
            return oldest.sent.map(|_| 0);
        }
        let index = in_flight.binary_search_by_key(&request_id, |entry| entry.request.request_id);
        index
            .ok()
            .filter(|&index| in_flight[index].sent.is_some() && in_flight[index].permit.is_some())
    }

    /// Ends the request at `index`, and returns its permit and its `sent`.
    #[inline(always)]
    pub fn remove_request(&mut self, index: usize) -> Option<(Permit, (u64, Time))> {
        match (index, self.answered_count) {
            (0, 0) => self.in_flight.pop_front().and_then(|entry| entry.permit.zip(entry.sent)),
            _ => self.remove_out_of_order(index),
        }
    }

    /// Returns the id below which every request has had its outcome.
    pub fn get_oldest_request_id(&self) -> RequestId {
        self.in_flight.front().map_or(RequestId(u64::MAX), |entry| entry.request.request_id)
    }

    #[inline(never)]
    fn remove_out_of_order(&mut self, index: usize) -> Option<(Permit, (u64, Time))> {
        let removed = self.in_flight[index].permit.take().zip(self.in_flight[index].sent);
        if index.min(self.in_flight.len() - index) <= MAX_SHIFT_COUNT {
            self.in_flight.remove(index);
        } else {
            self.answered_count += 1;
        }
        while self.in_flight.pop_front_if(|entry| entry.permit.is_none()).is_some() {
            self.answered_count -= 1;
        }
        if self.answered_count == u8::MAX {
            self.remove_answered_requests();
        }
        removed
    }

    /// Holds the cancels that earlier streams carried without effect, unless a later order has had
    /// one. Every report before the fence of `stream` must have arrived, even if it is undelivered.
    pub fn hold_void_cancels(&mut self, stream: Stream) {
        self.remove_answered_requests();
        charge_reductions(self.in_flight.len() / (4 * REQUESTS_PER_REDUCTION));
        for entry in self.in_flight.iter_mut().rev() {
            let Request { request_id, action, .. } = entry.request;
            if request_id < self.highest_request_id
                || (entry.is_journaled && must_precede_cancels(&action))
            {
                break;
            } else if entry.is_in_doubt(stream) && !entry.is_journaled && removes_orders(&action) {
                (entry.sent, self.has_held_cancel) = (None, true);
                self.first_held_id = self.first_held_id.min(request_id);
            }
        }
    }

    /// Returns whether a cancel that an earlier stream has carried has had no report.
    pub fn has_cancel_in_doubt(&self, stream: Stream) -> bool {
        charge_reductions(self.in_flight.len() / (4 * REQUESTS_PER_REDUCTION));
        self.in_flight.iter().any(|entry| {
            entry.is_in_doubt(stream)
                && entry.permit.is_some()
                && !entry.is_journaled
                && removes_orders(&entry.request.action)
        })
    }

    pub fn remove_answered_requests(&mut self) {
        if std::mem::take(&mut self.answered_count) > 0 {
            charge_reductions(self.in_flight.len() / (4 * REQUESTS_PER_REDUCTION));
            self.in_flight.retain(|entry| entry.permit.is_some());
        }
    }
}

impl InFlight {
    /// Returns whether a stream other than `stream` has carried it.
    pub fn is_in_doubt(&self, stream: Stream) -> bool {
        self.sent.is_some_and(|(nonce, _)| nonce != stream.nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::window::{FirmWindows, PartitionCredits};
    use lotus_types::PartitionId;

    #[test]
    fn removes_answered_requests_from_the_middle_in_batches_and_from_the_front_at_once() {
        let credits = PartitionCredits::create_all(&Default::default(), 1);
        let (windows, mut queue) = (
            FirmWindows::new(Default::default(), &credits, 4096, &Default::default()),
            RequestQueue::default(),
        );
        let action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
        queue.in_flight.extend((0..1000).map(|id| InFlight {
            request: Request { request_id: RequestId(id), symbol: "A".parse().unwrap(), action },
            arrival_time: Time::ZERO,
            deadline: Time::MAX,
            sent: Some((id, Time::ZERO)),
            is_pending_sent: false,
            is_overtaken: false,
            is_journaled: false,
            chain_limit: None,
            permit: windows.try_acquire(PartitionId(0), &action, Time::ZERO),
        }));

        let actual = [100..400, 0..100, 400..1000].map(|ids| {
            for id in ids {
                let index =
                    queue.in_flight.partition_point(|entry| entry.request.request_id.0 < id);
                assert_eq!(queue.remove_out_of_order(index).unwrap().1, (id, Time::ZERO));
            }
            (queue.in_flight.len(), queue.answered_count)
        });

        assert_eq!(actual, [(745, 45), (600, 0), (0, 0)]);
    }
}
