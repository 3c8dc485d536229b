//! Rebuilds the state of every group from the manifest and the segments. Changes no file.
//!
//! The stream ends at its first gap. The gap is a torn tail unless a valid frame or the end marker
//! states that a later position had been synced, the next frame is corrupt, or a segment is
//! missing, truncated, unreadable or misnamed; then it is damage.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::end_marker::LogEnd;
use super::manifest::{MANIFEST_NAME, Manifest};
use super::segments::{
    INITIAL_SEGMENT_COUNT, get_segment_label, get_segment_name, list_generations, verify_segment,
};
use crate::directory::Directory;
use crate::format::{
    CompressionState, FILE_HEADER_SIZE, FrameCodec, FrameHeader, Record, RecordKind, decode_value,
    decompress_entries,
};
use crate::{ArchiveEnd, Error, GroupId, Result, StoredGroup};

pub(crate) struct LogReplay {
    /// The manifest with the stream's records applied.
    pub manifest: Manifest,
    /// Higher than every generation in use.
    pub next_generation: u64,
    /// The first damage found.
    pub damage: Option<Error>,
}

type OwnedFrame = (FrameHeader, Vec<u8>);

pub(crate) fn replay_log(directory: &Directory, segment_size: u64) -> Result<LogReplay> {
    let mut damage = None;
    // Read first, so that it is a lower bound even while a node writes the log.
    let marked_end = LogEnd::read(directory)?;
    let generations = list_generations(directory)?;
    let mut manifest = Manifest::default();
    if Manifest::is_present(directory)? {
        manifest = catch_damage(Manifest::read(directory), &mut damage)?.unwrap_or_default();
    }
    let first_generation = manifest.first_generation;

    let (mut frames, mut was_written) = (Vec::new(), false);
    // For each segment that may be truncated: the number of frames up to its end, and the error.
    let mut possible_truncations = Vec::new();
    for &generation in &generations {
        let (name, label) = (get_segment_name(generation), get_segment_label(directory));
        let (path, (mut bytes, read_damage)) =
            (directory.path.join(&name), directory.read_file(&name)?);
        damage = damage.or(read_damage);
        let verification = verify_segment(directory, generation, &bytes, segment_size);
        let may_be_truncated = catch_damage(verification, &mut damage)? == Some(true);
        if let Some(actual) = FrameCodec::find_generation(label, &bytes) {
            was_written = true;
            // A recycled file keeps frames only of a generation below all that remain.
            if actual != generation && actual >= generations[0] {
                let detail = format!("it holds the records of {}", get_segment_name(actual));
                damage.get_or_insert(Error::new_damage(&path, detail));
            }
        }
        if first_generation.is_none_or(|first| generation >= first) {
            let codec = FrameCodec::new(label, generation);
            for offset in codec.restore_sectors(&mut bytes) {
                tracing::warn!(path = %path.display(), offset, "completing a write from its parity");
            }
            catch_damage(collect_frames(codec, &bytes, &path, &mut frames), &mut damage)?;
            if may_be_truncated {
                let detail =
                    format!("the records reach the end of the file's {} bytes", bytes.len());
                possible_truncations.push((frames.len(), Error::new_damage(&path, detail)));
            }
        }
    }
    for (frame_count, error) in possible_truncations {
        let next_position = frames.get(frame_count).map(|frame| frame.0.position);
        if next_position != Some(get_end_position(&frames[..frame_count])) {
            damage.get_or_insert(error);
        }
    }

    let mut report = |result: Result<(), String>| {
        if let Err(detail) = result {
            damage.get_or_insert(Error::new_damage(&directory.path, detail));
        }
    };
    if let Some(first_generation) = first_generation {
        let replay_position = frames.iter().map(|frame| frame.0.replay_position).max().unwrap_or(0);
        // Position 0 in another segment than the first is the stream of another manifest.
        let has_start =
            frames.first().is_some_and(|frame| (1..=replay_position).contains(&frame.0.position));
        let min_count = if frames.is_empty() { 1 } else { INITIAL_SEGMENT_COUNT };
        report(check_generations(&generations, first_generation, has_start, min_count));
        let end = marked_end.filter(|end| end.first_generation == first_generation);
        let LogEnd { last_generation, synced_position, .. } = end.unwrap_or_default();
        if generations.last() < Some(&last_generation) {
            report(Err(format!("{} is missing", get_segment_name(last_generation))));
        }
        let mut stream = Vec::new();
        report(join_frames(frames, replay_position, synced_position, &mut stream));
        report(apply_records(&stream, &mut manifest));
    } else if was_written || !frames.is_empty() {
        report(Err(format!("segments hold records, but no {MANIFEST_NAME} refers to them")));
    }

    if damage.is_some() {
        manifest.is_damaged = true;
        manifest.groups.values_mut().for_each(|group| group.is_damaged = true);
    }
    let last_generation = generations.last().copied().max(first_generation);
    // The next stream must not get the generation of the one that the marker describes.
    let last_generation =
        last_generation.max(marked_end.map(|end| end.last_generation)).unwrap_or(0);
    Ok(LogReplay { manifest, next_generation: last_generation + 1, damage })
}

fn get_end_position(frames: &[OwnedFrame]) -> u64 {
    frames
        .last()
        .map_or(0, |(header, payload)| header.position.saturating_add(payload.len() as u64))
}

/// Appends all valid frames of the segment `bytes` to `frames`. Fails if another frame is corrupt.
fn collect_frames(
    codec: FrameCodec,
    bytes: &[u8],
    path: &Path,
    frames: &mut Vec<OwnedFrame>,
) -> Result<()> {
    let (mut end_offset, mut result) = (2 * FILE_HEADER_SIZE as u64, Ok(()));
    for frame in codec.scan_frames(bytes, 0).map(Some).chain([None]) {
        let position = get_end_position(frames);
        if frame.is_none_or(|frame| frame.header.position != position)
            && let Some(offset) = codec.find_corrupt_frame(bytes, end_offset)
        {
            let detail = format!("the frame at offset {offset} is corrupt");
            result = result.and(Err(Error::new_damage(path, detail)));
        }
        if let Some(frame) = frame {
            end_offset = frame.get_end_offset();
            frames.push((frame.header, frame.payload.to_vec()));
        }
    }
    result
}

fn catch_damage<T>(result: Result<T>, damage: &mut Option<Error>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => {
            damage.get_or_insert(error);
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// The stream's first segments may be absent only if the rest has everything that replay needs.
/// Recycling keeps the number of segments, so fewer than `min_count` lack the last ones.
fn check_generations(
    generations: &[u64],
    first: u64,
    has_start: bool,
    min_count: usize,
) -> Result<(), String> {
    let current = &generations[generations.partition_point(|generation| *generation < first)..];
    let missing_generation = match current.first() {
        Some(&oldest) if oldest == first || has_start => {
            let mut expected = (oldest..).take(current.len().max(min_count));
            expected.find(|generation| current.binary_search(generation).is_err())
        }
        Some(oldest) => Some(oldest - 1),
        None => Some(first),
    };
    missing_generation.map(get_segment_name).map_or(Ok(()), |name| {
        Err(format!("{name} is missing, or the {MANIFEST_NAME} is from another start"))
    })
}

/// Collects the stream from `replay_position` to its first gap. `synced_position` is the end
/// marker's.
fn join_frames(
    frames: Vec<OwnedFrame>,
    replay_position: u64,
    mut synced_position: u64,
    stream: &mut Vec<u8>,
) -> Result<(), String> {
    let mut end_position = replay_position;
    let written_position = get_end_position(&frames);
    for (header, payload) in frames {
        synced_position = header.synced_position.max(synced_position);
        let skipped_length = end_position.checked_sub(header.position);
        if let Some(bytes) = skipped_length.and_then(|length| payload.get(length as usize..)) {
            stream.extend_from_slice(bytes);
            end_position = end_position.saturating_add(bytes.len() as u64);
        }
    }
    if end_position < synced_position {
        return Err(format!(
            "position {end_position} is unreadable, but the log was synced up to {synced_position}"
        ));
    } else if end_position < written_position {
        tracing::info!(position = end_position, "ignoring an incomplete write");
    }
    Ok(())
}

fn apply_records(mut stream: &[u8], manifest: &mut Manifest) -> Result<(), String> {
    // An `Append` that continues a recycled record is skipped; a checkpoint must supersede it.
    let mut complete_groups = BTreeMap::<GroupId, Box<CompressionState>>::new();
    let mut incomplete_groups = BTreeSet::new();
    while !stream.is_empty() {
        let mut record: Record = match decode_value(&mut stream) {
            Ok(record) => record,
            Err(postcard::Error::DeserializeUnexpectedEnd) => {
                tracing::info!("ignoring an incomplete last record");
                break;
            }
            Err(error) => return Err(format!("a record is malformed: {error}")),
        };
        let (group, kind) = (record.group, record.kind.to_decompressed());
        if kind != RecordKind::Append {
            complete_groups.insert(group, Box::default());
        }
        let Some(state) = complete_groups.get_mut(&group) else {
            incomplete_groups.insert(group);
            continue;
        };
        if kind != record.kind {
            decompress_entries(record.entries.to_mut(), state)
                .ok_or_else(|| format!("a record of group {group} has malformed data"))?;
        }
        apply_record(manifest.groups.entry(group).or_default(), Record { kind, ..record });
    }
    match incomplete_groups.iter().find(|group| !complete_groups.contains_key(group)) {
        Some(group) => Err(format!("the checkpoint of group {group} is missing")),
        None => Ok(()),
    }
}

fn apply_record(group: &mut StoredGroup, record: Record) {
    group.is_damaged = false;
    group.hard_state = record.hard_state.unwrap_or(group.hard_state);
    if let RecordKind::Checkpoint(base) = record.kind {
        group.base = base;
        group.entries.clear();
    }
    if let Some(first) = record.entries.first() {
        group.entries.truncate(group.entries.partition_point(|entry| entry.index < first.index));
    }
    group.entries.extend(record.entries.into_owned());
}

/// Makes `group` continue from the last entry of its archive, which wins every conflict. Returns
/// a description if entries that the log counted on are missing from the archive.
pub(crate) fn rebase_group(group: &mut StoredGroup, end: ArchiveEnd) -> Result<(), String> {
    let archived = end.position;
    // The founding configuration holds until the first entry is archived.
    if archived.index.max(group.base.index) > 0 {
        group.base_configuration = end.configuration;
    }
    let (old_base, entries) = (group.base, &mut group.entries);
    let archived_count = entries.partition_point(|entry| entry.index <= archived.index);
    let overlap = entries[..archived_count].last().map_or(old_base, |entry| entry.get_position());
    entries.drain(..if overlap == archived { archived_count } else { entries.len() });
    let is_consecutive =
        entries.iter().zip(archived.index + 1..).all(|(entry, index)| entry.index == index);
    if !is_consecutive {
        entries.clear();
    }
    group.base = archived;

    let last = group.get_last_position();
    let state = &mut group.hard_state;
    // The vote is kept: a vote that was never cast can only withhold another.
    state.term = state.term.max(last.term);
    state.commit = state.commit.min(last.index).max(archived.index);
    if archived.index < old_base.index {
        return Err(format!(
            "the archive ends at entry {}, not {}",
            archived.index, old_base.index
        ));
    } else if !is_consecutive {
        return Err(format!("the log's entries after {} are not consecutive", archived.index));
    }
    Ok(())
}
