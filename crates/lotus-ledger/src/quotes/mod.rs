//! Mass quotes (`journal/mass-quotes.md`).
//!
//! Each side of an entry becomes an ordinary order, replace or cancel of the session's quote. Those
//! have feed messages, but no reports unless the quote has traded. No quote trades on entry.

mod adoption;
mod instrument_bits;
mod packing;
mod protection;
mod withdrawal;

pub(crate) use protection::QuoteTable;
pub(crate) use withdrawal::Withdrawal;

use crate::{
    ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, RequestCommand, Step,
    get_wildcard_symbol,
};
use lotus_book::{BookCommand, BookRef, PREFETCH_ROUND_COUNT, PREFETCH_ROUND_LENGTH, Prefetcher};
use lotus_types::{
    Action, AppliedRequest, CancelReason, FirmId, OrderId, Origin, Price, Quantity, QuoteEntry,
    RejectReason, ReportKind, Request, RequestId, Sequence, Side, StatedName, Symbol,
    charge_reductions,
};
use serde::{Deserialize, Serialize};

/// The entries whose two sides fill one round of prefetching.
const ROUND_ENTRY_COUNT: usize = PREFETCH_ROUND_LENGTH / 2;

/// A mass quote in one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuoteCommand {
    /// Has [`Action::MassQuote`] and a wildcard index.
    pub request: RequestCommand,
    /// They are applied in this order.
    #[serde(with = "packing")]
    pub entries: Box<[QuoteEntry]>,
}

/// The rest of a mass quote. Each entry takes its own [`CommandPosition`](crate::CommandPosition).
pub(crate) struct QuoteSteps {
    origin: Origin,
    request_id: RequestId,
    wildcard: Symbol,
    /// Each with its instrument, if that is listed.
    entries: Vec<(QuoteEntry, Option<InstrumentIndex>)>,
    next_index: usize,
    rejected_count: u16,
    first_feed_number: u64,
    /// Whether no credit, role or trigger needs a check. No entry can change that.
    may_replace_directly: bool,
    /// The entries before this index have been added to `prefetcher`.
    prefetch_index: usize,
    prefetcher: Prefetcher,
}

/// A resting quote.
#[derive(Clone, Copy)]
struct Quote {
    price: Price,
    open_quantity: Quantity,
    executed_quantity: Quantity,
    side: Side,
    /// False for an [adopted](adoption) order with other terms, which no entry may amend.
    has_quote_terms: bool,
}

impl Quote {
    #[inline(always)]
    fn has_reports(&self) -> bool {
        self.executed_quantity.0 > 0 || !self.has_quote_terms
    }
}

/// The instrument that an entry changes.
#[derive(Clone, Copy)]
struct Target {
    origin: Origin,
    request_id: RequestId,
    instrument: InstrumentIndex,
    symbol: Symbol,
}

impl Target {
    #[inline(always)]
    fn create_request(self, action: Action, sequence: Sequence) -> AppliedRequest {
        let Self { origin: Origin { session, firm, timestamp }, request_id, symbol, .. } = self;
        let request = Request { request_id, symbol, action };
        AppliedRequest {
            timestamp,
            session,
            firm,
            request,
            restated_terms: None,
            outcome: Ok(sequence),
        }
    }
}

impl QuoteSteps {
    /// Returns false, because the outcome is still to be reported.
    #[inline(always)]
    fn finish_entry<B, S>(&mut self, step: &mut Step<'_, B, S>) -> bool {
        self.next_index += 1;
        step.position.offset += 1;
        false
    }

    /// Runs the rounds of prefetching that are due before the next entry.
    #[inline(always)]
    fn prefetch_entries(&mut self, books: &mut impl Books) {
        while self.prefetch_index < self.next_index + ROUND_ENTRY_COUNT * PREFETCH_ROUND_COUNT {
            let get_round = |start: usize| self.entries.iter().skip(start).take(ROUND_ENTRY_COUNT);
            if let Some(start) = self.prefetch_index.checked_sub(ROUND_ENTRY_COUNT) {
                get_round(start).filter_map(|it| it.1).for_each(|index| books.prefetch_book(index));
            }
            self.prefetcher.start_round(books.get_pool(), |_| {});
            for &(entry, instrument) in get_round(self.prefetch_index) {
                let Some(index) = instrument else { continue };
                books.prefetch_address(index);
                for side in [Side::Buy, Side::Sell] {
                    let (owner, price) = ((index, self.origin.session), entry.get_side(side).0);
                    self.prefetcher.add_quote(books.get_pool(), owner, side, price);
                }
            }
            self.prefetch_index += ROUND_ENTRY_COUNT;
        }
    }
}

impl Ledger {
    pub(crate) fn apply_mass_quote(
        &mut self,
        command @ QuoteCommand { request, entries }: &QuoteCommand,
        unlisted_names: &[StatedName],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.has_cancel_jobs() && self.decline_if_emptying(command, step.sink) {
            return Ok(());
        }
        self.apply_request(request, step)?;
        // Only an admitted request has started its steps.
        let Some(Continuation::Quotes(steps)) = self.continuation.as_deref_mut() else {
            return Ok(());
        };
        charge_reductions(entries.len() / 4);
        let find_instrument = |symbol: Symbol| {
            let index = self.instrument_indexes.find_index(symbol)?;
            let is_delisted = self.protection.delisted_instruments.contains(&index);
            (!symbol.is_reserved() && !is_delisted).then_some(index)
        };
        entries.iter().for_each(|entry| self.instrument_indexes.prefetch_symbol(entry.symbol));
        steps.entries.extend(entries.iter().map(|&entry| (entry, find_instrument(entry.symbol))));
        if !unlisted_names.is_empty() {
            for (entry, instrument) in &mut steps.entries {
                let index = unlisted_names.binary_search_by_key(&entry.symbol, |name| name.symbol);
                instrument.take_if(|_| index.is_ok());
            }
            self.sessions.labels.set_unlisted_names(unlisted_names);
        }
        Ok(())
    }

    /// Starts a mass quote of `firm` that the session table has admitted.
    #[cold]
    pub(crate) fn start_mass_quote(
        &mut self,
        &RequestCommand { session, request_id, instrument, action, .. }: &RequestCommand,
        firm: FirmId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let wildcard =
            get_wildcard_symbol(instrument).ok_or(ApplyError::Malformed(step.position.index))?;
        step.sink.handle_request(&AppliedRequest {
            timestamp: step.timestamp,
            session,
            firm,
            request: Request { request_id, symbol: wildcard, action },
            restated_terms: None,
            outcome: Ok(Sequence(0)),
        });
        self.quotes.insert_session(firm, session);
        self.set_continuation(Continuation::Quotes(Box::new(QuoteSteps {
            origin: Origin { session, firm, timestamp: step.timestamp },
            request_id,
            wildcard,
            entries: Vec::new(),
            next_index: 0,
            rejected_count: 0,
            first_feed_number: self.feed_number + 1,
            may_replace_directly: !self.risk_controls.is_active && !self.quotes.has_trigger(firm),
            prefetch_index: 0,
            prefetcher: Prefetcher::default(),
        })));
        Ok(())
    }

    /// Applies the next entry, and returns whether the mass quote is complete.
    pub(crate) fn continue_mass_quote(
        &mut self,
        steps: &mut QuoteSteps,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let QuoteSteps { origin, request_id, next_index, first_feed_number, .. } = *steps;
        let Some(&(entry, instrument)) = steps.entries.get(next_index) else {
            let kind = ReportKind::MassQuoteApplied {
                request_id,
                entry_count: next_index as u16,
                rejected_count: steps.rejected_count,
                first_feed_number,
                feed_message_count: (self.feed_number + 1 - first_feed_number) as u32,
            };
            self.send_report(origin.session, steps.wildcard, kind, step);
            self.report_quote_shortage(origin, step.sink);
            return Ok(true);
        };
        charge_reductions(1);
        steps.prefetch_entries(step.books);
        let symbol = entry.symbol;
        let instrument = match instrument {
            None => Err(RejectReason::UnknownSymbol),
            Some(index)
                if !self.pending_skips.is_empty() && self.skip_if_declared(index, step)? =>
            {
                Err(RejectReason::InternalError)
            }
            Some(index) => self.follow_market_phase(index, step).map(|()| Ok(index))?,
        };
        step.sink.handle_quote_entry(&entry, instrument.err());
        let results = match instrument {
            Err(reason) => [Err(reason); 2],
            Ok(instrument) => {
                let target = Target { origin, request_id, instrument, symbol };
                if steps.may_replace_directly && self.replace_quotes(target, &entry, step)? {
                    return Ok(steps.finish_entry(step));
                }
                self.apply_entry_sides(target, &entry, step)?
            }
        };
        for (side, result) in [Side::Buy, Side::Sell].into_iter().zip(results) {
            if let Err(reason) = result {
                let entry_index = next_index as u16;
                let kind = ReportKind::QuoteRejected { request_id, entry_index, side, reason };
                self.send_report(origin.session, symbol, kind, step);
                steps.rejected_count += 1;
            }
        }
        Ok(steps.finish_entry(step))
    }

    /// Applies the sides that are plain replaces, with one call to the book. Returns whether both
    /// were; otherwise [`apply_entry_sides`](Self::apply_entry_sides) finds the others unchanged.
    #[inline(always)]
    fn replace_quotes(
        &mut self,
        target @ Target { origin, instrument, symbol, .. }: Target,
        entry: &QuoteEntry,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        self.events.clear();
        let (risk, events, mut is_complete) = (&self.protection.risk, &mut *self.events, false);
        // A replace adds no order, so their number has no effect.
        let is_allowed = |action: &Action, book: BookRef| {
            !risk.has_rules() || risk.check_order(origin, 0, action, book).is_ok()
        };
        let result = step.books.change_book(instrument, |book| {
            is_complete = book.replace_quotes(&origin, entry, is_allowed, events);
        });
        result.ok_or(ApplyError::BookFailed(step.position))?;
        for index in 0..self.events.len() {
            let event = &self.events[index];
            let side = event.get_replaced_side().expect("a quote does not trade on entry");
            let (price, quantity) = entry.get_side(side);
            let action =
                Action::create_replace(OrderId::from_quote_side(side), side, price, quantity);
            step.sink.handle_quote_action(&target.create_request(action, event.sequence));
            self.send_feed_message(index, symbol, step.timestamp, step.sink);
        }
        charge_reductions(self.events.len());
        Ok(is_complete)
    }

    /// Returns the result of the bid and of the offer.
    #[inline(never)]
    fn apply_entry_sides(
        &mut self,
        target: Target,
        entry: &QuoteEntry,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<[Result<(), RejectReason>; 2], ApplyError> {
        let quotes = step.read_book(target.instrument, |book| {
            [OrderId::BID_QUOTE, OrderId::OFFER_QUOTE].map(|order_id| {
                book.get_order(target.origin.session, order_id).map(|order| Quote {
                    price: order.price,
                    open_quantity: order.open_quantity,
                    executed_quantity: order.executed_quantity,
                    side: order.side,
                    has_quote_terms: order_id.has_quote_terms(
                        order.side,
                        order.time_in_force,
                        &order.options,
                    ),
                })
            })
        })?;
        let rejection = match self.quotes.is_triggered(target.origin.firm, target.symbol) {
            true => Some(RejectReason::QuoteProtection),
            false => {
                entry.rejects_both_sides(self.rules_version).then_some(RejectReason::WouldTrade)
            }
        };
        let is_offer_first =
            quotes[Side::Sell as usize].is_some_and(|offer| entry.is_offer_first(offer.price));
        let mut results = [Ok(()); 2];
        for side in if is_offer_first { [Side::Sell, Side::Buy] } else { [Side::Buy, Side::Sell] } {
            let (mut old, (price, quantity)) = (quotes[side as usize], entry.get_side(side));
            let result = &mut results[side as usize];
            if quantity.0 > 0 {
                *result = match rejection {
                    Some(reason) => Err(reason),
                    None => self.set_quote(target, &mut old, (side, price, quantity), step)?,
                };
            }
            if let Some(old) = old.filter(|_| quantity.0 == 0 || result.is_err()) {
                self.remove_quote(target, side, old, step)?;
            }
        }
        Ok(results)
    }

    /// Makes the quote of `side` have `price` and the open `quantity`. It takes `old` if it removes that.
    #[inline(always)]
    fn set_quote(
        &mut self,
        target: Target,
        old: &mut Option<Quote>,
        (side, price, quantity): (Side, Price, Quantity),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<Result<(), RejectReason>, ApplyError> {
        let keeps_priority = |old: &Quote| {
            old.has_quote_terms && old.price == price && quantity <= old.open_quantity
        };
        // Otherwise its executed quantity would grow without a limit.
        if let Some(traded) = old.take_if(|old| old.has_reports() && !keeps_priority(old)) {
            self.remove_quote(target, side, traded, step)?;
        }
        let Target { origin, instrument, .. } = target;
        let action = match *old {
            Some(old) if (old.price, old.open_quantity) == (price, quantity) => return Ok(Ok(())),
            Some(old) => {
                let total_quantity = Quantity(old.executed_quantity.0 + quantity.0);
                Action::create_replace(OrderId::from_quote_side(side), side, price, total_quantity)
            }
            None => Action::create_quote(side, price, quantity),
        };
        let mut result = Ok(());
        let count_orders = || self.sessions.get(origin.session).map_or(0, |it| it.open_order_count);
        let mut grouped_action = None;
        if self.risk_controls.is_active {
            let order_count = count_orders();
            grouped_action = self.add_self_trade_group(origin.session, action);
            result =
                self.check_controlled_order((origin, order_count), (instrument, &action), step)?;
        } else if self.protection.risk.has_rules() {
            result = step.read_book(instrument, |book| {
                self.protection.risk.check_order(origin, count_orders(), &action, book)
            })?;
        }
        if result.is_ok() {
            self.events.clear();
            (_, result) = (step.books.send_action(
                instrument,
                &origin,
                grouped_action.as_ref().unwrap_or(&action),
                &mut self.events,
            ))
            .ok_or(ApplyError::BookFailed(step.position))?;
        }
        if result.is_ok() {
            if old.is_none() {
                self.sessions.count_unreported_order(origin.session, true);
                self.set_quote_bit((origin.firm, origin.session), (instrument, Some(side)), true);
            }
            self.publish_quote_action(target, action, *old, step);
        }
        Ok(result)
    }

    #[inline(never)]
    fn remove_quote(
        &mut self,
        target @ Target { origin, instrument, .. }: Target,
        side: Side,
        old: Quote,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let order_id = OrderId::from_quote_side(side);
        let order =
            step.read_book(instrument, |book| book.select_order(origin.session, order_id))?;
        let order = order.expect("the caller has read the quote");
        self.send_command(
            instrument,
            BookCommand::Cancel(&order, CancelReason::QuoteUpdate),
            step,
        )?;
        if !old.has_reports() {
            self.sessions.count_unreported_order(origin.session, false);
        }
        self.publish_quote_action(
            target,
            Action::Cancel { order_id, side: old.side },
            Some(old),
            step,
        );
        Ok(())
    }

    /// Publishes the event of `action`, which has changed `old` or entered a quote. Whatever follows
    /// a trade's order by its reports, such as a break or a drop copy, needs those of a traded quote.
    #[inline(always)]
    fn publish_quote_action(
        &mut self,
        target @ Target { symbol, .. }: Target,
        action: Action,
        old: Option<Quote>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        step.sink.handle_quote_action(&target.create_request(action, self.events[0].sequence));
        match old.is_some_and(|old| old.has_reports()) {
            true => self.publish_events(symbol, RequestId(0), step),
            false => {
                if self.risk_controls.is_active {
                    self.track_exposure(symbol);
                }
                charge_reductions(1);
                self.send_feed_message(0, symbol, step.timestamp, step.sink)
            }
        }
    }
}
