//! The labels of a connection's requests in flight, which the firm's windows bound.

use lotus_types::{EncodedRequestLabel, RequestId};
use std::collections::BTreeMap;

const MAX_SPARE_COUNT: usize = 32;

/// A quiet session uses only `oldest`, and so touches no other memory.
#[derive(Default)]
pub(crate) struct PendingLabels {
    /// A request that was inserted while there was no other.
    oldest: Option<(RequestId, EncodedRequestLabel)>,
    others: BTreeMap<RequestId, Box<EncodedRequestLabel>>,
    /// Recently used allocations, which unlike new ones are in the cache.
    #[expect(clippy::vec_box, reason = "the boxes move into `others`")]
    spare_boxes: Vec<Box<EncodedRequestLabel>>,
}

impl PendingLabels {
    /// `request_id` must be above every earlier one.
    pub fn insert(&mut self, request_id: RequestId, label: EncodedRequestLabel) {
        if self.oldest.is_none() && self.others.is_empty() {
            self.oldest = Some((request_id, label));
        } else if let Some(mut spare) = self.spare_boxes.pop() {
            *spare = label;
            self.others.insert(request_id, spare);
        } else {
            self.others.insert(request_id, Box::new(label));
        }
    }

    pub fn get(&self, request_id: RequestId) -> Option<&EncodedRequestLabel> {
        match (&self.oldest, self.others.last_key_value()) {
            (Some((id, label)), _) if *id == request_id => Some(label),
            (_, Some((id, label))) if *id == request_id => Some(label),
            _ => self.others.get(&request_id).map(|label| &**label),
        }
    }

    pub fn get_oldest(&self) -> Option<&EncodedRequestLabel> {
        let oldest = self.oldest.as_ref().map(|(_, label)| label);
        oldest.or_else(|| self.others.first_key_value().map(|(_, label)| &**label))
    }

    pub fn remove(&mut self, request_id: RequestId) {
        if self.oldest.as_ref().is_some_and(|(id, _)| *id == request_id) {
            self.oldest = None;
        } else if let Some(label) = self.others.remove(&request_id)
            && self.spare_boxes.len() < MAX_SPARE_COUNT.min(self.others.len())
        {
            self.spare_boxes.push(label);
        }
    }

    /// Returns the allocations whose number has no small bound.
    pub fn into_boxes(self) -> impl ExactSizeIterator {
        self.others.into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

            let oldest = labels.get_oldest().map(|it| it.message_number);
            assert_eq!(oldest, expected.values().next().copied());
        }
    }
}
