//! Finds the order of a cancel that names the new id of a failed replace
//! (`journal/bugs/rejected_replace_aliases_live_order_id.md`).
//!
//! Every replace is a link from its new id to its old one, until a report shows that the new id has
//! named an order since the replace. A gateway applies the session's reports to its [`Renames`], and
//! sends the remaining links with each cancel. The ledger applies the later reports to those links, so
//! the result does not depend on which reports the gateway had.

mod expiry;
mod forgotten;
mod history;
mod id_change;

use expiry::{FAILED_CAPACITY, FailedLinks};
use forgotten::ForgottenIds;
pub(crate) use history::IdHistory;
use id_change::IdChange;
use lotus_types::{
    Action, OrderId, RejectReason, Report, ReportKind, Request, RequestId, Symbol,
    charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// A cancel carries its whole chain, because any id in it may be the live one. A chain is longer than
/// this only while replaces have no outcome, and is then sent as incomplete.
const MAX_CHAIN_LENGTH: usize = 2 * FAILED_CAPACITY;
/// The newest ids that a status request carries, which removes no order.
const MAX_STATUS_CHAIN_LENGTH: usize = 1024;
/// The same for ids that only find the order's state for a FIX rejection: those of a replace, and
/// those of a cancel that are known not to be live.
const MAX_LOOKUP_CHAIN_LENGTH: usize = 8;

/// An order id, and a request that names it.
type Key = (Symbol, OrderId, RequestId);

/// What the reports show about the new id of a replace. It is part of the journal format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum NewIdState {
    /// No order with this id has ended since the replace.
    #[default]
    Unused,
    /// The replace was resent after a FIX `Logon`, and the replay has not shown its outcome yet.
    InDoubt,
    /// An order with this id has ended. Only a later report can show that this preceded the replace.
    Ended,
    /// Like `Ended`, by a mass cancel that has not reported its request id yet.
    MassCanceled,
}

impl NewIdState {
    fn is_valid(self) -> bool {
        matches!(self, Self::Unused | Self::InDoubt)
    }
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// The replaced id, and the request as of which it is meant. `None` once another order has it.
    previous: Option<(OrderId, RequestId)>,
    /// The other id that the FIX name of the replaced id can mean. Only the ledger knows which it does.
    native_id: Option<OrderId>,
    state: NewIdState,
    /// The cancel that may carry it at no charge.
    first_cancel_id: Option<RequestId>,
    /// Whether a rejection has shown that no order has the id of `previous`.
    is_previous_absent: bool,
    /// Whether a cancel's report has shown that it leads to no live order. It never will again.
    is_exhausted: bool,
    /// Whether the chain lacks an evicted link between this one and its parent, or ends here because
    /// this replace may have been a duplicate.
    is_incomplete: bool,
    /// Whether a link that was removed before this replace may have been its parent.
    may_lack_parent: bool,
    /// Whether `2 * FAILED_CAPACITY` later replaces have failed, so that it stays only for dependents.
    is_removable: bool,
}

impl Link {
    fn may_lack_ids(self) -> bool {
        self.is_incomplete || self.may_lack_parent
    }

    fn get_valid_previous(self) -> Option<(OrderId, RequestId)> {
        self.previous.filter(|_| self.state.is_valid())
    }

    fn replaces_id(self, order_id: OrderId) -> bool {
        self.get_valid_previous().is_some_and(|(previous_id, _)| {
            previous_id == order_id || self.native_id == Some(order_id)
        })
    }
}

/// What the ledger needs to update a cancel's `previous_order_ids`. It is part of the journal format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainState {
    /// The session's last report that the chain reflects.
    report_number: u64,
    /// For each id: how far the request id of its replace is below that of the preceding request in
    /// the chain, and the state of that replace.
    links: Vec<(u64, NewIdState)>,
    /// Whether the order may have an id that the chain lacks. The cancel is then refused, not rejected.
    is_incomplete: bool,
}

/// The part of a chain that a request carries.
#[derive(Default)]
struct Chain {
    /// The previous id, the request id and the state of each replace.
    links: Vec<(OrderId, RequestId, NewIdState)>,
    /// That of the order's first replace.
    native_id: Option<OrderId>,
    is_incomplete: bool,
}

impl crate::RequestCommand {
    /// Returns the `previous_order_ids` before the first replace that its gateway knew as a duplicate.
    pub fn get_valid_previous_ids(&self) -> &[OrderId] {
        let links = self.chain_state.iter().flat_map(|state| &state.links);
        let count = links.take(self.previous_order_ids.len()).position(|link| !link.1.is_valid());
        &self.previous_order_ids[..count.unwrap_or(self.previous_order_ids.len())]
    }
}

/// The replaces of one connection that have failed or have no outcome yet.
#[derive(Default)]
pub struct Renames {
    /// By new id.
    links: BTreeMap<Key, Link>,
    /// The new ids of the same replaces, by `previous` and their own request id.
    by_previous_id: BTreeMap<(Key, RequestId), OrderId>,
    failed: FailedLinks,
    /// `None` until a link that may lead to an order is removed for its age.
    forgotten: Option<Box<ForgottenIds>>,
    /// The cancels without an outcome that name a link, and how many links each may carry.
    pending_cancels: BTreeMap<Key, usize>,
    /// The mass cancels and kill switch requests without an outcome.
    pending_mass_cancels: BTreeSet<RequestId>,
    /// The links that may be in [`NewIdState::MassCanceled`].
    mass_canceled_keys: Vec<Key>,
}

impl Renames {
    /// Returns whether no report can change it.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.links.is_empty() && self.pending_cancels.is_empty() && self.forgotten.is_none()
    }

    /// Records a request that has arrived from the client. Request ids must increase.
    #[inline]
    pub fn handle_request(&mut self, request: &Request) {
        self.insert_replace(request, NewIdState::Unused);
        if is_mass_cancel(&request.action) {
            self.pending_mass_cancels.insert(request.request_id);
        } else if !self.is_empty() && matches!(request.action, Action::Cancel { .. }) {
            self.insert_cancel(get_named_key(request));
        } else if let (Some(forgotten), Action::New { order_id, .. }) =
            (&mut self.forgotten, request.action)
        {
            forgotten.record_use((request.symbol, order_id));
        }
    }

    #[inline(never)]
    fn insert_cancel(&mut self, key: Key) {
        if self.find_link(key).is_some() {
            self.pending_cancels.insert(key, MAX_CHAIN_LENGTH);
        }
    }

    /// Records a FIX request from before the `Logon`, which needs [`Self::resolve_resend`].
    pub fn record_resend(&mut self, request: &Request) {
        self.insert_replace(request, NewIdState::InDoubt);
    }

    /// Records that the `OrigClOrdID` of the recorded `request` may also mean `native_id`.
    pub fn set_native_id(&mut self, request: &Request, native_id: Option<OrderId>) {
        if let Some(link) = get_created_key(request).and_then(|key| self.links.get_mut(&key)) {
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
        let Some(key) = get_created_key(request) else { return };
        if has_succeeded {
            let is_replace = matches!(request.action, Action::Replace { .. });
            return self.record_creation(key, is_replace.then(|| request.action.get_order_id()));
        }
        if let Some(link) = self.links.get_mut(&key).filter(|link| link.state.is_valid()) {
            link.state =
                if is_duplicate == Some(false) { NewIdState::Unused } else { NewIdState::Ended };
            if is_duplicate.is_none() {
                link.is_incomplete = true;
                self.set_previous(key, None);
            }
        }
        self.handle_outcome(request);
    }

    #[inline]
    fn insert_replace(&mut self, request: &Request, state: NewIdState) {
        if let Action::Replace { order_id, new_order_id, .. } = request.action
            && order_id != new_order_id
        {
            self.insert_link((request.symbol, new_order_id, request.request_id), order_id, state);
        }
    }

    #[inline(never)]
    fn insert_link(&mut self, key: Key, previous_id: OrderId, state: NewIdState) {
        self.remove_link(key);
        let may_lack_parent = self.may_be_forgotten((key.0, previous_id))
            && self.find_link((key.0, previous_id, key.2)).is_none();
        self.links.insert(key, Link { state, may_lack_parent, ..Link::default() });
        self.set_previous(key, Some((previous_id, key.2)));
    }

    /// Applies the session's next report in a partition. `is_in_partition` selects its instruments.
    #[inline]
    pub fn handle_report(&mut self, report: &Report, is_in_partition: impl Fn(Symbol) -> bool) {
        if !self.is_empty() {
            self.apply_change(report.symbol, IdChange::from(&report.kind), is_in_partition);
        }
    }

    #[inline(never)]
    fn apply_change(
        &mut self,
        symbol: Symbol,
        change: IdChange,
        is_in_partition: impl Fn(Symbol) -> bool,
    ) {
        self.record_used_ids(symbol, change);
        match change {
            IdChange::None => {}
            IdChange::Created(request_id, order_id, source_id) => {
                self.record_creation((symbol, order_id, request_id), source_id);
                // The previous order with this id has ended before the later replaces.
                self.set_states((symbol, order_id, request_id), NewIdState::Unused);
                source_id.inspect(|&source_id| self.remove_links((symbol, source_id, request_id)));
            }
            IdChange::Removed(request_id, order_id) => {
                self.remove_links((symbol, order_id, request_id))
            }
            IdChange::Ended(order_id) => {
                self.set_states((symbol, order_id, RequestId(0)), NewIdState::Ended)
            }
            IdChange::MassCanceled(order_id) => {
                self.set_states((symbol, order_id, RequestId(0)), NewIdState::MassCanceled)
            }
            IdChange::MassCancelFinished(request_id) => {
                for key in self.mass_canceled_keys.extract_if(.., |key| is_in_partition(key.0)) {
                    let link = self.links.get_mut(&key);
                    if let Some(link) = link.filter(|link| link.state == NewIdState::MassCanceled) {
                        link.state =
                            if key.2 > request_id { NewIdState::Unused } else { NewIdState::Ended };
                    }
                }
            }
            IdChange::Rejected(request_id, order_id) => {
                let find_new_id = |order_id| {
                    self.by_previous_id.get(&((symbol, order_id, request_id), request_id))
                };
                if let Some(&new_id) =
                    find_new_id(order_id).or_else(|| find_new_id(order_id.hash_decimal_name()?))
                    && let Some(link) = self.links.get_mut(&(symbol, new_id, request_id))
                {
                    link.state = NewIdState::Unused;
                }
            }
        }
    }

    /// Sets the state of the replaces that create the id of `key`, from the request of `key` on.
    fn set_states(&mut self, key: Key, state: NewIdState) {
        for (&key, link) in self.links.range_mut(get_later_keys(key)) {
            charge_reductions(1);
            if std::mem::replace(&mut link.state, state) != state
                && state == NewIdState::MassCanceled
            {
                self.mass_canceled_keys.push(key);
            }
        }
        if self.mass_canceled_keys.len() > 2 * self.links.len() {
            // An operator's kill switch sends this session no `MassCanceled`.
            let links =
                self.links.iter().filter(|(_, link)| link.state == NewIdState::MassCanceled);
            self.mass_canceled_keys = links.map(|(&key, _)| key).collect();
        }
    }

    /// Records that the request of `key` has given the id of `key` to an order that had `source_id`.
    fn record_creation(&mut self, key @ (symbol, ..): Key, source_id: Option<OrderId>) {
        let dependents = self.iterate_dependents((symbol, key.1, RequestId(0))..=key);
        let dependents = Vec::from_iter(dependents.filter(|dependent| dependent.2 < key.2));
        charge_reductions(dependents.len());
        for dependent in dependents {
            let parent = self.find_parent(symbol, self.links[&dependent]);
            let parent = parent.map(|(_, link)| link);
            // The retry of a failed replace gives the id to the order that it stood for.
            if parent.zip(source_id).is_none_or(|(link, order_id)| !link.replaces_id(order_id)) {
                self.inherit_previous(dependent, parent);
            } else {
                self.links.entry(dependent).and_modify(|link| link.is_previous_absent = false);
            }
        }
        self.remove_link(key);
        self.remove_links(key);
    }

    /// Ends a request. A replace counts as failed, unless its report has removed it.
    #[inline]
    pub fn handle_outcome(&mut self, request: &Request) {
        if is_mass_cancel(&request.action) {
            self.pending_mass_cancels.remove(&request.request_id);
        } else if self.is_empty() {
        } else if let Action::Cancel { .. } = request.action {
            self.pending_cancels.remove(&get_named_key(request));
        } else if let Some(key) =
            get_created_key(request).filter(|key| self.links.contains_key(key))
        {
            self.record_failure(key);
        }
    }

    /// Learns which ids are not live from `outcome`, the report that answers `request`.
    pub fn record_absent_ids(&mut self, request: &Request, outcome: &ReportKind) {
        let is_unknown =
            matches!(outcome, ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. });
        match request.action {
            Action::Cancel { .. }
                if is_unknown || matches!(outcome, ReportKind::Canceled { .. }) =>
            {
                self.update_chain(request, |link| {
                    !std::mem::replace(&mut link.is_exhausted, true) && link.state.is_valid()
                })
            }
            Action::Replace { order_id, new_order_id, .. } if is_unknown => {
                let link = self.links.get_mut(&(request.symbol, new_order_id, request.request_id));
                if let Some(link) = link {
                    link.is_previous_absent |=
                        link.previous == Some((order_id, request.request_id));
                }
            }
            _ => {}
        }
    }

    /// Lets the retry of `cancel`, which no partition has received in time, count as the first one.
    pub fn refund_cancel(&mut self, cancel: &Request) {
        if self.pending_cancels.contains_key(&get_named_key(cancel)) {
            self.update_chain(cancel, |link| {
                link.first_cancel_id.take_if(|id| *id == cancel.request_id).is_some()
            });
        }
    }

    /// Returns the number of earlier ids of a status request, which count towards its session's rate.
    /// It stops at the first id beyond `max_count`, so that the session also pays for this call.
    pub fn count_status_ids(&self, request: &Request, max_count: usize) -> usize {
        let links = self.iterate_links(get_named_key(request));
        let links = links.take_while(|(_, link)| link.get_valid_previous().is_some());
        let count = links.take(MAX_STATUS_CHAIN_LENGTH.min(max_count.saturating_add(1))).count();
        charge_reductions(count);
        count
    }

    /// Returns the number of earlier ids of an admitted `cancel` that count towards its session's
    /// rate, and whether `max_count` has cut its chain. Each replace pays for its id in the first cancel.
    pub fn charge_cancel(&mut self, cancel: &Request, max_count: usize) -> (usize, bool) {
        let (mut length, mut count, mut is_cut) = (0, 0, false);
        self.update_chain(cancel, |link| {
            if link.previous.is_none() || link.is_exhausted || length == MAX_CHAIN_LENGTH {
                return false;
            }
            let is_charged = link.first_cancel_id.is_some();
            is_cut = is_charged && count == max_count;
            if !is_cut {
                link.first_cancel_id.get_or_insert(cancel.request_id);
                (length, count) = (length + 1, count + usize::from(is_charged));
            }
            !is_cut
        });
        if is_cut {
            self.pending_cancels.insert(get_named_key(cancel), length);
        }
        (count, is_cut)
    }

    /// Calls `update` for each link in the chain of `request`, until it returns false.
    fn update_chain(&mut self, request: &Request, mut update: impl FnMut(&mut Link) -> bool) {
        let mut next = self.find_link(get_named_key(request));
        while let Some((key, _)) = next
            && let Some(link) = self.links.get_mut(&key)
            && update(link)
        {
            charge_reductions(1);
            let link = *link;
            next = self.find_parent(request.symbol, link);
        }
    }

    /// Returns the ids to journal with `request`, newest first, and their state if it is a cancel.
    /// `has_label` tells whether it came through FIX, and `report_number` is the last applied report.
    #[inline]
    pub fn find_chain(
        &self,
        request: &Request,
        has_label: bool,
        report_number: u64,
    ) -> (Vec<OrderId>, Option<ChainState>) {
        if self.is_empty() {
            return (Vec::new(), None);
        }
        let Chain { links, native_id, is_incomplete } = self.list_links(request, has_label);
        let is_cancel = matches!(request.action, Action::Cancel { .. });
        let state = (is_cancel && (is_incomplete || !links.is_empty())).then(|| {
            let mut later_id = request.request_id;
            let links = links.iter().map(|&(_, request_id, state)| {
                (std::mem::replace(&mut later_id, request_id).0 - request_id.0, state)
            });
            ChainState { report_number, links: links.collect(), is_incomplete }
        });
        (links.iter().map(|&(order_id, ..)| order_id).chain(native_id).collect(), state)
    }

    #[inline(never)]
    fn list_links(&self, request: &Request, has_label: bool) -> Chain {
        use lotus_types::ProtectionAction::OrderStatus;
        let key = get_named_key(request);
        let lookup_length = if has_label { MAX_LOOKUP_CHAIN_LENGTH } else { 0 };
        let mut max_length = match request.action {
            Action::Cancel { .. } => *self.pending_cancels.get(&key).unwrap_or(&MAX_CHAIN_LENGTH),
            Action::Protection(OrderStatus { .. }) => MAX_STATUS_CHAIN_LENGTH,
            Action::Replace { .. } if has_label => lookup_length,
            _ => return Chain::default(),
        };
        // Only the ledger's later reports can make a link valid again, and only a cancel gets those.
        let is_cancel = matches!(request.action, Action::Cancel { .. });
        let links =
            self.iterate_links(key).take_while(|(_, link)| is_cancel || link.state.is_valid());
        let mut chain = Chain { is_incomplete: max_length == 0, ..Chain::default() };
        let mut is_exhausted = false;
        for ((.., request_id), link) in links {
            if is_cancel && link.is_exhausted && !std::mem::replace(&mut is_exhausted, true) {
                max_length = chain.links.len() + lookup_length;
            }
            chain.is_incomplete |= link.may_lack_ids() && !is_exhausted;
            let Some((previous_id, _)) = link.previous else { break };
            if chain.links.len() == max_length {
                (chain.is_incomplete, chain.native_id) =
                    (chain.is_incomplete || !is_exhausted, None);
                break;
            }
            chain.native_id = link.native_id;
            chain.links.push((previous_id, request_id, link.state));
        }
        charge_reductions(chain.links.len());
        chain
    }

    /// Iterates from the id of `key` to the ids that it has replaced.
    fn iterate_links(&self, key: Key) -> impl Iterator<Item = (Key, Link)> {
        std::iter::successors(self.find_link(key), |&((symbol, ..), link)| {
            self.find_parent(symbol, link)
        })
    }

    /// Returns the last replace that creates the id of `key` before the request of `key`.
    fn find_link(&self, key: Key) -> Option<(Key, Link)> {
        self.links.range(get_earlier_keys(key)).next_back().map(|(&key, &link)| (key, link))
    }

    /// Returns the replace that creates the previous id of `link`.
    fn find_parent(&self, symbol: Symbol, link: Link) -> Option<(Key, Link)> {
        link.previous
            .and_then(|(order_id, request_id)| self.find_link((symbol, order_id, request_id)))
    }

    /// Iterates over the links whose `previous` is one of `keys`.
    fn iterate_dependents(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = Key> {
        let range = (*keys.start(), RequestId(0))..=(*keys.end(), RequestId(u64::MAX));
        (self.by_previous_id.range(range))
            .map(|(&((symbol, ..), request_id), &new_id)| (symbol, new_id, request_id))
    }

    /// Makes the link at `key` replace the id that `parent` does, if any.
    fn inherit_previous(&mut self, key: Key, parent: Option<Link>) {
        self.set_previous(key, parent.and_then(Link::get_valid_previous));
        if let Some(link) = self.links.get_mut(&key) {
            let parent = parent.unwrap_or_default();
            (link.native_id, link.is_previous_absent) =
                (parent.native_id, parent.is_previous_absent);
            link.is_incomplete |= parent.may_lack_ids() && !parent.is_exhausted;
            link.is_exhausted |= parent.is_exhausted && !link.is_incomplete;
        }
    }

    fn set_previous(
        &mut self,
        key @ (symbol, new_id, request_id): Key,
        previous: Option<(OrderId, RequestId)>,
    ) {
        let Some(link) = self.links.get_mut(&key) else { return };
        let get_index_key = |(order_id, as_of_id)| ((symbol, order_id, as_of_id), request_id);
        if let Some(old) = std::mem::replace(&mut link.previous, previous) {
            charge_reductions(1);
            self.by_previous_id.remove(&get_index_key(old));
        }
        self.by_previous_id.extend(previous.map(|previous| (get_index_key(previous), new_id)));
    }

    fn remove_link(&mut self, key: Key) {
        self.set_previous(key, None);
        self.links.remove(&key);
        self.failed.remove_key(key);
    }

    /// Removes the replaces that create the id of `key` before the request of `key`.
    fn remove_links(&mut self, key: Key) {
        while let Some((earlier, _)) = self.find_link(key) {
            self.remove_link(earlier);
        }
    }
}

fn get_earlier_keys(key @ (symbol, order_id, _): Key) -> std::ops::Range<Key> {
    (symbol, order_id, RequestId(0))..key
}

fn get_later_keys(key @ (symbol, order_id, _): Key) -> RangeInclusive<Key> {
    key..=(symbol, order_id, RequestId(u64::MAX))
}

fn is_mass_cancel(action: &Action) -> bool {
    use lotus_types::ProtectionAction::{KillSwitch, MassCancel};
    matches!(action, Action::Protection(MassCancel { .. } | KillSwitch { .. }))
}

fn get_named_key(request: &Request) -> Key {
    (request.symbol, request.action.get_order_id(), request.request_id)
}

fn get_created_key(request: &Request) -> Option<Key> {
    Some((request.symbol, request.action.get_created_order_id()?, request.request_id))
}

#[cfg(test)]
mod tests;
