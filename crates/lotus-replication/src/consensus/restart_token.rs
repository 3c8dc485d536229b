//! Proving that a disk is current after a clean stop, so that Recovery needs only one other voter.
//!
//! A stopping voter of a group of three gives a random token to exactly one other, the *voucher*,
//! and stores it after its last promise. The voucher keeps it in memory, and returns it only to the
//! first round that probes it. A disk with that token therefore holds every promise of the stopped
//! process. No process in between has made any: its round would have needed the voucher's answer.
//!
//! Only a change of the members could have avoided that answer. Among three voters, one of which is
//! stopped, no change commits without the voucher, which then returns the token to nobody.

use lotus_journal::{LogPosition, StoredGroup};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

use super::core::Core;
use super::recovery::detect_data_loss;
use crate::configuration::ConfigurationExt;
use crate::message::Message;

/// What a replica stores at a clean stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StopRecord {
    token: u64,
    term: u64,
    durable_position: LogPosition,
}

impl StopRecord {
    /// Returns the token, unless `stored` lacks something that the stopped replica had stored.
    pub fn verify_disk(&self, stored: &StoredGroup) -> Option<u64> {
        let is_complete = !detect_data_loss(stored)
            && stored.hard_state.term >= self.term
            && stored.get_last_position() >= self.durable_position;
        is_complete.then_some(self.token)
    }
}

/// A peer's token, as its voucher holds it.
#[derive(Clone, Copy)]
pub(super) struct HeldToken {
    token: u64,
    /// [`Log::get_last_empty_index`](crate::log::Log::get_last_empty_index) at its arrival.
    last_empty_index: u64,
    term: u64,
    /// The round that it has been returned to.
    nonce: Option<u64>,
}

/// The token of a stopping replica.
#[derive(Clone, Copy, Default)]
pub(super) enum IssuedToken {
    #[default]
    None,
    Sent(u64, NodeId),
    Confirmed(u64),
}

impl IssuedToken {
    /// Sends the token, once.
    pub fn issue_token(&mut self, core: &mut Core) {
        if let (Self::None, Some(voucher)) = (*self, select_voucher(core)) {
            let token = core.env.create_nonce();
            core.env.send(voucher, Message::RestartToken(token));
            *self = Self::Sent(token, voucher);
        }
    }

    pub fn handle_confirmation(&mut self) {
        if let Self::Sent(token, _) = *self {
            *self = Self::Confirmed(token);
        }
    }

    /// Returns whether a stopping replica should stay until its voucher has the token.
    pub fn is_pending(&self, core: &Core) -> bool {
        match *self {
            Self::None => select_voucher(core).is_some(),
            Self::Sent(_, node) => {
                core.peers.find_peer(node).is_some_and(|peer| peer.is_available())
            }
            Self::Confirmed(_) => false,
        }
    }

    /// The replica must send nothing afterwards.
    pub fn create_stop_record(&self, core: &Core) -> Option<StopRecord> {
        let (Self::Sent(token, _) | Self::Confirmed(token)) = *self else { return None };
        let (term, durable_position) = (core.raft.get_term(), core.raft.get_durable_position());
        is_recovered_among_three(core).then_some(StopRecord { token, term, durable_position })
    }
}

fn is_recovered_among_three(core: &Core) -> bool {
    let configuration = core.raft.get_log().get_configuration();
    !core.gate.is_recovering()
        && core.peers.is_voter()
        && configuration.get_voters().len() == 3
        && configuration.get_nonvoters().is_empty()
        && configuration == core.raft.get_log().get_committed_configuration()
}

fn select_voucher(core: &Core) -> Option<NodeId> {
    let voters = core.peers.iterate_voting_peers().filter(|peer| peer.is_available());
    let voucher = voters.min_by_key(|peer| Some(peer.node) != core.raft.get_leader())?;
    is_recovered_among_three(core).then_some(voucher.node)
}

pub fn handle_restart_token(core: &mut Core, from: NodeId, token: u64) {
    let (last_empty_index, term) =
        (core.raft.get_log().get_last_empty_index(), core.raft.get_term());
    let is_valid = is_recovered_among_three(core) && core.peers.get_voters().contains(from);
    core.peers.get_peer_mut(from).held_token =
        is_valid.then_some(HeldToken { token, last_empty_index, term, nonce: None });
    core.env.send(from, Message::RestartTokenHeld);
}

/// Returns the token for the answer to the probe of `from` with `nonce`.
pub fn redeem_token(core: &mut Core, from: NodeId, nonce: u64) -> Option<u64> {
    let state = (core.raft.get_log().get_last_empty_index(), core.raft.get_term());
    let held = core.peers.get_peer_mut(from).held_token.as_mut()?;
    let is_first_round = *held.nonce.get_or_insert(nonce) == nonce;
    (is_first_round && (held.last_empty_index, held.term) == state).then_some(held.token)
}
