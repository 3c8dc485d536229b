//! The commands that change the [`TradingDay`](super::TradingDay). Repeating one is harmless.

use super::day_end::DayEnd;
use super::trading_day::{DayEnding, InstrumentStep, TradingDay};
use super::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookCommand, BookReply, ExpiryCursor, Preparation, format1};
use lotus_types::{
    BookControl, FeedEvent, Price, RequestId, Symbol, Timestamp, TradingPhase, TradingRules,
    charge_reductions,
};
use serde::{Deserialize, Serialize};

/// The most day orders that one command expires. It is part of the journal format.
pub const EXPIRIES_PER_COMMAND: usize = 128;

/// The order of fields and variants is part of the journal format. Since format 4, [`Day`](Self::Day)
/// replaces the other commands that set the market phase, end a day or follow the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarketCommand {
    /// What logs of format 1 have in place of [`SetRules`](Self::SetRules).
    SetFormat1Rules(format1::TradingRules),
    /// `scheduled_time` is `None` if an operator sent it.
    SetPhase {
        /// The new market phase.
        phase: TradingPhase,
        /// The calendar's time for it, or `None` for an operator's request.
        scheduled_time: Option<Timestamp>,
    },
    /// Closes the market and starts to end the day, unless that day has ended.
    EndDay {
        /// The day that ends.
        day_number: u32,
        /// The calendar's time for it, or `None` for an operator's request.
        scheduled_time: Option<Timestamp>,
    },
    /// Marks the day boundary, once the day has ended for every instrument.
    FinishDay,
    /// Takes the instrument's next [`InstrumentStep`], if it has one. An uncross is one of these.
    Advance(InstrumentIndex),
    /// Publishes the indicative price of the instrument's auction.
    PublishImbalance(InstrumentIndex),
    /// Halts the instrument.
    Halt(InstrumentIndex),
    /// Ends a halt. `auction_ms` overrides the rules, and also shortens an auction in progress.
    Resume {
        /// The halted instrument.
        instrument: InstrumentIndex,
        /// The length of its reopening auction, if it has one.
        auction_ms: Option<u32>,
    },
    /// Changes the rules of every instrument.
    SetRules(TradingRules),
    /// A scheduled phase other than the day's first. It leaves a closed market closed.
    ContinueDay {
        /// The new market phase.
        phase: TradingPhase,
        /// The time of the transition.
        scheduled_time: Timestamp,
    },
    /// One instrument's part of a halt of all instruments. It leaves an earlier halt as it is.
    HaltWithAll(InstrumentIndex),
    /// Like `Resume`, but ends only a halt that `HaltWithAll` has caused.
    ResumeWithAll {
        /// The halted instrument.
        instrument: InstrumentIndex,
        /// The length of its reopening auction, if it has one.
        auction_ms: Option<u32>,
    },
    /// Lets retention treat the log so far like a closed day, if exactly this many cuts precede it.
    CutJournal(u32),
    /// Completes a change of the settings, unless another has followed it.
    StartSchedule {
        /// The time of that change.
        change_time: Timestamp,
        /// The new calendar's transitions apply after this time.
        start_time: Timestamp,
        /// The phase of the scheduled day that is in progress then, if one is.
        phase: Option<TradingPhase>,
    },
    /// Counts the scheduled day that ended at this time and that no partition is known to have had.
    /// It has an ITCH session but no boundary, which retention would count in place of a real day.
    SkipDay(Timestamp),
    /// An `EndDay` of the day that an operator's request names, which all partitions must follow.
    EndRequestedDay(u32),
    /// A `CutJournal` that the other partitions have had, and that another follows at once.
    /// Retention counts both as one.
    CatchUpJournalCut(u32),
    /// An operator's `EndDay` that the partition starts or continues too late to uncross.
    /// It abandons auctions like a scheduled end of day, but does not advance the schedule.
    EndOverdueDay(u32),
    /// A step of the day with this number. It has no effect on another day, or on one that is ending.
    Day(u32, lotus_days::DayCommand),
    /// Engages or releases a halt of the venue or an operator's kill switch.
    ChangeRestriction(lotus_types::RestrictionChange),
    /// Lets a `Resume` end the venue's halt with this id for one instrument, even if that comes later.
    ExemptFromHalt(InstrumentIndex, u64),
    /// A `ResumeWithAll`, with this `auction_ms`, of each instrument that no halt of the venue covers.
    ResumeVenue(Option<u32>),
    /// Changes the bounds of long commands. Until the first one there are none.
    SetWorkLimits(lotus_types::WorkLimits),
    /// Expires the instrument's next good-till-date orders whose date has passed.
    ExpireOverdue(InstrumentIndex),
}

pub(super) fn add_milliseconds(timestamp: Timestamp, milliseconds: u32) -> Timestamp {
    Timestamp(timestamp.0.saturating_add(u64::from(milliseconds) * 1_000_000))
}

impl Ledger {
    #[inline(never)]
    pub(super) fn apply_market_command(
        &mut self,
        command: MarketCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let MarketCommand::Advance(instrument)
        | MarketCommand::PublishImbalance(instrument)
        | MarketCommand::ExpireOverdue(instrument)
        | MarketCommand::Halt(instrument)
        | MarketCommand::HaltWithAll(instrument)
        | MarketCommand::ResumeWithAll { instrument, .. }
        | MarketCommand::Resume { instrument, .. } = command
            && self.skip_market_command(instrument, step)?
        {
            self.finish_market_command(self.trading_day.get_market_phase(), step);
            return Ok(());
        }
        if let MarketCommand::Advance(instrument)
        | MarketCommand::ExemptFromHalt(instrument, _)
        | MarketCommand::ResumeWithAll { instrument, .. }
        | MarketCommand::Resume { instrument, .. } = command
        {
            self.follow_venue_halt(instrument, step)?;
        }
        if let Some((instrument, preparation)) = self.find_preparation(command, step.timestamp)
            && !self.prepare_book(instrument, &preparation, step)?
        {
            self.set_continuation(Continuation::UnpreparedMarket(command));
            return Ok(());
        }
        let previous_phase = self.trading_day.get_market_phase();
        match command {
            MarketCommand::Day(number, command) => {
                self.apply_day_command(number, command, step.timestamp)
            }
            MarketCommand::SetPhase { .. }
            | MarketCommand::EndDay { .. }
            | MarketCommand::ContinueDay { .. }
            | MarketCommand::StartSchedule { .. }
            | MarketCommand::SkipDay(_)
            | MarketCommand::EndRequestedDay(_)
            | MarketCommand::EndOverdueDay(_) => self.apply_legacy_schedule_command(command, step),
            MarketCommand::SetFormat1Rules(rules) => self.set_rules(rules.into(), step),
            MarketCommand::SetRules(rules) => self.set_rules(rules, step),
            MarketCommand::SetWorkLimits(limits) => self.set_work_limits(limits, step)?,
            MarketCommand::FinishDay => {
                if self.trading_day.can_finish_day() {
                    let restatement = self.itch.start_next_session(step.timestamp);
                    self.set_continuation(Continuation::DayEnd(DayEnd::new(restatement)));
                }
            }
            MarketCommand::Advance(instrument) => self.advance_instrument(instrument, step)?,
            MarketCommand::PublishImbalance(instrument) => {
                self.start_indication(instrument, step)?
            }
            MarketCommand::ExpireOverdue(instrument) => {
                _ = self.expire_overdue_orders(instrument, step)?
            }
            MarketCommand::Halt(instrument) => {
                self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
            }
            MarketCommand::HaltWithAll(instrument) => self.halt_with_all(instrument, step)?,
            MarketCommand::ChangeRestriction(change) => self.change_restriction(change, step)?,
            MarketCommand::ExemptFromHalt(instrument, id) => self.exempt_from_halt(instrument, id),
            MarketCommand::ResumeVenue(auction_ms) => self.resume_venue(auction_ms, step),
            MarketCommand::CutJournal(cut_count) | MarketCommand::CatchUpJournalCut(cut_count) => {
                let day = &mut self.trading_day;
                if day.journal_cuts.len() == cut_count as usize {
                    day.journal_cuts.push((day.get_day_number(), step.position.index));
                    if matches!(command, MarketCommand::CatchUpJournalCut(_)) {
                        day.uncounted_cuts.push(cut_count + 1);
                    }
                }
            }
            MarketCommand::Resume { instrument, .. }
            | MarketCommand::ResumeWithAll { instrument, .. }
                if self.is_delisted(instrument) => {}
            MarketCommand::ResumeWithAll { instrument, auction_ms } => {
                if self.trading_day.instruments[instrument as usize].is_halted_with_all {
                    self.resume_instrument(instrument, auction_ms, step)?;
                }
            }
            MarketCommand::Resume { instrument, auction_ms } => {
                self.resume_instrument(instrument, auction_ms, step)?;
            }
        }
        if self.continuation.is_none() {
            self.finish_market_command(previous_phase, step);
        }
        Ok(())
    }

    fn find_preparation(
        &self,
        command: MarketCommand,
        now: Timestamp,
    ) -> Option<(InstrumentIndex, Preparation)> {
        let day = &self.trading_day;
        Some(match command {
            MarketCommand::PublishImbalance(instrument) => (instrument, Preparation::Auction),
            MarketCommand::Advance(instrument) => match day.find_step(instrument, now)? {
                InstrumentStep::EnterPhase(_) => (instrument, Preparation::Auction),
                InstrumentStep::ExpireOrders => {
                    (instrument, Preparation::Expiry(day.ending?.cursor))
                }
            },
            _ => return None,
        })
    }

    pub(super) fn finish_market_command(
        &mut self,
        previous_phase: TradingPhase,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        self.trading_day.command_count += 1;
        self.trading_day.revision += 1;
        let phase = self.trading_day.get_market_phase();
        if phase != previous_phase {
            self.itch.handle_market_phase(step.timestamp, phase);
            step.sink.handle_market_phase(step.timestamp, phase);
        }
    }

    /// Returns what setting `rules` would put into effect. The first rules fix the range, because
    /// resting orders may exceed a lower one, and a higher one would end the ITCH feed.
    pub fn restrict_rules(&self, rules: TradingRules) -> TradingRules {
        let current @ TradingRules { has_extended_range, .. } = self.trading_day.rules;
        let is_first = current == TradingDay::default().rules && self.feed_number == 0;
        if is_first { rules } else { TradingRules { has_extended_range, ..rules } }
    }

    fn set_rules(&mut self, rules: TradingRules, step: &mut Step<'_, impl Books, impl OutputSink>) {
        let rules = self.restrict_rules(rules);
        self.trading_day.rules = rules;
        if rules.has_extended_range {
            self.itch.stop_recording();
        }
        step.books.get_pool().rules = rules;
        step.sink.handle_trading_rules(step.timestamp, &self.instruments, rules);
    }

    /// Returns false, and changes nothing, unless an order in `symbol` could have `price`.
    pub(super) fn set_reference_price(
        &mut self,
        symbol: Symbol,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some(instrument) = self.find_instrument(symbol) else { return Ok(false) };
        let (max_price, _) = self.trading_day.rules.get_order_maximums();
        let tick_size = self.instruments[instrument as usize].tick_size;
        if !(Price(1)..=max_price).contains(&price) || !price.0.is_multiple_of(tick_size.0) {
            return Ok(false);
        }
        self.apply_control(instrument, BookControl::SetReferencePrice(price), step)?;
        self.operator_priced_instruments.remove(&instrument);
        self.trading_day.instruments[instrument as usize].extension = None;
        Ok(true)
    }

    /// Gives a newly listed instrument the rules. It follows the market phase like any other.
    pub(super) fn start_instrument_day(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        self.trading_day.add_instrument(self.get_symbol(instrument, step.position)?);
        self.apply_control(instrument, BookControl::SetRules(self.trading_day.rules), step)
    }

    /// Moves an instrument to the market phase ahead of its turn, unless that takes an uncross or an expiry.
    /// Every request calls this first, so no order trades after continuous trading has ended.
    #[inline(always)]
    pub(super) fn follow_market_phase(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.has_cancel_jobs() {
            self.follow_venue_halt(instrument, step)?;
        }
        let day = &self.trading_day;
        let target = day.get_market_phase();
        let is_due = target != TradingPhase::Continuous
            && day.find_step(instrument, step.timestamp)
                == Some(InstrumentStep::EnterPhase(target))
            && (target != TradingPhase::Closed
                || day.instruments[instrument as usize].phase.get_auction().is_none());
        let is_closed = || day.instruments[instrument as usize].phase == TradingPhase::Closed;
        match is_due && !(is_closed() && self.has_overdue_orders(instrument, step)?) {
            true => self.set_instrument_phase(instrument, target, step),
            false => Ok(()),
        }
    }

    /// Starts the auction's timer if the current request's events include a volatility halt.
    #[inline]
    pub(super) fn detect_volatility_halt(&mut self, instrument: InstrumentIndex, now: Timestamp) {
        // A halt comes directly before the event of the remainder.
        let phase = TradingPhase::VolatilityAuction;
        if let [.., event, _] = &self.events[..]
            && event.get_feed_event() == (FeedEvent::PhaseChanged { phase })
        {
            self.record_phase(instrument, phase, now);
        }
    }

    pub(super) fn set_instrument_phase(
        &mut self,
        instrument: InstrumentIndex,
        phase: TradingPhase,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        self.set_book_phase(instrument, phase, step)?;
        match phase {
            TradingPhase::Halted => self.withdraw_halted_quotes(instrument, step),
            _ => Ok(()),
        }
    }

    /// Changes no order, which a book that has failed might not survive.
    pub(super) fn set_book_phase(
        &mut self,
        instrument: InstrumentIndex,
        phase: TradingPhase,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        self.announce_relisting(instrument, step)?;
        self.apply_control(instrument, BookControl::SetPhase(phase), step)?;
        self.record_phase(instrument, phase, step.timestamp);
        Ok(())
    }

    pub(super) fn record_phase(
        &mut self,
        instrument: InstrumentIndex,
        phase: TradingPhase,
        now: Timestamp,
    ) {
        let day = &mut self.trading_day;
        let is_timed =
            matches!(phase, TradingPhase::ReopeningAuction | TradingPhase::VolatilityAuction);
        let mut state = day.instruments[instrument as usize];
        (state.phase, state.extension, state.is_halted_with_all) = (phase, None, false);
        state.auction_end = is_timed.then(|| add_milliseconds(now, day.rules.reopening_auction_ms));
        day.set_instrument(instrument, state);
        day.revision += 1;
        if phase == TradingPhase::Continuous {
            self.resume_cascade(instrument);
        }
    }

    #[inline(never)]
    pub(super) fn apply_control(
        &mut self,
        instrument: InstrumentIndex,
        control: BookControl,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        charge_reductions(2);
        if self.rules_version >= 3
            && matches!(
                control,
                BookControl::SetReferencePrice(_) | BookControl::RemoveReferencePrice
            )
        {
            self.breaks.price_change_count += 1;
        }
        self.send_command(instrument, BookCommand::Control(&control), step)?;
        step.sink.handle_control(step.timestamp, symbol, control);
        self.publish_events(symbol, RequestId(0), step);
        Ok(())
    }

    /// Returns whether the log skips the current command, which halts the instrument.
    fn skip_market_command(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        self.get_symbol(instrument, step.position)?;
        let next_step = self.trading_day.find_step(instrument, step.timestamp);
        let is_skipped = self.skip_if_declared(instrument, step)?;
        // A halt does not stop the expiry, which would fail again and keep the market closed.
        if is_skipped && next_step == Some(InstrumentStep::ExpireOrders) {
            self.set_expiry_position(instrument + 1, ExpiryCursor::default());
        }
        Ok(is_skipped)
    }

    fn advance_instrument(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let day = &self.trading_day;
        match day.find_step(instrument, step.timestamp) {
            // The leader repeats the command.
            Some(InstrumentStep::EnterPhase(_))
                if self.has_cancel_jobs()
                    && self.rules_version >= 5
                    && self.may_select_in_book(instrument, step)? =>
            {
                Ok(())
            }
            Some(InstrumentStep::EnterPhase(phase)) => {
                if self.is_uncross_overdue(step.timestamp)
                    && day.instruments[instrument as usize].phase.get_auction().is_some()
                {
                    self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
                }
                self.start_uncross(instrument, phase, step)
            }
            Some(InstrumentStep::ExpireOrders) => self.expire_orders(instrument, step),
            None => Ok(()),
        }
    }

    fn expire_orders(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        if let Some(DayEnding { mut cursor, .. }) = self.trading_day.ending
            && !symbol.is_reserved()
        {
            if self.expire_ending_orders(instrument, step)? {
                return Ok(());
            }
            let command = BookCommand::Expire(&mut cursor, EXPIRIES_PER_COMMAND);
            let reply = self.send_command(instrument, command, step)?;
            self.publish_events(symbol, RequestId(0), step);
            if reply == BookReply::Paused {
                self.set_expiry_position(instrument, cursor);
                return Ok(());
            }
            self.apply_control(instrument, BookControl::EndDay, step)?;
        }
        self.set_expiry_position(instrument + 1, ExpiryCursor::default());
        Ok(())
    }

    fn set_expiry_position(&mut self, next_instrument: InstrumentIndex, cursor: ExpiryCursor) {
        if let Some(ending) = &mut self.trading_day.ending {
            *ending = DayEnding { next_instrument, cursor, ..*ending };
        }
    }

    pub(super) fn resume_instrument(
        &mut self,
        instrument: InstrumentIndex,
        auction_ms: Option<u32>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let index = instrument as usize;
        if self.release_named_halts(instrument) {
            return Ok(());
        } else if self.trading_day.instruments[index].phase == TradingPhase::Halted {
            let phase = match self.trading_day.get_market_phase() {
                TradingPhase::Continuous => TradingPhase::ReopeningAuction,
                phase => phase,
            };
            self.set_instrument_phase(instrument, phase, step)?;
            if let Some(end) = &mut self.trading_day.instruments[index].auction_end {
                *end = auction_ms.map_or(*end, |length| add_milliseconds(step.timestamp, length));
            }
        } else if self.trading_day.instruments[index].extension.is_none()
            && let Some(end) = &mut self.trading_day.instruments[index].auction_end
            && let Some(length) = auction_ms
        {
            // If it shortened extensions, each repetition of the command would widen the collar.
            *end = add_milliseconds(step.timestamp, length).min(*end);
        }
        Ok(())
    }
}
