//! A queue in which the firms take turns.

use lotus_types::FirmId;
use std::collections::{BTreeMap, VecDeque};

pub(super) struct FairQueue<T> {
    /// None is empty.
    queues: BTreeMap<FirmId, VecDeque<T>>,
    /// The keys of `queues`, starting with the next to be served.
    firms: VecDeque<FirmId>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), firms: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.firms.is_empty()
    }

    pub fn push(&mut self, firm: FirmId, item: T) {
        let queue = self.queues.entry(firm).or_default();
        if queue.is_empty() {
            self.firms.push_back(firm);
        }
        queue.push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        let firm = self.firms.pop_front()?;
        let queue = self.queues.get_mut(&firm)?;
        let item = queue.pop_front();
        match queue.is_empty() {
            true => _ = self.queues.remove(&firm),
            false => self.firms.push_back(firm),
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_a_new_firm_after_one_item_of_a_backlog() {
        let mut queue = FairQueue::default();
        for (firm, item) in [(1, 'a'), (1, 'b'), (1, 'c'), (2, 'x')] {
            queue.push(FirmId(firm), item);
        }

        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop())), "axbc");
    }
}
