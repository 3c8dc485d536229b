//! A partition's shares of the credit limits, and their transfers (`journal/venue-wide-credit.md`).
//!
//! Each partition starts with an equal share of every limit. A donor commits a higher total of what it
//! has given to a peer, and only then does that peer log the same total as received. So the shares never
//! sum to more than the whole, and a lost or repeated message changes nothing.

use super::exposure::{OrderKey, TrackedOrder};
use super::lower_limits::{LimitCheck, LimitReduction, LowerLimits};
use crate::copy_on_write::{Shared, SharedMap};
use crate::versioned::AddedIn;
use crate::{Books, FirmRisk, Ledger, OutputSink, Step};
use lotus_types::{
    CreditEvent, CreditTransfers, FirmId, PartitionId, Price, ProtectionEvent, RiskScope,
    charge_reductions,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// A logged change of the shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CreditCommand {
    /// Sets the share of every scope before its transfers, unless that is set.
    SetInitialShare(u64),
    /// Gives a part of the unused share to `peer`.
    Give {
        /// Whose credit.
        scope: RiskScope,
        /// The receiver.
        peer: PartitionId,
        /// The highest resulting [`CreditTransfers::given_share`].
        max_given_share: u128,
    },
    /// Adopts what a peer has committed.
    Merge(Box<CreditUpdate>),
    /// Before rules version 5: the totals of every peer are merged.
    CompleteSynchronization,
    /// Every peer has merged the totals of its own peers too.
    FinishSynchronization {
        /// It has no effect in another generation.
        generation: u64,
        /// The scopes whose share is negative in a peer.
        overdrawn_scopes: Box<[RiskScope]>,
    },
    /// Every peer has confirmed a change of a limit, except for these scopes.
    ConfirmLimit(Box<(LimitCheck, Vec<RiskScope>)>),
    /// From rules version 5: an operator has lowered a limit. A repetition has no effect.
    RecordReduction(Box<LimitReduction>),
}

/// A part of one partition's committed state, for one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreditUpdate {
    /// That partition.
    pub sender: PartitionId,
    /// The number of its generation.
    pub generation: u64,
    /// Its trading day.
    pub day_number: u32,
    /// In order of scope.
    pub entries: Vec<CreditEntry>,
}

/// One scope of a [`CreditUpdate`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CreditEntry {
    /// Whose credit.
    pub scope: RiskScope,
    /// The sender's totals with the recipient.
    pub transfers: CreditTransfers,
    /// The value of the scope's trades in the sender's day.
    pub traded_value: u128,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct PeerAccount {
    transfers: CreditTransfers,
    /// A lower bound of the value of the scope's trades there today.
    traded_value: u128,
}

/// The credit of one firm or risk group in one partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CreditAccount {
    /// Of today's trades, in price units.
    pub traded_value: u128,
    /// Of the live orders.
    pub open_value: u128,
    /// All received shares minus all given ones.
    net_share: i128,
    peers: BTreeMap<PartitionId, PeerAccount>,
    /// The orders and replaces since this replica loaded its state. No outcome depends on it.
    #[serde(skip)]
    pub(super) accepted_order_count: u64,
}

impl CreditAccount {
    /// Returns what counts against the limit.
    pub fn get_exposure(&self) -> u128 {
        self.traded_value + self.open_value
    }

    pub(super) fn sum_peer_trades(&self) -> u128 {
        self.peers.values().map(|peer| peer.traded_value).sum()
    }

    /// Iterates over the totals with each peer.
    pub fn iterate_transfers(&self) -> impl Iterator<Item = (PartitionId, CreditTransfers)> {
        self.peers.iter().map(|(&id, peer)| (id, peer.transfers))
    }
}

/// The credit of all firms and risk groups in one partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CreditTable {
    pub(super) tracks_all_firms: bool,
    pub(super) tracked_firms: BTreeSet<FirmId>,
    pub(super) accounts: Shared<BTreeMap<RiskScope, CreditAccount>>,
    pub(super) orders: SharedMap<OrderKey, TrackedOrder>,
    pub(super) initial_share: Option<u64>,
    pub(super) needs_synchronization: bool,
    peer_generations: BTreeMap<PartitionId, u64>,
    /// The value of today's trades of the firms that are not tracked, by their sessions' scopes. Every
    /// trade changes it, and a tree would take twice the cache misses.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    #[serde(serialize_with = "serialize_in_order")]
    pub(super) untracked_trades: Shared<FxHashMap<RiskScope, u128>>,
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) lower_limits: LowerLimits,
    /// The scopes of the forgotten gifts that the current synchronization has found.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) reduced_scopes: BTreeSet<RiskScope>,
    /// The value of one unit of the order that is being applied.
    #[serde(skip)]
    pub(super) pending_price: Option<Price>,
    /// The value of the current mass quote's sides that lack only the partition's credit.
    #[serde(skip)]
    pub(super) uncovered_quote_value: u128,
}

fn serialize_in_order<S: Serializer>(
    values: &FxHashMap<RiskScope, u128>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(values).serialize(serializer)
}

impl CreditTable {
    /// Returns whether [`CreditCommand::SetInitialShare`] is applied.
    pub fn has_initial_share(&self) -> bool {
        self.initial_share.is_some()
    }

    /// Returns whether a firm is tracked, or a peer has sent totals.
    pub fn is_in_use(&self) -> bool {
        self.has_tracked_firms() || !self.accounts.is_empty()
    }

    /// Returns whether the generation has yet to merge the totals of every peer.
    pub fn needs_synchronization(&self) -> bool {
        self.needs_synchronization
    }

    /// Returns the latest generation of `peer` that the log has.
    pub fn get_peer_generation(&self, peer: PartitionId) -> u64 {
        self.peer_generations.get(&peer).copied().unwrap_or(0)
    }

    /// Returns the account of `scope`, if it has had an order or a transfer.
    pub fn find_account(&self, scope: RiskScope) -> Option<&CreditAccount> {
        self.accounts.get(&scope)
    }

    /// Returns a counter that changes with each accepted order or replace of `scope`.
    pub fn get_accepted_order_count(&self, scope: RiskScope) -> u64 {
        self.find_account(scope).map_or(0, |account| account.accepted_order_count)
    }

    /// Iterates over the accounts that follow `after_scope`.
    pub fn iterate_accounts(
        &self,
        after_scope: Option<RiskScope>,
    ) -> impl Iterator<Item = (RiskScope, &CreditAccount)> {
        let start = after_scope.map_or(Bound::Unbounded, Bound::Excluded);
        self.accounts.range((start, Bound::Unbounded)).map(|(&scope, account)| (scope, account))
    }

    /// Returns the partition's share. It is negative if two new generations had forgotten a gift.
    pub fn get_share(&self, scope: RiskScope) -> i128 {
        let net_share = self.find_account(scope).map_or(0, |account| account.net_share);
        i128::from(self.initial_share.unwrap_or(0)) + net_share
    }

    /// Returns the share that orders may use.
    pub(super) fn get_usable_share(&self, scope: RiskScope) -> u128 {
        match self.needs_synchronization {
            true => 0,
            false => self.get_share(scope).try_into().unwrap_or(0),
        }
    }

    /// Returns what a [`CreditUpdate`] for `peer` says about `scope`.
    pub fn create_entry(&self, scope: RiskScope, peer: PartitionId) -> CreditEntry {
        let traded_value = self.find_account(scope).map_or(0, |account| account.traded_value);
        CreditEntry { scope, transfers: self.get_peer_account(scope, peer).transfers, traded_value }
    }

    fn get_peer_account(&self, scope: RiskScope, peer: PartitionId) -> PeerAccount {
        self.find_account(scope).and_then(|it| it.peers.get(&peer)).copied().unwrap_or_default()
    }

    fn set_peer_account(
        &mut self,
        (scope, peer): (RiskScope, PartitionId),
        new: PeerAccount,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let account = self.accounts.entry(scope).or_default();
        let old = account.peers.insert(peer, new).unwrap_or_default().transfers;
        if new.transfers != old {
            account.net_share += (new.transfers.received_share - old.received_share) as i128
                - (new.transfers.given_share - old.given_share) as i128;
            emit_event(CreditEvent::Transferred(scope, peer, new.transfers), step);
        }
    }
}

pub(super) fn emit_event(event: CreditEvent, step: &mut Step<'_, impl Books, impl OutputSink>) {
    step.sink.handle_protection(step.timestamp, ProtectionEvent::Credit(event));
}

impl Ledger {
    /// Returns the partition's shares and exposures.
    pub fn get_credit(&self) -> &CreditTable {
        &self.risk_controls.credit
    }

    /// Returns the share that the exposure of `scope` leaves, which is negative above the grant, or
    /// `None` if the scope has no credit limit.
    pub fn find_unused_share(&self, scope: RiskScope) -> Option<i128> {
        let account = self.get_credit().find_account(scope);
        self.find_share_beyond(scope, account.map_or(0, CreditAccount::get_exposure))
    }

    /// Like [`find_unused_share`](Self::find_unused_share), for another `exposure`.
    pub fn find_share_beyond(&self, scope: RiskScope, exposure: u128) -> Option<i128> {
        let (credit, limit) = (self.get_credit(), self.find_credit_limit(scope)?);
        let (share, used_share) = (credit.get_share(scope), limit.compute_share(exposure) as i128);
        // A grant is rounded up, so it can cover an exposure whose share is slightly higher.
        let is_covered =
            share >= 0 && exposure <= limit.compute_grant(credit.get_usable_share(scope));
        Some(if is_covered { (share - used_share).max(0) } else { share - used_share })
    }

    /// Iterates over the firms from `start` whose switches, limits or exposure are not the default.
    /// [`FirmRisk::traded_notional`] is the exposure.
    pub fn list_firm_risks(
        &self,
        start: Bound<FirmId>,
        max_count: usize,
    ) -> Vec<(FirmId, FirmRisk)> {
        let firms = self.protection.risk.get_firms();
        let first = match start {
            Bound::Included(firm) | Bound::Excluded(firm) => RiskScope::from_firm(firm),
            Bound::Unbounded => RiskScope::from_firm(FirmId(0)),
        };
        let accounts = self.get_credit().accounts.range(first..).filter(|&(&scope, _)| {
            scope == RiskScope::from_firm(scope.firm) && start != Bound::Excluded(scope.firm)
        });
        let page = firms.range((start, Bound::Unbounded)).take(max_count);
        let mut risks = BTreeMap::from_iter(page.map(|(&firm, &risk)| (firm, risk)));
        for (scope, account) in accounts.take(max_count) {
            risks.entry(scope.firm).or_default().traded_notional = account.get_exposure();
        }
        risks.into_iter().take(max_count).collect()
    }

    /// Returns what merging `entry` of `update` gives, if that is a change.
    fn merge_entry(&self, update: &CreditUpdate, entry: &CreditEntry) -> Option<PeerAccount> {
        let old = self.get_credit().get_peer_account(entry.scope, update.sender);
        let (mut new, day_number) = (old, self.trading_day.get_day_number());
        new.transfers.given_share = old.transfers.given_share.max(entry.transfers.received_share);
        // The end of the sender's day has freed credit that this partition's day must not use again.
        if update.day_number <= day_number {
            new.transfers.received_share =
                old.transfers.received_share.max(entry.transfers.given_share);
        }
        if update.day_number == day_number {
            new.traded_value = old.traded_value.max(entry.traded_value);
        }
        (new != old).then_some(new)
    }

    /// Returns whether [`CreditCommand::Merge`] would change anything.
    pub fn is_changed_by(&self, update: &CreditUpdate) -> bool {
        let known_generation = self.get_credit().get_peer_generation(update.sender);
        update.generation > known_generation
            || update.generation == known_generation
                && update.entries.iter().any(|entry| self.merge_entry(update, entry).is_some())
    }

    /// Returns whether [`CreditCommand::Merge`] would change a share.
    pub fn lacks_transfers_of(&self, update: &CreditUpdate) -> bool {
        update.entries.iter().any(|entry| {
            let old = self.get_credit().get_peer_account(entry.scope, update.sender);
            self.merge_entry(update, entry).is_some_and(|new| new.transfers != old.transfers)
        })
    }

    #[cold]
    pub(crate) fn apply_credit_command(
        &mut self,
        command: &CreditCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        match *command {
            CreditCommand::SetInitialShare(share) => {
                let share = *self.risk_controls.credit.initial_share.get_or_insert(share);
                emit_event(CreditEvent::InitialShare(share), step);
            }
            CreditCommand::Give { scope, peer, max_given_share } => {
                let unused_share = self
                    .find_unused_share(scope)
                    .filter(|_| !self.is_scanning(scope.firm))
                    .unwrap_or(0);
                let credit = &mut self.risk_controls.credit;
                let mut account = credit.get_peer_account(scope, peer);
                let amount = (max_given_share.saturating_sub(account.transfers.given_share))
                    .min(unused_share.try_into().unwrap_or(0));
                if amount > 0 && !credit.needs_synchronization {
                    account.transfers.given_share += amount;
                    credit.set_peer_account((scope, peer), account, step);
                }
            }
            CreditCommand::Merge(ref update) => self.merge_credit(update, step),
            CreditCommand::CompleteSynchronization => self.resume_credit(step),
            CreditCommand::FinishSynchronization { generation, ref overdrawn_scopes } => {
                self.finish_synchronization(generation, overdrawn_scopes, step)
            }
            CreditCommand::ConfirmLimit(ref answer) => {
                self.confirm_limit(answer.0, &answer.1, step)
            }
            CreditCommand::RecordReduction(ref reduction) => {
                self.apply_reduction(**reduction, step)
            }
        }
    }

    fn merge_credit(
        &mut self,
        update: &CreditUpdate,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let credit = &mut self.risk_controls.credit;
        let known_generation = credit.get_peer_generation(update.sender);
        if update.generation < known_generation {
            return;
        } else if update.generation > known_generation {
            // The sender may have lost trades.
            credit.peer_generations.insert(update.sender, update.generation);
            charge_reductions(credit.accounts.len());
            let peers =
                credit.accounts.values_mut().filter_map(|it| it.peers.get_mut(&update.sender));
            peers.for_each(|peer| peer.traded_value = 0);
        }
        charge_reductions(2 * update.entries.len());
        for entry in &update.entries {
            if let Some(account) = self.merge_entry(update, entry) {
                let credit = &mut self.risk_controls.credit;
                let old = credit.get_peer_account(entry.scope, update.sender).transfers;
                if self.rules_version >= 5
                    && credit.needs_synchronization
                    && account.transfers.given_share > old.given_share
                {
                    credit.reduced_scopes.insert(entry.scope);
                }
                credit.set_peer_account((entry.scope, update.sender), account, step);
            }
        }
    }

    /// Starts a trading day. The live orders and the shares stay.
    pub(crate) fn reset_traded_values(&mut self) {
        self.risk_controls.credit.untracked_trades = Default::default();
        let accounts = &mut self.risk_controls.credit.accounts;
        charge_reductions(accounts.len());
        for account in accounts.values_mut() {
            account.traded_value = 0;
            account.peers.values_mut().for_each(|peer| peer.traded_value = 0);
        }
    }
}
