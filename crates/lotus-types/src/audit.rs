//! What an offline replay of a partition's journal yields.

use crate::{
    BookControl, DayBoundary, FeedMessage, FirmId, Instrument, ProtectionEvent, RejectReason,
    Report, Request, RestatedTerms, Sequence, SessionId, Symbol, Timestamp, TradingPhase,
};

/// A member request that was committed and applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppliedRequest {
    /// Log timestamp.
    pub timestamp: Timestamp,
    /// The sender.
    pub session: SessionId,
    /// The sender's firm.
    pub firm: FirmId,
    /// The request. A successful cancel names the order that it removed, which differs from the
    /// one the member named if that id came from a replace that failed.
    pub request: Request,
    /// What a FIX replace repeats of its order.
    pub restated_terms: Option<RestatedTerms>,
    /// The acknowledgement's sequence number, which is 0 for a protection request, or the reason
    /// for the rejection.
    pub outcome: Result<Sequence, RejectReason>,
}

/// One item of a partition's history. Items come in log order, and a request precedes the reports
/// and feed messages that it caused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JournalRecord {
    /// An instrument was listed, or its tick or lot size changed.
    Listed(Instrument),
    /// A member request was applied.
    Request(AppliedRequest),
    /// A report was produced for a session.
    Report(SessionId, Report),
    /// A feed message was produced.
    Feed(FeedMessage),
    /// The venue operated on a book. The resulting reports and feed messages follow.
    Control {
        /// Log timestamp.
        timestamp: Timestamp,
        /// The instrument.
        symbol: Symbol,
        /// The operation.
        control: BookControl,
    },
    /// A command for this instrument failed on every replica and was skipped. A halt follows.
    Skipped(Symbol),
    /// The partition's market phase changed at this log timestamp. Its instruments follow.
    MarketPhase(Timestamp, TradingPhase),
    /// The trading day ended for all of the partition's instruments.
    DayEnded(DayBoundary),
    /// The protection state changed at this log timestamp. The resulting cancels follow.
    Protection(Timestamp, ProtectionEvent),
    /// Later records follow this rules version.
    RulesVersion(u16),
    /// The next entry of the last request, a mass quote, with any reason why it reaches no book.
    QuoteEntry(crate::QuoteEntry, Option<RejectReason>),
    /// An order, cancel or replace by which that entry has changed its book.
    QuoteAction(AppliedRequest),
}
