//! Remembers replaces that may not have taken effect, so that a cancel never misses its order.
//!
//! The new id of such a replace is an alias of the id that it replaces. Only an outcome ends an
//! alias, by showing that one of the two ids names an order of its own. Until that outcome, a cancel
//! that depends on it is ambiguous and must not be sent.

mod recent_ids;

use lotus_types::{
    Action, OrderId, RejectReason, ReportKind, Request, RequestId, Symbol, charge_reductions,
};
use recent_ids::{RECENT_ID_COUNT, RecentIds};
use std::collections::{BTreeMap, VecDeque};

/// Failed replaces remembered per connection. Overflow forgets the oldest.
const FAILED_CAPACITY: usize = 4096;
/// Longest chain of ids that one cancel carries. A longer one keeps its newest ids and its oldest.
const MAX_CHAIN_LENGTH: usize = 1024;
/// The same for a replace, whose earlier ids only find the order's state for a FIX rejection.
const MAX_REPLACE_CHAIN_LENGTH: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Succeeded,
    Failed,
    /// It has failed because the id that it creates names a live order.
    DuplicateId,
}

impl From<&ReportKind> for Outcome {
    fn from(kind: &ReportKind) -> Self {
        match kind {
            ReportKind::Rejected { reason: RejectReason::DuplicateOrderId, .. } => {
                Self::DuplicateId
            }
            ReportKind::Rejected { .. } => Self::Failed,
            _ => Self::Succeeded,
        }
    }
}

/// An order id, and a request that names it.
type Key = (Symbol, OrderId, RequestId);

/// A replaced id, and the request as of which it is meant.
type Link = (OrderId, RequestId);

/// The ids that the target of a request may still have.
#[derive(Default)]
pub(super) struct Chain {
    /// Newest first.
    pub order_ids: Vec<OrderId>,
    /// Whether a request without an outcome may show that one of them names another order.
    pub is_ambiguous: bool,
}

/// The replaces of one connection that have failed or have no outcome yet.
#[derive(Default)]
pub(super) struct Renames {
    /// The previous ids, by created id. `None` if another order has taken the previous id, and for a
    /// new order without an outcome that reuses an id of a replace.
    creations: BTreeMap<Key, Option<Link>>,
    /// The created ids of the same replaces, by previous id.
    by_previous_id: BTreeMap<Key, OrderId>,
    /// The keys of `creations` that have no outcome, and whether each id may name another order.
    pending: BTreeMap<Key, bool>,
    failed: VecDeque<Key>,
    /// No replace has had a higher id, so a member whose ids increase needs no lookup for an order.
    highest_order_id: OrderId,
    recent_ids: RecentIds,
    /// The first cancel whose chain has included each key of `creations`.
    first_cancel_ids: BTreeMap<Key, RequestId>,
}

impl Renames {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.creations.is_empty()
    }

    #[inline(always)]
    fn may_contain(&self, order_id: OrderId) -> bool {
        order_id <= self.highest_order_id && !self.is_empty()
    }

    /// Records a request that has arrived from the client. Request ids must increase.
    #[inline]
    pub fn handle_request(&mut self, request: &Request) {
        let Some(created) = request.action.get_created_order_id() else { return };
        if self.may_contain(created) || matches!(request.action, Action::Replace { .. }) {
            self.record_creation((request.symbol, created, request.request_id), &request.action);
        }
        self.recent_ids.insert_ids(request.symbol, [created, request.action.get_order_id()]);
    }

    /// Records a cancel. Returns how many of the `id_count` ids of its chain an earlier cancel had.
    #[inline]
    pub fn record_cancel(&mut self, request: &Request, id_count: usize) -> usize {
        if id_count == 0 {
            return 0;
        }
        let keys = self.iterate_creations(request).map_while(|(key, link)| link.map(|_| key));
        let new_keys = Vec::from_iter(keys.filter(|key| !self.first_cancel_ids.contains_key(key)));
        charge_reductions(id_count);
        self.first_cancel_ids.extend(new_keys.iter().map(|&key| (key, request.request_id)));
        id_count.saturating_sub(new_keys.len())
    }

    #[inline(never)]
    fn record_creation(&mut self, key @ (symbol, created, _): Key, action: &Action) {
        let previous = get_replaced_id(action);
        let is_relevant = match previous {
            Some(previous) => previous != created,
            None => {
                self.find_creation(key).is_some()
                    || self.by_previous_id.range(get_earlier_keys(key)).next().is_some()
            }
        };
        if is_relevant {
            self.highest_order_id = self.highest_order_id.max(created).max(action.get_order_id());
            self.insert_creation(key, previous.map(|previous| (previous, key.2)));
            // Such an id may be that of an earlier connection's order.
            let is_just_below = (1..RECENT_ID_COUNT as u64)
                .contains(&action.get_order_id().0.wrapping_sub(created.0));
            self.pending.insert(key, self.recent_ids.may_contain(symbol, created) || is_just_below);
        }
    }

    /// Records the outcome of a request.
    #[inline]
    pub fn handle_outcome(&mut self, request: &Request, outcome: Outcome) {
        if let Some(created) = request.action.get_created_order_id()
            && self.may_contain(created)
        {
            self.record_outcome(
                (request.symbol, created, request.request_id),
                &request.action,
                outcome,
            );
        }
    }

    #[inline(never)]
    fn record_outcome(&mut self, key: Key, action: &Action, outcome: Outcome) {
        if self.pending.remove(&key).is_none() {
            return;
        }
        match (outcome, get_replaced_id(action)) {
            (Outcome::Failed, None) => return self.remove_creation(key),
            (Outcome::Failed, Some(_)) => return self.record_failure(key),
            (Outcome::DuplicateId, _) => {}
            (Outcome::Succeeded, source) => {
                for (dependent, alias) in self.list_dependents(key) {
                    // The retry of a failed replace gives the id to the order that it stood for.
                    if alias.is_none_or(|(order_id, _)| Some(order_id) != source) {
                        self.insert_creation(dependent, alias);
                    }
                }
            }
        }
        self.remove_creation(key);
        while let Some((earlier, _)) = self.find_creation(key) {
            self.remove_creation(earlier);
        }
    }

    fn record_failure(&mut self, key: Key) {
        self.failed.push_back(key);
        if self.failed.len() > FAILED_CAPACITY
            && let Some(oldest @ (symbol, order_id, request_id)) = self.failed.pop_front()
            && let Some(&alias) = self.creations.get(&oldest)
        {
            // A chain of failures of any length still ends at the id that its order has.
            let successor =
                self.find_successor(oldest).filter(|&key| self.find_successor(key).is_some());
            if let Some(successor) = successor
                && self
                    .find_creation((symbol, order_id, successor.2))
                    .is_some_and(|(key, _)| key.2 == request_id)
            {
                self.insert_creation(successor, alias);
            }
            self.remove_creation(oldest);
        }
    }

    /// Returns the chain of a cancel or status request.
    #[inline]
    pub fn find_chain(&self, request: &Request) -> Chain {
        use lotus_types::ProtectionAction::OrderStatus;
        match request.action {
            Action::Cancel { order_id, .. } | Action::Protection(OrderStatus { order_id })
                if self.may_contain(order_id) =>
            {
                self.follow_chain(request)
            }
            _ => Chain::default(),
        }
    }

    /// Returns the ids to journal with `request`. `has_label` tells whether it came through FIX.
    #[inline]
    pub fn get_previous_order_ids(&self, request: &Request, has_label: bool) -> Vec<OrderId> {
        match request.action {
            Action::Replace { .. } if has_label => {
                let order_ids =
                    self.iterate_creations(request).map_while(|(_, previous)| Some(previous?.0));
                order_ids.take(MAX_REPLACE_CHAIN_LENGTH).collect()
            }
            _ => self.find_chain(request).order_ids,
        }
    }

    #[inline(never)]
    fn follow_chain(&self, request: &Request) -> Chain {
        let (mut chain, mut step_count, mut has_pending_replace) = (Chain::default(), 0, false);
        for (key @ (symbol, ..), previous) in self.iterate_creations(request) {
            step_count += 1;
            let Some((previous, request_id)) = previous else {
                chain.is_ambiguous |=
                    self.pending.contains_key(&key) && self.find_creation(key).is_some();
                break;
            };
            let later = (symbol, previous, request_id)..(symbol, previous, request.request_id);
            chain.is_ambiguous |= self.pending.range(later).next().is_some();
            // A failure for any reason can hide a duplicate, which a later replace would reveal.
            let may_be_duplicate = self.pending.get(&key).copied();
            chain.is_ambiguous |= may_be_duplicate.unwrap_or(has_pending_replace);
            // If the id is a duplicate, an earlier cancel removes the order at which the chain stops.
            chain.is_ambiguous |= may_be_duplicate.is_some()
                && !request.action.is_status_request()
                && self.first_cancel_ids.get(&key).is_some_and(|&id| id < request.request_id);
            has_pending_replace |= may_be_duplicate.is_some();
            chain.order_ids.truncate(MAX_CHAIN_LENGTH - 1);
            chain.order_ids.push(previous);
        }
        charge_reductions(step_count);
        chain
    }

    /// Iterates from the id that `request` names to the ids that it has replaced.
    fn iterate_creations(&self, request: &Request) -> impl Iterator<Item = (Key, Option<Link>)> {
        let first =
            self.find_creation((request.symbol, request.action.get_order_id(), request.request_id));
        std::iter::successors(first, |&((symbol, ..), previous)| {
            previous.and_then(|(order_id, request_id)| {
                self.find_creation((symbol, order_id, request_id))
            })
        })
    }

    /// Returns the last creation of the id of `key` before the request of `key`.
    fn find_creation(&self, key: Key) -> Option<(Key, Option<Link>)> {
        self.creations
            .range(get_earlier_keys(key))
            .next_back()
            .map(|(&key, &previous)| (key, previous))
    }

    /// Returns the first replace of the id of `key` after the request of `key`.
    fn find_successor(&self, key @ (symbol, order_id, _): Key) -> Option<Key> {
        let mut later = self.by_previous_id.range(key..=(symbol, order_id, RequestId(u64::MAX)));
        later.next().map(|(&(.., request_id), &created)| (symbol, created, request_id))
    }

    /// Returns the earlier replaces of the id of `key`, each with the id for which that then stood.
    fn list_dependents(&self, key: Key) -> Vec<(Key, Option<Link>)> {
        let describe = |(&named @ (symbol, _, request_id), &created): (&Key, _)| {
            ((symbol, created, request_id), self.find_creation(named).and_then(|(_, alias)| alias))
        };
        self.by_previous_id.range(get_earlier_keys(key)).map(describe).collect()
    }

    fn insert_creation(
        &mut self,
        key @ (symbol, created, request_id): Key,
        previous: Option<Link>,
    ) {
        if let Some(Some((replaced, _))) = self.creations.insert(key, previous) {
            charge_reductions(1);
            self.by_previous_id.remove(&(symbol, replaced, request_id));
        }
        self.by_previous_id
            .extend(previous.map(|(previous, _)| ((symbol, previous, request_id), created)));
    }

    fn remove_creation(&mut self, key: Key) {
        self.insert_creation(key, None);
        self.creations.remove(&key);
        self.pending.remove(&key);
        self.first_cancel_ids.remove(&key);
    }
}

fn get_earlier_keys(key @ (symbol, order_id, _): Key) -> std::ops::Range<Key> {
    (symbol, order_id, RequestId(0))..key
}

fn get_replaced_id(action: &Action) -> Option<OrderId> {
    matches!(action, Action::Replace { .. }).then(|| action.get_order_id())
}

#[cfg(test)]
mod tests;
