//! A data directory: the manifest, log segments, archive files and snapshots.
//!
//! The input is a list of steps that write to an in-memory disk. Most steps compute valid checksums
//! for their payload, so the fuzzer reaches the parsers behind them.

use crate::chunks::{create_step, join_chunks, split_steps};
use lotus_journal::format::{
    FRAME_ALIGNMENT, FRAME_HEADER_SIZE, FileKind, FileLabel, FrameCodec, FrameHeader, PADDING_BYTE,
    Record, RecordKind, decode_value, encode_file_header, encode_value,
};
use lotus_journal::{
    ClusterId, Entry, FileSystem, GroupId, HardState, Identity, LogPosition, MemoryFileSystem,
    OpenMode, StoreContents, StoreOptions, StoredGroup, open_store, read_store,
};
use std::{collections::BTreeMap, path::Path, sync::Arc};

const IDENTITY: Identity = Identity { cluster_id: ClusterId([7; 16]), node_id: 3 };
const GROUP: GroupId = GroupId(5);

/// The path, kind, generation and index of each file. The low three bits of an operation select one.
const FILES: [(&str, FileKind, u64, u64); 8] = [
    ("/data/log/manifest", FileKind::Manifest, 0, 0),
    ("/data/log/segment-000000000001", FileKind::Segment, 1, 0),
    ("/data/log/segment-000000000002", FileKind::Segment, 2, 0),
    ("/data/group-5/entries-000000000001-000000000002", FileKind::Entries, 1, 1),
    ("/data/group-5/entries-000000000003", FileKind::Entries, 3, 3),
    ("/data/group-5/snapshot-000000000002", FileKind::Snapshot, 0, 2),
    ("/data/log/segment-000000000003", FileKind::Segment, 3, 0),
    ("/data/log/segment-000000000004", FileKind::Segment, 4, 0),
];

/// Appends the payload with no header or checksum.
const RAW: u8 = 1 << 3;
/// Inverts the last byte of the file afterwards.
const CORRUPT: u8 = 1 << 4;
/// Appends two blocks of padding afterwards.
const PAD: u8 = 1 << 5;

fn create_disk(input: &[u8]) -> Arc<MemoryFileSystem> {
    let mut files = BTreeMap::<_, Vec<u8>>::new();
    for (operation, mut payload) in split_steps(input) {
        let (path, kind, generation, index) = FILES[usize::from(operation & 7) % FILES.len()];
        let group = if index == 0 { GroupId(0) } else { GROUP };
        let label = FileLabel { kind, identity: IDENTITY, group, index };
        let bytes = files.entry(Path::new(path)).or_default();
        if operation & RAW != 0 {
            bytes.extend_from_slice(payload);
        } else if matches!(kind, FileKind::Manifest | FileKind::Snapshot) {
            *bytes = [&encode_file_header(label, payload)[..], payload].concat();
        } else {
            if bytes.is_empty() {
                bytes.extend(encode_file_header(label, &[]));
            }
            let (position, synced_position, replay_position) =
                decode_value(&mut payload).unwrap_or_default();
            let offset = bytes.len().next_multiple_of(FRAME_ALIGNMENT);
            bytes.resize(offset + FRAME_HEADER_SIZE, 0);
            bytes.extend_from_slice(payload);
            let header = FrameHeader { position, synced_position, replay_position };
            FrameCodec::new(label, generation).seal_frame(
                &mut bytes[offset..],
                offset as u64,
                header,
            );
        }
        if operation & PAD != 0 {
            bytes.extend([PADDING_BYTE; 8192]);
        }
        if let Some(byte) = bytes.last_mut().filter(|_| operation & CORRUPT != 0) {
            *byte = !*byte;
        }
    }
    let disk = Arc::new(MemoryFileSystem::new());
    for directory in ["/data", "/data/log", "/data/group-5"] {
        disk.create_directory(Path::new(directory)).unwrap();
    }
    for (path, bytes) in files {
        disk.open_file(path, OpenMode::Create).unwrap().write_at(&bytes, 0).unwrap();
    }
    disk
}

/// Returns the state of every group, whose entries must follow its archive consecutively.
fn list_groups(store: &StoreContents) -> Vec<(GroupId, StoredGroup)> {
    let read_group = |group| {
        let stored = store.get_group(group);
        assert_eq!(stored.base, store.get_archive(group).get_last_position());
        let indexes = stored.entries.iter().map(|entry| entry.index);
        assert!(indexes.eq(stored.base.index + 1..=stored.get_last_position().index), "{stored:?}");
        let commit_range = stored.base.index..=stored.get_last_position().index;
        assert!(commit_range.contains(&stored.hard_state.commit), "{stored:?}");
        (group, stored)
    };
    store.list_groups().into_iter().map(read_group).collect()
}

/// Returns whether the whole archive is readable. What is read must be consecutive.
fn check_archive(store: &StoreContents) -> bool {
    let archive = store.get_archive(GROUP);
    let mut next_index = 1;
    while next_index <= archive.get_last_position().index {
        let Ok(entries) = archive.read(next_index, 16) else { return false };
        assert!(!entries.is_empty(), "no progress at index {next_index}");
        for entry in entries {
            assert_eq!(entry.index, next_index);
            next_index += 1;
        }
    }
    true
}

/// An offline read agrees with an open, a second open sees what the first returned, and the
/// damage that a read has found can be repaired. Returns whether the directory is undamaged and has
/// entries and a snapshot.
pub fn check_store(input: &[u8]) -> bool {
    let (disk, directory) = (create_disk(input), Path::new("/data"));
    let offline = read_store(disk.clone(), directory, IDENTITY).ok();
    let is_valid = offline.as_ref().is_some_and(|store| {
        check_archive(store)
            && !store.get_group(GROUP).entries.is_empty()
            && store.get_archive(GROUP).read_snapshot(2).is_ok()
    });
    let offline_groups = offline.as_ref().map(list_groups);

    let options = StoreOptions { segment_size: 1024, ..StoreOptions::for_simulation() };
    let open = || open_store(disk.clone(), directory, IDENTITY, options);
    // Only a header of another version or owner prevents an open.
    let Ok(first_groups) = open().map(|store| list_groups(&store)) else {
        assert_eq!(offline_groups, None);
        return false;
    };
    assert_eq!(offline_groups.as_ref().unwrap_or(&first_groups), &first_groups);
    let store = open().expect("a store that was opened opens again");
    assert_eq!(list_groups(&store), first_groups);
    if !check_archive(&store) {
        let archive = store.get_archive(GROUP);
        archive.isolate_damage().unwrap();
        archive.fill_gap(&[create_entry(1), create_entry(2)]).unwrap();
        assert!(check_archive(&store), "filling the gaps did not repair the archive");
    }
    is_valid
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_value(value, &mut bytes);
    bytes
}

fn create_entry(index: u64) -> Entry {
    Entry { index, term: 1, configuration: Default::default(), data: "\0data".into() }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_frame = |file, position: u64, payload: &[u8]| {
        create_step(file, &[&encode(&(position, position, 0u64))[..], payload].concat())
    };
    let encode_record = |kind, index| {
        let hard_state = Some(HardState { term: 1, vote: 1, commit: index - 1 });
        encode(&Record {
            group: GROUP,
            kind,
            hard_state,
            entries: vec![create_entry(index)].into(),
        })
    };
    let stored =
        StoredGroup { is_created: true, entries: vec![create_entry(1)], ..StoredGroup::default() };
    // The fields of the manifest: first and quarantine generation, damage flag, groups.
    let manifest = encode(&(Some(1u64), 0u64, false, BTreeMap::from([(GROUP, stored)])));
    let stream = [
        encode_record(RecordKind::FirstAppend, 2),
        encode_record(RecordKind::Checkpoint(LogPosition { term: 1, index: 2 }), 3),
        encode_record(RecordKind::CompressedAppend, 4),
    ]
    .concat();
    let label =
        FileLabel { kind: FileKind::Segment, identity: IDENTITY, group: GroupId(0), index: 0 };
    let segment_header = encode_file_header(label, &[]);
    vec![join_chunks(&[
        create_step(0, &manifest),
        create_frame(1, 0, &stream[..20]),
        create_frame(2, 20, &stream[20..]),
        // A segment whose records reach its end counts as truncated.
        create_step(RAW | PAD | 1, &[]),
        create_step(RAW | PAD | 2, &[]),
        create_step(RAW | PAD | 6, &segment_header),
        create_step(RAW | PAD | 7, &segment_header),
        create_frame(3, 1, &encode(&create_entry(1))),
        create_frame(3, 2, &encode(&create_entry(2))),
        create_frame(4, 3, &encode(&create_entry(3))),
        create_step(5, b"snapshot"),
    ])]
}
