//! Merges the system events of several ITCH channels into those of one day, for a file.

use lotus_itch::{Body, Message};
use lotus_types::PartitionId;
use std::collections::{BTreeMap, BTreeSet};

/// An event that starts a period follows the first channel, and one that ends it follows the last.
/// Every message of the period is thus between the two. The file has one period of market hours,
/// because the channels can open and close a different number of times.
pub(super) struct SystemEventMerger {
    /// The channels whose day has not ended.
    open_channels: BTreeSet<PartitionId>,
    /// The codes that have started a period of the file.
    start_codes: BTreeSet<char>,
    /// The latest unwritten message of each code that ends a period.
    pending_ends: BTreeMap<char, Message>,
}

impl SystemEventMerger {
    pub fn new(channels: &BTreeSet<PartitionId>) -> Self {
        Self {
            open_channels: channels.clone(),
            start_codes: BTreeSet::new(),
            pending_ends: BTreeMap::new(),
        }
    }

    pub fn has_ended(&self, channel: PartitionId) -> bool {
        !self.open_channels.contains(&channel)
    }

    pub fn is_complete(&self) -> bool {
        self.open_channels.is_empty()
    }

    /// Returns the messages to write for the system event `message` of `channel`.
    pub fn merge_event(&mut self, channel: PartitionId, message: Message) -> Vec<Message> {
        let Body::SystemEvent { code } = message.body else { return vec![message] };
        if !matches!(code, 'M' | 'E' | 'C') {
            return Vec::from_iter(self.start_codes.insert(code).then_some(message));
        }
        let pending = self.pending_ends.entry(code).or_insert(message);
        pending.timestamp = pending.timestamp.max(message.timestamp);
        if code == 'C' { self.end_channel(channel) } else { Vec::new() }
    }

    /// Returns the messages to write when the session of `channel` ends.
    pub fn end_channel(&mut self, channel: PartitionId) -> Vec<Message> {
        self.open_channels.remove(&channel);
        let codes = if self.is_complete() { "MEC" } else { "" };
        codes.chars().filter_map(|code| self.pending_ends.remove(&code)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_each_event_once_in_every_interleaving_of_two_channels() {
        let expected = "OSQMEC";
        for order in (0..1_u32 << 14).filter(|bits| bits.count_ones() == 8) {
            let mut merger = SystemEventMerger::new(&[0, 1].map(PartitionId).into());
            let (mut codes, mut actual) = ([expected.chars(), "OSQMQMEC".chars()], Vec::new());
            for channel in (0..14).map(|index| (order >> index & 1) as u16) {
                assert!(!merger.is_complete());
                let body = Body::SystemEvent { code: codes[usize::from(channel)].next().unwrap() };
                let message = Message { locate: 0, tracking_number: 0, timestamp: 0, body };
                actual.extend(merger.merge_event(PartitionId(channel), message));
            }

            let bodies = expected.chars().map(|code| Body::SystemEvent { code });
            assert!(actual.iter().map(|message| message.body).eq(bodies), "{order:b}: {actual:?}");
            assert!(merger.is_complete());
        }
    }
}
