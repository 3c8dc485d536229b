//! Decides from level totals whether a fill-or-kill order would fill, and whether a market purchase
//! would exceed a price.
//!
//! Under self-trade prevention the answer depends on the firm's own orders on the opposite side. The
//! first check that needs them builds a [`FirmDepth`], which then follows their changes.

use crate::arena::NIL;
use crate::ladder::Ladder;
use crate::owners::Owner;
use crate::pool::{BookIndex, OrderPool, VISITS_PER_STEP};
use crate::price_controls::Anchor;
use crate::selection::{OrderFilter, Selection};
use crate::{Book, BookHead, RestingOrder};
use lotus_types::{
    FirmId, OrderOptions, Origin, Price, Quantity, SelfTradePrevention, Sequence, Side,
    charge_reductions,
};
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

/// An order that this many makers fill needs no totals.
const SHORT_QUEUE_LENGTH: usize = 8;

/// One firm's orders on one side of a book. It exists only while there is one. It is a cache, which no
/// snapshot has.
pub(crate) struct FirmDepth {
    /// Their quantities by price.
    ladder: Ladder,
    /// The level key and the reference of each, which is priority order.
    ranks: BTreeSet<(u64, Sequence)>,
    /// Its waiting orders, which only the build visits.
    waiting_count: u32,
    /// While it is being built: the orders to add, and whether all of them are selected.
    missing_orders: Option<(Selection, bool)>,
    queue_scan: Option<QueueScan>,
}

/// The displayed quantity ahead of a firm's first order in its level. Orders join a queue at the
/// back, so a complete scan remains an upper bound.
#[derive(Clone, Copy)]
struct QueueScan {
    /// Of the firm's order.
    reference: Sequence,
    /// The book's last event at the time of the scan.
    sequence: Sequence,
    /// `NIL` once the scan is complete.
    next_slot: u32,
    quantity: u128,
}

impl FirmDepth {
    /// Follows the order in `slot`, which gains all of its quantity or is about to lose some.
    fn add_quantity(&mut self, pool: &mut OrderPool, slot: u32, delta: i128) {
        charge_reductions(4);
        let order = &pool.orders[slot];
        let price = pool.levels.get_level(order.level).get_price();
        let rank = (self.ladder.get_key(price), order.reference);
        if delta > 0 {
            self.ranks.insert(rank);
        } else if -delta == order.open_quantity.0.into() {
            self.ranks.remove(&rank);
        }
        let level = pool.levels.find_or_insert_level(&mut self.ladder, price);
        if pool.levels.add_quantity(level, delta).quantity == 0 {
            pool.levels.remove_level(&mut self.ladder, level);
        }
    }

    /// Takes one step in building it. Returns whether it is complete.
    fn build(&mut self, pool: &mut OrderPool, book: BookIndex, side: Side, firm: FirmId) -> bool {
        let Some((mut selection, mut is_selected)) = self.missing_orders.take() else {
            return true;
        };
        if is_selected {
            for _ in 0..VISITS_PER_STEP {
                let Some(order) = selection.take_order(pool) else { return true };
                let quantity = pool.orders[order.slot].open_quantity;
                match pool.is_waiting(order.slot) {
                    true => self.waiting_count += 1,
                    false => self.add_quantity(pool, order.slot, quantity.0.into()),
                }
            }
        } else {
            let filter =
                OrderFilter { books: book..book + 1, side: Some(side), is_day_only: false };
            // One call covers at most one class: the day orders or the others.
            is_selected = (0..2).any(|_| selection.add_owner(pool, Owner::Firm(firm), &filter));
            if is_selected && selection.get_next_book().is_none() {
                return true;
            }
        }
        self.missing_orders = Some((selection, is_selected));
        false
    }
}

impl OrderPool {
    /// Records a change of the open quantity of the order in `slot`, if its firm has a depth.
    #[cold]
    pub(crate) fn update_firm_depth(&mut self, slot: u32, delta: i128) {
        let order = self.orders[slot];
        if let Some(mut depth) = self.take_firm_depth(order.book, order.side, order.firm) {
            assert!(depth.missing_orders.is_none(), "a book changed during a preparation");
            depth.add_quantity(self, slot, delta);
            self.store_firm_depth(order.book, depth);
        }
    }

    /// Records that the waiting `order` has entered or left `book`, if its firm has a depth.
    pub(crate) fn count_waiting_order(
        &mut self,
        book: BookIndex,
        order: &RestingOrder,
        delta: i32,
    ) {
        if let Some(mut depth) = self.take_firm_depth(book, order.side, order.firm) {
            depth.waiting_count = depth.waiting_count.strict_add_signed(delta);
            self.store_firm_depth(book, depth);
        }
    }

    fn take_firm_depth(
        &mut self,
        book: BookIndex,
        side: Side,
        firm: FirmId,
    ) -> Option<Box<FirmDepth>> {
        let depth = self.firm_depths.remove(&Ladder::create_id(book, side, Some(firm)))?;
        self.roots[book].firm_depth_count -= 1;
        Some(depth)
    }

    fn take_or_create_firm_depth(
        &mut self,
        book: BookIndex,
        side: Side,
        firm: FirmId,
    ) -> Box<FirmDepth> {
        self.take_firm_depth(book, side, firm).unwrap_or_else(|| {
            Box::new(FirmDepth {
                ladder: Ladder::new(Ladder::create_id(book, side, Some(firm))),
                ranks: BTreeSet::new(),
                waiting_count: 0,
                missing_orders: Some(Default::default()),
                queue_scan: None,
            })
        })
    }

    fn store_firm_depth(&mut self, book: BookIndex, depth: Box<FirmDepth>) {
        // Before rules version 5, an outcome of `can_buy_above` depends on which depths are stored.
        let has_waiting_orders = depth.waiting_count > 0 && self.rules_version >= 5;
        if depth.missing_orders.is_some() || !depth.ranks.is_empty() || has_waiting_orders {
            self.roots[book].firm_depth_count += 1;
            self.firm_depths.insert(depth.ladder.id, depth);
        }
    }
}

/// A fill-or-kill order.
#[derive(Clone, Copy)]
pub(crate) struct FillQuery {
    pub origin: Origin,
    pub side: Side,
    pub limit: Option<Price>,
    pub quantity: Quantity,
    pub options: OrderOptions,
}

/// A market purchase, and the highest price that its firm's limit allows.
#[derive(Clone, Copy, Debug)]
pub struct MarketPurchase {
    /// The buyer.
    pub origin: Origin,
    /// The quantity of the order.
    pub quantity: Quantity,
    /// The options of the order.
    pub options: OrderOptions,
    /// The highest price that the limit allows.
    pub max_price: Price,
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns whether `purchase` reaches an offer above its `max_price`.
    ///
    /// Before rules version 5, the firm's offers count unless its depth is stored, as it is after a
    /// [`Preparation::Purchase`](crate::Preparation::Purchase) that needs it. Logs depend on that.
    pub fn can_buy_above(&self, purchase: MarketPurchase) -> bool {
        if self.store.pool.rules_version >= 5 {
            return self.scan_purchase(purchase).0 > Some(purchase.max_price);
        }
        let id = Ladder::create_id(self.store.book, Side::Sell, Some(purchase.origin.firm));
        let depth =
            self.store.pool.firm_depths.get(&id).filter(|_| self.needs_own_offers(purchase));
        self.sum_allowed_offers(purchase.max_price, depth.map(|depth| &depth.ladder))
            .is_some_and(|quantity| quantity < purchase.quantity.0.into())
    }

    /// Like [`scan_offers`](Self::scan_offers), unless no allowed offer is above the `max_price`.
    fn scan_purchase(&self, purchase: MarketPurchase) -> (Option<Price>, u32) {
        let MarketPurchase { origin, quantity, options, max_price } = purchase;
        match self.sum_allowed_offers(max_price, None) {
            Some(_) => self.scan_offers(&origin, quantity, options),
            None => (None, 0),
        }
    }

    /// Returns the quantity that is offered up to `max_price`, if market protection allows a higher
    /// offer. Neither counts `excluded`.
    fn sum_allowed_offers(&self, max_price: Price, excluded: Option<&Ladder>) -> Option<u128> {
        let limit = self.get_protection_price(Side::Buy).unwrap_or(Price::MAX);
        let quantity =
            (limit > max_price).then(|| self.sum_without(Side::Buy, max_price, excluded));
        quantity.filter(|&quantity| quantity < self.sum_without(Side::Buy, limit, excluded))
    }

    /// Returns whether the offers that `purchase` cancels can decide if it exceeds its `max_price`.
    fn needs_own_offers(&self, purchase: MarketPurchase) -> bool {
        self.store.pool.rules_version >= 3
            && self.get_prevention(purchase.options) == SelfTradePrevention::CancelResting
            && self.sum_allowed_offers(purchase.max_price, None).is_some()
    }

    /// Returns the quantity that an order on `side` reaches up to `limit`, apart from `excluded`.
    fn sum_without(&self, side: Side, limit: Price, excluded: Option<&Ladder>) -> u128 {
        let sum = |ladder| self.store.pool.levels.sum_crossing_quantity(ladder, Some(limit));
        self.store.sum_crossing_quantity(side, Some(limit)) - excluded.map_or(0, sum)
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Takes one step in preparing [`can_buy_above`](Self::can_buy_above). Returns true after the last.
    pub(crate) fn prepare_purchase(&mut self, purchase: MarketPurchase) -> bool {
        if self.store.pool.rules_version >= 5 {
            self.head.scan_length = self.head.scan_length.max(self.scan_purchase(purchase).1);
            return true;
        } else if !self.needs_own_offers(purchase) {
            return true;
        }
        let (book, pool) = (self.store.book, &mut *self.store.pool);
        let mut depth = pool.take_or_create_firm_depth(book, Side::Sell, purchase.origin.firm);
        let is_complete = depth.build(pool, book, Side::Sell, purchase.origin.firm)
            && pool.levels.refresh_sums(&depth.ladder);
        pool.store_firm_depth(book, depth);
        is_complete
    }

    /// Returns whether matching would fill the whole order.
    #[inline(never)]
    pub(crate) fn can_fill(&mut self, query: FillQuery) -> bool {
        loop {
            if let Some(can_fill) = self.check_fill(query) {
                return can_fill;
            }
        }
    }

    /// Takes one step of [`can_fill`](Self::can_fill), and returns its result after the last.
    pub(crate) fn check_fill(&mut self, query: FillQuery) -> Option<bool> {
        let FillQuery { origin: Origin { firm, .. }, side, quantity, .. } = query;
        let limit = query.limit.or_else(|| self.get_protection_price(side));
        let query = FillQuery { limit, ..query };
        let Some(best_level) = self.store.iterate_crossing_levels(side, limit).next() else {
            return Some(false);
        };
        let makers = self.store.iterate_queue(best_level.head).take(SHORT_QUEUE_LENGTH);
        let is_filled_at_once = (makers.take_while(|maker| maker.firm != firm))
            .try_fold(quantity.0, |remainder, maker| {
                remainder.checked_sub(maker.get_displayed_quantity().0).filter(|&rest| rest > 0)
            })
            .is_none();
        if is_filled_at_once {
            return Some(self.find_worst_price(query, best_level.price).is_some());
        }
        let (book, maker_side) = (self.store.book, side.get_opposite());
        self.store.refresh_sums(maker_side).then_some(())?;
        let prevention = self.get_prevention(query.options);
        if self.store.sum_crossing_quantity(side, limit) < quantity.0.into() {
            return Some(false);
        } else if prevention == SelfTradePrevention::Off {
            return Some(self.has_quantity(query, best_level.price, None));
        }
        let mut depth = self.store.pool.take_or_create_firm_depth(book, maker_side, firm);
        let result = if !depth.build(&mut self.store.pool, book, maker_side, firm) {
            None
        } else if prevention == SelfTradePrevention::CancelResting {
            self.check_fill_without(query, best_level.price, &depth)
        } else {
            self.check_fill_ahead_of(query, best_level.price, &mut depth)
        };
        self.store.pool.store_firm_depth(book, depth);
        result
    }

    /// Returns the worst price within the order's limit and the volatility band, or `None` if its
    /// first trade, at `first_price`, is outside the band.
    fn find_worst_price(&self, query: FillQuery, first_price: Price) -> Option<Price> {
        let is_buy = query.side == Side::Buy;
        let limit = query.limit.unwrap_or(Price(if is_buy { u64::MAX } else { 0 }));
        let Some(mut anchor) = self.select_anchor(query.side, query.origin.timestamp) else {
            return Some(limit);
        };
        if self.head.state.reference_price.is_none() {
            anchor = Anchor { price: first_price, ..anchor };
        }
        let width = self.get_width(anchor.price, self.store.pool.rules.volatility_band_bps);
        let worst_price = match is_buy {
            true => limit.min(Price(anchor.price.0.saturating_add(width))),
            false => limit.max(Price(anchor.price.0.saturating_sub(width))),
        };
        (!self.is_outside_volatility_band(Some(anchor), first_price)).then_some(worst_price)
    }

    fn has_quantity(
        &self,
        query: FillQuery,
        first_price: Price,
        excluded: Option<&Ladder>,
    ) -> bool {
        self.find_worst_price(query, first_price).is_some_and(|limit| {
            self.sum_without(query.side, limit, excluded) >= query.quantity.0.into()
        })
    }

    /// Checks an order that cancels the firm's resting orders in its way.
    fn check_fill_without(
        &mut self,
        query: FillQuery,
        best_price: Price,
        FirmDepth { ladder, .. }: &FirmDepth,
    ) -> Option<bool> {
        self.store.pool.levels.refresh_sums(ladder).then_some(())?;
        let has_maker = |key| self.sum_without(query.side, ladder.get_price(key), Some(ladder)) > 0;
        let mut first_key = ladder.get_key(best_price);
        if self.store.pool.rules.volatility_band_bps != 0 && !has_maker(first_key) {
            let last_key = ladder.get_key(Price(1)).max(ladder.get_key(Price::MAX));
            first_key = crate::auction_price::find_lowest_value(first_key..last_key, has_maker);
        }
        Some(self.has_quantity(query, ladder.get_price(first_key), Some(ladder)))
    }

    /// Checks an order that ends at the firm's first resting order. Hidden quantity is displayed
    /// behind the whole level, so in that order's level only the displayed quantity ahead counts.
    fn check_fill_ahead_of(
        &mut self,
        query: FillQuery,
        best_price: Price,
        depth: &mut FirmDepth,
    ) -> Option<bool> {
        let has_quantity = self.has_quantity(query, best_price, None);
        let Some(&(key, reference)) = depth.ranks.first().filter(|_| has_quantity) else {
            return Some(has_quantity);
        };
        let [better_quantity, total_quantity] = [key - 1, key]
            .map(|key| self.sum_without(query.side, depth.ladder.get_price(key), None));
        let quantity = u128::from(query.quantity.0);
        if better_quantity >= quantity || total_quantity <= quantity {
            return Some(better_quantity >= quantity);
        }
        let (required_quantity, sequence) = (quantity - better_quantity, self.get_last_sequence());
        let is_usable = |scan: &QueueScan| {
            scan.reference == reference
                && (scan.sequence == sequence
                    || scan.next_slot == NIL && scan.quantity < required_quantity)
        };
        let (levels, price) = (&self.store.pool.levels, depth.ladder.get_price(key));
        let level = levels.find_level(self.store.get_ladder(query.side.get_opposite()), price);
        let level = level.expect("the firm's order rests at this price");
        self.head.scan_length = level.order_count;
        let new_scan = QueueScan { reference, sequence, next_slot: level.head, quantity: 0 };
        let scan = depth.queue_scan.filter(is_usable).unwrap_or(new_scan);
        let scan = depth.queue_scan.insert(scan);
        for _ in 0..VISITS_PER_STEP {
            if scan.next_slot == NIL || scan.quantity >= required_quantity {
                return Some(scan.quantity >= required_quantity);
            }
            charge_reductions(2);
            let maker = self.store.get_order(scan.next_slot);
            if maker.reference == reference {
                scan.next_slot = NIL;
            } else {
                scan.quantity += u128::from(maker.get_displayed_quantity().0);
                scan.next_slot = self.store.pool.orders[scan.next_slot].next;
            }
        }
        None
    }
}
