//! The first entry of a term, and what its commit proves about the entries of other logs.

use lotus_journal::{Entry, LogPosition, get_fork_count};
use serde::{Deserialize, Serialize};

/// An entry whose predecessor has another term. It is ordered by term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermStart {
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
    /// The term at `index - 1`.
    pub previous_term: u64,
}

impl TermStart {
    /// Returns whether this is the first entry after a restore or an override.
    pub(crate) fn is_fork_start(self) -> bool {
        get_fork_count(self.previous_term) < get_fork_count(self.term)
    }

    /// Returns whether a log that has committed this start has another entry in place of `entry`,
    /// which may be the first at which two logs differ. That log has no earlier term at `index`, and
    /// no term between `previous_term` and `term` anywhere.
    pub fn has_replaced_entry(self, entry: &Entry) -> bool {
        // Each term starts with an entry without data.
        let starts_omitted_term =
            entry.data.is_empty() && entry.index < self.index && entry.term > self.previous_term;
        // Positions of different forks say nothing about each other.
        get_fork_count(entry.term) == get_fork_count(self.term)
            && entry.term < self.term
            && (entry.index == self.index || starts_omitted_term)
    }
}

/// Returns whether the ascending `starts` prove that the history of the fork of `term` lacks
/// `position`. Starts of forks that this history has discarded do not count.
pub(crate) fn is_position_discarded(
    position: LogPosition,
    mut term: u64,
    starts: &[TermStart],
) -> bool {
    for start in starts.iter().rev().filter(|start| start.is_fork_start()) {
        let fork_count = get_fork_count(start.term);
        if fork_count == get_fork_count(term) && fork_count > get_fork_count(position.term) {
            if start.index <= position.index || start.previous_term < position.term {
                return true;
            }
            term = start.previous_term;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_discarded_positions_only_along_the_forks_of_one_history() {
        let get_term = |fork_count: u64| (fork_count << 32) + 1;
        // Fork 2 continues an old disk of fork 0, and so discards fork 1.
        let starts =
            [(1, 100, 0), (2, 200, 0), (3, 300, 2)].map(|(fork_count, index, previous)| {
                TermStart { term: get_term(fork_count), index, previous_term: get_term(previous) }
            });
        for (fork_count, index, current_count, expected) in [
            (0, 199, 3, false),
            (0, 200, 3, true),
            (1, 150, 3, true),
            (2, 299, 3, false),
            (2, 300, 3, true),
            (3, 400, 3, false),
            (0, 400, 4, false),
        ] {
            let position = LogPosition { term: get_term(fork_count), index };

            let actual = is_position_discarded(position, get_term(current_count), &starts);

            assert_eq!(actual, expected, "fork {fork_count}, index {index}");
        }
    }
}
