//! Activates the stops that a command's trades have triggered, before any other command.
//!
//! Each activation is an incoming order of its own, with its own position in the log. Triggered quotes
//! are withdrawn before the next one. A cascade that has had `max_fill_count` events ends in a
//! volatility auction, and from rules version 5 its other stops are activated when continuous trading
//! resumes, unless the trades that have reached them are broken before.

use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::StopTrigger;
use lotus_types::{
    Action, BookControl, FeedEvent, Price, RequestId, Sequence, SessionId, Side, Symbol,
    TradingPhase, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A range that reaches no stop.
const NO_PRICES: RangeInclusive<Price> = Price(u64::MAX)..=Price(0);

/// The trades of the current command and of the stops that it has activated.
#[derive(Clone)]
pub(crate) struct StopCascade {
    instrument: InstrumentIndex,
    prices: RangeInclusive<Price>,
    /// The feed number before the first activation.
    start_number: Option<u64>,
    /// No earlier trade belongs to it.
    first_sequence: Sequence,
}

impl StopCascade {
    fn new(instrument: InstrumentIndex) -> Self {
        Self {
            instrument,
            prices: NO_PRICES,
            start_number: None,
            first_sequence: Sequence(u64::MAX),
        }
    }
}

/// The price and the number of each run of trades at one price.
pub(crate) type TradeCounts = Vec<(Price, u64)>;

/// The rest of a cascade that a volatility auction has ended. It is part of the snapshot format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InterruptedCascade {
    trigger: StopTrigger,
    first_sequence: Sequence,
    /// Without the broken trades.
    trade_counts: TradeCounts,
}

fn add_price(prices: RangeInclusive<Price>, price: Price) -> RangeInclusive<Price> {
    price.min(*prices.start())..=price.max(*prices.end())
}

impl Ledger {
    /// Adds the trades in `events` to the cascade.
    #[cold]
    pub(crate) fn record_trade_prices(&mut self, symbol: Symbol) {
        for event in self.events.iter() {
            let (FeedEvent::Executed { price, .. }
            | FeedEvent::AuctionExecuted { price, side: Side::Buy, .. }) = event.get_feed_event()
            else {
                continue;
            };
            let cascade = (self.stop_cascade)
                .get_or_insert_with(|| StopCascade::new(self.instrument_indexes.get_index(symbol)));
            if cascade.first_sequence > event.sequence {
                cascade.first_sequence = event.sequence;
                self.cascade_trade_counts.clear();
            }
            cascade.prices = add_price(cascade.prices.clone(), price);
            match self.cascade_trade_counts.last_mut() {
                Some((last_price, count)) if *last_price == price => *count += 1,
                _ => self.cascade_trade_counts.push((price, 1)),
            }
        }
    }

    fn interrupt_cascade(&mut self, cascade: StopCascade, trigger: StopTrigger) {
        if self.rules_version >= 5 && !trigger.is_exhausted() && !cascade.prices.is_empty() {
            let StopCascade { instrument, first_sequence, .. } = cascade;
            let trade_counts = std::mem::take(&mut self.cascade_trade_counts);
            let rest = InterruptedCascade { trigger, first_sequence, trade_counts };
            self.interrupted_cascades.entry(instrument).or_default().push(rest);
        }
    }

    /// Follows the break of a trade. The stops that no other trade has reached wait for a new trigger.
    pub(crate) fn remove_triggering_trade(
        &mut self,
        instrument: InstrumentIndex,
        (sequence, price): (Sequence, Price),
    ) {
        let cascades = self.interrupted_cascades.get_mut(&instrument).into_iter().flatten();
        for InterruptedCascade { trigger, first_sequence, trade_counts } in cascades {
            if (*first_sequence..=trigger.get_last_sequence()).contains(&sequence) {
                charge_reductions(trade_counts.len() / 16);
                let run = trade_counts.iter_mut().find(|it| it.0 == price);
                run.into_iter().for_each(|(_, count)| *count -= 1);
                trade_counts.retain(|&(_, count)| count > 0);
                trigger.restrict_prices(
                    &trade_counts.iter().map(|it| it.0).fold(NO_PRICES, add_price),
                );
            }
        }
    }

    /// Follows the start of continuous trading, whose uncross may have had no trade.
    pub(crate) fn resume_cascade(&mut self, instrument: InstrumentIndex) {
        if self.interrupted_cascades.contains_key(&instrument) {
            self.stop_cascade.get_or_insert(StopCascade::new(instrument));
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
        let mut rests = self.interrupted_cascades.remove(&instrument).unwrap_or_default();
        let (stop, phase, trigger) = step.read_book(instrument, |book| {
            let mut trigger = StopTrigger::new(&cascade.prices, book.get_last_sequence());
            let triggers = rests.iter_mut().map(|rest| &mut rest.trigger);
            let stop = book.find_triggered_stop(triggers.chain([&mut trigger]));
            (stop, book.get_phase(), trigger)
        })?;
        rests.retain(|rest| !rest.trigger.is_exhausted());
        self.interrupted_cascades.extend((!rests.is_empty()).then_some((instrument, rests)));
        let Some(stop) = stop.filter(|_| phase == TradingPhase::Continuous) else {
            if phase == TradingPhase::VolatilityAuction {
                self.interrupt_cascade(cascade, trigger);
            }
            return Ok(());
        };
        let event_count = self.feed_number - *cascade.start_number.get_or_insert(self.feed_number);
        if self.skip_if_declared(instrument, step)? {
        } else if (1..=event_count).contains(&self.work_limits.max_fill_count.into()) {
            self.set_instrument_phase(instrument, TradingPhase::VolatilityAuction, step)?;
            self.interrupt_cascade(cascade, trigger);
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
