//! A partition's part of a credit limit.

use crate::{Amount, PartitionId, Price, RiskGroupId, RiskLimits, RiskScope};
use serde::{Deserialize, Serialize};

/// The sum of all partitions' *shares* of one credit limit. A share is a fraction, so that a change
/// of the limit needs no transfer.
pub const TOTAL_CREDIT_SHARE: u128 = 1_000_000_000_000_000_000;

/// A credit limit in price units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CreditLimit(u128);

impl CreditLimit {
    /// The highest `max_traded_notional` that a command may set: programs for release 0.4.0 can read no more.
    pub const MAX_NEW_NOTIONAL: u64 = u64::MAX / Price::SCALE;
    /// A higher limit, in currency units, has the same effect. Its product with a share fits 128 bits.
    const MAX_NOTIONAL: u64 = 10_000_000_000_000_000;
    /// Undoes the rounding of the kept shares. Over all partitions it adds less than one price unit.
    const ROUNDING_TOLERANCE: u128 = TOTAL_CREDIT_SHARE / (2 * crate::MAX_PARTITION_COUNT as u128);

    /// The highest limit. In a comparison it stands for none.
    pub const MAX: Self = Self(Self::MAX_NOTIONAL as u128 * Price::SCALE as u128);

    /// Converts a `max_traded_notional`, unless that is 0.
    pub fn from_notional(notional: u64) -> Option<Self> {
        let value = u128::from(notional.min(Self::MAX_NOTIONAL)) * u128::from(Price::SCALE);
        (value > 0).then_some(Self(value))
    }

    /// Returns the whole limit.
    pub fn get_value(self) -> u128 {
        self.0
    }

    /// Returns the exposure that `share` allows.
    pub fn compute_grant(self, share: u128) -> u128 {
        (self.0 * share.min(TOTAL_CREDIT_SHARE) + Self::ROUNDING_TOLERANCE) / TOTAL_CREDIT_SHARE
    }

    /// Returns the exposure that `share` allows while the other partitions may have used their shares
    /// of a higher `previous_limit`.
    pub fn compute_interim_grant(self, share: u128, previous_limit: Self) -> u128 {
        match previous_limit {
            Self::MAX => 0,
            _ => self.0.saturating_sub(previous_limit.0 - previous_limit.compute_grant(share)),
        }
    }

    /// Returns the share that covers `exposure`, or all if none does.
    pub fn compute_share(self, exposure: u128) -> u128 {
        (exposure.min(self.0) * TOTAL_CREDIT_SHARE).div_ceil(self.0)
    }
}

/// The totals of the transfers of one scope's credit between two partitions, as the first has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditTransfers {
    /// The shares that it has ever given to the other.
    pub given_share: u128,
    /// The shares that it has ever received from the other.
    pub received_share: u128,
}

/// A kind of change of a credit limit that every other partition must confirm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LimitChange {
    /// A first or lower limit, whoever has set it. A peer may still use the previous one.
    Reduction,
    /// A firm's lower limit for itself. A peer may use the previous one once the operator's allows that.
    OwnReduction,
    /// A member's raise or removal of its own limit. The previous one still applies.
    OwnRaise,
}

/// A journaled change of a partition's credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CreditEvent {
    /// The share of every scope before its transfers.
    InitialShare(u64),
    /// The totals with one other partition changed.
    Transferred(RiskScope, PartitionId, CreditTransfers),
    /// Whether the totals include all transfers of earlier generations. Until then no credit is unused.
    Synchronized(bool),
    /// The limit before a change, for a scope or else for the firms with the default limits. It is
    /// `None` once all other partitions have confirmed the current one.
    PreviousLimit(LimitChange, Option<RiskScope>, Option<CreditLimit>),
    /// The value of the day's trades of a scope's own sessions before rules version 5.
    EarlierTrades(RiskScope, u128),
}

/// The switches, limits and exposure of a firm or a risk group, in one partition.
///
/// It is packed, because it would otherwise enlarge every report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(Rust, packed)]
pub struct RiskState {
    /// [`RiskGroupId::NONE`] for the whole firm.
    pub risk_group: RiskGroupId,
    /// Whether the operator's switch is engaged.
    pub is_engaged_by_operator: bool,
    /// Whether the firm has engaged its own switch, or that for the group.
    pub is_engaged_by_firm: bool,
    /// Whether the group has engaged its own switch.
    pub is_engaged_by_group: bool,
    /// The lowest of the operator's, the firm's and the group's limits.
    pub limits: RiskLimits,
    /// The value of today's trades in this partition. Before rules version 5, it is 0 until the firm has a credit limit.
    pub traded_value: Amount,
    /// The value of the live orders in this partition, with the same exception.
    pub open_value: Amount,
    /// This partition's part of the scope's own `max_traded_notional`, or 0 without one.
    pub granted_value: Amount<9>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_exactly_the_rest_of_the_limit_beside_rounded_shares() {
        for notional in [1, 7, 3_000_000, 999_999_937] {
            let limit = CreditLimit::from_notional(notional).unwrap();
            let exposures = [1, 17, limit.get_value() / 3, limit.get_value() / 7];
            let shares = exposures.map(|exposure| limit.compute_share(exposure));

            let rest = limit.compute_grant(TOTAL_CREDIT_SHARE - shares.iter().sum::<u128>());

            assert_eq!(shares.map(|share| limit.compute_grant(share)), exposures);
            assert_eq!(rest, limit.get_value() - exposures.iter().sum::<u128>());
        }
    }
}
