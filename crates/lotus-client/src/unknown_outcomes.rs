//! The requests whose outcome can no longer be learned, until the application acknowledges them.
//!
//! An application can ignore any event except a stop, and would then wait for an outcome forever. So
//! a session continues only if the application shows that it has seen the anomaly.

use crate::machine::MILLISECOND;
use crate::{DisconnectReason, SessionAnomaly, SessionEvent};
use lotus_types::{PartitionId, RequestId};
use std::collections::BTreeMap;

const ACKNOWLEDGEMENT_TIMEOUT_NS: u64 = 1000 * MILLISECOND;

#[derive(Debug, Default)]
pub(crate) struct UnknownOutcomes {
    partitions: BTreeMap<RequestId, PartitionId>,
    /// When the session stops, unless every request is acknowledged by then.
    deadline: Option<u64>,
}

impl UnknownOutcomes {
    /// Records a request, and returns the event that names it.
    pub fn add_request(
        &mut self,
        now: u64,
        partition: PartitionId,
        request_id: RequestId,
    ) -> SessionEvent {
        self.partitions.insert(request_id, partition);
        self.deadline.get_or_insert(now + ACKNOWLEDGEMENT_TIMEOUT_NS);
        SessionEvent::Anomaly(SessionAnomaly::UnknownOutcome { partition, request_id })
    }

    pub fn acknowledge_request(&mut self, request_id: RequestId) {
        self.partitions.remove(&request_id);
        self.deadline.take_if(|_| self.partitions.is_empty());
    }

    #[inline]
    pub fn get_count(&self) -> usize {
        self.partitions.len()
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<u64> {
        self.deadline
    }

    /// Returns the reason to stop, if an acknowledgement is overdue at `now`.
    pub fn check_deadline(&self, now: u64) -> Result<(), DisconnectReason> {
        let overdue = self.deadline.filter(|&deadline| now >= deadline);
        let partition = overdue.and_then(|_| self.partitions.values().next());
        partition.map_or(Ok(()), |&partition| Err(DisconnectReason::Expired(partition)))
    }
}
