//! The compact encoding shared by log entries, snapshots and frames between nodes.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;

/// Appends the encoding of `value` to `output`.
pub(crate) fn append_encoded<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("encoding plain data into a vector cannot fail");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most integers encode to one byte, where a call to `memcpy` would dominate.
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Iterates over consecutive encoded values and ends after the first error.
pub(crate) struct Items<'a, T> {
    remaining: &'a [u8],
    item_type: PhantomData<T>,
}

impl<T> Items<'_, T> {
    pub fn get_remaining_length(&self) -> usize {
        self.remaining.len()
    }

    /// Skips to where [`get_remaining_length`](Self::get_remaining_length) was `length`.
    pub fn set_remaining_length(&mut self, length: usize) {
        self.remaining = &self.remaining[self.remaining.len() - length..];
    }
}

impl<T: DeserializeOwned> Iterator for Items<'_, T> {
    type Item = postcard::Result<T>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.remaining.is_empty() {
            return None;
        }
        let decoded = postcard::take_from_bytes(std::mem::take(&mut self.remaining));
        Some(decoded.map(|(item, remaining)| {
            self.remaining = remaining;
            item
        }))
    }
}

/// Splits `bytes` into a header and the items that follow it.
pub(crate) fn decode_sequence<H: DeserializeOwned, T>(
    bytes: &[u8],
) -> postcard::Result<(H, Items<'_, T>)> {
    let (header, remaining) = postcard::take_from_bytes(bytes)?;
    Ok((header, Items { remaining, item_type: PhantomData }))
}
