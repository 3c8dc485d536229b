//! The leader's end of the streams to the gateways.
//!
//! A stream opens when the gateway's fence is applied. From then on it carries every report for
//! that gateway, in order, until the link or the leadership changes.
//!
//! Requests may follow a fence that is only proposed. They get the epoch after the applied one. If
//! another fence comes first, that epoch is too low: they have no effect, and the stream closes.
//! So it is if the gateway has received more than is applied: the log may have lost entries, whose
//! numbers the requests would use again.
//!
//! A stream also closes when its reports back up on the link, and replays bring the rest. The gateway
//! learns that after the backlog, so it cannot request another stream before that has drained.

use crate::Partition;
use crate::history::Ring;
use lotus_frames::{
    Downstream, FrameBuffers, FrameHeader, REPLAY_CHUNK_LENGTH, StreamId, StreamPosition,
    append_report, send_downstream,
};
use lotus_ledger::encoding::Item;
use lotus_ledger::{Command, GatewayState, Ledger, RoutedReport};
use lotus_transport::Peers;
use lotus_types::{GatewayId, LabeledReport, NodeId, PartitionId, SessionId, charge_reductions};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A gateway that has missed more reports attaches its sessions again, whose replays are paced.
const MAX_RESENT_COUNT: usize = 4096;
/// The link's backlog is checked after this many reports of a stream.
const BACKLOG_CHECK_INTERVAL: u64 = 256;
/// A stream closes when it has added [`MAX_BACKLOG_COUNT`] reports to a backlog above this.
const BACKLOG_BYTES: usize = 1 << 20;
const MAX_BACKLOG_COUNT: u64 = 8192;
/// Above this backlog, half of what resets the link, it closes at the next check.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Default)]
enum StreamState {
    #[default]
    Closed,
    Requested {
        received: Option<StreamPosition>,
        /// Once the fence is proposed, the epoch of the requests that follow it.
        expected_epoch: Option<u32>,
        has_requests: bool,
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
    /// The reports since the link last had no backlog.
    backlog_count: u64,
    /// The reports of each session since a backlog closed the stream, until the next one opens.
    unsent_counts: Option<FxHashMap<SessionId, usize>>,
}

pub(crate) struct Streams {
    partition: PartitionId,
    peers: Peers,
    output: FrameBuffers,
    /// Indexed by gateway id, up to the highest that has requested a stream.
    streams: Vec<Stream>,
    /// The gateways that have requested a stream, in order. `streams` has gaps between the shards.
    gateways: Vec<GatewayId>,
    /// This replica serves in the last of these.
    generations: lotus_types::GenerationList,
    /// Describes a gateway's position that is beyond the log, until the applier takes it.
    pub loss_evidence: Option<String>,
    /// The first reports that each session misses because of a backlog, until the applier takes
    /// them. They are kept in memory, so that a short replay needs no job.
    pub unsent_reports: Vec<(SessionId, LabeledReport)>,
}

struct StreamRequest {
    nonce: u64,
    /// What the gateway has received.
    received: Option<StreamPosition>,
    /// The replica's term at its arrival.
    term: u64,
}

/// The streams that gateways have requested while the replica does not serve.
#[derive(Default)]
pub(crate) struct StreamRequests(BTreeMap<GatewayId, StreamRequest>);

impl StreamRequests {
    pub fn insert(
        &mut self,
        (gateway, nonce): (GatewayId, u64),
        received: Option<StreamPosition>,
        term: u64,
    ) {
        self.0.insert(gateway, StreamRequest { nonce, received, term });
    }

    /// Forgets a stream on which requests were dropped, so that it never opens.
    pub fn remove(&mut self, gateway: GatewayId, nonce: u64) {
        self.0.retain(|&other, request| (other, request.nonce) != (gateway, nonce));
    }

    /// Forgets the streams of every gateway of `node`.
    pub fn handle_link_change(&mut self, node: NodeId) {
        self.0.retain(|gateway, _| gateway.get_node() != node);
    }

    /// Tells the gateways that no fence will answer them.
    pub fn close_all(self, partition: &Partition) {
        for (gateway, StreamRequest { nonce, .. }) in self.0 {
            partition.send_unbuffered((gateway, nonce), &Downstream::Closed);
        }
    }
}

impl Partition {
    /// Sends `item` in its own frame, whatever the state of the stream that `gateway` names `nonce`.
    #[inline(never)]
    pub(crate) fn send_unbuffered(&self, (gateway, nonce): (GatewayId, u64), item: &Downstream) {
        let id = StreamId { partition: self.id, shard: gateway.get_shard(), nonce };
        send_downstream(&self.peers, gateway.get_node(), id, item);
    }
}

impl Streams {
    /// Drops the `requests` from before `term`. Their gateways request new streams, and a fence for
    /// an old one would void the requests that follow the new one's.
    pub fn new(
        partition: &Partition,
        term: u64,
        generations: lotus_types::GenerationList,
        requests: StreamRequests,
    ) -> Self {
        let mut streams = Self {
            partition: partition.id,
            peers: partition.peers.clone(),
            output: FrameBuffers::new(partition.peers.clone(), FrameHeader::Downstream),
            streams: Vec::new(),
            gateways: Vec::new(),
            generations,
            loss_evidence: None,
            unsent_reports: Vec::new(),
        };
        for (gateway, request) in requests.0.into_iter().filter(|(_, it)| it.term == term) {
            streams.handle_request(gateway, request.nonce, request.received);
        }
        streams
    }

    /// Replaces the gateway's stream with one that waits for its fence.
    pub fn handle_request(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        received: Option<StreamPosition>,
    ) {
        let state = StreamState::Requested { received, expected_epoch: None, has_requests: false };
        if let Err(index) = self.gateways.binary_search(&gateway) {
            self.gateways.insert(index, gateway);
        }
        self.streams.resize_with(self.streams.len().max(gateway.get_index() + 1), Stream::default);
        let stream = &mut self.streams[gateway.get_index()];
        (stream.nonce, stream.state, stream.backlog_count) = (nonce, state, 0);
    }

    /// Forgets the streams of every gateway of `node`.
    pub fn handle_link_change(&mut self, node: NodeId) {
        for gateway in self.gateways.iter().filter(|gateway| gateway.get_node() == node) {
            self.streams[gateway.get_index()] = Stream::default();
        }
    }

    /// Passes the fence of each requested stream to `propose`, once.
    pub fn propose_fences(&mut self, ledger: &Ledger, mut propose: impl FnMut(Command)) {
        for &gateway in &self.gateways {
            let stream = &mut self.streams[gateway.get_index()];
            if let StreamState::Requested { expected_epoch: expected @ None, received, .. } =
                &mut stream.state
            {
                let GatewayState { epoch, stream_number } = ledger.get_gateway_state(gateway);
                let generation = self.generations.get_last_number();
                let next =
                    StreamPosition { generation, epoch: epoch.wrapping_add(1), stream_number };
                let is_gateway_ahead = received.is_some_and(|received| received.is_beyond(next));
                *expected = Some(if is_gateway_ahead { epoch } else { next.epoch });
                propose(Command::Fence { gateway, nonce: stream.nonce });
            }
        }
    }

    /// Returns the gateway epoch for requests that have arrived on the stream named `nonce`. Without
    /// one they are dropped, and that stream never opens.
    #[inline]
    pub fn admit_requests(&mut self, gateway: GatewayId, nonce: u64) -> Option<u32> {
        let stream =
            self.streams.get_mut(gateway.get_index()).filter(|stream| stream.nonce == nonce)?;
        match &mut stream.state {
            StreamState::Open { gateway_epoch } => Some(*gateway_epoch),
            StreamState::Requested { expected_epoch: Some(epoch), has_requests, .. } => {
                *has_requests = true;
                Some(*epoch)
            }
            state => {
                *state = StreamState::Closed;
                None
            }
        }
    }

    /// Returns the gateway epoch of the open stream named `nonce`.
    #[inline]
    pub fn get_gateway_epoch(&self, gateway: GatewayId, nonce: u64) -> Option<u32> {
        let stream = self.streams.get(gateway.get_index())?;
        match stream.state {
            StreamState::Open { gateway_epoch } if stream.nonce == nonce => Some(gateway_epoch),
            _ => None,
        }
    }

    pub fn is_closed_by_backlog(&self, gateway: GatewayId, nonce: u64) -> bool {
        let stream = self.streams.get(gateway.get_index());
        stream.is_some_and(|stream| stream.nonce == nonce && stream.unsent_counts.is_some())
    }

    /// Opens the stream that requested this fence, after resending from `reports` what it missed.
    pub fn handle_fence(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        (state, has_pending_outcome): (GatewayState, bool),
        reports: &Ring<RoutedReport>,
    ) {
        let Some(stream) = self.streams.get_mut(gateway.get_index()) else { return };
        let (received, has_void_requests) = match stream.state {
            // A fence that an earlier leader has proposed opens nothing.
            StreamState::Requested { received, expected_epoch: Some(epoch), has_requests }
                if stream.nonce == nonce =>
            {
                (received, has_requests && epoch != state.epoch)
            }
            // A delayed fence has ended the epoch of an open stream.
            _ => return self.close(gateway),
        };
        let GatewayState { epoch, stream_number } = state;
        let position =
            StreamPosition { generation: self.generations.get_last_number(), epoch, stream_number };
        if let Some(received) = received.filter(|received| received.is_beyond(position)) {
            self.loss_evidence = Some(format!(
                "gateway {gateway} has received {received:?}, but the log ends before {position:?}"
            ));
            return self.close_all();
        } else if has_void_requests {
            return self.close(gateway);
        }
        (stream.state, stream.unsent_counts) = (StreamState::Open { gateway_epoch: epoch }, None);
        let received = received.unwrap_or(position);
        let mut resend_missed_reports = || {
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
        };
        // On an incomplete stream, a request counts as void only after another attach.
        let is_complete = received.generation == position.generation
            && !has_pending_outcome
            && resend_missed_reports();
        let generations = self.generations.clone();
        self.send(gateway, &Downstream::Opened { position, is_complete, generations });
    }

    #[inline(always)]
    pub fn send_report(&mut self, routed: &RoutedReport) {
        if self.is_open(routed.gateway) {
            self.append_report(routed);
        } else {
            self.record_unsent_report(routed);
        }
    }

    #[inline]
    fn record_unsent_report(&mut self, routed: &RoutedReport) {
        let stream = self.streams.get_mut(routed.gateway.get_index());
        let Some(Stream { unsent_counts: Some(counts), .. }) = stream else { return };
        let count = counts.entry(routed.session).or_default();
        *count += 1;
        if *count <= REPLAY_CHUNK_LENGTH {
            charge_reductions(1);
            let report = routed.to_labeled_report();
            self.unsent_reports.push((routed.session, report));
        }
    }

    #[inline(never)]
    fn append_report(&mut self, routed: &RoutedReport) {
        let RoutedReport { gateway, stream_number, session, ref report, ref labels, .. } = *routed;
        append_report(self.get_buffer(gateway), stream_number, session, report, labels.as_deref());
        if stream_number.is_multiple_of(BACKLOG_CHECK_INTERVAL) {
            self.check_backlog(gateway);
        }
    }

    #[cold]
    fn check_backlog(&mut self, gateway: GatewayId) {
        let length = self.peers.get_output_length(gateway.get_node());
        let count = &mut self.streams[gateway.get_index()].backlog_count;
        *count = if length > BACKLOG_BYTES { *count + BACKLOG_CHECK_INTERVAL } else { 0 };
        if *count >= MAX_BACKLOG_COUNT || length > MAX_BACKLOG_BYTES {
            self.close(gateway);
            self.streams[gateway.get_index()].unsent_counts = Some(FxHashMap::default());
        }
    }

    #[inline(always)]
    fn get_buffer(&mut self, gateway: GatewayId) -> &mut Vec<u8> {
        let Stream { nonce, frame_index, .. } = &mut self.streams[gateway.get_index()];
        let id = StreamId { partition: self.partition, shard: gateway.get_shard(), nonce: *nonce };
        self.output.get_buffer(gateway.get_node(), id, frame_index)
    }

    #[inline(always)]
    fn is_open(&self, gateway: GatewayId) -> bool {
        let stream = self.streams.get(gateway.get_index());
        stream.is_some_and(|stream| matches!(stream.state, StreamState::Open { .. }))
    }

    /// Buffers `item` if the gateway's stream is open.
    pub fn send(&mut self, gateway: GatewayId, item: &Downstream) {
        if self.is_open(gateway) {
            item.append_to(self.get_buffer(gateway));
        }
    }

    #[inline]
    pub fn flush(&mut self) {
        self.output.flush();
    }

    /// Tells the gateway that its stream has ended, if it has accepted requests.
    pub fn close(&mut self, gateway: GatewayId) {
        if let Some(StreamState::Open { .. } | StreamState::Requested { has_requests: true, .. }) =
            self.streams.get(gateway.get_index()).map(|stream| stream.state)
        {
            Downstream::Closed.append_to(self.get_buffer(gateway));
            self.flush();
            self.streams[gateway.get_index()].state = StreamState::Closed;
        }
    }

    /// Closes the open streams. An unused requested stream stays.
    fn close_all(&mut self) {
        for gateway in self.gateways.clone() {
            self.close(gateway);
            let Stream { state, unsent_counts, .. } = &mut self.streams[gateway.get_index()];
            *unsent_counts = None;
            if let StreamState::Requested { expected_epoch, .. } = state {
                *expected_epoch = None;
            }
        }
    }

    /// Drops the buffered output, in which a panic may have left a partial item.
    pub fn discard_output(&mut self) {
        self.output.clear();
    }

    /// Closes the open streams, and returns the unused ones that were requested in `term`.
    pub fn into_requests(mut self, term: u64) -> StreamRequests {
        self.close_all();
        let mut requests = StreamRequests::default();
        for &gateway in &self.gateways {
            let Stream { nonce, state, .. } = self.streams[gateway.get_index()];
            if let StreamState::Requested { received, .. } = state {
                requests.insert((gateway, nonce), received, term);
            }
        }
        requests
    }
}
