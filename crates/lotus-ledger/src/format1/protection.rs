//! Risk limits, kill switches and operator results in format 1.

use super::convert_values;
use crate::protection::{self, limits};
use lotus_types::{FirmId, RiskLimits, Symbol};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Deserialize)]
pub(super) struct ProtectionState {
    risk: RiskTable,
    reference_version: ([u8; 16], u64),
    _overridden_symbols: BTreeSet<Symbol>,
    operator_results: VecDeque<(u64, u64)>,
}

impl From<ProtectionState> for protection::ProtectionState {
    fn from(old: ProtectionState) -> Self {
        Self {
            risk: old.risk.into(),
            reference_version: old.reference_version,
            operator_results: old.operator_results,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct RiskTable {
    default_limits: RiskLimits,
    firms: BTreeMap<FirmId, FirmRisk>,
}

impl From<RiskTable> for limits::RiskTable {
    fn from(old: RiskTable) -> Self {
        Self { default_limits: old.default_limits, firms: convert_values(old.firms) }
    }
}

#[derive(Deserialize)]
struct FirmRisk {
    is_killed_by_firm: bool,
    is_killed_by_operator: bool,
    limits: Option<RiskLimits>,
    traded_notional: u128,
}

impl From<FirmRisk> for limits::FirmRisk {
    fn from(old: FirmRisk) -> Self {
        Self {
            is_killed_by_firm: old.is_killed_by_firm,
            is_killed_by_operator: old.is_killed_by_operator,
            limits: old.limits,
            traded_notional: old.traded_notional,
        }
    }
}
