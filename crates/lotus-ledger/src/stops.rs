//! Activates the stops that a command's trades have triggered, before any other command.
//!
//! Each activation is an incoming order of its own, with its own position in the log. Triggered quotes
//! are withdrawn before the next one. A cascade that has had `max_fill_count` events ends in a
//! volatility auction, and from rules version 5 its other stops are activated when continuous trading
//! resumes.

use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::StopTrigger;
use lotus_types::{
    Action, BookControl, FeedEvent, Price, RequestId, SessionId, Symbol, TradingPhase,
};
use std::ops::RangeInclusive;

/// The trades of the current command and of the stops that it has activated.
#[derive(Clone)]
pub(crate) struct StopCascade {
    instrument: InstrumentIndex,
    prices: RangeInclusive<Price>,
    /// The feed number before the first activation.
    start_number: Option<u64>,
}

impl Ledger {
    /// Adds the trades in `events` to the cascade.
    #[cold]
    pub(crate) fn record_trade_prices(&mut self, symbol: Symbol) {
        for event in self.events.iter() {
            if let FeedEvent::Executed { price, .. } | FeedEvent::Uncrossed { price, .. } =
                event.get_feed_event()
            {
                let (instrument, prices) =
                    (self.instrument_indexes.get_index(symbol), price..=price);
                let cascade = self.stop_cascade.get_or_insert(StopCascade {
                    instrument,
                    prices,
                    start_number: None,
                });
                cascade.prices =
                    price.min(*cascade.prices.start())..=price.max(*cascade.prices.end());
            }
        }
    }

    fn interrupt_cascade(&mut self, instrument: InstrumentIndex, trigger: StopTrigger) {
        if self.rules_version >= 5 && !trigger.is_exhausted() {
            self.interrupted_cascades.entry(instrument).or_default().push(trigger);
        }
    }

    /// Follows the start of continuous trading, whose uncross may have had no trade.
    pub(crate) fn resume_cascade(&mut self, instrument: InstrumentIndex) {
        if self.interrupted_cascades.contains_key(&instrument) {
            let prices = Price(u64::MAX)..=Price(0);
            self.stop_cascade.get_or_insert(StopCascade { instrument, prices, start_number: None });
        }
    }

    /// Must follow `withdraw_triggered_quotes`.
    #[inline(always)]
    pub(crate) fn activate_triggered_stops(&mut self) {
        if self.stop_cascade.is_some() && self.continuation.is_none() {
            self.set_continuation(Continuation::NextStop);
        }
    }

    /// Activates one stop, or ends the cascade.
    pub(crate) fn activate_next_stop(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let Some(mut cascade) = self.stop_cascade.take() else { return Ok(()) };
        let instrument = cascade.instrument;
        let mut triggers = self.interrupted_cascades.remove(&instrument).unwrap_or_default();
        let (stop, phase, trigger) = step.read_book(instrument, |book| {
            let mut trigger = StopTrigger::new(&cascade.prices, book.get_last_sequence());
            let stop = book.find_triggered_stop(triggers.iter_mut().chain([&mut trigger]));
            (stop, book.get_phase(), trigger)
        })?;
        triggers.retain(|trigger| !trigger.is_exhausted());
        self.interrupted_cascades.extend((!triggers.is_empty()).then_some((instrument, triggers)));
        let Some(stop) = stop.filter(|_| phase == TradingPhase::Continuous) else {
            if phase == TradingPhase::VolatilityAuction {
                self.interrupt_cascade(instrument, trigger);
            }
            return Ok(());
        };
        let event_count = self.feed_number - *cascade.start_number.get_or_insert(self.feed_number);
        if self.skip_if_declared(instrument, step)? {
        } else if (1..=event_count).contains(&self.work_limits.max_fill_count.into()) {
            self.set_instrument_phase(instrument, TradingPhase::VolatilityAuction, step)?;
            self.interrupt_cascade(instrument, trigger);
        } else {
            self.stop_cascade = Some(cascade);
            let control = match self.is_stop_covered(instrument, &stop, step)? {
                true => BookControl::ActivateStop(stop.session, stop.order_id, step.timestamp),
                false => BookControl::CancelUncovered(stop.session, stop.order_id),
            };
            self.apply_control(instrument, control, step)?;
            self.charge_match(0);
            self.detect_volatility_halt(instrument, step.timestamp);
            if self.events.len() > lotus_book::MATCH_STEP_LENGTH {
                self.set_continuation(Continuation::Match(instrument, RequestId(0)));
            }
        }
        step.position.offset += 1;
        Ok(())
    }

    /// Returns `action` with its session's risk group as the self-trade group, if it needs that default.
    pub(crate) fn add_self_trade_group(
        &self,
        session: SessionId,
        mut action: Action,
    ) -> Option<Action> {
        let Action::New { options, .. } = &mut action else { return None };
        let group = self.get_permissions(session).risk_group.0;
        (options.terms.self_trade_group == 0 && group != 0)
            .then(|| options.terms.self_trade_group = group)?;
        Some(action)
    }
}
