//! Distinguishes a corrupt write from an interrupted one, where no later write does.
//!
//! Invariant: from format 3 on, no frame of a segment crosses a sector boundary, and a write fills its
//! last sector with padding. A disk replaces a sector atomically, so whichever sectors an interrupted
//! write has reached, each holds valid frames of some generation followed by padding. From format 4
//! on, padding is [`PADDING_BYTE`], so a sector that reads as zeros is damage.

use bytes::Buf;

use super::{FRAME_ALIGNMENT, FRAME_HEADER_SIZE, FrameCodec, FrameHeader};

/// The smallest unit that a disk writes atomically.
pub(crate) const SECTOR_SIZE: usize = 512;
pub(super) const SECTOR_PAYLOAD_SIZE: usize = SECTOR_SIZE - FRAME_HEADER_SIZE;
/// The first format with the invariant.
const MIN_FORMAT_VERSION: u16 = 3;
/// Fills the unused bytes of a segment. A discarded or erased sector reads as `0x00` or `0xff`.
pub const PADDING_BYTE: u8 = 0xc3;

/// Returns the longest payload whose frames start at `offset` and fit in `length` bytes.
pub(crate) fn compute_payload_capacity(offset: u64, length: usize) -> usize {
    let used_length = offset as usize % SECTOR_SIZE;
    (used_length + length) / SECTOR_SIZE * SECTOR_PAYLOAD_SIZE - used_length
}

/// Returns the length of the frames that hold `payload_length` bytes from `offset` on.
pub(crate) fn compute_framed_length(offset: u64, payload_length: usize) -> usize {
    let used_length = offset as usize % SECTOR_SIZE;
    payload_length
        + (used_length + payload_length).div_ceil(SECTOR_PAYLOAD_SIZE) * FRAME_HEADER_SIZE
}

impl FrameCodec {
    /// Fills `output`, which is written at `offset`, with one frame of `payload` in each sector, and
    /// then with padding. `header` is that of the first frame.
    pub(crate) fn encode_sectors(
        &self,
        mut output: &mut [u8],
        mut offset: u64,
        mut header: FrameHeader,
        mut payload: &[u8],
    ) {
        while !payload.is_empty() {
            let length = payload.len().min(SECTOR_PAYLOAD_SIZE - offset as usize % SECTOR_SIZE);
            let frame;
            (frame, output) = output.split_at_mut(FRAME_HEADER_SIZE + length);
            payload.copy_to_slice(&mut frame[FRAME_HEADER_SIZE..]);
            self.seal_frame(frame, offset, header);
            offset += frame.len() as u64;
            header.position += length as u64;
        }
        output.fill(PADDING_BYTE);
    }

    /// Returns an offset in the segment `bytes` at which a frame can follow `end_offset`, and whose
    /// contents no interrupted write explains.
    pub(crate) fn find_corrupt_frame(&self, bytes: &[u8], end_offset: u64) -> Option<usize> {
        if bytes.get(8..10)?.get_u16_le() < MIN_FORMAT_VERSION {
            return None;
        }
        // The file does not state the block size with which it was written.
        (FRAME_ALIGNMENT.ilog2()..=16)
            .map(|shift| (end_offset as usize).max(SECTOR_SIZE).next_multiple_of(1 << shift))
            .find(|&offset| self.is_corrupt_at(bytes, offset))
    }

    /// Returns whether a sector of the segment `bytes` would count as corrupt if a write missed it.
    pub(crate) fn has_corrupt_sector(&self, bytes: &[u8]) -> bool {
        (SECTOR_SIZE..bytes.len())
            .step_by(SECTOR_SIZE)
            .any(|offset| self.is_corrupt_at(bytes, offset))
    }

    /// Returns whether the sector holds neither a frame of any generation at `offset`, nor only padding
    /// from there on.
    pub(super) fn is_corrupt_at(&self, bytes: &[u8], offset: usize) -> bool {
        let has_zero_padding = bytes.get(8..10) == Some(&MIN_FORMAT_VERSION.to_le_bytes());
        let padding =
            if has_zero_padding { &[0; SECTOR_SIZE] } else { &[PADDING_BYTE; SECTOR_SIZE] };
        bytes.get(offset..(offset + 1).next_multiple_of(SECTOR_SIZE)).is_some_and(|rest| {
            let codec = Self { generation: (&rest[8..]).get_u64_le(), ..*self };
            rest != &padding[..rest.len()] && codec.decode_frame(rest, offset as u64).is_none()
        })
    }
}
