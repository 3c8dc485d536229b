//! Proving that a disk is current after a crash or a stop, so that a restart needs only a quorum.
//!
//! A recovered replica keeps a *record* in its machine's memory: the term and position that it has
//! stored, raised before it acts on them and lowered before it writes lower ones. A disk that reaches the record has every promise
//! of the *lineage*, which is the sequence of processes that have shared the record.
//!
//! The node may have run elsewhere since. So a lineage has a random id, which the other voters *hold*
//! in their own records, and the replica resumes only with a quorum of holders:
//!
//! 1. A voter learns an id only from a replica whose round has completed.
//! 2. It drops the id before it answers a probe with another, and when an entry gives either of them
//!    no vote.
//! 3. A catch-up skips entries. It drops the id too, unless the lineage's process was still running
//!    after the last of those entries had committed, or [another holder](confirmation) has them all.
//! 4. Two nonvoters that are about to join three voters exchange ids with them, because the group may need
//!    them before they know of their promotion. A round can skip them on a removal that never commits, so such an id
//!    is learned only once that step and the log's term have committed, and a new term drops it.
//!
//! The first round of another lineage therefore had the answer of one of these holders, or followed
//! a demotion that one of them has stored. `tests/restart_model.rs` checks this.
//!
//! Among three voters, a standby counts its leader's entries as [irrevocable](super::irrevocable),
//! even those that the leader had yet to sync. So the record also has what was sent to each voter,
//! and a resumed leader first regains that, normally from its own [memory](super::sent_entries).
//!
//! A round without a holder, which an operator can allow, revokes no id there. A node that has moved
//! may have left a valid record behind, so the operator must first declare that machine erased.
//!
//! A virtual machine that is reverted with its memory has an old record, which only its [clocks] show.

mod clocks;
mod confirmation;

use std::collections::BTreeMap;
use std::slice::SliceIndex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use lotus_journal::{LogPosition, MachineMemory, StoredGroup, get_fork_count};
use lotus_transport::{MAX_NODE_COUNT, NodeSet};
use lotus_types::NodeId;

use self::clocks::ClockCheck;
use super::core::Core;
use super::recovery::{detect_data_loss, is_initial_state};
use super::sent_entries::SentEntries;
use super::transfer::Transfers;
use crate::chunk::EncodedEntries;
use crate::configuration::ConfigurationExt;
use crate::message::{Message, ProbeAnswer};
use crate::options::ReplicaOptions;

pub(crate) use self::clocks::ClockSample;
pub(super) use self::confirmation::{handle_held_ids, send_held_ids};

/// The index of the id, which is 0 unless the record is valid.
const ID_WORD: usize = 0;
const TERM_WORD: usize = 1;
/// The term and the index of the durable position.
const POSITION_WORD: usize = 2;
/// Each node has the id that is held, and the term and index of the last entry sent to it.
const FIRST_PEER_WORD: usize = 4;
const PEER_WORD_COUNT: usize = 3;
/// The term and the position of an erased record that a disk did not reach. They outlast the process
/// that found this, until Recovery ends.
const REQUIRED_TERM_WORD: usize = FIRST_PEER_WORD + PEER_WORD_COUNT * MAX_NODE_COUNT;
const REQUIRED_POSITION_WORD: usize = REQUIRED_TERM_WORD + 1;
/// The machine's clock offset when the replica was last known to be current, or 0 before 0.5.0.
const CLOCK_OFFSET_WORD: usize = REQUIRED_POSITION_WORD + 2;
/// The term and the index up to which that term's entries are [irrevocable](super::irrevocable).
const IRREVOCABLE_POSITION_WORD: usize = CLOCK_OFFSET_WORD + 1;
/// Each node has the offset of its wall clock from this machine's monotonic one, or 0, and the local
/// wall time at which that was measured.
const FIRST_PEER_CLOCK_WORD: usize = IRREVOCABLE_POSITION_WORD + 2;
/// The length of a record. Any change but an added word needs another file name.
pub const RECORD_WORD_COUNT: usize = FIRST_PEER_CLOCK_WORD + 2 * MAX_NODE_COUNT;
// The buffers of sent entries must not leave a record without space.
const _: () = assert!(8 * RECORD_WORD_COUNT as u64 <= MachineMemory::MAX_SMALL_BYTES);
/// With more members, no uncommitted entry can stem from a configuration of three.
const MAX_IRREVOCABLE_MEMBER_COUNT: usize = 4;

/// What a replica's process finds in its machine's memory, and knows about that machine.
#[derive(Clone)]
pub(crate) struct MachineState {
    /// [`RECORD_WORD_COUNT`] words.
    pub record: MachineMemory,
    /// The buffers of [`SentEntries`], with any number of words.
    pub sent_entries: [MachineMemory; 2],
    /// Whether the data has come from another machine or path, and Recovery has not ended since.
    pub has_moved: bool,
}

impl MachineState {
    /// Returns the state of a machine that has just booted. Its buffers can grow to four times their length.
    pub fn allocate(options: &ReplicaOptions) -> Self {
        let word_count = options.get_sent_buffer_word_count();
        let allocate_buffer =
            |()| MachineMemory::allocate_with_capacity(word_count, 4 * word_count);
        Self {
            record: MachineMemory::allocate(RECORD_WORD_COUNT),
            sent_entries: [(); 2].map(allocate_buffer),
            has_moved: false,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Lineage {
    memory: MachineMemory,
    pub sent_entries: SentEntries,
    id: u64,
    /// The voters whose ids have arrived on their current links.
    confirmed_nodes: NodeSet,
    /// For some voters, a position that had committed while the process of the held id was running.
    confirmed_commits: BTreeMap<NodeId, LogPosition>,
    /// The ids that only rule 3 has dropped, and the last index that a catch-up has skipped.
    suspended_ids: BTreeMap<NodeId, u64>,
    skipped_index: u64,
    /// Whether a catch-up has asked for confirmations since the last tick.
    has_requested_commits: bool,
    clock_check: ClockCheck,
    /// Whether an earlier machine may have a record whose id an absent voter holds.
    pub has_moved: bool,
    /// The voters that have been asked for their ids since the last tick.
    asked_nodes: NodeSet,
    /// Whether the disk does not reach the last valid record, and Recovery has not ended since.
    pub is_disk_outdated: bool,
}

impl Lineage {
    /// Continues the lineage of `machine` if `stored` reaches its record. Otherwise starts one whose
    /// id comes from `random`.
    pub fn open(
        machine: MachineState,
        stored: &StoredGroup,
        options: &ReplicaOptions,
        random: u64,
    ) -> Self {
        let mut lineage = Self {
            memory: machine.record,
            sent_entries: SentEntries::new(
                machine.sent_entries,
                options.get_sent_buffer_word_count(),
            ),
            id: 0,
            confirmed_nodes: NodeSet::default(),
            confirmed_commits: BTreeMap::new(),
            suspended_ids: BTreeMap::new(),
            skipped_index: 0,
            has_requested_commits: false,
            clock_check: ClockCheck::default(),
            has_moved: machine.has_moved,
            asked_nodes: NodeSet::default(),
            is_disk_outdated: false,
        };
        lineage.id = lineage.get_word(ID_WORD).load(Relaxed);
        let is_disk_current = !detect_data_loss(stored)
            && !is_initial_state(stored)
            && lineage.is_reached(stored, TERM_WORD, POSITION_WORD);
        if lineage.has_record() && !is_disk_current {
            let term = lineage.get_word(TERM_WORD).load(Relaxed);
            lineage.get_word(REQUIRED_TERM_WORD).store(term, Release);
            lineage.raise_position(REQUIRED_POSITION_WORD, lineage.read_position(POSITION_WORD));
        }
        lineage.is_disk_outdated =
            !lineage.is_reached(stored, REQUIRED_TERM_WORD, REQUIRED_POSITION_WORD);
        if !lineage.has_record() || !is_disk_current || lineage.has_clock_stepped() {
            lineage.clear_words(..REQUIRED_TERM_WORD);
            lineage.sent_entries.clear_entries();
            lineage.id = random.max(1);
        }
        // 0.4.0 continues a lineage without updating these words, and a start after it counts as a move.
        if !lineage.has_record() || lineage.has_moved {
            lineage.clear_words(IRREVOCABLE_POSITION_WORD..);
        }
        lineage
    }

    fn is_reached(&self, stored: &StoredGroup, term_word: usize, position_word: usize) -> bool {
        stored.hard_state.term >= self.get_word(term_word).load(Relaxed)
            && stored.get_last_position() >= self.read_position(position_word)
    }

    fn clear_words(&self, range: impl SliceIndex<[AtomicU64], Output = [AtomicU64]>) {
        self.memory.get_words()[range].iter().for_each(|word| word.store(0, Release));
    }

    #[inline]
    fn get_word(&self, index: usize) -> &AtomicU64 {
        &self.memory.get_words()[index]
    }

    fn read_position(&self, word: usize) -> LogPosition {
        let [term, index] = [word, word + 1].map(|word| self.get_word(word).load(Relaxed));
        LogPosition { term, index }
    }

    /// The term is stored first, so a crash in between leaves no lower position than before.
    #[inline]
    fn raise_position(&self, word: usize, position: LogPosition) {
        let [term, index] = &self.memory.get_words()[word..word + 2] else { unreachable!() };
        if position > (LogPosition { term: term.load(Relaxed), index: index.load(Relaxed) }) {
            term.store(position.term, Release);
            index.store(position.index, Release);
        }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    pub fn has_record(&self) -> bool {
        self.get_word(ID_WORD).load(Relaxed) != 0
    }

    /// Makes the record valid. The disk must have every promise of the node.
    pub fn start_record(&mut self) {
        (self.is_disk_outdated, self.has_moved) = (false, false);
        self.clear_words(REQUIRED_TERM_WORD..CLOCK_OFFSET_WORD);
        self.record_clock_offset();
        self.get_word(ID_WORD).store(self.id, Release);
    }

    /// Must precede any promise of a replica whose disk may lack an earlier one.
    pub fn erase_record(&mut self) {
        self.get_word(ID_WORD).store(0, Release);
        self.drop_held_ids(NodeSet::default());
        self.record_irrevocable_position(LogPosition::default());
    }

    /// Must precede any use of a durable `term`.
    #[inline]
    pub fn record_term(&self, term: u64) {
        self.get_word(TERM_WORD).store(term, Release);
    }

    /// Must precede a write of `term`, which can reach the disk although the process ends.
    pub fn limit_term(&self, term: u64) {
        self.get_word(TERM_WORD).fetch_min(term, Release);
    }

    /// Must precede any use of a durable `position`.
    #[inline]
    pub fn record_position(&self, position: LogPosition) {
        self.raise_position(POSITION_WORD, position);
    }

    /// Must precede a write that ends the log at `position`. No leader can commit the entries that it
    /// replaces with an earlier acknowledgement, so they are no promise.
    pub fn limit_position(&self, position: LogPosition) {
        if position < self.read_position(POSITION_WORD) {
            // A crash between the stores leaves a position that the unchanged disk reaches, and that
            // only a disk with all the remaining entries does.
            self.get_word(POSITION_WORD).store(position.term, Release);
            self.get_word(POSITION_WORD + 1).store(position.index, Release);
        }
    }

    /// Must precede each write and message of a replica whose irrevocable `position` has changed. A
    /// crash in between leaves a term that no entry has.
    pub fn record_irrevocable_position(&self, position: LogPosition) {
        if position != self.read_irrevocable_position() {
            let [term, index] = [0, 1].map(|word| self.get_word(IRREVOCABLE_POSITION_WORD + word));
            term.store(0, Release);
            index.store(position.index, Release);
            term.store(position.term, Release);
        }
    }

    pub fn read_irrevocable_position(&self) -> LogPosition {
        self.read_position(IRREVOCABLE_POSITION_WORD)
    }

    fn get_held_id(&self, node: NodeId) -> u64 {
        self.get_word(get_peer_word(node)).load(Relaxed)
    }

    fn set_held_id(&mut self, node: NodeId, id: u64) {
        self.suspended_ids.remove(&node);
        self.get_word(get_peer_word(node)).store(id, Release);
    }

    fn drop_held_ids(&mut self, kept_nodes: NodeSet) {
        let nodes = (0..MAX_NODE_COUNT as u16).map(NodeId);
        nodes.filter(|&node| !kept_nodes.contains(node)).for_each(|node| self.set_held_id(node, 0));
    }

    /// Reports a new link to `node`, whose process may have started a lineage without probing this one.
    pub fn handle_link_change(&mut self, node: NodeId) {
        self.confirmed_nodes = self.confirmed_nodes - node.into();
        self.asked_nodes = self.asked_nodes - node.into();
        self.clock_check.forget_node(node);
    }

    /// Records the `commit` in a probe answer of `node`, unless the held id may be of another process.
    pub fn record_answered_commit(&mut self, node: NodeId, commit: LogPosition) {
        if self.get_held_id(node) == 0 || self.confirmed_nodes.contains(node) {
            self.raise_confirmed_commit(node, commit);
        }
    }

    fn raise_confirmed_commit(&mut self, node: NodeId, commit: LogPosition) {
        let confirmed_commit = self.confirmed_commits.entry(node).or_default();
        *confirmed_commit = commit.max(*confirmed_commit);
    }

    /// `is_current` says that the replica has every committed entry.
    pub fn tick_lineage(&mut self, is_current: bool, is_log_durable: bool) {
        (self.asked_nodes, self.has_requested_commits) = (NodeSet::default(), false);
        self.adopt_clock_step(is_current);
        self.sent_entries.shrink_buffers(is_log_durable);
    }
}

/// Must precede the sending of the entries up to `position` to `node`.
#[inline]
pub(super) fn record_sent(core: &mut Core, node: NodeId, position: LogPosition) {
    let Core { lineage, raft, .. } = core;
    lineage.sent_entries.store_entries(raft.get_log(), raft.get_durable_index(), position);
    lineage.raise_position(get_peer_word(node) + 1, position);
}

/// Must precede the job that archives `entries`, which can replace uncommitted ones of a later term.
pub(super) fn prepare_catch_up_append(core: &Core, entries: &EncodedEntries) {
    let log = core.raft.get_log();
    let commit = log.get_commit_position();
    if log.get_last_position().term > commit.term {
        let entries = entries.decode_pieces().map_while(Result::ok).flatten();
        let mut positions = entries.map(|entry| entry.get_position());
        if let Some(position) =
            positions.find(|it| it.index > commit.index && !log.contains_position(*it))
        {
            core.lineage.limit_position(position);
        }
    }
}

#[inline]
fn get_peer_word(node: NodeId) -> usize {
    FIRST_PEER_WORD + PEER_WORD_COUNT * node.get_index()
}

/// Applies rule 2 to the entries since the last call. It must precede their write.
fn drop_ids_of_former_voters(core: &mut Core) {
    let voters = core.raft.get_log_mut().take_continuous_holders();
    let voters = if voters.contains(core.env.node) { voters } else { NodeSet::default() };
    if std::mem::replace(&mut core.continuous_holders, voters) != voters {
        core.lineage.drop_held_ids(voters);
    }
}

/// Returns the voters whose ids rules 2 and 3 allow.
fn select_holdable_voters(core: &Core, transfers: &Transfers) -> NodeSet {
    let Some(index) = transfers.find_bypassed_index() else { return core.continuous_holders };
    let commits = core.lineage.confirmed_commits.iter();
    let commits = commits.filter(|&(_, &commit)| covers_index(core, commit, index));
    core.continuous_holders & commits.map(|(node, _)| *node).collect()
}

/// Returns the continuous holders that vote, if this replica does.
fn select_voting_holders(core: &Core) -> NodeSet {
    let voters = core.continuous_holders & core.raft.get_log().get_configuration().get_voters();
    if voters.contains(core.env.node) { voters } else { NodeSet::default() }
}

/// Returns those of `holders` whose ids rule 4 lets this replica learn now.
fn select_learnable_holders(core: &Core, holders: NodeSet) -> NodeSet {
    let log = core.raft.get_log();
    let is_step_committed = log.get_last_empty_index() <= log.hard_state.commit;
    if is_step_committed { holders } else { holders & select_voting_holders(core) }
}

/// Returns whether `commit` belongs to this replica's history, and is at least at `index`.
fn covers_index(core: &Core, commit: LogPosition, index: u64) -> bool {
    commit.index >= index
        && get_fork_count(commit.term) == get_fork_count(core.raft.get_term())
        && !core.raft.get_log().is_fork_uncommitted()
}

fn may_hold_ids(core: &Core) -> bool {
    core.lineage.has_record() && !core.gate.is_probing()
}

/// Drops the outdated ids, and asks for the missing ones. It must precede the jobs of `transfers`.
pub(super) fn advance_lineage(core: &mut Core, transfers: &Transfers) {
    drop_ids_of_former_voters(core);
    let voters = select_holdable_voters(core, transfers);
    if let Some(index) = transfers.find_bypassed_index() {
        core.lineage.suspend_ids(core.continuous_holders - voters, index);
    }
    if !may_hold_ids(core) {
        return;
    }
    let available_nodes =
        core.peers.select_nodes(|peer| peer.is_available()) - core.env.node.into();
    let owners = select_learnable_holders(core, voters & available_nodes);
    for node in (owners - core.lineage.asked_nodes).iter() {
        if core.lineage.get_held_id(node) == 0 || !core.lineage.confirmed_nodes.contains(node) {
            core.lineage.asked_nodes = core.lineage.asked_nodes | node.into();
            core.env.send(node, Message::LineageRequest);
        }
    }
    if (transfers.is_catching_up() || !core.lineage.suspended_ids.is_empty())
        && !std::mem::replace(&mut core.lineage.has_requested_commits, true)
    {
        confirmation::request_held_ids(core, available_nodes);
        if !transfers.is_catching_up() {
            return;
        }
        let (nonce, lineage_id) = (core.env.create_nonce(), core.lineage.id);
        for node in (core.continuous_holders & available_nodes).iter() {
            core.env.send(node, Message::Probe { nonce, lineage_id, is_blocked: false });
        }
    }
}

/// Rule 1.
pub(super) fn answer_lineage_request(core: &mut Core, from: NodeId) {
    if !core.gate.is_probing() {
        core.env.send(from, Message::Lineage(core.lineage.id));
    }
}

pub(super) fn handle_lineage(core: &mut Core, from: NodeId, id: u64, transfers: &Transfers) {
    drop_ids_of_former_voters(core);
    let owners = select_learnable_holders(core, select_holdable_voters(core, transfers));
    if may_hold_ids(core) && owners.contains(from) {
        core.lineage.set_held_id(from, id);
        core.lineage.confirmed_nodes = core.lineage.confirmed_nodes | from.into();
        core.lineage.asked_nodes = core.lineage.asked_nodes - from.into();
    }
}

/// Returns whether this replica holds the `id` of a probe from `node`. Otherwise it holds none.
pub(super) fn check_probe(core: &mut Core, node: NodeId, id: u64) -> bool {
    drop_ids_of_former_voters(core);
    let is_held = id != 0 && core.lineage.get_held_id(node) == id;
    if !is_held && core.lineage.suspended_ids.get(&node) != Some(&id) {
        core.lineage.set_held_id(node, 0);
    }
    is_held
}

/// Returns whether the `answers` of one round prove that the disk has every promise of the node.
pub(super) fn is_disk_current(core: &Core, answers: &[(NodeId, ProbeAnswer)]) -> bool {
    let log = core.raft.get_log();
    let holders = || {
        let is_holder = |(node, answer): &&(NodeId, ProbeAnswer)| {
            answer.holds_lineage && core.lineage.has_kept_time_with(*node)
        };
        answers.iter().filter(is_holder)
    };
    let best = holders().map(|(_, answer)| answer).max_by_key(|answer| answer.last);
    let configuration = (best.filter(|best| best.last > log.get_last_position()))
        .map_or(log.get_configuration(), |best| best.configuration);
    let nodes = NodeSet::from_iter(holders().map(|(node, _)| *node));
    core.lineage.has_record()
        && !(nodes & configuration.get_voters()).is_empty()
        && configuration.is_quorum(nodes | core.env.node.into())
}

/// Returns the voters that may count as irrevocable an entry of this lineage after `position`.
pub(super) fn select_later_receivers(core: &Core, position: LogPosition) -> NodeSet {
    let configuration = core.raft.get_log().get_configuration();
    let has_later_entry = |node: &NodeId| {
        configuration.get_members().len() <= MAX_IRREVOCABLE_MEMBER_COUNT
            && core.lineage.read_position(get_peer_word(*node) + 1) > position
    };
    configuration.get_members().iter().filter(has_later_entry).collect()
}
