//! The compact encoding shared by log entries, snapshots and frames between nodes.

pub use lotus_types::append_encoded;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;

/// The first byte of every packed item. No `postcard` encoding of an enumeration with fewer than
/// 128 variants starts with it.
pub const PACKED_TAG: u8 = 0xff;

/// An element of a frame or a log entry. Its frequent values may have a [packed](crate::packing)
/// encoding; the others use `postcard`, where none may start with `PACKED_TAG`.
pub trait Item: Serialize + DeserializeOwned {
    /// Returns false, and appends nothing, if this value has no packed encoding.
    fn append_packed(&self, output: &mut Vec<u8>) -> bool;

    /// Decodes the packed item at the start of `input`, and advances `input`.
    fn take_packed(input: &mut &[u8]) -> Option<Self>;

    /// Appends the packed encoding if there is one, and otherwise that of `postcard`.
    #[inline(always)]
    fn append_to(&self, output: &mut Vec<u8>) {
        if !self.append_packed(output) {
            append_encoded(output, self);
        }
    }
}

/// Consecutive encoded items.
pub struct Items<'a, T> {
    remaining: &'a [u8],
    item_type: PhantomData<T>,
}

impl<'a, T> Items<'a, T> {
    /// Starts at the first item in `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes, item_type: PhantomData }
    }

    /// Returns the length in bytes of the items that have not been visited.
    pub fn get_remaining_length(&self) -> usize {
        self.remaining.len()
    }
}

impl<T: Item> Items<'_, T> {
    /// Passes the next item to `visit`. Returns false if there is none.
    #[inline(always)]
    pub fn visit_next(&mut self, visit: impl FnOnce(T)) -> postcard::Result<bool> {
        // Each arm has its own call, so that a packed item need not be stored as a whole `T`.
        match self.remaining.first() {
            None => return Ok(false),
            Some(&PACKED_TAG) => match T::take_packed(&mut self.remaining) {
                Some(item) => visit(item),
                None => return Err(postcard::Error::DeserializeBadEncoding),
            },
            Some(_) => self.visit_unpacked(visit)?,
        }
        Ok(true)
    }

    #[inline(never)]
    fn visit_unpacked(&mut self, visit: impl FnOnce(T)) -> postcard::Result<()> {
        let item;
        (item, self.remaining) = postcard::take_from_bytes(self.remaining)?;
        visit(item);
        Ok(())
    }

    /// Passes every item before the first malformed one to `visit`.
    #[inline(always)]
    #[expect(clippy::redundant_closure, reason = "a call through `&mut` is not inlined")]
    pub fn visit_all(mut self, mut visit: impl FnMut(T)) -> postcard::Result<()> {
        while self.visit_next(
            #[inline(always)]
            |item| visit(item),
        )? {}
        Ok(())
    }
}

/// Splits `bytes` into a header and the items that follow it.
pub fn decode_sequence<H: DeserializeOwned, T>(
    bytes: &[u8],
) -> postcard::Result<(H, Items<'_, T>)> {
    let (header, remaining) = postcard::take_from_bytes(bytes)?;
    Ok((header, Items::new(remaining)))
}
