//! Prefetches what the labels of the next requests need, in the rounds of the look-ahead.

use crate::{InstrumentIndex, Ledger, RequestCommand};
use arrayvec::ArrayVec;
use lotus_book::PREFETCH_ROUND_LENGTH;
use lotus_types::{OrderId, SessionId, prefetch};

/// A replace names two orders.
const CAPACITY: usize = 2 * PREFETCH_ROUND_LENGTH;

#[derive(Default)]
pub(crate) struct LabelPrefetcher {
    /// The orders that the last round has read, and whether each may exist.
    orders: ArrayVec<(SessionId, OrderId, InstrumentIndex, bool), CAPACITY>,
    /// The sessions and hashes of the round before, for the orders that may exist.
    hashes: ArrayVec<(SessionId, u32), CAPACITY>,
}

impl LabelPrefetcher {
    /// Adds one of at most [`PREFETCH_ROUND_LENGTH`] requests of a round.
    #[inline]
    pub fn add_request(&mut self, ledger: &Ledger, request: &RequestCommand) {
        let RequestCommand { session, instrument, ref action, .. } = *request;
        ledger.instruments.get(instrument as usize).map(|it| &it.symbol).map(prefetch);
        ledger.sessions.labels.recent_orders.sessions.prefetch_shard(session);
        ledger.sessions.id_history.last_entries.prefetch_shard(session);
        ledger.sessions.labels.session_filter.prefetch(session);
        ledger.sessions.id_history.sessions.prefetch(session);
        let created_id = action.get_created_order_id();
        let named_id = Some(action.get_order_id()).filter(|&id| Some(id) != created_id);
        self.orders.extend(created_id.map(|id| (session, id, instrument, false)));
        self.orders.extend(named_id.map(|id| (session, id, instrument, true)));
    }

    /// Takes the next step for the requests of the earlier rounds.
    #[inline(always)]
    pub fn start_round(&mut self, ledger: &Ledger) {
        if !(self.orders.is_empty() && self.hashes.is_empty()) {
            self.advance_requests(ledger);
        }
    }

    #[inline(never)]
    fn advance_requests(&mut self, Ledger { sessions, instruments, .. }: &Ledger) {
        let labels = &sessions.labels;
        for &(session, hash) in &self.hashes {
            labels.orders.prefetch_slot(hash);
            labels.recent_orders.prefetch_entries(session);
        }
        self.hashes.clear();
        for &(session, order_id, instrument, may_exist) in &self.orders {
            labels.recent_orders.sessions.prefetch(session);
            sessions.id_history.last_entries.prefetch(session);
            let symbol = instruments[instrument as usize].symbol;
            let hash = labels.orders.prefetch_bucket(&(session, order_id, symbol));
            self.hashes.extend(hash.filter(|_| may_exist).map(|hash| (session, hash)));
        }
        self.orders.clear();
    }
}
