//! A partition's copy of the reference data: the settings, and which instruments are listed.

use super::sweep::Requester;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, Listing, OutputSink, Step};
use lotus_types::{
    BookControl, FirmId, OperatorAction, Price, ProtectionEvent, RiskLimits, RiskOverrides,
    SessionId, Symbol, TradingPhase, charge_reductions,
};

impl Ledger {
    /// Returns the text of the venue settings. The partition serves no gateway before it has one.
    pub fn get_settings(&self) -> Option<&str> {
        self.protection.settings.as_deref()
    }

    /// Returns whether the instrument is delisted.
    #[inline]
    pub fn is_delisted(&self, instrument: InstrumentIndex) -> bool {
        self.protection.delisted_instruments.contains(&instrument)
    }

    /// Iterates over the delisted instruments, in ascending order.
    pub fn iterate_delisted(&self) -> impl Iterator<Item = InstrumentIndex> {
        self.protection.delisted_instruments.iter().copied()
    }

    /// Returns the number of delisted instruments other than probes.
    pub fn count_delisted(&self) -> usize {
        let is_probe =
            |&index: &InstrumentIndex| self.instruments[index as usize].symbol.is_reserved();
        let probe_count = match self.trading_day.phase_counts.has_halted_probes() {
            true => self.iterate_delisted().filter(is_probe).count(),
            false => 0,
        };
        self.protection.delisted_instruments.len() - probe_count
    }

    /// Returns the number of sessions of `firm` that have ever attached.
    pub fn count_firm_sessions(&self, firm: FirmId) -> usize {
        self.sessions.firms.get_sessions(firm).len()
    }

    /// Returns whether `session` has attached for a firm other than `firm`. That happens only if its
    /// row was edited before the control group took over the logins.
    pub fn has_other_firm(&self, session: SessionId, firm: FirmId) -> bool {
        self.sessions.get(session).is_some() && self.sessions.get_firm(session) != firm
    }

    pub(super) fn set_default_limits(
        &mut self,
        limits: RiskLimits,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let previous = std::mem::replace(&mut self.protection.risk.default_limits, limits);
        step.sink.handle_protection(step.timestamp, ProtectionEvent::DefaultLimits(limits));
        if previous != limits {
            charge_reductions(self.protection.limit_overrides.len());
            for (firm, overrides) in self.protection.limit_overrides.clone() {
                self.set_firm_limits(firm, Some(overrides.resolve_limits(limits)), step);
            }
        }
    }

    pub(super) fn override_limits(
        &mut self,
        firm: FirmId,
        overrides: Option<RiskOverrides>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        self.protection.limit_overrides.remove(&firm);
        self.protection.limit_overrides.extend(overrides.map(|overrides| (firm, overrides)));
        let defaults = self.protection.risk.default_limits;
        self.set_firm_limits(
            firm,
            overrides.map(|overrides| overrides.resolve_limits(defaults)),
            step,
        );
    }

    pub(super) fn set_firm_limits(
        &mut self,
        firm: FirmId,
        limits: Option<RiskLimits>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        self.protection.risk.update_firm(firm, |risk| risk.limits = limits);
        step.sink.handle_protection(step.timestamp, ProtectionEvent::FirmLimits(firm, limits));
    }

    pub(super) fn update_listing(
        &mut self,
        listing: Listing,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_instrument(listing.instrument.symbol) {
            if self.protection.delisted_instruments.remove(&index) && self.rules_version >= 4 {
                self.protection.relisted_instruments.insert(index);
            }
            if self.instruments[index as usize] == listing.instrument {
                return Ok(());
            }
        }
        self.apply_listing(listing, step)
    }

    pub(super) fn set_initial_price(
        &mut self,
        symbol: Symbol,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_instrument(symbol)
            && let previous =
                self.trading_day.instruments[index as usize].initial_price.replace(price)
            && (self.protection.relisted_instruments.remove(&index)
                || previous != Some(price)
                    && step.read_book(index, |book| book.get_last_price())?.is_none())
            && !self.set_reference_price(symbol, price, step)?
        {
            tracing::error!(%symbol, %price, "ignoring a reference_price that no order can have");
        }
        Ok(())
    }

    pub(super) fn remove_initial_price(
        &mut self,
        symbol: Symbol,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let Some(index) = self.find_instrument(symbol) else { return Ok(()) };
        self.protection.relisted_instruments.remove(&index);
        if let Some(price) = self.trading_day.instruments[index as usize].initial_price.take()
            && !self.operator_priced_instruments.contains(&index)
            && step.read_book(index, |book| (book.get_last_price(), book.get_reference_price()))?
                == (None, Some(price))
        {
            self.apply_control(index, BookControl::RemoveReferencePrice, step)?;
            self.trading_day.instruments[index as usize].extension = None;
        }
        Ok(())
    }

    pub(super) fn delist_instrument(
        &mut self,
        symbol: Symbol,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_instrument(symbol)
            && self.protection.delisted_instruments.insert(index)
        {
            self.set_instrument_phase(index, TradingPhase::Halted, step)?;
            let action =
                OperatorAction::MassCancel { firm: None, session: None, symbol: Some(symbol) };
            step.sink.handle_protection(step.timestamp, ProtectionEvent::Operator(action));
            self.apply_operator_action(action, Requester::Venue, step)?;
        }
        Ok(())
    }
}
