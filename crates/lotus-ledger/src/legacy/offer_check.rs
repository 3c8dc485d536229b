//! In formats 2 and 3, an uncross first cancels the offers that exceed `max_order_notional` at its price.

use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::RestingOrder;
use lotus_types::{BookControl, OrderId, Price, Sequence, SessionId, Side};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The most offers that one step values. It is part of the journal format.
const OFFERS_PER_STEP: usize = 128;

/// The order of the fields is the order of cancels, so it is part of the journal format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ValuedOffer {
    max_price: Price,
    reference: Sequence,
    session: SessionId,
    order_id: OrderId,
}

/// The progress of one uncross through its offers.
#[derive(Default)]
pub(crate) struct OfferCheck {
    /// Where the current pass over the offers continues, or `None` at its start.
    next_offer: Option<RestingOrder>,
    /// Whether that pass has canceled an offer, which can raise the price of the earlier ones.
    has_canceled: bool,
    /// In format 3, in place of repeated passes: the offers before `next_offer`, by the highest
    /// auction price that each allows. `None` before the first step.
    valued_offers: Option<BinaryHeap<Reverse<ValuedOffer>>>,
}

impl Ledger {
    /// Values the next offers whose limit is below the auction `price`, and cancels the first that
    /// exceeds its firm's `max_order_notional`. Returns true once no offer does.
    pub(crate) fn check_offers(
        &mut self,
        instrument: InstrumentIndex,
        check: &mut OfferCheck,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if self.rules_version >= 3 {
            return self.check_offers_once(instrument, check, price, step);
        }
        let excessive_offer = step.read_book(instrument, |book| {
            let start = check.next_offer.or_else(|| book.get_first_offer());
            let mut offers =
                book.iterate_orders_from(start).take_while(|offer| offer.price < price).fuse();
            let found = (offers.by_ref().take(OFFERS_PER_STEP)).find(|offer| {
                self.protection.risk.find_max_auction_price(offer).is_some_and(|max| max < price)
            });
            check.next_offer = offers.next();
            found
        })?;
        if let Some(RestingOrder { session, order_id, .. }) = excessive_offer {
            self.apply_control(instrument, BookControl::CancelOffer(session, order_id), step)?;
            check.has_canceled = true;
        }
        Ok(check.next_offer.is_none() && !std::mem::take(&mut check.has_canceled))
    }

    /// Like [`check_offers`](Self::check_offers), but values no offer twice, and cancels the one
    /// that allows the lowest price.
    fn check_offers_once(
        &mut self,
        instrument: InstrumentIndex,
        OfferCheck { next_offer, valued_offers, .. }: &mut OfferCheck,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if valued_offers.is_none() {
            *next_offer = step.read_book(instrument, |book| book.get_first_offer())?;
        }
        let valued_offers = valued_offers.get_or_insert_default();
        let is_crossing = |offer: &RestingOrder| offer.price < price;
        if next_offer.as_ref().is_some_and(is_crossing) {
            *next_offer = step.read_book(instrument, |book| {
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
        self.apply_control(instrument, BookControl::CancelOffer(session, order_id), step)?;
        Ok(false)
    }
}
