//! Finds the orders of a session or a firm without visiting anybody else's.
//!
//! A new order joins the list of its session, which is all that ordinary requests pay. A query first
//! moves the owner's orders from there to *groups*: one list for each session, firm, book and
//! [`Class`]. So an order is visited once for grouping, and afterwards only if it is selected.
//!
//! In every list, the orders of one book have ascending references. No group is empty.

use crate::arena::{Arena, INDEX_LIMIT, NIL, Slot};
use crate::hash_index::HashIndex;
use crate::pool::{BookIndex, QueuedOrder, VISITS_PER_STEP};
use lotus_types::{FirmId, SessionId, Side, TimeInForce, charge_reductions};
use std::collections::BTreeMap;
use std::ops::Range;

/// Set in a link to a list, which precedes its first order and follows its last.
pub(crate) const LIST_TAG: u32 = INDEX_LIMIT;

/// Whose orders to select.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Owner {
    /// The orders of one session.
    Session(SessionId),
    /// The orders that were entered for this firm.
    Firm(FirmId),
}

/// The side of an order, and whether it is a day order.
pub(crate) type Class = (Side, bool);

/// Sorts by owner, class and book. The last 32 bits are the id of the other kind of owner.
pub(crate) type GroupKey = u128;

pub(crate) fn create_group_key(owner: Owner, (side, is_day): Class, book: BookIndex) -> GroupKey {
    let owner = match owner {
        Owner::Session(session) => u128::from(session.0),
        Owner::Firm(firm) => 1 << 32 | u128::from(firm.0),
    };
    owner << 66 | (side as u128) << 65 | u128::from(is_day) << 64 | u128::from(book) << 32
}

/// Returns the keys of all groups of `owner`.
pub(crate) fn create_owner_keys(owner: Owner) -> Range<GroupKey> {
    create_group_key(owner, (Side::Buy, false), 0)
        ..create_group_key(owner, (Side::Sell, true), BookIndex::MAX)
}

#[derive(Clone, Copy)]
struct Group {
    firm: FirmId,
    book: BookIndex,
    class: Class,
}

impl Group {
    fn get_keys(self, session: SessionId) -> [GroupKey; 2] {
        [(Owner::Session(session), self.firm.0), (Owner::Firm(self.firm), session.0)]
            .map(|(owner, id)| create_group_key(owner, self.class, self.book) | u128::from(id))
    }
}

#[derive(Clone, Copy)]
enum ListKind {
    /// A session's list that has been empty since its firm's last query.
    Idle,
    /// A session's list that is in `pending_lists` under this firm.
    Pending(FirmId),
    Group(Group),
}

#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct OrderList {
    head: u32,
    pub tail: u32,
    session: SessionId,
    kind: ListKind,
}

impl Slot for OrderList {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.head
    }
}

impl OrderList {
    /// Appends the order in `slot`, which already links to the tail and to this list.
    #[inline(always)]
    pub fn append_slot(&mut self, orders: &mut Arena<QueuedOrder>, slot: u32) {
        match std::mem::replace(&mut self.tail, slot) {
            LIST_TAG.. => self.head = slot,
            tail => orders[tail].owner_next = slot,
        }
    }
}

pub(crate) struct OwnerIndex {
    pub lists: Arena<OrderList>,
    /// Has every session that has had an order.
    pub session_index: HashIndex,
    /// The session lists that may hold orders of a firm.
    pending_lists: BTreeMap<FirmId, Vec<u32>>,
    /// Has each group twice: under its session and under its firm.
    groups: BTreeMap<GroupKey, u32>,
}

impl OwnerIndex {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            lists: Arena::new(),
            session_index: HashIndex::new(hash_seed),
            pending_lists: BTreeMap::new(),
            groups: BTreeMap::new(),
        }
    }

    #[inline(always)]
    pub fn hash_session(&self, session: SessionId) -> u32 {
        self.session_index.compute_hash(session.0.into(), 0)
    }

    #[inline(always)]
    fn find_session_list(&self, session: SessionId) -> Option<u32> {
        let is_match = |list| self.lists[list].session == session;
        self.session_index.find_slot(self.hash_session(session), is_match)
    }

    /// Returns the list for a new order of `session` and `firm`, and the link to it.
    #[inline(always)]
    pub fn open_session_list(&mut self, session: SessionId, firm: FirmId) -> (u32, &mut OrderList) {
        let list = match self.find_session_list(session) {
            Some(list) if matches!(self.lists[list].kind, ListKind::Pending(id) if id == firm) => {
                list
            }
            _ => self.add_pending_list(session, firm),
        };
        (list | LIST_TAG, &mut self.lists[list])
    }

    #[cold]
    fn add_pending_list(&mut self, session: SessionId, firm: FirmId) -> u32 {
        let list = self.find_session_list(session).unwrap_or_else(|| {
            let list = self.create_list(session, ListKind::Idle);
            self.session_index.insert_slot(self.hash_session(session), list);
            list
        });
        self.lists[list].kind = ListKind::Pending(firm);
        self.pending_lists.entry(firm).or_default().push(list);
        list
    }

    fn create_list(&mut self, session: SessionId, kind: ListKind) -> u32 {
        let list = self.lists.insert(OrderList { head: NIL, tail: NIL, session, kind });
        (self.lists[list].head, self.lists[list].tail) = (list | LIST_TAG, list | LIST_TAG);
        list
    }

    /// Removes the order between the links `previous` and `next` from its list.
    #[inline(always)]
    pub fn join_links(&mut self, orders: &mut Arena<QueuedOrder>, previous: u32, next: u32) {
        match previous {
            LIST_TAG.. => self.lists[previous ^ LIST_TAG].head = next,
            _ => orders[previous].owner_next = next,
        }
        if next < LIST_TAG {
            return orders[next].owner_previous = previous;
        }
        let list = &mut self.lists[next ^ LIST_TAG];
        list.tail = previous;
        if let ListKind::Group(group) = list.kind
            && previous == next
        {
            self.remove_group(group, next ^ LIST_TAG);
        }
    }

    #[cold]
    fn remove_group(&mut self, group: Group, list: u32) {
        for key in group.get_keys(self.lists[list].session) {
            charge_reductions(1);
            self.groups.remove(&key);
        }
        self.lists.remove(list);
    }

    /// Takes one step in grouping the orders of `owner`. Returns whether all of them are grouped.
    pub fn group_orders(&mut self, orders: &mut Arena<QueuedOrder>, owner: Owner) -> bool {
        charge_reductions(2);
        match owner {
            Owner::Session(session) => {
                self.find_session_list(session).is_none_or(|list| self.drain_list(orders, list))
            }
            Owner::Firm(firm) => {
                let last = self.pending_lists.get(&firm).and_then(|lists| lists.last());
                let Some(&list) = last else { return true };
                if self.drain_list(orders, list) {
                    self.pending_lists.get_mut(&firm).and_then(Vec::pop);
                    self.lists[list].kind = ListKind::Idle;
                }
                false
            }
        }
    }

    /// Moves the first orders of a session's list to their groups. Returns whether it is empty.
    fn drain_list(&mut self, orders: &mut Arena<QueuedOrder>, source: u32) -> bool {
        for _ in 0..VISITS_PER_STEP {
            let slot @ ..LIST_TAG = self.lists[source].head else { return true };
            charge_reductions(2);
            let QueuedOrder { session, firm, book, side, time_in_force, owner_next, .. } =
                orders[slot];
            orders.prefetch_slot(owner_next);
            let group = Group { firm, book, class: (side, time_in_force == TimeInForce::Day) };
            let keys = group.get_keys(session);
            let target = self.groups.get(&keys[0]).copied().unwrap_or_else(|| {
                charge_reductions(keys.len());
                let list = self.create_list(session, ListKind::Group(group));
                self.groups.extend(keys.map(|key| (key, list)));
                list
            });
            self.join_links(orders, source | LIST_TAG, owner_next);
            let order = &mut orders[slot];
            (order.owner_previous, order.owner_next) = (self.lists[target].tail, target | LIST_TAG);
            self.lists[target].append_slot(orders, slot);
        }
        false
    }

    /// Returns the key and the first order's slot of each group in `keys`.
    pub fn iterate_groups(&self, keys: Range<GroupKey>) -> impl Iterator<Item = (GroupKey, u32)> {
        charge_reductions(1);
        let groups = self.groups.range(keys).inspect(|_| charge_reductions(3));
        groups.map(|(&key, &list)| (key, self.lists[list].head))
    }

    /// Returns whether `firm` has a sale in `book`, or `None` if it has over `max_visit_count`
    /// ungrouped orders and sessions.
    pub fn find_firm_sale(
        &self,
        orders: &Arena<QueuedOrder>,
        (firm, book): (FirmId, BookIndex),
        max_visit_count: usize,
    ) -> Option<bool> {
        let has_group = |is_day| {
            let get_key = |book| create_group_key(Owner::Firm(firm), (Side::Sell, is_day), book);
            self.iterate_groups(get_key(book)..get_key(book + 1)).next().is_some()
        };
        if has_group(true) || has_group(false) {
            return Some(true);
        }
        let lists = self.pending_lists.get(&firm).into_iter().flatten();
        let find_next = |&link: &u32| (link < LIST_TAG).then(|| orders[link].owner_next);
        let mut links =
            lists.flat_map(|&list| std::iter::successors(Some(self.lists[list].head), find_next));
        let has_sale = links.by_ref().take(max_visit_count).any(|link| {
            charge_reductions(1);
            link < LIST_TAG
                && (orders[link].firm, orders[link].book, orders[link].side)
                    == (firm, book, Side::Sell)
        });
        (has_sale || links.next().is_none()).then_some(has_sale)
    }

    /// Returns whether `owner`, whose orders must be grouped, has any.
    pub fn has_orders(&self, owner: Owner) -> bool {
        self.iterate_groups(create_owner_keys(owner)).next().is_some()
    }
}
