//! A partition's copy of the reference data: the settings, and which instruments are listed.

use super::sweep::Requester;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, Listing, OutputSink, Step};
use lotus_types::{
    BookControl, FirmId, OperatorAction, ProtectionEvent, SessionId, Symbol, TradingPhase,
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

    /// Returns the number of sessions of `firm` that have ever attached.
    pub fn count_firm_sessions(&self, firm: FirmId) -> usize {
        self.sessions.firms.get_sessions(firm).len()
    }

    /// Returns whether `session` has attached for a firm other than `firm`. That happens only if its
    /// row was edited before the control group took over the logins.
    pub fn has_other_firm(&self, session: SessionId, firm: FirmId) -> bool {
        self.sessions.get(session).is_some() && self.sessions.get_firm(session) != firm
    }

    pub(super) fn update_listing(
        &mut self,
        listing: Listing,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_instrument(listing.instrument.symbol) {
            self.protection.delisted_instruments.remove(&index);
            if self.instruments[index as usize] == listing.instrument {
                return Ok(());
            }
        }
        self.apply_listing(listing, step)
    }

    pub(super) fn remove_initial_price(
        &mut self,
        symbol: Symbol,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(index) = self.find_instrument(symbol)
            && let Some(price) = self.trading_day.instruments[index as usize].initial_price.take()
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
