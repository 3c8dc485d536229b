//! The durability model that the crash fuzzer and the simulator depend on.

use std::collections::BTreeSet;
use std::path::Path;

use lotus_journal::*;

/// Returns the distinct results of `observe` over many power losses.
fn collect_outcomes<T: Ord>(
    disk: &MemoryFileSystem,
    observe: impl Fn(&MemoryFileSystem) -> T,
) -> Vec<T> {
    let outcomes = (0..500).map(|seed| {
        let copy = disk.copy_disk();
        copy.lose_power(seed);
        observe(&copy)
    });
    outcomes.collect::<BTreeSet<T>>().into_iter().collect()
}

#[test]
fn keeps_synced_sectors_and_any_version_of_each_unsynced_one() {
    let (disk, path) = (MemoryFileSystem::new(), Path::new("/file"));
    let file = disk.open_file(path, OpenMode::Create).unwrap();
    file.write_at(&[1; 1536], 0).unwrap();
    file.sync_data().unwrap();
    disk.sync_directory(Path::new("/")).unwrap();
    file.write_at(&[2; 1536], 0).unwrap();
    file.sync_range(0, 512).unwrap();
    file.write_at(&[3; 512], 1024).unwrap();

    let actual = collect_outcomes(&disk, |disk| {
        let mut bytes = [0; 1536];
        disk.open_file(path, OpenMode::Read).unwrap().read_at(&mut bytes, 0).unwrap();
        [bytes[0], bytes[512], bytes[1024]]
    });

    assert_eq!(actual, [[2, 1, 1], [2, 1, 2], [2, 1, 3], [2, 2, 1], [2, 2, 2], [2, 2, 3]]);
}

#[test]
fn loses_names_until_their_directory_is_synced_and_renames_atomically() {
    let (disk, root) = (MemoryFileSystem::new(), Path::new("/"));
    let list_names = |disk: &MemoryFileSystem| disk.list_directory(root).unwrap().join(",");
    disk.open_file(Path::new("/old"), OpenMode::Create).unwrap().sync_data().unwrap();
    assert_eq!(collect_outcomes(&disk, list_names), ["", "old"]);

    disk.sync_directory(root).unwrap();
    disk.rename_file(Path::new("/old"), Path::new("/new")).unwrap();
    assert_eq!(collect_outcomes(&disk, list_names), ["new", "old"]);

    disk.sync_directory(root).unwrap();
    assert_eq!(collect_outcomes(&disk, list_names), ["new"]);
}

#[test]
fn loses_a_synced_file_with_its_unsynced_directory() {
    let (disk, directory) = (MemoryFileSystem::new(), Path::new("/directory"));
    disk.create_directory(directory).unwrap();
    disk.open_file(&directory.join("file"), OpenMode::Create).unwrap();
    disk.sync_directory(directory).unwrap();

    assert_eq!(collect_outcomes(&disk, |disk| disk.list_files().len()), [0, 1]);
}

#[test]
fn rejects_writes_through_a_handle_from_before_a_crash() {
    let disk = MemoryFileSystem::new();
    let file = disk.open_file(Path::new("/file"), OpenMode::Create).unwrap();
    disk.crash_process();

    assert!(file.write_at(&[1], 0).is_err());
    assert_eq!(disk.get_used_bytes(), 0);
}
