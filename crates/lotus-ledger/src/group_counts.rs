//! The counts from which a risk group's drop copy gets numbers of its own.
//!
//! A group's numbers equal its firm's up to the start of rules version 5, so a saved position stays
//! valid. From there, and from the start of each later generation, they count only the group's reports.
//! Like the firm's, such a count is a sum of the sessions' report numbers, so numbering a report touches
//! nothing of the group.

use crate::Ledger;
use crate::firm_sessions::Firm;
use lotus_types::{FirmId, RiskGroupId, charge_reductions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The first rules version under which a group has its own numbers.
pub(crate) const GROUP_NUMBERS_VERSION: u16 = 5;

/// A number of reports for each risk group of one firm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounts(BTreeMap<RiskGroupId, u64>);

impl GroupCounts {
    /// Returns 0 for a group without reports.
    pub fn get_count(&self, risk_group: RiskGroupId) -> u64 {
        self.0.get(&risk_group).copied().unwrap_or(0)
    }

    /// Ignores the reports of a session without a group.
    #[inline]
    pub fn add_reports(&mut self, risk_group: RiskGroupId, count: u64) {
        if risk_group != RiskGroupId::NONE && count > 0 {
            *self.0.entry(risk_group).or_default() += count;
        }
    }
}

/// The counts of a firm's groups at the points of its drop copy from which a subscriber can start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupNumbering {
    /// The firm's last number that its groups share. A count at or before it has no meaning.
    pub last_shared_number: u64,
    /// The reports of the current generation up to that number.
    shared_counts: GroupCounts,
    /// At the start of the trading day.
    pub day_start_counts: GroupCounts,
    /// At the end of each generation, by the number of the next.
    pub fork_counts: BTreeMap<u64, GroupCounts>,
}

impl GroupNumbering {
    /// Converts the groups' `totals` in the current generation into counts.
    pub(crate) fn remove_shared_reports(&self, mut totals: GroupCounts) -> GroupCounts {
        for (&risk_group, count) in &mut totals.0 {
            *count = count.saturating_sub(self.shared_counts.get_count(risk_group));
        }
        totals
    }
}

impl Ledger {
    /// Returns the numbering of the groups of `firm`. Before rules version 5 they share every number.
    pub fn get_group_numbering(&self, firm: FirmId) -> GroupNumbering {
        match self.sessions.firms.0.get(&firm) {
            _ if !self.has_group_numbers() => {
                GroupNumbering { last_shared_number: u64::MAX, ..GroupNumbering::default() }
            }
            firm => firm.map(|firm| firm.groups.clone()).unwrap_or_default(),
        }
    }

    /// Returns whether the groups' later reports have numbers of their own.
    #[inline]
    pub fn has_group_numbers(&self) -> bool {
        self.rules_version >= GROUP_NUMBERS_VERSION
    }

    /// Returns each firm's last number, and the reports of its groups in the current generation.
    fn list_group_totals(&self) -> Vec<(u64, GroupCounts)> {
        let count_reports = |(&id, firm): (&FirmId, &Firm)| {
            let mut totals = GroupCounts::default();
            charge_reductions(firm.sessions.len());
            for &session in &firm.sessions {
                let count = self.sessions.count_generation_reports(session);
                totals.add_reports(self.get_permissions(session).risk_group, count);
            }
            (self.sessions.count_firm_reports(id), totals)
        };
        self.sessions.firms.0.iter().map(count_reports).collect()
    }

    /// Ends the shared numbers.
    pub(crate) fn start_group_numbers(&mut self) {
        let totals = self.list_group_totals();
        for (Firm { groups, .. }, totals) in self.sessions.firms.0.values_mut().zip(totals) {
            (groups.last_shared_number, groups.shared_counts) = totals;
        }
    }

    /// Must precede the start of `generation` in the sessions.
    pub(crate) fn record_fork_counts(&mut self, generation: u64) {
        let totals = if self.has_group_numbers() { self.list_group_totals() } else { Vec::new() };
        for (Firm { groups, .. }, (_, totals)) in self.sessions.firms.0.values_mut().zip(totals) {
            if totals != GroupCounts::default() {
                groups.fork_counts.insert(generation, groups.remove_shared_reports(totals));
            }
            groups.shared_counts = GroupCounts::default();
        }
    }
}
