//! Copies that share the files of an earlier one.

use lotus_journal::{
    Archive, ClusterId, Entry, GroupId, Identity, OsFileSystem, Store, StoreOptions, open_store,
    read_store,
};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const GROUP: GroupId = GroupId(0);
const BASE_NODE_ID: u16 = 1;

fn create_identity(node_id: u16) -> Identity {
    Identity { cluster_id: ClusterId([1; 16]), node_id }
}

/// The entries after `fork_index` depend on `node_id`.
fn create_store(directory: &Path, node_id: u16, last_index: u64, fork_index: u64) -> Store {
    let options = StoreOptions {
        archive_file_size: 4096,
        disk_reserve_size: 0,
        ..StoreOptions::for_simulation()
    };
    let path = directory.join(format!("node-{node_id}"));
    let store =
        open_store(Arc::new(OsFileSystem), &path, create_identity(node_id), options).unwrap();
    let create_entry = |index| {
        let data = vec![if index > fork_index { node_id as u8 } else { 0 }; 4000].into();
        Entry { index, term: 1, data, ..Entry::default() }
    };
    store.get_archive(GROUP).append(&Vec::from_iter((1..=last_index).map(create_entry))).unwrap();
    store
}

fn write_copy(archive: &Archive, path: &Path, base_path: &Path, first_index: u64) {
    let indexes = first_index..=archive.get_last_position().index;
    let mut copy = archive
        .start_incremental_copy(path, (base_path, BASE_NODE_ID), indexes, Vec::new())
        .unwrap();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();
}

fn list_entry_files(path: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(path.join("group-0")).unwrap().map(|entry| entry.unwrap().path());
    let mut paths =
        Vec::from_iter(paths.filter(|path| path.to_str().unwrap().contains("/entries")));
    paths.sort();
    paths
}

#[test]
fn links_only_the_files_that_are_intact_retained_and_equal_to_the_source() {
    let directory = tempfile::tempdir().unwrap();
    let [base_path, path] = ["base", "copy"].map(|name| directory.path().join(name));
    let old_store = create_store(directory.path(), BASE_NODE_ID, 100, 70);
    write_copy(&old_store.get_archive(GROUP), &base_path, &path, 1);
    let old_files = list_entry_files(&base_path);
    let get_indexes = |path: &Path| {
        let name = path.file_name().unwrap().to_str().unwrap();
        Vec::from_iter(name.split('-').filter_map(|text| text.parse::<u64>().ok()))
    };
    let damaged_file = old_files.iter().find(|path| get_indexes(path)[0] > 30).unwrap();
    fs::write(damaged_file, vec![0; 9000]).unwrap();
    let store = create_store(directory.path(), 2, 120, 70);
    let source = store.get_archive(GROUP);
    source.write_snapshot(12, b"state").unwrap();

    write_copy(&source, &path, &base_path, 12);

    let is_shared = |path: &&PathBuf| fs::metadata(path).unwrap().nlink() > 1;
    let is_usable = |path: &&PathBuf| {
        *path != damaged_file && matches!(get_indexes(path)[..], [12..=70, 12..=70])
    };
    let expected = Vec::from_iter(old_files.iter().filter(is_usable));
    assert!(expected.len() > 2, "{old_files:?}");
    assert_eq!(Vec::from_iter(old_files.iter().filter(is_shared)), expected);
    fs::remove_dir_all(base_path).unwrap();
    let copy = read_store(Arc::new(OsFileSystem), &path, create_identity(BASE_NODE_ID))
        .unwrap()
        .get_archive(GROUP);
    assert_eq!(copy.get_coverage().gaps, []);
    for index in 12..=120 {
        assert!(copy.shares_entry(&source, index).unwrap(), "entry {index}");
    }
}
