//! What the source and a mirror send to each other.

use super::view::ViewUpdate;
use crate::wire::GroupIds;
use crate::{GroupId, LinkId, NodeId, Service};
use lotus_runtime::{Batch, Inbox};
use std::ops::Range;

/// What an item adds to a channel's backlog, apart from its payload.
const ITEM_LENGTH: usize = 32;
/// A larger buffer is not reused, so that a burst does not keep its memory.
const MAX_SPARE_CAPACITY: usize = 1 << 20;

/// From a mirror to the source.
pub(crate) enum Request {
    Send { node: NodeId, link: LinkId, service: Service, payload: Range<usize> },
    ResetLink(NodeId, LinkId),
    SetLeadership(GroupId, Option<u64>),
    SetPublishedGroups(Box<GroupIds>),
    DeclareGateway,
    AnnounceRecoveries,
    SetMinWallOffset(Box<i128>),
}

/// From the source to a mirror.
pub(super) enum Delivery {
    Frame { from: NodeId, service: Service, payload: Range<usize> },
    View(Box<ViewUpdate>),
}

/// Items, and the payloads to which they refer.
pub(super) struct FrameBatch<T> {
    pub items: Vec<T>,
    pub bytes: Vec<u8>,
}

impl<T> FrameBatch<T> {
    /// Returns the range of what `write_payload` appends.
    #[inline]
    pub fn append_payload(&mut self, write_payload: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
        let start = self.bytes.len();
        write_payload(&mut self.bytes);
        start..self.bytes.len()
    }
}

impl<T> Default for FrameBatch<T> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: Vec::new() }
    }
}

impl<T: Send + 'static> Batch for FrameBatch<T> {
    fn get_length(&self) -> usize {
        self.bytes.len() + self.items.len() * ITEM_LENGTH
    }

    fn clear(&mut self) {
        self.items.clear();
        self.bytes.clear();
        self.bytes.shrink_to(MAX_SPARE_CAPACITY);
    }
}

/// Reads a channel item by item. It outlives its process, so a restart loses no item.
pub(super) struct BatchReader<T> {
    inbox: Inbox<FrameBatch<T>>,
    batch: Option<FrameBatch<T>>,
    next_index: usize,
}

impl<T: Send + 'static> BatchReader<T> {
    pub fn new(inbox: Inbox<FrameBatch<T>>) -> Self {
        Self { inbox, batch: None, next_index: 0 }
    }

    /// Returns the next item and the payloads of its batch.
    #[inline]
    pub fn take_item(&mut self) -> Option<(&T, &[u8])> {
        while self.batch.as_ref().is_none_or(|batch| self.next_index == batch.items.len()) {
            self.batch.take().into_iter().for_each(|batch| self.inbox.recycle_batch(batch));
            (self.batch, self.next_index) = (Some(self.inbox.take_batch()?), 0);
        }
        self.next_index += 1;
        self.batch.as_ref().map(|batch| (&batch.items[self.next_index - 1], &batch.bytes[..]))
    }
}
