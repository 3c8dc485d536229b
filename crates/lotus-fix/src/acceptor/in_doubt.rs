//! Requests that were first sent before this connection's `Logon`.
//!
//! They are never executed. Once a partition has attached this connection, no earlier one can add
//! to its log, and its replay starts before the first report that such a request can have. So the
//! request either has a report in that replay, or has had no effect and never will.

use super::requests::get_message_type;
use crate::SECOND;
use lotus_types::{OrderId, PartitionId, Request, RequestLabel, Symbol};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// At this count, the connection's input is left unread for up to `MAX_BLOCKED_TIME`. After that,
/// further requests cannot wait, so that one stopped partition does not block the others.
const MAX_WAITING_COUNT: usize = 8192;
/// Shorter than the silence after which any session gets a `TestRequest`.
const MAX_BLOCKED_TIME: u64 = SECOND;
/// Only a member that ignores `TestRequest` gets this far ahead of its confirmed position.
const MAX_JOURNALED_COUNT: usize = 1 << 18;
/// The waiting requests that one activation answers.
const BATCH_LENGTH: usize = 128;

/// Includes the type and the ids, because message numbers repeat after a reset.
pub(super) type RequestKey = (u32, &'static str, [OrderId; 2]);

pub(super) fn get_request_key(label: &RequestLabel) -> RequestKey {
    let ids = [&label.client_order_id, &label.original_client_order_id];
    (
        label.message_number,
        get_message_type(label.kind),
        ids.map(|id| OrderId::from_client_order_id(id)),
    )
}

#[derive(Debug)]
pub(super) struct ResentRequest {
    pub label: RequestLabel,
    /// Whether its report may be from before the start of the replay.
    pub may_precede_replay: bool,
    /// `None`, like `partition`, for a request in all instruments.
    pub symbol: Option<Symbol>,
    pub partition: Option<PartitionId>,
    /// What [`Effect::RecordResend`](super::Effect::RecordResend) has recorded.
    pub recorded: Option<Request>,
}

#[derive(Debug, Default)]
pub(super) struct InDoubt {
    /// From the confirmed position to the `Logon`.
    pub numbers: Range<u32>,
    /// Whether each request with a report has succeeded.
    journaled: BTreeMap<RequestKey, bool>,
    /// The partitions whose replay has omitted reports.
    pub incomplete_partitions: BTreeSet<PartitionId>,
    /// When input is read again, while `waiting` is full.
    overflow_time: Option<u64>,
    /// The resent requests that wait for a replay, in order.
    waiting: Vec<ResentRequest>,
    /// When to continue, if more of them may be resolvable than one batch.
    pub resume_time: Option<u64>,
}

impl InDoubt {
    pub fn new(numbers: Range<u32>) -> Self {
        Self { numbers, ..Self::default() }
    }

    pub fn record_outcome(&mut self, label: &RequestLabel, has_succeeded: bool) {
        if self.numbers.contains(&label.message_number)
            && self.journaled.len() < MAX_JOURNALED_COUNT
        {
            self.journaled.insert(get_request_key(label), has_succeeded);
        }
    }

    /// Returns whether an outcome in `partition`, or in any partition, may be unrecorded.
    pub fn is_incomplete(&self, partition: Option<PartitionId>) -> bool {
        self.journaled.len() == MAX_JOURNALED_COUNT
            || match partition {
                Some(partition) => self.incomplete_partitions.contains(&partition),
                None => !self.incomplete_partitions.is_empty(),
            }
    }

    /// Returns whether the request has succeeded, if it has a report.
    pub fn find_outcome(&self, label: &RequestLabel) -> Option<bool> {
        self.journaled.get(&get_request_key(label)).copied()
    }

    pub fn add_waiting(&mut self, request: ResentRequest, now: u64) {
        self.waiting.push(request);
        self.overflow_time = self.is_full().then_some(now + MAX_BLOCKED_TIME);
    }

    /// Returns when input may be read again, unless it may be now.
    pub fn get_overflow_time(&self) -> Option<u64> {
        self.overflow_time.filter(|_| self.is_full())
    }

    pub fn check_overflow(&mut self, now: u64) {
        self.overflow_time.take_if(|time| *time <= now);
    }

    /// It takes one batch, and sets `resume_time`.
    pub fn take_waiting(
        &mut self,
        now: u64,
        is_replayed: impl Fn(Option<PartitionId>) -> bool,
    ) -> Vec<ResentRequest> {
        let resolved = self.waiting.extract_if(.., |request| is_replayed(request.partition));
        let requests = Vec::from_iter(resolved.take(BATCH_LENGTH));
        self.resume_time = (requests.len() == BATCH_LENGTH).then_some(now + 1);
        requests
    }

    pub fn get_oldest_number(&self) -> Option<u32> {
        self.waiting.first().map(|request| request.label.message_number)
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }
}
