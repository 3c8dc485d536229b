//! The compact encoding shared by log entries, snapshots and frames between nodes.

pub use lotus_types::append_encoded;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;

/// The highest first byte of a packed item. Those start with a byte above 127, and no `postcard`
/// encoding of an enumeration with fewer than 128 variants does.
pub const PACKED_TAG: u8 = 0xff;

/// An element of a frame or a log entry. Its frequent values may have a [packed](crate::packing)
/// encoding; the others use `postcard`.
pub trait Item: Serialize + DeserializeOwned {
    /// Returns false, and appends nothing, if this value has no packed encoding.
    fn append_packed(&self, _output: &mut Vec<u8>) -> bool {
        false
    }

    /// Decodes the packed item at the start of `input`, and advances `input`.
    fn take_packed(_input: &mut &[u8]) -> Option<Self> {
        None
    }

    /// Appends the packed encoding if there is one, and otherwise that of `postcard`.
    #[inline(always)]
    fn append_to(&self, output: &mut Vec<u8>) {
        if !self.append_packed(output) {
            append_encoded(output, self);
        }
    }

    /// Decodes the item at the start of `input`, and advances `input`.
    #[inline(always)]
    fn take_from(input: &mut &[u8]) -> postcard::Result<Self> {
        let (mut items, mut first) = (Items::new(input), None);
        items.visit_next(|item| first = Some(item))?;
        *input = items.remaining;
        first.ok_or(postcard::Error::DeserializeUnexpectedEnd)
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
            Some(128..) => match T::take_packed(&mut self.remaining) {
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
#[inline(always)]
pub fn decode_sequence<H: Item, T>(mut bytes: &[u8]) -> postcard::Result<(H, Items<'_, T>)> {
    Ok((H::take_from(&mut bytes)?, Items::new(bytes)))
}
