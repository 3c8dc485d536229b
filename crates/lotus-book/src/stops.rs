//! Stop orders that wait for their trigger (`journal/stop-orders.md`).

use crate::event::{Event, EventKind, OrderState};
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{
    Action, CancelReason, OrderId, OrderTerms, Price, Sequence, SessionId, Side, Timestamp,
    charge_reductions,
};
use std::ops::{Deref, DerefMut, Range, RangeInclusive};

/// The stops of one book that some trades have triggered. It is part of the snapshot format.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct StopTrigger {
    /// The ranks of the stop prices that may still have such a stop, for purchases and for sales.
    ranks: [Range<u64>; 2],
    /// Later stops are not triggered.
    last_sequence: Sequence,
}

impl StopTrigger {
    /// Selects the stops up to `last_sequence` that trades in the range `prices` reach.
    pub fn new(prices: &RangeInclusive<Price>, last_sequence: Sequence) -> Self {
        let ranks = [prices.end().0, !prices.start().0].map(|rank| 0..rank.saturating_add(1));
        Self { ranks, last_sequence }
    }

    /// Deselects the stops that trades in the range `prices` do not reach.
    pub fn restrict_prices(&mut self, prices: &RangeInclusive<Price>) {
        let reached = Self::new(prices, self.last_sequence).ranks;
        self.ranks
            .iter_mut()
            .zip(reached)
            .for_each(|(it, reached)| it.end = it.end.min(reached.end));
    }

    /// Returns the book's last event at its creation.
    pub fn get_last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    /// Returns whether [`Book::find_triggered_stop`] has found that none of its stops is left.
    pub fn is_exhausted(&self) -> bool {
        self.ranks.iter().all(Range::is_empty)
    }
}

impl OrderPool {
    /// Returns whether any book has a waiting stop.
    #[inline(always)]
    pub fn has_stops(&self) -> bool {
        !self.waiting.by_trigger.is_empty()
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the stops that wait for their trigger. The `price` of one without a limit is 0.
    pub fn iterate_stops(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_waiting_slots(WaitingClass::STOPS).map(|slot| self.store.get_order(slot))
    }

    /// Returns the next stop of `triggers`, which it advances. Each side goes by stop price and then by
    /// entry, and of the two sides' first orders the older one is next.
    pub fn find_triggered_stop<'a>(
        &self,
        triggers: impl Iterator<Item = &'a mut StopTrigger>,
    ) -> Option<RestingOrder> {
        let mut firsts = [None; 2];
        for trigger in triggers {
            for (first, is_sale) in firsts.iter_mut().zip([false, true]) {
                *first = first.iter().copied().chain(self.advance_trigger(trigger, is_sale)).min();
            }
        }
        let (.., slot) = firsts.into_iter().flatten().min_by_key(|&(_, reference, _)| reference)?;
        Some(self.store.get_order(slot))
    }

    /// Returns the rank, the reference and the slot of the first stop of `trigger` on one side.
    fn advance_trigger(
        &self,
        trigger: &mut StopTrigger,
        is_sale: bool,
    ) -> Option<(u64, Sequence, u32)> {
        let (book, ranks) = (self.store.book, &mut trigger.ranks[usize::from(is_sale)]);
        while ranks.start < ranks.end {
            charge_reductions(1);
            let create_key = |rank| (book, is_sale, rank, Sequence(0));
            let keys = create_key(ranks.start)..create_key(ranks.end);
            match self.store.pool.waiting.by_trigger.range(keys).next() {
                Some((&(.., rank, reference), &slot)) if reference <= trigger.last_sequence => {
                    return Some((rank, reference, slot));
                }
                Some((&(.., rank, _), _)) => ranks.start = rank + 1,
                None => ranks.start = ranks.end,
            }
        }
        None
    }

    /// Returns a price above which `stop` cannot trade on arrival, if it is activated now.
    pub fn find_activation_price(&self, stop: &RestingOrder) -> Price {
        match (stop.side, stop.price) {
            (Side::Sell, _) => self.get_best_price(Side::Buy).unwrap_or_default(),
            (Side::Buy, Price(0)) => self
                .get_protection_around(Side::Buy, Some(stop.options.terms.stop_price))
                .unwrap_or(Price::MAX),
            (Side::Buy, limit) => limit,
        }
    }

    /// Returns the limit order as which a stop or an auction-only order counts against limits and credit.
    #[inline]
    pub fn convert_waiting_order(&self, action: &Action) -> Action {
        let mut action = *action;
        if let Action::New { side, price, options, .. } = &mut action
            && options.terms.is_stop()
        {
            let stop_price = options.terms.stop_price.min(Price::MAX);
            *price = match (*side, *price) {
                (Side::Buy, Some(limit)) => Some(limit),
                (Side::Buy, None) => {
                    self.find_protection_from(*side, stop_price).max(Some(stop_price))
                }
                // A sale can trade at its stop price, however low its limit is.
                (Side::Sell, limit) => limit.max(Some(stop_price)),
            };
        } else if let Action::New { side, price, time_in_force, .. } = &mut action
            && time_in_force.is_auction_only()
            && (*side == Side::Sell || price.is_none())
        {
            *price = self.get_reference_price().max(*price);
        }
        action
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Makes a waiting stop an incoming order, whose match may pause.
    pub(crate) fn activate_stop(
        &mut self,
        (session, order_id): (SessionId, OrderId),
        now: Timestamp,
        events: &mut Vec<Event>,
    ) {
        let slot = self.find_slot(session, order_id).expect("the stop waits");
        let mut order = self.remove_waiting_order(slot);
        let OrderTerms { stop_price, .. } = order.options.terms;
        order.options.terms.stop_price = Price(0);
        self.emit_event(EventKind::Triggered { order: OrderState::new(&order) }, events);
        let (side, limit) = (order.side, Some(order.price).filter(|price| price.0 > 0));
        if limit.is_some_and(|price| self.is_outside_price_band(side, price)) {
            return self.drop_remainder(&order, CancelReason::PriceProtection, events);
        }
        let protected_limit = limit.or_else(|| self.get_protection_around(side, Some(stop_price)));
        self.start_match(
            self.store.create_key(session, order_id),
            order,
            (limit, protected_limit),
            now,
            events,
        );
    }
}
