//! Passes the frames that arrive from other nodes to the gateway and the partitions.

use crate::presence::Presence;
use crate::shards::ShardGroup;
use lotus_access::Reference;
use lotus_frames::{FrameHeader, StreamId};
use lotus_gateway::Gateway;
use lotus_ledger::{Attach, Ledger};
use lotus_partition::{LoginCheck, Partitions};
use lotus_replication::route_replica_frame;
use lotus_runtime::Address;
use lotus_transport::{PeerHandler, Service};
use lotus_types::{
    DisconnectPolicy, GatewayId, LoginVersion, NodeId, SessionId, ShardLayout, charge_reductions,
};
use std::rc::Rc;
use std::sync::Arc;

/// Returns one bit for each shard that must get `frame`.
pub(crate) fn route_frame(layout: &ShardLayout, service: Service, frame: &[u8]) -> u64 {
    let header = match service {
        Service::Replication | Service::Bulk => return route_replica_frame(layout, frame),
        Service::Control => return 1,
        Service::Application => FrameHeader::split_frame(frame).map(|(header, _)| header),
    };
    match header {
        Ok(FrameHeader::Downstream(stream)) => {
            layout.get_gateway_shard(stream.shard).map_or(0, |shard| 1 << shard)
        }
        Ok(FrameHeader::Presence) => layout.get_partition_shards().map(|shard| 1 << shard).sum(),
        Ok(
            FrameHeader::Upstream(StreamId { partition, .. })
            | FrameHeader::SkipVote(partition, _)
            | FrameHeader::OutputDigest(partition, _)
            | FrameHeader::DigestQuery(partition, _)
            | FrameHeader::DigestVote(partition, ..)
            | FrameHeader::PeerReplay(partition)
            | FrameHeader::Credit(partition)
            | FrameHeader::LineBacklog(partition, _)
            | FrameHeader::RetentionReport(partition),
        ) => 1 << layout.get_partition_shard(partition),
        Ok(FrameHeader::SiteConfirmation(_)) => 1,
        // The dispatcher of shard 0 resets the link.
        Err(_) => 1,
    }
}

/// A process that is down misses its frames. It has closed its streams, so none is still valid.
pub(crate) struct Dispatcher {
    pub partitions: Partitions,
    pub gateway: Option<Rc<Gateway>>,
    pub presence: Option<Address<Presence>>,
    pub feed_publisher: Option<Rc<lotus_feed::FeedPublisher>>,
    pub reference: Rc<Reference>,
    pub group: Arc<ShardGroup>,
}

impl LoginCheck for Dispatcher {
    fn is_login_current(&self, session: SessionId, version: LoginVersion, ledger: &Ledger) -> bool {
        let ledger_version = ledger.protection.get_reference_version(self.reference.cluster_id);
        self.reference.logins.is_login_current(session, version, ledger_version)
    }

    fn admit_login(
        &self,
        &Attach { session, firm, login, policy, .. }: &Attach,
        version: LoginVersion,
        ledger: &Ledger,
    ) -> bool {
        charge_reductions(2);
        let ledger_version = ledger.protection.get_reference_version(self.reference.cluster_id);
        // A replacement or revocation that precedes the login would end it if applied after it.
        if version.event_version > ledger_version
            || self.reference.logins.is_revoked(session, firm)
            || !self.is_login_current(session, version, ledger)
        {
            return false;
        }
        if let (DisconnectPolicy::CancelOrders(timeouts), Some(presence)) = (policy, &self.presence)
        {
            let _ = presence.call(|presence, _| presence.handle_attach(session, login, timeouts));
        }
        true
    }
}

impl Dispatcher {
    fn dispatch_frame(&self, from: NodeId, frame: &[u8]) -> Option<postcard::Result<()>> {
        let (header, body) = match FrameHeader::split_frame(frame) {
            Ok(parts) => parts,
            Err(error) => return Some(Err(error)),
        };
        match header {
            FrameHeader::Upstream(stream) => {
                let gateway = GatewayId::new(from, stream.shard);
                (self.partitions.find_partition(stream.partition)?.applier)
                    .call(|applier, _| applier.handle_frame(gateway, stream.nonce, body, self))
            }
            FrameHeader::Downstream(stream) => {
                (self.gateway.as_ref().filter(|gateway| gateway.shard == stream.shard)?.router)
                    .call(|router, _| router.handle_frame(from, stream, body))
            }
            FrameHeader::Presence => self.presence.as_ref()?.call(|presence, context| {
                presence.queue_frame(from, body, context);
                Ok(())
            }),
            FrameHeader::PeerReplay(partition) => {
                (self.partitions.find_partition(partition)?.applier).call(|applier, _| {
                    postcard::from_bytes(body)
                        .map(|message| applier.handle_peer_replay(from, message))
                })
            }
            FrameHeader::RetentionReport(partition) => {
                let partition = self.partitions.find_partition(partition)?;
                Ok(postcard::from_bytes(body)
                    .map(|report| partition.handle_retention_report(from, report)))
            }
            FrameHeader::OutputDigest(partition, digest) => {
                (self.partitions.find_partition(partition)?.applier)
                    .call(|applier, _| applier.handle_digest(digest, None))
                    .map(Ok)
            }
            FrameHeader::DigestQuery(partition, digest) => {
                (self.partitions.find_partition(partition)?.applier)
                    .call(|applier, _| applier.handle_digest_query(from, digest))
                    .map(Ok)
            }
            FrameHeader::DigestVote(partition, digest, vote) => {
                (self.partitions.find_partition(partition)?.applier)
                    .call(|applier, _| applier.handle_digest_vote(from, digest, vote))
                    .map(Ok)
            }
            FrameHeader::Credit(partition) => {
                let partition = self.partitions.find_partition(partition)?;
                Ok(postcard::from_bytes(body)
                    .map(|message| partition.handle_credit_message(message)))
            }
            FrameHeader::LineBacklog(partition, backlog) => {
                self.feed_publisher.as_ref()?.handle_line_backlog(partition, backlog);
                Ok(Ok(()))
            }
            FrameHeader::SiteConfirmation(epoch) => {
                self.group.confirmation.confirm_epoch(epoch);
                Ok(Ok(()))
            }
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
        for partition in self.partitions.list_partitions() {
            let _ = partition.applier.call(|applier, _| applier.handle_link_change(node));
        }
        if let Some(gateway) = &self.gateway {
            let _ = gateway.router.call(|router, _| router.handle_link_change(node));
        }
    }
}
