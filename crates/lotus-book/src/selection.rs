//! Yields chosen orders by book and ascending reference, in steps of bounded cost.

use crate::owners::{GroupKey, LIST_TAG, Owner, create_group_key, create_owner_keys};
use crate::pool::{BookIndex, OrderPool, VISITS_PER_STEP};
use crate::store::OrderStore;
use crate::{BookRef, RestingOrder};
use lotus_types::{OrderId, Sequence, SessionId, Side, charge_reductions};
use std::collections::BTreeSet;
use std::ops::Range;

/// The orders of a group that are prefetched together, so that their page walks overlap.
const PREFETCH_COUNT: u8 = 16;

/// Which of an owner's orders to select.
#[derive(Clone, Debug)]
pub struct OrderFilter {
    /// The books.
    pub books: Range<BookIndex>,
    /// `None` selects both sides.
    pub side: Option<Side>,
    /// Whether only day orders are selected.
    pub is_day_only: bool,
}

impl OrderFilter {
    /// Returns the keys of the selected groups of `owner`, with one range for each class.
    fn iterate_key_ranges(&self, owner: Owner) -> impl Iterator<Item = Range<GroupKey>> {
        let classes =
            [Side::Buy, Side::Sell].into_iter().flat_map(|side| [(side, true), (side, false)]);
        classes
            .filter(|&(side, is_day)| {
                self.side.unwrap_or(side) == side && (is_day || !self.is_day_only)
            })
            .map(move |class| {
                let get_key = |book| create_group_key(owner, class, book);
                get_key(self.books.start)..get_key(self.books.end)
            })
    }
}

/// A position among the orders of a session that enters none. It is part of the snapshot format.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct OwnerCursor {
    key: GroupKey,
    order_id: OrderId,
}

impl OwnerCursor {
    /// Returns the book of its order.
    pub fn get_book(self) -> BookIndex {
        (self.key >> 32) as BookIndex
    }
}

/// A resting order. It is valid until that order changes.
#[derive(Clone, Copy, Debug)]
pub struct SelectedOrder {
    /// The order's owner.
    pub session: SessionId,
    /// The owner's name for it.
    pub order_id: OrderId,
    pub(crate) slot: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    book: BookIndex,
    reference: Sequence,
    slot: u32,
    /// Whether the rest of the order's group is selected too.
    is_group: bool,
    /// The link to the group's first order that is not prefetched, and the prefetched ones after `slot`.
    prefetch_link: u32,
    prefetched_count: u8,
}

impl Run {
    #[inline]
    fn new(pool: &OrderPool, slot: u32, is_group: bool) -> Self {
        let order = &pool.orders[slot];
        let (book, reference, prefetch_link) = (order.book, order.reference, order.owner_next);
        Self { book, reference, slot, is_group, prefetch_link, prefetched_count: 0 }
    }

    /// Returns the run that continues at `slot`, the next order of the group.
    #[inline]
    fn advance_to(mut self, pool: &OrderPool, slot: u32) -> Self {
        if self.prefetched_count <= PREFETCH_COUNT / 4 {
            while self.prefetched_count < PREFETCH_COUNT && self.prefetch_link < LIST_TAG {
                pool.prefetch_removal(self.prefetch_link);
                self.prefetch_link = pool.orders[self.prefetch_link].owner_next;
                self.prefetched_count += 1;
            }
        }
        self.prefetched_count -= 1;
        Self { reference: pool.orders[slot].reference, slot, ..self }
    }
}

/// A set of orders. While it is in use, only orders that it has yielded may change. Orders may be
/// added only before the first is taken, or when it is empty.
#[derive(Default)]
pub struct Selection {
    runs: BTreeSet<Run>,
    /// The run of the last order that was taken, while it precedes all `runs`.
    current_run: Option<Run>,
    /// The groups that the unfinished [`add_owner`](Self::add_owner) has yet to add.
    key_ranges: Vec<Range<GroupKey>>,
    /// Where the unfinished [`add_book`](Self::add_book) continues.
    next_order: Option<RestingOrder>,
}

impl Selection {
    /// Takes one step in adding orders of `owner`. It must be repeated until it returns true.
    pub fn add_owner(&mut self, pool: &mut OrderPool, owner: Owner, filter: &OrderFilter) -> bool {
        if self.key_ranges.is_empty() {
            if !pool.owners.group_orders(&mut pool.orders, owner) {
                return false;
            }
            self.key_ranges.extend(filter.iterate_key_ranges(owner));
        }
        let keys = self.key_ranges.pop().expect("every filter selects a class");
        let mut groups = pool.owners.iterate_groups(keys.clone());
        let first_groups = groups.by_ref().take(VISITS_PER_STEP);
        self.runs.extend(first_groups.map(|(_, slot)| Run::new(pool, slot, true)));
        self.key_ranges.extend(groups.next().map(|(key, _)| key..keys.end));
        self.key_ranges.is_empty()
    }

    /// Takes one step in adding the selected orders of `book`. It must be repeated until it returns true.
    pub fn add_book(
        &mut self,
        book: BookRef<'_>,
        is_selected: impl Fn(&RestingOrder) -> bool,
    ) -> bool {
        let mut orders = book.iterate_live_orders_from(self.next_order).fuse();
        for order in orders.by_ref().take(VISITS_PER_STEP).filter(is_selected) {
            charge_reductions(3);
            self.add_order(book, order.session, order.order_id);
        }
        self.next_order = orders.next();
        self.next_order.is_none()
    }

    /// Adds the order that `session` calls `order_id`, if it rests in `book`.
    pub fn add_order(&mut self, book: BookRef<'_>, session: SessionId, order_id: OrderId) {
        let slot = book.find_slot(session, order_id);
        self.runs.extend(slot.map(|slot| Run::new(book.store.pool, slot, false)));
    }

    /// Returns the book of the next order.
    #[inline]
    pub fn get_next_book(&self) -> Option<BookIndex> {
        self.current_run.as_ref().or_else(|| self.runs.first()).map(|run| run.book)
    }

    /// Removes the next order from the selection.
    #[inline]
    pub fn take_order(&mut self, pool: &OrderPool) -> Option<SelectedOrder> {
        charge_reductions(1);
        let run @ Run { slot, is_group, .. } =
            self.current_run.take().or_else(|| self.runs.pop_first())?;
        let order = &pool.orders[slot];
        if is_group && order.owner_next < LIST_TAG {
            let run = run.advance_to(pool, order.owner_next);
            match self.runs.first().is_none_or(|first| run < *first) {
                true => self.current_run = Some(run),
                false => _ = self.runs.insert(run),
            }
        }
        Some(SelectedOrder { session: order.session, order_id: order.order_id, slot })
    }
}

impl BookRef<'_> {
    /// Returns the order that `session` calls `order_id`, for a [`BookCommand::Cancel`](crate::BookCommand::Cancel).
    #[inline]
    pub fn select_order(&self, session: SessionId, order_id: OrderId) -> Option<SelectedOrder> {
        self.find_slot(session, order_id).map(|slot| SelectedOrder { session, order_id, slot })
    }
}

impl OrderPool {
    /// Takes one step in indexing the orders of `owner`, and returns whether that is complete. No
    /// [`Selection`] may be in use.
    pub fn group_orders(&mut self, owner: Owner) -> bool {
        self.owners.group_orders(&mut self.orders, owner)
    }

    /// Returns the first book with a selected order of `owner`, whose orders must be grouped.
    pub fn find_first_book(&self, owner: Owner, filter: &OrderFilter) -> Option<BookIndex> {
        let groups = filter
            .iterate_key_ranges(owner)
            .filter_map(|keys| self.owners.iterate_groups(keys).next());
        groups.map(|(_, slot)| self.orders[slot].book).min()
    }

    /// Returns the orders of `session`, which must be grouped, from `start` on. If that order was
    /// canceled, it repeats those of the same book, side and class.
    pub fn iterate_session_orders(
        &self,
        session: SessionId,
        start: Option<OwnerCursor>,
    ) -> impl Iterator<Item = (OwnerCursor, RestingOrder)> {
        let keys = create_owner_keys(Owner::Session(session));
        let groups = self.owners.iterate_groups(start.map_or(keys.start, |it| it.key)..keys.end);
        groups.flat_map(move |(key, head)| {
            let store = OrderStore { pool: self, book: self.orders[head].book };
            let first = (start.filter(|start| start.key == key))
                .and_then(|start| store.find_slot(store.create_key(session, start.order_id)));
            let find_next =
                |&slot: &u32| Some(self.orders[slot].owner_next).filter(|&it| it < LIST_TAG);
            std::iter::successors(first.or(Some(head)), find_next).map(move |slot| {
                let order = store.get_order(slot);
                (OwnerCursor { key, order_id: order.order_id }, order)
            })
        })
    }

    /// Returns whether `owner` has an order that rested when a [`Selection`] last added `owner`.
    pub fn has_selectable_orders(&self, owner: Owner) -> bool {
        self.owners.has_orders(owner)
    }
}
