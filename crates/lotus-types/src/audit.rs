//! What an offline replay of a partition's journal yields.

use crate::{
    FeedMessage, FirmId, Instrument, RejectReason, Report, Request, Sequence, SessionId, Timestamp,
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
    /// The acknowledgement's sequence number, or the reason for the rejection.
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
}
