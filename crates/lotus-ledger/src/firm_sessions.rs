//! Which of a partition's sessions belong to each firm.

use lotus_types::{FirmId, SessionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Firm {
    pub(crate) sessions: Vec<SessionId>,
    /// Added, modulo 2^64, to the report numbers of `sessions` to count the firm's reports. It is
    /// nonzero only if the configuration has moved a session between firms.
    pub(crate) report_offset: u64,
    /// The firm's reports before the current trading day.
    pub(crate) earlier_report_count: u64,
}

impl Firm {
    fn count_reports(&self, get_last_number: impl Fn(SessionId) -> u64) -> u64 {
        let numbers = self.sessions.iter().copied().map(get_last_number);
        numbers.fold(self.report_offset, u64::wrapping_add)
    }
}

#[derive(Default, Serialize, Deserialize)]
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
}
