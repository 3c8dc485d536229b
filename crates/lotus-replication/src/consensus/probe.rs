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
//! The disk that cluster creation wrote can be installed again at any time. So it counts as lost
//! data, unless no log is longer and no voter has lost data: only then is the group new.

use lotus_journal::{Configuration, LogPosition, get_fork_count};

use super::Consensus;
use crate::configuration::{ConfigurationExt, create_configuration};
use crate::message::{Message, ProbeAnswer};
use crate::planted_bug::is_planted;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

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
    /// The members whose answers are still required.
    pub missing_nodes: NodeSet,
    /// The voters that have lost data, if they are too many to proceed without an operator.
    pub nodes_with_data_loss: NodeSet,
    /// The highest term, and the end of the most up-to-date log.
    pub term: u64,
    pub last: LogPosition,
    /// Whether another member has stopped for a loss that no override has accepted.
    pub is_loss_proven: bool,
}

impl RoundSummary {
    pub fn is_complete(&self) -> bool {
        (self.missing_nodes | self.nodes_with_data_loss).is_empty()
    }
}

impl Consensus {
    fn create_probe_answer(&self, nonce: u64) -> ProbeAnswer {
        let committed_voters = self.get_log().get_committed_configuration().get_voters();
        ProbeAnswer {
            nonce,
            term: self.raft.term,
            // The unsynced tail counts: the prober may have acknowledged it.
            last: self.get_log().get_last_position(),
            majority_position: self.get_log().get_majority_position(),
            has_lost_data: self.has_lost_data,
            is_initial: self.is_initial,
            is_loss_proven: self.loss.is_proven,
            has_reached_floor: self.has_reached_floor(),
            configuration: self.get_log().get_configuration(),
            has_uncommitted_voter: !(self.membership.voters - committed_voters).is_empty(),
        }
    }

    pub(super) fn answer_probe(&mut self, from: NodeId, nonce: u64) {
        self.update_majority_position();
        self.send(from, Message::ProbeAnswer(self.create_probe_answer(nonce)));
    }

    /// Starts a round, or repeats all probes of the round that is still incomplete: a newer answer
    /// can show that the missing member has been removed.
    pub(super) fn start_round(&mut self) {
        let Some(recovery) = &mut self.recovery else { return };
        let round = recovery.round.get_or_insert_with(|| {
            self.last_nonce = self.last_nonce.wrapping_add(1);
            Round { nonce: self.last_nonce, answers: Vec::new() }
        });
        let skipped_nodes = round.select_answerers(|_| is_planted!(self, KeepFirstAnswers));
        let nonce = round.nonce;
        for node in (self.get_peer_nodes() - skipped_nodes).iter() {
            self.send(node, Message::Probe { nonce });
        }
        if self.loss.is_proven {
            self.broadcast(&Message::LossProven { term: self.raft.term });
        }
        self.check_round();
    }

    /// Starts a round in which no earlier answer counts.
    pub(super) fn replace_round(&mut self) {
        self.recovery.iter_mut().for_each(|recovery| recovery.round = None);
        self.start_round();
    }

    fn get_round_mut(&mut self) -> Option<&mut Round> {
        self.recovery.as_mut()?.round.as_mut()
    }

    pub(super) fn repeat_probe(&mut self, node: NodeId) {
        if let Some(round) = self.get_round_mut()
            && !round.select_answerers(|_| true).contains(node)
        {
            let nonce = round.nonce;
            self.send(node, Message::Probe { nonce });
        }
    }

    /// Discards what Recovery has received from, or requested of, an old link to `node`.
    pub(super) fn forget_recovery_peer(&mut self, node: NodeId) {
        if let Some(round) = self.get_round_mut() {
            round.answers.retain(|(answerer, _)| *answerer != node);
        }
        self.cancel_copy_request(node);
    }

    pub(super) fn handle_probe_answer(&mut self, from: NodeId, answer: ProbeAnswer) {
        let is_nonce_ignored = is_planted!(self, IgnoreProbeNonce);
        if let Some(round) = self.get_round_mut()
            && (answer.nonce == round.nonce || is_nonce_ignored)
        {
            round.answers.retain(|(answerer, _)| *answerer != from);
            round.answers.push((from, answer));
            self.raft.mut_store().record_majority_position(answer.majority_position);
            self.check_round();
        }
    }

    pub(super) fn summarize_round(&self) -> Option<RoundSummary> {
        let round = self.recovery.as_ref()?.round.as_ref()?;
        let own_answer = self.create_probe_answer(round.nonce);
        let answers = round.answers.iter().map(|(_, answer)| answer).chain([&own_answer]);
        let mut best = (answers.clone().filter(|answer| answer.configuration.is_known()))
            .max_by_key(|answer| answer.last);
        if is_planted!(self, ProbeOwnConfiguration) && own_answer.configuration.is_known() {
            best = Some(&own_answer);
        }
        let configuration = best.map_or_else(
            || create_configuration(&self.membership.target),
            |best| best.configuration,
        );

        let select_voters = |predicate: &dyn Fn(&ProbeAnswer) -> bool| {
            let own_node = predicate(&own_answer).then_some(self.node).into_iter().collect();
            configuration.get_voters() & (round.select_answerers(predicate) | own_node)
        };
        let last = best.map(|best| best.last).unwrap_or_default();
        let has_any_loss = !select_voters(&|answer| answer.has_lost_data).is_empty();
        let losses = select_voters(&|answer| {
            let is_reinstalled = answer.is_initial && (has_any_loss || answer.last < last);
            answer.has_lost_data || best.is_none() || is_reinstalled
        });
        let term = answers.map(|answer| answer.term).max().unwrap_or(0);
        let stopped_nodes = round.select_answerers(|answer| {
            answer.is_loss_proven && get_fork_count(answer.term) == get_fork_count(term)
        });
        let needs_operator = if is_planted!(self, IgnoreLossOfHalf) {
            losses.is_quorum_of(configuration.get_voters())
        } else {
            let has_uncommitted_voter = best.is_some_and(|best| best.has_uncommitted_voter);
            losses.len() >= configuration.get_loss_threshold(has_uncommitted_voter)
                && !is_planted!(self, IgnoreMajorityDataLoss)
        };
        Some(RoundSummary {
            configuration,
            is_configuration_known: best.is_some(),
            missing_nodes: self.find_missing_nodes(round, configuration),
            nodes_with_data_loss: if needs_operator { losses } else { NodeSet::default() },
            term,
            last,
            is_loss_proven: !(stopped_nodes & configuration.get_members()).is_empty(),
        })
    }

    fn find_missing_nodes(&self, round: &Round, configuration: Configuration) -> NodeSet {
        let voters = configuration.get_voters();
        let members =
            if is_planted!(self, ProbeVotersOnly) { voters } else { configuration.get_members() };
        let missing_nodes = members - round.select_answerers(|_| true) - self.node.into();
        let trusted_nodes = round.select_answerers(|answer| {
            answer.has_reached_floor || is_planted!(self, TrustRecoveringVoters)
        });
        let is_majority_enough = if members.contains(self.node) {
            is_planted!(self, ProbeMajorityAsMember)
        } else {
            !is_planted!(self, ProbeAllAsNonmember)
        };
        let is_complete = (is_majority_enough && trusted_nodes.is_quorum_of(voters))
            || (is_planted!(self, AcceptPartialProbeRound)
                && members.len() > 2
                && missing_nodes.len() == 1);
        if is_complete { NodeSet::default() } else { missing_nodes }
    }

    fn check_round(&mut self) {
        let Some(summary) = self.summarize_round() else { return };
        // A new peer is probed when the driver reports its link.
        self.add_peers(summary.configuration.get_members());
        if self.check_round_for_loss(&summary) && summary.is_complete() {
            self.complete_round(summary.configuration);
        }
    }
}
