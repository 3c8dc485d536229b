//! Hash index from an order's key to its slot, which never rehashes more than one small shard.
//!
//! Shards are added one at a time by linear hashing: with `n` shards and `2^k` the next power of
//! two, a hash selects shard `hash mod 2^k`, or `hash mod 2^(k-1)` if that one does not exist yet.

use hashbrown::HashTable;

/// Mean number of entries per shard above which a shard is split.
const SHARD_LOAD: usize = 256;

#[derive(Clone, Copy)]
struct Entry {
    /// Stored so that rehashing does not read the orders.
    hash: u32,
    slot: u32,
}

/// Gives a shard's table 64 hash bits that are independent of the low bits that chose the shard.
fn spread_hash(hash: u32) -> u64 {
    let rotated = u64::from(hash.swap_bytes());
    rotated | u64::from(hash) << 41
}

fn insert_entry(shard: &mut HashTable<Entry>, entry: Entry) {
    shard.insert_unique(spread_hash(entry.hash), entry, |entry| spread_hash(entry.hash));
}

pub struct OrderIndex {
    shards: Vec<HashTable<Entry>>,
    /// `2^k - 1`.
    shard_mask: usize,
    entry_count: usize,
}

impl OrderIndex {
    pub fn new() -> Self {
        Self { shards: vec![HashTable::new()], shard_mask: 0, entry_count: 0 }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the slot with `hash` for which `is_match` holds.
    #[inline(always)]
    pub fn find_slot(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.shards[self.select_shard(hash)]
            .find(spread_hash(hash), |entry| entry.hash == hash && is_match(entry.slot))
            .map(|entry| entry.slot)
    }

    #[inline(always)]
    pub fn insert_slot(&mut self, hash: u32, slot: u32) {
        let shard = self.select_shard(hash);
        insert_entry(&mut self.shards[shard], Entry { hash, slot });
        self.entry_count += 1;
        if self.entry_count > self.shards.len() * SHARD_LOAD {
            self.split_shard();
        }
    }

    #[inline(always)]
    pub fn remove_slot(&mut self, hash: u32, slot: u32) {
        let shard = self.select_shard(hash);
        match self.shards[shard].find_entry(spread_hash(hash), |entry| entry.slot == slot) {
            Ok(entry) => entry.remove(),
            Err(_) => panic!("slot {slot} with hash {hash:#x} is not indexed"),
        };
        self.entry_count -= 1;
    }

    #[inline(always)]
    fn select_shard(&self, hash: u32) -> usize {
        let shard = hash as usize & self.shard_mask;
        let fallback = shard & (self.shard_mask >> 1);
        std::hint::select_unpredictable(shard < self.shards.len(), shard, fallback)
    }

    #[cold]
    fn split_shard(&mut self) {
        self.shard_mask = (self.shards.len() + 1).next_power_of_two() - 1;
        let source = self.shards.len() & (self.shard_mask >> 1);
        self.shards.push(HashTable::with_capacity(SHARD_LOAD));
        let empty_shard = HashTable::with_capacity(SHARD_LOAD);
        for entry in std::mem::replace(&mut self.shards[source], empty_shard) {
            let shard = self.select_shard(entry.hash);
            insert_entry(&mut self.shards[shard], entry);
        }
    }
}
