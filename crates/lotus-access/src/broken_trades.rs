//! Version 1 has no message for a broken trade, so its clients and the operator are told in text.

use crate::{Connection, Logout};
use lotus_protocol::{BrokenTrade, LogoutReason};
use lotus_types::{FirmId, SessionId};
use std::cell::RefCell;
use std::collections::BTreeSet;

/// What this node has told about breaks. Only an operator's break adds to it, however often that is replayed.
#[derive(Default)]
pub struct BreakLog {
    warnings: RefCell<BTreeSet<(BrokenTrade, FirmId, Option<SessionId>)>>,
    /// The flag distinguishes the drop copy of a login.
    logouts: RefCell<BTreeSet<(BrokenTrade, SessionId, bool)>>,
}

impl BreakLog {
    /// Returns whether a connection of `session` must be logged out after the placeholder of `trade`.
    /// Only the first replay does that, so that a client which always starts at one number can stay.
    /// A live logout does not count, because a failed connection can lose it.
    #[cold]
    pub fn claim_logout(
        &self,
        trade: BrokenTrade,
        session: SessionId,
        is_drop_copy: bool,
        is_live: bool,
    ) -> bool {
        is_live || self.logouts.borrow_mut().insert((trade, session, is_drop_copy))
    }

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
        if self.warnings.borrow_mut().insert((trade, firm, session)) {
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
