//! The gaps in a recorded stream. Only the start of a generation in the journal justifies one.

use crate::violations::{Violations, add_violation};
use lotus_types::Fork;

/// For each gap, the numbers before and after it, and its description.
#[derive(Default)]
pub(crate) struct Gaps(Vec<(u64, u64, String)>);

impl Gaps {
    pub(crate) fn add_gap(&mut self, last_number: u64, next_number: u64, description: String) {
        self.0.push((last_number, next_number, description));
    }

    /// Accounts for the numbers that the journal skips at `fork`.
    pub(crate) fn apply_fork(&mut self, fork: Fork) {
        self.0.retain_mut(|(last_number, next_number, _)| {
            if *last_number == fork.last_number {
                *last_number = fork.generation;
            }
            *last_number + 1 != *next_number
        });
    }

    pub(crate) fn check_end(&self, violations: &mut Violations) {
        self.0.iter().for_each(|(.., description)| add_violation!(violations, "{description}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_gap_that_omits_a_message_on_either_side_of_a_fork() {
        let mut gaps = Gaps::default();
        for (last_number, next_number) in [(5, 101), (4, 101), (5, 102)] {
            gaps.add_gap(last_number, next_number, format!("{last_number}-{next_number}"));
        }

        gaps.apply_fork(Fork {
            last_number: 5,
            generation: 100,
            generation_id: Default::default(),
        });

        assert_eq!(Vec::from_iter(gaps.0.iter().map(|gap| &gap.2)), ["4-101", "5-102"]);
    }
}
