//! Bounds the memory of failed replaces (`journal/bug-expired_duplicate_replace_redirects_cancel.md`).
//!
//! The gateway does not know the live ids, so a chain never skips an id that may be live. A link
//! stays beyond its expiry while another request depends on it. If too many do, the oldest is evicted
//! and its dependents become incomplete: the ledger refuses their cancels unless it finds the order.

use super::{Key, Link, NewIdState, Renames, get_later_keys};
use lotus_types::{OrderId, RequestId, Symbol, charge_reductions};
use std::collections::{BTreeSet, VecDeque};

/// The failed replaces that a connection can name, and the expired ones that it retains at most.
pub(super) const FAILED_CAPACITY: usize = 4096;
/// Each failure adds one link and at most two checks, so this count keeps `unchecked_keys` short.
const CHECKS_PER_FAILURE: usize = 3;

pub(super) struct FailedLinks {
    capacity: usize,
    /// In the order of their outcomes.
    recent_keys: VecDeque<Key>,
    /// The expired links, oldest request first.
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
    pub(crate) fn count_links(&self) -> usize {
        self.links.len()
    }

    #[inline(never)]
    pub(super) fn record_failure(&mut self, key: Key) {
        let failed = &mut self.failed;
        failed.recent_keys.push_back(key);
        if failed.recent_keys.len() > failed.capacity
            && let Some(expired @ (symbol, order_id, request_id)) = failed.recent_keys.pop_front()
            && self.links.contains_key(&expired)
        {
            failed.retained_keys.insert((request_id, symbol, order_id));
            failed.unchecked_keys.push(expired);
        }
        for _ in 0..CHECKS_PER_FAILURE {
            self.failed.unchecked_keys.pop().inspect(|&key| self.remove_unused_link(key));
        }
        if self.failed.retained_keys.len() > self.failed.capacity
            && let Some(&(request_id, symbol, order_id)) = self.failed.retained_keys.first()
        {
            // Its removal must not expose an earlier replace that creates the same id.
            let range = (symbol, order_id, RequestId(0))..=(symbol, order_id, request_id);
            while let Some((&key, &link)) = self.links.range(range.clone()).next() {
                self.evict_link(key, link);
            }
        }
    }

    /// Removes the link at `key` if it has expired, hides no earlier one, and has no dependents.
    fn remove_unused_link(&mut self, key @ (symbol, order_id, request_id): Key) {
        if self.failed.retained_keys.contains(&(request_id, symbol, order_id))
            && self.find_link(key).is_none()
            && self.iterate_dependents(self.get_dependent_keys(key)).next().is_none()
            && self.pending_cancels.range(self.get_dependent_keys(key)).next().is_none()
        {
            let parent = self.find_parent(symbol, self.links[&key]);
            self.failed.unchecked_keys.extend(parent.map(|(key, _)| key));
            self.remove_link(key);
        }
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
        self.remove_link(key);
    }

    /// Returns the keys of the requests that name the id of `key` before another replace creates it.
    fn get_dependent_keys(&self, key: Key) -> std::ops::RangeInclusive<Key> {
        let first = (key.0, key.1, RequestId(key.2.0.saturating_add(1)));
        let next = self.links.range(get_later_keys(first)).next();
        next.map_or(get_later_keys(first), |(&next, _)| first..=next)
    }
}
