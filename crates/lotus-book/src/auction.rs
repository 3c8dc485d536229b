//! Trading phases, and the uncross that ends an auction.

use crate::auction_price::Cross;
use crate::event::{Event, EventKind, OrderState};
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, OrderPool, Preparation, RestingOrder};
use lotus_types::{
    Auction, BookControl, CancelReason, FeedEvent, Price, Quantity, Side, TradeBreak, TradingPhase,
};
use std::cmp::Ordering;
use std::ops::{Deref, DerefMut};

/// A change of phase that has started.
#[derive(Debug)]
pub struct PhaseChange {
    phase: TradingPhase,
    uncross: Option<(Auction, Price)>,
    /// The auction-only orders that take part and then expire, if the change ends an auction.
    class: Option<WaitingClass>,
    /// The quantity that the uncross has traded so far.
    volume: u128,
    /// The trades that it has made so far.
    total_trade_count: u64,
}

impl PhaseChange {
    /// Returns the occasion and the price of the uncross, if the change has yet to trade.
    pub fn get_uncross(&self) -> Option<(Auction, Price)> {
        self.uncross
    }
}

/// An indicative price that is not published yet. The book must not change until then.
#[derive(Debug)]
pub struct Indication {
    /// The auction that it is for.
    pub auction: Auction,
    cross: Option<Cross>,
    omitted_orders: Vec<RestingOrder>,
}

impl Indication {
    /// Returns the price, if anything would trade.
    pub fn get_price(&self) -> Option<Price> {
        self.cross.map(|cross| cross.price)
    }

    /// Returns the orders that it does not count.
    pub fn get_omitted_orders(&self) -> &[RestingOrder] {
        &self.omitted_orders
    }
}

fn saturate_quantity(quantity: u128) -> Quantity {
    Quantity(quantity.try_into().unwrap_or(u64::MAX))
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the offer with the highest priority.
    pub fn get_first_offer(&self) -> Option<RestingOrder> {
        self.store.find_maker(Side::Buy, None).map(|slot| self.store.get_order(slot))
    }

    /// Returns the number of auction-only orders and of those that cross the opposite side, counting up to `limit`.
    pub fn count_crossing_orders(&self, limit: usize) -> usize {
        let levels = [Side::Buy, Side::Sell].into_iter().filter_map(|side| {
            Some(self.store.iterate_crossing_levels(side, Some(self.get_best_price(side)?)))
        });
        let orders = levels.flatten().flat_map(|level| self.store.iterate_queue(level.head));
        let waiting_slots = self.iterate_waiting_slots(WaitingClass::Open..=WaitingClass::Close);
        orders.map(drop).chain(waiting_slots.map(drop)).take(limit).count()
    }

    /// Prepares [`BookControl::SetPhase`] as a series of steps. The book must not change otherwise
    /// until the last of them.
    pub fn start_phase_change(&self, phase: TradingPhase) -> PhaseChange {
        let auction = match (self.head.state.phase.get_auction(), phase) {
            (Some(Auction::Reopening), TradingPhase::Continuous) => Some(Auction::Reopening),
            (_, TradingPhase::Continuous) => Some(Auction::Opening),
            (Some(Auction::Closing | Auction::Reopening), TradingPhase::Closed) => {
                Some(Auction::Closing)
            }
            _ => None,
        };
        let class = auction.map(|auction| self.select_class(auction == Auction::Closing));
        let uncross =
            auction.zip(class.and_then(|class| Some(self.find_auction_cross(class, &[])?.price)));
        PhaseChange { phase, uncross, class, volume: 0, total_trade_count: 0 }
    }

    /// Returns the indication with all orders, or `None` outside an auction.
    pub fn create_indication(&self) -> Option<Indication> {
        let auction = self.head.state.phase.get_auction()?;
        let cross = self.find_auction_cross(self.select_class(auction == Auction::Closing), &[]);
        Some(Indication { auction, cross, omitted_orders: Vec::new() })
    }

    /// Chooses the price of `indication` again, without one of the
    /// [unbounded orders](Self::iterate_unbounded_orders) that it counts.
    pub fn omit_order(&self, indication: &mut Indication, order: RestingOrder) {
        indication.omitted_orders.push(order);
        let class = self.select_class(indication.auction == Auction::Closing);
        indication.cross = self.find_auction_cross(class, &indication.omitted_orders);
    }

    /// Returns the slot of the order on `side` that trades next at the auction `price`.
    fn find_auction_order(&self, class: WaitingClass, side: Side, price: Price) -> Option<u32> {
        let (pool, visible) =
            (&*self.store.pool, self.store.find_maker(side.get_opposite(), Some(price)));
        let Some(ladder) = pool.waiting.find_ladder(self.store.book, class, side) else {
            return visible;
        };
        if let Some(market_orders) = pool.levels.find_level(ladder, Price(0)) {
            return Some(market_orders.head);
        }
        let waiting =
            ladder.find_crossing_level(Some(price)).map(|it| pool.levels.get_level(it).head);
        let get_priority = |&slot: &u32| {
            let order = &pool.orders[slot];
            (ladder.get_key(pool.levels.get_level(order.level).get_price()), order.reference)
        };
        visible.into_iter().chain(waiting).min_by_key(get_priority)
    }

    /// Returns the orders without an upper bound on their price that a change to `phase` would trade at
    /// `price`: the auction-only market purchases, and then the auction-only and the visible offers
    /// below `price`. It continues at `start`, which must be live.
    pub fn iterate_unbounded_orders(
        &self,
        (phase, price): (TradingPhase, Price),
        start: Option<RestingOrder>,
    ) -> impl Iterator<Item = RestingOrder> {
        let [bids, offers] =
            self.find_auction_ladders(self.select_class(phase == TradingPhase::Closed));
        let ladders = [bids, offers, Some(self.store.get_ladder(Side::Sell))];
        let first_index = start.map_or(0, |it| it.side as usize + usize::from(!it.is_waiting()));
        let ladders = ladders.into_iter().enumerate().skip(first_index);
        ladders.filter_map(|(index, ladder)| Some((index, ladder?))).flat_map(
            move |(index, ladder)| {
                let start = start.filter(|_| index == first_index);
                let mut slot = start.and_then(|start| self.store.find_position(&start));
                // The price 0 is the first of the offers and the last of the bids.
                let first_price = start.map_or(Price(0), |start| start.price);
                (self.store.pool.levels.iterate_levels(ladder, Some(first_price), None))
                    .take_while(move |level| level.get_price() < price)
                    .flat_map(move |level| {
                        self.store.iterate_queue(slot.take().unwrap_or(level.head))
                    })
            },
        )
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Applies an operation of the venue and appends its events.
    pub fn apply_control(&mut self, control: BookControl, events: &mut Vec<Event>) {
        if matches!(
            control,
            BookControl::SetPhase(TradingPhase::Continuous) | BookControl::PublishImbalance
        ) {
            while !self.prepare(&Preparation::Auction) {}
        }
        match control {
            BookControl::SetRules(rules) => self.store.pool.rules = rules,
            BookControl::SetPhase(phase) => {
                let mut change = self.start_phase_change(phase);
                self.continue_phase_change(&mut change, usize::MAX, events);
            }
            BookControl::PublishImbalance => {
                if let Some(indication) = self.create_indication() {
                    self.publish_indication(&indication, events);
                }
            }
            BookControl::StartGeneration(generation) => {
                self.head.state.last_sequence.0 = generation
            }
            BookControl::EndDay => {
                let event = FeedEvent::DayEnded { closing_price: self.head.state.last_price };
                self.emit_event(EventKind::Public(event), events);
            }
            BookControl::RemoveReferencePrice => {
                (self.head.state.reference_price, self.head.state.anchor) = (None, None);
            }
            BookControl::SetReferencePrice(price) => {
                (self.head.state.reference_price, self.head.state.anchor) = (Some(price), None);
            }
            BookControl::BreakTrade { change, keeps_anchor } => {
                let TradeBreak { trade_sequence, last_price, reference_price } = change;
                let state = &mut self.head.state;
                (state.last_price, state.reference_price, state.anchor) =
                    (last_price, reference_price, state.anchor.filter(|_| keeps_anchor));
                self.emit_event(
                    EventKind::Public(FeedEvent::TradeBroken { trade_sequence }),
                    events,
                );
            }
            BookControl::ActivateStop(session, order_id, now) => {
                self.activate_stop((session, order_id), now, events)
            }
            BookControl::CancelUncovered(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::CreditLimit, events);
            }
            BookControl::SetBusinessDate(date) => self.store.pool.dated_orders.business_date = date,
            BookControl::ExtendAuction(phase) => self.enter_phase(phase, events),
            BookControl::CancelOffer(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::PriceProtection, events);
            }
        }
    }

    /// Makes up to `max_trade_count` trades and expiries of the uncross. Returns whether `change` is complete.
    pub fn continue_phase_change(
        &mut self,
        change: &mut PhaseChange,
        max_trade_count: usize,
        events: &mut Vec<Event>,
    ) -> bool {
        let mut trade_count = 0;
        if let Some(((auction, price), class)) = change.uncross.zip(change.class) {
            while let Some(buy_slot) = self.find_auction_order(class, Side::Buy, price)
                && let Some(sell_slot) = self.find_auction_order(class, Side::Sell, price)
            {
                if trade_count == max_trade_count {
                    return false;
                }
                trade_count += 1;
                change.total_trade_count += 1;
                // Each further trade then fills an order, so icebergs cannot multiply the output.
                let includes_hidden = self.store.pool.rules_version >= 5
                    && change.total_trade_count > self.get_max_fill_count();
                let slots = [buy_slot, sell_slot];
                change.volume +=
                    u128::from(self.trade_orders(slots, price, includes_hidden, events).0);
            }
            let quantity = saturate_quantity(change.volume);
            self.emit_event(
                EventKind::Public(FeedEvent::Uncrossed { auction, price, quantity }),
                events,
            );
            change.uncross = None;
        }
        if let Some(class) = change.class {
            self.expire_waiting_orders(class..=class, max_trade_count - trade_count, events);
            if self.iterate_waiting_slots(class..=class).next().is_some() {
                return false;
            }
        }
        if change.phase != self.head.state.phase {
            self.enter_phase(change.phase, events);
        }
        true
    }

    pub(crate) fn enter_phase(&mut self, phase: TradingPhase, events: &mut Vec<Event>) {
        (self.head.state.phase, self.head.state.anchor) = (phase, None);
        self.emit_event(EventKind::Public(FeedEvent::PhaseChanged { phase }), events);
    }

    pub(crate) fn publish_indication(
        &mut self,
        &Indication { auction, cross, .. }: &Indication,
        events: &mut Vec<Event>,
    ) {
        let Cross { price, demand, supply } = cross.unwrap_or_default();
        let event = FeedEvent::Imbalance {
            auction,
            price,
            paired_quantity: saturate_quantity(demand.min(supply)),
            imbalance_quantity: saturate_quantity(demand.abs_diff(supply)),
            imbalance_side: match demand.cmp(&supply) {
                Ordering::Greater => Some(Side::Buy),
                Ordering::Less => Some(Side::Sell),
                Ordering::Equal => None,
            },
        };
        self.emit_event(EventKind::Public(event), events);
    }

    /// Trades a bid with an offer at the auction `price`, and returns the quantity.
    fn trade_orders(
        &mut self,
        [buy_slot, sell_slot]: [u32; 2],
        price: Price,
        includes_hidden: bool,
        events: &mut Vec<Event>,
    ) -> Quantity {
        let [mut buy, mut sell] = [buy_slot, sell_slot].map(|slot| self.store.get_order(slot));
        let quantity = match includes_hidden {
            true => buy.open_quantity.min(sell.open_quantity),
            false => buy.get_displayed_quantity().min(sell.get_displayed_quantity()),
        };
        // The feed first shows any traded part that it lacks, so that readers need no other rule.
        let [reference, sell_reference] = [&mut buy, &mut sell].map(|order| {
            let RestingOrder { mut reference, side, .. } = *order;
            if order.is_waiting() {
                let added = FeedEvent::Added { side, price, quantity };
                reference = self.emit_event(EventKind::Public(added), events);
            } else if quantity > order.get_displayed_quantity() {
                order.hidden_quantity.0 = order.open_quantity.0 - quantity.0;
                let replaced = FeedEvent::Replaced { reference, price: order.price, quantity };
                reference = self.emit_event(EventKind::Public(replaced), events);
            }
            order.record_trade(price, quantity);
            reference
        });
        let orders = [&buy, &sell].map(OrderState::new);
        let kind = EventKind::Traded { orders, reference, price, quantity, is_auction: true };
        self.emit_event(kind, events);
        let (reference, side) = (sell_reference, Side::Sell);
        let event = FeedEvent::AuctionExecuted { reference, side, price, quantity };
        self.emit_event(EventKind::Public(event), events);
        for (slot, order) in [(buy_slot, &buy), (sell_slot, &sell)] {
            match order.is_waiting() && order.open_quantity.0 == 0 {
                true => _ = self.remove_waiting_order(slot),
                false => self.store_traded_order(slot, order, events),
            }
        }
        (self.head.state.last_price, self.head.state.reference_price) = (Some(price), Some(price));
        quantity
    }
}
