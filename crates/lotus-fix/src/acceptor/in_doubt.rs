//! Copies of requests that are not executed, and what the replay shows about their originals.
//!
//! Once a partition has attached this connection, no earlier one can add to its log. Unless the
//! checkpoint's `omitted_requests` cover a request from before the `Logon`, it then either has a
//! report in the replay, or has had no effect and never will.

use super::requests::get_message_type;
use crate::SECOND;
use lotus_types::{
    CancelReason, Liquidity, OrderId, PartitionId, Quantity, Report, ReportKind, Request,
    RequestKind, RequestLabel, Sequence, Symbol, Timestamp,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
pub(super) type RequestKey = (u32, RequestIdentity);
/// The ids and the type of a request.
pub(super) type RequestIdentity = ([OrderId; 2], &'static str);

pub(super) fn get_request_key(label: &RequestLabel) -> RequestKey {
    (label.message_number, get_request_identity(label))
}

fn get_request_identity(label: &RequestLabel) -> RequestIdentity {
    let ids = [&label.client_order_id, &label.original_client_order_id];
    (ids.map(|id| OrderId::from_client_order_id(id)), get_message_type(label.kind))
}

#[derive(Debug)]
pub(super) struct ResentRequest {
    pub label: RequestLabel,
    /// The `SendingTime` of its original.
    pub original_time: Timestamp,
    /// Whether its original may have a report that is not in the replay.
    pub may_be_omitted: bool,
    /// Whether its original may be a request of this connection that has no outcome yet.
    pub may_be_in_flight: bool,
    /// The frame that replaces a refusal, because the request has an unsupported field.
    pub rejection: Option<Box<[u8]>>,
    /// `None` for a request in all instruments.
    pub partition: Option<PartitionId>,
    /// What [`Effect::RecordResend`](super::Effect::RecordResend) has recorded.
    pub recorded: Option<Request>,
}

/// A replayed report that takes an id from an order, or gives it to one.
#[derive(Debug)]
struct IdChange {
    is_loss: bool,
    /// The message number of the request that has caused it.
    message_number: Option<u32>,
    /// The highest of `InDoubt::numbers` whose request has this report or an earlier one.
    highest_number: u32,
}

/// What a partition's replay has shown so far.
#[derive(Debug, Default)]
struct ReplayProgress {
    /// The highest of `InDoubt::numbers` whose request has had a report.
    highest_number: u32,
    /// The message number of the last request with a report, if it came through FIX.
    last_number: Option<u32>,
    /// The report number of each FIX request, by message number.
    report_numbers: BTreeMap<u32, u64>,
    /// The last trade that has filled a resting order, and that order.
    last_fill: Option<(Sequence, OrderId)>,
}

#[derive(Debug, Default)]
pub(super) struct InDoubt {
    /// From the confirmed position to the `Logon`.
    pub numbers: Range<u32>,
    /// Whether each request with a report has succeeded, and the number of that report, or
    /// 0 for a summary.
    journaled: BTreeMap<RequestKey, (bool, u64)>,
    replayed_requests: BTreeSet<RequestIdentity>,
    /// By order id and report number.
    id_changes: BTreeMap<(Symbol, OrderId, u64), IdChange>,
    progress: BTreeMap<PartitionId, ReplayProgress>,
    /// When input is read again, while `waiting` is full.
    overflow_time: Option<u64>,
    /// The resent requests that wait for a replay, in order.
    waiting: Vec<ResentRequest>,
    /// Those that first wait for the outcomes of the earlier requests, in order.
    blocked: VecDeque<ResentRequest>,
    /// When to continue, if more of them may be resolvable than one batch.
    pub resume_time: Option<u64>,
}

impl InDoubt {
    pub fn new(numbers: Range<u32>) -> Self {
        Self { numbers, ..Self::default() }
    }

    pub fn record_outcome(
        &mut self,
        label: &RequestLabel,
        has_succeeded: bool,
        report_number: u64,
    ) {
        if self.numbers.contains(&label.message_number)
            && self.journaled.len() < MAX_JOURNALED_COUNT
        {
            self.journaled.insert(get_request_key(label), (has_succeeded, report_number));
        }
    }

    pub fn record_replayed_request(&mut self, label: &RequestLabel) {
        // A status request repeats its ids by design, and has no effect that a refusal could deny.
        let is_status = label.kind == RequestKind::Status || label.kind.is_mass_status();
        if !is_status
            && !self.numbers.is_empty()
            && self.replayed_requests.len() < MAX_JOURNALED_COUNT
        {
            self.replayed_requests.insert(get_request_identity(label));
        }
    }

    /// Returns whether a replayed request may have the type and ids of `label`.
    pub fn may_have_replayed(&self, label: &RequestLabel) -> bool {
        self.journaled.len().max(self.replayed_requests.len()) == MAX_JOURNALED_COUNT
            || self.replayed_requests.contains(&get_request_identity(label))
    }

    /// Records the ids that a replayed report changes. `label` is that of its request.
    pub fn record_id_changes(
        &mut self,
        partition: PartitionId,
        report: &Report,
        label: Option<&RequestLabel>,
    ) {
        if self.numbers.is_empty() || self.id_changes.len() >= MAX_JOURNALED_COUNT {
            return;
        }
        let message_number = label.map(|label| label.message_number);
        let ReplayProgress { highest_number, last_number, report_numbers, last_fill } =
            self.progress.entry(partition).or_default();
        if report.kind.get_request_id().is_some() {
            *last_number = message_number;
            if report_numbers.len() < MAX_JOURNALED_COUNT {
                report_numbers.extend(message_number.map(|number| (number, report.number)));
            }
        }
        if let Some(number) = message_number.filter(|number| self.numbers.contains(number)) {
            *highest_number = number.max(*highest_number);
        }
        let (lost_id, created_id) = match report.kind {
            ReportKind::Accepted { order_id, .. } => (None, Some(order_id)),
            // Like a loss, a replace that keeps the id shows that an order had it.
            ReportKind::Replaced { order_id, new_order_id, .. } => {
                (Some(order_id), Some(new_order_id).filter(|&new_id| new_id != order_id))
            }
            // A waiting stop cannot be replaced, and its own fills are those of a taker.
            ReportKind::Triggered { order_id, .. } => (Some(order_id), None),
            // The order ends in the command that has created its id, or has triggered it.
            ReportKind::Canceled { reason: CancelReason::Unfilled, .. } => return,
            ReportKind::Executed { sequence, liquidity: Liquidity::Taker, .. } => {
                // If the session has traded with itself, its last request has caused the maker's fill.
                if let Some((_, maker_id)) = last_fill.take().filter(|fill| fill.0 == sequence)
                    && let Some(change) =
                        self.id_changes.get_mut(&(report.symbol, maker_id, report.number - 1))
                {
                    change.message_number = *last_number;
                }
                return;
            }
            ReportKind::Canceled { order_id, .. } => (Some(order_id), None),
            ReportKind::Executed { sequence, order_id, open_quantity: Quantity(0), .. } => {
                *last_fill = Some((sequence, order_id));
                (Some(order_id), None)
            }
            _ => return,
        };
        for (order_id, is_loss) in [(lost_id, true), (created_id, false)] {
            let key = order_id.map(|order_id| (report.symbol, order_id, report.number));
            let change = IdChange { is_loss, message_number, highest_number: *highest_number };
            self.id_changes.extend(key.map(|key| (key, change)));
        }
    }

    /// Returns whether an order may have lost the id that `request` creates, before any got it again.
    /// A request without a report counts as directly behind the earlier ones that changed the id.
    /// Returns `None` if the loss can have been before or after such a request.
    pub fn is_duplicate(&self, label: &RequestLabel, request: &Request) -> Option<bool> {
        let Some(order_id) = request.action.get_created_order_id() else { return Some(false) };
        let get_key = |number| (request.symbol, order_id, number);
        let journaled_number =
            self.journaled.get(&get_request_key(label)).map(|&(_, number)| number);
        let number = journaled_number.unwrap_or_else(|| {
            let is_earlier = |number| (self.numbers.start..label.message_number).contains(&number);
            let mut changes = (self.id_changes.range(get_key(0)..=get_key(u64::MAX)).rev())
                .inspect(|_| lotus_types::charge_reductions(1));
            changes
                .find(|(_, change)| change.message_number.is_some_and(is_earlier))
                .map_or(0, |(key, _)| key.2)
        });
        let next_change = self.id_changes.range(get_key(number + 1)..=get_key(u64::MAX)).next();
        let Some((_, change)) = next_change else {
            return Some(self.id_changes.len() >= MAX_JOURNALED_COUNT);
        };
        let is_later = journaled_number.is_some() || change.highest_number > label.message_number;
        (is_later || !change.is_loss).then_some(change.is_loss)
    }

    /// Returns how often an order may have got the id that the failed replace `request` names, after
    /// that request. Another login's order is not ordered with a lost request. It counts if the id has
    /// named another order before, which the request may mean.
    pub fn count_recreations(&self, resent: &ResentRequest, request: &Request) -> u32 {
        let (label, symbol) = (&resent.label, request.symbol);
        let progress = resent.partition.and_then(|partition| self.progress.get(&partition));
        let earlier_request =
            progress.and_then(|it| it.report_numbers.range(..label.message_number).next_back());
        let journaled_number = self.journaled.get(&get_request_key(label)).map(|it| it.1);
        let min_number = journaled_number.or(earlier_request.map(|it| *it.1)).unwrap_or(0);
        let order_id = request.action.get_order_id();
        let native_id = OrderId::parse_native_id(&label.original_client_order_id);
        let ids = std::iter::once(order_id).chain(native_id.filter(|&id| id != order_id));
        let changes =
            ids.flat_map(|id| self.id_changes.range((symbol, id, 0)..=(symbol, id, u64::MAX)));
        let (mut count, mut has_lost_id) = (0, false);
        for (&(.., report_number), change) in changes {
            lotus_types::charge_reductions(1);
            let is_later = match (journaled_number, change.message_number) {
                (Some(_), _) => report_number > min_number,
                (None, Some(message_number)) => message_number > label.message_number,
                (None, None) => {
                    change.highest_number > label.message_number
                        || has_lost_id && report_number > min_number
                }
            };
            count += u32::from(is_later && !change.is_loss);
            has_lost_id |= change.is_loss;
        }
        count
    }

    /// Returns whether the request has succeeded, if it has a report.
    pub fn find_outcome(&self, label: &RequestLabel) -> Option<bool> {
        self.journaled.get(&get_request_key(label)).map(|&(has_succeeded, _)| has_succeeded)
    }

    pub fn add_waiting(&mut self, request: ResentRequest, now: u64) {
        match request.may_be_in_flight {
            true => self.blocked.push_back(request),
            false => self.waiting.push(request),
        }
        self.overflow_time = self.is_full().then_some(now + MAX_BLOCKED_TIME);
    }

    /// Ends the wait of the copies below `oldest_number`, the first request without an outcome.
    pub fn release_copies(&mut self, oldest_number: Option<u32>, now: u64) {
        let end_number = oldest_number.unwrap_or(u32::MAX);
        let count = self.blocked.partition_point(|copy| copy.label.message_number < end_number);
        if count > 0 {
            let copies = self.blocked.drain(..count);
            self.waiting
                .extend(copies.map(|copy| ResentRequest { may_be_in_flight: false, ..copy }));
            self.waiting.sort_by_key(|request| request.label.message_number);
            lotus_types::charge_reductions(self.waiting.len() / 16);
            self.resume_time = Some(now);
        }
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
        let requests = self.waiting.first().into_iter().chain(self.blocked.front());
        requests.map(|request| request.label.message_number).min()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() + self.blocked.len() >= MAX_WAITING_COUNT
    }
}
