//! A committed log prefix that a background job can read.

use super::HistoryError;
use lotus_journal::{Archive, Entry, ForcedRange, get_fork_count};
use lotus_ledger::encoding::decode_sequence;
use lotus_ledger::{
    Amendments, Command, CommandPosition, DiscardedRequests, EntryHeader, GenerationStart,
};
use lotus_replication::{Group, TermStart};
use lotus_transport::NodeSet;
use std::ops::{ControlFlow, Range};

/// The unarchived entries that a query may capture. A working archive lags by under half of this.
const MAX_TAIL_LENGTH: u64 = 1 << 14;
const ENTRIES_PER_REDUCTION: u64 = 8;

/// Another archive. Its entries after `last_index` may be those of a discarded history.
#[derive(Clone)]
pub(crate) struct SharedPrefix {
    pub archive: Archive,
    pub last_index: u64,
}

impl SharedPrefix {
    /// Limits `other` to the entries that it provably shares with `archive`, if they have diverged.
    pub fn find(archive: &Archive, other: &Archive) -> Self {
        let (end, other_end) = (archive.get_last_position(), other.get_last_position());
        let (common_index, mut last_index) = (end.index.min(other_end.index), u64::MAX);
        if get_fork_count(end.term) != get_fork_count(other_end.term)
            && common_index > 0
            && matches!(archive.shares_entry(other, common_index), Ok(false))
        {
            let ranges = archive.list_held_ranges(&(1..=common_index));
            let is_shared = |&index: &u64| matches!(archive.shares_entry(other, index), Ok(true));
            last_index = ranges.iter().map(|range| *range.start()).rfind(is_shared).unwrap_or(0);
        }
        Self { archive: other.clone(), last_index }
    }
}

/// The entries up to `last_index`: those in the archive, which can have gaps, then `tail`.
#[derive(Clone)]
pub(crate) struct LogView {
    pub archive: Archive,
    /// The archived parts, or offline the other replicas, which supply what `archive` lacks.
    pub other_archives: Vec<SharedPrefix>,
    /// Whether they also supply what cannot be read.
    pub tolerates_damage: bool,
    pub archived_index: u64,
    pub tail: Vec<Entry>,
    /// In a rebuild's job, it expires when nobody awaits the result.
    pub rebuild_interest: Option<std::sync::Weak<()>>,
    /// In a rebuild's job, the digest for which the replica has stopped before.
    pub rejected_digest: Option<lotus_frames::OutputDigest>,
}

impl LogView {
    /// `tail` continues from `archived_index`.
    pub fn new(archive: Archive, archived_index: u64, tail: Vec<Entry>) -> Self {
        Self {
            archive,
            other_archives: Vec::new(),
            tolerates_damage: true,
            archived_index,
            tail,
            rebuild_interest: None,
            rejected_digest: None,
        }
    }

    /// Starts a capture of the committed entries of `group` up to `last_index`, with the archived ones.
    pub fn start_capture(group: &Group, last_index: u64) -> Self {
        let archived_index = group.get_archived_index().min(last_index);
        let tail = Vec::with_capacity((last_index - archived_index) as usize);
        Self::new(group.get_archive(), archived_index, tail)
    }

    /// Adds up to `max_count` entries, and returns whether it has reached `last_index`.
    pub fn continue_capture(&mut self, group: &Group, last_index: u64, max_count: u64) -> bool {
        if self.get_last_index() < last_index.min(group.get_first_index() - 1) {
            // The next entry has left memory, so the archive has all of `tail`.
            *self = Self::start_capture(group, last_index);
        }
        let first_index = self.get_last_index() + 1;
        let count = (last_index + 1 - first_index).min(max_count);
        lotus_types::charge_reductions((count / ENTRIES_PER_REDUCTION) as usize);
        let indexes = first_index..first_index + count;
        self.tail.extend(indexes.map_while(|index| group.get_committed_entry(index)));
        self.get_last_index() == last_index
    }

    /// Captures the entries up to `last_index` if one step suffices.
    pub fn try_capture(group: &Group, last_index: u64) -> Option<Self> {
        let tail_length = last_index.saturating_sub(group.get_archived_index());
        let mut log =
            (tail_length <= MAX_TAIL_LENGTH).then(|| Self::start_capture(group, last_index))?;
        log.continue_capture(group, last_index, tail_length).then_some(log)
    }

    pub fn get_last_index(&self) -> u64 {
        self.archived_index + self.tail.len() as u64
    }

    /// Visits the entries from `next_index` on, until `visit` breaks.
    pub fn visit_entries(
        &self,
        mut next_index: u64,
        mut visit: impl FnMut(&Entry) -> Result<ControlFlow<()>, HistoryError>,
    ) -> Result<(), HistoryError> {
        while next_index <= self.archived_index {
            if self.visit_archived_entries(&mut next_index, &mut visit)?.is_break() {
                return Ok(());
            }
        }
        for entry in self.tail.iter().skip_while(|entry| entry.index < next_index) {
            if visit(entry)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Advances `next_index` through the first archive that can supply that entry.
    fn visit_archived_entries(
        &self,
        next_index: &mut u64,
        visit: &mut impl FnMut(&Entry) -> Result<ControlFlow<()>, HistoryError>,
    ) -> Result<ControlFlow<()>, HistoryError> {
        let (first_index, mut first_error) = (*next_index, None);
        let others = self.other_archives.iter().map(|other| (&other.archive, other.last_index));
        for (archive, last_index) in std::iter::once((&self.archive, u64::MAX)).chain(others) {
            let last_index = last_index.min(self.archived_index);
            if first_index > last_index || !archive.contains_entry(first_index) {
                continue;
            }
            let mut outcome = Ok(ControlFlow::Continue(()));
            let result = archive.visit_entries(first_index, |entry| {
                (outcome, *next_index) = (visit(&entry), *next_index + 1);
                match outcome {
                    Ok(flow) if *next_index <= last_index => flow,
                    _ => ControlFlow::Break(()),
                }
            });
            match result {
                Ok(()) | Err(lotus_journal::Error::Missing { .. }) => return outcome,
                Err(error) if !self.tolerates_damage || self.other_archives.is_empty() => {
                    return Err(error.into());
                }
                Err(_) if *next_index > first_index => return outcome,
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.map_or(HistoryError::MissingEntry(first_index), Into::into))
    }

    /// Looks ahead for what the entries from `next_index` on say about earlier ones.
    pub fn find_amendments(&self, next_index: u64) -> Result<Amendments, HistoryError> {
        let mut amendments = Amendments::default();
        self.visit_entries(next_index, |entry| {
            amendments.skips.extend(get_skipped_position(entry));
            if let Some((start, discarded_requests)) = get_generation_start(entry) {
                amendments.generation_starts.push(start);
                amendments.discarded_requests.extend(discarded_requests);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(amendments)
    }

    /// Returns the nodes that are voters in any entry from `first_index` on.
    pub fn find_voters(&self, first_index: u64) -> Result<NodeSet, HistoryError> {
        let mut voters = NodeSet::default();
        self.visit_entries(first_index, |entry| {
            voters = voters | NodeSet(entry.configuration.voters);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(voters)
    }

    /// Returns the first entry that an override after `fork_count` has committed. `range` is that of
    /// the last override. An earlier one counts if the next followed before its generation was logged.
    pub fn find_first_forced_index(
        &self,
        mut range: ForcedRange,
        fork_count: u64,
    ) -> Result<Option<u64>, HistoryError> {
        // A survivor that lacked the end of an earlier range can start this one too early. No
        // snapshot is taken in that state, and a replica may hold nothing before the newest one.
        let mut snapshots = self.archive.list_snapshots().into_iter();
        let min_index = snapshots.rfind(|&index| index < range.get_end_index()).unwrap_or(0) + 1;
        let mut first_indexes = Vec::from_iter(range.get_first_index());
        // A snapshot replaces only entries whose generation has started.
        let has_entry = |index| index > self.archived_index || self.archive.contains_entry(index);
        while let Some(index) = range.get_end_index().checked_sub(1)
            && has_entry(index)
        {
            range = ForcedRange::default();
            self.visit_entries(index, |entry| {
                if get_fork_count(entry.term) > fork_count {
                    range = entry.configuration.forced_range;
                }
                Ok(ControlFlow::Break(()))
            })?;
            first_indexes.extend(range.get_first_index());
        }
        Ok(first_indexes.into_iter().min().map(|index| index.max(min_index)))
    }

    /// Returns the entries from `first_index` on that the lost history cannot have committed, because
    /// one of its `term_starts` contradicts the first. That history may have refused their
    /// requests. Entries that precede the generation of `fork_count` are settled.
    pub fn find_uncommitted_entries(
        &self,
        first_index: u64,
        term_starts: &[TermStart],
        fork_count: u64,
    ) -> Result<Option<Range<u64>>, HistoryError> {
        let mut found: Option<(Range<u64>, u64)> = None;
        self.visit_entries(first_index, |entry| {
            let entry_fork_count = get_fork_count(entry.term);
            match &mut found {
                Some((_, count)) if *count != entry_fork_count => {
                    return Ok(ControlFlow::Break(()));
                }
                Some((indexes, _)) => indexes.end += 1,
                None if entry_fork_count >= fork_count
                    && term_starts.iter().any(|start| start.has_replaced_entry(entry)) =>
                {
                    found = Some((entry.index..entry.index + 1, entry_fork_count));
                }
                None => {}
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(found.map(|(indexes, _)| indexes))
    }
}

/// Returns the generation that `entry` starts, and what it discards. Such an entry has nothing else.
fn get_generation_start(entry: &Entry) -> Option<(GenerationStart, Option<DiscardedRequests>)> {
    let (_, mut commands) = decode_sequence::<EntryHeader, Command>(&entry.data).ok()?;
    let (mut first_command, mut discarded_requests) = (None, None);
    commands.visit_next(|command| first_command = Some(command)).ok()?;
    let start = match first_command? {
        Command::StartGeneration(start) => start,
        Command::StartGenerationWithId(start, id) => GenerationStart { id, ..start },
        _ => return None,
    };
    let visit = |command| {
        if let Command::DiscardRequests(indexes) = command {
            discarded_requests =
                Some(DiscardedRequests { start_time_us: start.wall_time_us, indexes });
        }
    };
    commands.visit_all(visit).ok()?;
    Some((start, discarded_requests))
}

/// Returns whether `entry` can change the effect of an earlier one.
pub(crate) fn is_amendment(entry: &Entry) -> bool {
    get_skipped_position(entry).is_some() || get_generation_start(entry).is_some()
}

/// Returns the position that `entry` skips, if it is a skip record.
pub(crate) fn get_skipped_position(entry: &Entry) -> Option<CommandPosition> {
    match decode_sequence::<_, ()>(&entry.data) {
        Ok((EntryHeader::Skip(position), _)) => Some(position),
        _ => None,
    }
}
