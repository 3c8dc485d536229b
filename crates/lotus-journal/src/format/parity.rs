//! Restores one sector of a write to the log that reads as its earlier contents.
//!
//! Such a sector looks like one that an interrupted write has missed, although the write may have been
//! acknowledged. So a *parity frame* follows the write's sectors, with the XOR of their payloads.
//! Completing a write that was only interrupted is as safe as a power loss just after it.
//!
//! A parity frame has the segment number 0, so a reader that does not know it takes it for a stale frame.
//! Its position is that of the write, its synced position is the real segment number, and its replay
//! position is the length of the write's payload.

use super::sectors::SECTOR_PAYLOAD_SIZE;
use super::{FRAME_HEADER_SIZE, Frame, FrameCodec, FrameHeader, SECTOR_SIZE};

fn add_parity(parity: &mut [u8], payload: &[u8]) {
    parity.iter_mut().zip(payload).for_each(|(parity_byte, byte)| *parity_byte ^= byte);
}

impl FrameCodec {
    fn to_parity_codec(self) -> Self {
        Self { generation: 0, ..self }
    }

    /// Adds the parity frame to `output`, which [has the frames](Self::encode_sectors) of `payload` from
    /// the start of a sector at `offset`, and then at least one sector of padding.
    pub(crate) fn encode_parity(
        &self,
        output: &mut [u8],
        offset: u64,
        position: u64,
        payload: &[u8],
    ) {
        let start = payload.len().div_ceil(SECTOR_PAYLOAD_SIZE) * SECTOR_SIZE;
        let (first, rest) = payload.split_at(payload.len().min(SECTOR_PAYLOAD_SIZE));
        let frame = &mut output[start..][..FRAME_HEADER_SIZE + first.len()];
        let parity = &mut frame[FRAME_HEADER_SIZE..];
        parity.copy_from_slice(first);
        rest.chunks(SECTOR_PAYLOAD_SIZE).for_each(|chunk| add_parity(parity, chunk));
        let (synced_position, replay_position) = (self.generation, payload.len() as u64);
        let header = FrameHeader { position, synced_position, replay_position };
        self.to_parity_codec().seal_frame(frame, offset + start as u64, header);
    }

    /// Restores the frame of each write in the segment `bytes` that lacks exactly one, unless its sector is
    /// corrupt. Returns their offsets.
    pub(crate) fn restore_sectors(&self, bytes: &mut [u8]) -> Vec<usize> {
        let parity_offsets = (SECTOR_SIZE..bytes.len()).step_by(SECTOR_SIZE);
        let restore_sector = |parity_offset| {
            let (offset, frame) = self.compute_missing_frame(bytes, parity_offset)?;
            bytes[offset..][..SECTOR_SIZE].fill(super::PADDING_BYTE);
            bytes[offset..][..frame.len()].copy_from_slice(&frame);
            Some(offset)
        };
        parity_offsets.filter_map(restore_sector).collect()
    }

    /// Returns the offset and the bytes of the frame that a parity frame at `parity_offset` restores.
    fn compute_missing_frame(
        &self,
        bytes: &[u8],
        parity_offset: usize,
    ) -> Option<(usize, Vec<u8>)> {
        let parity =
            self.to_parity_codec().decode_frame(&bytes[parity_offset..], parity_offset as u64);
        let Frame { header, payload, .. } =
            parity.filter(|frame| frame.header.synced_position == self.generation)?;
        let payload_length = usize::try_from(header.replay_position).ok()?;
        let length = payload_length.div_ceil(SECTOR_PAYLOAD_SIZE).checked_mul(SECTOR_SIZE)?;
        let start = parity_offset.checked_sub(length)?;
        let offsets = (start..parity_offset).step_by(SECTOR_SIZE);
        let is_missing = |offset: &usize| self.peek_frame_length(&bytes[*offset..]).is_none();
        let offset =
            offsets.clone().find(is_missing).filter(|&it| !self.is_corrupt_at(bytes, it))?;

        let preceding_length = (offset - start) / SECTOR_SIZE * SECTOR_PAYLOAD_SIZE;
        let position = header.position.checked_add(preceding_length as u64)?;
        let mut header = FrameHeader { position, synced_position: 0, replay_position: 0 };
        let payload =
            payload.get(..(payload_length - preceding_length).min(SECTOR_PAYLOAD_SIZE))?;
        let mut frame = [&[0; FRAME_HEADER_SIZE], payload].concat();
        for other_offset in offsets.filter(|&other_offset| other_offset != offset) {
            let other = self.decode_frame(&bytes[other_offset..], other_offset as u64)?;
            add_parity(&mut frame[FRAME_HEADER_SIZE..], other.payload);
            header = FrameHeader { position, ..other.header };
        }
        self.seal_frame(&mut frame, offset as u64, header);
        Some((offset, frame))
    }
}
