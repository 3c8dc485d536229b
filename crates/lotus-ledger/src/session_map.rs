//! A hash table that finds a session's record with one cache miss.
//!
//! Every replica looks up the sender of every request, and a table of 60,000 sessions is never in
//! the cache. A `HashMap` would read its control bytes first, and cannot prefetch an entry.
//!
//! The table grows one shard at a time, so no insertion moves more than 1% of the records.

use lotus_types::{SessionId, charge_bytes, prefetch};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Deref;
use triomphe::Arc;

/// 2^32 divided by the golden ratio. It spreads consecutive ids almost without collisions.
const FIBONACCI_MULTIPLIER: u32 = 0x9e37_79b9;
const SHARD_BIT_COUNT: u32 = 7;
const SHARD_COUNT: usize = 1 << SHARD_BIT_COUNT;

/// A record that contains its key. Its alignment should keep it within one cache line.
pub(super) trait SessionKey: Clone {
    fn get_session(&self) -> SessionId;
}

/// Open addressing with linear probing. Nothing is removed, and one slot is always vacant.
#[derive(Clone)]
#[repr(align(32))]
enum Shard<T> {
    Owned(Box<[Option<T>]>),
    /// Until its next change. Testing a reference count instead would be a second cache miss.
    Shared(Arc<Box<[Option<T>]>>),
}

impl<T> Deref for Shard<T> {
    type Target = [Option<T>];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        match self {
            Self::Owned(slots) => slots,
            Self::Shared(slots) => {
                std::hint::cold_path();
                slots
            }
        }
    }
}

impl<T: SessionKey> Shard<T> {
    #[inline]
    fn get_first_index(&self, session: SessionId) -> usize {
        (u64::from(hash_session(session) << SHARD_BIT_COUNT).wrapping_mul(self.len() as u64) >> 32)
            as usize
    }

    /// Returns the index of the session's slot, or of the vacant one that it would take.
    #[inline]
    fn find_index(&self, session: SessionId) -> usize {
        let mut index = self.get_first_index(session);
        while self[index].as_ref().is_some_and(|record| record.get_session() != session) {
            index = if index + 1 == self.len() { 0 } else { index + 1 };
        }
        index
    }

    /// Returns the slot of `session`, or the vacant one that it would take.
    #[inline(always)]
    fn find_slot_mut(&mut self, session: SessionId) -> &mut Option<T> {
        if matches!(self, Self::Shared(_)) {
            self.copy_slots();
        }
        let index = self.find_index(session);
        let Self::Owned(slots) = self else { unreachable!("the slots were copied") };
        &mut slots[index]
    }

    #[cold]
    fn copy_slots(&mut self) {
        if let Self::Shared(slots) = std::mem::replace(self, Self::Owned(Box::default())) {
            charge_bytes(size_of_val(&**slots));
            *self = Self::Owned(Arc::unwrap_or_clone(slots));
        }
    }

    #[cold]
    fn resize(&mut self, slot_count: usize) {
        let slots = (0..slot_count).map(|_| None).collect();
        let old_slots = match std::mem::replace(self, Self::Owned(slots)) {
            Self::Owned(slots) => slots,
            Self::Shared(slots) => Arc::unwrap_or_clone(slots),
        };
        for record in old_slots.into_iter().flatten() {
            let slot = self.find_slot_mut(record.get_session());
            *slot = Some(record);
        }
    }

    fn iterate_records(&self) -> impl Iterator<Item = &T> {
        self.iter().flatten()
    }
}

#[inline]
fn hash_session(session: SessionId) -> u32 {
    session.0.wrapping_mul(FIBONACCI_MULTIPLIER)
}

#[inline]
fn get_shard_index(session: SessionId) -> usize {
    (hash_session(session) >> (u32::BITS - SHARD_BIT_COUNT)) as usize
}

/// Returns the shard's smallest size above `min_slot_count`. Sizes grow by half. The shards fill
/// evenly, so each starts from another fraction of a slot, or they would all grow at once.
fn compute_slot_count(shard_index: usize, min_slot_count: usize) -> usize {
    let sizes =
        std::iter::successors(Some(2 * SHARD_COUNT + shard_index), |size| Some(size * 3 / 2));
    let mut slot_counts = sizes.map(|size| size / (SHARD_COUNT / 2));
    slot_counts.find(|&count| count > min_slot_count).expect("the sequence is unbounded")
}

#[derive(Clone)]
pub(super) struct SessionMap<T> {
    shards: Box<[Shard<T>; SHARD_COUNT]>,
    /// Indexed by shard.
    record_counts: Box<[usize; SHARD_COUNT]>,
}

impl<T> Default for SessionMap<T> {
    fn default() -> Self {
        let shards = Box::new(std::array::from_fn(|_| Shard::Owned([None].into())));
        Self { shards, record_counts: Box::new([0; SHARD_COUNT]) }
    }
}

impl<T: SessionKey> SessionMap<T> {
    /// Starts loading what [`prefetch`](Self::prefetch) reads.
    #[inline]
    pub fn prefetch_shard(&self, session: SessionId) {
        prefetch(&self.shards[get_shard_index(session)]);
    }

    #[inline]
    pub fn prefetch(&self, session: SessionId) {
        let shard = &self.shards[get_shard_index(session)];
        shard[shard.get_first_index(session)..].iter().take(2).for_each(prefetch);
    }

    #[inline]
    pub fn get(&self, session: SessionId) -> Option<&T> {
        let shard = &self.shards[get_shard_index(session)];
        shard[shard.find_index(session)].as_ref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, session: SessionId) -> Option<&mut T> {
        self.shards[get_shard_index(session)].find_slot_mut(session).as_mut()
    }

    /// Returns the record of the same session as `initial`, which is inserted if there is none.
    pub fn get_or_insert(&mut self, initial: T) -> &mut T {
        let shard_index = get_shard_index(initial.get_session());
        let (shard, record_count) =
            (&mut self.shards[shard_index], &mut self.record_counts[shard_index]);
        // At most five slots in eight are occupied.
        let min_slot_count = (*record_count + 1) * 8 / 5;
        if shard.len() <= min_slot_count {
            shard.resize(compute_slot_count(shard_index, min_slot_count));
        }
        let slot = shard.find_slot_mut(initial.get_session());
        *record_count += usize::from(slot.is_none());
        slot.get_or_insert(initial)
    }

    /// Inserts `record`, or replaces the one of its session.
    pub fn insert(&mut self, record: T) {
        let slot = self.get_or_insert(record.clone());
        *slot = record;
    }

    /// Lets the next clone share the slots.
    pub fn share_slots(&mut self) {
        for shard in self.shards.iter_mut() {
            if let Shard::Owned(slots) = shard {
                *shard = Shard::Shared(Arc::new(std::mem::take(slots)));
            }
        }
    }

    pub fn count_records(&self) -> usize {
        self.record_counts.iter().sum()
    }

    /// Visits whole shards from `cursor` on, until it has passed `slot_count` slots. Returns where
    /// to continue.
    pub fn scan_records(
        &self,
        cursor: usize,
        mut slot_count: usize,
        mut visit: impl FnMut(&T),
    ) -> Option<usize> {
        for (index, shard) in self.shards.iter().enumerate().skip(cursor) {
            if slot_count == 0 {
                return Some(index);
            }
            shard.iterate_records().for_each(&mut visit);
            slot_count = slot_count.saturating_sub(shard.len());
        }
        None
    }

    /// Returns the records in order of session id, which does not depend on the table's size.
    pub fn list_records(&self) -> Vec<&T> {
        let mut records: Vec<_> = self.shards.iter().flat_map(Shard::iterate_records).collect();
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
        Vec::<T>::deserialize(deserializer).map(Self::from_iter)
    }
}

impl<T: SessionKey> FromIterator<T> for SessionMap<T> {
    fn from_iter<I: IntoIterator<Item = T>>(records: I) -> Self {
        let mut map = Self::default();
        records.into_iter().for_each(|record| _ = map.get_or_insert(record));
        map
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

    fn create_map(ids: impl Iterator<Item = u32>) -> SessionMap<(u32, u32)> {
        let mut map = SessionMap::default();
        ids.for_each(|id| map.get_or_insert((id << 16, 0)).1 += 1);
        map
    }

    #[test]
    fn keeps_one_record_per_session_while_it_grows() {
        let map = create_map((0..1000).chain(0..500));
        for id in 0..1100 {
            let expected = (id < 1000).then_some((id << 16, if id < 500 { 2 } else { 1 }));
            assert_eq!(map.get(SessionId(id << 16)).copied(), expected);
        }
    }

    #[test]
    fn spreads_its_growth_over_the_insertions() {
        let mut map = SessionMap::default();
        for first_id in (0..250_000).step_by(100) {
            let old_sizes = map.shards.each_ref().map(|shard| shard.len());
            (first_id..first_id + 100).for_each(|id| _ = map.get_or_insert((id, 0)));

            let sizes = map.shards.iter().map(|shard| shard.len());
            let changes = sizes.clone().zip(old_sizes).filter(|(size, old_size)| size != old_size);
            let allocated_count: usize = changes.map(|(size, _)| size).sum();
            assert!(allocated_count < 10_000, "{allocated_count} slots from id {first_id}");
            assert!(sizes.sum::<usize>() < first_id as usize * 5 / 2 + 1000);
        }
    }

    #[test]
    fn scans_every_record_once_while_it_grows() {
        let (mut map, mut cursor, mut ids) = (create_map(0..1000), Some(0), Vec::new());
        let mut new_ids = 1..;
        while let Some(start) = cursor {
            cursor = map.scan_records(start, 50, |&(id, count)| {
                ids.extend((count > 0).then_some(id >> 16))
            });
            new_ids.by_ref().take(100).for_each(|id| _ = map.get_or_insert((id, 0)));
        }
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..1000));
    }

    #[test]
    fn encodes_equally_whatever_the_insertion_order() {
        let maps = [create_map(0..100), create_map((0..100).rev())];
        let [small, large] = maps.map(|map| postcard::to_stdvec(&map).unwrap());
        assert_eq!(small, large);
    }
}
