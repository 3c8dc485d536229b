//! Who asks for credit, and who gives how much (`journal/credit-allocation.md`).
//!
//! Only a refusal, a change of the ledger or a deficit causes a request, so an idle venue without a
//! deficit sends nothing.

use super::need::{Need, Round};
use super::{PAGE_LENGTH, Turn, count_partitions};
use lotus_frames::CreditBody;
use lotus_ledger::CreditCommand;
use lotus_runtime::Time;
use lotus_types::{PartitionId, RiskScope, TOTAL_CREDIT_SHARE, charge_reductions};
use std::time::Duration;

/// After this long, a gift that is not applied is left to the scan.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(50);
/// The least time between two requests that the scan sends for one scope.
const REFILL_INTERVAL: Duration = Duration::from_millis(200);

/// A partition's credit when the scan last asked for more.
#[derive(Clone, Copy)]
pub(super) struct Refill {
    time: Time,
    exposure: u128,
    share: i128,
    unused_share: i128,
}

impl Turn<'_> {
    /// Ends the need of `scope` if an order has used it. Otherwise returns the share that it leaves,
    /// which is negative until it is covered.
    fn update_need(&mut self, scope: RiskScope) -> Option<i128> {
        let slot = &mut self.state.scopes.get_mut(&scope)?.need;
        let need = slot.as_mut()?;
        let spare_share = self.ledger.find_share_beyond(scope, need.exposure)?;
        let order_count = self.ledger.get_credit().get_accepted_order_count(scope);
        if need.update_usage(spare_share >= 0, order_count) {
            *slot = None;
        }
        slot.is_some().then_some(spare_share)
    }

    /// Returns how much of the unused share of `scope` a `peer` that lacks `missing_share` may have.
    fn release_share(&mut self, scope: RiskScope, peer: PartitionId, missing_share: u64) -> i128 {
        let unused_share = self.ledger.find_unused_share(scope).unwrap_or(0);
        // Under a lower limit, an order may be waiting for the very deficit that the peer must cover.
        let is_confirmed = self.ledger.find_previous_limit(Some(scope)).is_none();
        let Some(spare_share) = self.update_need(scope).filter(|_| is_confirmed) else {
            return unused_share;
        };
        let state = self.state.scopes.entry(scope).or_default();
        let missing_share = i128::from(missing_share);
        if spare_share < 0 {
            // Of two partitions that collect credit, one must get it.
            let is_open = state.round.as_ref().is_some_and(|it| !it.awaited_peers.is_empty());
            let has_priority = missing_share == 0 || self.partition.id < peer;
            return if is_open && has_priority { 0 } else { unused_share };
        } else if missing_share > spare_share {
            let is_sufficient = missing_share <= unused_share;
            state.need.take_if(|need| need.record_request(peer, is_sufficient, self.now));
        }
        if state.need.is_some() { unused_share.min(spare_share) } else { unused_share }
    }

    /// Covers a peer's `missing_share` and adds some, or else evens out the unused shares.
    pub(super) fn give_credit(
        &mut self,
        scope: RiskScope,
        peer: PartitionId,
        missing_share: u64,
        peer_unused_share: u64,
    ) {
        if self.state.pending_gifts.contains_key(&(scope, peer)) {
            return;
        }
        let unused_share = self.release_share(scope, peer, missing_share);
        let (count, peer_unused_share) =
            (count_partitions(self.partition) as i128, i128::from(peer_unused_share));
        let amount = match missing_share {
            0 if unused_share > 2 * peer_unused_share => (unused_share - peer_unused_share) / count,
            0 => 0,
            _ => unused_share.min(i128::from(missing_share) + unused_share / count),
        };
        let min_amount =
            if missing_share == 0 { TOTAL_CREDIT_SHARE as i128 / (64 * count * count) } else { 1 };
        if amount >= min_amount && !self.ledger.get_credit().needs_synchronization() {
            let given_share =
                self.ledger.get_credit().create_entry(scope, peer).transfers.given_share;
            let max_given_share = given_share + amount as u128;
            self.commands.push(CreditCommand::Give { scope, peer, max_given_share });
            self.state
                .pending_gifts
                .insert((scope, peer), (given_share, self.now + COMMIT_TIMEOUT));
        } else if missing_share > 0 {
            self.send_message(peer, &[scope], CreditBody::Totals);
        }
    }

    /// Asks every peer for credit. A negative `unused_share` starts a round, unless one is running.
    fn request_credit(&mut self, scope: RiskScope, unused_share: i128) {
        if unused_share < 0 {
            if !self.state.requesting_scopes.insert(scope) {
                return;
            }
            let peers = self.iterate_peers().filter(|it| !self.state.silent_peers.contains(it));
            let round = Round::new(peers, self.now);
            self.state.scopes.entry(scope).or_default().round = Some(round);
        }
        let [missing_share, unused_share] = [-unused_share, unused_share]
            .map(|share| share.clamp(0, TOTAL_CREDIT_SHARE as i128) as u64);
        for peer in self.iterate_peers() {
            self.send_message(peer, &[scope], CreditBody::Request { missing_share, unused_share });
        }
    }

    /// Ends the rounds whose gifts are all applied, and starts those of new refusals.
    pub(super) fn advance_rounds(&mut self) {
        let credit = self.ledger.get_credit();
        for scope in std::mem::take(&mut self.state.requesting_scopes) {
            self.update_need(scope);
            let slot = &mut self.state.scopes.entry(scope).or_default().round;
            let Some(round) = slot else { continue };
            charge_reductions(1 + round.awaited_peers.len() / 8);
            round.awaited_peers.retain(|&peer, given_share| {
                given_share
                    .is_none_or(|it| it > credit.create_entry(scope, peer).transfers.received_share)
            });
            if round.is_timed_out(self.now) {
                let peers = round.awaited_peers.iter().filter(|(_, answer)| answer.is_none());
                self.state.silent_peers.extend(peers.map(|(&peer, _)| peer));
                *slot = None;
            } else if round.is_finished(self.now) {
                *slot = None;
            } else {
                self.state.requesting_scopes.insert(scope);
            }
        }
        for _ in 0..PAGE_LENGTH {
            let Some((scope, exposure)) = self.shortages.pop_first() else { break };
            self.repeat_limit_checks(scope);
            let need = Need::new(exposure, credit.get_accepted_order_count(scope), self.now);
            self.state.scopes.entry(scope).or_default().need = Some(need);
            if let Some(share) = self.update_need(scope).filter(|&share| share < 0) {
                self.request_credit(scope, share);
            }
        }
    }

    /// Asks for credit if `scope` is low on it, unless an earlier request has shown that to be futile.
    pub(super) fn refill_credit(&mut self, scope: RiskScope, exposure: u128) {
        let Some(unused_share) = self.ledger.find_unused_share(scope) else { return };
        let low_share =
            (TOTAL_CREDIT_SHARE / (4 * count_partitions(self.partition) as u128)) as i128;
        if unused_share >= low_share || exposure == 0 && unused_share >= 0 {
            if let Some(state) = self.state.scopes.get_mut(&scope) {
                state.refill.take_if(|_| unused_share >= 2 * low_share);
            }
            return;
        }
        let share = self.ledger.get_credit().get_share(scope);
        let is_due = |last: Refill| match unused_share {
            // A peer that has logged no lower limit uses its whole share, and sends no `LimitCheck`.
            ..0 => true,
            _ => {
                exposure > last.exposure && share > last.share
                    || exposure != last.exposure && unused_share < last.unused_share / 2
            }
        };
        let refill = &mut self.state.scopes.entry(scope).or_default().refill;
        if refill.is_none_or(|last| self.now >= last.time + REFILL_INTERVAL && is_due(last)) {
            *refill = Some(Refill { time: self.now, exposure, share, unused_share });
            self.request_credit(scope, unused_share);
        }
    }
}
