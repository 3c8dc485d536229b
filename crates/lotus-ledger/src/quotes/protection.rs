//! Who has quoted, and the fills that count towards each firm's limits.

use crate::copy_on_write::Shared;
use crate::{Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_types::{
    FirmId, Price, ProductKey, ProtectionAction, Quantity, QuoteLimits, ReportKind, RequestId,
    SessionId, Symbol, Timestamp, charge_reductions,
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
    /// For each session that has sent a mass quote, one bit for each instrument where it may have a quote.
    sessions: BTreeMap<SessionId, Shared<Vec<u64>>>,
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

    fn find_bits(&mut self, firm: FirmId, session: SessionId) -> Option<&mut Vec<u64>> {
        Some(self.0.get_mut(&firm)?.sessions.get_mut(&session)?)
    }

    pub(super) fn insert_instrument(
        &mut self,
        firm: FirmId,
        session: SessionId,
        index: InstrumentIndex,
    ) {
        let bits = self.find_bits(firm, session).expect("the mass quote has inserted its session");
        bits.resize(bits.len().max(index as usize / 64 + 1), 0);
        bits[index as usize / 64] |= 1 << (index % 64);
    }

    pub(super) fn remove_instrument(
        &mut self,
        firm: FirmId,
        session: SessionId,
        index: InstrumentIndex,
    ) {
        if let Some(bits) = self.find_bits(firm, session) {
            bits[index as usize / 64] &= !(1 << (index % 64));
        }
    }

    /// Returns the first instrument from `start` on in which `session` may have a quote.
    pub(super) fn find_instrument(
        &self,
        firm: FirmId,
        session: SessionId,
        start: InstrumentIndex,
    ) -> Option<InstrumentIndex> {
        let bits = self.0.get(&firm)?.sessions.get(&session)?;
        let mut mask = u64::MAX << (start % 64);
        (start / 64..).zip(bits.get(start as usize / 64..)?).find_map(|(index, word)| {
            let word = word & std::mem::replace(&mut mask, u64::MAX);
            (word != 0).then(|| index * 64 + word.trailing_zeros())
        })
    }

    pub(super) fn list_sessions(&self, firm: FirmId) -> Vec<SessionId> {
        self.0.get(&firm).map_or_else(Vec::new, |maker| maker.sessions.keys().copied().collect())
    }

    /// Returns the sessions that may have a quote in an instrument, by firm.
    pub(super) fn list_quoting_sessions(&self, index: InstrumentIndex) -> Vec<SessionId> {
        let sessions = self.0.values().flat_map(|maker| &maker.sessions);
        let has_bit = |bits: &[u64]| {
            bits.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
        };
        sessions.filter(|(_, bits)| has_bit(bits)).map(|(&session, _)| session).collect()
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
        let is_old = |fill: &mut (u64, Totals)| fill.0 + u64::from(limits.window_ms) < now_ms;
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
