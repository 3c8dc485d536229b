//! The in-memory tail of a replica's log, which is also the storage that Raft reads.
//!
//! It changes only between Raft steps, so it stays consistent when a step panics, and a restarted
//! replica process resumes from it.
//!
//! Invariant: `base.index <= archived_index <= hard_state.commit <= last index`.

use std::collections::VecDeque;
use std::ops::Range;

use lotus_journal::{
    ArchiveEnd, Configuration, Entry, ForcedRange, HardState, LogPosition, StoredGroup,
    get_fork_count,
};
use lotus_transport::NodeSet;

use super::configuration::ConfigurationExt;
use super::consensus::find_stored_unforced_commit;
use super::segmented_queue::SegmentedQueue;
use super::term_start::TermStart;

/// The default `min_retained_bytes` fit in one segment, whose last doubling copies 2 MiB.
const SLOTS_PER_SEGMENT: usize = 1 << 15;
/// The recent terms whose first entries a log remembers.
pub(super) const MAX_TERM_START_COUNT: usize = 16;

struct Slot {
    entry: Entry,
    /// The sum of the sizes of all entries up to this one, from an arbitrary origin.
    end_offset: u64,
}

#[derive(Default)]
pub(super) struct Log {
    pub hard_state: HardState,
    pub archived_index: u64,
    /// Raft can read only entries that start before this offset. Raft reads entries only to send
    /// them, so this gives each standby a window in bytes.
    pub send_limit: u64,
    /// Whether Recovery has ended once since the entries were read from the disk.
    pub is_tail_verified: bool,
    /// The last term in which this OS process has led.
    pub led_term: u64,
    /// The last position of an earlier term that this OS process knows no leader to replace.
    pub irrevocable_position: Option<LogPosition>,
    has_group: bool,
    /// The commit index when the term's fork count last equaled that of the committed entries.
    commit_before_fork: u64,
    /// The highest position that another node has reported as committed.
    reported_commit: LogPosition,
    /// The highest commit position in a probe answer. `reported_commit` may be in a lost history.
    answered_commit: LogPosition,
    /// The highest position that a replica has found to be held by a majority, committed or not.
    majority_position: LogPosition,
    /// A leader may have replaced the uncommitted entries of earlier terms that a majority had.
    fence_term: u64,
    /// The position before the first entry in memory.
    base: LogPosition,
    base_configuration: Configuration,
    base_offset: u64,
    last_empty_index: u64,
    /// The last appended entries whose predecessors have another term. Each is in memory or committed.
    term_starts: VecDeque<TermStart>,
    /// The next result of `take_continuous_holders`.
    continuous_holders: NodeSet,
    slots: SegmentedQueue<Slot, SLOTS_PER_SEGMENT>,
}

impl Log {
    /// The bytes that each entry counts in addition to its data.
    pub const ENTRY_OVERHEAD: u64 = size_of::<Slot>() as u64;

    pub fn new(stored: StoredGroup) -> Self {
        let StoredGroup { hard_state, base, base_configuration, entries, .. } = stored;
        let mut log = Self {
            has_group: true,
            base,
            base_configuration,
            archived_index: base.index,
            ..Self::default()
        };
        entries.into_iter().for_each(|entry| log.append_entry(entry));
        log.hard_state = hard_state;
        log.commit_before_fork =
            find_stored_unforced_commit(hard_state).unwrap_or(hard_state.commit);
        log
    }

    /// Returns whether this is the default value, which belongs to no group.
    pub fn is_placeholder(&self) -> bool {
        !self.has_group
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.slots.len() as u64
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_position(self.get_last_index())
    }

    /// Returns the configuration of the last entry, which is in effect whether committed or not.
    pub fn get_configuration(&self) -> Configuration {
        self.slots.back().map_or(self.base_configuration, |slot| slot.entry.configuration)
    }

    pub fn get_committed_configuration(&self) -> Configuration {
        self.get_configuration_at(self.hard_state.commit)
    }

    /// Returns the configuration at `index`, which must be the base or in memory.
    pub fn get_configuration_at(&self, index: u64) -> Configuration {
        self.get_entry(index).map_or(self.base_configuration, |entry| entry.configuration)
    }

    /// Founds a group whose log is empty.
    pub fn set_founding_configuration(&mut self, configuration: Configuration) {
        assert_eq!(self.get_last_index(), 0, "the log is not empty");
        self.base_configuration = configuration;
    }

    fn get_slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.base.index + 1)?).ok()?)
    }

    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.get_slot(index).map(|slot| &slot.entry)
    }

    /// Returns the term at `index`, if `index` is the base or in memory.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        if index == self.base.index {
            return Some(self.base.term);
        }
        self.get_entry(index).map(|entry| entry.term)
    }

    /// Returns the position at `index`, which must be the base or in memory.
    pub fn get_position(&self, index: u64) -> LogPosition {
        let Some(term) = self.get_term(index) else {
            panic!("index {index} is outside {}..={}", self.base.index, self.get_last_index());
        };
        LogPosition { term, index }
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        self.get_term(position.index) == Some(position.term)
    }

    pub fn get_commit_position(&self) -> LogPosition {
        self.get_position(self.hard_state.commit)
    }

    /// Iterates over the first entries of the recent terms that this log has had and has committed.
    /// It omits those that an override may have committed, where the lost history may have others.
    pub fn iterate_committed_term_starts(&self) -> impl Iterator<Item = TermStart> {
        let indexes = 2..=self.get_unforced_commit();
        let fork_count = get_fork_count(self.get_commit_position().term);
        self.term_starts.iter().copied().filter(move |start| {
            indexes.contains(&start.index) && get_fork_count(start.term) == fork_count
        })
    }

    /// Forgets the term starts after `index`, whose entries are being dropped.
    fn truncate_term_starts(&mut self, index: u64) {
        while self.term_starts.back().is_some_and(|start| start.index > index) {
            self.term_starts.pop_back();
        }
    }

    /// Must precede the commit index that a message of `term` has brought.
    pub fn set_term_and_vote(&mut self, term: u64, vote: u64) {
        if term != self.hard_state.term && !self.is_fork_uncommitted() {
            self.commit_before_fork = self.hard_state.commit;
        }
        (self.hard_state.term, self.hard_state.vote) = (term, vote);
    }

    /// Returns whether this replica has the term of an override, but has not committed the entry that
    /// records its [`ForcedRange`]. What it commits meanwhile may lie in that range.
    pub fn is_fork_uncommitted(&self) -> bool {
        let fork_count = get_fork_count(self.hard_state.term);
        fork_count > 0 && fork_count > get_fork_count(self.get_commit_position().term)
    }

    /// Returns the highest index that is known to be committed other than by an unrecorded override.
    pub fn get_unforced_commit(&self) -> u64 {
        let (commit, answered) = (self.get_commit_position(), self.answered_commit);
        if !self.is_fork_uncommitted() {
            return commit.index;
        }
        // The commit of a later fork includes that fork's range.
        let is_comparable = get_fork_count(answered.term) <= get_fork_count(commit.term);
        let answered_index = if is_comparable { answered.index } else { 0 };
        self.commit_before_fork.max(answered_index).min(commit.index)
    }

    /// Returns the position of [`get_unforced_commit`](Self::get_unforced_commit). Before the base, it
    /// has the base's term.
    pub fn get_unforced_position(&self) -> LogPosition {
        let index = self.get_unforced_commit();
        LogPosition { term: self.get_term(index).unwrap_or(self.base.term), index }
    }

    /// Records that some replica has committed `position`.
    pub fn record_reported_commit(&mut self, position: LogPosition) {
        self.reported_commit = self.reported_commit.max(position);
    }

    /// Records that a replica which still has `position` has committed it.
    pub fn record_answered_commit(&mut self, position: LogPosition) {
        self.answered_commit = self.answered_commit.max(position);
    }

    /// Records that no leader can replace the entries up to `position`.
    pub fn record_majority_position(&mut self, position: LogPosition) {
        self.majority_position = self.majority_position.max(position);
    }

    pub fn get_majority_position(&self) -> LogPosition {
        self.find_unfenced_position().unwrap_or_default().max(self.get_unforced_position())
    }

    fn find_unfenced_position(&self) -> Option<LogPosition> {
        Some(self.majority_position).filter(|position| position.term >= self.fence_term)
    }

    /// Records that a quorum may have resumed in `term` without entries that a leader had sent.
    pub fn raise_fence_term(&mut self, term: u64) {
        self.fence_term = self.fence_term.max(term);
    }

    pub fn get_fence_term(&self) -> u64 {
        self.fence_term
    }

    /// Returns the entries before `end_index` at whose indexes others may have been committed.
    pub fn compute_forced_range(&self, end_index: u64) -> ForcedRange {
        // A commit in a later term can mean that the majority position is from an outdated disk.
        let majority_position =
            self.find_unfenced_position().filter(|own| own.term >= self.reported_commit.term);
        let final_index =
            (majority_position.into_iter().chain([self.reported_commit, self.answered_commit]))
                .filter(|&position| self.contains_position(position))
                .fold(self.get_unforced_commit(), |index, position| index.max(position.index));
        ForcedRange::new(final_index + 1, end_index)
    }

    /// Returns whether no log can contain both `position` and the committed entries.
    pub fn contradicts_commit(&self, position: LogPosition) -> bool {
        if position.index > self.hard_state.commit {
            return position.term < self.get_commit_position().term;
        }
        let term = self.get_term(position.index);
        term.map_or(position.term > self.base.term, |term| term != position.term)
    }

    /// Returns the index from which the entries can never commit, because their leader was elected
    /// without an entry of an earlier term that an answerer has committed since.
    pub fn find_contradicted_index(&self) -> Option<u64> {
        let (commit, last) = (self.answered_commit, self.get_last_position());
        let earlier = self.find_possible_match(LogPosition { index: last.index, ..commit })?;
        let is_contradicted = last.term > commit.term
            && get_fork_count(last.term) == get_fork_count(commit.term)
            && earlier.index >= self.hard_state.commit
            && commit.index > self.hard_state.commit
            && !self.contains_position(commit);
        is_contradicted.then_some(earlier.index + 1)
    }

    /// Returns the last position at or before `other` where a log containing `other` can agree
    /// with this one, or `None` if that lies before the base.
    pub fn find_possible_match(&self, other: LogPosition) -> Option<LogPosition> {
        let count = self.slots.partition_point(|slot| {
            slot.entry.index <= other.index && slot.entry.term <= other.term
        });
        let position = self.get_position(self.base.index + count as u64);
        (position.index <= other.index && position.term <= other.term).then_some(position)
    }

    /// Returns the offset at the end of entry `index`, clamped to the entries in memory.
    pub fn get_end_offset(&self, index: u64) -> u64 {
        let slot = self.get_slot(index.min(self.get_last_index()));
        slot.map_or(self.base_offset, |slot| slot.end_offset)
    }

    pub fn prefetch_last_entry(&self) {
        self.slots.back().into_iter().for_each(lotus_types::prefetch);
    }

    pub fn get_last_offset(&self) -> u64 {
        self.slots.back().map_or(self.base_offset, |slot| slot.end_offset)
    }

    /// Returns the size of the entries in memory after `index`.
    pub fn count_bytes_after(&self, index: u64) -> u64 {
        self.get_last_offset() - self.get_end_offset(index)
    }

    /// Iterates over the entries in `first_index..=last_index` that start within `max_bytes`.
    pub fn iterate_entries(
        &self,
        first_index: u64,
        last_index: u64,
        max_bytes: u64,
    ) -> impl Iterator<Item = Entry> {
        self.iterate_range(self.select_range(first_index, last_index, max_bytes)).cloned()
    }

    /// Returns the indexes in `first_index..=last_index` whose entries start within `max_bytes`.
    pub fn select_range(&self, first_index: u64, last_index: u64, max_bytes: u64) -> Range<u64> {
        assert!(first_index > self.base.index, "{first_index} is not after {:?}", self.base);
        let limit = self.get_end_offset(first_index - 1).saturating_add(max_bytes);
        let end_index = first_index.max(last_index.min(self.get_last_index()) + 1);
        let is_beyond_limit = |index: &u64| self.get_end_offset(index - 1) >= limit;
        first_index..(first_index..end_index).find(is_beyond_limit).unwrap_or(end_index)
    }

    /// Iterates over the entries at `indexes`, which must be in memory.
    pub fn iterate_range(
        &self,
        indexes: Range<u64>,
    ) -> impl ExactSizeIterator<Item = &Entry> + Clone {
        let get_slot_index = |index| (index - self.base.index - 1) as usize;
        let range = if indexes.is_empty() {
            0..0
        } else {
            get_slot_index(indexes.start)..get_slot_index(indexes.end)
        };
        range.map(|index| &self.slots.get(index).expect("indexes must be in memory").entry)
    }

    /// Like [`iterate_entries`](Self::iterate_entries), within `send_limit` and for sending: only an
    /// entry without data can change the configuration, and its sender adds that.
    pub fn iterate_window(
        &self,
        first_index: u64,
        last_index: u64,
        max_bytes: u64,
    ) -> impl Iterator<Item = Entry> {
        let window = self.send_limit.saturating_sub(self.get_end_offset(first_index - 1));
        self.iterate_entries(first_index, last_index, max_bytes.min(window))
            .map(|entry| Entry { configuration: Configuration::default(), ..entry })
    }

    /// Returns an index after which no entry starts a term or changes the configuration.
    pub fn get_last_empty_index(&self) -> u64 {
        self.last_empty_index
    }

    /// Returns the nodes that were [holders](ConfigurationExt::get_holders) at the previous call and in
    /// every entry appended since. None has lost its vote, and a nonvoter stays only while the log grows
    /// within one term. Of skipped entries only the last counts. There are none after an override.
    pub fn take_continuous_holders(&mut self) -> NodeSet {
        let holders = self.get_configuration().get_holders();
        std::mem::replace(&mut self.continuous_holders, holders)
    }

    /// Must precede the append of an `entry` without data. No other changes the term or the configuration.
    #[cold]
    fn update_continuous_holders(&mut self, entry: &Entry) {
        let (previous, previous_term) = (self.get_configuration(), self.get_last_position().term);
        let demoted_nodes = previous.get_voters() - entry.configuration.get_voters();
        let holders = if get_fork_count(entry.term) > get_fork_count(previous_term) {
            NodeSet::default()
        } else if entry.term != previous_term {
            previous.get_voters() - demoted_nodes
        } else {
            entry.configuration.get_holders() - demoted_nodes
        };
        self.continuous_holders = self.continuous_holders & holders;
    }

    #[cold]
    fn drop_nonvoting_holders(&mut self) {
        self.continuous_holders = self.continuous_holders & self.get_configuration().get_voters();
    }

    /// Drops the entries from `index` on, which must be uncommitted.
    #[inline]
    pub fn truncate_entries(&mut self, index: u64) {
        let (commit, last_index) = (self.hard_state.commit, self.get_last_index());
        assert!(
            commit.max(self.base.index) < index && index <= last_index + 1,
            "cannot replace index {index} with commit index {commit} and last index {last_index}",
        );
        self.slots.truncate((index - self.base.index - 1) as usize);
        self.truncate_term_starts(index - 1);
        if index <= last_index {
            self.drop_nonvoting_holders();
        }
    }

    /// Appends `entry`, replacing any entries from its index on. Unless it states a configuration,
    /// it takes its predecessor's, and the first entry after an override records its own index.
    pub fn append_entry(&mut self, mut entry: Entry) {
        self.truncate_entries(entry.index);
        let previous_term = self.get_last_position().term;
        if entry.data.is_empty() && entry.term > previous_term {
            if self.term_starts.len() == MAX_TERM_START_COUNT {
                self.term_starts.pop_front();
            }
            self.term_starts.push_back(TermStart {
                term: entry.term,
                index: entry.index,
                previous_term,
            });
        }
        if !entry.configuration.is_known() {
            entry.configuration = self.get_configuration();
            // Each term starts with an entry without data.
            if entry.data.is_empty()
                && get_fork_count(entry.term) > get_fork_count(self.get_last_position().term)
            {
                entry.configuration.forced_range = self.compute_forced_range(entry.index);
            }
        }
        if entry.data.is_empty() {
            self.last_empty_index = entry.index;
            self.update_continuous_holders(&entry);
        }
        let size = entry.data.len() as u64 + Self::ENTRY_OVERHEAD;
        self.slots.push_back(Slot { end_offset: self.get_last_offset() + size, entry });
    }

    /// Drops the first entry from memory. It must be archived.
    pub fn remove_first_entry(&mut self) {
        let Slot { entry, end_offset } = self.slots.pop_front().expect("the log has an entry");
        assert!(entry.index <= self.archived_index, "entry {} is not archived", entry.index);
        self.base = entry.get_position();
        self.base_configuration = entry.configuration;
        self.base_offset = end_offset;
    }

    /// Drops every entry and continues after the end of the archive.
    pub fn reset_entries(&mut self, ArchiveEnd { position: base, configuration }: ArchiveEnd) {
        let commit = self.hard_state.commit;
        assert!(base.index > commit, "the archive's {base:?} conflicts with commit index {commit}");
        self.drop_nonvoting_holders();
        self.slots = SegmentedQueue::default();
        self.truncate_term_starts(commit);
        self.base = base;
        self.base_configuration = configuration;
        self.archived_index = base.index;
        self.last_empty_index = base.index;
        self.drop_nonvoting_holders();
        self.hard_state.commit = base.index;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::create_configuration;
    use lotus_journal::get_next_fork_term;
    use lotus_types::NodeId;

    /// Nodes 3 and 4 are nonvoters beside three voters in term 1.
    #[test]
    fn keeps_a_nonvoting_holder_only_until_a_new_term_or_a_truncation_precedes_its_promotion() {
        let create_step = |(index, term, voters, nonvoters)| {
            let configuration = Configuration { voters, nonvoters, ..Configuration::default() };
            Entry { index, term, configuration, ..Entry::default() }
        };
        for (steps, expected) in [
            (&[(2, 1, 0b11111, 0b11000), (3, 2, 0b11111, 0b11000)][..], 0b11111),
            (&[(2, 2, 0b111, 0b11000), (3, 2, 0b11111, 0b11000)], 0b111),
            (&[(2, 1, 0b11111, 0b11000), (2, 1, 0b111, 0b11000)], 0b111),
            (&[(2, 1, 0b11111, 0b11000), (3, 1, 0b111, 0b11000)], 0b111),
            (&[(2, 1, 0b111, 0b1000), (3, 1, 0b111, 0b11000)], 0b111),
        ] {
            let mut log = Log::new(StoredGroup::default());
            log.append_entry(create_step((1, 1, 0b111, 0b11000)));
            log.take_continuous_holders();

            steps.iter().for_each(|&step| log.append_entry(create_step(step)));

            assert_eq!(log.take_continuous_holders(), NodeSet(expected), "{steps:?}");
        }
    }

    /// Returns a log of entries without data that have `terms`, with the commit index 1.
    fn create_log(terms: &[u64]) -> Log {
        let create_entry = |(index, &term)| Entry { index, term, ..Entry::default() };
        Log::new(StoredGroup {
            hard_state: HardState { term: terms[terms.len() - 1], vote: 0, commit: 1 },
            entries: (1..).zip(terms).map(create_entry).collect(),
            ..StoredGroup::default()
        })
    }

    fn list_start_indexes(log: &Log) -> Vec<u64> {
        log.iterate_committed_term_starts().map(|start| start.index).collect()
    }

    #[test]
    fn reports_the_start_of_every_committed_term() {
        let mut log = create_log(&[1, 2, 2, 3, 4]);
        assert_eq!(list_start_indexes(&log), [0; 0]);

        log.hard_state.commit = 4;

        assert_eq!(list_start_indexes(&log), [2, 4]);
    }

    #[test]
    fn reports_no_term_start_that_an_append_or_a_catch_up_has_replaced() {
        let mut log = create_log(&[1, 1, 3]);
        log.append_entry(Entry { index: 3, term: 1, ..Entry::default() });
        log.hard_state.commit = 3;
        assert_eq!(list_start_indexes(&log), [0; 0]);

        let mut log = create_log(&[1, 2, 3]);
        log.hard_state.commit = 2;
        let position = LogPosition { term: 4, index: 9 };
        log.reset_entries(ArchiveEnd { position, configuration: Configuration::default() });
        assert_eq!(list_start_indexes(&log), [2]);
    }

    #[test]
    fn reports_no_term_start_that_an_override_has_committed() {
        let (mut log, fork_term) = (create_log(&[1, 1, 3]), get_next_fork_term(3));
        log.set_term_and_vote(fork_term, 0);
        log.append_entry(Entry { index: 4, term: fork_term, ..Entry::default() });
        log.hard_state.commit = 3;
        assert_eq!(list_start_indexes(&log), [0; 0]);

        log.hard_state.commit = 4;
        assert_eq!(list_start_indexes(&log), [4]);
    }

    #[test]
    fn includes_the_commits_of_an_unrecorded_override_in_the_next_range() {
        let (mut log, fork_term) = (Log::new(StoredGroup::default()), get_next_fork_term(1));
        (1..=5).for_each(|index| log.append_entry(Entry { index, term: 1, ..Entry::default() }));
        log.hard_state = HardState { term: 1, vote: 0, commit: 2 };
        log.set_term_and_vote(fork_term, 0);
        log.hard_state.commit = 5;
        log.set_term_and_vote(get_next_fork_term(fork_term), 0);
        assert_eq!(log.compute_forced_range(6).get_first_index(), Some(3));

        log.record_answered_commit(LogPosition { term: 1, index: 3 });
        assert_eq!(log.compute_forced_range(6).get_first_index(), Some(4));
        log.record_answered_commit(LogPosition { term: fork_term, index: 9 });
        assert_eq!(log.compute_forced_range(6).get_first_index(), Some(3));
    }

    #[test]
    fn keeps_the_forced_range_after_a_restart_and_a_catch_up() {
        let base_configuration = create_configuration(&[NodeId(0)]);
        let create_disk = || StoredGroup { base_configuration, ..StoredGroup::default() };
        let (mut leader_log, fork_term) = (Log::new(create_disk()), get_next_fork_term(1));
        for (index, term) in (1..).zip([1, 1, 1, fork_term, fork_term + 1]) {
            leader_log.append_entry(Entry { index, term, ..Entry::default() });
            leader_log.hard_state.commit = 1;
        }

        let restarted_log = Log::new(StoredGroup {
            hard_state: HardState { term: fork_term + 1, vote: 0, commit: 5 },
            entries: leader_log.iterate_entries(1, 5, u64::MAX).collect(),
            ..create_disk()
        });
        let mut caught_up_log = Log::new(create_disk());
        let configuration = leader_log.get_configuration();
        caught_up_log
            .reset_entries(ArchiveEnd { position: leader_log.get_last_position(), configuration });

        for log in [restarted_log, caught_up_log] {
            let range = log.get_committed_configuration().forced_range;
            assert_eq!((range.get_first_index(), range.get_end_index()), (Some(2), 4));
        }
    }
}
