//! What Linux really does on a failed write-back and on a bad sector.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use lotus_journal::*;

use crate::damage::{assert_damaged_with_prefix, create_log};
use crate::node::*;

#[test]
fn keeps_entries_in_the_log_whose_archive_sync_failed_before_a_restart() {
    let (disk, entries) = (create_disk(), create_entries(1..=10, 1));
    let mut node = Node::with_disk(&disk);
    node.append_each(&entries);
    let archive = node.store.get_archive(GROUP);
    archive.append(&entries[..2]).unwrap();
    disk.fail_next_write_back(ErrorKind::Other);
    archive.append(&entries).unwrap_err();

    disk.crash_process();
    open(&disk).unwrap();
    disk.lose_power(0);

    assert_eq!(read_log(&open(&disk).unwrap(), GROUP).unwrap(), entries);
}

#[test]
fn repeats_the_part_of_a_copy_whose_sync_failed() {
    let (disk, path) = (create_disk(), Path::new("/archive/day"));
    let options = StoreOptions { archive_file_size: 8 << 20, ..StoreOptions::for_simulation() };
    let archive = Node::with_options(&disk, options).store.get_archive(GROUP);
    let entries = Vec::from_iter((1..=40).map(|index| create_entry(index, 1, 20_000)));
    archive.append(&entries).unwrap();
    let mut copy = archive.start_copy(path, 1..=40, Vec::new()).unwrap();
    assert!(copy.copy_part().unwrap());
    disk.fail_next_write_back(ErrorKind::Other);
    copy.copy_part().unwrap_err();

    let mut copy = archive.start_copy(path, 1..=40, Vec::new()).unwrap();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();
    disk.lose_power(0);

    let store = read_store(Arc::new(disk), path, IDENTITY).unwrap();
    assert!(read_log(&store, GROUP).unwrap() == entries);
}

#[test]
fn treats_a_write_back_that_finds_no_space_as_a_failed_sync() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    archive.append(&create_entries([1], 1)).unwrap();
    disk.fail_next_write_back(ErrorKind::StorageFull);

    let error = archive.append(&[create_entry(2, 1, 100_000)]).unwrap_err();

    assert!(error.to_string().starts_with("cannot sync") && !error.is_disk_full(), "{error}");
}

#[test]
fn records_no_clean_stop_after_a_background_sync_has_failed() {
    let disk = create_disk();
    let options =
        StoreOptions { durability: Durability::Written, ..StoreOptions::for_simulation() };
    let mut node = Node::with_options(&disk, options);
    node.run_until_idle();
    node.journal.append(GROUP, None, &create_entries(1..=30, 1));
    for _ in 0..2 {
        node.run_turn(WRITE_LATENCY);
        node.advance_time(WRITE_LATENCY);
    }
    disk.fail_next_write_back(ErrorKind::Other);
    assert!(node.run_job());

    assert!(node.journal.close().is_err());
    disk.lose_power(0);
    assert!(open(&disk).unwrap().get_group(GROUP).is_damaged);
}

#[test]
fn repairs_entries_and_snapshots_that_have_a_bad_sector() {
    let options = StoreOptions { archive_file_size: 150_000, ..StoreOptions::for_simulation() };
    let entries = Vec::from_iter((1..=6).map(|index| create_entry(index, 1, 40_000)));
    for (offset, lost_index) in [(0, 1), (100_000, 3)] {
        let disk = create_disk();
        let archive = Node::with_options(&disk, options).store.get_archive(GROUP);
        archive.append(&entries).unwrap();
        archive.write_snapshot(6, &[7; 200_000]).unwrap();
        for prefix in ["entries", "snapshot"] {
            disk.make_unreadable(&find_files(&disk, prefix)[0], offset).unwrap();
        }

        archive.scrub(1, usize::MAX).unwrap();
        archive.isolate_damage().unwrap();

        assert_eq!(archive.get_coverage().gaps, [lost_index..=lost_index]);
        archive.fill_gap(&entries).unwrap();
        assert!(read_archive(&archive).unwrap() == entries);
        assert!(archive.verify_snapshot(6).unwrap_err().is_damage());
        assert!(archive.read_snapshot(6).unwrap_err().is_damage());
    }
}

#[test]
fn reports_a_bad_sector_in_the_write_ahead_log_as_damage() {
    let entries = create_entries(1..=8, 1);
    // The page at offset 4096 holds only the last frame, whose loss would pass for a torn tail.
    for (prefix, offset, intact_count) in
        [("manifest", 70, 0), ("segment", 70, 0), ("segment", 4096, 7)]
    {
        let disk = create_log(&entries);
        disk.make_unreadable(&find_files(&disk, prefix)[0], offset).unwrap();

        assert_damaged_with_prefix(&disk, &entries[..intact_count]);
    }
}

#[test]
fn stores_the_recoveries_atomically_on_a_full_disk() {
    for operation_count in 0.. {
        let disk = create_disk();
        let file = open(&disk).unwrap().get_state_file();
        file.write_recoveries(b"first").unwrap();
        disk.set_capacity(Some(disk.get_used_bytes()));
        assert!(file.write(b"state").unwrap_err().is_disk_full());

        disk.fail_after(operation_count);
        let is_complete = file.write_recoveries(b"first, second").is_ok();
        disk.lose_power(operation_count);

        disk.set_capacity(None);
        let actual = open(&disk).unwrap().get_state_file().read_recoveries().unwrap().unwrap();
        assert!(actual == b"first, second" || (!is_complete && actual == b"first"), "{actual:?}");
        if is_complete {
            break;
        }
        assert!(operation_count < 50, "the full disk refuses the recoveries");
    }
}
