//! A new generation merges every peer's totals, and then learns where a share is negative.

use super::{PAGE_LENGTH, Turn};
use lotus_frames::CreditBody;
use lotus_ledger::CreditCommand;
use lotus_types::{PartitionId, RiskScope};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Synchronization {
    /// For each peer whose totals are not all merged, the last scope that is.
    cursors: BTreeMap<PartitionId, Option<RiskScope>>,
    /// The peers that have not sent their overdrafts.
    awaited_peers: BTreeSet<PartitionId>,
    overdrawn_scopes: BTreeSet<RiskScope>,
}

impl Turn<'_> {
    /// Sends the requests of the current phase, or proposes the end.
    pub(super) fn synchronize_totals(&mut self) {
        let state = self.state.synchronization.take().unwrap_or_else(|| Synchronization {
            cursors: self.iterate_peers().map(|peer| (peer, None)).collect(),
            awaited_peers: self.iterate_peers().collect(),
            overdrawn_scopes: BTreeSet::new(),
        });
        if !state.cursors.is_empty() {
            for (&peer, &after_scope) in &state.cursors {
                self.send_message(peer, &[], CreditBody::PageRequest { after_scope });
            }
        } else if self.ledger.get_rules_version() < 5 {
            self.commands.push(CreditCommand::CompleteSynchronization);
        } else if !state.awaited_peers.is_empty() {
            for &peer in &state.awaited_peers {
                self.send_message(peer, &[], CreditBody::OverdraftRequest);
            }
        } else {
            self.commands.push(CreditCommand::FinishSynchronization {
                generation: self.state.generation,
                overdrawn_scopes: state.overdrawn_scopes.iter().copied().collect(),
            });
        }
        self.state.synchronization = Some(state);
    }

    /// Passes a page whose transfers are all applied.
    pub(super) fn handle_page(
        &mut self,
        peer: PartitionId,
        (after_scope, generation): (Option<RiskScope>, u64),
        scopes: &[RiskScope],
    ) {
        if let Some(Synchronization { cursors, .. }) = &mut self.state.synchronization
            && generation == self.state.generation
            && cursors.get(&peer) == Some(&after_scope)
        {
            match scopes.get(PAGE_LENGTH - 1) {
                Some(&last_scope) => _ = cursors.insert(peer, Some(last_scope)),
                None => _ = cursors.remove(&peer),
            }
        }
    }

    /// Answers the `generation` of `peer`, once this partition knows its own shares.
    pub(super) fn send_overdrafts(&mut self, peer: PartitionId, generation: u64) {
        let credit = self.ledger.get_credit();
        let has_totals =
            self.state.synchronization.as_ref().is_some_and(|it| it.cursors.is_empty());
        if has_totals || !credit.needs_synchronization() {
            let scopes = Vec::from_iter(self.ledger.iterate_overdrawn_scopes());
            self.send_message(peer, &scopes, CreditBody::Overdrafts { generation });
        } else if !credit.is_in_use() && self.try_start_scan() {
            self.synchronize_totals();
        }
    }

    pub(super) fn handle_overdrafts(
        &mut self,
        peer: PartitionId,
        generation: u64,
        scopes: &[RiskScope],
    ) {
        if let Some(state) = &mut self.state.synchronization
            && generation == self.state.generation
            && state.awaited_peers.remove(&peer)
        {
            state.overdrawn_scopes.extend(scopes);
        }
    }
}
