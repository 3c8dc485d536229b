//! Framing and block access.
//!
//! A frame is five little-endian `uint16`s (frame length, then the standard SBE header: block
//! length, template id, schema id, version), the root block, and any repeating group or text.
//! A block may be longer than the fields that this version knows, and a frame may continue after
//! them; the rest is skipped.
//!
//! The accessors are always inlined so that every offset and length check becomes a constant.

use crate::{MAX_MESSAGE_LENGTH, PROTOCOL_VERSION, ProtocolError, SCHEMA_ID, field::Field};
use std::ops::RangeInclusive;

/// Length of the frame length and the SBE message header.
pub(crate) const HEADER_LENGTH: usize = 10;

/// Writes consecutive fields into a buffer of their total length.
pub(crate) struct Writer<'a>(pub &'a mut [u8]);

impl Writer<'_> {
    /// Writes the header of a frame that has `tail_length` bytes after its root block.
    #[inline(always)]
    pub fn write_header(&mut self, template_id: u16, block_length: usize, tail_length: usize) {
        let frame_length = HEADER_LENGTH + block_length + tail_length;
        assert!(
            frame_length <= MAX_MESSAGE_LENGTH,
            "frame_length {frame_length} of template_id {template_id} exceeds {MAX_MESSAGE_LENGTH}"
        );
        self.write(&(frame_length as u16));
        self.write(&(block_length as u16));
        self.write(&template_id);
        self.write(&SCHEMA_ID);
        self.write(&PROTOCOL_VERSION);
    }

    #[inline(always)]
    pub fn write<F: Field>(&mut self, value: &F) {
        let (bytes, rest) = std::mem::take(&mut self.0).split_at_mut(F::LENGTH);
        value.write(bytes);
        self.0 = rest;
    }
}

/// Reads consecutive fields and blocks of one message.
pub(crate) struct Reader<'a> {
    /// Name of the message, for errors.
    pub message: &'static str,
    /// The unread bytes.
    pub bytes: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn read<F: Field>(&mut self, field: &'static str) -> Result<F, ProtocolError> {
        let message = self.message;
        let (bytes, rest) = self
            .bytes
            .split_at_checked(F::LENGTH)
            .ok_or(ProtocolError::Missing { message, field })?;
        self.bytes = rest;
        F::read(bytes).map_err(|value| ProtocolError::Value { message, field, value })
    }

    /// Splits off the next `length` bytes, of which the caller needs `minimum`. `field` is where
    /// `length` came from.
    #[inline(always)]
    pub fn take_block(
        &mut self,
        field: &'static str,
        length: usize,
        minimum: usize,
    ) -> Result<Reader<'a>, ProtocolError> {
        self.check_length(field, length, minimum..=self.bytes.len())?;
        let (bytes, rest) = self.bytes.split_at(length);
        self.bytes = rest;
        Ok(Reader { message: self.message, bytes })
    }

    #[inline(always)]
    pub fn check_length(
        &self,
        field: &'static str,
        value: usize,
        range: RangeInclusive<usize>,
    ) -> Result<(), ProtocolError> {
        if range.contains(&value) {
            return Ok(());
        }
        let (minimum, maximum) = range.into_inner();
        Err(ProtocolError::Length { message: self.message, field, value, minimum, maximum })
    }
}

/// One complete frame with a valid length and schema id.
pub(crate) struct Frame<'a> {
    pub template_id: u16,
    pub block_length: usize,
    /// Everything after the header.
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the first frame of `bytes`, or `None` if it is incomplete. The frame length and the
    /// schema id are checked as soon as they have arrived.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Option<Self>, ProtocolError> {
        let Some(&prefix) = bytes.first_chunk() else { return Ok(None) };
        let frame_length = u16::from_le_bytes(prefix);
        if !(HEADER_LENGTH..=MAX_MESSAGE_LENGTH).contains(&usize::from(frame_length)) {
            return Err(ProtocolError::FrameLength(frame_length));
        }
        let Some(header) = bytes.first_chunk::<HEADER_LENGTH>() else { return Ok(None) };
        let read_u16 = |offset: usize| u16::from_le_bytes([header[offset], header[offset + 1]]);
        let (block_length, template_id, schema_id) = (read_u16(2), read_u16(4), read_u16(6));
        if schema_id != SCHEMA_ID {
            return Err(ProtocolError::SchemaId(schema_id));
        }
        let body = bytes.get(HEADER_LENGTH..usize::from(frame_length));
        Ok(body.map(|body| Self { template_id, block_length: block_length.into(), body }))
    }
}
