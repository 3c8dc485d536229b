//! Merges the system events of several ITCH channels into those of one day, for a file.

use lotus_itch::{Body, Message};
use lotus_types::PartitionId;
use std::collections::{BTreeMap, BTreeSet};

/// An event that starts a period follows the first channel, and one that ends it follows the last.
/// Every message of the period is thus between the two.
pub(super) struct SystemEventMerger {
    /// How often the market has closed in each channel whose day has not ended.
    close_counts: BTreeMap<PartitionId, u32>,
    written_close_count: u32,
    /// The codes that have started a period of the file.
    start_codes: BTreeSet<char>,
    /// The latest unwritten message of each code that ends a period.
    pending_ends: BTreeMap<char, Message>,
}

impl SystemEventMerger {
    pub fn new(channels: &BTreeSet<PartitionId>) -> Self {
        Self {
            close_counts: channels.iter().map(|&channel| (channel, 0)).collect(),
            written_close_count: 0,
            start_codes: BTreeSet::new(),
            pending_ends: BTreeMap::new(),
        }
    }

    pub fn has_ended(&self, channel: PartitionId) -> bool {
        !self.close_counts.contains_key(&channel)
    }

    pub fn is_complete(&self) -> bool {
        self.close_counts.is_empty()
    }

    /// Returns the messages to write for the system event `message` of `channel`.
    pub fn merge_event(&mut self, channel: PartitionId, message: Message) -> Vec<Message> {
        let Body::SystemEvent { code } = message.body else { return vec![message] };
        if !matches!(code, 'M' | 'E' | 'C') {
            return Vec::from_iter(self.start_codes.insert(code).then_some(message));
        }
        let pending = self.pending_ends.entry(code).or_insert(message);
        pending.timestamp = pending.timestamp.max(message.timestamp);
        match code {
            'C' => _ = self.close_counts.remove(&channel),
            'M' => _ = self.close_counts.entry(channel).and_modify(|count| *count += 1),
            _ => {}
        }
        self.take_due_ends()
    }

    /// Returns the messages to write if the session of `channel` ends before any of its messages.
    pub fn end_channel(&mut self, channel: PartitionId) -> Vec<Message> {
        self.close_counts.remove(&channel);
        self.take_due_ends()
    }

    fn take_due_ends(&mut self) -> Vec<Message> {
        if self.close_counts.values().any(|&count| count <= self.written_close_count) {
            return Vec::new();
        }
        self.written_close_count += 1;
        self.start_codes.remove(&'Q');
        let codes = if self.is_complete() { "MEC" } else { "M" };
        codes.chars().filter_map(|code| self.pending_ends.remove(&code)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_each_event_once_in_every_interleaving_of_two_channels() {
        let expected = "OSQMQMEC";
        for order in (0..1_u32 << 16).filter(|bits| bits.count_ones() == 8) {
            let mut merger = SystemEventMerger::new(&[0, 1].map(PartitionId).into());
            let (mut codes, mut actual) = ([expected.chars(), expected.chars()], Vec::new());
            for channel in (0..16).map(|index| (order >> index & 1) as u16) {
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
