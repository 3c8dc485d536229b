//! How format 1 attached a login, and how its requests named their connection.

use crate::sessions::{SessionRecord, SessionTable};
use crate::{Attach, Login, OutputSink};
use lotus_types::{
    DisconnectPolicy, DisconnectTimeouts, FirmId, GatewayId, ProtectionEvent, RequestId, SessionId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

/// The attach of one login, which always created the session's record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Format1Attach {
    pub(crate) session: SessionId,
    pub(crate) firm: FirmId,
    pub(crate) gateway: GatewayId,
    pub(crate) login: Login,
    pub(crate) cancel_on_disconnect: bool,
}

impl SessionTable {
    /// No gateway of that time is still running, so none is answered.
    #[cold]
    pub(crate) fn apply_format_1_attach(
        &mut self,
        Format1Attach { session, firm, gateway, login, cancel_on_disconnect }: Format1Attach,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        if self.find_holder(session).is_some_and(|(_, holder)| holder.epoch >= login.epoch) {
            return;
        }
        let policy = match cancel_on_disconnect {
            true => DisconnectPolicy::CancelOrders(DisconnectTimeouts::default()),
            false => DisconnectPolicy::KeepOrders,
        };
        let event = ProtectionEvent::Attached { session, firm, policy, node: gateway.get_node() };
        sink.handle_protection(timestamp, event);
        let attach = Attach { session, firm, login, policy, last_report_number: 0 };
        if let Some(record) = self.move_record(gateway, &attach) {
            record.accepts_token = record.highest_request_id == RequestId(0);
        } else {
            self.insert_record(SessionRecord::new(session, firm, gateway, login))
                .set_policy(policy, 0);
        }
    }
}

impl SessionRecord {
    /// A request carried the count of attaches. If the session had never sent one before its login,
    /// it could instead carry a *provisional epoch*: the token with the top bit set.
    #[cold]
    pub(crate) fn has_format_1_epoch(&self, session_epoch: u64) -> bool {
        u64::from(self.epoch) == session_epoch
            || (self.accepts_token && self.login.token | 1 << 63 == session_epoch)
    }
}
