//! Breaks a trade. The ledger keeps no trades, so the command carries what a replay has found.

use crate::{ApplyError, Books, Ledger, OutputSink, RoutedReport, Step};
use lotus_types::{
    BookControl, BreakCommand, BrokenSide, OrderLabel, ProtectionEvent, ReportKind, ReportLabels,
};

/// Gives a report the label of an order that may have left the ledger.
struct LabelingSink<'a, S> {
    label: Option<OrderLabel>,
    sink: &'a mut S,
}

impl<S: OutputSink> OutputSink for LabelingSink<'_, S> {
    fn handle_report(&mut self, routed: &RoutedReport) {
        let labels =
            self.label.map(|_| Box::new(ReportLabels { order: self.label, ..Default::default() }));
        self.sink.handle_report(&RoutedReport { labels, ..*routed });
    }
}

impl Ledger {
    pub(super) fn break_trade(
        &mut self,
        BreakCommand { symbol, last_sequence, change, sides }: BreakCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let Some(instrument) = self.find_instrument(symbol) else { return Ok(()) };
        if self.skip_if_declared(instrument, step)?
            || step.read_book(instrument, |book| book.get_last_sequence())? != last_sequence
        {
            return Ok(());
        }
        self.apply_control(instrument, BookControl::BreakTrade(change), step)?;
        for BrokenSide { session, execution, label } in sides {
            step.sink.handle_protection(
                step.timestamp,
                ProtectionEvent::BrokenSide(symbol, session, execution),
            );
            let kind = ReportKind::TradeBroken(execution);
            let mut sink = LabelingSink { label, sink: step.sink };
            self.sessions.send_report(session, step.timestamp, symbol, kind, &mut sink);
        }
        Ok(())
    }
}
