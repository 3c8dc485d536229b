//! The command that breaks a trade. It is part of the journal format.

use crate::{BrokenExecution, OrderLabel, Sequence, SessionId, Symbol, TradeBreak};
use serde::{Deserialize, Serialize};

/// Breaks one trade, if its instrument has had no event since the replay. The break is such an
/// event, so a repetition has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BreakCommand {
    /// The instrument.
    pub symbol: Symbol,
    /// Its last event in the replay.
    pub last_sequence: Sequence,
    /// The effect on its book.
    pub change: TradeBreak,
    /// In the order of their `Executed` reports.
    pub sides: Vec<BrokenSide>,
}

/// What one party to a broken trade is told.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BrokenSide {
    /// The recipient.
    pub session: SessionId,
    /// The content of its report.
    pub execution: BrokenExecution,
    /// The last label of its order.
    pub label: Option<OrderLabel>,
}
