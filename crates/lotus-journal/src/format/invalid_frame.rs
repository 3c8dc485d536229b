//! Distinguishes a corrupt frame from an interrupted write, where no later write does.

use bytes::Buf;

use super::{FRAME_ALIGNMENT, FRAME_HEADER_SIZE, FrameCodec};

/// The smallest unit in which a power loss usually leaves old data.
const SECTOR_SIZE: usize = 512;
/// Old data that is shorter than this may differ from the new in one bit by chance.
const MIN_DISTINCT_LENGTH: usize = 16;
/// The reflected polynomial of CRC-32C.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// Why a frame has a wrong checksum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InvalidFrame {
    /// An interrupted write explains it.
    Torn,
    /// It was written whole, and one bit has changed since.
    InvertedBit,
}

impl FrameCodec {
    /// Examines the frame with `position` that follows `end_offset` in the file `bytes`, if a write
    /// of it has left a header. The caller has found no valid one.
    pub(crate) fn find_invalid_frame(
        &self,
        bytes: &[u8],
        end_offset: u64,
        position: u64,
    ) -> Option<InvalidFrame> {
        // The file does not state the block size with which it was written.
        (FRAME_ALIGNMENT.ilog2()..=16).find_map(|shift| {
            let offset = (end_offset as usize).next_multiple_of(1 << shift);
            self.examine_frame(bytes.get(offset..)?, offset, position)
        })
    }

    fn examine_frame(&self, bytes: &[u8], offset: usize, position: u64) -> Option<InvalidFrame> {
        let mut fields = bytes.get(..FRAME_HEADER_SIZE)?;
        let (checksum, length) = (fields.get_u32_le(), fields.get_u32_le());
        let generation_distance = (fields.get_u64_le() ^ self.generation).count_ones();
        if generation_distance + (fields.get_u64_le() ^ position).count_ones() > 1 {
            return None;
        }
        // The difference from the checksum of a frame of this generation with `length`.
        let compute_syndrome = |length: u32| {
            let mut frame = bytes.get(..FRAME_HEADER_SIZE + length as usize)?.to_vec();
            frame[4..8].copy_from_slice(&length.to_le_bytes());
            frame[8..16].copy_from_slice(&self.generation.to_le_bytes());
            Some(self.compute_frame_checksum(&frame, offset as u64) ^ checksum)
        };
        let syndrome = compute_syndrome(length);
        if generation_distance == 1 {
            return (syndrome == Some(0)).then_some(InvalidFrame::InvertedBit);
        }
        let has_inverted_bit = (0..32).any(|bit| compute_syndrome(length ^ (1 << bit)) == Some(0))
            || syndrome.is_some_and(|syndrome| {
                let frame = &bytes[..FRAME_HEADER_SIZE + length as usize];
                find_changed_byte(syndrome, frame.len())
                    .is_some_and(|index| !may_be_unwritten(frame, offset, index))
            });
        Some(if has_inverted_bit { InvalidFrame::InvertedBit } else { InvalidFrame::Torn })
    }
}

/// Returns the index of the byte in which one inverted bit changes the checksum by `syndrome`.
/// A CRC is linear, so that change depends only on the bit's distance from the end.
fn find_changed_byte(syndrome: u32, frame_length: usize) -> Option<usize> {
    if syndrome.is_power_of_two() {
        return Some(0);
    }
    let mut change = 1;
    let bit_index = (4 * 8..frame_length * 8).rfind(|_| {
        change = (change >> 1) ^ ((change & 1) * POLYNOMIAL);
        change == syndrome
    });
    bit_index.map(|bit_index| bit_index / 8)
}

/// Returns whether the sector with the byte at `index` of `frame`, which starts at the file offset
/// `offset`, may still have its old contents. The first sector has the frame's header, so it is new.
fn may_be_unwritten(frame: &[u8], offset: usize, index: usize) -> bool {
    let start = index.saturating_sub((offset + index) % SECTOR_SIZE);
    let sector = &frame[start..frame.len().min(start + SECTOR_SIZE)];
    start > 0 && (sector.len() < MIN_DISTINCT_LENGTH || sector.iter().all(|byte| *byte == 0))
}
