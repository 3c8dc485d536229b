//! Containers that make cloning a [`Ledger`](crate::Ledger) cheap (`journal/live-snapshots.md`).
//!
//! A clone shares their parts, and a change first copies the one part that it touches. Each has the
//! encoding of the standard container that it replaces.

use lotus_types::{OrderId, SessionId, Symbol, charge_reductions};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Index, IndexMut};
use triomphe::Arc;

const SHARD_BIT_COUNT: u32 = 8;
const CHUNK_LENGTH: usize = 256;

/// A value that is copied as a whole. Unlike the standard `Arc`, this one checks its uniqueness
/// without an atomic write.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shared<T>(Arc<T>);

impl<T> From<T> for Shared<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Shared<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// State that no snapshot has. A clone starts with the default.
#[derive(Default)]
pub(crate) struct Transient<T>(pub T);

impl<T: Default> Clone for Transient<T> {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl<T> Deref for Transient<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Transient<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// A vector in chunks.
#[derive(Clone)]
pub(crate) struct SharedVec<T>(Vec<Shared<Vec<T>>>);

impl<T> Default for SharedVec<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone> SharedVec<T> {
    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index / CHUNK_LENGTH)?.get(index % CHUNK_LENGTH)
    }

    pub fn push(&mut self, value: T) {
        match self.0.last_mut().filter(|chunk| chunk.len() < CHUNK_LENGTH) {
            Some(chunk) => chunk.push(value),
            None => self.0.push(vec![value].into()),
        }
    }
}

impl<T> Index<usize> for SharedVec<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.0[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T: Clone> IndexMut<usize> for SharedVec<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let chunk = &mut self.0[index / CHUNK_LENGTH];
        if !chunk.0.is_unique() {
            lotus_types::charge_bytes(size_of_val(&chunk[..]));
        }
        &mut chunk[index % CHUNK_LENGTH]
    }
}

impl<T: Clone> FromIterator<T> for SharedVec<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut vector = Self::default();
        values.into_iter().for_each(|value| vector.push(value));
        vector
    }
}

impl<T: Serialize> Serialize for SharedVec<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.0.iter().flat_map(|chunk| chunk.iter())).serialize(serializer)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for SharedVec<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

/// The key of a [`SharedMap`].
pub(crate) trait ShardKey: Ord + Copy {
    /// Keys with equal results are in one shard.
    fn get_shard_bits(&self) -> u64;
}

impl ShardKey for SessionId {
    fn get_shard_bits(&self) -> u64 {
        self.0.into()
    }
}

impl ShardKey for (SessionId, u64) {
    fn get_shard_bits(&self) -> u64 {
        self.0.get_shard_bits()
    }
}

impl ShardKey for (SessionId, OrderId, Symbol) {
    fn get_shard_bits(&self) -> u64 {
        self.1.0 ^ self.0.get_shard_bits() << 32
    }
}

/// A map in shards, which are trees, because growing a large hash table would stall the scheduler.
#[derive(Clone)]
pub(crate) struct SharedMap<K, V> {
    /// Empty until the first change.
    shards: Vec<Shared<BTreeMap<K, V>>>,
}

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { shards: Vec::new() }
    }
}

fn get_shard_index(key: &impl ShardKey) -> usize {
    (key.get_shard_bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARD_BIT_COUNT))
        as usize
}

impl<K: ShardKey, V: Clone> SharedMap<K, V> {
    /// Returns the shard that has `key`, if any does.
    pub fn get_shard_mut(&mut self, key: &K) -> &mut BTreeMap<K, V> {
        if self.shards.is_empty() {
            self.shards.resize_with(1 << SHARD_BIT_COUNT, Default::default);
        }
        let shard = &mut self.shards[get_shard_index(key)];
        if !shard.0.is_unique() {
            charge_reductions(shard.len() / 4);
        }
        shard
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.shards.get(get_shard_index(key))?.get(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get_shard_mut(key).get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> std::collections::btree_map::Entry<'_, K, V> {
        self.get_shard_mut(&key).entry(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.get_shard_mut(&key).insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.get_shard_mut(key).remove(key)
    }

    /// Iterates over the entries in an unspecified order.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (&K, &V)> {
        self.shards.iter().flat_map(|shard| shard.iter())
    }

    /// Returns the entries in order of key.
    pub fn list_entries(&self) -> Vec<(&K, &V)> {
        let mut entries = Vec::from_iter(self.iterate_entries());
        entries.sort_by_cached_key(|&(&key, _)| key);
        entries
    }

    /// Visits every shard.
    pub fn count_entries(&self) -> usize {
        self.shards.iter().map(|shard| shard.len()).sum()
    }
}

impl<K: ShardKey, V: Clone> FromIterator<(K, V)> for SharedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

impl<K: ShardKey + Serialize, V: Clone + Serialize> Serialize for SharedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.list_entries())
    }
}

impl<'de, K: ShardKey + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for SharedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}
