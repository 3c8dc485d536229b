//! An operator's view of the connections.

use crate::Gateway;
use lotus_types::{FirmId, SessionId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

const VERSION_1_NAME: &str = "native-1";

/// One order-entry connection that is logged in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionView {
    /// The session.
    pub session: SessionId,
    /// Its firm.
    pub firm: FirmId,
    /// The gateway's node.
    pub node: u16,
    /// `fix`, `native`, or `native-1` for version 1 of the native protocol.
    pub protocol: String,
    /// The member's end of the connection.
    pub address: SocketAddr,
}

impl ConnectionView {
    /// Returns whether its protocol has a message for a broken trade.
    pub fn can_report_breaks(&self) -> bool {
        self.protocol != VERSION_1_NAME
    }
}

impl Gateway {
    /// Returns the sessions that are logged in, in no order. It only copies their ids.
    pub fn copy_session_ids(&self) -> Vec<SessionId> {
        self.directory.borrow().keys().copied().collect()
    }

    /// Returns `None` unless `session` is logged in here.
    pub fn describe_connection(&self, session: SessionId) -> Option<ConnectionView> {
        let view = self.find_session(session)?.call(|process, _| {
            let member = process.member.as_ref()?;
            let protocol = match process.fix {
                Some(_) => "fix",
                None if member.knows_generations => "native",
                None => VERSION_1_NAME,
            };
            Some(ConnectionView {
                session,
                firm: member.firm,
                node: self.peers.get_local_node().0,
                protocol: protocol.to_owned(),
                address: process.connection.socket.get_remote_address(),
            })
        });
        view.ok()?
    }
}
