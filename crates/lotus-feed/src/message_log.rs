//! Consecutive messages of one stream, each encoded once for all of its readers.

use lotus_protocol::ServerMessage;
use lotus_types::DropCopy;
use std::collections::VecDeque;
use std::ops::Range;

const MAX_CHUNK_LENGTH: usize = 128;

pub(crate) fn encode_drop_copy(
    DropCopy { number, session, report, names }: DropCopy,
    output: &mut Vec<u8>,
) {
    let names = names.map(|names| *names).unwrap_or_default();
    ServerMessage::DropCopy { number, session, names }.encode(output);
    ServerMessage::Report(report).encode(output);
}

#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    /// The offset after each message.
    end_offsets: Vec<u32>,
}

/// Keeps at least the last `capacity` messages. Overflow drops the oldest chunk.
pub(crate) struct MessageLog {
    /// All but the last hold `chunk_length` messages, which is a power of two.
    chunks: VecDeque<Chunk>,
    chunk_length: usize,
    max_chunk_count: usize,
    positions: Range<u64>,
}

impl MessageLog {
    pub fn new(first_position: u64, capacity: usize) -> Self {
        let chunk_length = (capacity / 4).clamp(1, MAX_CHUNK_LENGTH).next_power_of_two();
        Self {
            chunks: VecDeque::new(),
            chunk_length,
            max_chunk_count: capacity.div_ceil(chunk_length) + 1,
            positions: first_position..first_position,
        }
    }

    /// Encodes all `messages`, the first of which is at `first_position`.
    pub fn from_messages<T>(
        first_position: u64,
        messages: impl IntoIterator<Item = T>,
        encode: impl Fn(T, &mut Vec<u8>),
    ) -> Self {
        let mut log = Self::new(first_position, usize::MAX);
        for message in messages {
            log.append_message(|output| encode(message, output));
        }
        log.chunks.iter_mut().for_each(|chunk| chunk.bytes.shrink_to_fit());
        log
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.positions.clone()
    }

    pub fn count_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.bytes.capacity() + 4 * chunk.end_offsets.len()).sum()
    }

    #[inline]
    pub fn append_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let chunk = match self.chunks.back_mut() {
            Some(chunk) if chunk.end_offsets.len() < self.chunk_length => chunk,
            _ => self.add_chunk(),
        };
        encode(&mut chunk.bytes);
        chunk.end_offsets.push(chunk.bytes.len() as u32);
        self.positions.end += 1;
    }

    /// Drops the full chunks that end at or before `position`.
    pub fn discard_messages(&mut self, position: u64) {
        let length = self.chunk_length as u64;
        while self.positions.start + length <= position.min(self.positions.end) {
            self.chunks.pop_front();
            self.positions.start += length;
        }
    }

    fn add_chunk(&mut self) -> &mut Chunk {
        let is_full = self.chunks.len() == self.max_chunk_count;
        let mut chunk = self.chunks.pop_front_if(|_| is_full).unwrap_or_default();
        self.positions.start += chunk.end_offsets.len() as u64;
        chunk.bytes.clear();
        chunk.end_offsets.clear();
        self.chunks.push_back_mut(chunk)
    }

    pub fn get_message(&self, position: u64) -> Option<&[u8]> {
        Some(self.get_messages(position, 1)?.0)
    }

    /// Returns the bytes and the number of up to `max_count` messages from `position`, and at least one.
    #[inline]
    pub fn get_messages(&self, position: u64, max_count: u64) -> Option<(&[u8], u64)> {
        let offset = usize::try_from(position.checked_sub(self.positions.start)?).ok()?;
        let Chunk { bytes, end_offsets } =
            self.chunks.get(offset >> self.chunk_length.trailing_zeros())?;
        let (earlier, later) = end_offsets.split_at_checked(offset & (self.chunk_length - 1))?;
        let count = max_count.min(later.len() as u64);
        let end_offset = *later[..count as usize].last()?;
        Some((&bytes[earlier.last().copied().unwrap_or(0) as usize..end_offset as usize], count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_messages_in_reused_chunks() {
        let mut log = MessageLog::new(10, 8);
        for position in 10..31_u8 {
            log.append_message(|output| output.extend(vec![position; position.into()]));
        }

        assert_eq!(log.get_positions(), 22..31);
        for position in 0..40_u8 {
            let expected = (22..31).contains(&position).then(|| vec![position; position.into()]);
            assert_eq!(log.get_message(position.into()), expected.as_deref(), "{position}");
        }
    }
}
