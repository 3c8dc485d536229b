//! Which of a partition's sessions belong to each firm.

use crate::Ledger;
use crate::group_counts::{GroupCounts, GroupNumbering};
use crate::versioned::AddedIn;
use lotus_types::{FirmId, RiskGroupId, SessionId, charge_reductions};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Firm {
    pub(crate) sessions: Vec<SessionId>,
    /// Added, modulo 2^64, to the report numbers of `sessions` to count the firm's reports. It is
    /// nonzero only if the configuration has moved a session between firms.
    pub(crate) report_offset: u64,
    /// The firm's reports before the current trading day.
    pub(crate) earlier_report_count: u64,
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(crate) groups: GroupNumbering,
}

impl Firm {
    fn count_reports(&self, get_last_number: impl Fn(SessionId) -> u64) -> u64 {
        let numbers = self.sessions.iter().copied().map(get_last_number);
        numbers.fold(self.report_offset, u64::wrapping_add)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FirmSessions(pub(crate) BTreeMap<FirmId, Firm>);

impl FirmSessions {
    pub fn get_sessions(&self, firm: FirmId) -> &[SessionId] {
        self.0.get(&firm).map_or(&[], |firm| &firm.sessions)
    }

    /// Adds a session whose first `report_count` reports are not the firm's. A new firm's count
    /// starts at `generation`.
    pub fn insert(&mut self, firm: FirmId, session: SessionId, report_count: u64, generation: u64) {
        let firm = self.0.entry(firm).or_insert_with(|| Firm {
            report_offset: generation,
            earlier_report_count: generation,
            ..Firm::default()
        });
        firm.sessions.push(session);
        firm.report_offset = firm.report_offset.wrapping_sub(report_count);
    }

    /// Removes a session that has had `report_count` reports.
    pub fn remove(&mut self, firm: FirmId, session: SessionId, report_count: u64) {
        let firm = self.0.entry(firm).or_default();
        firm.sessions.retain(|&other| other != session);
        firm.report_offset = firm.report_offset.wrapping_add(report_count);
    }

    /// Returns the number of the firm's last drop copy. It is derived from the sessions' report
    /// numbers, so that numbering a report touches nothing of the firm.
    pub(crate) fn count_reports(
        &self,
        firm: FirmId,
        get_last_number: impl Fn(SessionId) -> u64,
    ) -> u64 {
        self.0.get(&firm).map_or(0, |firm| firm.count_reports(get_last_number))
    }

    /// Returns the number of the firm's last drop copy before the current trading day.
    pub(crate) fn count_earlier_reports(&self, firm: FirmId) -> Option<u64> {
        self.0.get(&firm).map(|firm| firm.earlier_report_count)
    }

    /// Makes each firm's count `generation`, as the last number of every session now is. Returns the
    /// counts that `get_old_number` gives.
    pub(crate) fn start_generation(
        &mut self,
        generation: u64,
        get_old_number: impl Fn(SessionId) -> u64,
    ) -> BTreeMap<FirmId, u64> {
        let mut counts = BTreeMap::new();
        for (&id, firm) in &mut self.0 {
            counts.insert(id, firm.count_reports(&get_old_number));
            firm.report_offset =
                generation.wrapping_sub(generation.wrapping_mul(firm.sessions.len() as u64));
        }
        counts
    }
}

/// Computes `SessionTable::count_firm_reports` and the counts of the firm's risk groups in steps, between
/// which the firm gets more reports.
pub struct FirmReportCounter {
    firm: FirmId,
    /// The first sessions of the firm's list.
    counted_sessions: FxHashSet<SessionId>,
    /// The sum of their last report numbers, modulo 2^64.
    sum: u64,
    /// Their reports in the current generation.
    group_totals: GroupCounts,
}

impl FirmReportCounter {
    /// Creates a counter that has visited no session.
    pub fn new(firm: FirmId) -> Self {
        let (counted_sessions, sum, group_totals) = Default::default();
        Self { firm, counted_sessions, sum, group_totals }
    }

    /// Returns the firm whose reports are counted.
    pub fn get_firm(&self) -> FirmId {
        self.firm
    }

    /// Must be called for each report of the partition between two steps.
    pub fn handle_report(&mut self, session: SessionId, risk_group: RiskGroupId) {
        let count = self.counted_sessions.contains(&session).into();
        self.sum = self.sum.wrapping_add(count);
        self.group_totals.add_reports(risk_group, count);
    }

    /// Returns the number of the firm's last drop copy and its groups' counts, unless `should_yield` ends
    /// the step first.
    pub fn run_step(
        &mut self,
        ledger: &Ledger,
        should_yield: impl Fn() -> bool,
    ) -> Option<(u64, GroupCounts)> {
        let table = &ledger.sessions;
        let get_last_number = |session| table.get_last_report_number(session);
        let get_group_total = |session| {
            (ledger.get_permissions(session).risk_group, table.count_generation_reports(session))
        };
        let number =
            self.add_sessions(&table.firms, get_last_number, get_group_total, should_yield)?;
        let numbering = ledger.get_group_numbering(self.firm);
        Some((
            number.max(table.generation),
            numbering.remove_shared_reports(self.group_totals.clone()),
        ))
    }

    fn add_sessions(
        &mut self,
        firms: &FirmSessions,
        get_last_number: impl Fn(SessionId) -> u64,
        get_group_total: impl Fn(SessionId) -> (RiskGroupId, u64),
        should_yield: impl Fn() -> bool,
    ) -> Option<u64> {
        let Some(Firm { sessions, report_offset, .. }) = firms.0.get(&self.firm) else {
            return Some(0);
        };
        let is_counted =
            |index| sessions.get(index).is_some_and(|id| self.counted_sessions.contains(id));
        let has_lost_session = !self.counted_sessions.len().checked_sub(1).is_none_or(is_counted);
        // Growing the set would not yield.
        if has_lost_session || sessions.len() > self.counted_sessions.capacity() {
            *self = Self::new(self.firm);
            self.counted_sessions.reserve(sessions.len() + sessions.len() / 2);
        }
        for &session in &sessions[self.counted_sessions.len()..] {
            (!should_yield()).then_some(())?;
            charge_reductions(2);
            self.counted_sessions.insert(session);
            self.sum = self.sum.wrapping_add(get_last_number(session));
            let (risk_group, count) = get_group_total(session);
            self.group_totals.add_reports(risk_group, count);
        }
        Some(self.sum.wrapping_add(*report_offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_earlier_reports_with_the_firm_that_a_session_leaves() {
        let (mut firms, session) = (FirmSessions::default(), SessionId(7));
        firms.insert(FirmId(1), session, 0, 0);
        firms.remove(FirmId(1), session, 5);
        firms.insert(FirmId(2), session, 5, 0);

        assert_eq!([1, 2, 3].map(|firm| firms.count_reports(FirmId(firm), |_| 8)), [5, 3, 0]);
        assert_eq!(firms.get_sessions(FirmId(1)), []);
    }

    #[test]
    fn counts_in_steps_while_sessions_get_reports_join_and_leave() {
        let (mut firms, firm, mut numbers) = (FirmSessions::default(), FirmId(1), [0; 200]);
        (0..100).for_each(|id| firms.insert(firm, SessionId(id), 0, 0));
        let mut counter = FirmReportCounter::new(firm);

        let result = (0..100_u32).find_map(|step| {
            for id in (0..200).step_by(step as usize + 1) {
                numbers[id] += 1;
                counter.handle_report(SessionId(id as u32), RiskGroupId(1));
            }
            let get_last_number = |session: SessionId| numbers[session.0 as usize];
            let new_session = SessionId(100 + step);
            firms.insert(firm, new_session, get_last_number(new_session), 0);
            // The first has been counted, and the second has not.
            if let Some((_, id)) = [(3, 5), (6, 95)].into_iter().find(|removal| removal.0 == step) {
                firms.remove(firm, SessionId(id), get_last_number(SessionId(id)));
            }
            let slice_end = lotus_types::get_reduction_count() + 20;
            let should_yield = || lotus_types::get_reduction_count() >= slice_end;
            let get_group_total = |session| (RiskGroupId(1), get_last_number(session));
            let actual =
                counter.add_sessions(&firms, get_last_number, get_group_total, should_yield)?;
            let expected =
                firms.get_sessions(firm).iter().copied().map(get_last_number).sum::<u64>();
            assert_eq!(counter.group_totals.get_count(RiskGroupId(1)), expected);
            Some((step, actual, firms.count_reports(firm, get_last_number)))
        });

        let (step, actual, expected) = result.expect("the count ends");
        assert_eq!((step, actual), (14, expected));
    }
}
