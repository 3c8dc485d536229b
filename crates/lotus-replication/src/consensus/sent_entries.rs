//! The entries that a leader has sent before its own sync, kept in its machine's memory.
//!
//! Among three voters a standby counts them as [irrevocable](super::irrevocable), so a
//! [resumed](super::lineage) leader needs them, and that standby may be down. The next process appends
//! them to its log, as if the last write had completed.
//!
//! The memory has two buffers of consecutive entries. A buffer is reused as soon as its entries are
//! durable, so the same few cache lines serve a fast disk. While the disk lags, the current buffer
//! grows, up to the leader's limit of unsynced entries. If the machine's memory is full, the later
//! entries are not kept, and a restart needs a standby that has them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use bytes::Bytes;
use lotus_journal::{Entry, LogPosition, MachineMemory};

use crate::codec::{decode_entries, encode_entries};
use crate::log::Log;
use crate::message::create_entry;

const WORD_BYTES: usize = size_of::<u64>();
/// A buffer starts with the count of its valid words, and the term and the index before its first
/// entry. Each entry is a length and that many bytes. Another layout needs another file name.
const HEADER_WORD_COUNT: usize = 3;
/// Set in the length of an entry that is encoded with its term and configuration. The bytes of any
/// other are its data, and it has the term and configuration of its predecessor.
const ENCODED_BIT: u64 = 1 << 63;

#[derive(Clone)]
pub(crate) struct SentEntries {
    buffers: [MachineMemory; 2],
    /// The length of a buffer that has not grown, and the step by which it grows.
    step_word_count: usize,
    /// Whether a buffer has failed to grow since the last tick.
    is_memory_full: bool,
    /// The buffer that is being filled, 0 or 1, and its valid words.
    buffer_index: usize,
    word_count: usize,
    /// The last entries of that buffer and of the other.
    last: LogPosition,
    other_last: LogPosition,
}

impl SentEntries {
    pub fn new(buffers: [MachineMemory; 2], step_word_count: usize) -> Self {
        let (is_memory_full, buffer_index, word_count, last, other_last) = Default::default();
        Self {
            buffers,
            step_word_count,
            is_memory_full,
            buffer_index,
            word_count,
            last,
            other_last,
        }
    }

    #[inline]
    fn get_buffer(&self, index: usize) -> &[AtomicU64] {
        self.buffers[index].get_words()
    }

    /// Keeps the entries of `log` after `durable_index` and up to `last`, as far as they fit.
    #[inline]
    pub fn store_entries(&mut self, log: &Log, durable_index: u64, last: LogPosition) {
        if last > self.last && last.index > durable_index {
            self.copy_entries(log, durable_index, last);
        }
    }

    fn copy_entries(&mut self, log: &Log, durable_index: u64, last: LogPosition) {
        let is_missing = |index| self.get_buffer(index).len() <= HEADER_WORD_COUNT;
        if is_missing(0) || is_missing(1) || !log.contains_position(last) {
            return;
        }
        // A leader's log was durable when it was elected.
        let is_durable = |end: LogPosition| end.term < last.term || end.index <= durable_index;
        if is_durable(self.last) {
            self.start_buffer(log.get_position(durable_index.max(log.get_base().index)));
        } else if is_durable(self.other_last) {
            (self.buffer_index, self.other_last) = (1 - self.buffer_index, self.last);
            self.start_buffer(self.last);
        }
        for entry in log.iterate_range(self.last.index + 1..last.index + 1) {
            if !self.push_entry(entry) {
                break;
            }
        }
    }

    fn start_buffer(&mut self, previous: LogPosition) {
        let header = [0, previous.term, previous.index];
        let words = self.get_buffer(self.buffer_index).iter();
        words.zip(header).for_each(|(word, value)| word.store(value, Release));
        (self.word_count, self.last) = (HEADER_WORD_COUNT, previous);
    }

    /// Returns false if `entry` does not fit.
    fn push_entry(&mut self, entry: &Entry) -> bool {
        let mut encoded = Vec::new();
        let (bytes, flag) = if entry.data.is_empty() || entry.term != self.last.term {
            encode_entries(std::slice::from_ref(entry), &mut encoded);
            (&encoded[..], ENCODED_BIT)
        } else {
            (&entry.data[..], 0)
        };
        let (chunks, rest) = bytes.as_chunks::<WORD_BYTES>();
        let end = self.word_count + chunks.len() + 2;
        if end > self.get_buffer(self.buffer_index).len() {
            self.grow_buffer(end);
        }
        let buffer = self.get_buffer(self.buffer_index);
        let Some([length, words @ .., last_word]) = buffer.get(self.word_count..end) else {
            return false;
        };
        length.store(bytes.len() as u64 | flag, Relaxed);
        for (word, chunk) in words.iter().zip(chunks) {
            word.store(u64::from_le_bytes(*chunk), Relaxed);
        }
        last_word.store(rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), Relaxed);
        buffer[0].store(end as u64, Release);
        (self.word_count, self.last) = (end, entry.get_position());
        true
    }

    #[cold]
    fn grow_buffer(&mut self, word_count: usize) {
        let word_count = word_count.next_multiple_of(self.step_word_count);
        self.is_memory_full =
            self.is_memory_full || self.buffers[self.buffer_index].resize(word_count).is_err();
    }

    /// Frees the added words of each buffer that no longer needs them.
    pub fn shrink_buffers(&mut self, is_log_durable: bool) {
        self.is_memory_full = false;
        for buffer in self.buffers.iter_mut() {
            let [count, ..] = buffer.get_words() else { continue };
            let has_grown = buffer.get_words().len() > self.step_word_count;
            if has_grown && is_log_durable {
                count.store(0, Release);
            }
            if has_grown && count.load(Relaxed) as usize <= self.step_word_count {
                // The next tick tries again.
                let _ = buffer.resize(self.step_word_count);
            }
        }
    }

    /// Forgets the entries of an earlier lineage.
    pub fn clear_entries(&self) {
        let counts = [0, 1].into_iter().filter_map(|index| self.get_buffer(index).first());
        counts.for_each(|count| count.store(0, Release));
    }

    /// Appends to `log` the kept entries that continue it. It replaces none.
    pub fn restore_entries(&self, log: &mut Log) {
        let mut entries = Vec::from_iter((0..2).flat_map(|index| self.read_buffer(index)));
        entries.sort_by_key(|(previous, _)| *previous);
        for (previous, entry) in entries {
            if previous == log.get_last_position() && entry.term <= log.hard_state.term {
                log.append_entry(entry);
            }
        }
    }

    /// Returns each entry with the position of its predecessor.
    fn read_buffer(&self, index: usize) -> Vec<(LogPosition, Entry)> {
        let buffer = self.get_buffer(index);
        let word_count = buffer.first().map_or(0, |count| count.load(Relaxed) as usize);
        let words = Vec::from_iter(buffer.iter().take(word_count).map(|word| word.load(Relaxed)));
        let &[_, term, index, ref rest @ ..] = &words[..] else { return Vec::new() };
        let (mut previous, mut rest, mut entries) = (LogPosition { term, index }, rest, Vec::new());
        while let Some(entry) = take_entry(&mut rest, previous) {
            entries.push((std::mem::replace(&mut previous, entry.get_position()), entry));
        }
        entries
    }
}

/// Removes the entry after `previous` from the start of `words`.
fn take_entry(words: &mut &[u64], previous: LogPosition) -> Option<Entry> {
    let header = *words.split_off_first()?;
    let length = (header & !ENCODED_BIT) as usize;
    let data = words.split_off(..=length / WORD_BYTES)?;
    let bytes = Bytes::from_iter(data.iter().flat_map(|word| word.to_le_bytes()).take(length));
    match header & ENCODED_BIT {
        0 => Some(create_entry(previous.index + 1, previous.term, bytes)),
        _ => decode_entries(&bytes, previous, u64::MAX).ok()?.pop(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::create_configuration;
    use lotus_journal::{HardState, StoredGroup};
    use lotus_types::NodeId;

    /// Returns the first `length` entries of a log whose second term starts at index 3, and whose
    /// voters change at index 9.
    fn create_log(length: u64) -> Log {
        let hard_state = HardState { term: 2, vote: 0, commit: 0 };
        let mut log = Log::new(StoredGroup { hard_state, ..StoredGroup::default() });
        for index in 1..=length {
            let data = Bytes::from_iter((0..index as u8).filter(|_| ![1, 3, 9].contains(&index)));
            let mut entry = create_entry(index, 1 + u64::from(index >= 3), data);
            if [1, 9].contains(&index) {
                entry.configuration = create_configuration(&[NodeId(index as u16)]);
            }
            log.append_entry(entry);
        }
        log
    }

    fn list_entries(log: &Log) -> Vec<Entry> {
        log.iterate_entries(1, u64::MAX - 1, u64::MAX).collect()
    }

    /// Returns buffers of 8 words that can grow to `capacity`.
    fn create_sent_entries(capacity: usize) -> SentEntries {
        SentEntries::new([(); 2].map(|()| MachineMemory::allocate_with_capacity(8, capacity)), 8)
    }

    #[test]
    fn restores_every_sent_entry_for_any_lag_of_the_disk() {
        for lag in 1..40 {
            let mut sent_entries = create_sent_entries(256);
            for last_index in 3..40 {
                let log = create_log(last_index);
                let durable_index = last_index.saturating_sub(lag).max(2);
                sent_entries.store_entries(&log, durable_index, log.get_last_position());
                sent_entries.shrink_buffers(false);

                for stored_index in durable_index..=last_index {
                    let mut restored = create_log(stored_index);
                    SentEntries::new(sent_entries.buffers.clone(), 8)
                        .restore_entries(&mut restored);
                    assert_eq!(list_entries(&restored), list_entries(&log), "lag {lag}");
                }
            }
        }
    }

    #[test]
    fn frees_the_added_words_once_the_log_is_durable() {
        let (log, mut sent_entries) = (create_log(40), create_sent_entries(256));
        sent_entries.store_entries(&log, 2, log.get_last_position());
        assert!(sent_entries.get_buffer(0).len() > 8);

        sent_entries.shrink_buffers(true);

        assert_eq!([0, 1].map(|index| sent_entries.get_buffer(index).len()), [8, 8]);
    }

    #[test]
    fn restores_a_prefix_of_the_entries_that_exceed_its_memory() {
        let (log, mut restored) = (create_log(40), create_log(2));
        let mut sent_entries = create_sent_entries(32);
        (3..=40).for_each(|index| sent_entries.store_entries(&log, 2, log.get_position(index)));

        sent_entries.restore_entries(&mut restored);

        assert!((10..40).contains(&restored.get_last_index()));
        assert!(list_entries(&log).starts_with(&list_entries(&restored)));
    }

    #[test]
    fn restores_nothing_to_a_log_that_has_another_entry_or_ends_earlier() {
        let (log, mut sent_entries) = (create_log(8), create_sent_entries(32));
        sent_entries.store_entries(&log, 4, log.get_last_position());
        let mut replaced_log = create_log(3);
        replaced_log.append_entry(create_entry(4, 3, Bytes::new()));

        for mut log in [create_log(3), replaced_log] {
            let expected = log.get_last_position();
            sent_entries.restore_entries(&mut log);
            assert_eq!(log.get_last_position(), expected);
        }
    }
}
