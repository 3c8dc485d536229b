//! Numbers the instruments of one ITCH session, from which each channel derives its locate codes.
//!
//! An instrument has no number if ITCH cannot name it, if it was delisted and had no orders when the
//! session started, or if all numbers are taken. It is then only on the native feed.

use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Locates {
    /// By instrument index. It is empty while each number is the index plus 1.
    numbers: Vec<Option<NonZeroU16>>,
    /// The highest of `numbers`.
    last_number: u16,
    /// Whether an instrument that ITCH can name has found no number.
    pub is_exhausted: bool,
}

impl Locates {
    /// Returns the number of a listed instrument.
    pub fn find_number(&self, index: usize) -> Option<NonZeroU16> {
        match self.numbers.is_empty() {
            true => NonZeroU16::new(index as u16 + 1),
            false => self.numbers[index],
        }
    }

    /// Adds the instrument with the next `index`.
    pub fn add_instrument(&mut self, index: usize, needs_number: bool) {
        if self.numbers.is_empty() {
            if needs_number && index < usize::from(u16::MAX) {
                return;
            }
            self.last_number = index as u16;
            self.numbers.extend((1..=self.last_number).map(NonZeroU16::new));
        }
        let number = needs_number.then(|| self.allocate_number()).flatten();
        self.numbers.push(number);
    }

    /// Gives a number to an instrument that was delisted, if one is left.
    pub fn add_late_number(&mut self, index: usize) {
        self.numbers[index] = self.allocate_number();
    }

    fn allocate_number(&mut self) -> Option<NonZeroU16> {
        let number = NonZeroU16::new(self.last_number.wrapping_add(1));
        self.is_exhausted |= number.is_none();
        self.last_number = self.last_number.saturating_add(1);
        number
    }
}
