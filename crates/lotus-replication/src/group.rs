//! The application's handle to a replica.

use std::cell::{Ref, RefCell};
use std::rc::Rc;

use lotus_journal::{Archive, Entry, ForcedRange, GroupId, get_fork_count};
use lotus_runtime::{Address, JobQueue, System, Time, Waker};

use super::GroupStatus;
use super::arena::EntryArena;
use super::consensus::Replica;
use super::process::ReplicaProcess;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

/// A replica that is dropped with more entries in memory frees them in a job.
const MAX_INLINE_DROP_COUNT: u64 = 4096;

/// The replica does not accept proposals now. The proposal had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is not the serving leader")]
pub struct NotLeader;

/// The state of a replica that outlives its process.
pub(super) struct GroupState {
    pub id: GroupId,
    pub consensus: RefCell<Replica>,
    pub archive: Archive,
    pub arena: RefCell<EntryArena>,
    pub subscribers: RefCell<Vec<Waker>>,
    pub committed_positions: Rc<crate::witness::CommittedPositions>,
    pub system: System,
    /// The arguments of [`Group::set_eligible`] and [`Group::set_waiting`].
    pub eligibility: std::cell::Cell<(bool, bool)>,
}

impl Drop for GroupState {
    fn drop(&mut self) {
        let log = self.consensus.get_mut().take_log();
        if log.get_last_index() - log.get_base().index > MAX_INLINE_DROP_COUNT {
            let _ = self.system.spawn_job(JobQueue::Bulk, Waker::noop(), move || drop(log));
        }
    }
}

/// A handle to this node's replica of a group, valid across restarts of the replica process.
#[derive(Clone)]
pub struct Group {
    pub(super) state: Rc<GroupState>,
    pub(super) address: Address<ReplicaProcess>,
}

/// The entries that a replica has in memory.
pub struct Entries<'a>(Ref<'a, Replica>);

impl Entries<'_> {
    /// Returns the data of the entry at `index`. One that is not committed may still be replaced.
    #[inline]
    pub fn get_data(&self, index: u64) -> Option<&[u8]> {
        Some(&self.0.get_log().get_entry(index)?.data)
    }
}

impl Group {
    fn get_consensus(&self) -> Ref<'_, Replica> {
        self.state.consensus.borrow()
    }

    /// Runs `function` as part of the replica process, which then executes the effects.
    fn call<R>(&self, function: impl FnOnce(&mut Replica, Time) -> R) -> Option<R> {
        let result = self.address.call(|_, context| {
            context.wake();
            function(&mut self.state.consensus.borrow_mut(), context.get_time())
        });
        result.ok()
    }

    /// Returns the id of the group.
    pub fn get_id(&self) -> GroupId {
        self.state.id
    }

    /// Returns the voters at the end of this replica's log, in order of preference. A replica
    /// that has received nothing yet knows none.
    pub fn get_voters(&self) -> Vec<NodeId> {
        self.get_consensus().list_voters()
    }

    /// Declares the voters that the group should have; the first is the preferred leader. Give it
    /// to every replica. The leader converges on its own copy, so a stale one is safe.
    ///
    /// # Panics
    /// If `voters` is empty or names a node twice.
    pub fn set_target_voters(&self, voters: &[NodeId]) {
        self.state.consensus.borrow_mut().set_target_voters(voters);
        self.address.wake();
    }

    /// Returns the other nodes of the last [`set_retiring_nodes`](Self::set_retiring_nodes).
    pub fn get_retiring_nodes(&self) -> NodeSet {
        self.get_consensus().get_retiring_nodes()
    }

    /// Declares the former voters whose replicas still run. They serve as sources of backfills.
    pub fn set_retiring_nodes(&self, nodes: NodeSet) {
        self.state.consensus.borrow_mut().set_retiring_nodes(nodes);
        self.address.wake();
    }

    /// Declares the nodes that an operator is emptying. One of five voters on such a node, if it is down,
    /// does not keep its vote for a replacement that is down too.
    pub fn set_draining_nodes(&self, nodes: NodeSet) {
        self.state.consensus.borrow_mut().set_draining_nodes(nodes);
        self.address.wake();
    }

    /// Returns whether this replica leads and has committed that its target voters are the only
    /// members. Every other node may then stop its replica. A change wakes the subscribers.
    pub fn is_settled(&self) -> bool {
        self.get_consensus().is_settled()
    }

    /// Fires `waker` whenever the commit index, the archived index, the term, the leader, the
    /// serving term, [`is_low_on_space`](Self::is_low_on_space) or
    /// [`is_recovering`](Self::is_recovering) has changed. A subscription lasts as
    /// long as the node, so subscribe once for each address, not at each restart.
    pub fn subscribe(&self, waker: Waker) {
        self.state.subscribers.borrow_mut().push(waker);
    }

    /// Returns the term in which this replica accepts proposals: it leads, knows that all entries
    /// of earlier terms are committed, has a quorum available and is not handing over.
    ///
    /// After `None`, the same term can return. Its earlier proposals are then still in the log.
    pub fn get_serving_term(&self) -> Option<u64> {
        self.get_consensus().get_serving_term().filter(|_| self.address.is_running())
    }

    /// Returns the current term.
    pub fn get_term(&self) -> u64 {
        self.get_consensus().get_term()
    }

    /// Returns the leader that this replica follows, or this node if it leads.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.get_consensus().get_leader().filter(|_| self.address.is_running())
    }

    /// Returns whether Recovery is under way. The committed entries are then correct, but may be
    /// far from the latest.
    pub fn is_recovering(&self) -> bool {
        self.get_consensus().is_recovering()
    }

    /// Returns whether this replica is a voter with recent evidence that it lacks no committed entry.
    pub fn is_current(&self, now: Time) -> bool {
        self.get_consensus().is_current(now)
    }

    /// Returns when the last messages arrived which show that the group had committed nothing after
    /// this replica's commit index. Only the leader has such evidence if there are over three voters.
    pub fn find_evidence_time(&self, now: Time) -> Option<Time> {
        self.get_consensus().find_evidence_time(now)
    }

    /// Makes an idle replica write to its disk, so that it notices a hang. A caller that waits for a
    /// read repeats this at least once per election timeout.
    pub fn probe_disk(&self) {
        self.get_consensus().probe_disk(self.state.archive.has_hung_read());
    }

    /// Returns how much space the node's disk has left.
    pub fn get_disk_level(&self) -> lotus_journal::DiskLevel {
        self.get_consensus().get_disk_level()
    }

    /// Returns [`GroupStatus::is_disk_slow`]. Only a further write ends that state.
    pub fn is_disk_slow(&self) -> bool {
        self.get_consensus().is_disk_slow()
    }

    /// Returns whether a write has been pending for two election timeouts, or a read hangs.
    pub fn is_disk_hung(&self) -> bool {
        self.get_consensus().is_disk_hung() || self.state.archive.has_hung_read()
    }

    /// Appends an entry and returns its index. It is sent and written in the current turn.
    ///
    /// The proposal has committed if the committed entry at that index has the serving term.
    pub fn propose(&self, data: &[u8]) -> Result<u64, NotLeader> {
        self.address
            .call(|process, context| process.propose(data, context))
            .ok()
            .flatten()
            .ok_or(NotLeader)
    }

    /// Returns the last index known to be committed. It never decreases.
    pub fn get_commit_index(&self) -> u64 {
        self.get_consensus().get_log().hard_state.commit
    }

    /// Returns the entries that the last override has committed. The lost replicas may have
    /// committed other entries at their indexes. It is `None` until the entry that records them commits.
    pub fn get_forced_range(&self) -> Option<ForcedRange> {
        let consensus = self.get_consensus();
        let log = consensus.get_log();
        (get_fork_count(log.get_commit_position().term) == get_fork_count(consensus.get_term()))
            .then(|| log.get_committed_configuration().forced_range)
    }

    /// Returns the committed first entries of the recent terms that this node has heard of, in
    /// ascending order. Some may belong to a lost history.
    pub fn list_term_starts(&self) -> Vec<crate::TermStart> {
        self.state.committed_positions.get_term_starts(self.state.id)
    }

    /// Returns the last index of the log, committed or not.
    pub fn get_last_index(&self) -> u64 {
        self.get_consensus().get_log().get_last_index()
    }

    /// Returns the first index in memory. Earlier entries are in the archive.
    pub fn get_first_index(&self) -> u64 {
        self.get_consensus().get_log().get_base().index + 1
    }

    /// Returns the entry at `index` if it is committed and in memory. The entry with which a
    /// leader starts its term has empty data.
    pub fn get_committed_entry(&self, index: u64) -> Option<Entry> {
        let consensus = self.get_consensus();
        let log = consensus.get_log();
        log.get_entry(index).filter(|_| index <= log.hard_state.commit).cloned()
    }

    /// Borrows the entries in memory. Until the borrow ends, the replica can only be read.
    #[inline]
    pub fn borrow_entries(&self) -> Entries<'_> {
        Entries(self.get_consensus())
    }

    /// Reports that the application no longer needs the entries up to `index` in memory. Later
    /// entries stay until the log exceeds `max_retained_bytes` or is replaced by a catch-up.
    pub fn set_applied_index(&self, index: u64) {
        self.state.consensus.borrow_mut().set_applied_index(index);
    }

    /// Returns the archive of committed entries, for use in jobs.
    pub fn get_archive(&self) -> Archive {
        self.state.archive.clone()
    }

    /// Returns the last index in the archive, which is at least `get_first_index() - 1`.
    pub fn get_archived_index(&self) -> u64 {
        self.get_consensus().get_log().archived_index
    }

    /// Declares that the committed entries have expired the history before `index`. No replica then
    /// fetches or awaits it. Until the first call, peers conclude nothing from what this archive has removed.
    pub fn set_retention_boundary(&self, index: u64) {
        if self.get_consensus().get_retention_boundary() < Some(index) {
            self.state.consensus.borrow_mut().set_retention_boundary(index);
        }
    }

    /// Calls [`Journal::lease_reserve`](lotus_journal::Journal::lease_reserve).
    pub fn lease_disk_reserve(&self, duration: std::time::Duration) {
        let _ = self.address.call(|process, _| process.get_journal().lease_reserve(duration));
    }

    /// Calls [`Journal::has_spare_space`](lotus_journal::Journal::has_spare_space).
    pub fn has_spare_space(&self, factor: u64) -> bool {
        self.address
            .call(|process, _| process.get_journal().has_spare_space(factor))
            .unwrap_or(true)
    }

    /// Returns the gaps of the archive that every other replica, running or retiring, has answered
    /// that it has too. They are still requested.
    pub fn list_lost_gaps(&self) -> Vec<std::ops::RangeInclusive<u64>> {
        self.get_consensus().list_lost_gaps()
    }

    /// Archives the entries committed so far, without waiting for a full batch.
    pub fn request_archiving(&self) {
        self.call(|consensus, _| consensus.request_checkpoint());
    }

    /// Returns whether the application should propose only what is essential, because this node's
    /// disk is nearly full or a quorum depends on one that is.
    pub fn is_low_on_space(&self) -> bool {
        self.get_consensus().is_low_on_space()
    }

    /// Says whether the application could serve at once; initially it could. An ineligible leader
    /// hands over to an eligible standby, and an ineligible standby campaigns after eligible ones.
    /// An ineligible replica still leads if no other can.
    pub fn set_eligible(&self, is_eligible: bool) {
        self.update_eligibility(is_eligible, self.state.eligibility.get().1);
    }

    /// Keeps the replica [ineligible](Self::set_eligible) while its whole node waits for a permission.
    pub fn set_waiting(&self, is_waiting: bool) {
        let (is_eligible, was_waiting) = self.state.eligibility.get();
        if is_waiting != was_waiting {
            self.update_eligibility(is_eligible, is_waiting);
        }
    }

    fn update_eligibility(&self, is_eligible: bool, is_waiting: bool) {
        self.state.eligibility.set((is_eligible, is_waiting));
        self.state.consensus.borrow_mut().set_eligible(is_eligible && !is_waiting);
        self.address.wake();
    }

    /// Stops every replica of the group, because `evidence` proves that it has lost committed
    /// entries. The stop outlasts failovers and restarts, and ends with
    /// [`force_recovery`](Self::force_recovery). Never report evidence from before that override.
    pub fn report_loss(&self, evidence: &str) {
        self.call(|consensus, now| consensus.report_loss(now, evidence));
    }

    /// Lets Recovery proceed without `nodes`, on an operator's word that no running voter has an old
    /// disk. Returns false, and changes nothing, unless [`GroupStatus::can_resume_without`] and it waits
    /// for no other node, or if [`GroupStatus::has_moved`].
    pub fn resume_without(&self, nodes: lotus_transport::NodeSet) -> bool {
        self.call(|consensus, now| consensus.resume_without(now, nodes)) == Some(true)
    }

    /// Takes an operator's word that the machine which this replica has left is erased or has rebooted.
    pub fn declare_old_machine_erased(&self) {
        self.call(|consensus, _| consensus.declare_old_machine_erased());
    }

    /// Reports, before an override, that other replicas may have [resumed](Self::resume_without) in `term`
    /// or later. The override then treats this replica's uncommitted entries of earlier terms as unconfirmed.
    pub fn raise_fence_term(&self, term: u64) {
        self.call(|consensus, _| consensus.raise_fence_term(term));
    }

    /// An operator's override: makes Recovery proceed without the voters that it is waiting for.
    /// Acknowledged entries that only those voters held are lost. Returns false, and changes
    /// nothing, unless [`GroupStatus::can_force_recovery`].
    /// `time_ns` is that of the [recovery](lotus_transport::Recovery).
    pub fn force_recovery(&self, time_ns: u64) -> bool {
        self.call(|consensus, now| consensus.force_recovery(now, time_ns)) == Some(true)
    }

    /// An operator's override after the permanent loss of a majority: makes this replica the only
    /// voter. Acknowledged entries that it lacks are lost, and new entries have one copy until the
    /// other target voters have joined. Returns false, and changes nothing, unless
    /// [`GroupStatus::can_force_sole_voter`].
    /// `time_ns` is that of the [recovery](lotus_transport::Recovery).
    pub fn force_sole_voter(&self, time_ns: u64) -> bool {
        self.call(|consensus, now| consensus.force_sole_voter(now, time_ns)) == Some(true)
    }

    /// Returns the state of this replica, for operators.
    pub fn get_status(&self) -> GroupStatus {
        self.get_consensus().get_status()
    }
}
