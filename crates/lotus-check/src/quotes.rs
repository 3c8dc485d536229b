//! The reference model of mass quotes, their protection and their withdrawal.

use crate::cancel_jobs::Job;
use crate::journal::JournalModel;
use crate::reference_book::ReferenceOrder;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, CancelReason, FirmId, OrderId, Origin, Price, ProductKey,
    ProtectionAction, Quantity, QuoteEntry, QuoteLimits, RejectReason, Report, ReportKind, Request,
    RequestId, SessionId, Side, Symbol, Timestamp, TradingPhase,
};
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};

const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

/// The mass quote whose entries the journal is showing.
struct MassQuote {
    applied: AppliedRequest,
    entries: Vec<QuoteEntry>,
    rejected_count: u16,
    first_feed_number: u64,
}

#[derive(Default)]
struct ProductModel {
    limits: Option<QuoteLimits>,
    /// The millisecond, price and quantity of each fill that counts.
    fills: Vec<(u64, Price, Quantity)>,
    trigger_id: u64,
}

#[derive(Default)]
pub(crate) struct QuoteModel {
    current: Option<MassQuote>,
    /// What the journal must show for the last entry.
    actions: VecDeque<AppliedRequest>,
    sessions: BTreeSet<(FirmId, SessionId)>,
    products: FxHashMap<(FirmId, ProductKey), ProductModel>,
    /// The triggers whose withdrawal the journal has not shown.
    due_triggers: VecDeque<(FirmId, Symbol)>,
    /// The instrument whose next halt is that of a skipped command, and withdraws nothing.
    pub skipped_symbol: Option<Symbol>,
    pub last_journaled_feed_number: u64,
}

impl QuoteModel {
    fn get_limits(&self, firm: FirmId, product: ProductKey) -> QuoteLimits {
        let find_limits = |product| self.products.get(&(firm, product))?.limits;
        find_limits(product).or(find_limits(ProductKey::default())).unwrap_or_default()
    }

    fn get_trigger_id(&self, firm: FirmId, symbol: Symbol) -> u64 {
        if self.products.is_empty() {
            return 0;
        }
        self.products.get(&(firm, symbol.get_product())).map_or(0, |product| product.trigger_id)
    }

    fn create_state(&self, firm: FirmId, symbol: Symbol, id: Option<RequestId>) -> ReportKind {
        ReportKind::QuoteProtectionState {
            request_id: id,
            trigger_id: self.get_trigger_id(firm, symbol),
            limits: self.get_limits(firm, symbol.get_product()),
        }
    }

    /// Counts a journaled report, which precedes the feed message of its event.
    pub fn count_fill(&mut self, firm: FirmId, report: &Report) {
        let ReportKind::Executed { order_id, price, quantity, .. } = report.kind else { return };
        if !order_id.is_quote() || self.get_trigger_id(firm, report.symbol) != 0 {
            return;
        }
        let key = report.symbol.get_product();
        let (limits, now_ms) = (self.get_limits(firm, key), report.timestamp.0 / 1_000_000);
        if limits.window_ms == 0 {
            return;
        }
        let product = self.products.entry((firm, key)).or_default();
        product.fills.retain(|fill| now_ms.abs_diff(fill.0) <= limits.window_ms.into());
        product.fills.push((now_ms, price, quantity));
        let fills = product.fills.iter().map(|fill| (u128::from(fill.1.0), u128::from(fill.2.0)));
        let value = fills.clone().map(|(price, quantity)| price * quantity).sum::<u128>();
        let totals = [
            (product.fills.len() as u128, limits.max_fill_count.into()),
            (fills.map(|(_, quantity)| quantity).sum(), limits.max_quantity),
            (value / u128::from(Price::SCALE), limits.max_notional),
        ];
        if totals.iter().any(|&(total, limit)| limit > 0 && total >= limit.into()) {
            (product.fills, product.trigger_id) = (Vec::new(), self.last_journaled_feed_number + 1);
            self.due_triggers.push_back((firm, report.symbol));
        }
    }

    /// Checks that nothing has to precede the next request, or the end of the journal.
    pub fn check_complete(&mut self, violations: &mut Violations) {
        if let Some(MassQuote { applied, .. }) = self.current.take() {
            add_violation!(violations, "the journal lacks entries of {applied:?}");
        }
        for trigger in self.due_triggers.drain(..) {
            add_violation!(violations, "the quotes of {trigger:?} were not withdrawn");
        }
        self.check_actions_complete(violations);
    }

    fn check_actions_complete(&mut self, violations: &mut Violations) {
        for action in self.actions.drain(..) {
            add_violation!(violations, "the journal lacks the quote action {action:?}");
        }
    }

    pub fn check_action(&mut self, actual: &AppliedRequest, violations: &mut Violations) {
        let expected = self.actions.pop_front();
        if expected != Some(*actual) {
            add_violation!(violations, "journal quote action {actual:?}, expected {expected:?}");
        }
    }
}

fn has_quote_terms(order: &ReferenceOrder) -> bool {
    order.order_id.has_quote_terms(order.side, order.time_in_force, &order.options)
}

impl JournalModel {
    /// Treats the orders that have a reserved id as quotes.
    pub(crate) fn adopt_reserved_ids(&mut self) {
        let orders = self.books.values().flat_map(|book| book.iterate_orders());
        for order in orders.filter(|order| order.order_id.is_quote()) {
            let firm = self.protection.get_firm(order.session).unwrap_or(order.firm);
            self.quotes.sessions.insert((firm, order.session));
        }
    }

    pub(crate) fn start_mass_quote(&mut self, applied: &AppliedRequest) {
        self.quotes.sessions.insert((applied.firm, applied.session));
        self.quotes.current = Some(MassQuote {
            applied: *applied,
            entries: Vec::new(),
            rejected_count: 0,
            first_feed_number: self.get_last_feed_number() + 1,
        });
    }

    pub(crate) fn check_quote_entry(
        &mut self,
        entry: QuoteEntry,
        rejection: Option<RejectReason>,
        violations: &mut Violations,
    ) {
        self.check_output_complete(violations);
        self.quotes.check_actions_complete(violations);
        let Some(mut quote) = self.quotes.current.take() else {
            return add_violation!(violations, "{entry:?} belongs to no mass quote");
        };
        let AppliedRequest { timestamp, session, request, .. } = quote.applied;
        let Request { request_id, symbol: wildcard, action } = request;
        let book = self.books.get(&entry.symbol).filter(|_| !entry.symbol.is_reserved());
        if book.is_some_and(|book| self.day.is_trading_late(entry.symbol, book)) {
            add_violation!(violations, "continuous trading has ended: {entry:?}");
        }
        let results = match (book, rejection) {
            (Some(_), None) => self.apply_entry(&quote.applied, &entry),
            (Some(_), Some(RejectReason::InternalError)) => [Err(RejectReason::InternalError); 2],
            _ => {
                // A delisting shows only as a halt.
                if book.is_some_and(|book| book.get_phase() != TradingPhase::Halted) {
                    add_violation!(violations, "the symbol is listed: {entry:?}");
                }
                [Err(RejectReason::UnknownSymbol); 2]
            }
        };
        for (side, result) in SIDES.into_iter().zip(results) {
            if let Err(reason) = result {
                let entry_index = quote.entries.len() as u16;
                let kind = ReportKind::QuoteRejected { request_id, entry_index, side, reason };
                self.output.add_report(timestamp, entry.symbol, session, kind);
                quote.rejected_count += 1;
            }
        }
        quote.entries.push(entry);
        let entry_count = quote.entries.len() as u16;
        if !matches!(action, Action::MassQuote { entry_count: count, .. } if count == entry_count) {
            return self.quotes.current = Some(quote);
        } else if Action::create_mass_quote(&quote.entries) != action {
            add_violation!(violations, "the entries of {request:?} were altered");
        }
        let MassQuote { rejected_count, first_feed_number, .. } = quote;
        let kind = ReportKind::MassQuoteApplied {
            request_id,
            entry_count,
            rejected_count,
            first_feed_number,
            feed_message_count: (self.get_last_feed_number() + 1 - first_feed_number) as u32,
        };
        self.output.add_report(timestamp, wildcard, session, kind);
    }

    fn find_quote(&self, session: SessionId, symbol: Symbol, side: Side) -> Option<ReferenceOrder> {
        self.books.get(&symbol)?.get_order(session, OrderId::from_quote_side(side))
    }

    fn apply_entry(
        &mut self,
        applied: &AppliedRequest,
        entry: &QuoteEntry,
    ) -> [Result<(), RejectReason>; 2] {
        let (mut sides, mut results) = (SIDES, [Ok(()); 2]);
        let offer = self.find_quote(applied.session, entry.symbol, Side::Sell);
        if entry.bid_quantity.0 > 0 && offer.is_some_and(|offer| entry.bid_price >= offer.price) {
            sides.reverse();
        }
        for side in sides {
            let result = self.apply_side(applied, entry, side);
            if result.is_err() || entry.get_side(side).1.0 == 0 {
                self.remove_quote(applied, entry.symbol, side);
            }
            results[side as usize] = result;
        }
        results
    }

    fn apply_side(
        &mut self,
        applied: &AppliedRequest,
        entry: &QuoteEntry,
        side: Side,
    ) -> Result<(), RejectReason> {
        let (symbol, (price, quantity)) = (entry.symbol, entry.get_side(side));
        if quantity.0 == 0 {
            return Ok(());
        } else if self.quotes.get_trigger_id(applied.firm, symbol) != 0 {
            return Err(RejectReason::QuoteProtection);
        } else if entry.rejects_both_sides(self.rules_version) {
            return Err(RejectReason::WouldTrade);
        }
        let action = match self.find_quote(applied.session, symbol, side) {
            Some(old) if !has_quote_terms(&old) => {
                self.remove_quote(applied, symbol, side);
                Action::create_quote(side, price, quantity)
            }
            Some(old) if old.price == price && old.open_quantity == quantity => return Ok(()),
            Some(old)
                if old.executed_quantity.0 == 0
                    || old.price == price && quantity < old.open_quantity =>
            {
                let total = Quantity(quantity.0 + old.executed_quantity.0);
                Action::create_replace(old.order_id, side, price, total)
            }
            _ => {
                self.remove_quote(applied, symbol, side);
                Action::create_quote(side, price, quantity)
            }
        };
        let request = Request { symbol, action, ..applied.request };
        if let Some(reason) = self.find_risk_violation(&AppliedRequest { request, ..*applied }) {
            return Err(reason);
        }
        let old = self.find_quote(applied.session, symbol, side);
        let AppliedRequest { session, firm, timestamp, .. } = *applied;
        let book = self.books.get_mut(&symbol).expect("the instrument is listed");
        book.risk_groups.insert(session, self.risk.get_scope(session, firm).risk_group);
        let event = book.apply(Origin { session, firm, timestamp }, RequestId(0), &action)?[0];
        self.protection.count_order(session);
        self.risk.record_order(&AppliedRequest { request, ..*applied });
        self.add_quote_event(AppliedRequest { request, ..*applied }, event, old);
        Ok(())
    }

    fn remove_quote(&mut self, applied: &AppliedRequest, symbol: Symbol, side: Side) {
        let Some(old) = self.find_quote(applied.session, symbol, side) else { return };
        let book = self.books.get_mut(&symbol).expect("the instrument is listed");
        let event = book.cancel_order(old.session, old.order_id, CancelReason::QuoteUpdate);
        let action = Action::Cancel { order_id: old.order_id, side: old.side };
        let request = Request { symbol, action, ..applied.request };
        let event = event.expect("the quote rests");
        self.add_quote_event(AppliedRequest { request, ..*applied }, event, Some(old));
    }

    fn add_quote_event(
        &mut self,
        action: AppliedRequest,
        event: crate::reference_book::ReferenceEvent,
        old: Option<ReferenceOrder>,
    ) {
        let has_reports =
            old.is_some_and(|old| old.executed_quantity.0 > 0 || !has_quote_terms(&old));
        let event = if has_reports { event } else { event.remove_reports() };
        self.output.add_event(action.timestamp, action.request.symbol, &event);
        self.quotes.actions.push_back(AppliedRequest { outcome: Ok(event.sequence), ..action });
    }

    /// Returns the live quotes in the order of their withdrawal.
    pub(crate) fn list_quotes(
        &self,
        sessions: &[SessionId],
        symbols: &[Symbol],
        only_side: Option<Side>,
    ) -> VecDeque<(Symbol, SessionId, OrderId)> {
        let mut keys = VecDeque::new();
        for (&session, &symbol) in sessions.iter().flat_map(|it| std::iter::repeat(it).zip(symbols))
        {
            let sides = SIDES.into_iter().filter(|&side| only_side.unwrap_or(side) == side);
            let quotes = sides.filter_map(|side| self.find_quote(session, symbol, side));
            keys.extend(quotes.map(|quote| (symbol, session, quote.order_id)));
        }
        keys
    }

    /// Follows a change of phase.
    pub(crate) fn withdraw_if_halted(
        &mut self,
        time: Timestamp,
        symbol: Symbol,
        phase: TradingPhase,
    ) {
        if phase == TradingPhase::Halted && self.quotes.skipped_symbol.take() != Some(symbol) {
            let sessions = Vec::from_iter(self.quotes.sessions.iter().map(|key| key.1));
            let orders = self.list_quotes(&sessions, &[symbol], None);
            self.continue_job(time, &mut Job::new(orders, CancelReason::Halt, None), u64::MAX);
        }
    }

    pub(crate) fn check_quote_trigger(
        &mut self,
        timestamp: Timestamp,
        trigger @ (firm, symbol): (FirmId, Symbol),
        violations: &mut Violations,
    ) {
        let expected = self.quotes.due_triggers.pop_front();
        if expected != Some(trigger) {
            add_violation!(violations, "journal quote trigger {trigger:?}, expected {expected:?}");
        }
        let (product, symbols) = (symbol.get_product(), self.protection.symbols.iter().copied());
        let symbols = Vec::from_iter(symbols.filter(|other| other.get_product() == product));
        let sessions = self.quotes.sessions.iter().filter(|key| key.0 == firm);
        let sessions = Vec::from_iter(sessions.map(|key| key.1));
        let orders = self.list_quotes(&sessions, &symbols, None);
        let mut job = Job::new(orders, CancelReason::QuoteProtection, None);
        job.trigger = Some((firm, symbol, sessions));
        self.start_job(timestamp, job);
    }

    pub(crate) fn report_trigger(
        &mut self,
        timestamp: Timestamp,
        (firm, symbol): (FirmId, Symbol),
        sessions: Vec<SessionId>,
    ) {
        for session in sessions {
            let state = self.quotes.create_state(firm, symbol, None);
            self.output.add_report(timestamp, symbol, session, state);
        }
    }

    pub(crate) fn change_quote_protection(
        &mut self,
        &AppliedRequest { timestamp, session, firm, request, .. }: &AppliedRequest,
    ) {
        let product = self.quotes.products.entry((firm, request.symbol.get_product())).or_default();
        match request.action {
            Action::Protection(ProtectionAction::SetQuoteLimits(limits)) => {
                product.limits = Some(limits)
            }
            Action::Protection(ProtectionAction::ResetQuoteProtection { trigger_id })
                if trigger_id == product.trigger_id =>
            {
                product.trigger_id = 0
            }
            _ => {}
        }
        let state = self.quotes.create_state(firm, request.symbol, Some(request.request_id));
        self.output.add_report(timestamp, request.symbol, session, state);
    }
}
