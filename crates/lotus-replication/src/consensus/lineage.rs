//! Proving that a disk is current after a crash or a stop, so that a restart needs only a quorum.
//!
//! A recovered replica keeps a *record* in its machine's memory: the highest term and position that
//! it has stored, updated before it acts on them. A disk that reaches the record has every promise
//! of the *lineage*, which is the sequence of processes that have shared the record.
//!
//! The node may have run elsewhere since. So a lineage has a random id, which the other voters *hold*
//! in their own records, and the replica resumes only with a quorum of holders:
//!
//! 1. A voter learns an id only from a replica whose round has completed.
//! 2. It drops the id before it answers a probe with another, and when an entry gives either of them
//!    no vote.
//!
//! The first round of another lineage therefore had the answer of one of these holders, or followed
//! a demotion that one of them has stored. `tests/restart_model.rs` checks this.
//!
//! Among three voters, a standby counts its leader's entries as [irrevocable](super::irrevocable),
//! even those that the leader had yet to sync. So the record also has what was sent to each voter,
//! and a resumed leader first regains that.

use std::slice::SliceIndex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use lotus_journal::{LogPosition, MachineMemory, StoredGroup};
use lotus_transport::{MAX_NODE_COUNT, NodeSet};
use lotus_types::NodeId;

use super::core::Core;
use super::recovery::{detect_data_loss, is_initial_state};
use crate::configuration::ConfigurationExt;
use crate::message::{Message, ProbeAnswer};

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
/// The length of a record. Another layout needs another file name.
pub const RECORD_WORD_COUNT: usize = REQUIRED_POSITION_WORD + 2;
/// With more members, no uncommitted entry can stem from a configuration of three.
const MAX_IRREVOCABLE_MEMBER_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct Lineage {
    memory: MachineMemory,
    id: u64,
    /// The voters that have been asked for their ids since the last tick.
    asked_nodes: NodeSet,
    /// Whether the disk does not reach the last valid record, and Recovery has not ended since.
    pub is_disk_outdated: bool,
}

impl Lineage {
    /// Continues the lineage in `memory` if `stored` reaches its record. Otherwise starts one whose
    /// id comes from `random`.
    pub fn open(memory: MachineMemory, stored: &StoredGroup, random: u64) -> Self {
        let mut lineage =
            Self { memory, id: 0, asked_nodes: NodeSet::default(), is_disk_outdated: false };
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
        if !lineage.has_record() || !is_disk_current {
            lineage.clear_words(..REQUIRED_TERM_WORD);
            lineage.id = random.max(1);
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
        self.is_disk_outdated = false;
        self.clear_words(REQUIRED_TERM_WORD..);
        self.get_word(ID_WORD).store(self.id, Release);
    }

    /// Must precede any promise of a replica whose disk may lack an earlier one.
    pub fn erase_record(&self) {
        self.get_word(ID_WORD).store(0, Release);
        self.drop_held_ids(NodeSet::default());
    }

    /// Must precede any use of a durable `term`. It falls when an unused reservation ends.
    #[inline]
    pub fn record_term(&self, term: u64) {
        self.get_word(TERM_WORD).store(term, Release);
    }

    /// Must precede any use of a durable `position`.
    #[inline]
    pub fn record_position(&self, position: LogPosition) {
        self.raise_position(POSITION_WORD, position);
    }

    /// Must precede the sending of the entries up to `position` to `node`.
    #[inline]
    pub fn record_sent(&self, node: NodeId, position: LogPosition) {
        self.raise_position(get_peer_word(node) + 1, position);
    }

    fn get_held_id(&self, node: NodeId) -> u64 {
        self.get_word(get_peer_word(node)).load(Relaxed)
    }

    fn set_held_id(&self, node: NodeId, id: u64) {
        self.get_word(get_peer_word(node)).store(id, Release);
    }

    fn drop_held_ids(&self, kept_nodes: NodeSet) {
        let nodes = (0..MAX_NODE_COUNT as u16).map(NodeId);
        nodes.filter(|&node| !kept_nodes.contains(node)).for_each(|node| self.set_held_id(node, 0));
    }

    pub fn tick_lineage(&mut self) {
        self.asked_nodes = NodeSet::default();
    }
}

#[inline]
fn get_peer_word(node: NodeId) -> usize {
    FIRST_PEER_WORD + PEER_WORD_COUNT * node.get_index()
}

/// Applies rule 2 to the entries since the last call. It must precede their write.
fn drop_ids_of_former_voters(core: &mut Core) {
    let voters = core.raft.get_log_mut().take_continuous_voters();
    let voters = if voters.contains(core.env.node) { voters } else { NodeSet::default() };
    if std::mem::replace(&mut core.continuous_voters, voters) != voters {
        core.lineage.drop_held_ids(voters);
    }
}

fn may_hold_ids(core: &Core, is_catching_up: bool) -> bool {
    core.lineage.has_record() && !core.gate.is_recovering() && !is_catching_up
}

/// Drops the outdated ids, and asks for the missing ones. A catch-up stores entries that the log has
/// not seen, so it drops all.
pub(super) fn advance_lineage(core: &mut Core, is_catching_up: bool) {
    drop_ids_of_former_voters(core);
    if is_catching_up {
        core.lineage.drop_held_ids(NodeSet::default());
    } else if may_hold_ids(core, is_catching_up) {
        let available_nodes = core.peers.select_nodes(|peer| peer.is_available());
        let nodes = (core.continuous_voters & available_nodes) - core.lineage.asked_nodes;
        for node in (nodes - core.env.node.into()).iter() {
            if core.lineage.get_held_id(node) == 0 {
                core.lineage.asked_nodes = core.lineage.asked_nodes | node.into();
                core.env.send(node, Message::LineageRequest);
            }
        }
    }
}

/// Rule 1.
pub(super) fn answer_lineage_request(core: &mut Core, from: NodeId) {
    if !core.gate.is_probing() {
        core.env.send(from, Message::Lineage(core.lineage.id));
    }
}

pub(super) fn handle_lineage(core: &mut Core, from: NodeId, id: u64, is_catching_up: bool) {
    drop_ids_of_former_voters(core);
    if may_hold_ids(core, is_catching_up) && core.continuous_voters.contains(from) {
        core.lineage.set_held_id(from, id);
        core.lineage.asked_nodes = core.lineage.asked_nodes - from.into();
    }
}

/// Returns whether this replica holds the `id` of a probe from `node`. Otherwise it holds none.
pub(super) fn check_probe(core: &mut Core, node: NodeId, id: u64) -> bool {
    drop_ids_of_former_voters(core);
    let is_held = id != 0 && core.lineage.get_held_id(node) == id;
    if !is_held {
        core.lineage.set_held_id(node, 0);
    }
    is_held
}

/// Returns whether the `answers` of one round prove that the disk has every promise of the node.
pub(super) fn is_disk_current(core: &Core, answers: &[(NodeId, ProbeAnswer)]) -> bool {
    let log = core.raft.get_log();
    let holders = || answers.iter().filter(|(_, answer)| answer.holds_lineage);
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
