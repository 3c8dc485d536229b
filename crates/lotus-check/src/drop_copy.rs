//! Compares recorded drop copies with the reports in the journal.

use crate::violations::{Violations, add_violation};
use lotus_types::{DropCopy, FirmId, Report, RiskGroupId, RiskScope, SessionId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct DropCopies {
    /// What subscribers of each firm or risk group received under each number, until the journal shows it.
    received: BTreeMap<(RiskScope, u64), Vec<DropCopy>>,
    last_numbers: BTreeMap<RiskScope, u64>,
    /// Each firm's last number before rules version 5, up to which its groups have the same numbers.
    shared_numbers: BTreeMap<FirmId, u64>,
    pub(crate) generation: u64,
}

impl DropCopies {
    pub(crate) fn load_copy(&mut self, scope: RiskScope, copy: DropCopy) {
        self.received.entry((scope, copy.number)).or_default().push(copy);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.received.is_empty()
    }

    pub(crate) fn check_report(
        &mut self,
        scope: RiskScope,
        (session, report): (SessionId, Report),
        rules_version: u16,
        violations: &mut Violations,
    ) {
        let shared_number = self.shared_numbers.get(&scope.firm).copied().unwrap_or(0);
        let group = Some(scope).filter(|scope| scope.risk_group != RiskGroupId::NONE);
        for scope in group.into_iter().chain([RiskScope::from_firm(scope.firm)]) {
            let number = self.last_numbers.entry(scope).or_default();
            *number = self.generation.max(shared_number).max(*number) + 1;
            let expected = DropCopy { number: *number, session, report, names: None };
            if rules_version < 5 {
                self.shared_numbers.insert(scope.firm, *number);
            }
            for actual in self.received.remove(&(scope, *number)).unwrap_or_default() {
                // The journal's records have no FIX names.
                if (actual.session, actual.report) != (session, report) {
                    let firm = scope.firm;
                    add_violation!(
                        violations,
                        "firm {firm} received {actual:?}, but the journal has {expected:?}"
                    );
                }
            }
        }
    }

    pub(crate) fn check_end(&self, violations: &mut Violations) {
        for ((RiskScope { firm, .. }, _), copies) in &self.received {
            add_violation!(violations, "firm {firm}: not in the journal: {:?}", copies[0]);
        }
    }
}
