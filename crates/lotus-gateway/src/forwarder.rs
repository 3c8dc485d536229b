//! Gathers what the sessions send to a partition's leader during one turn into one frame.

use super::route::Stream;
use lotus_frames::{FrameHeader, MAX_FRAME_BYTES, StreamId, Upstream, send_frame};
use lotus_ledger::encoding::Item;
use lotus_runtime::{Context, Outcome, Process};
use lotus_transport::Peers;
use lotus_types::PartitionId;
use std::convert::Infallible;

#[derive(Default)]
struct Batch {
    /// The stream of `items`, if there are any. If it has ended since, the leader ignores them.
    stream: Option<Stream>,
    items: Vec<u8>,
}

pub(super) struct Forwarder {
    peers: Peers,
    /// Indexed by partition.
    batches: Box<[Batch]>,
    pending_partitions: Vec<PartitionId>,
}

impl Forwarder {
    pub fn new(peers: Peers, partition_count: u16) -> Self {
        let batches = (0..partition_count).map(|_| Batch::default()).collect();
        Self { peers, batches, pending_partitions: Vec::new() }
    }

    #[inline]
    pub fn append_item(
        &mut self,
        partition: PartitionId,
        stream: Stream,
        item: &Upstream,
        context: &Context<Self>,
    ) {
        let index = usize::from(partition.0);
        let batch = &self.batches[index];
        if batch.stream != Some(stream) || batch.items.len() >= MAX_FRAME_BYTES {
            self.send_batch(partition);
            self.batches[index].stream = Some(stream);
            self.pending_partitions.push(partition);
            context.wake();
        }
        item.append_to(&mut self.batches[index].items);
    }

    fn send_batch(&mut self, partition: PartitionId) {
        let Batch { stream, items } = &mut self.batches[usize::from(partition.0)];
        if let Some(Stream { leader, nonce }) = stream.take() {
            let header = FrameHeader::Upstream(StreamId { partition, nonce });
            send_frame(&self.peers, leader, header, |frame| frame.extend_from_slice(items));
            // Also if the link is down: on the next stream these items would enter a second time.
            items.clear();
        }
    }
}

impl Process for Forwarder {
    type Message = Infallible;

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        while let Some(partition) = self.pending_partitions.pop() {
            self.send_batch(partition);
        }
        Ok(())
    }
}
