//! The logged permissions of a partition's sessions, and the protection requests that they allow.

use super::ScopeControls;
use crate::Ledger;
use crate::copy_on_write::SharedMap;
use lotus_types::{
    Action, CreditLimit, FirmId, LimitKind, Permissions, ProtectionAction, RiskGroupId, RiskLimits,
    RiskScope, SessionId, charge_reductions,
};
use serde::{Deserialize, Serialize};

/// The risk groups of one firm that may have limits, and those without a session that it may stop.
/// It bounds the state that a member creates.
const MAX_GROUP_COUNT: usize = 4096;

/// The permissions of each session's last login. A clone is cheap, and another thread can read it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PermissionTable(pub(super) SharedMap<SessionId, Permissions>);

impl PermissionTable {
    /// Returns the default for a session that has never attached.
    pub fn get_permissions(&self, session: SessionId) -> Permissions {
        self.0.get(&session).copied().unwrap_or_default()
    }

    /// Replaces the permissions of `session`. The table holds no default value.
    pub fn set_permissions(&mut self, session: SessionId, permissions: Permissions) {
        match permissions == Permissions::default() {
            true => _ = self.0.remove(&session),
            false => self.0.insert(session, permissions),
        }
    }
}

impl Ledger {
    /// Returns the permissions of all sessions.
    pub fn get_permission_table(&self) -> &PermissionTable {
        &self.risk_controls.permissions
    }

    /// Returns the firm and the risk group for which `session` has sent requests. Both are permanent.
    pub fn find_session_scope(&self, session: SessionId) -> Option<RiskScope> {
        Some(self.risk_controls.get_scope(session, self.sessions.get(session)?.firm))
    }

    /// Returns whether `session` of `firm` may send `action` now.
    pub fn permits_protection(
        &self,
        session: SessionId,
        firm: FirmId,
        action: ProtectionAction,
    ) -> bool {
        let permissions = self.get_permissions(session);
        let exceeds_maximum = matches!(action, ProtectionAction::SetLimit { kind, value, .. }
            if kind == LimitKind::MaxTradedNotional && value > CreditLimit::MAX_NEW_NOTIONAL);
        permissions.allows_action(&Action::Protection(action), self.rules_version)
            && !(exceeds_maximum && self.rules_version >= 5)
            && self.has_scope_capacity(firm, action)
    }

    /// Returns whether the firm has engaged its switch for the risk group `scope`.
    pub fn is_group_stopped(&self, scope: RiskScope) -> bool {
        self.risk_controls.get_controls(scope).is_killed_by_firm
    }

    /// Returns whether `action` keeps `firm` within [`MAX_GROUP_COUNT`].
    fn has_scope_capacity(&self, firm: FirmId, action: ProtectionAction) -> bool {
        let (ProtectionAction::SetLimit { risk_group, .. }
        | ProtectionAction::GroupKillSwitch { risk_group, .. }) = action
        else {
            return true;
        };
        let (scopes, scope) = (&self.risk_controls.scopes, RiskScope { firm, risk_group });
        let has_capacity = |first_group, is_counted: fn(&ScopeControls) -> bool| {
            risk_group == RiskGroupId::NONE || scopes.get(&scope).is_some_and(is_counted) || {
                let [first, last] = [first_group, u32::MAX]
                    .map(|group| RiskScope { firm, risk_group: RiskGroupId(group) });
                let firm_scopes = scopes.range(first..=last);
                charge_reductions(firm_scopes.clone().count() / 32);
                firm_scopes.filter(|(_, controls)| is_counted(controls)).count() < MAX_GROUP_COUNT
            }
        };
        match action {
            _ if self.rules_version < 5 => has_capacity(0, |_| true),
            ProtectionAction::SetLimit { value, .. } => {
                value == 0 || has_capacity(1, |controls| controls.limits != RiskLimits::default())
            }
            ProtectionAction::GroupKillSwitch { is_engaged: false, .. } => true,
            _ => {
                has_capacity(1, |controls| controls.is_killed_by_firm)
                    || !self.list_group_sessions(scope).is_empty()
            }
        }
    }
}
