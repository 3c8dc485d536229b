//! Reports the state of one live order, or of all of a session's, one order in each step.

use crate::event_allowance::FREE_EVENT_COUNT;
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{OrderFilter, Owner, RestingOrder, Selection};
use lotus_types::{AppliedRequest, OrderId, RejectReason, ReportKind, RequestId, SessionId};

/// A mass status request in progress. Orders come by instrument and ascending reference.
pub(crate) struct MassStatus {
    applied: AppliedRequest,
    /// `None` once the orders are selected.
    filter: Option<OrderFilter>,
    selection: Selection,
    reported_count: usize,
}

fn create_report(
    request_id: RequestId,
    order_id: OrderId,
    found: Result<RestingOrder, RejectReason>,
) -> ReportKind {
    match found {
        Ok(order) => ReportKind::OrderStatus {
            request_id,
            order_id,
            side: order.side,
            price: order.price,
            open_quantity: order.open_quantity,
            executed_quantity: order.executed_quantity,
            average_price: order.get_average_price(),
            time_in_force: order.time_in_force,
            stop_price: order.options.terms.stop_price,
            expire_date: order.options.terms.expire_date,
        },
        Err(reason) => ReportKind::Rejected { request_id, order_id, reason },
    }
}

impl Ledger {
    fn find_order(
        &self,
        instrument: InstrumentIndex,
        (session, order_id): (SessionId, OrderId),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<Result<RestingOrder, RejectReason>, ApplyError> {
        if self.pending_skips.contains(&step.position) {
            return Ok(Err(RejectReason::InternalError));
        }
        let order = step.read_book(instrument, |book| book.get_order(session, order_id))?;
        Ok(order.ok_or(RejectReason::UnknownOrder))
    }

    pub(super) fn report_status(
        &mut self,
        applied: AppliedRequest,
        instrument: InstrumentIndex,
        order_id: OrderId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        let found = self.find_order(instrument, (applied.session, order_id), step)?;
        step.sink
            .handle_request(&AppliedRequest { outcome: found.and(applied.outcome), ..applied });
        let kind = create_report(applied.request.request_id, order_id, found);
        self.send_report(applied.session, symbol, kind, step);
        self.skip_if_declared(instrument, step).map(drop)
    }

    pub(super) fn start_mass_status(&mut self, applied: AppliedRequest, filter: OrderFilter) {
        let (filter, selection) = (Some(filter), Selection::default());
        let status = MassStatus { applied, filter, selection, reported_count: 0 };
        self.set_continuation(Continuation::MassStatus(status));
    }

    /// Takes one step, and returns whether it has reported the outcome.
    pub(crate) fn continue_mass_status(
        &mut self,
        MassStatus { applied, filter, selection, reported_count }: &mut MassStatus,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let (AppliedRequest { session, request, .. }, pool) = (*applied, step.books.get_pool());
        if filter.is_some() {
            if filter
                .take_if(|filter| selection.add_owner(pool, Owner::Session(session), filter))
                .is_some()
            {
                let found = selection.get_next_book().ok_or(RejectReason::UnknownOrder);
                step.sink.handle_request(&AppliedRequest {
                    outcome: found.and(applied.outcome),
                    ..*applied
                });
            }
            return Ok(false);
        }
        let Some((instrument, order)) = selection.get_next_book().zip(selection.take_order(pool))
        else {
            let kind =
                create_report(request.request_id, OrderId(0), Err(RejectReason::UnknownOrder));
            self.send_report(session, request.symbol, kind, step);
            return Ok(true);
        };
        let found = self.find_order(instrument, (session, order.order_id), step)?;
        let is_last = found.is_err() || selection.get_next_book().is_none();
        let request_id = if is_last { request.request_id } else { RequestId(0) };
        let symbol = self.get_symbol(instrument, step.position)?;
        self.send_report(session, symbol, create_report(request_id, order.order_id, found), step);
        self.skip_if_declared(instrument, step)?;
        step.position.offset += 1;
        *reported_count += 1;
        self.charge_events(session, usize::from(*reported_count > FREE_EVENT_COUNT));
        Ok(is_last)
    }
}
