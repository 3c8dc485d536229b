//! Orders that got the id of a quote before rules version 4 reserved it. They become quotes.

use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_types::{OrderId, SessionId};

impl Ledger {
    /// Returns whether the rules let an order have the id of a quote, and if so records its book.
    #[cold]
    pub(crate) fn try_use_reserved_id(
        &mut self,
        session: SessionId,
        instrument: InstrumentIndex,
    ) -> bool {
        let is_allowed = self.rules_version < 4;
        self.reserved_id_users.extend(is_allowed.then_some((session, instrument)));
        is_allowed
    }

    /// Makes the withdrawals of quotes find the live orders with a reserved id.
    pub(crate) fn adopt_reserved_ids(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        for (session, instrument) in std::mem::take(&mut self.reserved_id_users) {
            let ids = [OrderId::BID_QUOTE, OrderId::OFFER_QUOTE];
            let is_live = step.read_book(instrument, |book| {
                ids.into_iter().any(|order_id| book.contains_order(session, order_id))
            })?;
            if is_live {
                let firm = self.sessions.get_firm(session);
                self.quotes.insert_session(firm, session);
                self.set_quote_bit((firm, session), (instrument, None), true);
            }
        }
        Ok(())
    }
}
