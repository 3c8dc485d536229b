//! Reads the committed entries that the other site lacks.

use crate::Partition;
use bytes::Bytes;
use lotus_journal::{Archive, Entry, get_fork_count};
use lotus_ledger::{Ledger, SiteId, SourcePosition};
use lotus_runtime::Time;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// The entries that one call takes from memory, on the scheduler thread.
const STEP_ENTRY_COUNT: u64 = 512;
/// A batch ends at this number of entries, or at the bytes that its request allows.
const MAX_BATCH_ENTRY_COUNT: usize = 16_384;

/// Where a following partition continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorCursor {
    /// After this entry.
    After(SourcePosition),
    /// With the other site's activation of this epoch.
    Activation(u64),
}

/// Why a replica supplies no entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorRefusal {
    /// Another replica or a later request may.
    Unavailable,
    /// No replica can continue the requester's log, for this reason.
    Diverged(String),
}

/// Consecutive committed entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MirrorBatch {
    /// What `entries` continue.
    pub cursor: MirrorCursor,
    /// Each with its data.
    pub entries: VecDeque<(SourcePosition, Bytes)>,
    /// The digest of the output after them, if they are all that the replica has applied.
    pub digest: Option<u64>,
    /// Whether the replica has recent evidence of its group's commit index.
    pub is_current: bool,
    /// No entry reflects a later version of the source's control group.
    pub reference_version: u64,
    /// With a `digest`, it has every entry that was committed this long before it was read. It must be
    /// last: the previous release neither reads nor sends it.
    #[serde(deserialize_with = "deserialize_evidence_age")]
    pub evidence_age: Option<Duration>,
}

/// A current replica of the previous release has evidence of at most this age, with default settings.
const UNSTATED_EVIDENCE_AGE: Duration = Duration::from_millis(200);

fn deserialize_evidence_age<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or(Some(UNSTATED_EVIDENCE_AGE)))
}

/// Times before which the group had committed nothing after some index of this replica.
#[derive(Clone, Copy, Default)]
pub(crate) struct CommitEvidence {
    /// The latest time whose index the ledger has reached.
    applied_time: Option<Time>,
    /// A later time and its index. Under load the ledger is always behind the newest commit index.
    unapplied: Option<(Time, u64)>,
}

impl CommitEvidence {
    fn add_sample(&mut self, sample: Option<(Time, u64)>, applied_index: u64) {
        for (time, index) in self.unapplied.take().into_iter().chain(sample) {
            match index <= applied_index {
                true => self.applied_time = self.applied_time.max(Some(time)),
                false => _ = self.unapplied.get_or_insert((time, index)),
            }
        }
    }
}

impl MirrorBatch {
    /// The most bytes that a request allows. With one in flight, a round trip of 70 ms carries over 100 MB/s.
    pub const MAX_BYTE_COUNT: usize = 8 << 20;

    /// Returns the size of its entries.
    pub fn count_bytes(&self) -> usize {
        self.entries.iter().map(|(_, data)| data.len()).sum()
    }

    /// Returns the cursor of the step that continues this batch, unless it is complete or full.
    pub fn find_next_cursor(&self, max_byte_count: usize) -> Option<MirrorCursor> {
        let has_room = self.count_bytes() < max_byte_count.min(Self::MAX_BYTE_COUNT)
            && self.entries.len() < MAX_BATCH_ENTRY_COUNT;
        let &(position, _) = self.entries.back()?;
        (has_room && self.digest.is_none()).then_some(MirrorCursor::After(position))
    }

    /// Appends the step that was read with the result of [`find_next_cursor`](Self::find_next_cursor).
    pub fn append_step(&mut self, mut step: Self) {
        self.entries.append(&mut step.entries);
        *self = Self { cursor: self.cursor, entries: std::mem::take(&mut self.entries), ..step };
    }
}

/// One step of a [`MirrorBatch`], whose entries may still be on disk.
pub struct UnreadBatch {
    batch: MirrorBatch,
    first_index: u64,
    last_index: u64,
    fork_count: u64,
    /// `Some` if the first entry has left memory.
    archive: Option<Archive>,
    /// Those of the step that are in memory.
    tail: Vec<Entry>,
}

fn create_divergence(cause: &str) -> MirrorRefusal {
    MirrorRefusal::Diverged(cause.to_owned())
}

impl UnreadBatch {
    /// Returns whether [`read_entries`](Self::read_entries) blocks.
    pub fn is_archived(&self) -> bool {
        self.archive.is_some()
    }

    /// Completes the step, and checks that it continues the requester's log. The step ends with the
    /// entry that reaches `max_byte_count`.
    pub fn read_entries(self, max_byte_count: usize) -> Result<MirrorBatch, MirrorRefusal> {
        let Self { mut batch, first_index, last_index, fork_count, archive, tail } = self;
        let read = |archive: Archive| -> lotus_journal::Result<_> {
            let mut entries = archive.read(first_index, max_byte_count)?;
            // The requester may have the first entry.
            if entries.len() == 1 {
                entries.extend(archive.read(first_index + 1, max_byte_count).unwrap_or_default());
            }
            Ok(entries)
        };
        let mut entries =
            archive.map_or(Ok(Vec::new()), read).or(Err(MirrorRefusal::Unavailable))?;
        let next_index = first_index + entries.len() as u64;
        entries.extend(tail.into_iter().skip_while(|entry| entry.index != next_index));
        entries.retain(|entry| entry.index <= last_index);
        let mut byte_count = 0;
        let is_beyond_limit = |entry: &Entry| {
            byte_count += entry.data.len();
            byte_count >= max_byte_count
        };
        let last_position = entries.iter().skip(1).position(is_beyond_limit);
        entries.truncate(last_position.map_or(usize::MAX, |position| position + 2));
        let first_term = entries.first().ok_or(MirrorRefusal::Unavailable)?.term;
        let expected_term = match batch.cursor {
            MirrorCursor::After(position) => Some(position.term),
            MirrorCursor::Activation(_) => None,
        };
        if get_fork_count(first_term) != fork_count
            || expected_term.is_some_and(|term| term != first_term)
        {
            return Err(create_divergence(FORK_CAUSE));
        }
        batch.digest.take_if(|_| entries.last().is_some_and(|last| last.index < last_index));
        let new_entries = entries.into_iter().skip(expected_term.is_some().into());
        let convert = |Entry { index, term, data, .. }| (SourcePosition { index, term }, data);
        batch.entries = new_entries.map(convert).collect();
        Ok(batch)
    }
}

pub(super) const FORK_CAUSE: &str = "the primary site's partition has had a forced recovery";

impl Partition {
    /// Starts to read the entries after `cursor` that this site, `own_id`, has logged itself.
    pub fn capture_mirror_batch(
        &self,
        own_id: SiteId,
        cursor: MirrorCursor,
    ) -> Result<UnreadBatch, MirrorRefusal> {
        let sample = self.sample_commit_index();
        let capture = |ledger: &Ledger| self.capture_entries(ledger, own_id, cursor, sample);
        self.access_ledger(capture).unwrap_or(Err(MirrorRefusal::Unavailable))
    }

    /// Returns a recent time and the replica's commit index, if the group had then committed nothing later.
    fn sample_commit_index(&self) -> Option<(Time, u64)> {
        let delay = self.get_evidence_delay().filter(|_| self.is_current())?;
        let arrival_time = self.group.find_evidence_time(self.system.get_time())?;
        let send_time = Time(arrival_time.0.checked_sub(delay.as_nanos() as u64)?);
        Some((send_time, self.group.get_commit_index()))
    }

    /// Adds `sample`, and returns [`MirrorBatch::evidence_age`].
    fn update_commit_evidence(
        &self,
        sample: Option<(Time, u64)>,
        applied_index: u64,
    ) -> Option<Duration> {
        let (now, mut evidence) = (self.system.get_time(), self.commit_evidence.get());
        evidence.add_sample(sample, applied_index);
        self.commit_evidence.set(evidence);
        evidence.applied_time.map(|time| Duration::from_nanos(now.0.saturating_sub(time.0)))
    }

    fn capture_entries(
        &self,
        ledger: &Ledger,
        own_id: SiteId,
        cursor: MirrorCursor,
        sample: Option<(Time, u64)>,
    ) -> Result<UnreadBatch, MirrorRefusal> {
        let (site, group) = (&ledger.site, &self.group);
        if site.source.is_some() || self.is_generation_due(ledger) {
            return Err(MirrorRefusal::Unavailable);
        }
        let last_index = if site.is_following { site.seal_index } else { ledger.applied_index };
        let fork_count = ledger.generations.fork_count;
        let first_index = match cursor {
            MirrorCursor::Activation(epoch) if epoch == site.activation.epoch => {
                site.activation.index
            }
            MirrorCursor::Activation(_) => return Err(MirrorRefusal::Unavailable),
            MirrorCursor::After(position) if get_fork_count(position.term) < fork_count => {
                return Err(create_divergence(FORK_CAUSE));
            }
            MirrorCursor::After(position) if position.index < site.activation.index => {
                return Err(create_divergence("the primary site has been activated since"));
            }
            MirrorCursor::After(position) => position.index,
        };
        if first_index > last_index {
            return Err(MirrorRefusal::Unavailable);
        } else if first_index < ledger.retention_boundary {
            return Err(create_divergence("the primary site no longer retains the next entries"));
        }
        let memory_index = group.get_first_index();
        let indexes =
            first_index.max(memory_index)..=last_index.min(first_index + STEP_ENTRY_COUNT);
        let tail = indexes.map_while(|index| group.get_committed_entry(index)).collect();
        let archive = (first_index < memory_index).then(|| group.get_archive());
        let batch = MirrorBatch {
            evidence_age: self.update_commit_evidence(sample, ledger.applied_index),
            cursor,
            entries: VecDeque::new(),
            digest: (!ledger.is_paused()).then(|| ledger.compute_output_digest()),
            is_current: sample.is_some(),
            reference_version: ledger.protection.get_reference_version(own_id),
        };
        Ok(UnreadBatch { batch, first_index, last_index, fork_count, archive, tail })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_evidence_only_once_its_index_is_applied() {
        let mut evidence = CommitEvidence::default();
        for (sample, applied_index, expected) in [
            (Some((10, 5)), 4, None),
            (Some((20, 9)), 4, None),
            (Some((30, 12)), 11, Some(10)),
            (None, 12, Some(30)),
            (Some((40, 12)), 12, Some(40)),
        ] {
            evidence.add_sample(sample.map(|(time, index)| (Time(time), index)), applied_index);

            assert_eq!(evidence.applied_time, expected.map(Time));
        }
    }

    #[test]
    fn assumes_the_oldest_evidence_for_a_batch_of_the_previous_release() {
        let fields = (MirrorCursor::Activation(1), Vec::<u8>::new(), Some(7_u64), true, 0_u64);
        let mut bytes = Vec::new();
        lotus_ledger::encoding::append_encoded(&mut bytes, &fields);

        let batch: MirrorBatch = postcard::from_bytes(&bytes).unwrap();

        assert_eq!((batch.digest, batch.evidence_age), (Some(7), Some(UNSTATED_EVIDENCE_AGE)));
    }
}
