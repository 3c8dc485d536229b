//! Remembers replaces that may not have taken effect, so that a cancel never misses its order.

use foldhash::fast::FixedState;
use lotus_types::{Action, OrderId, Request, RequestId, Symbol, charge_reductions};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

/// Failed replaces remembered per connection. Overflow forgets the oldest.
const FAILED_CAPACITY: usize = 4096;
/// Longest chain of ids that one cancel carries.
const MAX_CHAIN_LENGTH: usize = 1024;

#[derive(Clone, Copy)]
struct Rename {
    previous: OrderId,
    request_id: RequestId,
    has_failed: bool,
}

/// The replaces of one connection that have failed or have no outcome yet.
pub(super) struct Renames {
    by_new_id: HashMap<(Symbol, OrderId), Rename, FixedState>,
    /// The new ids of the same renames. No list is empty.
    by_previous_id: HashMap<(Symbol, OrderId), SmallVec<[OrderId; 2]>, FixedState>,
    failed: VecDeque<(Symbol, OrderId, RequestId)>,
    /// No rename has had a higher id, so a member whose ids increase needs no lookup for an order.
    highest_order_id: OrderId,
}

impl Renames {
    /// Members choose order ids, so `hash_seed` must be unpredictable to them.
    pub fn new(hash_seed: u64) -> Self {
        Self {
            by_new_id: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            by_previous_id: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            failed: VecDeque::new(),
            highest_order_id: OrderId(0),
        }
    }

    /// Records a request that has arrived from the client.
    #[inline]
    pub fn handle_request(&mut self, request: &Request) {
        if let Some(created) = request.action.get_created_order_id()
            && (self.may_contain(created) || matches!(request.action, Action::Replace { .. }))
        {
            self.record_creation(request, created);
        }
    }

    #[inline(always)]
    fn may_contain(&self, order_id: OrderId) -> bool {
        order_id <= self.highest_order_id && !self.by_new_id.is_empty()
    }

    #[inline(never)]
    fn record_creation(&mut self, request: &Request, created: OrderId) {
        let Request { request_id, symbol, action } = *request;
        if self.may_contain(created) {
            // The id names a different order from now on, so no chain may lead to it.
            self.remove(symbol, created);
            for new_id in self.by_previous_id.remove(&(symbol, created)).into_iter().flatten() {
                charge_reductions(1);
                self.by_new_id.remove(&(symbol, new_id));
            }
        }
        if let Action::Replace { order_id, .. } = action {
            // An id from a failed replace never named the order, so the chain bypasses it.
            let failed = self.by_new_id.get(&(symbol, order_id)).filter(|rename| rename.has_failed);
            let previous = failed.map_or(order_id, |rename| rename.previous);
            if previous != created {
                self.highest_order_id = self.highest_order_id.max(previous).max(created);
                let rename = Rename { previous, request_id, has_failed: false };
                self.by_new_id.insert((symbol, created), rename);
                self.by_previous_id.entry((symbol, previous)).or_default().push(created);
            }
        }
    }

    /// Records the outcome of a request.
    #[inline]
    pub fn handle_outcome(&mut self, request: &Request, has_failed: bool) {
        if let Action::Replace { new_order_id, .. } = request.action {
            self.record_outcome(request, new_order_id, has_failed);
        }
    }

    #[inline(never)]
    fn record_outcome(&mut self, request: &Request, new_order_id: OrderId, has_failed: bool) {
        let key = (request.symbol, new_order_id);
        let Some(rename) = self.by_new_id.get_mut(&key) else { return };
        if rename.request_id != request.request_id {
            return;
        }
        if !has_failed {
            return self.remove(request.symbol, new_order_id);
        }
        rename.has_failed = true;
        self.failed.push_back((request.symbol, new_order_id, request.request_id));
        if self.failed.len() > FAILED_CAPACITY
            && let Some((symbol, new_id, request_id)) = self.failed.pop_front()
            && self.by_new_id.get(&(symbol, new_id)).is_some_and(|old| old.request_id == request_id)
        {
            self.remove(symbol, new_id);
        }
    }

    /// Returns the ids that the target of a cancel may still have, newest first.
    #[inline]
    pub fn get_previous_order_ids(&self, request: &Request) -> Vec<OrderId> {
        match request.action.is_cancel() && self.may_contain(request.action.get_order_id()) {
            true => self.follow_chain(request),
            false => Vec::new(),
        }
    }

    #[inline(never)]
    fn follow_chain(&self, request: &Request) -> Vec<OrderId> {
        let get_previous = |order_id: &OrderId| {
            let rename = self.by_new_id.get(&(request.symbol, *order_id))?;
            (rename.request_id < request.request_id).then_some(rename.previous)
        };
        std::iter::successors(get_previous(&request.action.get_order_id()), get_previous)
            .take(MAX_CHAIN_LENGTH)
            .inspect(|_| charge_reductions(1))
            .collect()
    }

    fn remove(&mut self, symbol: Symbol, new_id: OrderId) {
        if let Some(rename) = self.by_new_id.remove(&(symbol, new_id))
            && let Entry::Occupied(mut new_ids) =
                self.by_previous_id.entry((symbol, rename.previous))
        {
            charge_reductions(new_ids.get().len() / 64);
            new_ids.get_mut().retain(|id| *id != new_id);
            if new_ids.get().is_empty() {
                new_ids.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{Price, Quantity, Side, TimeInForce};

    fn create_request(request_id: u64, action: Action) -> Request {
        Request { request_id: RequestId(request_id), symbol: "A".parse().unwrap(), action }
    }

    fn send_replace(renames: &mut Renames, request_id: u64, from: u64, to: u64) -> Request {
        let action = Action::Replace {
            order_id: OrderId(from),
            new_order_id: OrderId(to),
            side: Side::Buy,
            price: Price(1),
            quantity: Quantity(1),
        };
        let request = create_request(request_id, action);
        renames.handle_request(&request);
        request
    }

    fn get_chain(renames: &Renames, order_id: u64) -> Vec<u64> {
        let cancel = Action::Cancel { order_id: OrderId(order_id), side: Side::Buy };
        let chain = renames.get_previous_order_ids(&create_request(u64::MAX, cancel));
        chain.iter().map(|order_id| order_id.0).collect()
    }

    #[test]
    fn follows_replaces_until_they_succeed() {
        let mut renames = Renames::new(1);
        let first = send_replace(&mut renames, 1, 10, 11);
        let second = send_replace(&mut renames, 2, 11, 12);
        assert_eq!(get_chain(&renames, 12), [11, 10]);

        renames.handle_outcome(&first, false);
        renames.handle_outcome(&second, true);
        assert_eq!(get_chain(&renames, 12), [11]);
    }

    #[test]
    fn keeps_the_chain_short_when_every_replace_fails() {
        let mut renames = Renames::new(1);
        for order_id in 1..10_000 {
            let request = send_replace(&mut renames, order_id, order_id, order_id + 1);
            renames.handle_outcome(&request, true);
        }
        assert_eq!(get_chain(&renames, 10_000), [1]);
        assert_eq!(renames.by_new_id.len(), FAILED_CAPACITY);
    }

    #[test]
    fn does_not_lead_to_a_new_order_that_reuses_an_id() {
        let mut renames = Renames::new(1);
        let request = send_replace(&mut renames, 1, 10, 11);
        renames.handle_outcome(&request, true);
        let action = Action::New {
            order_id: OrderId(10),
            side: Side::Buy,
            price: None,
            quantity: Quantity(1),
            time_in_force: TimeInForce::Day,
            options: Default::default(),
        };
        renames.handle_request(&create_request(2, action));

        assert_eq!(get_chain(&renames, 11), [0; 0]);
    }
}
