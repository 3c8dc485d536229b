//! The requests that have no outcome yet.
//!
//! Entries are sorted by request id. A resolved entry stays as a tombstone until it reaches the
//! front or tombstones outnumber the rest, so every operation on one request is O(1) amortized
//! while ids are consecutive and O(log n) otherwise.

use lotus_types::{PartitionId, RequestId};
use std::collections::VecDeque;

/// Tombstones that are always tolerated, to keep compaction rare.
const TOMBSTONE_ALLOWANCE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Status {
    /// Sent on the current connection, with no response of any kind.
    Sent,
    /// Sent on the current connection and answered with `Pending`.
    Pending,
    /// Sent on an earlier connection. Only a replayed report or `ReplayComplete` resolves it.
    InDoubt,
    Resolved,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub request_id: RequestId,
    pub partition: PartitionId,
    pub status: Status,
    /// Whether a replay has skipped reports that could answer it.
    pub has_expired_reports: bool,
}

#[derive(Debug, Default)]
pub(super) struct OutstandingRequests {
    entries: VecDeque<Entry>,
    unresolved_count: usize,
    /// No entry before this index has the status `Sent`.
    sent_index: usize,
}

impl OutstandingRequests {
    pub fn get_count(&self) -> usize {
        self.unresolved_count
    }

    pub fn iterate(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.status != Status::Resolved)
    }

    pub fn get_oldest_entry(&self) -> Option<&Entry> {
        self.entries.front()
    }

    pub fn contains(&self, request_id: RequestId) -> bool {
        self.find_index(request_id)
            .is_some_and(|index| self.entries[index].status != Status::Resolved)
    }

    /// Adds a request whose id is above all earlier ones.
    pub fn push(&mut self, request_id: RequestId, partition: PartitionId) {
        self.entries.push_back(Entry {
            request_id,
            partition,
            status: Status::Sent,
            has_expired_reports: false,
        });
        self.unresolved_count += 1;
    }

    /// Gives the request the status `Pending` or `Resolved` and returns its partition, provided
    /// that it is unresolved and satisfies `is_match`.
    pub fn update(
        &mut self,
        request_id: RequestId,
        status: Status,
        is_match: impl FnOnce(&Entry) -> bool,
    ) -> Option<PartitionId> {
        let index = self.find_index(request_id)?;
        let entry = &mut self.entries[index];
        if entry.status == Status::Resolved || !is_match(entry) {
            return None;
        }
        entry.status = status;
        let partition = entry.partition;
        if status == Status::Resolved {
            self.unresolved_count -= 1;
            self.remove_tombstones();
        }
        Some(partition)
    }

    /// Returns the oldest request of the current connection that has had no response.
    pub fn find_oldest_sent(&mut self) -> Option<RequestId> {
        while self.entries.get(self.sent_index)?.status != Status::Sent {
            self.sent_index += 1;
        }
        Some(self.entries[self.sent_index].request_id)
    }

    /// Records that the current connection has ended.
    pub fn mark_in_doubt(&mut self) {
        self.entries.retain(|entry| entry.status != Status::Resolved);
        self.entries.iter_mut().for_each(|entry| entry.status = Status::InDoubt);
        self.sent_index = self.entries.len();
    }

    /// Records that a replay of `partition` has skipped reports.
    pub fn mark_expired(&mut self, partition: PartitionId) {
        for entry in self.entries.iter_mut().filter(|entry| entry.partition == partition) {
            entry.has_expired_reports |= entry.status == Status::InDoubt;
        }
    }

    /// Resolves the in-doubt requests of `partition`, passing each to `handle_entry`.
    pub fn resolve_in_doubt(
        &mut self,
        partition: PartitionId,
        mut handle_entry: impl FnMut(&Entry),
    ) {
        for entry in &mut self.entries {
            match entry.status {
                Status::Sent | Status::Pending => break,
                Status::InDoubt if entry.partition == partition => {
                    entry.status = Status::Resolved;
                    self.unresolved_count -= 1;
                    handle_entry(entry);
                }
                Status::InDoubt | Status::Resolved => {}
            }
        }
        self.remove_tombstones();
    }

    fn find_index(&self, request_id: RequestId) -> Option<usize> {
        let distance = self.entries.back()?.request_id.0.checked_sub(request_id.0)?;
        let index = (self.entries.len() as u64 - 1).saturating_sub(distance) as usize;
        if self.entries[index].request_id == request_id {
            return Some(index);
        }
        self.entries.binary_search_by_key(&request_id, |entry| entry.request_id).ok()
    }

    fn remove_tombstones(&mut self) {
        while self.entries.pop_front_if(|entry| entry.status == Status::Resolved).is_some() {
            self.sent_index = self.sent_index.saturating_sub(1);
        }
        if self.entries.len() > 2 * self.unresolved_count + TOMBSTONE_ALLOWANCE {
            self.entries.retain(|entry| entry.status != Status::Resolved);
            self.sent_index = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_memory_when_the_oldest_request_stays_pending() {
        let mut requests = OutstandingRequests::default();
        requests.push(RequestId(1), PartitionId(0));
        requests.update(RequestId(1), Status::Pending, |_| true).unwrap();
        for id in (2..10_000).map(RequestId) {
            requests.push(id, PartitionId(1));
            assert_eq!(requests.find_oldest_sent(), Some(id));
            assert_eq!(requests.update(id, Status::Resolved, |_| true), Some(PartitionId(1)));
            assert_eq!(requests.update(id, Status::Resolved, |_| true), None);
            assert!(requests.entries.len() <= TOMBSTONE_ALLOWANCE + 2);
        }
        assert_eq!(requests.find_oldest_sent(), None);
        assert_eq!(requests.update(RequestId(1), Status::Resolved, |_| true), Some(PartitionId(0)));
        assert!(requests.entries.is_empty());
    }
}
