//! A deque whose growth copies a bounded number of items.

use std::collections::VecDeque;

/// One ring buffer while it has at most `LENGTH` items. Beyond that, it adds segments instead of
/// doubling.
pub(super) struct SegmentedQueue<T, const LENGTH: usize> {
    /// Empty only if `older_segments` is.
    last_segment: VecDeque<T>,
    older_item_count: usize,
    /// None is empty, and all but the first have `LENGTH` items.
    older_segments: VecDeque<VecDeque<T>>,
}

impl<T, const LENGTH: usize> Default for SegmentedQueue<T, LENGTH> {
    fn default() -> Self {
        Self { last_segment: VecDeque::new(), older_item_count: 0, older_segments: VecDeque::new() }
    }
}

impl<T, const LENGTH: usize> SegmentedQueue<T, LENGTH> {
    #[inline]
    pub fn len(&self) -> usize {
        self.older_item_count + self.last_segment.len()
    }

    #[inline]
    pub fn back(&self) -> Option<&T> {
        self.last_segment.back()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        match index.checked_sub(self.older_item_count) {
            Some(offset) => self.last_segment.get(offset),
            None => Some(self.get_older_item(index)),
        }
    }

    #[cold]
    fn get_older_item(&self, index: usize) -> &T {
        let later_count = self.older_item_count - 1 - index;
        let segment = &self.older_segments[self.older_segments.len() - 1 - later_count / LENGTH];
        &segment[segment.len() - 1 - later_count % LENGTH]
    }

    /// Returns the length of the prefix whose items satisfy `predicate`, by binary search.
    pub fn partition_point(&self, predicate: impl Fn(&T) -> bool) -> usize {
        let segments = self.older_segments.iter().chain([&self.last_segment]);
        segments.map(|segment| segment.partition_point(&predicate)).sum()
    }

    #[inline]
    pub fn push_back(&mut self, item: T) {
        if self.last_segment.len() == LENGTH {
            self.start_segment();
        }
        self.last_segment.push_back(item);
    }

    #[cold]
    fn start_segment(&mut self) {
        self.older_item_count += LENGTH;
        self.older_segments.push_back(std::mem::take(&mut self.last_segment));
    }

    #[inline]
    pub fn pop_front(&mut self) -> Option<T> {
        let Some(segment) = self.older_segments.front_mut() else {
            return self.last_segment.pop_front();
        };
        let item = segment.pop_front();
        self.older_item_count -= 1;
        self.older_segments.pop_front_if(|segment| segment.is_empty());
        item
    }

    #[inline]
    pub fn truncate(&mut self, length: usize) {
        while length <= self.older_item_count
            && let Some(segment) = self.older_segments.pop_back()
        {
            self.older_item_count -= segment.len();
            self.last_segment = segment;
        }
        self.last_segment.truncate(length - self.older_item_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_a_deque_and_never_grows_a_segment_beyond_its_length() {
        let (mut actual, mut expected) = (SegmentedQueue::<usize, 4>::default(), VecDeque::new());
        for step in 0..5000 {
            if step % 53 == 0 {
                let length = expected.len().saturating_sub(step % 11);
                actual.truncate(length);
                expected.truncate(length);
            } else if step % 5 < 1 + step / 100 % 2 * 3 {
                assert_eq!(actual.pop_front(), expected.pop_front());
            } else {
                actual.push_back(step);
                expected.push_back(step);
            }

            assert_eq!((actual.len(), actual.back()), (expected.len(), expected.back()));
            assert!((0..=expected.len()).all(|index| actual.get(index) == expected.get(index)));
            let is_old = |&item: &usize| item + 20 < step;
            assert_eq!(actual.partition_point(is_old), expected.partition_point(is_old));
            assert!(actual.last_segment.capacity() <= 4);
        }
    }
}
