//! Determines which order a cancel must remove, from the session's requests and the journal.
//!
//! The new id of a failed replace stands for the order that its old id meant at that time, unless the
//! new id named an order then or has named one since. Either result is accepted only where the
//! recording cannot decide: for a replace of another connection, and for a refused replace that was
//! concurrent with the end of the order that had its new id.

use super::{JournalState, SessionHistory, TrackedRequest};
use crate::reference_book::ReferenceBook;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, CancelReason, Liquidity, OrderId, Quantity, RejectReason, Report,
    ReportKind, Symbol,
};
use rustc_hash::FxHashMap;

/// A report by which an order gets or loses an id.
#[derive(Clone, Copy)]
struct IdChange {
    report_number: u64,
    /// The index of the session's request that has caused it, if one has.
    cause_index: Option<usize>,
    /// The highest index of a request that was journaled before it.
    highest_index: usize,
    is_creation: bool,
    /// The order's next id, if a replace has caused it.
    new_order_id: Option<OrderId>,
}

/// The journal's changes of each id that a replace with a new id names.
#[derive(Default)]
pub(super) struct IdChanges {
    changes: FxHashMap<(Symbol, OrderId), Vec<IdChange>>,
    last_report_number: u64,
    /// The last journaled request, and the highest.
    last_index: usize,
    highest_index: usize,
    /// Whether the last request has not had the report of its outcome.
    is_outcome_due: bool,
}

impl IdChanges {
    /// Records that the request at `index` is journaled, and returns the number of its first report.
    pub fn start_request(&mut self, index: usize) -> u64 {
        (self.last_index, self.is_outcome_due) = (index, true);
        self.highest_index = self.highest_index.max(index);
        self.last_report_number + 1
    }

    pub fn record_report(&mut self, report: &Report, requests: &[TrackedRequest]) {
        self.last_report_number = report.number;
        let last_request = requests.get(self.last_index).map(|tracked| tracked.sent.request);
        let is_own = self.is_outcome_due
            || matches!(
                report.kind,
                ReportKind::Executed { liquidity: Liquidity::Taker, .. }
                    | ReportKind::Canceled { reason: CancelReason::Unfilled, .. }
            );
        self.is_outcome_due &=
            report.kind.get_request_id() != last_request.map(|request| request.request_id);
        let (lost_id, created_id) = match report.kind {
            ReportKind::Accepted { order_id, .. } => (None, Some(order_id)),
            ReportKind::Replaced { order_id, new_order_id, .. } if order_id != new_order_id => {
                (Some(order_id), Some(new_order_id))
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => {
                (Some(order_id), None)
            }
            _ => return,
        };
        for (order_id, is_creation) in [(lost_id, false), (created_id, true)] {
            if let Some(changes) =
                order_id.and_then(|id| self.changes.get_mut(&(report.symbol, id)))
            {
                changes.push(IdChange {
                    report_number: report.number,
                    cause_index: is_own.then_some(self.last_index),
                    highest_index: self.highest_index,
                    is_creation,
                    new_order_id: created_id.filter(|_| !is_creation),
                });
            }
        }
    }
}

impl TrackedRequest {
    fn is_journaled(&self) -> bool {
        matches!(self.state, JournalState::Succeeded | JournalState::Rejected)
    }

    /// Returns the latest earlier order or replace that names `order_id`, which this one names.
    fn get_previous_index(&self, order_id: OrderId) -> Option<usize> {
        let is_new_id = order_id != self.sent.request.action.get_order_id();
        self.previous_indexes[usize::from(is_new_id)].map(|index| index as usize)
    }
}

impl SessionHistory {
    /// Links each request to the earlier ones that name its ids. Call it once, after the last
    /// [`load_event`](Self::load_event).
    pub(crate) fn link_requests(&mut self) {
        let mut last_indexes = FxHashMap::default();
        for (index, tracked) in self.requests.iter_mut().enumerate() {
            let (symbol, action) = (tracked.sent.request.symbol, tracked.sent.request.action);
            let created_id = action.get_created_order_id();
            let keys = [action.get_order_id(), created_id.unwrap_or(action.get_order_id())]
                .map(|order_id| (symbol, order_id));
            tracked.previous_indexes = keys.map(|key| last_indexes.get(&key).copied());
            let index = u32::try_from(index).expect("a session has under 2^32 requests");
            if created_id.is_some() {
                last_indexes.extend(keys.map(|key| (key, index)));
            }
            if action.changes_order_id() {
                self.id_changes.changes.extend(keys.map(|key| (key, Vec::new())));
            }
        }
    }

    /// Checks that the cancel at `index` does not miss, and returns the order id that the journal
    /// should show for it.
    pub(super) fn check_cancel(
        &mut self,
        index: usize,
        applied: &AppliedRequest,
        book: Option<&ReferenceBook>,
        violations: &mut Violations,
    ) -> OrderId {
        let session = self.session;
        let is_live = |id| book.is_some_and(|book| book.has_order(session, id));
        let named_id = self.requests[index].sent.request.action.get_order_id();
        let Some((order_id, is_required)) = self.find_target(index, is_live) else {
            return named_id;
        };
        if is_required && applied.outcome == Err(RejectReason::UnknownOrder) {
            add_violation!(violations, "cancel missed live order {order_id}: {applied:?}");
        }
        if applied.request.action.get_order_id() == order_id { order_id } else { named_id }
    }

    /// Returns the live order that the cancel at `index` may remove, and whether it must.
    fn find_target(
        &mut self,
        index: usize,
        is_live: impl Fn(OrderId) -> bool,
    ) -> Option<(OrderId, bool)> {
        let cancel = self.requests[index].sent;
        let symbol = cancel.request.symbol;
        let (mut naming_index, mut is_required, mut chain) = (index, true, Vec::new());
        loop {
            let order_id = self.requests[naming_index].sent.request.action.get_order_id();
            let replace_index = self.find_failed_replace(naming_index, is_required);
            let changes = self.id_changes.changes.get(&(symbol, order_id));
            let changes = changes.map_or(&[][..], Vec::as_slice);
            let is_earlier =
                |change: &IdChange| self.precedes_request(change, naming_index) == Some(true);
            let earlier_count = match naming_index == index {
                true => changes.len(),
                false => changes.iter().rposition(is_earlier).map_or(0, |index| index + 1),
            };
            let (earlier_changes, later_changes) = changes.split_at(earlier_count);
            match later_changes.first() {
                None if is_live(order_id) => return Some((order_id, is_required)),
                Some(change @ IdChange { new_order_id: Some(_), .. }) => {
                    return self.follow_retries(symbol, *change, &chain, is_required, is_live);
                }
                _ => {}
            }
            // The id has named no order since the replace, or the replace was a duplicate.
            let replace_index = replace_index?;
            let next_loss = later_changes.first().filter(|change| !change.is_creation);
            match next_loss
                .or(earlier_changes.last())
                .map(|change| self.precedes_request(change, replace_index))
            {
                Some(Some(false)) => return None,
                Some(None) => is_required = false,
                Some(Some(true)) | None => {}
            }
            is_required &= self.requests[replace_index].sent.connection == cancel.connection;
            chain.push((order_id, later_changes.first().map(|change| change.report_number)));
            naming_index = replace_index;
        }
    }

    /// Returns the last failed replace that creates the `order_id` of the request at `index`, unless
    /// a request that names the id has succeeded since. If `marks_overtaken`, the absent requests
    /// that name the id must never be journaled.
    fn find_failed_replace(&mut self, index: usize, marks_overtaken: bool) -> Option<usize> {
        let order_id = self.requests[index].sent.request.action.get_order_id();
        let (mut next_index, mut found) = (self.requests[index].get_previous_index(order_id), None);
        while let Some(index) = next_index {
            let tracked = &mut self.requests[index];
            let action = tracked.sent.request.action;
            let is_creator =
                matches!(action, Action::Replace { .. }) && action.get_order_id() != order_id;
            match tracked.state {
                JournalState::Succeeded => break,
                JournalState::Absent if marks_overtaken => tracked.state = JournalState::Overtaken,
                _ => {}
            }
            found = found.or(is_creator.then_some(index));
            next_index = tracked.get_previous_index(order_id);
        }
        found
    }

    /// Returns whether `change` precedes the replace at `index`, or `None` if they were concurrent.
    fn precedes_request(&self, change: &IdChange, index: usize) -> Option<bool> {
        let replace = &self.requests[index];
        if replace.is_journaled() || change.report_number < replace.report_number {
            return Some(change.report_number < replace.report_number);
        }
        match change.cause_index {
            Some(cause_index) => Some(cause_index < index),
            None => (change.highest_index > index).then_some(false),
        }
    }

    /// Follows an order that `change` has renamed, while its ids come later in the cancel's `chain`.
    /// Each id there has the number of its next change. The cancel need only follow the order to the
    /// next id, and only if no other order has had that since.
    fn follow_retries(
        &self,
        symbol: Symbol,
        mut change: IdChange,
        mut chain: &[(OrderId, Option<u64>)],
        mut is_required: bool,
        is_live: impl Fn(OrderId) -> bool,
    ) -> Option<(OrderId, bool)> {
        loop {
            let order_id = change.new_order_id?;
            let index = chain.iter().rposition(|&(other, _)| other == order_id)?;
            is_required &= index + 1 == chain.len() && chain[index].1 == Some(change.report_number);
            chain = &chain[..index];
            let changes = &self.id_changes.changes[&(symbol, order_id)];
            match changes.iter().find(|later| later.report_number > change.report_number) {
                None => return is_live(order_id).then_some((order_id, is_required)),
                Some(&later) => change = later,
            }
        }
    }
}
