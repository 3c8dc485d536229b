//! The rules by which reports change the links of replaces. They decide the outcomes of logged cancels.

use super::{IdChange, NewIdState};
use lotus_types::{OrderId, Report, RequestId, Symbol, charge_reductions};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// An order id, and a request that names it.
pub type LinkKey = (Symbol, OrderId, RequestId);

/// What the owner of a [`Links`] stores in each link.
pub trait LinkData: Copy + Default {
    /// Called when the link takes over the replaced id of `parent`.
    fn inherit_from(&mut self, _parent: Self) {}
    /// Called when the retry of its parent gives an order the link's replaced id.
    fn handle_retry(&mut self) {}
}

impl LinkData for () {}

/// A replace that changes an order's id, and has failed or has no outcome yet.
#[derive(Clone, Copy, Default)]
pub struct Link<T> {
    /// The replaced id, and the request as of which it is meant. `None` once another order has it.
    previous: Option<(OrderId, RequestId)>,
    /// The other id that the FIX name of the replaced id can mean. Only the ledger knows which it does.
    pub native_id: Option<OrderId>,
    /// The state of its new id.
    pub state: NewIdState,
    /// The owner's data.
    pub data: T,
}

impl<T> Link<T> {
    /// Returns the replaced id and the request as of which it is meant, unless another order has it.
    pub fn get_previous(&self) -> Option<(OrderId, RequestId)> {
        self.previous
    }

    pub(super) fn get_valid_previous(&self) -> Option<(OrderId, RequestId)> {
        self.previous.filter(|_| self.state.is_valid())
    }

    fn replaces_id(&self, order_id: OrderId) -> bool {
        self.get_valid_previous().is_some_and(|(previous_id, _)| {
            previous_id == order_id || self.native_id == Some(order_id)
        })
    }
}

/// Links of one connection, each under its new id and its request id.
#[derive(Default)]
pub struct Links<T> {
    links: BTreeMap<LinkKey, Link<T>>,
    /// The new ids of the same replaces, by `previous` and their own request id.
    by_previous_id: BTreeMap<(LinkKey, RequestId), OrderId>,
    /// The links that may be in [`NewIdState::MassCanceled`].
    mass_canceled_keys: Vec<LinkKey>,
}

impl<T: LinkData> Links<T> {
    /// Returns the number of links.
    #[inline(always)]
    pub fn get_count(&self) -> usize {
        self.links.len()
    }

    /// Iterates over the new and the previous id of every link.
    pub fn iterate_ids(&self) -> impl Iterator<Item = OrderId> {
        let list_ids =
            |(key, link): (&LinkKey, &Link<T>)| [Some(key.1), link.previous.map(|it| it.0)];
        self.links.iter().flat_map(list_ids).flatten()
    }

    /// Iterates over the instrument of every link.
    pub fn iterate_symbols(&self) -> impl Iterator<Item = Symbol> {
        self.links.keys().map(|key| key.0)
    }

    /// Returns the link at `key`.
    pub fn get_mut(&mut self, key: LinkKey) -> Option<&mut Link<T>> {
        self.links.get_mut(&key)
    }

    /// Adds the replace of `previous_id`. Without that id, it only hides the earlier links of its new id.
    pub fn insert_link(&mut self, key: LinkKey, previous_id: Option<OrderId>, state: NewIdState) {
        let previous = previous_id.map(|order_id| (order_id, key.2));
        let old = self.links.insert(key, Link { previous, state, ..Link::default() });
        self.update_index(key, old.and_then(|link| link.previous), previous);
        if state == NewIdState::MassCanceled {
            self.mass_canceled_keys.push(key);
        }
    }

    /// Applies the session's next report in a partition. `is_in_partition` selects its instruments.
    pub fn apply_report(&mut self, report: &Report, is_in_partition: impl Fn(Symbol) -> bool) {
        self.apply_change(report.symbol, IdChange::from(&report.kind), is_in_partition);
    }

    pub(super) fn apply_change(
        &mut self,
        symbol: Symbol,
        change: IdChange,
        is_in_partition: impl Fn(Symbol) -> bool,
    ) {
        match change {
            IdChange::None => {}
            IdChange::Created(request_id, order_id, source_id) => {
                self.record_creation((symbol, order_id, request_id), source_id);
                // The previous order with this id has ended before the later replaces.
                self.set_states((symbol, order_id, request_id), NewIdState::Unused);
                source_id.inspect(|&source_id| self.remove_links((symbol, source_id, request_id)));
            }
            IdChange::Found(request_id, order_id) => {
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
    fn set_states(&mut self, key: LinkKey, state: NewIdState) {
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
    pub fn record_creation(&mut self, key @ (symbol, ..): LinkKey, source_id: Option<OrderId>) {
        let dependents = self.iterate_dependents((symbol, key.1, RequestId(0))..=key);
        let dependents = Vec::from_iter(dependents.filter(|dependent| dependent.2 < key.2));
        charge_reductions(dependents.len());
        for dependent in dependents {
            let parent = self.find_parent(symbol, self.links[&dependent]);
            let parent = parent.map(|(_, link)| link);
            // The retry of a failed replace gives the id to the order that it stood for.
            if parent.zip(source_id).is_none_or(|(link, order_id)| !link.replaces_id(order_id)) {
                self.inherit_previous(dependent, parent.unwrap_or_default());
            } else {
                self.links.entry(dependent).and_modify(|link| link.data.handle_retry());
            }
        }
        self.remove_link(key);
        self.remove_links(key);
    }

    /// Iterates from the id of `key` to the ids that it has replaced.
    pub fn iterate_links(&self, key: LinkKey) -> impl Iterator<Item = (LinkKey, Link<T>)> {
        std::iter::successors(self.find_link(key), |&((symbol, ..), link)| {
            self.find_parent(symbol, link)
        })
    }

    /// Returns the last replace that creates the id of `key` before the request of `key`.
    pub fn find_link(&self, key @ (symbol, order_id, _): LinkKey) -> Option<(LinkKey, Link<T>)> {
        let mut earlier_links = self.links.range((symbol, order_id, RequestId(0))..key);
        earlier_links.next_back().map(|(&key, &link)| (key, link))
    }

    /// Returns the first replace that creates the id of `key` after the request of `key`.
    pub fn find_next_link(&self, key: LinkKey) -> Option<(LinkKey, Link<T>)> {
        let mut later_links = self.links.range(get_later_keys(key));
        later_links.find(|later| *later.0 != key).map(|(&key, &link)| (key, link))
    }

    /// Returns the replace that creates the previous id of `link`.
    pub fn find_parent(&self, symbol: Symbol, link: Link<T>) -> Option<(LinkKey, Link<T>)> {
        link.previous
            .and_then(|(order_id, request_id)| self.find_link((symbol, order_id, request_id)))
    }

    /// Iterates over the links whose previous id and request are among `keys`.
    pub fn iterate_dependents(
        &self,
        keys: RangeInclusive<LinkKey>,
    ) -> impl Iterator<Item = LinkKey> {
        let range = (*keys.start(), RequestId(0))..=(*keys.end(), RequestId(u64::MAX));
        (self.by_previous_id.range(range))
            .map(|(&((symbol, ..), request_id), &new_id)| (symbol, new_id, request_id))
    }

    /// Makes the link at `key` replace the id that `parent` does, if any.
    fn inherit_previous(&mut self, key: LinkKey, parent: Link<T>) {
        let Some(link) = self.links.get_mut(&key) else { return };
        let old_previous = std::mem::replace(&mut link.previous, parent.get_valid_previous());
        link.native_id = parent.native_id;
        link.data.inherit_from(parent.data);
        self.update_index(key, old_previous, parent.get_valid_previous());
    }

    fn update_index(
        &mut self,
        (symbol, new_id, request_id): LinkKey,
        old_previous: Option<(OrderId, RequestId)>,
        previous: Option<(OrderId, RequestId)>,
    ) {
        let get_index_key = |(order_id, as_of_id)| ((symbol, order_id, as_of_id), request_id);
        if let Some(old_previous) = old_previous {
            charge_reductions(1);
            self.by_previous_id.remove(&get_index_key(old_previous));
        }
        if let Some(previous) = previous {
            self.by_previous_id.insert(get_index_key(previous), new_id);
        }
    }

    /// Removes the link at `key`, if there is one.
    pub fn remove_link(&mut self, key: LinkKey) {
        if let Some(link) = self.links.remove(&key) {
            self.update_index(key, link.previous, None);
        }
    }

    /// Removes the replaces that create the id of `key` before the request of `key`.
    fn remove_links(&mut self, key: LinkKey) {
        while let Some((earlier, _)) = self.find_link(key) {
            self.remove_link(earlier);
        }
    }
}

fn get_later_keys(key @ (symbol, order_id, _): LinkKey) -> RangeInclusive<LinkKey> {
    key..=(symbol, order_id, RequestId(u64::MAX))
}
