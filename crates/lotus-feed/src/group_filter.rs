//! Selects one risk group's reports from its firm's drop copy.

use lotus_access::LoginTable;
use lotus_protocol::ServerMessage;
use lotus_types::{RiskGroupId, Timestamp};
use std::sync::Arc;
use std::time::Duration;

/// A node that has missed no record for this long knows every login that has sent a request before.
/// A session that it still does not know was discarded by a restore or a forced recovery.
const MAX_LOGIN_DELAY: Duration = Duration::from_secs(10);

pub(super) struct GroupFilter {
    pub risk_group: RiskGroupId,
    pub logins: Option<Arc<LoginTable>>,
    pub wall_time: Timestamp,
}

impl GroupFilter {
    /// Returns whether the encoded `copy` is the group's, or `None` if this node cannot tell yet.
    pub fn selects_copy(&self, copy: &[u8]) -> Option<bool> {
        let Ok(Some((ServerMessage::DropCopy { session, .. }, length))) =
            ServerMessage::decode(copy)
        else {
            unreachable!("each message of a drop copy starts with DropCopy");
        };
        let logins = self.logins.as_ref()?;
        if let Some(permissions) = logins.find_permissions(session) {
            return Some(permissions.risk_group == self.risk_group);
        }
        let Ok(Some((ServerMessage::Report(report), _))) = ServerMessage::decode(&copy[length..])
        else {
            unreachable!("a report follows DropCopy");
        };
        let age = Duration::from_nanos(self.wall_time.0.saturating_sub(report.timestamp.0));
        (age > MAX_LOGIN_DELAY && !logins.may_be_outdated).then_some(false)
    }
}
