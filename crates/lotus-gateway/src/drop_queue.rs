//! Frees the requests in flight of ended connections in steps.

use lotus_types::charge_reductions;
use std::collections::VecDeque;

const ITEMS_PER_STEP: usize = 1024;
const ITEMS_PER_REDUCTION: usize = 2;
/// A collection of at most this many items is dropped at once.
const MAX_IMMEDIATE_COUNT: usize = 16;

/// Collections that await their drop. Their requests keep their permits, so the windows bound it.
#[derive(Default)]
pub(super) struct DropQueue(VecDeque<Box<dyn Iterator<Item = ()>>>);

impl DropQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_items(&mut self, items: impl ExactSizeIterator + 'static) {
        if items.len() > MAX_IMMEDIATE_COUNT {
            self.0.push_back(Box::new(items.map(drop)));
        }
    }

    /// Drops the oldest `ITEMS_PER_STEP` items.
    pub fn drop_next_items(&mut self) {
        let mut dropped_count = 0;
        while let Some(items) = self.0.front_mut() {
            dropped_count += items.take(ITEMS_PER_STEP - dropped_count).count();
            if dropped_count == ITEMS_PER_STEP {
                break;
            }
            self.0.pop_front();
        }
        charge_reductions(dropped_count / ITEMS_PER_REDUCTION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_runtime::SLICE_REDUCTIONS;
    use lotus_types::get_reduction_count;
    use std::rc::Rc;

    #[test]
    fn drops_full_windows_in_steps_within_a_slice() {
        let (mut queue, permit) = (DropQueue::default(), Rc::new(()));
        for item_count in [20_480, 0, 16, 17, 20_480] {
            queue.add_items(vec![permit.clone(); item_count].into_iter());
        }
        assert_eq!(Rc::strong_count(&permit), 1 + 17 + 2 * 20_480);

        while !queue.is_empty() {
            let (permit_count, start_count) = (Rc::strong_count(&permit), get_reduction_count());
            queue.drop_next_items();
            assert!(permit_count - Rc::strong_count(&permit) <= ITEMS_PER_STEP);
            assert!(get_reduction_count() - start_count < SLICE_REDUCTIONS);
        }

        assert_eq!(Rc::strong_count(&permit), 1);
    }
}
