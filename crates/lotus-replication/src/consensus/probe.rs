//! Recovery clause 2: which answers complete a probe round.
//!
//! Neither the replica's own configuration nor its target can be trusted, so it probes every node
//! that it knows of, and takes the configuration of the most up-to-date log among the answers and
//! its own. If that configuration had a committed successor, one of its members would hold the
//! successor and would have given a better answer. So once all its members have answered, it is
//! current.
//!
//! A replica that is not among those members has no promise that still matters. It needs only the
//! evidence that the configuration is current: a majority of its voters that have forgotten
//! nothing. That is how a new replica starts while the voter that it replaces is down.
//!
//! A replica whose [lineage](super::lineage) a quorum holds has forgotten nothing, and needs no others.
//! An operator can [state the same](Prober::excused_nodes) for a quorum.
//!
//! The disk that cluster creation wrote can be installed again at any time. So it counts as lost
//! data, unless no log is longer and no voter has lost data: only then is the group new.
//!
//! If a quorum has restarted, its disks may all be old, and only other nodes can show that. Such a
//! round also awaits the node's [`ClusterEvidence`].

use lotus_journal::{Configuration, LogPosition, get_fork_count};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::core::Core;
use super::{forcing, lineage};
use crate::configuration::{ConfigurationExt, create_configuration};
use crate::message::{Message, ProbeAnswer};

/// What this node has yet to learn from the other nodes of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClusterEvidence {
    /// Whether the committed positions of some node are still awaited. This ends by itself.
    pub is_pending: bool,
    /// The nodes that the cluster file lists as joined, and that the layout is too old to know.
    pub unknown_nodes: NodeSet,
}

pub(super) struct Round {
    pub nonce: u64,
    pub answers: Vec<(NodeId, ProbeAnswer)>,
}

impl Round {
    fn select_answerers(&self, predicate: impl Fn(&ProbeAnswer) -> bool) -> NodeSet {
        self.answers.iter().filter(|(_, answer)| predicate(answer)).map(|(node, _)| *node).collect()
    }
}

/// What the answers of an open round establish.
pub(super) struct RoundSummary {
    /// The configuration of the most up-to-date log, or the target if no log has one.
    pub configuration: Configuration,
    pub is_configuration_known: bool,
    /// Whether the answers prove that this replica has forgotten nothing.
    pub is_disk_current: bool,
    /// Whether another member is in Recovery.
    pub has_recovering_member: bool,
    /// Whether this replica and a quorum with it know of no loss on their disks.
    pub has_intact_quorum: bool,
    /// The members whose answers are still required.
    pub missing_nodes: NodeSet,
    /// The voters that have lost data, if they are too many to proceed without an operator.
    pub nodes_with_data_loss: NodeSet,
    /// The highest term, and the end of the most up-to-date log.
    pub term: u64,
    pub last: LogPosition,
    /// Whether another member has stopped for a loss that no override has accepted.
    pub is_loss_proven: bool,
    /// Whether a quorum has restarted, and other nodes' committed positions may still arrive.
    pub awaits_evidence: bool,
    /// The target voters that have not answered. They may be the members of a later configuration.
    pub silent_targets: NodeSet,
    /// The number of terms to skip, so that none is used again that old disks have forgotten.
    pub term_increment: u64,
}

impl RoundSummary {
    pub fn is_complete(&self) -> bool {
        (self.missing_nodes | self.nodes_with_data_loss).is_empty() && !self.awaits_evidence
    }
}

#[derive(Default)]
pub(super) struct Prober {
    /// The round that awaits answers.
    round: Option<Round>,
    /// The members without which an operator has declared the disks of the others current.
    pub excused_nodes: NodeSet,
}

impl Prober {
    pub fn take_round(&mut self) -> Option<Round> {
        self.round.take()
    }

    /// Starts a round, or repeats all probes of the round that is still incomplete: a newer answer
    /// can show that the missing member has been removed.
    pub fn send_probes(&mut self, core: &mut Core) {
        let is_blocked = self.round.is_some() && core.gate.is_probing();
        let round = self
            .round
            .get_or_insert_with(|| Round { nonce: core.env.create_nonce(), answers: Vec::new() });
        let (nonce, lineage_id) = (round.nonce, core.lineage.get_id());
        for node in core.peers.get_peer_nodes().iter() {
            core.env.send(node, Message::Probe { nonce, lineage_id, is_blocked });
        }
        if core.persistence.markers.is_loss_proven {
            core.peers
                .broadcast(&mut core.env, &Message::LossProven { term: core.raft.get_term() });
        }
    }

    pub fn repeat_probe(&self, core: &mut Core, node: NodeId) {
        if let Some(round) = &self.round
            && !round.select_answerers(|_| true).contains(node)
        {
            let (nonce, lineage_id) = (round.nonce, core.lineage.get_id());
            core.env.send(node, Message::Probe { nonce, lineage_id, is_blocked: false });
        }
    }

    /// Discards the answer that arrived on an old link to `node`.
    pub fn discard_answer(&mut self, node: NodeId) {
        if let Some(round) = &mut self.round {
            round.answers.retain(|(answerer, _)| *answerer != node);
        }
    }

    /// Returns whether `answer` belongs to the open round.
    pub fn record_answer(&mut self, from: NodeId, answer: ProbeAnswer) -> bool {
        let Some(round) = &mut self.round else { return false };
        let is_current = answer.nonce == round.nonce;
        if is_current {
            round.answers.retain(|(answerer, _)| *answerer != from);
            round.answers.push((from, answer));
        }
        is_current
    }

    pub fn summarize_round(&self, core: &Core) -> Option<RoundSummary> {
        let round = self.round.as_ref()?;
        let own_answer = create_probe_answer(core, round.nonce);
        let answers = round.answers.iter().map(|(_, answer)| answer).chain([&own_answer]);
        let best = (answers.clone().filter(|answer| answer.configuration.is_known()))
            .max_by_key(|answer| answer.last);
        let configuration = best.map_or_else(
            || create_configuration(core.peers.get_target()),
            |best| best.configuration,
        );
        let select_voters = |predicate: &dyn Fn(&ProbeAnswer) -> bool| {
            let own_node = predicate(&own_answer).then_some(core.env.node).into_iter().collect();
            configuration.get_voters() & (round.select_answerers(predicate) | own_node)
        };
        let last = best.map(|best| best.last).unwrap_or_default();
        let has_any_loss = !select_voters(&|answer| answer.has_lost_data).is_empty();
        let losses = select_voters(&|answer| {
            let is_reinstalled = answer.is_initial && (has_any_loss || answer.last < last);
            answer.has_lost_data || best.is_none() || is_reinstalled
        });
        let restarted_voters = select_voters(&|answer| answer.term_offset.is_some());
        let has_restarted_quorum =
            core.gate.is_probing() && configuration.is_quorum(restarted_voters);
        // Replicas with equal answers skip to one term. A later one adopts it from their answers.
        let skips_terms = has_restarted_quorum
            && restarted_voters.contains(core.env.node)
            && restarted_voters == select_voters(&|answer| answer.is_recovering);
        let voter_answers =
            round.answers.iter().filter(|(node, _)| restarted_voters.contains(*node));
        let offsets = voter_answers.filter_map(|(_, answer)| answer.term_offset);
        let term_offset = offsets.fold(core.env.term_offset, u16::wrapping_add);
        let evidence = if has_restarted_quorum {
            core.env.cluster_evidence
        } else {
            ClusterEvidence::default()
        };
        let answerers = round.select_answerers(|_| true) | core.env.node.into();
        let term = answers.map(|answer| answer.term).max().unwrap_or(0);
        let stopped_nodes = round.select_answerers(|answer| {
            answer.is_loss_proven && get_fork_count(answer.term) == get_fork_count(term)
        });
        let has_uncommitted_voter = best.is_some_and(|best| best.has_uncommitted_voter);
        let needs_operator = configuration.is_loss_possible(losses, has_uncommitted_voter);
        let is_disk_current = lineage::is_disk_current(core, &round.answers)
            && (lineage::select_later_receivers(core, last) - answerers).is_empty();
        let intact_voters = select_voters(&|answer| !answer.has_lost_data && !answer.is_initial);
        let has_intact_quorum = !core.lineage.is_disk_outdated
            && intact_voters.contains(core.env.node)
            && configuration.is_quorum(intact_voters);
        let missing_nodes = match find_missing_nodes(core, round, configuration) {
            _ if is_disk_current => NodeSet::default(),
            nodes if has_intact_quorum => nodes - self.excused_nodes,
            nodes => nodes,
        };
        let recovering_nodes = round.select_answerers(|answer| answer.is_recovering);
        Some(RoundSummary {
            is_disk_current,
            has_recovering_member: !(recovering_nodes & configuration.get_members()).is_empty(),
            has_intact_quorum,
            configuration,
            is_configuration_known: best.is_some(),
            missing_nodes: missing_nodes
                | (evidence.unknown_nodes - (answerers & configuration.get_members())),
            nodes_with_data_loss: if needs_operator { losses } else { NodeSet::default() },
            term,
            last,
            is_loss_proven: !(stopped_nodes & configuration.get_members()).is_empty(),
            awaits_evidence: evidence.is_pending,
            silent_targets: core.peers.get_target_set() - answerers,
            term_increment: if skips_terms { term_offset.into() } else { 0 },
        })
    }
}

fn create_probe_answer(core: &Core, nonce: u64) -> ProbeAnswer {
    let committed_voters = core.raft.get_log().get_committed_configuration().get_voters();
    ProbeAnswer {
        nonce,
        term: core.raft.get_term(),
        // The unsynced tail counts: the prober may have acknowledged it.
        last: core.raft.get_log().get_last_position(),
        majority_position: core.raft.get_log().get_majority_position(),
        commit: core.raft.get_log().get_unforced_position(),
        has_lost_data: core.persistence.markers.has_lost_data,
        is_initial: core.persistence.markers.is_initial,
        is_loss_proven: core.persistence.markers.is_loss_proven,
        has_reached_floor: core.gate.has_reached_floor(&core.raft),
        term_offset: core.gate.is_probing().then_some(core.env.term_offset),
        is_recovering: core.gate.is_recovering(),
        holds_lineage: false,
        configuration: core.raft.get_log().get_configuration(),
        has_uncommitted_voter: !(core.peers.get_voters() - committed_voters).is_empty(),
    }
}

pub fn answer_probe(core: &mut Core, from: NodeId, nonce: u64, lineage_id: u64) {
    forcing::update_majority_position(core);
    let holds_lineage = lineage::check_probe(core, from, lineage_id);
    let answer = ProbeAnswer { holds_lineage, ..create_probe_answer(core, nonce) };
    core.env.send(from, Message::ProbeAnswer(answer));
}

fn find_missing_nodes(core: &Core, round: &Round, configuration: Configuration) -> NodeSet {
    let members = configuration.get_members();
    let missing_nodes = members - round.select_answerers(|_| true) - core.env.node.into();
    let trusted_nodes = round.select_answerers(|answer| answer.has_reached_floor);
    let is_majority_enough = !members.contains(core.env.node);
    let is_complete = is_majority_enough && configuration.is_quorum(trusted_nodes);
    if is_complete { NodeSet::default() } else { missing_nodes }
}
