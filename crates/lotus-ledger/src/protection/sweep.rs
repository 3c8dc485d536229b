//! Cancels many orders as one atomic command, a slice at a time.
//!
//! Orders are canceled by instrument, in order of listing, and within an instrument by ascending
//! reference.
//!
//! The scan of each book and each cancel takes its own [`CommandPosition`]. If one of them panics
//! on every replica, only that one is skipped, and the output released before it stays valid.
//!
//! [`CommandPosition`]: crate::CommandPosition

use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::RestingOrder;
use lotus_types::{
    CancelReason, OrderId, ReportKind, RequestId, Sequence, SessionId, Side, Symbol, TimeInForce,
};
use rustc_hash::FxHashSet;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

/// Scanning this many orders costs about [`SCAN_COST`] commands.
const SCAN_LENGTH: usize = 128;
const SCAN_COST: u32 = 4;
/// Looking up this many sessions costs about one command.
const SESSIONS_PER_COST: u32 = 4;

/// Selects the orders of a sweep.
pub(super) struct OrderFilter {
    /// `None` selects every session.
    pub sessions: Option<FxHashSet<SessionId>>,
    pub instruments: Range<InstrumentIndex>,
    pub side: Option<Side>,
    pub reason: CancelReason,
}

impl OrderFilter {
    #[inline]
    fn is_selected(&self, order: &RestingOrder) -> bool {
        self.sessions.as_ref().is_none_or(|sessions| sessions.contains(&order.session))
            && self.side.is_none_or(|side| side == order.side)
            && !(self.reason == CancelReason::Disconnected
                && order.time_in_force == TimeInForce::GoodTillCancel)
    }
}

/// Who is told that a sweep is complete.
#[derive(Clone, Copy)]
pub(super) enum Requester {
    Member { session: SessionId, request_id: RequestId, symbol: Symbol },
    Operator { command_id: u64 },
    Venue,
}

pub(crate) struct Sweep {
    /// Its `instruments` start at the book that is being scanned or emptied.
    filter: OrderFilter,
    requester: Requester,
    /// The live orders of the selected sessions. The sweep ends early once it has canceled them all.
    max_count: u64,
    canceled_count: u64,
    /// The cost of looking up the selected sessions, until a slice is charged for it.
    setup_cost: u32,
    /// `None` once the current book is scanned.
    scan_cursor: Option<usize>,
    selected: BinaryHeap<Reverse<(Sequence, SessionId, OrderId)>>,
}

impl Ledger {
    pub(super) fn start_sweep(&mut self, filter: OrderFilter, requester: Requester) {
        let count_orders = |&session| u64::from(self.sessions.get_open_order_count(session));
        let sessions = filter.sessions.as_ref();
        self.set_continuation(Continuation::Sweep(Sweep {
            max_count: sessions.map_or(u64::MAX, |set| set.iter().map(count_orders).sum()),
            canceled_count: 0,
            setup_cost: sessions.map_or(0, |set| set.len() as u32 / SESSIONS_PER_COST),
            scan_cursor: Some(0),
            selected: BinaryHeap::new(),
            filter,
            requester,
        }));
    }

    /// Takes one step, and returns whether the sweep is complete.
    pub(crate) fn continue_sweep(
        &mut self,
        sweep: &mut Sweep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
        cost: &mut u32,
    ) -> Result<bool, ApplyError> {
        if sweep.setup_cost > 0 {
            *cost += std::mem::take(&mut sweep.setup_cost);
        } else if sweep.filter.instruments.is_empty() || sweep.canceled_count >= sweep.max_count {
            self.complete_request(sweep.requester, sweep.canceled_count, step);
            return Ok(true);
        } else if let Some(cursor) = sweep.scan_cursor {
            self.scan_book(sweep, cursor, step)?;
            *cost += SCAN_COST;
        } else {
            self.cancel_next_order(sweep, step)?;
            *cost += 1;
        }
        Ok(false)
    }

    fn scan_book(
        &mut self,
        Sweep { filter, scan_cursor, selected, .. }: &mut Sweep,
        cursor: usize,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let instrument = filter.instruments.start;
        let symbol = self.get_symbol(instrument, step.position)?;
        *scan_cursor = None;
        if !self.skip_if_declared(instrument, step)? {
            *scan_cursor = step.access_book(instrument, |book| {
                book.scan_orders(cursor, SCAN_LENGTH, |order| {
                    if filter.is_selected(order)
                        && !(filter.reason == CancelReason::Disconnected
                            && self.sessions.exempt_orders.contains_order(symbol, order))
                    {
                        selected.push(Reverse((order.reference, order.session, order.order_id)));
                    }
                })
            })?;
        }
        step.position.offset += u32::from(scan_cursor.is_none());
        Ok(())
    }

    fn cancel_next_order(
        &mut self,
        sweep: &mut Sweep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let instrument = sweep.filter.instruments.start;
        let Some(Reverse((_, session, order_id))) = sweep.selected.pop() else {
            sweep.filter.instruments.start += 1;
            sweep.scan_cursor = Some(0);
            return Ok(());
        };
        if !self.skip_if_declared(instrument, step)? {
            self.events.clear();
            step.access_book(instrument, |book| {
                book.cancel_order(session, order_id, sweep.filter.reason, &mut self.events)
            })?;
            self.publish_events(self.get_symbol(instrument, step.position)?, RequestId(0), step);
            sweep.canceled_count += 1;
        }
        step.position.offset += 1;
        Ok(())
    }

    pub(super) fn complete_request(
        &mut self,
        requester: Requester,
        canceled_count: u64,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        match requester {
            Requester::Member { session, request_id, symbol } => {
                let kind = ReportKind::MassCanceled { request_id, canceled_count };
                self.send_report(session, symbol, kind, step);
            }
            Requester::Operator { command_id } => {
                self.protection.record_operator_result(command_id, canceled_count);
            }
            Requester::Venue => {}
        }
    }
}
