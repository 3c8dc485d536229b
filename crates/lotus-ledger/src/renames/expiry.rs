//! Bounds the memory of failed replaces (`journal/bugs/expired_duplicate_replace_redirects_cancel.md`).
//!
//! The gateway does not know the live ids, so a chain never skips an id that may be live. A link
//! stays beyond its expiry while another request depends on it. If too many do, the oldest is evicted
//! and its dependents become incomplete: the ledger refuses their cancels unless it finds the order.
//! A link without dependents stays until `2 * capacity` later failures, since a replace may yet name it.

use super::{IdChange, Key, Link, NewIdState, Renames, get_later_keys};
use lotus_types::{OrderId, RequestId, Symbol, charge_reductions};
use std::collections::{BTreeSet, VecDeque};

/// The later failures after which a link expires, and the expired links with dependents at most.
pub(super) const FAILED_CAPACITY: usize = 4096;
/// Each failure makes one link removable and adds at most two checks, so this count keeps `unchecked_keys` short.
const CHECKS_PER_FAILURE: usize = 3;

pub(super) struct FailedLinks {
    capacity: usize,
    /// The last `2 * capacity` failures, in the order of their outcomes.
    recent_keys: VecDeque<Key>,
    /// The expired links that had dependents or are removable, oldest request first.
    retained_keys: BTreeSet<(RequestId, Symbol, OrderId)>,
    /// Links that may have expired and have no dependents.
    unchecked_keys: Vec<Key>,
}

impl Default for FailedLinks {
    fn default() -> Self {
        let (recent_keys, retained_keys, unchecked_keys) = Default::default();
        Self { capacity: FAILED_CAPACITY, recent_keys, retained_keys, unchecked_keys }
    }
}

impl FailedLinks {
    fn retain_key(&mut self, (symbol, order_id, request_id): Key) {
        self.retained_keys.insert((request_id, symbol, order_id));
    }

    pub fn remove_key(&mut self, (symbol, order_id, request_id): Key) {
        self.retained_keys.remove(&(request_id, symbol, order_id));
    }
}

impl Renames {
    #[cfg(test)]
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        Self { failed: FailedLinks { capacity, ..Default::default() }, ..Default::default() }
    }

    #[cfg(test)]
    pub(crate) fn count_links(&self, is_removable: bool) -> usize {
        self.links.values().filter(|link| link.is_removable == is_removable).count()
    }

    #[inline(never)]
    pub(super) fn record_failure(&mut self, key: Key) {
        self.failed.recent_keys.push_back(key);
        if let Some(&expired) = self.failed.recent_keys.iter().nth_back(self.failed.capacity)
            && self.links.contains_key(&expired)
            && self.has_dependents(expired)
        {
            self.failed.retain_key(expired);
        }
        if self.failed.recent_keys.len() > 2 * self.failed.capacity
            && let Some(oldest) = self.failed.recent_keys.pop_front()
            && let Some(link) = self.links.get_mut(&oldest)
        {
            link.is_removable = true;
            self.failed.retain_key(oldest);
            self.failed.unchecked_keys.push(oldest);
        }
        for _ in 0..CHECKS_PER_FAILURE {
            self.failed.unchecked_keys.pop().inspect(|&key| self.remove_unused_link(key));
        }
        // At most two iterations, one for each `retain_key` above.
        while self.failed.retained_keys.len() > self.failed.capacity
            && let Some(&(request_id, symbol, order_id)) = self.failed.retained_keys.first()
        {
            // Its removal must not expose an earlier replace that creates the same id.
            let range = (symbol, order_id, RequestId(0))..=(symbol, order_id, request_id);
            while let Some((&key, &link)) = self.links.range(range.clone()).next() {
                self.evict_link(key, link);
            }
        }
    }

    /// Removes the link at `key` if it is removable, hides no earlier one, and has no dependents.
    fn remove_unused_link(&mut self, key @ (symbol, ..): Key) {
        if self.links.get(&key).is_some_and(|link| link.is_removable)
            && self.find_link(key).is_none()
            && !self.has_dependents(key)
        {
            let parent = self.find_parent(symbol, self.links[&key]);
            self.failed.unchecked_keys.extend(parent.map(|(key, _)| key));
            self.forget_link(key);
        }
    }

    /// Removes the link at `key`, and records its new id unless that stands for no order.
    fn forget_link(&mut self, key @ (symbol, order_id, request_id): Key) {
        let link = self.links[&key];
        let is_order_absent = link.is_previous_absent
            && !link.may_lack_ids()
            && self.find_parent(symbol, link).is_none();
        if !link.is_exhausted && !is_order_absent {
            self.forgotten.get_or_insert_default().insert_id((symbol, order_id), request_id);
        }
        self.remove_link(key);
    }

    pub(super) fn may_be_forgotten(&self, id: (Symbol, OrderId)) -> bool {
        self.forgotten.as_ref().is_some_and(|forgotten| forgotten.may_contain_id(id))
    }

    /// Records that the ids in `change` have named an order, and not a forgotten replace.
    pub(super) fn record_used_ids(&mut self, symbol: Symbol, change: IdChange) {
        let Some(forgotten) = &mut self.forgotten else { return };
        let request_id = match change {
            IdChange::Created(request_id, ..) | IdChange::Removed(request_id, _) => {
                Some(request_id)
            }
            IdChange::MassCanceled(_) => self.pending_mass_cancels.first().copied(),
            _ => None,
        };
        // A forgotten replace may have reused the id since that request.
        if request_id.is_some_and(|id| id < forgotten.last_request_id) {
            return;
        }
        if let IdChange::Created(_, order_id, _) = change {
            forgotten.record_use((symbol, order_id));
        }
        let Some(order_id) = change.get_lost_id() else { return };
        forgotten.record_use((symbol, order_id));
        // The order's creation has detached the dependents that preceded it.
        let keys = get_later_keys((symbol, order_id, RequestId(0)));
        for key in Vec::from_iter(self.iterate_dependents(keys)) {
            charge_reductions(1);
            self.links.entry(key).and_modify(|link| link.may_lack_parent = false);
        }
    }

    fn has_dependents(&self, key: Key) -> bool {
        self.iterate_dependents(self.get_dependent_keys(key)).next().is_some()
            || self.pending_cancels.range(self.get_dependent_keys(key)).next().is_some()
    }

    fn evict_link(&mut self, key: Key, link: Link) {
        for child in Vec::from_iter(self.iterate_dependents(self.get_dependent_keys(key))) {
            charge_reductions(1);
            if self.links[&child].is_previous_absent && link.state == NewIdState::Unused {
                self.inherit_previous(child, Some(link));
            } else {
                self.links.entry(child).and_modify(|child| child.native_id = None);
            }
            // Even an absent id can become that of the order, by a retry of its replace.
            self.links.entry(child).and_modify(|child| child.is_incomplete = true);
        }
        for (_, max_length) in self.pending_cancels.range_mut(self.get_dependent_keys(key)) {
            charge_reductions(1);
            *max_length = 0;
        }
        self.forget_link(key);
    }

    /// Returns the keys of the requests that name the id of `key` before another replace creates it.
    fn get_dependent_keys(&self, key: Key) -> std::ops::RangeInclusive<Key> {
        let first = (key.0, key.1, RequestId(key.2.0.saturating_add(1)));
        let next = self.links.range(get_later_keys(first)).next();
        next.map_or(get_later_keys(first), |(&next, _)| first..=next)
    }
}
