//! The labels of the live orders, in slots that a hash index finds. Both can be prefetched.

use crate::copy_on_write::{SharedVec, Transient};
use lotus_book::HashIndex;
use lotus_types::{EncodedOrderLabel, OrderId, SessionId, Symbol, prefetch};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::OnceLock;

pub(crate) type OrderKey = (SessionId, OrderId, Symbol);

#[derive(Clone)]
#[repr(align(64))]
enum Slot {
    Occupied(OrderKey, EncodedOrderLabel),
    /// Holds the index of the next vacant slot.
    Vacant(Option<u32>),
}

const _: () = assert!(size_of::<Slot>() == 128, "a label takes two cache lines");

/// It has the encoding of a map. No slot is ever freed.
#[derive(Clone, Default)]
pub(crate) struct LiveOrders {
    slots: SharedVec<Slot>,
    slot_count: u32,
    /// The slot that was vacated last, which is the likeliest to be cached.
    first_vacant_index: Option<u32>,
    entry_count: usize,
    hash_seed: u64,
    /// A clone is usually only encoded, so it builds its own at the first lookup.
    index: Transient<OnceLock<HashIndex>>,
}

#[inline(always)]
fn compute_hash(index: &HashIndex, &(session, order_id, symbol): &OrderKey) -> u32 {
    // The first hash is secret, so no choice of symbols and sessions gives equal inputs to the second.
    let high = index.compute_hash(u64::from_le_bytes(symbol.0), session.0.into());
    index.compute_hash(order_id.0, high.into())
}

impl LiveOrders {
    /// Indexes the labels. Members choose their keys, so `hash_seed` should be secret.
    pub fn build_index(&mut self, hash_seed: u64) {
        (self.hash_seed, self.index) = (hash_seed, Transient::default());
        if self.entry_count > 0 {
            self.get_index();
        }
    }

    #[inline(always)]
    fn get_index(&self) -> &HashIndex {
        self.index.get_or_init(|| {
            let mut index = HashIndex::new(self.hash_seed);
            for (slot_index, key, _) in self.iterate_entries() {
                index.insert_slot(compute_hash(&index, key), slot_index);
            }
            index
        })
    }

    fn iterate_entries(&self) -> impl Iterator<Item = (u32, &OrderKey, &EncodedOrderLabel)> {
        (0..self.slot_count).filter_map(|index| match &self.slots[index as usize] {
            Slot::Occupied(key, label) => Some((index, key, label)),
            Slot::Vacant(_) => None,
        })
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Starts loading the bucket of `key`, and returns the hash for [`Self::prefetch_slot`].
    #[inline]
    pub fn prefetch_bucket(&self, key: &OrderKey) -> Option<u32> {
        let index = self.index.get()?;
        let hash = compute_hash(index, key);
        index.prefetch_bucket(hash);
        Some(hash)
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u32) {
        self.slots.get(self.get_index().guess_slot(hash) as usize).map(prefetch);
    }

    /// Returns the hash of `key`, and the index of its slot.
    #[inline(always)]
    fn find_slot(&self, key: &OrderKey) -> (u32, Option<u32>) {
        let index = self.get_index();
        let hash = compute_hash(index, key);
        let has_key =
            |slot| matches!(&self.slots[slot as usize], Slot::Occupied(other, _) if other == key);
        (hash, index.find_slot(hash, has_key))
    }

    /// Like [`Self::find_slot`], but a table without labels allocates no index.
    #[inline(always)]
    fn find_occupied_slot(&self, key: &OrderKey) -> Option<(u32, u32)> {
        let (hash, slot_index) = (self.entry_count > 0).then(|| self.find_slot(key))?;
        Some((hash, slot_index?))
    }

    pub fn get(&self, key: &OrderKey) -> Option<&EncodedOrderLabel> {
        match &self.slots[self.find_occupied_slot(key)?.1 as usize] {
            Slot::Occupied(_, label) => Some(label),
            Slot::Vacant(_) => None,
        }
    }

    pub fn contains_key(&self, key: &OrderKey) -> bool {
        self.find_occupied_slot(key).is_some()
    }

    /// Inserts `label`, or replaces that of `key`.
    #[inline]
    pub fn insert(&mut self, key: OrderKey, label: EncodedOrderLabel) {
        let (hash, existing_index) = self.find_slot(&key);
        let slot_index = existing_index.or(self.first_vacant_index).unwrap_or(self.slot_count);
        if slot_index == self.slot_count {
            self.slots.push(Slot::Vacant(None));
            self.slot_count += 1;
        }
        let slot = &mut self.slots[slot_index as usize];
        let vacancy = if let Slot::Vacant(next_index) = *slot { Some(next_index) } else { None };
        *slot = Slot::Occupied(key, label);
        if let Some(next_index) = vacancy {
            (self.first_vacant_index, self.entry_count) = (next_index, self.entry_count + 1);
            self.slots.get(next_index.unwrap_or(u32::MAX) as usize).map(prefetch);
            self.index.get_mut().expect("find_slot has built it").insert_slot(hash, slot_index);
        }
    }

    #[inline]
    pub fn remove(&mut self, key: &OrderKey) -> Option<EncodedOrderLabel> {
        let (hash, slot_index) = self.find_occupied_slot(key)?;
        self.index.get_mut().expect("find_slot has built it").remove_slot(hash, slot_index);
        self.entry_count -= 1;
        let vacant = Slot::Vacant(self.first_vacant_index.replace(slot_index));
        match std::mem::replace(&mut self.slots[slot_index as usize], vacant) {
            Slot::Occupied(_, label) => Some(label),
            Slot::Vacant(_) => None,
        }
    }
}

/// The keys must differ.
impl FromIterator<(OrderKey, EncodedOrderLabel)> for LiveOrders {
    fn from_iter<I: IntoIterator<Item = (OrderKey, EncodedOrderLabel)>>(entries: I) -> Self {
        let mut orders = Self::default();
        for (key, label) in entries {
            orders.slots.push(Slot::Occupied(key, label));
            orders.slot_count += 1;
        }
        Self { entry_count: orders.slot_count as usize, ..orders }
    }
}

impl Serialize for LiveOrders {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = Vec::from_iter(self.iterate_entries().map(|(_, &key, it)| (key, it)));
        entries.sort_unstable_by_key(|entry| entry.0);
        serializer.collect_map(entries)
    }
}

impl<'de> Deserialize<'de> for LiveOrders {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{OrderLabelFields, Sequence};
    use rand::{Rng, SeedableRng};

    #[test]
    fn equals_a_tree_and_leaves_its_clones_unchanged() {
        let mut random = rand_pcg::Pcg32::seed_from_u64(1);
        let (mut actual, mut expected) = (LiveOrders::default(), BTreeMap::new());
        let mut clones = Vec::new();
        for number in 0..20_000 {
            let symbol = ["A", "B"][random.random_range(0..2)].parse().unwrap();
            let order_id = OrderId(random.random_range(0..300));
            let key = (SessionId(random.random_range(0..3)), order_id, symbol);
            let label = EncodedOrderLabel::from(OrderLabelFields {
                client_order_id: b"name",
                entry_sequence: Sequence(number),
                price: None,
                has_executed: false,
                account: b"",
                terms: None,
            });
            if random.random() {
                actual.insert(key, label.clone());
                expected.insert(key, label);
            } else {
                assert_eq!(actual.remove(&key), expected.remove(&key));
            }
            clones.extend((number % 1000 == 999).then(|| (actual.clone(), expected.clone())));
        }

        assert!(actual.slot_count < 1100, "{} slots", actual.slot_count);
        for (actual, expected) in clones {
            let bytes = postcard::to_stdvec(&actual).unwrap();
            assert_eq!(bytes, postcard::to_stdvec(&expected).unwrap());
            for orders in [actual, postcard::from_bytes(&bytes).unwrap()] {
                assert_eq!(orders.count_entries(), expected.len());
                assert!(expected.iter().all(|(key, label)| orders.get(key) == Some(label)));
            }
        }
    }
}
