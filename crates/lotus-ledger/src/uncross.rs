//! The end of an auction: the collar, the notional limit of offers, and then the trades.

use crate::market::add_milliseconds;
use crate::trading_day::AuctionExtension;
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookCommand, BookReply, PhaseChange, Preparation, RestingOrder};
use lotus_types::{
    Auction, BookControl, OrderId, Price, RequestId, Sequence, SessionId, Side, TradingPhase,
};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The most trades in one step. It is part of the journal format.
const TRADES_PER_STEP: usize = 64;
/// The most offers that one step values. It is part of the journal format.
const OFFERS_PER_STEP: usize = 128;
/// A closing auction that is still outside its collar after these extensions does not trade.
const MAX_CLOSING_EXTENSION_COUNT: u8 = 2;

/// The order of the fields is the order of cancels, so it is part of the journal format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ValuedOffer {
    max_price: Price,
    reference: Sequence,
    session: SessionId,
    order_id: OrderId,
}

/// A change of phase that may include an uncross. Each step after the first takes its own
/// [`CommandPosition`](crate::CommandPosition), so skipping one keeps the trades before it.
pub(super) struct Uncross {
    instrument: InstrumentIndex,
    phase: TradingPhase,
    /// Where the current pass over the offers continues, or `None` at its start.
    next_offer: Option<RestingOrder>,
    /// Whether that pass has canceled an offer, which can raise the price of the earlier ones.
    has_canceled: bool,
    /// Since format 3, in place of repeated passes: the offers before `next_offer`, by the highest
    /// auction price that each allows. `None` before the first step.
    valued_offers: Option<BinaryHeap<Reverse<ValuedOffer>>>,
    /// `None` until the price is final.
    change: Option<PhaseChange>,
}

impl Ledger {
    /// Moves `instrument` to `phase`, unless the collar extends its auction.
    pub(super) fn start_uncross(
        &mut self,
        instrument: InstrumentIndex,
        phase: TradingPhase,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let mut uncross = Uncross {
            instrument,
            phase,
            next_offer: None,
            has_canceled: false,
            valued_offers: None,
            change: None,
        };
        if !self.apply_uncross_step(&mut uncross, step)? {
            self.set_continuation(Continuation::Uncross(uncross));
        }
        Ok(())
    }

    /// Takes the next step, and returns whether the command is complete.
    pub(super) fn continue_uncross(
        &mut self,
        uncross: &mut Uncross,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let is_complete = self.skip_if_declared(uncross.instrument, step)?
            || self.apply_uncross_step(uncross, step)?;
        step.position.offset += 1;
        if is_complete {
            self.finish_market_command(self.trading_day.get_market_phase(), step);
        }
        Ok(is_complete)
    }

    fn apply_uncross_step(
        &mut self,
        uncross: &mut Uncross,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Uncross { instrument, phase, .. } = *uncross;
        let (symbol, is_first) =
            (self.get_symbol(instrument, step.position)?, uncross.change.is_none());
        let change = match uncross.change.take() {
            Some(change) => change,
            None => {
                // The command was prepared, and at most one order was canceled since the last step.
                while !self.prepare_book(instrument, &Preparation::Auction, step)? {}
                step.read_book(instrument, |book| book.start_phase_change(phase))?
            }
        };
        if is_first
            && !self.trading_day.rules.is_format_1
            && let Some((auction, price)) = change.get_uncross()
        {
            if !symbol.is_reserved() && self.enforce_collar(instrument, auction, price, step)? {
                return Ok(true);
            } else if !self.check_offers(uncross, price, step)? {
                return Ok(false);
            }
        }
        let command = BookCommand::ChangePhase(uncross.change.insert(change), TRADES_PER_STEP);
        let is_complete = self.send_command(instrument, command, step)? == BookReply::Complete;
        if is_first {
            step.sink.handle_control(step.timestamp, symbol, BookControl::SetPhase(phase));
        }
        self.publish_events(symbol, RequestId(0), step);
        if is_complete {
            self.record_phase(instrument, phase, step.timestamp);
        }
        Ok(is_complete)
    }

    /// Extends or abandons `auction`, and returns true, if `price` is outside its collar.
    fn enforce_collar(
        &mut self,
        instrument: InstrumentIndex,
        auction: Auction,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let mut state = self.trading_day.instruments[instrument as usize];
        let count = state.extension.map_or(0, |extension| extension.count);
        // A close can take over a reopening that has had more extensions.
        let is_closing = auction == Auction::Closing && self.rules_version >= 3;
        let count = if is_closing { count.min(MAX_CLOSING_EXTENSION_COUNT) } else { count };
        if !step.read_book(instrument, |book| book.is_outside_collar(price, count, is_closing))? {
            return Ok(false);
        }
        state.phase = match auction {
            Auction::Closing
                if count >= MAX_CLOSING_EXTENSION_COUNT || self.trading_day.is_ending() =>
            {
                self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
                self.set_instrument_phase(instrument, TradingPhase::Closed, step)?;
                return Ok(true);
            }
            Auction::Closing => TradingPhase::ClosingAuction,
            Auction::Opening => TradingPhase::OpeningAuction,
            Auction::Reopening => state.phase,
        };
        self.apply_control(instrument, BookControl::ExtendAuction(state.phase), step)?;
        let day = &mut self.trading_day;
        state.auction_end = Some(add_milliseconds(step.timestamp, day.rules.auction_extension_ms));
        state.extension = Some(AuctionExtension { count: count.saturating_add(1), price });
        day.instruments[instrument as usize] = state;
        Ok(true)
    }

    /// Values the next offers whose limit is below the auction `price`, and cancels the first that
    /// exceeds its firm's `max_order_notional`. Returns true once no offer does.
    fn check_offers(
        &mut self,
        uncross: &mut Uncross,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if self.rules_version >= 3 {
            return self.check_offers_once(uncross, price, step);
        }
        let excessive_offer = step.read_book(uncross.instrument, |book| {
            let start = uncross.next_offer.or_else(|| book.get_first_offer());
            let mut offers =
                book.iterate_orders_from(start).take_while(|offer| offer.price < price).fuse();
            let found = (offers.by_ref().take(OFFERS_PER_STEP)).find(|offer| {
                self.protection.risk.find_max_auction_price(offer).is_some_and(|max| max < price)
            });
            uncross.next_offer = offers.next();
            found
        })?;
        if let Some(RestingOrder { session, order_id, .. }) = excessive_offer {
            self.apply_control(
                uncross.instrument,
                BookControl::CancelOffer(session, order_id),
                step,
            )?;
            uncross.has_canceled = true;
        }
        Ok(uncross.next_offer.is_none() && !std::mem::take(&mut uncross.has_canceled))
    }

    /// Like [`check_offers`](Self::check_offers), but values no offer twice, and cancels the one
    /// that allows the lowest price.
    fn check_offers_once(
        &mut self,
        Uncross { instrument, next_offer, valued_offers, .. }: &mut Uncross,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if valued_offers.is_none() {
            *next_offer = step.read_book(*instrument, |book| book.get_first_offer())?;
        }
        let valued_offers = valued_offers.get_or_insert_default();
        let is_crossing = |offer: &RestingOrder| offer.price < price;
        if next_offer.as_ref().is_some_and(is_crossing) {
            *next_offer = step.read_book(*instrument, |book| {
                let mut offers = book.iterate_orders_from(*next_offer).peekable();
                for offer in
                    std::iter::from_fn(|| offers.next_if(is_crossing)).take(OFFERS_PER_STEP)
                {
                    if let Some(max_price) = self.protection.risk.find_max_auction_price(&offer)
                        && Some(max_price) < book.get_best_price(Side::Buy)
                    {
                        let RestingOrder { reference, session, order_id, .. } = offer;
                        valued_offers.push(Reverse(ValuedOffer {
                            max_price,
                            reference,
                            session,
                            order_id,
                        }));
                    }
                }
                offers.next()
            })?;
        }
        if next_offer.as_ref().is_some_and(is_crossing) {
            return Ok(false);
        }
        let lowest = valued_offers.peek().filter(|offer| offer.0.max_price < price);
        let Some(&Reverse(ValuedOffer { session, order_id, .. })) = lowest else { return Ok(true) };
        valued_offers.pop();
        self.apply_control(*instrument, BookControl::CancelOffer(session, order_id), step)?;
        Ok(false)
    }
}
