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
    disk.fail_after(0);
    assert!(matches!(archive.append(&create_entries([2], 1)), Err(Error::Io { .. })));
    disk.fail_after(u64::MAX);

    for archive in [archive, read(&disk).unwrap().get_archive(GROUP)] {
        assert!(matches!(archive.append(&create_entries([2], 1)), Err(Error::ReadOnly { .. })));
        assert_eq!(read_archive(&archive).unwrap(), create_entries([1], 1));
    }
}

#[test]
fn reads_no_entry_for_a_snapshot_in_the_term_of_the_previous_one() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    let mut entries = [create_entries(1..=100, 1), create_entries(101..=400, 2)].concat();
    entries[150..].iter_mut().for_each(|entry| entry.configuration.voters = 7);
    entries.chunks(70).for_each(|batch| archive.append(batch).unwrap());

    for index in [99, 150, 151, 399] {
        let read_bytes = disk.get_read_bytes();
        archive.write_snapshot(index, b"state").unwrap();

        assert!(index <= 150 || disk.get_read_bytes() - read_bytes < 200);
        let (_, origin) = archive.find_last_origin(index).unwrap().unwrap();
        assert_eq!(origin.get_end(), Some((&entries[index as usize - 1]).into()));
    }
    for index in [99, 150, 151, 399] {
        archive.remove_snapshot(index).unwrap();
    }
    archive.write_snapshot(400, b"state").unwrap();
    let term_ends = [(1, 100), (2, 400)].map(|(term, index)| LogPosition { term, index }).into();
    let (_, origin) = archive.find_last_origin(400).unwrap().unwrap();
    assert_eq!(origin.terms, TermTable { first_index: 1, term_ends });
}

#[test]
fn keeps_other_snapshots_readable_when_one_is_corrupt() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    archive.write_snapshot(100, b"later").unwrap();
    archive.write_snapshot(9, b"earlier").unwrap();
    disk.corrupt_byte(&find_files(&disk, "snapshot")[1], 66).unwrap();

    assert_eq!(archive.list_snapshots(), [9, 100]);
    assert!(archive.read_snapshot(100).unwrap_err().is_damage());
    assert_eq!(archive.read_snapshot(9).unwrap(), b"earlier");
    archive.remove_snapshot(100).unwrap();
    assert_eq!(archive.list_snapshots(), [9]);
}

#[test]
fn discards_the_snapshots_and_the_first_index_beyond_a_damaged_log_despite_a_power_loss() {
    for seed in 0..40 {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        [2, 4, 7, 9].into_iter().for_each(|index| archive.write_snapshot(index, b"state").unwrap());
        archive.append(&create_entries(1..=3, 1)).unwrap();
        archive.append(&create_entries(7..=9, 1)).unwrap();
        archive.set_first_index(7).unwrap();
        disk.corrupt_byte(&find_files(&disk, "entries")[1], 20).unwrap();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        assert_eq!([archive.get_last_position().index, archive.find_last_snapshot_index()], [3, 9]);

        disk.fail_after(seed % 20);
        let is_complete = archive.discard_snapshots_after(4).is_ok();
        disk.lose_power(seed);

        let archive = open(&disk).unwrap().get_archive(GROUP);
        if !is_complete && archive.find_last_snapshot_index() > 4 {
            archive.discard_snapshots_after(4).unwrap();
        }
        assert_eq!(archive.list_snapshots(), [2, 4], "seed {seed}");
        assert_eq!(archive.get_coverage(), Coverage::default(), "seed {seed}");
    }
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
        if is_written || !archive.list_snapshots().is_empty() {
            assert!(archive.read_snapshot(7).unwrap() == expected, "seed {seed}");
        }
        assert!(find_files(&disk, "snapshot").len() == archive.list_snapshots().len());
    }
}

#[test]
fn repeats_an_append_that_found_the_disk_full() {
    let entries = create_entries(1..=100, 1);
    for free_bytes in (0..12_000).step_by(500) {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        archive.append(&entries[..1]).unwrap();
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes / 2));
        assert!(archive.append(&entries).unwrap_err().is_disk_full());
        disk.set_capacity(None);
        archive.append(&entries).unwrap();
        disk.lose_power(free_bytes);
        assert_eq!(read_log(&read(&disk).unwrap(), GROUP).unwrap(), entries);
    }
}

/// Installs the snapshot at 150, backfills the entries before it, and removes those before 100.
fn copy_history(source: &Archive, target: &Archive, entries: &[Entry]) -> Result<()> {
    for (index, offset) in [(150, 0), (150, 600), (100, 0), (100, 600)] {
        let (part, pieces) = source.read_snapshot_part(index, offset, 600, 256)?;
        target.write_snapshot_part(part, &pieces)?;
    }
    target.append(&entries[..10])?;
    target.append(&entries[149..])?;
    entries[99..149]
        .chunks(7)
        .chain(entries.chunks(9))
        .try_for_each(|chunk| target.fill_gap(chunk))?;
    assert_eq!(target.get_coverage().gaps, []);
    target.set_first_index(100)?;
    while target.remove_expired_file()? {}
    Ok(())
}

#[test]
fn resumes_installation_backfill_and_removal_after_a_power_loss_at_any_step() {
    let (entries, snapshot) = (create_entries(1..=200, 1), create_entry(1, 1, 1000).data);
    let source = open(&create_disk()).unwrap().get_archive(GROUP);
    [100, 150].into_iter().for_each(|index| source.write_snapshot(index, &snapshot).unwrap());

    for operation_count in 0.. {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        disk.fail_after(operation_count);
        let is_complete = copy_history(&source, &archive, &entries).is_ok();
        disk.lose_power(operation_count);

        let store = open(&disk).unwrap();
        assert!(!store.get_group(GROUP).is_damaged, "after {operation_count} operations");
        let archive = store.get_archive(GROUP);
        copy_history(&source, &archive, &entries).unwrap();
        assert_eq!(archive.get_coverage(), Coverage { first_index: 100, ..Coverage::default() });
        assert_eq!(archive.read(100, usize::MAX).unwrap(), entries[99..]);
        assert_eq!(archive.read_snapshot(100).unwrap(), snapshot);
        assert!(matches!(archive.read(1, 1), Err(Error::Missing { .. })));
        if is_complete {
            break;
        }
    }
}

#[test]
fn rejects_a_received_snapshot_with_a_wrong_checksum() {
    let [source, target] = [(); 2].map(|()| open(&create_disk()).unwrap().get_archive(GROUP));
    source.write_snapshot(7, b"state").unwrap();
    let (part, _) = source.read_snapshot_part(7, 0, 100, 100).unwrap();

    assert!(target.write_snapshot_part(part, &["stale".into()]).unwrap_err().is_damage());
    assert_eq!(target.list_snapshots(), []);
}

#[test]
fn reports_the_newest_received_snapshot_beyond_its_end_before_and_after_a_restart() {
    let (entries, disk) = (create_entries(1..=200, 1), create_disk());
    let source = open(&create_disk()).unwrap().get_archive(GROUP);
    source.append(&entries).unwrap();
    let target = open(&disk).unwrap().get_archive(GROUP);
    target.append(&entries[..10]).unwrap();

    for index in [150, 100] {
        source.write_snapshot(index, b"state").unwrap();
        let (part, pieces) = source.read_snapshot_part(index, 0, 600, 256).unwrap();
        target.write_snapshot_part(part, &pieces).unwrap();
    }

    for archive in [target, open(&disk.copy_disk()).unwrap().get_archive(GROUP)] {
        assert_eq!(archive.get_detached_snapshot(), Some((&entries[149]).into()));
        archive.append(&entries[149..]).unwrap();
        assert_eq!(archive.get_detached_snapshot(), None);
    }
}

#[test]
fn scrubbing_finds_damage_in_every_file() {
    let original = create_disk();
    let archive = open(&original).unwrap().get_archive(GROUP);
    archive
        .append(&(1..=9).map(|index| create_entry(index, 1, 20_000)).collect::<Vec<_>>())
        .unwrap();
    [3, 9].into_iter().for_each(|index| archive.write_snapshot(index, &[7; 1000]).unwrap());

    let files = [find_files(&original, "entries"), find_files(&original, "snapshot")].concat();
    for path in files.iter().map(Some).chain([None]) {
        let disk = original.copy_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        path.inspect(|path| disk.corrupt_byte(path, 700).unwrap());
        let mut index = Some(1);
        while let Some(next_index) = index {
            index = archive.scrub(next_index, 1000).unwrap();
        }
        assert_eq!(archive.get_coverage() == Coverage::default(), path.is_none(), "{path:?}");
    }
}

#[test]
fn restore_raises_the_fork_count_of_a_log_that_has_forks() {
    for fork_count in 0..3 {
        let archive = open(&create_disk()).unwrap().get_archive(GROUP);
        archive.append(&create_entries(1..=3, (fork_count << 32) + 5)).unwrap();
        let (disk, archives) = (create_disk(), [(GROUP, archive)].into());

        restore_store(std::sync::Arc::new(disk.clone()), DIRECTORY.as_ref(), IDENTITY, &archives)
            .unwrap();

        let term = open(&disk).unwrap().get_group(GROUP).hard_state.term;
        assert_eq!(get_fork_count(term), fork_count + 1);
    }
}

#[test]
fn keeps_a_damaged_snapshot_that_is_replaced_or_abandoned() {
    let repairs: [fn(&Archive, SnapshotPart) -> Result<()>; 3] = [
        |archive, _| archive.write_snapshot(9, b"state"),
        |archive, part| archive.write_snapshot_part(part, &["state".into()]),
        |archive, _| archive.abandon_snapshot(9),
    ];
    for repair in repairs {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        archive.write_snapshot(9, b"state").unwrap();
        let (part, _) = archive.read_snapshot_part(9, 0, 100, 100).unwrap();
        disk.corrupt_byte(&find_files(&disk, "snapshot")[0], 66).unwrap();
        archive.read_snapshot(9).unwrap_err();

        (0..2).for_each(|_| repair(&archive, part).unwrap());

        assert_eq!(find_files(&disk, "damaged-").len(), 1);
    }
}

#[test]
fn records_the_term_of_every_earlier_entry_in_a_snapshot_also_after_a_gap() {
    let entries =
        [create_entries(1..=3, 1), create_entries(4..=6, 2), create_entries(7..=12, 5)].concat();
    let [source, target] =
        [(); 2].map(|()| Node::with_disk(&create_disk()).store.get_archive(GROUP));
    source.append(&entries[..5]).unwrap();
    source.write_snapshot(5, b"state").unwrap();
    let (part, pieces) = source.read_snapshot_part(5, 0, 1000, 7).unwrap();
    target.write_snapshot_part(part, &pieces).unwrap();
    target.append(&entries[5..]).unwrap();

    [9, 12].into_iter().for_each(|index| target.write_snapshot(index, b"later").unwrap());

    let (_, origin) = target.find_last_origin(12).unwrap().unwrap();
    let term_ends = [2, 5, 11].map(|offset| entries[offset].get_position()).into();
    assert_eq!(origin.terms, TermTable { first_index: 1, term_ends });
    assert_eq!(origin.get_end(), Some(target.get_end()));
    assert_eq!(target.read_snapshot(5).unwrap(), b"state");
}

#[test]
fn records_the_terms_of_the_entries_before_a_snapshot_that_has_none() {
    let disk = create_disk();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    let terms = [(1, 1..=70), (2, 71..=71), (4, 72..=150), (5, 151..=3000), (7, 3001..=3100)];
    let entries = terms.clone().map(|(term, indexes)| create_entries(indexes, term)).concat();
    // Like one of formats 1 to 3, a snapshot that precedes its entry has no trailer.
    archive.write_snapshot(3050, b"state").unwrap();
    entries.chunks(70).for_each(|batch| archive.append(batch).unwrap());
    assert_eq!(archive.find_last_origin(3050).unwrap(), Some((3050, SnapshotOrigin::default())));
    assert!(find_files(&disk, "entries").len() > 3);

    archive.write_snapshot(3100, b"later").unwrap();

    let (_, origin) = archive.find_last_origin(3100).unwrap().unwrap();
    let term_ends = terms.map(|(term, indexes)| LogPosition { term, index: *indexes.end() }).into();
    assert_eq!(origin.terms, TermTable { first_index: 1, term_ends });
}

#[test]
fn keeps_quarantined_entries_in_a_file_that_is_readable_under_its_original_name() {
    let (disk, entries) = (create_disk(), create_entries(1..=3, 1));

    Node::with_disk(&disk).store.get_archive(GROUP).quarantine_entries(&entries).unwrap();

    disk.lose_power(0);
    assert_eq!(read(&disk).unwrap().get_archive(GROUP).get_last_position().index, 0);
    let path = &find_files(&disk, "damaged-1-entries")[0];
    disk.rename_file(path, &path.with_file_name("entries-000000000001-000000000003")).unwrap();
    assert_eq!(read(&disk).unwrap().get_archive(GROUP).read(1, usize::MAX).unwrap(), entries);
}

#[test]
fn reports_each_missing_file_of_a_published_copy() {
    let disk = create_disk();
    let source = Node::with_disk(&disk).store.get_archive(GROUP);
    source.append(&create_entries(1..=200, 1)).unwrap();
    source.write_snapshot(5, b"state").unwrap();
    let [staging_path, path] = ["/unfinished", "/day/copy"].map(std::path::Path::new);
    source.write_copy_amendments(staging_path, b"amendments").unwrap();
    let mut copy = source.start_copy(staging_path, 5..=200, Vec::new()).unwrap();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();
    source.publish_copy(staging_path, path).unwrap();
    let read_copy = |disk| read_store(std::sync::Arc::new(disk), path, IDENTITY);
    read_copy(disk.copy_disk()).unwrap();

    let mut files = disk.list_files();
    files.retain(|(file, _)| file.starts_with(path));
    assert_eq!(files.len(), 5, "{files:?}");
    for (file, _) in files {
        let disk = disk.copy_disk();
        disk.remove_file(&file).unwrap();

        assert!(read_copy(disk).is_err_and(|error| error.is_damage()), "{file:?}");
    }
}
