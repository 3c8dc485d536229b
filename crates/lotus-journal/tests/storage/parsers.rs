//! The parsers accept arbitrary bytes, also behind a valid checksum.

use std::path::Path;

use lotus_journal::format::*;
use lotus_journal::*;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::node::*;

/// Mostly small values, which decode to something plausible, and extreme ones.
fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..3u8, 1 => Just(255), 1 => any::<u8>()], 0..300)
}

fn generate_header() -> impl Strategy<Value = FrameHeader> {
    let position = || prop_oneof![4 => 0..3u64, 1 => u64::MAX - 2..=u64::MAX, 1 => any::<u64>()];
    (position(), position(), position()).prop_map(|(position, synced_position, replay_position)| {
        FrameHeader { position, synced_position, replay_position }
    })
}

fn encode_frame(codec: FrameCodec, offset: u64, header: FrameHeader, payload: &[u8]) -> Vec<u8> {
    let mut frame = [&[0; FRAME_HEADER_SIZE], payload].concat();
    codec.seal_frame(&mut frame, offset, header);
    frame
}

proptest! {
    #[test]
    fn rejects_arbitrary_bytes(bytes in generate_bytes()) {
        let label = FileLabel::new(FileKind::Segment, IDENTITY);
        prop_assert!(decode_file(&bytes, label, Path::new("file")).unwrap_err().is_damage());
        prop_assert_eq!(FrameCodec::new(label, 1).scan_frames(&bytes, 0).count(), 0);
        let mut rest = &bytes[..];
        prop_assert_eq!(decode_value::<Record>(&mut rest).is_ok(), rest.len() < bytes.len());
    }

    #[test]
    fn finds_a_frame_only_with_its_owner_generation_and_offset(
        header in generate_header(),
        payload in generate_bytes(),
    ) {
        let label = FileLabel::new(FileKind::Segment, IDENTITY);
        let other_label = FileLabel::new(FileKind::Segment, Identity { node_id: 4, ..IDENTITY });
        let bytes = encode_frame(FrameCodec::new(label, 9), 512, header, &payload);
        let scan = |label, generation, offset| {
            FrameCodec::new(label, generation).scan_frames(&bytes, offset).collect::<Vec<_>>()
        };
        prop_assert_eq!(scan(label, 9, 512), [Frame { offset: 512, header, payload: &payload }]);
        let misplaced = [scan(other_label, 9, 512), scan(label, 8, 512), scan(label, 9, 0)];
        prop_assert_eq!(misplaced.concat(), []);
    }

    #[test]
    fn opens_consecutive_entries_from_arbitrary_checksummed_contents(
        file_choice in 0..3usize,
        header in generate_header(),
        payload in generate_bytes(),
    ) {
        let disk = create_disk();
        open(&disk).unwrap().get_archive(GROUP).append(&create_entries([1], 1)).unwrap();
        let (prefix, kind) = [
            ("manifest", FileKind::Manifest),
            ("segment", FileKind::Segment),
            ("entries", FileKind::Entries),
        ][file_choice];
        let mut label = FileLabel::new(kind, IDENTITY);
        if kind == FileKind::Entries {
            (label.group, label.index) = (GROUP, 1);
        }
        let (offset, bytes) = match kind {
            FileKind::Manifest => {
                (0, [&encode_file_header(label, &payload)[..], &payload].concat())
            }
            _ => (1024, encode_frame(FrameCodec::new(label, 1), 1024, header, &payload)),
        };
        let file = disk.open_file(&find_files(&disk, prefix)[0], OpenMode::Write).unwrap();
        file.write_at(&bytes, offset).unwrap();

        let store = open(&disk).unwrap();
        for group in store.list_groups() {
            let entries = read_log(&store, group).unwrap();
            prop_assert!(entries.iter().zip(1..).all(|(entry, index)| entry.index == index));
        }
    }
}

#[test]
fn refuses_a_file_of_another_format_version() {
    let original = create_disk();
    let store = open(&original).unwrap();
    store.get_archive(GROUP).append(&create_entries([1], 1)).unwrap();
    store.get_archive(GROUP).write_snapshot(1, b"books").unwrap();
    store.get_state_file().write(b"records").unwrap();

    for prefix in ["manifest", "segment", "entries", "snapshot", "state"] {
        let disk = original.copy_disk();
        let path = &find_files(&disk, prefix)[0];
        let (file, mut header) = (disk.open_file(path, OpenMode::Write).unwrap(), [0; 64]);
        file.read_at(&mut header, 0).unwrap();
        header[8] = 99;
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &header[..60]) as u32;
        header[60..].copy_from_slice(&checksum.to_le_bytes());
        file.write_at(&header, 0).unwrap();

        let expected = format!("{} has format version 99", path.display());
        for error in [open(&disk).err(), read(&disk).err()] {
            assert!(error.is_some_and(|error| error.to_string().contains(&expected)), "{prefix}");
        }
        assert_eq!(disk.list_files(), original.list_files());
    }
}

#[test]
fn reports_damage_for_a_manifest_with_impossible_generations() {
    for (first_generation, quarantine_generation) in [(1, 49), (u64::MAX, 0u64)] {
        let disk = create_disk();
        drop(open(&disk).unwrap());
        let mut body = Vec::new();
        let (is_damaged, group_count) = (false, 0u8);
        encode_value(
            &(Some(first_generation), quarantine_generation, is_damaged, group_count),
            &mut body,
        );
        let header = encode_file_header(FileLabel::new(FileKind::Manifest, IDENTITY), &body);
        let file = disk.open_file(&find_files(&disk, "manifest")[0], OpenMode::Write).unwrap();
        file.write_at(&[&header[..], &body].concat(), 0).unwrap();

        assert!(open(&disk).unwrap().get_group(GROUP).is_damaged);
    }
}

#[test]
fn encodes_borrowed_entries_as_the_record_that_holds_them() {
    use lotus_journal::format::{
        CompressionState, Record, RecordKind, decode_value, decompress_entries, encode_record,
    };
    use lotus_journal::{Configuration, Entry, ForcedRange, GroupId, HardState, LogPosition};

    let kinds = [
        RecordKind::CompressedAppend,
        RecordKind::CompressedFirstAppend,
        RecordKind::CompressedCheckpoint(LogPosition { term: 3, index: 300 }),
    ];
    for (shift, kind) in (0..128).flat_map(|shift| kinds.map(|kind| (shift, kind))) {
        let (group, value) = (GroupId(u16::MAX >> (shift % 16)), 1 << (shift % 64));
        let hard_state =
            (shift % 5 > 0).then_some(HardState { term: value, vote: !value, commit: value - 1 });
        let configuration = Configuration {
            voters: 1 << shift,
            nonvoters: u128::from(shift % 7 == 0),
            forced_range: ForcedRange::new(1, value >> 20),
        };
        let entry =
            Entry { index: value, term: value - 1, configuration, data: vec![7; 3 * shift].into() };
        let entries = vec![entry; shift % 3];

        let (mut bytes, create_state) = (Vec::new(), CompressionState::default);
        encode_record((group, kind), hard_state, entries.iter(), &mut create_state(), &mut bytes);

        let mut input = &bytes[..];
        let mut actual: Record = decode_value(&mut input).unwrap();
        decompress_entries(actual.entries.to_mut(), &mut create_state()).unwrap();
        let expected = Record { group, kind, hard_state, entries: entries.into() };
        assert_eq!((actual, input.len()), (expected, 0), "shift {shift}, {kind:?}");
    }
}

#[test]
fn stores_a_forced_range_of_any_length_and_reads_that_of_format_2() {
    use lotus_journal::ForcedRange;
    use lotus_journal::format::{decode_value, encode_value};
    let mut bytes = Vec::new();
    encode_value(&((524_287_u64 << 45) | 600_000, ForcedRange::new(7, 5_000_000)), &mut bytes);

    let ranges: [ForcedRange; 2] = decode_value(&mut &bytes[..]).unwrap();

    let actual = ranges.map(|range| range.get_first_index().unwrap()..range.get_end_index());
    assert_eq!(actual, [75_713..600_000, 7..5_000_000]);
}
