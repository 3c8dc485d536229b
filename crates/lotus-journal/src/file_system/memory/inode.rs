//! The contents of one in-memory file, and what a power loss may leave of them.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;

/// The unit that a disk writes atomically.
const SECTOR_SIZE: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Inode {
    /// What a read returns.
    pub bytes: Vec<u8>,
    /// For each unsynced sector, its earlier versions. The first is the durable one.
    sector_versions: BTreeMap<usize, Vec<[u8; SECTOR_SIZE]>>,
    /// What the disk holds of each sector whose write-back failed. Linux marks such a page clean:
    /// reads return it until it is evicted, and no later sync writes it.
    failed_sectors: BTreeMap<usize, [u8; SECTOR_SIZE]>,
    /// A read that includes this offset fails with `EIO`.
    pub unreadable_offset: Option<usize>,
    synced_length: usize,
    pub handle_count: usize,
}

impl Inode {
    pub fn write_at(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.save_versions(range.clone());
        if range.end > self.bytes.len() {
            self.bytes.resize(range.end, 0);
        }
        self.bytes[range].copy_from_slice(bytes);
    }

    pub fn set_length(&mut self, length: usize) {
        self.save_versions(length..self.bytes.len());
        self.bytes.resize(length, 0);
    }

    pub fn sync_range(&mut self, range: Range<usize>) {
        for sector in get_sectors(range) {
            self.sector_versions.remove(&sector);
        }
    }

    pub fn sync_data(&mut self) {
        self.sector_versions.clear();
        self.synced_length = self.bytes.len();
    }

    /// Marks the unsynced sectors clean without writing them, and returns whether there were any.
    pub fn fail_write_back(&mut self) -> bool {
        let sectors = std::mem::take(&mut self.sector_versions);
        self.failed_sectors.extend(sectors.iter().map(|(sector, versions)| (*sector, versions[0])));
        !sectors.is_empty()
    }

    pub fn evict_cache(&mut self, end_offset: usize) {
        let cached_sectors = self.failed_sectors.split_off(&end_offset.div_ceil(SECTOR_SIZE));
        for (sector, version) in std::mem::replace(&mut self.failed_sectors, cached_sectors) {
            let bytes = self.bytes.iter_mut().skip(sector * SECTOR_SIZE);
            bytes.zip(version).for_each(|(byte, durable_byte)| *byte = durable_byte);
        }
    }

    /// Keeps all unsynced changes, none, or an independent version of each sector and the length.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        self.evict_cache(usize::MAX);
        let keep_probability = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let is_torn = keep_probability > 0.0;
        let length = if random.random_bool(keep_probability) {
            self.bytes.len()
        } else if is_torn && self.bytes.len() > self.synced_length {
            random.random_range(self.synced_length..self.bytes.len())
        } else {
            self.synced_length
        };
        self.bytes.resize(length, 0);
        for (sector, versions) in &self.sector_versions {
            let range =
                (sector * SECTOR_SIZE).min(length)..((sector + 1) * SECTOR_SIZE).min(length);
            if !random.random_bool(keep_probability) {
                let version = if is_torn { random.random_range(0..versions.len()) } else { 0 };
                self.bytes[range.clone()].copy_from_slice(&versions[version][..range.len()]);
            }
        }
        self.sync_data();
    }

    fn save_versions(&mut self, range: Range<usize>) {
        for sector in get_sectors(range) {
            let present = self.bytes.get(sector * SECTOR_SIZE..).unwrap_or_default();
            let length = present.len().min(SECTOR_SIZE);
            let mut version = [0; SECTOR_SIZE];
            version[..length].copy_from_slice(&present[..length]);
            let versions = self.sector_versions.entry(sector).or_default();
            versions.extend(self.failed_sectors.remove(&sector));
            versions.push(version);
        }
    }
}

fn get_sectors(range: Range<usize>) -> Range<usize> {
    if range.is_empty() { 0..0 } else { range.start / SECTOR_SIZE..range.end.div_ceil(SECTOR_SIZE) }
}
