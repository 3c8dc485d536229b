//! Admits one unapplied mass status request for each session and instrument.
//!
//! A listing is charged to its firm only once it is applied, and unlike a mass cancel it leaves the
//! orders in place. So a burst of them would multiply its work before any allowance could stop it.

use lotus_ledger::InstrumentIndex;
use lotus_types::SessionId;
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub(crate) struct PendingListings {
    keys: BTreeSet<(SessionId, InstrumentIndex)>,
    /// The log index of each key, oldest first.
    indexes: VecDeque<(u64, (SessionId, InstrumentIndex))>,
}

impl PendingListings {
    pub fn has_request(&self, key: (SessionId, InstrumentIndex)) -> bool {
        self.keys.contains(&key)
    }

    pub fn insert_request(&mut self, key: (SessionId, InstrumentIndex), index: u64) {
        self.keys.insert(key);
        self.indexes.push_back((index, key));
    }

    pub fn release_applied(&mut self, applied_index: u64) {
        while let Some((_, key)) = self.indexes.pop_front_if(|(index, _)| *index <= applied_index) {
            self.keys.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_a_repetition_only_after_the_first_request_is_applied() {
        let (mut listings, key) = (PendingListings::default(), (SessionId(1), 0));
        listings.insert_request(key, 5);

        listings.release_applied(4);
        assert!(listings.has_request(key) && !listings.has_request((SessionId(2), 0)));
        listings.release_applied(5);
        assert!(!listings.has_request(key));
    }
}
