//! A map by session id in which no insertion rehashes all entries.

use lotus_types::SessionId;
use rustc_hash::FxHashMap;

const PRIMARY_LENGTH: usize = 8192;
const SHARD_COUNT: usize = 61;

/// The first `PRIMARY_LENGTH` sessions share one table, so their lookups pay nothing for the shards.
pub(super) struct Directory<T> {
    primary: FxHashMap<SessionId, T>,
    overflow_shards: Box<[FxHashMap<SessionId, T>]>,
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        let overflow_shards = (0..SHARD_COUNT).map(|_| FxHashMap::default()).collect();
        Self { primary: FxHashMap::default(), overflow_shards }
    }
}

fn get_shard_index(session: &SessionId) -> usize {
    session.0 as usize % SHARD_COUNT
}

impl<T> Directory<T> {
    #[inline]
    pub fn get(&self, session: &SessionId) -> Option<&T> {
        self.primary.get(session).or_else(|| self.get_from_overflow(session))
    }

    #[inline(never)]
    fn get_from_overflow(&self, session: &SessionId) -> Option<&T> {
        self.overflow_shards[get_shard_index(session)].get(session)
    }

    pub fn insert(&mut self, session: SessionId, value: T) {
        let shard = &mut self.overflow_shards[get_shard_index(&session)];
        if self.primary.len() < PRIMARY_LENGTH || self.primary.contains_key(&session) {
            shard.remove(&session);
            self.primary.insert(session, value);
        } else {
            shard.insert(session, value);
        }
    }

    pub fn remove(&mut self, session: &SessionId) {
        self.primary.remove(session);
        self.overflow_shards[get_shard_index(session)].remove(session);
    }

    pub fn len(&self) -> usize {
        self.iterate_tables().map(FxHashMap::len).sum()
    }

    pub fn keys(&self) -> impl Iterator<Item = &SessionId> {
        self.iterate_tables().flat_map(FxHashMap::keys)
    }

    fn iterate_tables(&self) -> impl Iterator<Item = &FxHashMap<SessionId, T>> {
        std::iter::once(&self.primary).chain(&self.overflow_shards)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_each_table_small_and_each_session_in_one_table() {
        let mut directory = Directory::default();
        (0..100_000).for_each(|id| directory.insert(SessionId(id), 0));
        (0..100_000).step_by(2).for_each(|id| directory.remove(&SessionId(id)));
        (1..100_000).step_by(2).rev().for_each(|id| directory.insert(SessionId(id), id));

        assert_eq!((directory.len(), directory.keys().count()), (50_000, 50_000));
        assert!(
            (0..100_000).all(|id| directory.get(&SessionId(id)) == (id % 2 == 1).then_some(&id))
        );
        assert!(directory.iterate_tables().all(|table| table.len() <= PRIMARY_LENGTH));
    }
}
