//! Decides when each group takes a checkpoint, and how much of the stream replay still needs.
//!
//! Groups take turns, evenly spaced, so that their archive writes do not coincide. The clock is
//! the disk space that appends would use without compression, which also bounds the memory of
//! unarchived entries. Checkpoints do not advance it, so a large uncommitted tail
//! cannot make an idle log rewrite itself forever.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::GroupId;

struct GroupState {
    /// Start of the group's last synced checkpoint, or of its first record.
    replay_position: u64,
    is_due: bool,
    mirror_index: Option<usize>,
}

pub(super) struct CheckpointSchedule {
    /// Bytes of appends in which every group gets one turn.
    interval: u64,
    /// Bytes since the last turn, times the number of groups.
    credit: u64,
    /// The groups with a record in the stream. The manifest covers the others.
    groups: BTreeMap<GroupId, GroupState>,
    /// The groups that are not due, next turn first.
    turns: VecDeque<GroupId>,
    unsynced_checkpoints: VecDeque<(GroupId, Range<u64>)>,
    replay_position: u64,
}

impl CheckpointSchedule {
    pub fn new(interval: u64) -> Self {
        Self {
            interval,
            credit: 0,
            groups: BTreeMap::new(),
            turns: VecDeque::new(),
            unsynced_checkpoints: VecDeque::new(),
            replay_position: 0,
        }
    }

    /// Notes a record of `group` at `position`, and returns whether it is the group's first.
    /// Panics if another shard has appended to it, whose compression the record would not continue.
    pub fn add_record(
        &mut self,
        group: GroupId,
        position: u64,
        mirror_index: Option<usize>,
    ) -> bool {
        if let Some(state) = self.groups.get(&group) {
            assert_eq!(state.mirror_index, mirror_index, "two shards append to group {group}");
            return false;
        }
        let state = GroupState { replay_position: position, is_due: false, mirror_index };
        self.groups.insert(group, state);
        self.turns.push_back(group);
        true
    }

    /// Notes that the last record of `group` is a checkpoint.
    pub fn add_checkpoint(&mut self, group: GroupId, positions: Range<u64>) {
        self.get_group(group).is_due = false;
        self.turns.retain(|other| *other != group);
        self.turns.push_back(group);
        self.unsynced_checkpoints.push_back((group, positions));
    }

    /// Advances the clock, and calls `notify_due` for each group whose turn has come.
    pub fn add_used_bytes(&mut self, byte_count: u64, mut notify_due: impl FnMut(GroupId)) {
        self.credit += byte_count * self.groups.len() as u64;
        while self.credit >= self.interval {
            self.credit -= self.interval;
            if let Some(group) = self.turns.pop_front() {
                self.get_group(group).is_due = true;
                notify_due(group);
            }
        }
    }

    /// A checkpoint releases earlier records only once all of it is synced.
    pub fn set_synced_position(&mut self, synced_position: u64) {
        while let Some((group, positions)) = self
            .unsynced_checkpoints
            .pop_front_if(|(_, positions)| positions.end <= synced_position)
        {
            self.get_group(group).replay_position = positions.start;
            let positions = self.groups.values().map(|state| state.replay_position);
            self.replay_position = positions.min().expect("one group has a checkpoint");
        }
    }

    pub fn get_replay_position(&self) -> u64 {
        self.replay_position
    }

    pub fn has_due_group(&self) -> bool {
        self.turns.len() < self.groups.len()
    }

    pub fn is_due(&self, group: GroupId) -> bool {
        self.has_due_group() && self.groups.get(&group).is_some_and(|state| state.is_due)
    }

    fn get_group(&mut self, group: GroupId) -> &mut GroupState {
        self.groups.get_mut(&group).expect("the group has a record")
    }
}
