//! A first or lower credit limit, until every peer keeps it (`journal/bugs/lowered_credit_limit_is_exceeded.md`).
//!
//! A peer *keeps* a limit if its own is no higher and its share covers its exposure. That lasts until
//! the next change of the limit. Before that, it may have used all of its share of the previous limit,
//! so from rules version 5 this partition grants only what that would leave.
//!
//! That requires each partition to know the highest limit that a peer may have used. The control group
//! records the operator's. A member's raise applies only once every peer has logged it
//! (`journal/bugs/returning_partition_uses_withdrawn_credit.md`).

use super::credit::emit_event;
use crate::{ApplyError, Books, Ledger, OutputSink, Step};
use lotus_types::{
    CreditEvent, CreditLimit, FirmId, LimitChange, RiskGroupId, RiskScope, TOTAL_CREDIT_SHARE,
    charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// While more firms have an incomplete exposure, a check of the default limit gets no answer.
const MAX_SCANNED_FIRM_COUNT: usize = 256;

/// The question whether a peer keeps a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitCheck {
    /// What the peer must confirm.
    pub change: LimitChange,
    /// `None` for the default limit of all firms.
    pub scope: Option<RiskScope>,
    /// The asking partition's limit.
    pub limit: CreditLimit,
    /// Distinguishes the changes of that partition, because an answer does not outlast the next one.
    change_number: u64,
}

/// A ledger has at most one [`LimitCheck`] for each change and scope.
pub type LimitCheckKey = (LimitChange, Option<RiskScope>);

impl LimitCheck {
    /// Returns the key by which [`Ledger::iterate_limit_checks`] is sorted.
    pub fn get_key(self) -> LimitCheckKey {
        (self.change, self.scope)
    }
}

/// An operator's last reduction of a credit limit. A partition that lags gets only the resulting limit
/// from the records, and can have missed the higher one that its peers have used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LimitReduction {
    /// `None` for the default limit of all firms.
    pub firm: Option<FirmId>,
    /// Differs from that of every earlier reduction of this limit, and from 0.
    pub id: u64,
    /// The `id` of the reduction before it, or 0.
    pub previous_id: u64,
    /// The limit that it has replaced.
    pub previous_limit: CreditLimit,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LowerLimits {
    /// The [`LimitReduction::id`] that was last applied for each firm.
    reduction_ids: BTreeMap<Option<FirmId>, u64>,
    change_count: u64,
    /// The highest limit since every peer has confirmed one, or for a raise the lowest, and the number
    /// of the last change.
    previous_limits: BTreeMap<LimitCheckKey, (CreditLimit, u64)>,
}

impl Ledger {
    /// Returns the limit of a [`LimitCheck::scope`].
    fn get_checked_limit(&self, scope: Option<RiskScope>) -> CreditLimit {
        let limit = match scope {
            Some(scope) => self.find_requested_limit(scope),
            None => {
                CreditLimit::from_notional(self.protection.risk.default_limits.max_traded_notional)
            }
        };
        limit.unwrap_or(CreditLimit::MAX)
    }

    /// Returns the limit that the member has set for `scope`.
    pub(crate) fn get_own_limit(&self, scope: RiskScope) -> CreditLimit {
        let notional = self.risk_controls.get_controls(scope).limits.max_traded_notional;
        CreditLimit::from_notional(notional).unwrap_or(CreditLimit::MAX)
    }

    /// Returns the [`LimitCheck::limit`] for `key`.
    fn get_current_limit(&self, key: LimitCheckKey) -> CreditLimit {
        match key {
            (LimitChange::OwnReduction | LimitChange::OwnRaise, Some(scope)) => {
                self.get_own_limit(scope)
            }
            (_, scope) => self.get_checked_limit(scope),
        }
    }

    /// Returns the limit before the unconfirmed change with `key`, if there is one.
    pub(super) fn find_replaced_limit(&self, key: LimitCheckKey) -> Option<CreditLimit> {
        self.get_credit().lower_limits.previous_limits.get(&key).map(|&(limit, _)| limit)
    }

    fn has_default_limits(&self, scope: RiskScope) -> bool {
        let firm = self.protection.risk.get_firms().get(&scope.firm);
        scope.risk_group == RiskGroupId::NONE && firm.is_none_or(|risk| risk.limits.is_none())
    }

    /// Returns the highest limit that a peer may still use for `scope`, unless all keep the current one.
    pub fn find_previous_limit(&self, scope: Option<RiskScope>) -> Option<CreditLimit> {
        if self.get_credit().lower_limits.previous_limits.is_empty() {
            return None;
        }
        let find_limit = |scope| self.find_replaced_limit((LimitChange::Reduction, scope));
        let default_limit = find_limit(None).zip(scope).filter(|it| self.has_default_limits(it.1));
        let own_limit = self.find_replaced_limit((LimitChange::OwnReduction, scope)).zip(scope);
        let own_limit = own_limit.map(|(limit, it)| {
            let notional = self.protection.risk.get_limits(it.firm).max_traded_notional;
            limit.min(CreditLimit::from_notional(notional).unwrap_or(limit))
        });
        find_limit(scope)
            .max(default_limit.map(|(limit, it)| self.apply_own_limit(it, limit)))
            .max(own_limit.filter(|&limit| limit > self.get_checked_limit(scope)))
    }

    /// Returns the lower of the operator's `limit` and the member's highest that a peer may have for `scope`.
    fn apply_own_limit(&self, scope: RiskScope, limit: CreditLimit) -> CreditLimit {
        let previous_limit = self.find_replaced_limit((LimitChange::OwnReduction, Some(scope)));
        limit.min(previous_limit.unwrap_or_else(|| self.get_own_limit(scope)))
    }

    /// Returns the exposure up to which the partition accepts orders under `limit`.
    pub(super) fn get_grant(&self, scope: RiskScope, limit: CreditLimit) -> u128 {
        let share = self.get_credit().get_usable_share(scope);
        let grant = limit.compute_grant(share);
        match self.find_previous_limit(Some(scope)).filter(|&previous| previous > limit) {
            Some(previous) => grant.min(limit.compute_interim_grant(share, previous)),
            None => grant,
        }
    }

    /// Returns whether the exposure of `scope` exceeds the partition's share of its limit.
    pub fn has_deficit(&self, scope: RiskScope) -> bool {
        self.find_unused_share(scope).is_some_and(|share| share < 0)
    }

    /// Runs `change`, which may change the limits of `scope`, or else the default ones.
    #[cold]
    pub(crate) fn change_limits<B: Books, S: OutputSink>(
        &mut self,
        scope: Option<RiskScope>,
        step: &mut Step<'_, B, S>,
        change: impl FnOnce(&mut Self, &mut Step<'_, B, S>),
    ) -> Result<(), ApplyError> {
        // A firm with limits of its own can still follow the default credit limit.
        let firms = self.protection.risk.get_firms().iter().take_while(|_| scope.is_none());
        let firms =
            firms.filter(|it| it.1.limits.is_some()).map(|it| Some(RiskScope::from_firm(*it.0)));
        let old_limits =
            Vec::from_iter(firms.chain([scope]).map(|scope| {
                (scope, self.get_checked_limit(scope), self.find_previous_limit(scope))
            }));
        charge_reductions(2 * old_limits.len());
        let old_own_limit = scope.map(|scope| (scope, self.get_own_limit(scope)));
        change(self, step);
        if let Some((scope, old_limit)) = old_own_limit {
            self.record_own_change(scope, old_limit, step);
        }
        for (scope, old_limit, previous_limit) in old_limits {
            let limit = self.get_checked_limit(scope);
            let is_changed =
                limit != old_limit || previous_limit != self.find_previous_limit(scope);
            let highest_limit = previous_limit.max(Some(old_limit));
            if self.rules_version >= 5
                && (self.has_credit_peers() || self.may_lack_trades(highest_limit))
                && is_changed
            {
                let key = (LimitChange::Reduction, scope);
                self.set_previous_limit(key, highest_limit.filter(|&it| it > limit), step);
            }
        }
        self.start_tracking(scope);
        Ok(())
    }

    /// Starts the checks of the member's limit for `scope`, if that differs from `old_limit`.
    fn record_own_change(
        &mut self,
        scope: RiskScope,
        old_limit: CreditLimit,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let limit = self.get_own_limit(scope);
        if limit == old_limit || self.rules_version < 5 || !self.has_credit_peers() {
            return;
        }
        let key = (LimitChange::OwnRaise, Some(scope));
        let lowest_limit = self.find_replaced_limit(key).unwrap_or(old_limit);
        self.set_previous_limit(key, Some(lowest_limit).filter(|&it| it < limit), step);
        // The operator sets no limit for a group, so each of its reductions is a `Reduction`.
        if scope.risk_group == RiskGroupId::NONE {
            let key = (LimitChange::OwnReduction, Some(scope));
            let highest_limit = self.find_replaced_limit(key).unwrap_or(old_limit);
            self.set_previous_limit(key, Some(highest_limit).filter(|&it| it > limit), step);
        }
    }

    /// Returns whether a limit that follows `previous_limit` may be a first one that still lacks the
    /// day's trades under earlier rules.
    fn may_lack_trades(&self, previous_limit: Option<CreditLimit>) -> bool {
        previous_limit == Some(CreditLimit::MAX) && self.upgrade_day.uncounted_trades.is_some()
    }

    fn has_credit_peers(&self) -> bool {
        self.get_credit().initial_share != Some(TOTAL_CREDIT_SHARE as u64)
    }

    /// Raises the previous limits to what the peers may have used before `reduction`.
    pub(super) fn apply_reduction(
        &mut self,
        LimitReduction { firm, id, previous_id, mut previous_limit }: LimitReduction,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let applied_id = self.risk_controls.credit.lower_limits.reduction_ids.insert(firm, id);
        if applied_id == Some(id) || !self.has_credit_peers() {
            return;
        } else if ![0, applied_id.unwrap_or(0)].contains(&previous_id) {
            // It has missed an earlier reduction too, which may have ended any limit.
            previous_limit = CreditLimit::MAX;
        }
        let overrides = self.protection.limit_overrides.iter().take_while(|_| firm.is_none());
        let followers = overrides.filter(|it| it.1.max_traded_notional.is_none());
        let firms = followers.map(|(&firm, _)| Some(firm)).chain([firm]);
        for scope in Vec::from_iter(firms.map(|firm| firm.map(RiskScope::from_firm))) {
            charge_reductions(2);
            let limit = scope.map_or(previous_limit, |it| self.apply_own_limit(it, previous_limit));
            if limit > self.get_checked_limit(scope)
                && Some(limit) > self.find_previous_limit(scope)
            {
                self.set_previous_limit((LimitChange::Reduction, scope), Some(limit), step);
            }
        }
    }

    pub(super) fn set_previous_limit(
        &mut self,
        key @ (change, scope): LimitCheckKey,
        limit: Option<CreditLimit>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let LowerLimits { change_count, previous_limits, .. } =
            &mut self.risk_controls.credit.lower_limits;
        *change_count += 1;
        let old = match limit {
            Some(limit) => previous_limits.insert(key, (limit, *change_count)),
            None => previous_limits.remove(&key),
        };
        if limit.is_some() || old.is_some() {
            emit_event(CreditEvent::PreviousLimit(change, scope, limit), step);
        }
    }

    /// Iterates over the limits that some peer is not known to keep.
    pub fn iterate_limit_checks(&self) -> impl Iterator<Item = LimitCheck> {
        let limits = self.get_credit().lower_limits.previous_limits.iter();
        limits.map(|(&key @ (change, scope), &(_, change_number))| LimitCheck {
            change,
            scope,
            limit: self.get_current_limit(key),
            change_number,
        })
    }

    /// Returns the scopes of a peer's `check` that have a deficit or an incomplete exposure, or `None` if this partition has a
    /// higher limit or does not know its shares or its trades. A raise requires only a limit that is as high.
    pub fn list_deficits(&self, check: LimitCheck) -> Option<Vec<RiskScope>> {
        let (credit, limit) = (self.get_credit(), self.get_current_limit(check.get_key()));
        if check.change == LimitChange::OwnRaise {
            return (limit >= check.limit).then(Vec::new);
        } else if credit.needs_synchronization
            || limit > check.limit
            || self.may_lack_trades(self.find_previous_limit(check.scope))
        {
            return None;
        }
        let mut scopes =
            check.scope.map_or_else(|| credit.accounts.keys().copied().collect(), |it| vec![it]);
        charge_reductions(2 * scopes.len());
        scopes.retain(|&scope| self.has_deficit(scope) || self.is_scanning(scope.firm));
        if check.scope.is_none() {
            let firms =
                Vec::from_iter(self.iterate_scanned_firms().take(MAX_SCANNED_FIRM_COUNT + 1));
            if firms.len() > MAX_SCANNED_FIRM_COUNT {
                return None;
            }
            let firm_scopes = firms.into_iter().map(RiskScope::from_firm);
            scopes.extend(firm_scopes.filter(|&scope| credit.find_account(scope).is_none()));
        }
        Some(scopes)
    }

    /// Each of `deficit_scopes` keeps the previous default limit until it has a check of its own.
    pub(super) fn confirm_limit(
        &mut self,
        check: LimitCheck,
        deficit_scopes: &[RiskScope],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let previous = self.get_credit().lower_limits.previous_limits.get(&check.get_key());
        if previous.is_none_or(|&(_, change_number)| change_number != check.change_number)
            || check.change != LimitChange::OwnRaise
                && self.may_lack_trades(self.find_previous_limit(check.scope))
        {
            return;
        }
        charge_reductions(2 * deficit_scopes.len());
        for &scope in deficit_scopes.iter().filter(|_| check.scope.is_none()) {
            self.set_previous_limit(
                (check.change, Some(scope)),
                self.find_previous_limit(Some(scope)),
                step,
            );
        }
        if check.scope.is_none() || deficit_scopes.is_empty() {
            self.set_previous_limit(check.get_key(), None, step);
        }
    }
}
