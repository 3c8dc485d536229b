//! The most recent items of a numbered stream.

use lotus_ledger::{RoutedReport, SpareLabels};
use std::ops::Range;

const PREFETCH_DISTANCE: u64 = 4;

/// Keeps the last `capacity` items. Overflow drops the oldest, which can be recomputed from the log.
pub struct Ring<T> {
    /// The item numbered `n` is at index `n % slots.len()`, which is a power of two.
    slots: Box<[Option<T>]>,
    /// The number of the first item since the last reset.
    first_number: u64,
    next_number: u64,
}

impl<T: Clone> Ring<T> {
    /// Allocates and touches all slots, so that pushing causes no page fault.
    pub(crate) fn new(capacity: usize) -> Self {
        let slots = vec![None; capacity.next_power_of_two()].into();
        Self { slots, first_number: 1, next_number: 1 }
    }

    #[inline(always)]
    fn get_slot_index(&self, number: u64) -> usize {
        number as usize & (self.slots.len() - 1)
    }

    /// Empties the ring, and sets the number of the next item.
    pub(crate) fn reset(&mut self, next_number: u64) {
        (self.first_number, self.next_number) = (next_number, next_number);
    }

    /// Prefetches the slots that later pushes will not.
    #[inline]
    pub(crate) fn prefetch_next_slots(&self) {
        for distance in 0..PREFETCH_DISTANCE {
            lotus_types::prefetch(&self.slots[self.get_slot_index(self.next_number + distance)]);
        }
    }

    /// Appends `item` and returns it.
    #[inline(always)]
    pub fn push(&mut self, number: u64, item: T) -> &mut T {
        assert!(number == self.next_number, "items must be numbered without gaps");
        self.next_number = number + 1;
        // The ring is far larger than the cache, and a push reads the item that it drops.
        lotus_types::prefetch(
            &self.slots[self.get_slot_index(number.wrapping_add(PREFETCH_DISTANCE))],
        );
        self.slots[self.get_slot_index(number)].insert(item)
    }

    #[inline]
    fn get_numbers(&self) -> Range<u64> {
        let oldest_number = self.next_number.saturating_sub(self.slots.len() as u64);
        self.first_number.max(oldest_number)..self.next_number
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<&T> {
        let is_present = self.get_numbers().contains(&number);
        self.slots[self.get_slot_index(number)].as_ref().filter(|_| is_present)
    }

    /// Returns an item that is known to be present.
    #[inline(always)]
    pub(crate) fn get_recent(&self, number: u64) -> &T {
        self.slots[self.get_slot_index(number)].as_ref().expect("the item was pushed")
    }

    pub(crate) fn get_capacity(&self) -> usize {
        self.slots.len()
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    pub fn iterate_newest_first(&self) -> impl Iterator<Item = &T> {
        self.get_numbers().rev().filter_map(|number| self.get(number))
    }
}

impl Ring<RoutedReport> {
    /// Takes the labels of the report that the next push drops.
    /// Reusing their allocation saves a cache miss to free it, and another to allocate the next.
    #[inline(always)]
    pub(crate) fn take_oldest_labels(&mut self) -> SpareLabels {
        let later_index = self.get_slot_index(self.next_number.wrapping_add(PREFETCH_DISTANCE / 2));
        self.slots[later_index]
            .as_ref()
            .and_then(|it| it.labels.as_deref())
            .map(lotus_types::prefetch);
        self.slots[self.get_slot_index(self.next_number)].as_mut()?.labels.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_newest_items() {
        let mut ring = Ring::new(4);
        ring.reset(10);
        (10..16).for_each(|number| _ = ring.push(number, number * 2));

        assert_eq!(ring.get(11), None);
        assert_eq!(ring.get(12), Some(&24));
        assert_eq!(ring.get(16), None);
        assert_eq!(ring.iterate_newest_first().copied().collect::<Vec<_>>(), [30, 28, 26, 24]);
    }
}
