//! The leader's end of the streams to the gateways.
//!
//! A stream opens when the gateway's fence is applied. From then on it carries every report for
//! that gateway, in order, until the link or the leadership changes.

use crate::history::Ring;
use lotus_frames::{
    Downstream, FrameBuffers, FrameHeader, StreamId, StreamPosition, append_report,
};
use lotus_ledger::encoding::Item;
use lotus_ledger::{Command, GatewayState, RoutedReport};
use lotus_transport::Peers;
use lotus_types::{NodeId, PartitionId, charge_reductions};

/// A gateway that has missed more reports attaches its sessions again, whose replays are paced.
const MAX_RESENT_COUNT: usize = 4096;

#[derive(Clone, Copy, Default)]
enum StreamState {
    #[default]
    Closed,
    Requested {
        received: Option<StreamPosition>,
        is_proposed: bool,
    },
    Open {
        gateway_epoch: u32,
    },
}

#[derive(Default)]
struct Stream {
    nonce: u64,
    state: StreamState,
    frame_index: usize,
}

pub(super) struct Streams {
    partition: PartitionId,
    output: FrameBuffers,
    /// Indexed by the gateway's node id, up to the highest that has requested a stream.
    streams: Vec<Stream>,
    /// The generation in which this replica serves.
    pub generation: u64,
    /// Describes a gateway's position that is beyond the log, until the applier takes it.
    pub loss_evidence: Option<String>,
}

impl Streams {
    pub fn new(partition: PartitionId, peers: Peers) -> Self {
        Self {
            partition,
            output: FrameBuffers::new(peers, FrameHeader::Downstream),
            streams: Vec::new(),
            generation: 0,
            loss_evidence: None,
        }
    }

    /// Replaces the gateway's stream with one that waits for its fence.
    pub fn handle_request(
        &mut self,
        gateway: NodeId,
        nonce: u64,
        received: Option<StreamPosition>,
    ) {
        let state = StreamState::Requested { received, is_proposed: false };
        self.streams.resize_with(self.streams.len().max(gateway.get_index() + 1), Stream::default);
        self.streams[gateway.get_index()] = Stream { nonce, state, frame_index: 0 };
    }

    pub fn handle_link_change(&mut self, gateway: NodeId) {
        self.streams.get_mut(gateway.get_index()).map(std::mem::take);
    }

    /// Passes the fence of each requested stream to `propose`, once.
    pub fn propose_fences(&mut self, mut propose: impl FnMut(Command)) {
        for (gateway, stream) in (0..).map(NodeId).zip(&mut self.streams) {
            if let StreamState::Requested { is_proposed: is_proposed @ false, .. } =
                &mut stream.state
            {
                *is_proposed = true;
                propose(Command::Fence { gateway, nonce: stream.nonce });
            }
        }
    }

    /// Returns the gateway epoch of the open stream named `nonce`.
    #[inline]
    pub fn get_gateway_epoch(&self, gateway: NodeId, nonce: u64) -> Option<u32> {
        let stream = self.streams.get(gateway.get_index())?;
        match stream.state {
            StreamState::Open { gateway_epoch } if stream.nonce == nonce => Some(gateway_epoch),
            _ => None,
        }
    }

    /// Opens the stream that requested this fence, after resending from `reports` what it missed.
    pub fn handle_fence(
        &mut self,
        gateway: NodeId,
        nonce: u64,
        state: GatewayState,
        reports: Option<&Ring<RoutedReport>>,
    ) {
        let Some(stream) = self.streams.get_mut(gateway.get_index()) else { return };
        let received = match stream.state {
            // A fence from before this replica stopped serving opens nothing, because commands
            // would be dropped with no later `Closed`. It is proposed again when serving resumes.
            StreamState::Requested { received, is_proposed: true } if stream.nonce == nonce => {
                received
            }
            // A delayed fence has ended the epoch of an open stream.
            _ => return self.close(gateway),
        };
        let GatewayState { epoch, stream_number } = state;
        let position = StreamPosition { generation: self.generation, epoch, stream_number };
        if let Some(received) = received.filter(|received| received.is_beyond(position)) {
            self.loss_evidence = Some(format!(
                "the gateway on node {gateway} has received {received:?}, but the log ends before {position:?}"
            ));
            return self.close_all();
        }
        stream.state = StreamState::Open { gateway_epoch: epoch };
        let received = received.unwrap_or(position);
        let is_complete = received.generation == position.generation
            && reports.is_none_or(|reports| {
                let missed_count = (stream_number - received.stream_number) as usize;
                if missed_count > MAX_RESENT_COUNT {
                    return false;
                }
                let mut visited_count = 0;
                let visited = reports.iterate_newest_first().inspect(|_| visited_count += 1);
                let routed = visited.filter(|routed| routed.gateway == gateway);
                let missed: Vec<_> = routed.take(missed_count).collect();
                charge_reductions(visited_count / 16 + missed.len());
                let is_complete = missed.len() == missed_count;
                if is_complete {
                    missed.into_iter().rev().for_each(|routed| self.send_report(routed));
                }
                is_complete
            });
        self.send(gateway, &Downstream::Opened { position, is_complete });
    }

    #[inline(always)]
    pub fn send_report(&mut self, routed: &RoutedReport) {
        if self.is_open(routed.gateway) {
            self.append_report(routed);
        }
    }

    #[inline(never)]
    fn append_report(&mut self, routed: &RoutedReport) {
        let RoutedReport { gateway, stream_number, session, ref report, ref labels, .. } = *routed;
        append_report(self.get_buffer(gateway), stream_number, session, report, labels.as_deref());
    }

    #[inline(always)]
    fn get_buffer(&mut self, gateway: NodeId) -> &mut Vec<u8> {
        let Stream { nonce, frame_index, .. } = &mut self.streams[gateway.get_index()];
        let id = StreamId { partition: self.partition, nonce: *nonce };
        self.output.get_buffer(gateway, id, frame_index)
    }

    #[inline(always)]
    fn is_open(&self, gateway: NodeId) -> bool {
        let stream = self.streams.get(gateway.get_index());
        stream.is_some_and(|stream| matches!(stream.state, StreamState::Open { .. }))
    }

    /// Buffers `item` if the gateway's stream is open.
    pub fn send(&mut self, gateway: NodeId, item: &Downstream) {
        if self.is_open(gateway) {
            item.append_to(self.get_buffer(gateway));
        }
    }

    #[inline]
    pub fn flush(&mut self) {
        self.output.flush();
    }

    /// Tells the gateway that its stream has ended, if it is open.
    pub fn close(&mut self, gateway: NodeId) {
        if self.is_open(gateway) {
            self.send(gateway, &Downstream::Closed);
            self.flush();
            self.streams[gateway.get_index()].state = StreamState::Closed;
        }
    }

    /// Closes the open streams. A requested stream stays, in case this replica serves again.
    pub fn close_all(&mut self) {
        for gateway in (0..self.streams.len() as u16).map(NodeId) {
            self.close(gateway);
            let state = &mut self.streams[gateway.get_index()].state;
            if let StreamState::Requested { is_proposed, .. } = state {
                *is_proposed = false;
            }
        }
    }

    /// Ends every stream, including the requested ones, because this process is exiting.
    pub fn abort_all(&mut self) {
        // A panic may have left a partial item.
        self.output.clear();
        for gateway in (0..self.streams.len() as u16).map(NodeId) {
            let stream = &mut self.streams[gateway.get_index()];
            if !matches!(stream.state, StreamState::Closed) {
                stream.state = StreamState::Open { gateway_epoch: 0 };
                self.close(gateway);
            }
        }
    }
}
