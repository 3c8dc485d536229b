//! The link from a node to itself: a queue of frames and the process that delivers them.

use super::link::OUTPUT_LIMIT;
use super::wire::{self, Frame, FrameKind, MAX_FRAME_LENGTH};
use crate::{LinkDown, LinkId, Peers};
use lotus_runtime::{Context, ExitReason, Outcome, Process};
use std::cell::{Cell, RefCell};
use std::convert::Infallible;

#[derive(Default)]
pub(crate) struct Loopback {
    link: Cell<Option<LinkId>>,
    frames: RefCell<Vec<u8>>,
}

impl Loopback {
    pub fn get_link(&self) -> Option<LinkId> {
        self.link.get()
    }

    pub fn end_link(&self) {
        self.link.set(None);
    }

    pub fn get_length(&self) -> usize {
        self.frames.borrow().len()
    }
}

impl Peers {
    pub(super) fn write_loopback(&self, write: impl FnOnce(&mut Vec<u8>)) -> Result<(), LinkDown> {
        let loopback = &self.state.loopback;
        self.wake_link_process(self.get_local_node());
        if loopback.get_length() > OUTPUT_LIMIT {
            loopback.link.set(None);
        }
        loopback.link.get().ok_or(LinkDown)?;
        write(&mut loopback.frames.borrow_mut());
        Ok(())
    }
}

pub(crate) struct LoopbackProcess {
    peers: Peers,
    /// The frames being delivered. It alternates with the queue, so neither is reallocated.
    batch: Vec<u8>,
    /// The bytes at the end of `batch` that await delivery after a yield.
    remaining_length: usize,
}

impl LoopbackProcess {
    pub fn new(peers: Peers) -> Self {
        Self { peers, batch: Vec::new(), remaining_length: 0 }
    }

    fn start_link(&mut self, context: &Context<Self>) {
        self.remaining_length = 0;
        let loopback = &self.peers.state.loopback;
        loopback.frames.take();
        loopback.link.set(Some(LinkId(self.peers.generate_serial())));
        context.wake();
    }
}

impl Process for LoopbackProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.start_link(context);
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (node, loopback) = (self.peers.get_local_node(), &self.peers.state.loopback);
        self.peers.announce_link(node);
        if self.remaining_length == 0 {
            self.batch.clear();
            std::mem::swap(&mut self.batch, &mut loopback.frames.borrow_mut());
            self.remaining_length = self.batch.len();
        }
        let mut bytes = &self.batch[self.batch.len() - self.remaining_length..];
        while !bytes.is_empty()
            && loopback.get_link().is_some()
            && !context.get_system().should_yield()
        {
            match wire::decode_frame(bytes, MAX_FRAME_LENGTH) {
                Ok(Some(frame @ Frame { kind: FrameKind::Data(service), payload })) => {
                    bytes = &bytes[frame.get_encoded_length()..];
                    self.peers.deliver_frame(node, service, payload);
                }
                // A sender panicked in the middle of this frame.
                _ => loopback.link.set(None),
            }
        }
        self.remaining_length = bytes.len();
        if loopback.get_link().is_none() {
            tracing::warn!("loopback link is reset after an overflow or an incomplete frame");
            self.start_link(context);
        } else if self.remaining_length + loopback.get_length() > 0 {
            context.wake();
        }
        Ok(())
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.peers.state.loopback.link.set(None);
    }
}
