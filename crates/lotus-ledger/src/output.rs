//! What applying a command produces.

use super::{AttachError, AttachReply, CheckpointReply, Login, ReportClaim, RequestCommand};
use lotus_types::{
    AppliedRequest, BookControl, DayBoundary, DropCopy, EncodedReportLabels, FeedMessage,
    GatewayId, Instrument, LabeledReport, OrderChange, ProtectionEvent, Report, ReportLabels,
    SessionId, Symbol, Timestamp, TradingPhase,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Receives the output of a [`Ledger`](super::Ledger), in log order.
pub trait OutputSink {
    /// Returns whether the caller can wait for a command that cannot pause.
    fn may_block(&self) -> bool {
        true
    }
    /// The entry at the applied index of `ledger` is complete.
    fn handle_entry_end(&mut self, _ledger: &mut crate::Ledger, _pool: &mut lotus_book::OrderPool) {
    }
    /// Every stream continues at `generation + 1`.
    fn handle_generation(&mut self, _generation: u64) {}
    /// Later commands follow this rules version.
    fn handle_rules_version(&mut self, _version: u16) {}
    /// An instrument was listed or changed.
    fn handle_listing(&mut self, _instrument: Instrument) {}
    /// A member request was applied or rejected.
    fn handle_request(&mut self, _request: &AppliedRequest) {}
    /// The next entry of a mass quote is applied, unless a `rejection` keeps it from its book.
    fn handle_quote_entry(
        &mut self,
        _entry: &lotus_types::QuoteEntry,
        _rejection: Option<lotus_types::RejectReason>,
    ) {
    }
    /// That entry has changed its book by this order, cancel or replace.
    fn handle_quote_action(&mut self, _action: &AppliedRequest) {}
    /// A member request had no effect, because its firm is in debt for this long.
    fn handle_throttle(&mut self, _gateway: GatewayId, _: &RequestCommand, _debt: Duration) {}
    /// A request has had no effect, because its order or instrument could not be determined. Its
    /// session may be idle.
    fn handle_overload(&mut self, _gateway: GatewayId, _: &RequestCommand) {}
    /// From rules version 5: a cancel has had no effect, because no live order has its id or one of its
    /// chain, and that id may stand for another.
    fn handle_ambiguity(&mut self, gateway: GatewayId, command: &RequestCommand) {
        self.handle_overload(gateway, command);
    }
    /// A member request had no effect, because an earlier connection has used its id.
    fn handle_used_request_id(&mut self, _gateway: GatewayId, _: &RequestCommand) {}
    /// A member request had no effect, because it depends on a mass cancel or an expiry in progress.
    fn handle_conflict(&mut self, _gateway: GatewayId, _: &RequestCommand) {}
    /// An order or a quote needs this exposure, for which the partition lacks the scope's credit.
    fn handle_credit_shortage(&mut self, _: lotus_types::RiskScope, _exposure: u128) {}
    /// A member request had no effect, because of such a shortage.
    fn handle_credit_refusal(&mut self, _gateway: GatewayId, _: &RequestCommand) {}
    /// The venue applied a control to a book.
    fn handle_control(&mut self, _timestamp: Timestamp, _symbol: Symbol, _control: BookControl) {}
    /// All of `instruments` follow `rules` from now on.
    fn handle_trading_rules(
        &mut self,
        timestamp: Timestamp,
        instruments: &[Instrument],
        rules: lotus_types::TradingRules,
    ) {
        // The compiler removes this loop from a sink that ignores controls, as the live ones do.
        for instrument in instruments {
            self.handle_control(timestamp, instrument.symbol, BookControl::SetRules(rules));
        }
    }
    /// The market phase changed.
    fn handle_market_phase(&mut self, _timestamp: Timestamp, _phase: TradingPhase) {}
    /// A trading day ended.
    fn handle_day_end(&mut self, _boundary: &DayBoundary) {}
    /// A trading day passed without opening, so it has no boundary.
    fn handle_day_skip(&mut self, _day_number: u32) {}
    /// A command for this instrument was skipped.
    fn handle_skip(&mut self, _symbol: Symbol) {}
    /// A protection command took effect.
    fn handle_protection(&mut self, _timestamp: Timestamp, _event: ProtectionEvent) {}
    /// A report is due to a session.
    fn handle_report(&mut self, _report: &RoutedReport) {}
    /// Passes `report` to [`handle_report`](Self::handle_report) after `complete` has changed it. A
    /// sink that keeps reports overrides this, so that each is written once, at its final address.
    #[inline(always)]
    fn store_report(
        &mut self,
        mut report: RoutedReport,
        complete: impl FnOnce(&mut RoutedReport, SpareLabels),
    ) {
        complete(&mut report, None);
        self.handle_report(&report);
    }
    /// The feed has a new message.
    fn handle_feed_message(&mut self, _message: &FeedMessage) {}
    /// A batch of this gateway's logins was attached.
    fn handle_attach(&mut self, _gateway: GatewayId, _reply: AttachReply) {}
    /// A claim was checked for this gateway.
    fn handle_claim(&mut self, _gateway: GatewayId, _: ReportClaim, _: Result<(), AttachError>) {}
    /// Any connection of `session` at `gateway` that `winner` outranks must close.
    fn handle_supersede(&mut self, _gateway: GatewayId, _session: SessionId, _winner: Login) {}
    /// The failed replaces from this gateway were recorded.
    fn handle_failed_replaces(&mut self, _gateway: GatewayId, _: &crate::FailedReplaces) {}
    /// A register was read or written for this gateway.
    fn handle_checkpoint(&mut self, _gateway: GatewayId, _reply: CheckpointReply) {}
    /// A gateway's fence started a new epoch. With `has_pending_outcome`, one of its earlier requests
    /// has yet to get its report, which only an attach can tell.
    fn handle_fence(
        &mut self,
        _: GatewayId,
        _nonce: u64,
        _: GatewayState,
        _has_pending_outcome: bool,
    ) {
    }
}

/// The labels of a dropped report, whose allocation the next one can reuse.
pub type SpareLabels = Option<Box<EncodedReportLabels>>;

/// Discards all output.
impl OutputSink for () {}

/// A report with its destination and its positions.
#[derive(Clone, Debug)]
pub struct RoutedReport {
    /// The recipient.
    pub session: SessionId,
    /// Its firm.
    pub firm: lotus_types::FirmId,
    /// The gateway through which the session was attached.
    pub gateway: GatewayId,
    /// Position among the partition's reports for `gateway`, starting at 1.
    pub stream_number: u64,
    /// Position among all of the partition's reports, starting at 1.
    pub position: u64,
    /// `position` of the session's previous report, or 0.
    pub previous_position: u64,
    /// What it receives.
    pub report: Report,
    /// The identifiers that a FIX session needs.
    pub labels: Option<Box<EncodedReportLabels>>,
}

impl RoutedReport {
    /// Returns the contents of `labels`.
    #[inline]
    pub fn decode_labels(&self) -> Option<ReportLabels> {
        self.labels.as_ref().map(|labels| labels.decode())
    }

    /// Returns the report as message `number` of its firm's drop copy.
    #[inline]
    pub fn to_drop_copy(&self, number: u64) -> DropCopy {
        let names = self.decode_labels().and_then(|labels| labels.get_names().into_boxed());
        DropCopy { number, session: self.session, report: self.report, names }
    }

    /// Returns the state of the order that the report replaces, trades or cancels.
    pub fn to_order_change(&self, rules_version: u16) -> Option<OrderChange> {
        let label = self.decode_labels().and_then(|labels| labels.order);
        OrderChange::from_report(self.session, self.report.kind, label, rules_version)
    }

    /// Returns the report and its labels, without the routing.
    #[inline(always)]
    pub fn to_labeled_report(&self) -> LabeledReport {
        LabeledReport { report: self.report, labels: self.decode_labels().map(Box::new) }
    }
}

/// What a partition knows about one gateway.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GatewayState {
    /// Number of fences applied.
    pub epoch: u32,
    /// Number of reports routed to the gateway.
    pub stream_number: u64,
}
