//! Version 1 has no message for a broken trade, so its clients and the operator are told in text.

use crate::{Connection, Logout};
use lotus_protocol::{BrokenTrade, LogoutReason};
use lotus_types::{FirmId, SessionId};
use std::cell::RefCell;
use std::collections::BTreeSet;

/// The warnings that were logged. Only an operator's break adds to them, however often it is replayed.
#[derive(Default)]
pub struct BreakLog(RefCell<BTreeSet<(BrokenTrade, FirmId, Option<SessionId>)>>);

impl BreakLog {
    /// Warns the operator, once, that `session` gets a placeholder instead of the break of `trade`.
    /// Without a `session`, `connection` is a drop copy.
    #[cold]
    pub fn log_unreported_break(
        &self,
        connection: &Connection,
        trade: BrokenTrade,
        firm: FirmId,
        session: Option<SessionId>,
    ) {
        if self.0.borrow_mut().insert((trade, firm, session)) {
            tracing::warn!(
                %trade,
                firm = firm.0,
                session = session.map(|id| id.0),
                is_drop_copy = session.is_none(),
                address = %connection.socket.get_remote_address(),
                "version 1 cannot report a broken trade; contact the member"
            );
        }
    }
}

/// After `Move` a client logs in again, and no cancel on disconnect starts.
impl From<BrokenTrade> for Logout {
    fn from(trade: BrokenTrade) -> Self {
        Self::with_text(LogoutReason::Move, trade.format_notice())
    }
}
