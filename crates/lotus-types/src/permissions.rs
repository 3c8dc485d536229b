//! What a login may do, and whose orders it sees.

use crate::{Action, FirmId, ProtectionAction, RiskGroupId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A set of a login's roles. Its text is their names, separated by spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoginRoles(u8);

impl LoginRoles {
    /// The empty set, with which no login succeeds.
    pub const NONE: Self = Self(0);
    /// Enters and replaces orders.
    pub const TRADE: Self = Self(1);
    /// Subscribes to market data.
    pub const MARKET_DATA: Self = Self(2);
    /// Subscribes to the drop copy.
    pub const DROP_COPY: Self = Self(4);
    /// Releases kill switches and sets limits, including those of the quote protection.
    pub const RISK: Self = Self(8);
    /// The roles of which the order port requires one.
    pub const ORDER_PORT: Self = Self(Self::TRADE.0 | Self::RISK.0);
    /// The default.
    pub const ALL: Self = Self(15);
    const NAMES: [(Self, &str); 4] = [
        (Self::TRADE, "trade"),
        (Self::MARKET_DATA, "market-data"),
        (Self::DROP_COPY, "drop-copy"),
        (Self::RISK, "risk"),
    ];

    /// Returns the roles that both sets have.
    pub fn intersect_with(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns whether the set has one of `roles`.
    pub fn has_any(self, roles: Self) -> bool {
        self.0 & roles.0 != 0
    }
}

impl Default for LoginRoles {
    fn default() -> Self {
        Self::ALL
    }
}

impl fmt::Display for LoginRoles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Self::NAMES.iter().filter(|(role, _)| self.has_any(*role));
        let text = Vec::from_iter(names.map(|&(_, name)| name)).join(" ");
        formatter.write_str(if text.is_empty() { "none" } else { &text })
    }
}

/// A text that is not a list of roles.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a list of roles: expected all, none, or some of trade, market-data, drop-copy and risk"
)]
pub struct ParseRolesError(String);

impl std::str::FromStr for LoginRoles {
    type Err = ParseRolesError;

    /// Letter case and punctuation have no effect.
    fn from_str(text: &str) -> Result<Self, ParseRolesError> {
        let letters = text.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let (mut rest, mut roles) = (letters.as_str(), Self::NONE);
        match rest {
            "all" => return Ok(Self::ALL),
            "none" => return Ok(Self::NONE),
            _ => {}
        }
        while !rest.is_empty() || roles == Self::NONE {
            let next = (Self::NAMES.iter())
                .find_map(|(role, name)| Some((role, rest.strip_prefix(&name.replace('-', ""))?)));
            let (role, suffix) = next.ok_or_else(|| ParseRolesError(text.to_owned()))?;
            (roles.0, rest) = (roles.0 | role.0, suffix);
        }
        Ok(roles)
    }
}

impl Serialize for LoginRoles {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for LoginRoles {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom),
            false => u8::deserialize(deserializer).map(Self),
        }
    }
}

impl RiskGroupId {
    /// Stands for no group, or for the whole firm.
    pub const NONE: Self = Self(0);
}

/// A login's roles and risk group. The default restricts nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permissions {
    /// What it may do.
    pub roles: LoginRoles,
    /// The part of its firm that it sees and controls. It never changes.
    pub risk_group: RiskGroupId,
}

impl Permissions {
    /// Returns whether a login with these permissions may send `action` under `rules_version`.
    pub fn allows_action(self, action: &Action, rules_version: u16) -> bool {
        use ProtectionAction::*;
        let has_no_group = self.risk_group == RiskGroupId::NONE;
        let controls_firm = self.roles.has_any(LoginRoles::RISK) && has_no_group;
        match *action {
            Action::New { .. } | Action::Replace { .. } => self.roles.has_any(LoginRoles::TRADE),
            // Each side of a mass quote is checked as an order, a replace or a cancel.
            Action::Cancel { .. } | Action::MassQuote { .. } => true,
            Action::Protection(action) => match action {
                MassCancel { .. } | OrderStatus { .. } | MassStatus { .. } | KillSwitchStatus => {
                    true
                }
                KillSwitch { is_engaged } => is_engaged || self.roles.has_any(LoginRoles::RISK),
                GroupKillSwitch { risk_group, .. } => {
                    controls_firm && risk_group != RiskGroupId::NONE
                }
                SetQuoteLimits(_) if rules_version < 5 => has_no_group,
                SetLimit { .. } | SetQuoteLimits(_) => controls_firm,
                ResetQuoteProtection { .. } => has_no_group,
                RiskStatus { risk_group } => {
                    has_no_group || [self.risk_group, RiskGroupId::NONE].contains(&risk_group)
                }
            },
        }
    }
}

/// A firm, or one of its risk groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RiskScope {
    /// The firm.
    pub firm: FirmId,
    /// [`RiskGroupId::NONE`] selects the whole firm.
    pub risk_group: RiskGroupId,
}

impl RiskScope {
    /// Returns the scope of all of `firm`.
    pub fn from_firm(firm: FirmId) -> Self {
        Self { firm, risk_group: RiskGroupId::NONE }
    }

    /// Iterates over the scopes whose limits bind this one: its firm, and then its group if it has one.
    pub fn iterate_enclosing(self) -> impl Iterator<Item = Self> {
        let group = (self.risk_group != RiskGroupId::NONE).then_some(self);
        std::iter::once(Self::from_firm(self.firm)).chain(group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_roles_in_any_case_and_with_any_separator() {
        for text in ["trade drop-copy", "Drop Copy, TRADE", "trade;drop_copy", "trade|DropCopy "] {
            assert_eq!(
                text.parse::<LoginRoles>().unwrap().to_string(),
                "trade drop-copy",
                "{text}"
            );
        }
        for text in ["", "trader", "trade admin", "no risk", "all risk"] {
            assert_eq!(text.parse::<LoginRoles>(), Err(ParseRolesError(text.to_owned())));
        }
    }
}
