//! Sends the sessions' items to the partition leaders.
//!
//! The item of a quiet gateway goes straight to the link. Those that closely follow it are gathered
//! into one frame per partition, which the forwarder process sends at the end of the turn.

use super::Gateway;
use super::route::Stream;
use lotus_frames::{FrameBuffers, FrameHeader, StreamId, Upstream, send_frame};
use lotus_ledger::encoding::Item;
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_types::PartitionId;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// Items are gathered for this long after one that was not.
const GATHER_DURATION: Duration = Duration::from_micros(10);

impl Gateway {
    pub(crate) fn send_upstream(&self, partition: PartitionId, stream: Stream, item: &Upstream) {
        self.send_item(partition, stream, |output| item.append_to(output));
    }

    /// Sends what `append_item` encodes, behind every earlier item of `stream`.
    #[inline]
    pub(crate) fn send_item(
        &self,
        partition: PartitionId,
        Stream { leader, nonce }: Stream,
        append_item: impl FnOnce(&mut Vec<u8>),
    ) {
        let (id, now) = (StreamId { partition, shard: self.shard, nonce }, self.system.get_time());
        if now >= self.gather_end.get() {
            self.gather_end.set(now + GATHER_DURATION);
            return send_frame(&self.peers, leader, FrameHeader::Upstream(id), append_item);
        }
        // If the forwarder is down, its supervisor is about to end every session.
        let _ = self.forwarder.call(|Forwarder { frames, frame_indexes, .. }, context| {
            if self.gather_end.replace(Time::MAX) != Time::MAX {
                context.wake();
            }
            append_item(frames.get_buffer(
                leader,
                id,
                &mut frame_indexes[usize::from(partition.0)],
            ));
        });
    }
}

pub(super) struct Forwarder {
    gateway: Rc<Gateway>,
    /// If a frame's stream has ended since, the leader ignores it.
    frames: FrameBuffers,
    /// Indexed by partition.
    frame_indexes: Box<[usize]>,
}

impl Forwarder {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        gateway.gather_end.set(Time::ZERO);
        let frames = FrameBuffers::new(gateway.peers.clone(), FrameHeader::Upstream);
        Self { frames, frame_indexes: vec![0; gateway.routes.len()].into(), gateway }
    }
}

impl Process for Forwarder {
    type Message = Infallible;

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        self.frames.flush();
        self.gateway.gather_end.set(Time::ZERO);
        Ok(())
    }
}
