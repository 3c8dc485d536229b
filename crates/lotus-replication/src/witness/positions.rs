//! The committed positions that a node has heard of, and their file.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use lotus_journal::{GroupId, LogPosition, get_fork_count};
use lotus_transport::CONTROL_GROUP;
use lotus_types::NodeId;

use super::PositionFile;
use super::file::StoredTable;
use crate::TermStart;

/// How often a displaced position is sent to a quorum of its group's voters.
const FORWARDING_COUNT: u32 = 3;
/// Bounds the displaced positions of one group while its voters are unreachable.
const MAX_DISPLACED_COUNT: usize = 8;

#[derive(Default)]
struct GroupPositions {
    highest: LogPosition,
    /// Former values of `highest`, each with its remaining forwardings. The later term that has
    /// replaced one may belong to a log that lost it.
    displaced: Vec<(LogPosition, u32)>,
}

/// The highest committed position of each group that this node has heard of.
pub(crate) struct CommittedPositions {
    groups: RefCell<BTreeMap<GroupId, GroupPositions>>,
    /// The committed first entries of each group's recent terms. No entry of an earlier term was
    /// committed at or after one of them.
    term_starts: RefCell<BTreeMap<GroupId, BTreeSet<TermStart>>>,
    max_term_start_count: usize,
    /// The term of the last entry that each replica is known to have committed. Only the starts that
    /// follow it can contradict that replica's uncommitted entries.
    commit_terms: RefCell<BTreeMap<GroupId, BTreeMap<NodeId, u64>>>,
    file: PositionFile,
    shard: usize,
    write_count: Cell<u64>,
    has_unwritten_change: Cell<bool>,
}

impl CommittedPositions {
    /// Starts from the part of `file` that belongs to `shard`.
    pub fn new(file: PositionFile, shard: usize, max_term_start_count: usize) -> Self {
        let StoredTable { positions: stored, term_starts, commit_terms } = file.copy_part(shard);
        let positions = Self {
            groups: RefCell::default(),
            term_starts: RefCell::default(),
            max_term_start_count,
            commit_terms: RefCell::new(
                commit_terms.into_iter().map(|(group, terms)| (GroupId(group), terms)).collect(),
            ),
            file,
            shard,
            write_count: Cell::new(0),
            has_unwritten_change: false.into(),
        };
        for (group, position) in stored {
            positions.record_position(GroupId(group), position);
        }
        for (group, starts) in term_starts {
            positions.record_term_starts(GroupId(group), starts);
        }
        positions.has_unwritten_change.set(false);
        positions
    }

    pub fn get_position(&self, group: GroupId) -> LogPosition {
        self.groups.borrow().get(&group).map(|positions| positions.highest).unwrap_or_default()
    }

    pub fn record_position(&self, group: GroupId, position: LogPosition) {
        let old = self.get_position(group);
        if position <= old {
            return;
        }
        let mut groups = self.groups.borrow_mut();
        let positions = groups.entry(group).or_default();
        if old.index > 0
            && old.term < position.term
            && get_fork_count(old.term) == get_fork_count(position.term)
            && positions.displaced.len() < MAX_DISPLACED_COUNT
        {
            positions.displaced.push((old, FORWARDING_COUNT));
        }
        positions.highest = position;
        self.has_unwritten_change.set(true);
    }

    /// Records that the replica of `group` on `node` has last committed an entry of `term`.
    pub fn record_commit_term(&self, group: GroupId, node: NodeId, term: u64) {
        // The control group has no member requests to discard.
        if group != CONTROL_GROUP
            && self.commit_terms.borrow_mut().entry(group).or_default().insert(node, term)
                != Some(term)
        {
            self.has_unwritten_change.set(true);
        }
    }

    /// Tracks the commit terms of `voters`, and of those earlier replicas that satisfy `may_have_log`.
    pub fn set_replicas(
        &self,
        group: GroupId,
        voters: &[NodeId],
        may_have_log: impl Fn(NodeId) -> bool,
    ) {
        let mut groups = self.commit_terms.borrow_mut();
        let terms = groups.entry(group).or_default();
        terms.retain(|node, _| voters.contains(node) || may_have_log(*node));
        voters.iter().for_each(|&voter| _ = terms.entry(voter).or_default());
    }

    /// Remembers those of `positions` that start a fork, are among the group's latest, or are among
    /// the first after a replica's commit term.
    pub fn record_term_starts(
        &self,
        group: GroupId,
        positions: impl IntoIterator<Item = TermStart>,
    ) {
        let (mut groups, max_count) = (self.term_starts.borrow_mut(), self.max_term_start_count);
        let starts = groups.entry(group).or_default();
        let new_starts = Vec::from_iter(
            positions.into_iter().filter(|&start| max_count > 0 && starts.insert(start)),
        );
        if new_starts.is_empty() {
            return;
        }
        let other_starts = starts.iter().copied().filter(|start| !start.is_fork_start());
        let mut retained = BTreeSet::from_iter(other_starts.clone().rev().take(max_count));
        for &term in self.commit_terms.borrow().get(&group).into_iter().flat_map(BTreeMap::values) {
            retained.extend(other_starts.clone().filter(|start| start.term > term).take(max_count));
        }
        starts.retain(|start| start.is_fork_start() || retained.contains(start));
        if new_starts.iter().any(|start| starts.contains(start)) {
            self.has_unwritten_change.set(true);
        }
    }

    /// Returns the term starts of `group`, in ascending order.
    pub fn get_term_starts(&self, group: GroupId) -> Vec<TermStart> {
        self.term_starts.borrow().get(&group).into_iter().flatten().copied().collect()
    }

    /// Returns the term starts of each group that has any.
    pub fn list_term_starts(&self) -> BTreeMap<GroupId, Vec<TermStart>> {
        let groups = self.term_starts.borrow();
        let known = groups.iter().filter(|(_, starts)| !starts.is_empty());
        known.map(|(&group, starts)| (group, starts.iter().copied().collect())).collect()
    }

    /// Returns the displaced and the highest positions, in ascending order.
    pub fn list_positions(&self) -> Vec<(GroupId, LogPosition)> {
        let mut list = Vec::new();
        for (&group, GroupPositions { highest, displaced }) in self.groups.borrow().iter() {
            list.extend(displaced.iter().map(|&(position, _)| (group, position)));
            list.push((group, *highest));
        }
        list
    }

    /// Returns the displaced positions of the groups that satisfy `is_reachable`, and counts one
    /// forwarding of each.
    pub fn take_forwardings(
        &self,
        is_reachable: impl Fn(GroupId) -> bool,
    ) -> Vec<(GroupId, LogPosition)> {
        let mut list = Vec::new();
        for (&group, GroupPositions { displaced, .. }) in self.groups.borrow_mut().iter_mut() {
            if !displaced.is_empty() && is_reachable(group) {
                displaced.retain_mut(|(position, remaining_count)| {
                    list.push((group, *position));
                    *remaining_count -= 1;
                    *remaining_count > 0
                });
            }
        }
        list
    }

    /// Returns the blocking job that stores the positions, if they have changed since the last one.
    pub fn prepare_write(&self) -> Option<impl FnOnce() -> lotus_journal::Result<()> + use<>> {
        let list = self.has_unwritten_change.take().then(|| self.list_positions())?;
        let term_starts = Vec::from_iter(
            self.list_term_starts().into_iter().map(|(group, starts)| (group.0, starts)),
        );
        let commit_terms = Vec::from_iter(
            self.commit_terms.borrow().iter().map(|(group, terms)| (group.0, terms.clone())),
        );
        self.write_count.update(|count| count + 1);
        let positions = list.into_iter().map(|(group, position)| (group.0, position)).collect();
        let (file, shard, write_number) = (self.file.clone(), self.shard, self.write_count.get());
        let table = StoredTable { positions, term_starts, commit_terms };
        Some(move || file.write_part(shard, write_number, table))
    }
}
