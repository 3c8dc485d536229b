//! The recent messages of all sessions of a gateway, for answering `ResendRequest`.

/// Overflow overwrites the oldest messages. Their reports can be fetched from the partitions.
const CAPACITY: u64 = 16 << 20;
const BLOCK_LENGTH: u64 = 64 << 10;
/// The position and number of the previous message, and the frame's length.
const HEADER_LENGTH: usize = 8 + 4 + 2;
/// About one report.
const PREFETCH_LENGTH: usize = 256;
/// These bound the time that the start of a resend takes on the scheduler.
const MAX_RESEND_COUNT: usize = 1024;
const MAX_RESEND_BYTES: usize = 512 << 10;

/// The newest message of a list. Each message links to the one before it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StoreLink {
    position: u64,
    /// The number of the message, or 0 if there is none.
    number: u32,
}

pub(super) struct StoredMessage<'a> {
    /// Differs from the frame's `MsgSeqNum` if a rewind has repeated the message.
    pub number: u32,
    pub frame: &'a [u8],
}

/// A ring of bytes. It is allocated a block at a time, so that no page fault stalls the gateway.
#[derive(Default)]
pub(super) struct MessageStore {
    blocks: Vec<Box<[u8]>>,
    /// Counts all bytes ever written, and those skipped to keep a message contiguous.
    end_position: u64,
}

impl MessageStore {
    pub fn insert(&mut self, newest: &mut StoreLink, message: StoredMessage) {
        let StoredMessage { number, frame } = message;
        let length = HEADER_LENGTH + frame.len();
        if self.end_position % BLOCK_LENGTH + length as u64 > BLOCK_LENGTH {
            self.end_position = self.end_position.next_multiple_of(BLOCK_LENGTH);
        }
        let (index, start) = split_position(self.end_position);
        if index == self.blocks.len() {
            self.blocks.push(vec![0; BLOCK_LENGTH as usize].into());
        }
        let record = &mut self.blocks[index][start..start + length];
        record[..8].copy_from_slice(&newest.position.to_le_bytes());
        record[8..12].copy_from_slice(&newest.number.to_le_bytes());
        let frame_length = u16::try_from(frame.len()).expect("responses have under 16 KiB");
        record[12..14].copy_from_slice(&frame_length.to_le_bytes());
        record[HEADER_LENGTH..].copy_from_slice(frame);
        *newest = StoreLink { position: self.end_position, number };
        self.end_position += length as u64;
        // The ring is far larger than the cache.
        let next_bytes = &self.blocks[index][start + length..];
        next_bytes.first_chunk::<PREFETCH_LENGTH>().map(lotus_types::prefetch);
    }

    /// Returns a list's messages from `first_number` on, newest first, and the number of the
    /// newest one among them that is missing. `link` becomes the rest of the list.
    pub fn find_messages(
        &self,
        link: &mut StoreLink,
        first_number: u32,
    ) -> (Vec<StoredMessage<'_>>, Option<u32>) {
        let (mut messages, mut byte_count) = (Vec::new(), 0);
        while link.number >= first_number.max(1) {
            if link.position + CAPACITY < self.end_position
                || messages.len() == MAX_RESEND_COUNT
                || byte_count >= MAX_RESEND_BYTES
            {
                return (messages, Some(link.number));
            }
            let (index, start) = split_position(link.position);
            let record = &self.blocks[index][start..];
            let frame_length = u16::from_le_bytes(get_array(record, 12));
            let frame = &record[HEADER_LENGTH..][..frame_length.into()];
            lotus_types::charge_reductions(1);
            byte_count += frame.len();
            messages.push(StoredMessage { number: link.number, frame });
            link.position = u64::from_le_bytes(get_array(record, 0));
            link.number = u32::from_le_bytes(get_array(record, 8));
        }
        (messages, None)
    }
}

/// Returns the index of a block and an offset in it.
fn split_position(position: u64) -> (usize, usize) {
    ((position % CAPACITY / BLOCK_LENGTH) as usize, (position % BLOCK_LENGTH) as usize)
}

fn get_array<const LENGTH: usize>(record: &[u8], offset: usize) -> [u8; LENGTH] {
    *record[offset..].first_chunk().expect("a record starts with its header")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_the_newest_message_that_another_session_has_overwritten() {
        let (mut store, mut links) = (MessageStore::default(), [StoreLink::default(); 2]);
        for number in 1..=600 {
            for (link, frame) in links.iter_mut().zip([&[number as u8; 9][..], &[0; 60_000]]) {
                store.insert(link, StoredMessage { number, frame });
            }
        }
        let (messages, missing_number) = store.find_messages(&mut { links[0] }, 1);

        assert_eq!((messages.len(), missing_number), (256, Some(344)));
        assert!(messages.iter().all(|message| message.frame == [message.number as u8; 9]));
        assert_eq!(store.find_messages(&mut links[0], 345).1, None);
    }
}
