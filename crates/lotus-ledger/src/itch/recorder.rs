//! The ITCH messages that somebody reads.

use super::ItchChannel;
use lotus_itch::Message;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// Messages are created only while one of these exists.
#[derive(Clone, Default)]
pub struct ItchLease(Arc<()>);

/// Keeps the last `capacity` messages whose positions are in `positions`.
pub(crate) struct Recorder {
    pub channel: ItchChannel,
    pub lease: ItchLease,
    /// The first has the position `positions.start`.
    pub messages: VecDeque<Message>,
    pub positions: Range<u64>,
    capacity: usize,
}

impl Recorder {
    pub fn new(channel: ItchChannel, positions: Range<u64>, capacity: usize) -> Self {
        let messages = VecDeque::with_capacity(capacity);
        Self { channel, lease: ItchLease::default(), messages, positions, capacity }
    }

    pub fn is_leased(&self) -> bool {
        Arc::strong_count(&self.lease.0) > 1
    }

    pub fn push_message(&mut self, message: Message) {
        if self.messages.len() == self.capacity {
            self.messages.pop_front();
            self.positions.start += 1;
        }
        self.messages.push_back(message);
    }

    pub fn get_message(&self, position: u64) -> Option<&Message> {
        self.messages.get(usize::try_from(position.checked_sub(self.positions.start)?).ok()?)
    }
}
