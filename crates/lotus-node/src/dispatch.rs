//! Passes the frames that arrive from other nodes to the gateway and the partitions.

use crate::presence::Presence;
use lotus_access::Logins;
use lotus_frames::FrameHeader;
use lotus_gateway::Gateway;
use lotus_ledger::Attach;
use lotus_partition::Partitions;
use lotus_runtime::Address;
use lotus_transport::PeerHandler;
use lotus_types::{DisconnectPolicy, NodeId, charge_reductions};
use std::rc::Rc;

/// A process that is down misses its frames. It has closed its streams, so none is still valid.
pub(crate) struct Dispatcher {
    pub partitions: Partitions,
    pub gateway: Option<Rc<Gateway>>,
    pub presence: Address<Presence>,
    pub logins: Rc<Logins>,
}

impl Dispatcher {
    /// Returns false for the attach of a revoked session, from a gateway whose records are older.
    fn admit_login(&self, &Attach { session, firm, login, policy, .. }: &Attach) -> bool {
        charge_reductions(2);
        if let DisconnectPolicy::CancelOrders(timeouts) = policy {
            let _ = (self.presence)
                .call(|presence, _| presence.handle_attach(session, login, timeouts));
        }
        !self.logins.is_revoked(session, firm)
    }

    fn dispatch_frame(&self, from: NodeId, frame: &[u8]) -> Option<postcard::Result<()>> {
        let (header, body) = match FrameHeader::split_frame(frame) {
            Ok(parts) => parts,
            Err(error) => return Some(Err(error)),
        };
        match header {
            FrameHeader::Upstream(stream) => {
                (self.partitions.find_partition(stream.partition)?.applier).call(|applier, _| {
                    applier
                        .handle_frame(from, stream.nonce, body, &|attach| self.admit_login(attach))
                })
            }
            FrameHeader::Downstream(stream) => (self.gateway.as_ref()?.router)
                .call(|router, _| router.handle_frame(from, stream, body)),
            FrameHeader::Presence => self.presence.call(|presence, context| {
                presence.queue_frame(from, body, context);
                Ok(())
            }),
            FrameHeader::SkipVote(partition, position) => {
                (self.partitions.find_partition(partition)?.applier)
                    .call(|applier, _| applier.handle_skip_vote(from, position))
                    .map(Ok)
            }
        }
        .ok()
    }
}

impl PeerHandler for Dispatcher {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        if let Some(Err(error)) = self.dispatch_frame(from, frame) {
            // The exit of the link's process resets the link, which ends every stream on it.
            panic!("node {from} sent a malformed frame: {error}");
        }
    }

    fn handle_link_change(&self, node: NodeId) {
        let _ = self.presence.call(|presence, _| presence.handle_link_change());
        for partition in self.partitions.list_partitions() {
            let _ = partition.applier.call(|applier, _| applier.handle_link_change(node));
        }
        if let Some(gateway) = &self.gateway {
            let _ = gateway.router.call(|router, _| router.handle_link_change(node));
        }
    }
}
