//! The order in which clients get their output (`journal/short-hops.md`).

use std::collections::VecDeque;

/// Why a client waits for a write.
#[derive(Clone, Copy)]
pub(super) enum WriteClass {
    /// It has new output, and has had some recently. One send then carries many responses.
    Busy,
    /// It has new output, and had none recently.
    Quiet,
    /// It is closing, or its send buffer has capacity again.
    Resumed,
}

const CLASS_COUNT: usize = 3;

/// Connection keys. Each class is first in, first out, and the classes take turns, so thousands of
/// clients in one class delay another by one write each time.
#[derive(Default)]
pub(super) struct WriteQueue {
    queues: [VecDeque<usize>; CLASS_COUNT],
    next_index: usize,
}

impl WriteQueue {
    pub fn get_length(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn push_key(&mut self, class: WriteClass, key: usize) {
        self.queues[class as usize].push_back(key);
    }

    pub fn pop_key(&mut self) -> Option<usize> {
        (0..CLASS_COUNT).find_map(|_| {
            let index = self.next_index;
            self.next_index = (index + 1) % CLASS_COUNT;
            self.queues[index].pop_front()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alternates_between_the_classes_and_keeps_the_order_within_each() {
        let mut queue = WriteQueue::default();
        (10..14).for_each(|key| queue.push_key(WriteClass::Quiet, key));
        queue.push_key(WriteClass::Resumed, 20);
        (0..2).for_each(|key| queue.push_key(WriteClass::Busy, key));

        let actual = Vec::from_iter(std::iter::from_fn(|| queue.pop_key()));

        assert_eq!(actual, [0, 10, 20, 1, 11, 12, 13]);
    }
}
