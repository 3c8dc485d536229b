//! Cancels many orders as one atomic command, a step at a time.
//!
//! Orders are canceled by instrument, in order of listing, and within an instrument by ascending
//! reference. Only the orders of the selected owners are visited.
//!
//! Each book, visited or not, and each cancel takes its own [`CommandPosition`], until the owners
//! have no order left. If one of them panics on every replica, only that one is skipped, and the
//! output released before it stays valid.
//!
//! [`CommandPosition`]: crate::CommandPosition

use crate::event_allowance::FREE_EVENT_COUNT;
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookCommand, Owner, RestingOrder, Selection};
use lotus_types::{
    CancelReason, FirmId, OrderId, ReportKind, RequestId, SessionId, Side, Symbol, TimeInForce,
    charge_reductions,
};
use std::ops::Range;

/// Whose orders a sweep cancels.
pub(super) enum Scope {
    AllSessions,
    /// The sessions that belong to this firm now.
    Firm(FirmId),
    Sessions(Vec<SessionId>),
    Order(SessionId, OrderId),
}

impl Scope {
    fn contains_order(&self, order: &RestingOrder) -> bool {
        match *self {
            Self::AllSessions => true,
            Self::Firm(firm) => order.firm == firm,
            Self::Sessions(ref sessions) => {
                charge_reductions(sessions.len() / 256);
                sessions.contains(&order.session)
            }
            Self::Order(session, order_id) => {
                (order.session, order.order_id) == (session, order_id)
            }
        }
    }
}

/// Selects the orders of a sweep.
pub(super) struct OrderFilter {
    pub scope: Scope,
    pub instruments: Range<InstrumentIndex>,
    pub side: Option<Side>,
    pub reason: CancelReason,
}

/// Who is told that a sweep is complete.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) enum Requester {
    Member {
        session: SessionId,
        request_id: RequestId,
        symbol: Symbol,
        /// Whose switches the outcome has, if it is a `KillSwitchState`.
        switch_scope: Option<lotus_types::RiskScope>,
    },
    Operator {
        command_id: u64,
    },
    Venue,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Indexes the orders of the owner with this index, for at most this many further steps.
    GroupOwner(usize, usize),
    /// Selects the owners' orders from those of the only book, because indexing them takes longer.
    SearchBook,
    /// Selects the orders of the owner with this index.
    SelectOwner(usize),
    /// Checks whether the owner with this index has an order left.
    CheckOwner(usize),
    FindBook,
    SelectBook,
    CancelOrders,
    /// Discards the selected orders of a book whose position the log skips.
    SkipOrders,
    Complete,
}

pub(crate) struct Sweep {
    /// Its `instruments` start at the current book.
    filter: OrderFilter,
    requester: Requester,
    stage: Stage,
    selection: Selection,
    /// Whether the sweep passes every book, because an owner has orders that it leaves.
    covers_all_books: bool,
    canceled_count: u64,
}

impl Ledger {
    pub(super) fn start_sweep(
        &mut self,
        filter: OrderFilter,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.try_start_jobs(&filter, requester, step)? {
            return Ok(());
        }
        // Both ways to select must take the same positions, because the index is a cache.
        let may_search = self.rules_version >= 5
            && filter.instruments.len() == 1
            && matches!(&filter.scope, Scope::Firm(_) | Scope::Sessions(_));
        let mut stage = Stage::SelectOwner(0);
        if may_search && !self.has_moved_sessions {
            let count = step.read_book(filter.instruments.start, |book| book.get_order_count())?;
            stage = Stage::GroupOwner(0, 2 + count / lotus_book::VISITS_PER_STEP);
        }
        self.set_continuation(Continuation::Sweep(Sweep {
            stage,
            selection: Selection::default(),
            covers_all_books: may_search || matches!(filter.scope, Scope::AllSessions),
            canceled_count: 0,
            filter,
            requester,
        }));
        Ok(())
    }

    /// Must precede every attach that may give `session` another firm.
    pub(crate) fn record_attach(&mut self, session: SessionId, firm: FirmId) {
        self.has_moved_sessions |= self.has_other_firm(session, firm);
    }

    fn get_owner(&self, scope: &Scope, index: usize) -> Option<Owner> {
        let sessions = match *scope {
            Scope::AllSessions | Scope::Order(..) => return None,
            Scope::Firm(firm) if self.has_moved_sessions => self.sessions.firms.get_sessions(firm),
            Scope::Firm(firm) => return (index == 0).then_some(Owner::Firm(firm)),
            Scope::Sessions(ref sessions) => sessions,
        };
        sessions.get(index).copied().map(Owner::Session)
    }

    /// Takes one step, and returns whether the sweep is complete.
    pub(crate) fn continue_sweep(
        &mut self,
        sweep: &mut Sweep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let OrderFilter { ref scope, ref mut instruments, side, reason } = sweep.filter;
        let pool = step.books.get_pool();
        sweep.stage = match sweep.stage {
            Stage::GroupOwner(index, step_count) => match self.get_owner(scope, index) {
                None => Stage::SelectOwner(0),
                Some(owner) if pool.group_orders(owner) => Stage::GroupOwner(index + 1, step_count),
                Some(_) if step_count == 0 => Stage::SearchBook,
                Some(_) => Stage::GroupOwner(index, step_count - 1),
            },
            Stage::SearchBook => {
                let is_selected = |order: &RestingOrder| {
                    side.unwrap_or(order.side) == order.side
                        && (reason != CancelReason::Disconnected
                            || order.time_in_force == TimeInForce::Day)
                        && scope.contains_order(order)
                };
                match step.read_book(instruments.start, |book| {
                    sweep.selection.add_book(book, is_selected)
                })? {
                    true => Stage::FindBook,
                    false => Stage::SearchBook,
                }
            }
            Stage::SelectOwner(index) => {
                self.get_owner(scope, index).map_or(Stage::FindBook, |owner| {
                    let (books, is_day_only) =
                        (instruments.clone(), reason == CancelReason::Disconnected);
                    let filter = lotus_book::OrderFilter { books, side, is_day_only };
                    let is_added = sweep.selection.add_owner(pool, owner, &filter);
                    Stage::SelectOwner(index + usize::from(is_added))
                })
            }
            Stage::CheckOwner(index) => match self.get_owner(scope, index) {
                Some(owner) if pool.has_selectable_orders(owner) => {
                    sweep.covers_all_books = true;
                    Stage::FindBook
                }
                Some(_) => Stage::CheckOwner(index + 1),
                None => Stage::Complete,
            },
            Stage::FindBook => self.find_book(sweep, step)?,
            Stage::SelectBook => {
                if let Scope::Order(session, order_id) = *scope {
                    step.read_book(instruments.start, |book| {
                        sweep.selection.add_order(book, session, order_id)
                    })?;
                }
                let is_selected = !matches!(scope, Scope::AllSessions)
                    || step.read_book(instruments.start, |book| {
                        sweep.selection.add_book(book, |_| true)
                    })?;
                step.position.offset += u32::from(is_selected);
                if is_selected { Stage::CancelOrders } else { Stage::SelectBook }
            }
            Stage::CancelOrders | Stage::SkipOrders
                if sweep.selection.get_next_book() != Some(instruments.start) =>
            {
                instruments.start += 1;
                Stage::FindBook
            }
            Stage::CancelOrders => {
                let target = (instruments.start, reason);
                self.cancel_next_order(
                    &mut sweep.selection,
                    target,
                    &mut sweep.canceled_count,
                    step,
                )?;
                Stage::CancelOrders
            }
            Stage::SkipOrders => {
                sweep.selection.take_order(pool);
                Stage::SkipOrders
            }
            Stage::Complete => {
                if let Requester::Member { session, .. } = sweep.requester {
                    self.charge_atomic_cancel(session, sweep.canceled_count);
                }
                self.complete_request(sweep.requester, sweep.canceled_count, step);
                return Ok(true);
            }
        };
        Ok(false)
    }

    /// Passes the books in which nothing is selected or skipped.
    fn find_book(
        &mut self,
        Sweep { filter, selection, covers_all_books, .. }: &mut Sweep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<Stage, ApplyError> {
        charge_reductions(1);
        let Range { start, end } = filter.instruments;
        let target = match (selection.get_next_book(), &filter.scope) {
            (Some(instrument), _) => instrument,
            (None, Scope::AllSessions | Scope::Order(..)) => start,
            (None, _) if *covers_all_books => end,
            (None, _) => return Ok(Stage::CheckOwner(0)),
        };
        let skips = self.pending_skips.iter().filter(|skip| skip.index == step.position.index);
        let distances = skips.filter_map(|skip| skip.offset.checked_sub(step.position.offset));
        let distance = distances.fold(target - start, u32::min);
        step.position.offset += distance;
        filter.instruments.start += distance;
        Ok(if filter.instruments.is_empty() {
            Stage::Complete
        } else if self.skip_if_declared(filter.instruments.start, step)? {
            step.position.offset += 1;
            Stage::SkipOrders
        } else {
            Stage::SelectBook
        })
    }

    /// Cancels the next order of `selection`, unless it is exempt. Returns whether the log skips it.
    pub(super) fn cancel_next_order(
        &mut self,
        selection: &mut Selection,
        (instrument, reason): (InstrumentIndex, CancelReason),
        canceled_count: &mut u64,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        let order = selection.take_order(step.books.get_pool()).filter(|order| {
            reason != CancelReason::Disconnected
                || !self.sessions.exempt_orders.contains_order(
                    order.session,
                    symbol,
                    order.order_id,
                )
        });
        let Some(order) = order else { return Ok(false) };
        let is_skipped = self.skip_if_declared(instrument, step)?;
        if !is_skipped {
            self.send_command(instrument, BookCommand::Cancel(&order, reason), step)?;
            self.publish_events(symbol, RequestId(0), step);
            *canceled_count += 1;
            if *canceled_count > FREE_EVENT_COUNT as u64 && reason != CancelReason::Operator {
                self.charge_events(order.session, 1);
            }
        }
        step.position.offset += 1;
        Ok(is_skipped)
    }

    pub(crate) fn complete_request(
        &mut self,
        requester: Requester,
        canceled_count: u64,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        match requester {
            Requester::Member { session, request_id, symbol, switch_scope } => {
                let kind = match switch_scope.map(|scope| self.get_risk_state(scope)) {
                    Some(state) => ReportKind::KillSwitchState {
                        request_id,
                        canceled_count,
                        is_engaged_by_firm: state.is_engaged_by_firm,
                        is_engaged_by_operator: state.is_engaged_by_operator,
                        is_engaged_by_group: state.is_engaged_by_group,
                    },
                    None => ReportKind::MassCanceled { request_id, canceled_count },
                };
                self.send_report(session, symbol, kind, step);
            }
            Requester::Operator { command_id } => {
                self.protection.record_operator_result(command_id, canceled_count);
            }
            Requester::Venue => {}
        }
    }
}
