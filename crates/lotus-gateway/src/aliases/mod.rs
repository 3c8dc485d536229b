//! Lets a cancel name the new id of a replace that has failed (`journal/order-ids.md`).
//!
//! Only a replace that changes its order's id has a link. A link is removed only once the reports
//! prove that it leads to no live order, and is then called exhausted. A full table records no further
//! replace. Once that has happened, every later cancel that finds no order is refused
//! as ambiguous.

mod chain;
mod exhaustion;
mod handover;
mod id_filter;

pub(super) use handover::UnrecordedReplaces;
use id_filter::{IdFilter, REBUILD_INTERVAL};
use lotus_ledger::renames::{LinkData, LinkKey, Links, NewIdState};
use lotus_types::{Action, OrderId, Report, ReportKind, Request, RequestId, Symbol};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The failed replaces of one connection that may lead to a live order, at about 200 bytes each.
/// It also bounds the work of one cancel, which may have to carry all of them.
const CAPACITY: usize = 12_000;

type Link = lotus_ledger::renames::Link<AliasState>;

#[derive(Clone, Copy, Default)]
struct AliasState {
    /// The cancel that may carry the link at no charge.
    first_cancel_id: Option<RequestId>,
    /// Whether a rejection has shown that no order has the replaced id.
    is_previous_absent: bool,
    /// Whether a later request has given an order the replaced id. The link's own rejection precedes
    /// that report, but is recorded after it if the client reads late.
    is_previous_recreated: bool,
    /// Whether the link leads to no live order. It never will again.
    is_exhausted: bool,
    /// Whether the chain ends here because this replace may have been a duplicate, or was sent elsewhere.
    is_incomplete: bool,
    /// The replayed reports that may have given the replaced id to another order, and whose requests
    /// were not resent. While there is one, the chain ends here as incomplete.
    recreation_count: u32,
}

impl LinkData for AliasState {
    fn inherit_from(&mut self, parent: Self) {
        self.is_previous_absent = parent.is_previous_absent;
        self.recreation_count = parent.recreation_count;
        self.is_incomplete |= parent.is_incomplete && !parent.is_exhausted;
    }

    fn handle_retry(&mut self) {
        (self.is_previous_absent, self.is_previous_recreated) = (false, true);
        self.recreation_count = self.recreation_count.saturating_sub(1);
    }
}

/// The replaces of one connection that change an id, and have failed or have no outcome yet.
pub(super) struct Aliases {
    links: Links<AliasState>,
    /// Has the new and the previous id of each of them.
    named_ids: IdFilter,
    capacity: usize,
    /// The first replace that found the table full.
    overflow_id: Option<RequestId>,
    /// The replaces without an outcome, which the firm's windows bound.
    unanswered_count: usize,
    /// The requests that need [`Self::resolve_resend`].
    resend_count: usize,
    /// The links that are proven to be exhausted, but not yet marked.
    unmarked_keys: BTreeSet<LinkKey>,
    /// The exhausted links, oldest first. Some may have been removed.
    exhausted_keys: VecDeque<LinkKey>,
    /// How many of them stay.
    retained_count: usize,
    /// The number of links that a cancel without an outcome may carry, if its rate has cut them.
    cut_lengths: BTreeMap<RequestId, usize>,
    /// The last replaces that the ledger cannot link to their orders, oldest first. Their links may have been removed.
    refused_keys: VecDeque<LinkKey>,
}

impl Aliases {
    /// `has_labels` tells whether the connection uses FIX.
    pub fn new(has_labels: bool) -> Self {
        Self {
            links: Links::default(),
            named_ids: IdFilter::default(),
            capacity: CAPACITY,
            overflow_id: None,
            unanswered_count: 0,
            resend_count: 0,
            unmarked_keys: BTreeSet::new(),
            exhausted_keys: VecDeque::new(),
            retained_count: if has_labels { exhaustion::LOOKUP_COUNT } else { 0 },
            cut_lengths: BTreeMap::new(),
            refused_keys: VecDeque::new(),
        }
    }

    /// Returns whether a report can change it.
    #[inline(always)]
    pub fn has_links(&self) -> bool {
        self.links.get_count() > 0
    }

    /// Returns false if no link has `order_id` as its new or its previous id.
    #[inline(always)]
    pub fn may_name_id(&self, order_id: OrderId) -> bool {
        self.has_links() && self.named_ids.may_contain(order_id)
    }

    /// Returns whether a resent request still needs [`Self::resolve_resend`].
    pub fn has_unresolved_resends(&self) -> bool {
        self.resend_count > 0
    }

    /// Returns whether it has failed to record a replace.
    fn has_overflowed(&self) -> bool {
        self.overflow_id.is_some()
    }

    /// Records a replace that changes its order's id. Request ids must increase.
    pub fn record_replace(&mut self, request: &Request) {
        self.insert_replace(request, NewIdState::Unused);
        self.unanswered_count += 1;
    }

    /// Records a FIX request from before the `Logon`, which needs [`Self::resolve_resend`].
    pub fn record_resend(&mut self, request: &Request) {
        if request.action.changes_order_id() {
            self.insert_replace(request, NewIdState::InDoubt);
        }
        self.resend_count += 1;
    }

    /// Records that after the request of `key`, its id may stand for an order that no link names.
    pub fn record_lost_alias(&mut self, key: LinkKey) {
        self.insert_link(key, None, NewIdState::Unused);
        if let Some(link) = self.links.get_mut(key) {
            link.data.is_incomplete = true;
        }
    }

    fn insert_replace(&mut self, request: &Request, state: NewIdState) {
        let key = get_created_key(request).expect("a replace creates an id");
        // A quote gets and loses its id without a report, so nothing would end the link.
        if !key.1.is_quote() {
            self.insert_link(key, Some(request.action.get_order_id()), state);
        }
    }

    fn insert_link(&mut self, key: LinkKey, previous_id: Option<OrderId>, state: NewIdState) {
        if self.named_ids.added_count >= REBUILD_INTERVAL
            && self.links.get_count() <= REBUILD_INTERVAL
        {
            self.named_ids = IdFilter::default();
            self.links.iterate_ids().for_each(|order_id| self.named_ids.insert_id(order_id));
        }
        self.named_ids.added_count += 1;
        previous_id.into_iter().chain([key.1]).for_each(|id| self.named_ids.insert_id(id));
        let exempt_count = self.unanswered_count + self.exhausted_keys.len();
        if self.links.get_count() < self.capacity + exempt_count {
            return self.links.insert_link(key, previous_id, state);
        }
        self.overflow_id.get_or_insert(key.2);
        if self.links.find_link(key).is_some_and(|(_, link)| link.get_previous().is_some()) {
            // The id no longer stands for the order of that link. This at most doubles the table.
            self.links.insert_link(key, None, state);
        }
    }

    /// Records that the `OrigClOrdID` of the recorded `request` may also mean `native_id`.
    pub fn set_native_id(&mut self, request: &Request, native_id: Option<OrderId>) {
        if native_id.is_some()
            && let Some(link) = get_created_key(request).and_then(|key| self.links.get_mut(key))
        {
            link.native_id = native_id;
        }
    }

    /// Records what the replay has shown about the original of a resent request. `is_duplicate` tells
    /// whether the id that it creates then named an order which has since lost it. If that is `None`,
    /// a cancel of that id is refused.
    pub fn resolve_resend(
        &mut self,
        request: &Request,
        has_succeeded: bool,
        is_duplicate: Option<bool>,
    ) {
        self.resend_count = self.resend_count.saturating_sub(1);
        let Some(key) = get_created_key(request) else { return };
        if has_succeeded {
            let is_replace = matches!(request.action, Action::Replace { .. });
            self.links.record_creation(key, is_replace.then(|| request.action.get_order_id()));
        } else if let Some(link) = self.links.get_mut(key).filter(|link| link.state.is_valid()) {
            match is_duplicate {
                Some(false) => link.state = NewIdState::Unused,
                Some(true) => link.state = NewIdState::Ended,
                None => {
                    let data = AliasState { is_incomplete: true, ..link.data };
                    self.links.insert_link(key, None, NewIdState::Ended);
                    self.links.get_mut(key).expect("it was just inserted").data = data;
                }
            }
        }
    }

    /// Records that `count` replayed reports may have given an order the id that the resent replace
    /// `request` names, after that request.
    pub fn record_recreations(&mut self, request: &Request, count: u32) {
        if let Some(link) = get_created_key(request).and_then(|key| self.links.get_mut(key)) {
            link.data.recreation_count = count;
        }
    }

    /// Applies the session's next report in a partition. `is_in_partition` selects its instruments.
    /// Each of the connection's requests there below `oldest_request_id` has had its outcome.
    #[inline(never)]
    pub fn handle_report(
        &mut self,
        report: &Report,
        oldest_request_id: RequestId,
        is_in_partition: impl Fn(Symbol) -> bool,
    ) {
        let is_relevant = match report.kind {
            ReportKind::Accepted { order_id, .. }
            | ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, .. } => self.may_name_id(order_id),
            _ => self.has_links(),
        };
        if is_relevant {
            self.links.apply_report(report, is_in_partition);
            self.record_lost_id(report, oldest_request_id);
            self.collect_links();
        }
    }

    /// Ends a request. A replace counts as failed, unless its report has removed it.
    #[inline]
    pub fn handle_outcome(&mut self, request: &Request) {
        if request.action.changes_order_id() {
            self.unanswered_count = self.unanswered_count.saturating_sub(1);
        } else if !self.cut_lengths.is_empty() {
            self.cut_lengths.remove(&request.request_id);
        }
        self.collect_links();
    }
}

fn get_named_key(request: &Request) -> LinkKey {
    (request.symbol, request.action.get_order_id(), request.request_id)
}

fn get_created_key(request: &Request) -> Option<LinkKey> {
    Some((request.symbol, request.action.get_created_order_id()?, request.request_id))
}

#[cfg(test)]
mod ledger_tests;
#[cfg(test)]
mod tests;
