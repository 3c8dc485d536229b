//! The messages through which a book's owner changes it. Each does a bounded amount of work, if
//! its [`Preparation`] has run.

use crate::fill_check::{FillQuery, MarketPurchase};
use crate::{
    Book, BookHead, Event, ExpiryCursor, Indication, OrderPool, PhaseChange, SelectedOrder,
};
use lotus_types::{
    Action, BookControl, CancelReason, Instrument, Origin, Side, TimeInForce, TradingPhase,
    charge_reductions,
};
use std::ops::DerefMut;

/// One change of a book, other than the start of a member's action ([`Book::start_action`]).
#[derive(Debug)]
pub enum BookCommand<'a> {
    /// Trades the paused order until it is complete or pauses again.
    ContinueMatch,
    /// Cancels the remainder of the paused order.
    AbandonMatch,
    /// Applies an operation of the venue.
    Control(&'a BookControl),
    /// Changes the tick and lot size.
    SetInstrument(&'a Instrument),
    /// Cancels an order for the venue.
    Cancel(&'a SelectedOrder, CancelReason),
    /// Cancels up to this many day orders, and advances the cursor.
    Expire(&'a mut ExpiryCursor, usize),
    /// Cancels up to this many good-till-date orders whose date is at most this one.
    ExpireDated(lotus_types::BusinessDate, usize),
    /// Makes up to this many trades of an uncross, and changes the phase after the last.
    ChangePhase(&'a mut PhaseChange, usize),
    /// Publishes an indicative price.
    Indicate(&'a Indication),
    /// Takes one step of a preparation, which must be completed before any change in the pool.
    Prepare(&'a Preparation),
    /// Fault injection: panics.
    Poison,
}

/// Work that a command would otherwise have to do at once. It only fills caches, so it changes
/// neither the book nor the outcome of any command.
#[derive(Clone, Copy, Debug)]
pub enum Preparation {
    /// For an action for which [`is_required`](Self::is_required) holds.
    Action(Origin, Action),
    /// For the notional limit of a market purchase, after its `Action`.
    Purchase(MarketPurchase),
    /// For an auction price.
    Auction,
    /// For the expiry from this cursor.
    Expiry(ExpiryCursor),
}

impl Preparation {
    /// Returns whether `action`, or its risk check, may read level totals, or it has terms.
    #[inline]
    pub fn is_required(action: &Action) -> bool {
        matches!(
            action,
            Action::New { time_in_force: TimeInForce::FillOrKill, .. }
                | Action::New { price: None, side: Side::Buy, .. }
        ) || matches!(action, Action::New { options, .. } if !options.terms.is_none())
    }
}

/// The outcome of a [`BookCommand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookReply {
    /// Nothing is left to do.
    Complete,
    /// The operation needs another step.
    Paused,
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Applies `command` and appends its events.
    #[inline(always)]
    pub fn handle_command(&mut self, command: BookCommand, events: &mut Vec<Event>) -> BookReply {
        self.prepare_change();
        let mut is_complete = true;
        match command {
            BookCommand::ContinueMatch => {
                self.continue_match(events);
                is_complete = !self.has_paused_match();
            }
            BookCommand::AbandonMatch => self.abandon_match(events),
            BookCommand::Control(control) => self.apply_control(*control, events),
            BookCommand::SetInstrument(instrument) => self.set_instrument(*instrument),
            BookCommand::Cancel(order, reason) => self.cancel_selected_order(order, reason, events),
            BookCommand::Expire(cursor, limit) => {
                let next_cursor = self.expire_orders(*cursor, limit, events);
                (*cursor, is_complete) = (next_cursor.unwrap_or_default(), next_cursor.is_none());
            }
            BookCommand::ExpireDated(date, limit) => self.expire_dated_orders(date, limit, events),
            BookCommand::ChangePhase(change, max_trade_count) => {
                is_complete = self.continue_phase_change(change, max_trade_count, events);
            }
            BookCommand::Indicate(indication) => self.publish_indication(indication, events),
            BookCommand::Prepare(preparation) => is_complete = self.prepare(preparation),
            BookCommand::Poison => panic!("fault injection: poisoned command"),
        }
        if is_complete { BookReply::Complete } else { BookReply::Paused }
    }

    /// Takes one step, and returns whether `preparation` is complete.
    #[inline(never)]
    pub(crate) fn prepare(&mut self, preparation: &Preparation) -> bool {
        charge_reductions(1);
        match *preparation {
            Preparation::Action(
                origin,
                Action::New { side, price: limit, quantity, time_in_force, options, .. },
            ) => {
                self.head.scan_length = 0;
                let is_continuous = self.get_phase() == TradingPhase::Continuous;
                let scanned_quantity =
                    crate::maker_scan::find_scanned_quantity(quantity, time_in_force, &options);
                if let Some(quantity) = scanned_quantity.filter(|_| is_continuous) {
                    self.head.scan_length =
                        self.scan_makers(&origin, (side, limit, options), quantity).1;
                }
                let needs_check = time_in_force == TimeInForce::FillOrKill
                    && is_continuous
                    && scanned_quantity.is_none();
                let query = FillQuery { origin, side, limit, quantity, options };
                (limit.is_some() || side == Side::Sell || self.store.refresh_sums(Side::Sell))
                    && (!needs_check || self.check_fill(query).is_some())
            }
            Preparation::Action(..) => true,
            Preparation::Purchase(purchase) => self.prepare_purchase(purchase),
            Preparation::Auction => self.refresh_auction_sums(),
            Preparation::Expiry(cursor) => self.seek_cursor(cursor).is_some(),
        }
    }
}
