//! Gathers items into one frame per stream.

use crate::{FrameHeader, MAX_FRAME_BYTES, StreamId, send_frame};
use lotus_transport::Peers;
use lotus_types::NodeId;

struct Frame {
    node: NodeId,
    stream: StreamId,
    items: Vec<u8>,
}

/// The unsent frames of several streams in one direction. A stream has a buffer only while it has
/// items, so that a few cached buffers serve all streams, and a flush visits no idle one.
pub struct FrameBuffers {
    peers: Peers,
    create_header: fn(StreamId) -> FrameHeader,
    /// The first `unsent_count` are unsent, in order of creation. The others are empty.
    frames: Vec<Frame>,
    unsent_count: usize,
}

impl FrameBuffers {
    /// `create_header` selects the direction.
    pub fn new(peers: Peers, create_header: fn(StreamId) -> FrameHeader) -> Self {
        Self { peers, create_header, frames: Vec::new(), unsent_count: 0 }
    }

    /// Returns the buffer for the next item of `stream`. The caller keeps one `frame_index` per
    /// stream, which may start with any value.
    #[inline(always)]
    pub fn get_buffer(
        &mut self,
        node: NodeId,
        stream: StreamId,
        frame_index: &mut usize,
    ) -> &mut Vec<u8> {
        let frame = self.frames[..self.unsent_count].get(*frame_index);
        match frame.filter(|frame| (frame.node, frame.stream) == (node, stream)) {
            Some(frame) if frame.items.len() < MAX_FRAME_BYTES => {}
            Some(_) => self.send_frame(*frame_index),
            None => *frame_index = self.start_frame(node, stream),
        }
        &mut self.frames[*frame_index].items
    }

    #[inline]
    fn start_frame(&mut self, node: NodeId, stream: StreamId) -> usize {
        match self.frames.get_mut(self.unsent_count) {
            Some(frame) => (frame.node, frame.stream) = (node, stream),
            None => self.frames.push(Frame { node, stream, items: Vec::new() }),
        }
        self.unsent_count += 1;
        self.unsent_count - 1
    }

    fn send_frame(&mut self, index: usize) {
        let Frame { node, stream, items } = &mut self.frames[index];
        let header = (self.create_header)(*stream);
        send_frame(&self.peers, *node, header, |frame| frame.extend_from_slice(items));
        // Also if the link is down: on the next stream a request would enter a second time.
        items.clear();
    }

    /// Sends every unsent frame.
    #[inline]
    pub fn flush(&mut self) {
        (0..self.unsent_count).for_each(|index| self.send_frame(index));
        self.unsent_count = 0;
    }

    /// Drops every unsent frame.
    pub fn clear(&mut self) {
        (self.frames, self.unsent_count) = (Vec::new(), 0);
    }
}
