//! Messages between gateways and partition leaders.
//!
//! A frame is a [`FrameHeader`] followed by items. A gateway opens a *stream* to a leader by
//! committing a fence, and names it with the fence's nonce. Both ends ignore frames of any other
//! stream, so a message that was delayed past a failover has no effect.

use crate::encoding::{Item, append_encoded};
use crate::ledger::{Attached, CheckpointReply, CheckpointRequest, CommandPosition, Login};
use lotus_cluster::{NodeId, Peers, Service};
use lotus_types::{
    FirmId, LabeledReport, OrderId, PartitionId, RefuseReason, RejectReason, Request, RequestId,
    RequestLabel, SessionId,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The most reports in one [`Downstream::Replayed`].
pub(crate) const REPLAY_CHUNK_LENGTH: usize = 128;
/// Limits the replays of one session, and those of one partition, to 250,000 reports per second.
pub(crate) const REPLAY_TIME_PER_REPORT: Duration = Duration::from_micros(4);
/// Gathered items of this size are sent without waiting for more.
pub(crate) const MAX_FRAME_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub partition: PartitionId,
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum FrameHeader {
    /// [`Upstream`] items follow.
    Upstream(StreamId),
    /// [`Downstream`] items follow.
    Downstream(StreamId),
    /// The sending replica has failed twice on this command. Nothing follows.
    SkipVote(PartitionId, CommandPosition),
    /// From a gateway to every node. Each item is a session and whether it is connected there.
    Presence,
}

/// From a gateway to a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Upstream {
    Request(ForwardedRequest),
    Attach {
        session: SessionId,
        firm: FirmId,
        login: Login,
        cancel_on_disconnect: bool,
    },
    /// Opens the stream. `received` is the last stream number that the gateway has seen.
    Fence {
        received: Option<u64>,
    },
    /// Asks for the next reports of a session.
    Replay {
        session: SessionId,
        after_number: u64,
    },
    Checkpoint(CheckpointRequest),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ForwardedRequest {
    pub session: SessionId,
    pub session_epoch: u64,
    pub firm: FirmId,
    /// In the gateway's clock.
    #[serde(with = "postcard::fixint::le")]
    pub deadline: u64,
    pub request: Request,
    pub previous_order_ids: Box<[OrderId]>,
    pub label: Option<Box<RequestLabel>>,
}

/// From a leader to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Downstream {
    Report {
        stream_number: u64,
        session: SessionId,
        report: LabeledReport,
    },
    Declined {
        session: SessionId,
        session_epoch: u64,
        request_id: RequestId,
        reason: DeclineReason,
    },
    Attached(Attached),
    Superseded {
        session: SessionId,
        winner: Login,
    },
    /// Answers [`Upstream::Replay`] with the next reports, if there are any.
    Replayed {
        session: SessionId,
        reports: Vec<LabeledReport>,
    },
    /// Answers [`Upstream::Replay`] if the next report is no longer retained.
    ReportsExpired {
        session: SessionId,
        last_report_number: u64,
    },
    /// The fence is applied. If `is_complete`, every report up to `stream_number` has been sent;
    /// otherwise each session must attach again to learn what it missed.
    Opened {
        stream_number: u64,
        is_complete: bool,
    },
    /// The sender does not serve this stream.
    Closed,
    Checkpoint(CheckpointReply),
}

/// Why a request did not enter the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DeclineReason {
    Refused(RefuseReason),
    Invalid(RejectReason),
}

/// Sends one frame. A frame that finds the link down is dropped: both ends close their streams
/// when a link changes, and the next fence resolves whatever was lost.
pub(crate) fn send_frame(
    peers: &Peers,
    node: NodeId,
    header: FrameHeader,
    append_items: impl FnOnce(&mut Vec<u8>),
) {
    let _ = peers.send(node, Service::Application, |output| {
        append_encoded(output, &header);
        append_items(output);
    });
}

pub(crate) fn send_upstream(peers: &Peers, leader: NodeId, stream: StreamId, item: &Upstream) {
    send_frame(peers, leader, FrameHeader::Upstream(stream), |output| item.append_to(output));
}

pub(crate) fn send_downstream(peers: &Peers, gateway: NodeId, stream: StreamId, item: &Downstream) {
    let header = FrameHeader::Downstream(stream);
    send_frame(peers, gateway, header, |output| item.append_to(output));
}
