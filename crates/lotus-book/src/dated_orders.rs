//! The expiry of good-till-date orders.

use crate::pool::BookIndex;
use crate::{Book, BookHead, Event, OrderPool};
use lotus_types::{BusinessDate, CancelReason, Sequence, charge_reductions};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

/// The good-till-date orders of a pool.
#[derive(Default)]
pub(crate) struct DatedOrders {
    /// That of the last [`BookControl::SetBusinessDate`](lotus_types::BookControl). No encoding includes it.
    pub business_date: BusinessDate,
    slots: BTreeMap<(BookIndex, BusinessDate, Sequence), u32>,
    /// The dates and books of `slots`.
    groups: BTreeSet<(BusinessDate, BookIndex)>,
}

impl OrderPool {
    /// Returns whether any book has a good-till-date order.
    #[inline(always)]
    pub fn has_dated_orders(&self) -> bool {
        !self.dated_orders.groups.is_empty()
    }

    /// Returns the earliest expire date of any book's orders.
    pub fn find_first_expire_date(&self) -> Option<BusinessDate> {
        self.dated_orders.groups.first().map(|&(date, _)| date)
    }

    /// Returns each expire date of each book's orders, the earliest first.
    pub fn iterate_expire_dates(&self) -> impl Iterator<Item = (BusinessDate, BookIndex)> {
        self.dated_orders.groups.iter().copied().inspect(|_| charge_reductions(1))
    }

    /// Must follow the insertion of an order that has an extension, or precede its removal.
    #[inline(always)]
    pub(crate) fn index_expire_date(&mut self, slot: u32, is_inserted: bool) {
        let order = &self.orders[slot];
        if let Some(date) = self.extensions[order.extension].terms.expire_date.to_option() {
            self.dated_orders.set_slot((order.book, date, order.reference), slot, is_inserted);
        }
    }
}

impl DatedOrders {
    #[cold]
    fn set_slot(&mut self, key: (BookIndex, BusinessDate, Sequence), slot: u32, is_inserted: bool) {
        charge_reductions(2);
        let (book, date, _) = key;
        if is_inserted {
            self.slots.insert(key, slot);
            self.groups.insert((date, book));
        } else {
            self.slots.remove(&key);
            let keys = (book, date, Sequence(0))..=(book, date, Sequence(u64::MAX));
            if self.slots.range(keys).next().is_none() {
                self.groups.remove(&(date, book));
            }
        }
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the expire dates and slots of the good-till-date orders, by date and reference.
    fn iterate_dated_slots(&self) -> impl Iterator<Item = (BusinessDate, u32)> {
        let create_key = |book| (book, BusinessDate::NONE, Sequence(0));
        let keys = create_key(self.store.book)..create_key(self.store.book + 1);
        self.store.pool.dated_orders.slots.range(keys).map(|(key, &slot)| (key.1, slot))
    }

    /// Returns the earliest expire date of the book's orders.
    pub fn find_first_expire_date(&self) -> Option<BusinessDate> {
        self.iterate_dated_slots().next().map(|(date, _)| date)
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Expires up to `limit` orders whose expire date is at most `last_date`.
    pub(crate) fn expire_dated_orders(
        &mut self,
        last_date: BusinessDate,
        limit: usize,
        events: &mut Vec<Event>,
    ) {
        let orders = self.iterate_dated_slots().take_while(|&(date, _)| date <= last_date);
        for (_, slot) in Vec::from_iter(orders.take(limit)) {
            self.cancel_slot(slot, CancelReason::Expired, events);
        }
    }
}
