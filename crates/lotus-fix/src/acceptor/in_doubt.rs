//! Requests that were first sent before this connection's `Logon`.
//!
//! They are never executed. Once a partition has attached this connection, no earlier one can add
//! to its log, and its replay starts before the first report that such a request can have. So the
//! request either has a report in that replay, or has had no effect and never will.

use lotus_types::{OrderId, PartitionId, RequestLabel};
use std::collections::BTreeSet;
use std::ops::Range;

/// Above this, the connection's input is left unread.
const MAX_WAITING_COUNT: usize = 8192;
/// Only a member that ignores `TestRequest` gets this far ahead of its confirmed position.
const MAX_JOURNALED_COUNT: usize = 1 << 18;
/// The waiting requests that one activation answers.
const BATCH_LENGTH: usize = 128;

/// Includes the id, because message numbers repeat after a reset.
pub(super) type RequestKey = (u32, OrderId);

pub(super) fn get_request_key(label: &RequestLabel) -> RequestKey {
    (label.message_number, OrderId::from_client_order_id(&label.client_order_id))
}

#[derive(Debug, Default)]
pub(super) struct InDoubt {
    /// From the confirmed position to the `Logon`.
    pub numbers: Range<u32>,
    journaled: BTreeSet<RequestKey>,
    /// Whether `journaled` is incomplete.
    pub is_incomplete: bool,
    /// Resent requests, in order, each with the partition that it waits for, or `None` for all.
    waiting: Vec<(Option<PartitionId>, RequestLabel)>,
    /// When to continue, if more of them may be resolvable than one batch.
    pub resume_time: Option<u64>,
}

impl InDoubt {
    pub fn new(numbers: Range<u32>) -> Self {
        Self { numbers, ..Self::default() }
    }

    pub fn record_outcome(&mut self, label: &RequestLabel) {
        if self.numbers.contains(&label.message_number) {
            self.is_incomplete |= self.journaled.len() == MAX_JOURNALED_COUNT;
            if !self.is_incomplete {
                self.journaled.insert(get_request_key(label));
            }
        }
    }

    pub fn has_outcome(&self, label: &RequestLabel) -> bool {
        self.journaled.contains(&get_request_key(label))
    }

    pub fn add_waiting(&mut self, partition: Option<PartitionId>, label: RequestLabel) {
        self.waiting.push((partition, label));
    }

    /// It takes one batch, and sets `resume_time`.
    pub fn take_waiting(
        &mut self,
        now: u64,
        is_replayed: impl Fn(Option<PartitionId>) -> bool,
    ) -> Vec<RequestLabel> {
        let resolved = self.waiting.extract_if(.., |&mut (partition, _)| is_replayed(partition));
        let labels = Vec::from_iter(resolved.take(BATCH_LENGTH).map(|(_, label)| label));
        self.resume_time = (labels.len() == BATCH_LENGTH).then_some(now + 1);
        labels
    }

    pub fn get_oldest_number(&self) -> Option<u32> {
        self.waiting.first().map(|(_, label)| label.message_number)
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }
}
