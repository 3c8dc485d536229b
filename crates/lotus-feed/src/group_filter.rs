//! Selects one risk group's reports from its firm's drop copy.

use lotus_access::LoginTable;
use lotus_protocol::ServerMessage;
use lotus_types::{RiskGroupId, SessionId, Timestamp};
use std::sync::Arc;
use std::time::Duration;

/// A node that has missed no record for this long knows every login that has sent a request before.
/// A session that it still does not know was discarded by a restore or a forced recovery.
const MAX_LOGIN_DELAY: Duration = Duration::from_secs(10);

pub(super) struct GroupFilter {
    risk_group: RiskGroupId,
    logins: Option<Arc<LoginTable>>,
    wall_time: Timestamp,
}

impl GroupFilter {
    /// Returns `None` for a login without a group, which gets all of its firm's reports.
    pub fn create(server: &crate::FeedServer, risk_group: RiskGroupId) -> Option<Self> {
        let wall_time = || Timestamp(server.system.get_wall_time());
        (risk_group != RiskGroupId::NONE).then(|| Self {
            risk_group,
            logins: server.get_logins(),
            wall_time: wall_time(),
        })
    }

    /// Returns whether the encoded `copy` is the group's, or `None` if this node cannot tell yet.
    pub fn selects_copy(&self, copy: &[u8]) -> Option<bool> {
        let Ok(Some((ServerMessage::DropCopy { session, .. }, length))) =
            ServerMessage::decode(copy)
        else {
            unreachable!("each message of a drop copy starts with DropCopy");
        };
        self.selects_session(session, || {
            let Ok(Some((ServerMessage::Report(report), _))) =
                ServerMessage::decode(&copy[length..])
            else {
                unreachable!("a report follows DropCopy");
            };
            report.timestamp
        })
    }

    /// Like [`selects_copy`](Self::selects_copy), for a report of `session` at `get_time()`.
    pub fn selects_session(
        &self,
        session: SessionId,
        get_time: impl FnOnce() -> Timestamp,
    ) -> Option<bool> {
        let logins = self.logins.as_ref()?;
        if let Some(permissions) = logins.find_permissions(session) {
            return Some(permissions.risk_group == self.risk_group);
        }
        let age = Duration::from_nanos(self.wall_time.0.saturating_sub(get_time().0));
        (age > MAX_LOGIN_DELAY && !logins.may_be_outdated).then_some(false)
    }
}
