//! Archives and snapshots on an intact disk.

use std::sync::Arc;

use lotus_journal::*;

use crate::node::*;

#[test]
fn reads_from_any_index_across_frames_and_files() {
    let disk = create_disk();
    let options = StoreOptions { archive_file_size: 300 << 10, ..StoreOptions::for_simulation() };
    let get_length =
        |index: u64| if index.is_multiple_of(997) { 200_000 } else { index as usize % 700 };
    let entries: Vec<Entry> =
        (1..=3000).map(|index| create_entry(index, 1, get_length(index))).collect();
    let archive = Node::with_options(&disk, options).store.get_archive(GROUP);
    for end in [1, 2, 2, 900, 901, 3000] {
        archive.append(&entries[..end]).unwrap();
    }
    assert!(find_files(&disk, "entries").len() > 3);

    for archive in [archive, read(&disk).unwrap().get_archive(GROUP)] {
        for start in (0..3000).step_by(7) {
            let actual = archive.read(start as u64 + 1, start * 20).unwrap();
            assert_eq!(actual, entries[start..][..actual.len().max(1)]);
            let size: usize = actual[..actual.len() - 1].iter().map(|entry| entry.data.len()).sum();
            assert!(size <= start * 20, "read {size} bytes from index {}", start + 1);
        }
        assert_eq!(archive.read(1, usize::MAX).unwrap(), entries);
        assert_eq!(archive.read(3001, usize::MAX).unwrap(), []);
    }
}

#[test]
fn serves_readers_while_another_thread_appends() {
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions::for_simulation();
    let store = open_store(Arc::new(OsFileSystem), directory.path(), IDENTITY, options).unwrap();
    let (archive, entries) = (store.get_archive(GROUP), create_entries(1..=500, 1));

    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                let mut actual = Vec::new();
                while actual.len() < entries.len() {
                    actual.extend(archive.read(actual.len() as u64 + 1, 1000).unwrap());
                    std::thread::yield_now();
                }
                assert_eq!(actual, entries);
            });
        }
        entries.chunks(13).for_each(|chunk| archive.append(chunk).unwrap());
    });
}

#[test]
fn refuses_changes_after_a_failed_append_and_when_read_offline() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    archive.append(&create_entries([1], 1)).unwrap();
    disk.set_capacity(Some(0));
    assert!(matches!(archive.append(&create_entries([2], 1)), Err(Error::Io { .. })));
    disk.set_capacity(None);

    for archive in [archive, read(&disk).unwrap().get_archive(GROUP)] {
        assert!(matches!(archive.append(&create_entries([2], 1)), Err(Error::ReadOnly { .. })));
        assert_eq!(read_archive(&archive).unwrap(), create_entries([1], 1));
    }
}

#[test]
fn keeps_other_snapshots_readable_when_one_is_corrupt() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    archive.write_snapshot(100, b"later").unwrap();
    archive.write_snapshot(9, b"earlier").unwrap();
    disk.corrupt_byte(&find_files(&disk, "snapshot")[1], 66).unwrap();

    assert_eq!(archive.list_snapshots().unwrap(), [9, 100]);
    assert!(archive.read_snapshot(100).unwrap_err().is_damage());
    assert_eq!(archive.read_snapshot(9).unwrap(), b"earlier");
    archive.remove_snapshot(100).unwrap();
    assert_eq!(archive.list_snapshots().unwrap(), [9]);
}

#[test]
fn lists_a_snapshot_only_if_all_of_it_survived_a_power_loss() {
    let expected = create_entry(1, 1, 300_000).data;
    for seed in 0..60 {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        disk.fail_after(seed % 15);
        let is_written = archive.write_snapshot(7, &expected).is_ok();
        disk.lose_power(seed);

        let archive = open(&disk).unwrap().get_archive(GROUP);
        if is_written || !archive.list_snapshots().unwrap().is_empty() {
            assert!(archive.read_snapshot(7).unwrap() == expected, "seed {seed}");
        }
        assert!(find_files(&disk, "snapshot").len() == archive.list_snapshots().unwrap().len());
    }
}
