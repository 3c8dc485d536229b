//! Damage at the end of the write-ahead log, where no later frame reveals it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::format::{FRAME_HEADER_SIZE, FileKind, FileLabel, encode_file_header};
use lotus_journal::*;

use crate::damage::{BLOCK_SIZE, assert_damaged_with_prefix, create_log};
use crate::node::*;

fn open_segment(disk: &MemoryFileSystem, index: usize) -> Arc<dyn File> {
    disk.open_file(&find_files(disk, "segment")[index], OpenMode::Write).unwrap()
}

fn zero_first_segment_from(disk: &MemoryFileSystem, offset: u64) {
    let file = open_segment(disk, 0);
    file.write_at(&vec![0; (file.get_length().unwrap() - offset) as usize], offset).unwrap();
}

#[test]
fn reports_a_zeroed_tail_after_a_clean_stop() {
    for durability in [Durability::Synced, Durability::Written] {
        let disk = create_disk();
        let options = StoreOptions { durability, ..StoreOptions::for_simulation() };
        let mut node = Node::with_options(&disk, options);
        node.append_each(&create_entries(1..=5, 1));
        node.journal.close().unwrap();
        disk.lose_power(0);

        zero_first_segment_from(&disk, BLOCK_SIZE);

        assert_damaged_with_prefix(&disk, &[]);
    }
}

#[test]
fn reports_a_zeroed_tail_that_was_synced_100_ms_before_a_crash() {
    let (disk, entries) = (create_disk(), create_entries(1..=3, 1));
    let mut node = Node::with_disk(&disk);
    for (index, entry) in entries.chunks(1).enumerate() {
        node.append_each(entry);
        node.advance_time(Duration::from_millis(100));
        node.run_until_idle();
        let disk = disk.copy_disk();
        disk.lose_power(0);

        zero_first_segment_from(&disk, (index as u64 + 1) * BLOCK_SIZE);

        assert_damaged_with_prefix(&disk, &entries[..index]);
    }
}

#[test]
fn reports_missing_last_segments_of_a_grown_log() {
    // Each entry takes most of a segment, so the log grows before any position is recorded.
    let entries = Vec::from_iter((1..=6).map(|index| create_entry(index, 1, 14_300)));
    for kept_count in [4, 5] {
        let disk = create_log(&entries);
        for path in &find_files(&disk, "segment")[kept_count..] {
            disk.remove_file(path).unwrap();
        }
        assert_damaged_with_prefix(&disk, &entries[..kept_count]);
    }
}

#[test]
fn reports_each_inverted_bit_of_the_last_write() {
    // The first frame of the log, a later one, and the first of the second segment.
    for entry_count in [1, 5, 32] {
        let original = create_log(&create_entries(1..=entry_count, 1));
        let frame_offset = ((entry_count - 1) % 31 + 1) * BLOCK_SIZE;
        for bit_index in 0..(FRAME_HEADER_SIZE as u64 + 100) * 8 {
            let disk = original.copy_disk();
            let (file, mut byte) = (open_segment(&disk, entry_count as usize / 32), [0]);
            let offset = frame_offset + bit_index / 8;
            file.read_at(&mut byte, offset).unwrap();
            file.write_at(&[byte[0] ^ (1 << (bit_index % 8))], offset).unwrap();

            assert!(read(&disk).is_err_and(|error| error.is_damage()), "bit {bit_index}");
        }
    }
}

#[test]
fn reports_corruption_of_any_length_in_each_sector_of_the_last_write() {
    let entries = [create_entry(1, 1, 100), create_entry(2, 1, 1500)];
    for durability in [Durability::Synced, Durability::Written] {
        let original = create_disk();
        let options = StoreOptions { durability, ..StoreOptions::for_simulation() };
        Node::with_options(&original, options).append_each(&entries);
        original.crash_process();
        // These offsets are in the last write under both alignments.
        for offset in (2 * BLOCK_SIZE..4 * BLOCK_SIZE).step_by(7) {
            for length in [1, 8, 100, 512, 2000] {
                let disk = original.copy_disk();
                let (file, mut bytes) = (open_segment(&disk, 0), vec![0; length]);
                file.read_at(&mut bytes, offset).unwrap();
                bytes.iter_mut().for_each(|byte| *byte ^= 0x5a);
                file.write_at(&bytes, offset).unwrap();

                let is_damaged = read(&disk).is_err_and(|error| error.is_damage());

                assert!(is_damaged, "{durability:?}, offset {offset}, length {length}");
            }
        }
    }
}

#[test]
fn reports_no_damage_for_any_subset_of_a_write_to_a_recycled_segment() {
    // The sectors that the write of the last entry changes held frames of another length.
    let disk = create_log(&[create_entry(1, 1, 10_000)]);
    let mut node = Node::with_disk(&disk);
    node.append_each(&[create_entry(2, 1, 100)]);
    let old_file = open_segment(&disk.copy_disk(), 0);
    node.append_each(&[create_entry(3, 1, 1500)]);
    for old_sectors in 0..16 {
        let disk = disk.copy_disk();
        for index in (0..4).filter(|index| old_sectors >> index & 1 == 1) {
            let (offset, mut sector) = ((2 + index) * BLOCK_SIZE, [0; BLOCK_SIZE as usize]);
            old_file.read_at(&mut sector, offset).unwrap();
            assert_ne!(sector, [0; BLOCK_SIZE as usize]);
            open_segment(&disk, 0).write_at(&sector, offset).unwrap();
        }

        let entry_count = read(&disk).unwrap().get_group(GROUP).entries.len();

        assert_eq!(entry_count, if old_sectors == 0 { 3 } else { 2 }, "{old_sectors:04b}");
    }
}

#[test]
fn completes_a_last_write_of_which_one_sector_reads_as_its_earlier_contents() {
    let options =
        StoreOptions { block_size: 4096, segment_size: 64 << 10, ..StoreOptions::for_simulation() };
    for length in [1, 400, 472, 1500, 3280, 3400, 9000] {
        // The sectors of the last write held frames of an earlier generation, with their parity.
        let (disk, entries) = (create_disk(), [(1, 14_000), (2, 100), (3, length)]);
        let entries = entries.map(|(index, length)| create_entry(index, 1, length));
        Node::with_options(&disk, options).append_each(&entries[..1]);
        disk.crash_process();
        let mut node = Node::with_options(&disk, options);
        node.append_each(&entries[1..2]);
        let old_file = open_segment(&disk.copy_disk(), 0);
        node.append_each(&entries[2..]);
        let read_entries = |sector_indexes: &[u64]| {
            let disk = disk.copy_disk();
            for offset in sector_indexes.iter().map(|index| 2 * 4096 + index * 512) {
                let mut sector = [0; 512];
                old_file.read_at(&mut sector, offset).unwrap();
                open_segment(&disk, 0).write_at(&sector, offset).unwrap();
            }
            read(&disk).unwrap().get_group(GROUP).entries.clone()
        };

        for index in 0..24 {
            assert_eq!(read_entries(&[index]), entries, "length {length}, sector {index}");
        }
        assert_eq!(read_entries(&[0, 1]), entries[..2], "length {length}");
    }
}

#[test]
fn reuses_no_segment_with_a_corrupt_unused_sector() {
    let disk = create_log(&create_entries([1], 1));
    disk.corrupt_byte(&find_files(&disk, "segment")[0], 7 * BLOCK_SIZE).unwrap();

    // The next write of this log would go to that sector.
    Node::with_disk(&disk).append_each(&create_entries(2..=7, 1));

    assert_eq!(read(&disk.copy_disk()).unwrap().get_group(GROUP).entries.len(), 7);
}

#[test]
fn reports_each_sector_of_the_last_write_that_reads_as_erased() {
    let entries = [create_entry(1, 1, 100), create_entry(2, 1, 1500)];
    for (sector_index, byte) in (2..6).flat_map(|index| [(index, 0), (index, 0xff)]) {
        let disk = create_log(&entries);

        open_segment(&disk, 0)
            .write_at(&[byte; BLOCK_SIZE as usize], sector_index * BLOCK_SIZE)
            .unwrap();

        assert_damaged_with_prefix(&disk, &entries[..1]);
    }
}

#[test]
fn reports_a_zeroed_tail_that_was_synced_just_before_a_crash() {
    let disk = create_log(&create_entries([1], 1));

    zero_first_segment_from(&disk, BLOCK_SIZE);

    assert_damaged_with_prefix(&disk, &[]);
}

#[test]
fn opens_full_segments_of_format_1_that_have_a_custom_size() {
    let options = StoreOptions::for_simulation();
    // 62 entries fill the active segment too, so only the configured size shows that it is whole.
    for (entry_count, segment_size) in [(70, 2 * options.segment_size), (62, options.segment_size)]
    {
        let entries = create_entries(1..=entry_count, 1);
        let disk = create_log(&entries);
        let header = encode_file_header(FileLabel::new(FileKind::Segment, IDENTITY), &[]);
        (0..4).for_each(|index| open_segment(&disk, index).write_at(&header, 0).unwrap());

        let (files, path) = (Arc::new(disk.clone()), Path::new(DIRECTORY));
        read_store_with_segment_size(files, path, IDENTITY, segment_size).unwrap();
        let store = Node::with_options(&disk, StoreOptions { segment_size, ..options }).store;

        assert!(!store.get_group(GROUP).is_damaged);
        assert_eq!(read_log(&store, GROUP).unwrap(), entries);
    }
}

#[test]
fn tells_an_offline_reader_that_a_reboot_may_have_lost_unsynced_appends() {
    let disk = create_disk();
    let options =
        StoreOptions { durability: Durability::Written, ..StoreOptions::for_simulation() };
    let mut node = Node::with_options(&disk, options);
    node.append_each(&create_entries([1], 1));
    node.journal.close().unwrap();
    disk.crash_process();
    Node::with_options(&disk, options).append_each(&create_entries([2], 1));
    disk.crash_process();
    assert!(!read(&disk).unwrap().get_group(GROUP).is_damaged);

    disk.lose_power(0);

    assert!(read(&disk).unwrap().get_group(GROUP).is_damaged);
}
