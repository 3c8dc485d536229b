//! A hash table that finds a session's record with one cache miss.
//!
//! Every replica looks up the sender of every request, and a table of 60,000 sessions is never in
//! the cache. A `HashMap` would read its control bytes first, and cannot prefetch an entry.

use lotus_types::{SessionId, prefetch};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// 2^32 divided by the golden ratio. It spreads consecutive ids almost without collisions.
const FIBONACCI_MULTIPLIER: u32 = 0x9e37_79b9;

/// A record that contains its key.
pub(super) trait SessionKey {
    fn get_session(&self) -> SessionId;
}

/// Starts on a cache line.
#[repr(align(64))]
struct Slot<T>(Option<T>);

/// Open addressing with linear probing. Nothing is removed, and one slot is always vacant.
pub(super) struct SessionMap<T> {
    slots: Box<[Slot<T>]>,
    record_count: usize,
}

impl<T> Default for SessionMap<T> {
    fn default() -> Self {
        Self { slots: [Slot(None)].into(), record_count: 0 }
    }
}

impl<T: SessionKey> SessionMap<T> {
    /// Allocates for `record_count` records in all, and for a third more before the next rehash.
    pub fn reserve(&mut self, record_count: usize) {
        if record_count * 8 < self.slots.len() * 7 {
            return;
        }
        let slots = (0..record_count * 3 / 2 + 1).map(|_| Slot(None)).collect();
        for record in std::mem::replace(&mut self.slots, slots).into_iter().flat_map(|slot| slot.0)
        {
            let index = self.find_index(record.get_session());
            self.slots[index].0 = Some(record);
        }
    }

    #[inline]
    fn get_first_index(&self, session: SessionId) -> usize {
        let hash = session.0.wrapping_mul(FIBONACCI_MULTIPLIER);
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    /// Returns the index of the session's slot, or of the vacant one that it would take.
    #[inline]
    fn find_index(&self, session: SessionId) -> usize {
        let mut index = self.get_first_index(session);
        while self.slots[index].0.as_ref().is_some_and(|record| record.get_session() != session) {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        index
    }

    #[inline]
    pub fn prefetch(&self, session: SessionId) {
        prefetch(&self.slots[self.get_first_index(session)]);
    }

    #[inline]
    pub fn get(&self, session: SessionId) -> Option<&T> {
        self.slots[self.find_index(session)].0.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, session: SessionId) -> Option<&mut T> {
        self.slots[self.find_index(session)].0.as_mut()
    }

    /// Returns the record of the same session as `initial`, which is inserted if there is none.
    pub fn get_or_insert(&mut self, initial: T) -> &mut T {
        self.reserve(self.record_count + 1);
        let slot = &mut self.slots[self.find_index(initial.get_session())].0;
        self.record_count += usize::from(slot.is_none());
        slot.get_or_insert(initial)
    }

    /// Visits the records in `slot_count` slots from `cursor` on, and returns where to continue.
    pub fn scan_records(
        &self,
        cursor: usize,
        slot_count: usize,
        visit: impl FnMut(&T),
    ) -> Option<usize> {
        self.slots.iter().skip(cursor).take(slot_count).flat_map(|slot| &slot.0).for_each(visit);
        Some(cursor + slot_count).filter(|&end| end < self.slots.len())
    }

    /// Returns the records in order of session id, which does not depend on the table's size.
    pub fn list_records(&self) -> Vec<&T> {
        let mut records: Vec<_> = self.slots.iter().filter_map(|slot| slot.0.as_ref()).collect();
        records.sort_by_cached_key(|record| record.get_session());
        records
    }
}

impl<T: SessionKey + Serialize> Serialize for SessionMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list_records().serialize(serializer)
    }
}

impl<'de, T: SessionKey + Deserialize<'de>> Deserialize<'de> for SessionMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (records, mut map) = (Vec::<T>::deserialize(deserializer)?, Self::default());
        map.reserve(records.len());
        records.into_iter().for_each(|record| _ = map.get_or_insert(record));
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl SessionKey for (u32, u32) {
        fn get_session(&self) -> SessionId {
            SessionId(self.0)
        }
    }

    fn create_map(ids: impl Iterator<Item = u32>, reserved_count: usize) -> SessionMap<(u32, u32)> {
        let mut map = SessionMap::default();
        map.reserve(reserved_count);
        ids.for_each(|id| map.get_or_insert((id << 16, 0)).1 += 1);
        map
    }

    #[test]
    fn keeps_one_record_per_session_while_it_grows() {
        let map = create_map((0..1000).chain(0..500), 0);
        for id in 0..1100 {
            let expected = (id < 1000).then_some((id << 16, if id < 500 { 2 } else { 1 }));
            assert_eq!(map.get(SessionId(id << 16)).copied(), expected);
        }
    }

    #[test]
    fn encodes_equally_whatever_the_capacity_and_insertion_order() {
        let maps = [create_map(0..100, 0), create_map((0..100).rev(), 5000)];
        let [small, large] = maps.map(|map| postcard::to_stdvec(&map).unwrap());
        assert_eq!(small, large);
    }
}
