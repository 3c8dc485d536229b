//! Finds a firm's reports from before its publication started, in the replica's ring. A subscriber
//! that moves to this node then continues without a replay of the log.

use crate::Partition;
use crate::state::PartitionState;
use lotus_types::{DropCopy, FirmId, charge_reductions};

/// The reports that one step examines.
const STEP_LENGTH: usize = 512;

/// A search from the newest report backwards.
pub struct CopySearch {
    firm: FirmId,
    first_number: u64,
    /// The ring position to examine next, and the number of the next copy to be found.
    cursor: Option<(u64, u64)>,
    copies: Vec<DropCopy>,
}

/// The outcome of one step of a [`CopySearch`].
pub enum SearchResult {
    /// Another step must follow.
    Incomplete,
    /// The copies, newest first.
    Found(Vec<DropCopy>),
    /// Memory lacks the first copy.
    Evicted,
}

impl CopySearch {
    /// Searches for the copies of `firm` from `first_number` on.
    pub fn new(firm: FirmId, first_number: u64, expected_count: usize) -> Self {
        Self { firm, first_number, cursor: None, copies: Vec::with_capacity(expected_count) }
    }

    /// Examines a bounded number of reports.
    pub fn run_step(&mut self, partition: &Partition) -> SearchResult {
        let result = partition.applier.call(|applier, _| self.scan_ring(applier.get_state_mut()?));
        result.ok().flatten().unwrap_or(SearchResult::Evicted)
    }

    fn scan_ring(&mut self, state: &PartitionState) -> Option<SearchResult> {
        let PartitionState { ledger, reports, publisher, .. } = state;
        let last_number = publisher.find_copy_number(self.firm)?;
        let (position, number) =
            self.cursor.get_or_insert((reports.get_next_number() - 1, last_number));
        // Counting backwards does not work across a fork.
        let first_number = ledger.generations.get_current_number() + 1;
        (first_number..=*number).contains(&self.first_number).then_some(())?;
        charge_reductions(STEP_LENGTH);
        for _ in 0..STEP_LENGTH {
            let routed = reports.get(*position)?;
            *position -= 1;
            if ledger.sessions.get_firm(routed.session) != self.firm {
                continue;
            }
            // The reader has the later ones, and the vector must not grow on this thread.
            if *number - self.first_number < self.copies.capacity() as u64 {
                self.copies.push(routed.to_drop_copy(*number));
            }
            if *number == self.first_number {
                return Some(SearchResult::Found(std::mem::take(&mut self.copies)));
            }
            *number -= 1;
        }
        Some(SearchResult::Incomplete)
    }
}
