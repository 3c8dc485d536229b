//! An operator's view of the connections.

use crate::Gateway;
use lotus_types::{FirmId, SessionId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// One order-entry connection that is logged in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionView {
    /// The session.
    pub session: SessionId,
    /// Its firm.
    pub firm: FirmId,
    /// The gateway's node.
    pub node: u16,
    /// `fix` or `native`.
    pub protocol: String,
    /// The member's end of the connection.
    pub address: SocketAddr,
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
                None => "native",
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
