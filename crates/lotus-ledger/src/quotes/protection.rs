//! Who has quoted, and the fills that count towards each firm's limits.

use super::instrument_bits::InstrumentBits;
use crate::copy_on_write::Shared;
use crate::{Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_types::{
    FirmId, Price, ProductKey, ProtectionAction, Quantity, QuoteLimits, ReportKind, RequestId,
    SessionId, Side, Symbol, Timestamp, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// The number of fills, their quantity and their value in price units.
type Totals = [u128; 3];

#[derive(Clone, Default, Serialize, Deserialize)]
struct FillWindow {
    /// The fills of each millisecond of log time, oldest first.
    fills: VecDeque<(u64, Totals)>,
    totals: Totals,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Maker {
    /// Has each session that has sent a mass quote.
    sessions: BTreeMap<SessionId, InstrumentBits>,
    /// The default key also has the limits of the products that have none.
    limits: BTreeMap<ProductKey, QuoteLimits>,
    windows: BTreeMap<ProductKey, Shared<FillWindow>>,
    /// The feed number of the trade that has reached a limit.
    trigger_ids: BTreeMap<ProductKey, u64>,
}

impl Maker {
    fn get_limits(&self, product: ProductKey) -> QuoteLimits {
        let limits = self.limits.get(&product).or(self.limits.get(&ProductKey::default()));
        limits.copied().unwrap_or_default()
    }
}

/// Empty unless a firm uses quotes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct QuoteTable(BTreeMap<FirmId, Shared<Maker>>);

impl QuoteTable {
    pub(super) fn insert_session(&mut self, firm: FirmId, session: SessionId) {
        self.0.entry(firm).or_default().sessions.entry(session).or_default();
    }

    pub(super) fn find_bits(&self, firm: FirmId, session: SessionId) -> Option<&InstrumentBits> {
        self.0.get(&firm)?.sessions.get(&session)
    }

    pub(super) fn list_sessions(&self, firm: FirmId) -> Vec<SessionId> {
        self.0.get(&firm).map_or_else(Vec::new, |maker| maker.sessions.keys().copied().collect())
    }

    /// Returns the sessions that may have a quote in an instrument, by firm.
    pub(super) fn list_quoting_sessions(&self, index: InstrumentIndex) -> Vec<SessionId> {
        let sessions = self.0.values().flat_map(|maker| &maker.sessions);
        charge_reductions(self.estimate_search_cost());
        sessions.filter(|(_, bits)| bits.contains_instrument(index)).map(|(&id, _)| id).collect()
    }

    /// Returns the reductions of [`list_quoting_sessions`](Self::list_quoting_sessions).
    pub fn estimate_search_cost(&self) -> usize {
        self.0.values().map(|maker| maker.sessions.len()).sum::<usize>() / 8
    }

    pub(super) fn has_trigger(&self, firm: FirmId) -> bool {
        self.0.get(&firm).is_some_and(|maker| !maker.trigger_ids.is_empty())
    }

    #[inline]
    pub(super) fn is_triggered(&self, firm: FirmId, symbol: Symbol) -> bool {
        self.0.get(&firm).is_some_and(|maker| {
            !maker.trigger_ids.is_empty() && maker.trigger_ids.contains_key(&symbol.get_product())
        })
    }

    pub(super) fn create_state_report(
        &self,
        firm: FirmId,
        symbol: Symbol,
        request_id: Option<RequestId>,
    ) -> ReportKind {
        let (maker, product) = (self.0.get(&firm), symbol.get_product());
        ReportKind::QuoteProtectionState {
            request_id,
            trigger_id: maker.and_then(|it| it.trigger_ids.get(&product)).copied().unwrap_or(0),
            limits: maker.map(|maker| maker.get_limits(product)).unwrap_or_default(),
        }
    }

    /// Counts the fill of a quote that has the feed message `feed_number`. Returns whether it triggers.
    #[cold]
    pub fn record_fill(
        &mut self,
        (firm, symbol): (FirmId, Symbol),
        (price, quantity): (Price, Quantity),
        (timestamp, feed_number): (Timestamp, u64),
    ) -> bool {
        let Some(maker) = self.0.get_mut(&firm).filter(|maker| !maker.limits.is_empty()) else {
            return false;
        };
        charge_reductions(2);
        let product = symbol.get_product();
        let limits = maker.get_limits(product);
        if limits.window_ms == 0 || maker.trigger_ids.contains_key(&product) {
            return false;
        }
        let FillWindow { fills, totals } = &mut **maker.windows.entry(product).or_default();
        let now_ms = timestamp.0 / NANOSECONDS_PER_MILLISECOND;
        let is_old = |fill: &mut (u64, Totals)| fill.0.abs_diff(now_ms) > limits.window_ms.into();
        while let Some((_, old)) = fills.pop_front_if(is_old) {
            totals.iter_mut().zip(old).for_each(|(total, old)| *total -= old);
        }
        let fill = [1, quantity.0.into(), u128::from(price.0) * u128::from(quantity.0)];
        if fills.back().is_none_or(|last| last.0 != now_ms) {
            fills.push_back((now_ms, [0; 3]));
        }
        for sums in [&mut *totals, &mut fills.back_mut().expect("it was pushed").1] {
            sums.iter_mut().zip(fill).for_each(|(sum, value)| *sum = sum.saturating_add(value));
        }
        let thresholds = [
            limits.max_fill_count.into(),
            limits.max_quantity.into(),
            u128::from(limits.max_notional) * u128::from(Price::SCALE),
        ];
        let is_reached = totals.iter().zip(thresholds).any(|(&sum, max)| (1..=sum).contains(&max));
        if is_reached {
            maker.windows.remove(&product);
            maker.trigger_ids.insert(product, feed_number);
        }
        is_reached
    }
}

impl Ledger {
    /// Records whether a session may have a quote on one side of an instrument, or on both.
    pub(super) fn set_quote_bit(
        &mut self,
        (firm, session): (FirmId, SessionId),
        (index, side): (InstrumentIndex, Option<Side>),
        is_set: bool,
    ) {
        // Before rules version 5, both sides share one bit.
        let has_sides = self.rules_version >= 5;
        if (has_sides || is_set || side.is_none())
            && let Some(bits) =
                self.quotes.0.get_mut(&firm).and_then(|it| it.sessions.get_mut(&session))
        {
            bits.set_bit(index, side.filter(|_| has_sides), is_set);
        }
    }

    /// Sets the limits of `firm` in the product of `symbol`, or resets its trigger there.
    pub(crate) fn change_quote_protection(
        &mut self,
        (session, firm): (SessionId, FirmId),
        (request_id, symbol): (RequestId, Symbol),
        action: ProtectionAction,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let product = symbol.get_product();
        if let ProtectionAction::SetQuoteLimits(limits) = action {
            self.quotes.0.entry(firm).or_default().limits.insert(product, limits);
        } else if let ProtectionAction::ResetQuoteProtection { trigger_id } = action
            && let Some(maker) = self.quotes.0.get_mut(&firm)
            && maker.trigger_ids.get(&product) == Some(&trigger_id)
        {
            maker.trigger_ids.remove(&product);
        }
        let kind = self.quotes.create_state_report(firm, symbol, Some(request_id));
        self.send_report(session, symbol, kind, step);
    }
}
