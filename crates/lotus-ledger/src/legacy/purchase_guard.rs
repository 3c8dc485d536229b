//! Keeps the market purchases whose outcome can depend on a cache out of a log before rules version 5
//! (`journal/bugs/market_purchase_diverges_before_finalization.md`).
//!
//! [`Book::can_buy_above`](lotus_book::Book::can_buy_above) depends on the cache only if all of these
//! hold when the purchase is applied:
//!
//! 1. It cancels resting orders, and the operator limits its firm's `max_order_notional`.
//! 2. Its check is not prepared: it has a credit limit, or its book first leaves continuous trading.
//! 3. Its firm has an offer in the book.
//! 4. The book has an offer above the price that `max_order_notional` allows.
//!
//! A leader decides that from the applied state and from the commands that it has sequenced since. It
//! ignores what those remove, because no removal makes a condition true.

use crate::{
    Command, InstrumentIndex, Ledger, MarketCommand, ProtectionCommand, QuoteCommand,
    RequestCommand,
};
use lotus_book::BookRef;
use lotus_types::{
    Action, FirmId, Origin, Price, ProtectionAction, SelfTradePrevention, Side, TradingPhase,
    charge_reductions,
};

/// Instruments whose indexes are equal modulo this number share one [`OfferSummary`].
const SUMMARY_COUNT: usize = 1024;

/// An upper bound of the sales that were sequenced for some instruments.
#[derive(Clone, Copy, Default)]
struct OfferSummary {
    /// It omits the batches up to this number.
    omitted_batch: u64,
    last_batch: u64,
    max_price: Price,
    /// Of [`get_firm_bit`].
    firm_bits: u64,
}

fn get_firm_bit(firm: FirmId) -> u64 {
    1 << (firm.0 % u64::BITS)
}

/// What the applied state says about a market purchase.
pub struct PurchaseCheck {
    applied_batch: u64,
    /// `None` unless condition 1 holds.
    max_price: Option<Price>,
    /// Whether conditions 2, 3 and 4 may hold.
    is_unprepared: bool,
    has_own_offer: bool,
    has_higher_offer: bool,
}

/// The numbers of a leader's log entries, which it counts from 1.
#[derive(Clone, Copy)]
pub struct BatchNumbers {
    /// The ledger has applied at least the entries up to this one.
    pub applied: u64,
    /// The entry that gets the next command.
    pub current: u64,
}

/// What a leader has sequenced. It must see every command of its term, in order.
pub struct PurchaseGuard {
    /// The last one is for the quotes in symbols that the ledger has yet to list.
    summaries: Box<[OfferSummary]>,
    /// The last batch that can change the operator's limits, the trading rules or the market phase.
    rule_batch: u64,
    /// The last batch that can give a member a credit limit.
    credit_batch: u64,
}

impl Default for PurchaseGuard {
    fn default() -> Self {
        let summaries = vec![OfferSummary::default(); SUMMARY_COUNT + 1].into();
        Self { summaries, rule_batch: 0, credit_batch: 0 }
    }
}

impl PurchaseGuard {
    /// Returns whether `action` needs a [`PurchaseCheck`].
    #[inline]
    pub fn needs_check(action: &Action) -> bool {
        matches!(action, Action::New { side: Side::Buy, price: None, options, .. }
            if !options.terms.is_stop()
                && options.self_trade_prevention.is_none_or(|it| it == SelfTradePrevention::CancelResting))
    }

    /// Examines a request of `firm` that [needs that](Self::needs_check), and its `book`.
    pub fn create_check(
        &self,
        (command, firm): (&RequestCommand, FirmId),
        (ledger, book): (&Ledger, BookRef),
        batches: BatchNumbers,
    ) -> PurchaseCheck {
        let origin = Origin { session: command.session, firm, timestamp: ledger.log_time };
        let purchase = ledger.protection.risk.find_market_purchase(origin, &command.action);
        let default_prevention = book.get_rules().self_trade_prevention;
        let max_price = purchase
            .filter(|it| {
                it.options.self_trade_prevention.unwrap_or(default_prevention)
                    == SelfTradePrevention::CancelResting
            })
            .map(|it| it.max_price);
        let mut scopes = ledger.risk_controls.get_scope(command.session, firm).iterate_enclosing();
        let is_unprepared = scopes.any(|scope| ledger.find_credit_limit(scope).is_some())
            || book.get_phase() == TradingPhase::Continuous
                && ledger.trading_day.get_market_phase() != TradingPhase::Continuous;
        // A paused command can hold an activated stop, which is then not in the book.
        let searched_price = max_price.filter(|_| {
            (is_unprepared || self.credit_batch > batches.applied) && ledger.continuation.is_none()
        });
        let (has_own_offer, has_higher_offer) = searched_price.map_or((true, true), |price| {
            let has_higher_offer = book.has_offer_above(price);
            let is_needed = has_higher_offer
                || self.iterate_summaries(command.instrument).any(|it| it.max_price > price);
            (!is_needed || book.may_have_offer(firm), has_higher_offer)
        });
        let applied_batch = batches.applied;
        PurchaseCheck { applied_batch, max_price, is_unprepared, has_own_offer, has_higher_offer }
    }

    /// Returns whether the purchase of `check` has one outcome on every replica if it is sequenced next.
    pub fn is_deterministic(
        &self,
        check: &PurchaseCheck,
        (instrument, firm): (InstrumentIndex, FirmId),
    ) -> bool {
        if self.rule_batch > check.applied_batch {
            return false;
        }
        let Some(max_price) = check.max_price else { return true };
        let PurchaseCheck { mut has_own_offer, mut has_higher_offer, .. } = *check;
        for summary in self.iterate_summaries(instrument) {
            if summary.last_batch > check.applied_batch {
                let is_incomplete = summary.omitted_batch > check.applied_batch;
                has_own_offer |= is_incomplete || summary.firm_bits & get_firm_bit(firm) != 0;
                has_higher_offer |= is_incomplete || summary.max_price > max_price;
            }
        }
        let is_unprepared = check.is_unprepared || self.credit_batch > check.applied_batch;
        !(is_unprepared && has_own_offer && has_higher_offer)
    }

    fn iterate_summaries(&self, instrument: InstrumentIndex) -> impl Iterator<Item = OfferSummary> {
        [instrument as usize % SUMMARY_COUNT, SUMMARY_COUNT]
            .map(|it| self.summaries[it])
            .into_iter()
    }

    fn record_offer(
        &mut self,
        instrument: Option<InstrumentIndex>,
        (firm, price): (FirmId, Price),
        batches: BatchNumbers,
    ) {
        let index = instrument.map_or(SUMMARY_COUNT, |it| it as usize % SUMMARY_COUNT);
        let summary = &mut self.summaries[index];
        if summary.last_batch <= batches.applied {
            *summary = OfferSummary { omitted_batch: summary.last_batch, ..Default::default() };
        }
        summary.last_batch = batches.current;
        summary.max_price = summary.max_price.max(price);
        summary.firm_bits |= get_firm_bit(firm);
    }

    /// Records a sequenced request of `firm`.
    #[inline]
    pub fn record_request(
        &mut self,
        (instrument, firm): (InstrumentIndex, FirmId),
        action: &Action,
        batches: BatchNumbers,
    ) {
        match *action {
            Action::New { side: Side::Sell, price: Some(price), .. }
            | Action::Replace { side: Side::Sell, price, .. } => {
                self.record_offer(Some(instrument), (firm, price), batches)
            }
            Action::Protection(ProtectionAction::SetLimit { .. }) => {
                self.credit_batch = batches.current
            }
            _ => {}
        }
    }

    /// Records a sequenced mass quote of `firm`.
    pub fn record_quotes(
        &mut self,
        (command, firm): (&QuoteCommand, FirmId),
        ledger: &Ledger,
        batches: BatchNumbers,
    ) {
        charge_reductions(command.entries.len() / 4);
        for entry in &command.entries {
            self.record_offer(
                ledger.find_instrument(entry.symbol),
                (firm, entry.offer_price),
                batches,
            );
        }
    }

    /// Records a sequenced command. It ignores requests and mass quotes.
    pub fn record_command(&mut self, command: &Command, batches: BatchNumbers) {
        use ProtectionCommand::{OperatorMarket, OverrideLimits, SetDefaultLimits, SetFirmLimits};
        match command {
            Command::Market(MarketCommand::Advance(_) | MarketCommand::PublishImbalance(_)) => {}
            Command::Market(_)
            | Command::SetRules(_)
            | Command::Protection(
                SetDefaultLimits(_)
                | SetFirmLimits(..)
                | OverrideLimits(..)
                | OperatorMarket { .. },
            ) => self.rule_batch = batches.current,
            _ => {}
        }
    }
}
