//! The first entry of a term, and what its commit proves about the entries of other logs.

use lotus_journal::{Entry, get_fork_count};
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
