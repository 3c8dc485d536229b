//! Proving that a disk is current after a clean stop, so that Recovery needs only a quorum.
//!
//! A stopping voter gives a random token to the other voters, and stores it after its last promise,
//! with the *holders* that have confirmed it. A disk with that token holds every promise of the
//! stopped process. Two rules show that no later process has made any:
//!
//! 1. Each holder has one *share*, which it keeps in memory and returns only to the first round
//!    that probes it. A round needs most shares, or half of them with that of the *voucher*. So no
//!    other round has completed with the token.
//! 2. The holders that answer form a quorum with the replica, so the most up-to-date of their logs
//!    has every committed configuration. A holder drops the token when an entry gives it or the
//!    replica no vote. So any round without the token has needed that holder's answer.
//!
//! `journal/bugs/restart_beside_dead_replica_waits.md` has the argument.

use lotus_journal::{LogPosition, StoredGroup};
use lotus_transport::NodeSet;
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

use super::core::Core;
use super::irrevocable::find_uncommitted_proposal;
use super::peer::Peer;
use super::recovery::detect_data_loss;
use crate::configuration::ConfigurationExt;
use crate::message::{Message, ProbeAnswer, TokenShares};

/// What a replica stores at a clean stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StopRecord {
    token: u64,
    holders: NodeSet,
    voucher: NodeId,
    term: u64,
    required_position: LogPosition,
}

impl StopRecord {
    /// Returns this record, unless `stored` lacks something that the stopped replica had stored or proposed.
    pub fn verify_disk(self, stored: &StoredGroup) -> Option<Self> {
        let is_complete = !detect_data_loss(stored)
            && stored.hard_state.term >= self.term
            && stored.get_last_position() >= self.required_position;
        is_complete.then_some(self)
    }

    /// Returns whether the `answers` of one round prove that no process has run since this record.
    pub(super) fn is_confirmed(&self, core: &Core, answers: &[(NodeId, ProbeAnswer)]) -> bool {
        let (log, mut shares, mut answerers) =
            (core.raft.get_log(), NodeSet::default(), NodeSet::default());
        let (mut last, mut configuration) = (log.get_last_position(), log.get_configuration());
        for (node, answer) in answers.iter().filter(|(node, _)| self.holders.contains(*node)) {
            if let Some(returned) = answer.restart_token.filter(|it| it.token == self.token) {
                shares = shares | (returned.holders & self.holders);
                answerers = answerers | (*node).into();
                if answer.last > last {
                    (last, configuration) = (answer.last, answer.configuration);
                }
            }
        }
        let has_most_shares =
            2 * shares.len() + usize::from(shares.contains(self.voucher)) > self.holders.len();
        let has_quorum = configuration.is_quorum(answerers | core.env.node.into());
        has_most_shares && has_quorum && !(answerers & configuration.get_voters()).is_empty()
    }
}

/// A peer's token, as a holder keeps it.
#[derive(Clone, Copy)]
pub(super) struct HeldToken {
    shares: TokenShares,
    /// The round that it has been returned to.
    nonce: Option<u64>,
}

/// The token of a stopping replica.
#[derive(Clone, Copy, Default)]
pub(super) struct IssuedToken {
    token: Option<u64>,
    /// The receivers that have yet to reply.
    awaited_nodes: NodeSet,
    holders: NodeSet,
}

impl IssuedToken {
    /// Sends the token, once. This replica's shares of other tokens would end with its process, so
    /// it gives them to one receiver.
    pub fn issue_token(&mut self, core: &mut Core) {
        if self.token.is_some() {
            return;
        }
        self.awaited_nodes = select_receivers(core);
        if self.awaited_nodes.is_empty() {
            return;
        }
        for node in core.peers.get_peer_nodes().iter() {
            if let Some(receiver) = select_voucher(core, self.awaited_nodes - node.into())
                && let Some(HeldToken { shares, nonce: None }) =
                    core.peers.get_peer_mut(node).held_token.take()
            {
                core.env.send(receiver, Message::RestartTokenShares { node, shares });
            }
        }
        let token = *self.token.insert(core.env.create_nonce());
        for node in self.awaited_nodes.iter() {
            core.env.send(node, Message::RestartToken(token));
        }
    }

    pub fn handle_reply(&mut self, from: NodeId, held_token: Option<u64>) {
        self.awaited_nodes = self.awaited_nodes - from.into();
        if held_token.is_some() && held_token == self.token {
            self.holders = self.holders | from.into();
        }
    }

    /// Returns whether a stopping replica should stay until the other voters have the token.
    pub fn is_pending(&self, core: &Core) -> bool {
        let receivers = select_receivers(core);
        !(if self.token.is_some() { receivers & self.awaited_nodes } else { receivers }).is_empty()
    }

    /// The replica must send nothing afterwards.
    pub fn create_stop_record(&self, core: &Core) -> Option<StopRecord> {
        let record = StopRecord {
            token: self.token?,
            holders: self.holders,
            voucher: select_voucher(core, self.holders)?,
            term: core.raft.get_term(),
            required_position: (core.raft.get_durable_position())
                .max(find_uncommitted_proposal(core).unwrap_or_default()),
        };
        is_recovered_voter(core).then_some(record)
    }
}

fn is_recovered_voter(core: &Core) -> bool {
    !core.gate.is_recovering() && core.peers.is_voter()
}

fn select_receivers(core: &Core) -> NodeSet {
    let is_receiver = |peer: &&Peer| is_recovered_voter(core) && peer.is_available();
    core.peers.iterate_voting_peers().filter(is_receiver).map(|peer| peer.node).collect()
}

fn select_voucher(core: &Core, nodes: NodeSet) -> Option<NodeId> {
    let leader = core.raft.get_leader();
    nodes.iter().min_by_key(|&node| (Some(node) != leader, core.peers.get_preference(node)))
}

/// Applies rule 2 to the entries since the last call.
fn discard_outdated_tokens(core: &mut Core) {
    let voters = core.raft.get_log_mut().take_continuous_voters();
    let is_holder = voters.contains(core.env.node) && !core.gate.is_recovering();
    for peer in core.peers.iter_mut() {
        let is_valid = is_holder && voters.contains(peer.node);
        peer.held_token.take_if(|_| !is_valid);
    }
}

/// Holds the `token` of `from`, unless this replica has issued its own and is about to exit.
pub fn handle_restart_token(core: &mut Core, own: &IssuedToken, from: NodeId, token: u64) {
    discard_outdated_tokens(core);
    let is_valid =
        own.token.is_none() && is_recovered_voter(core) && core.peers.get_voters().contains(from);
    let shares = TokenShares { token, holders: core.env.node.into() };
    core.peers.get_peer_mut(from).held_token =
        is_valid.then_some(HeldToken { shares, nonce: None });
    core.env.send(from, Message::RestartTokenHeld(is_valid.then_some(token)));
}

/// Adds the `shares` that a stopping holder has given up to this replica's token of `node`.
pub fn handle_token_shares(core: &mut Core, node: NodeId, shares: TokenShares) {
    let peer = core.peers.iter_mut().find(|peer| peer.node == node);
    if let Some(held) = peer.and_then(|peer| peer.held_token.as_mut())
        && held.shares.token == shares.token
    {
        held.shares.holders = held.shares.holders | shares.holders;
    }
}

/// Returns the token for the answer to the probe of `from` with `nonce`.
pub fn redeem_token(core: &mut Core, from: NodeId, nonce: u64) -> Option<TokenShares> {
    discard_outdated_tokens(core);
    let held = core.peers.get_peer_mut(from).held_token.as_mut()?;
    let is_first_round = *held.nonce.get_or_insert(nonce) == nonce;
    is_first_round.then_some(held.shares)
}
