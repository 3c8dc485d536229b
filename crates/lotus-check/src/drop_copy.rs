//! Compares recorded drop copies with the reports in the journal.

use crate::violations::{Violations, add_violation};
use lotus_types::{DropCopy, FirmId, Report, SessionId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct DropCopies {
    /// What subscribers of each firm received under each number, until the journal shows it.
    received: BTreeMap<(FirmId, u64), Vec<DropCopy>>,
    report_counts: BTreeMap<FirmId, u64>,
    pub(crate) generation: u64,
}

impl DropCopies {
    pub(crate) fn load_copy(&mut self, firm: FirmId, copy: DropCopy) {
        self.received.entry((firm, copy.number)).or_default().push(copy);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.received.is_empty()
    }

    pub(crate) fn check_report(
        &mut self,
        firm: FirmId,
        session: SessionId,
        report: Report,
        violations: &mut Violations,
    ) {
        let number = self.report_counts.entry(firm).or_default();
        *number = self.generation.max(*number) + 1;
        let expected = DropCopy { number: *number, session, report, names: None };
        for actual in self.received.remove(&(firm, *number)).unwrap_or_default() {
            // The journal's records have no FIX names.
            if (actual.session, actual.report) != (session, report) {
                add_violation!(
                    violations,
                    "firm {firm} received {actual:?}, but the journal has {expected:?}"
                );
            }
        }
    }

    pub(crate) fn check_end(&self, violations: &mut Violations) {
        for ((firm, _), copies) in &self.received {
            add_violation!(violations, "firm {firm}: not in the journal: {:?}", copies[0]);
        }
    }
}
