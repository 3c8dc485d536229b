//! The labels of a connection's requests in flight, which the firm's windows bound.

use lotus_types::{EncodedRequestLabel, RequestId};
use std::collections::VecDeque;

const MAX_SPARE_COUNT: usize = 64;
/// An empty queue with a larger capacity is freed.
const MAX_IDLE_CAPACITY: usize = 256;

/// A quiet session uses only `oldest`, and so touches no other memory.
#[derive(Default)]
pub(crate) struct PendingLabels {
    /// A request that was inserted while there was no other.
    oldest: Option<(RequestId, EncodedRequestLabel)>,
    /// The ids in order, with their `message_number` and label. A removed entry stays as `None`, but not at either end.
    others: VecDeque<(RequestId, u32, Option<Box<EncodedRequestLabel>>)>,
    /// The number of those entries.
    removed_count: usize,
    /// Recently used allocations, which unlike new ones are in the cache.
    #[expect(clippy::vec_box, reason = "the boxes move into `others`")]
    spare_boxes: Vec<Box<EncodedRequestLabel>>,
}

impl PendingLabels {
    /// `request_id` must not be below an earlier one. It repeats that of a throttled mass request.
    #[inline]
    pub fn insert(&mut self, request_id: RequestId, label: EncodedRequestLabel) {
        if self.oldest.is_none() && self.others.is_empty() {
            self.oldest = Some((request_id, label));
        } else if let Some(mut spare) = self.spare_boxes.pop() {
            *spare = label;
            self.others.push_back((request_id, label.message_number, Some(spare)));
        } else {
            self.others.push_back((request_id, label.message_number, Some(Box::new(label))));
        }
    }

    fn find_index(&self, request_id: RequestId) -> Option<usize> {
        let start = self.others.partition_point(|entry| entry.0 < request_id);
        let mut entries = self.others.range(start..).take_while(|entry| entry.0 == request_id);
        entries.position(|entry| entry.2.is_some()).map(|offset| start + offset)
    }

    pub fn get(&self, request_id: RequestId) -> Option<&EncodedRequestLabel> {
        match (&self.oldest, self.others.back()) {
            (Some((id, label)), _) if *id == request_id => Some(label),
            (_, Some((id, _, Some(label)))) if *id == request_id => Some(label),
            _ => self.others[self.find_index(request_id)?].2.as_deref(),
        }
    }

    pub fn find_oldest_message_number(&self) -> Option<u32> {
        let number = self.oldest.as_ref().map(|(_, label)| label.message_number);
        number.or_else(|| self.others.front().map(|entry| entry.1))
    }

    pub fn remove(&mut self, request_id: RequestId) {
        if self.oldest.as_ref().is_some_and(|(id, _)| *id == request_id) {
            self.oldest = None;
        } else if let Some(index) = self.find_index(request_id)
            && let Some(label) = self.others[index].2.take()
        {
            self.spare_boxes.extend((self.spare_boxes.len() < MAX_SPARE_COUNT).then_some(label));
            self.removed_count += 1;
            self.drop_removed_entries();
        }
    }

    fn drop_removed_entries(&mut self) {
        while self.others.pop_front_if(|entry| entry.2.is_none()).is_some()
            || self.others.pop_back_if(|entry| entry.2.is_none()).is_some()
        {
            self.removed_count -= 1;
        }
        if self.removed_count > MAX_IDLE_CAPACITY.max(self.others.len() / 2) {
            lotus_types::charge_bytes(self.others.len() * size_of_val(&self.others[0]));
            self.others.retain(|entry| entry.2.is_some());
            self.removed_count = 0;
        } else if self.others.is_empty() && self.others.capacity() > MAX_IDLE_CAPACITY {
            self.others = VecDeque::new();
        }
    }

    /// Returns the allocations whose number has no small bound.
    pub fn into_boxes(self) -> impl ExactSizeIterator {
        self.others.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn removes_each_label_of_a_repeated_id() {
        let mut labels = PendingLabels::default();
        for id in [1, 2, 3, 3, 3, 4] {
            labels.insert(RequestId(id), EncodedRequestLabel::EMPTY);
        }

        [3, 3, 3, 4, 2, 1].into_iter().for_each(|id| labels.remove(RequestId(id)));

        assert!(labels.find_oldest_message_number().is_none());
    }

    #[test]
    fn stays_small_behind_a_request_without_an_outcome() {
        let mut labels = PendingLabels::default();
        for id in (1..10_000).map(RequestId) {
            labels.insert(id, EncodedRequestLabel::EMPTY);
            (id.0 > 3).then(|| labels.remove(RequestId(id.0 - 1)));
        }

        assert!(labels.others.len() <= MAX_IDLE_CAPACITY + 2, "{} entries", labels.others.len());
        assert!(labels.get(RequestId(2)).is_some());
    }

    #[test]
    fn finds_the_oldest_label_after_removals_in_any_order() {
        let (mut labels, mut expected) = (PendingLabels::default(), BTreeMap::new());
        for number in 1..2000_u32 {
            let mut label = EncodedRequestLabel::EMPTY;
            label.message_number = number;
            labels.insert(RequestId(number.into()), label);
            expected.insert(RequestId(number.into()), number);
            for step in 0..number * number % 7 / 2 + u32::from(number % 50 == 0) * 50 {
                let index = (number + step) as usize % expected.len().max(1);
                let id = expected.keys().nth(index).copied().unwrap_or(RequestId(1));
                assert_eq!(labels.get(id).map(|it| it.message_number), expected.remove(&id));
                labels.remove(id);
                assert!(labels.get(id).is_none());
            }

            let oldest = labels.find_oldest_message_number();
            assert_eq!(oldest, expected.values().next().copied());
        }
    }
}
