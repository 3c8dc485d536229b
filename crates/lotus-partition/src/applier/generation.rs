//! Starts a generation after a restore or a forced recovery, before the leader serves anyone.

use super::Applier;
use lotus_journal::get_fork_count;
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{Command, EntryHeader, GenerationStart};

impl Applier {
    /// Returns whether the log has forked since the start of the state's generation.
    pub(super) fn is_generation_due(&self) -> bool {
        let fork_count = get_fork_count(self.partition.group.get_term());
        self.get_state().is_some_and(|state| state.ledger.generations.fork_count < fork_count)
    }

    /// Proposes the generation once in the serving `term`, in an entry of its own.
    #[cold]
    pub(super) fn propose_generation(&mut self, term: u64) {
        if self.generation_term == Some(term) {
            return;
        }
        let (timestamp, mut entry) = (self.partition.get_wall_time(), Vec::new());
        let start = GenerationStart {
            fork_count: get_fork_count(term),
            wall_time_us: timestamp.0 / 1000,
            first_index: self.partition.group.get_first_forced_commit(),
        };
        append_encoded(&mut entry, &EntryHeader::Commands { timestamp });
        Command::StartGeneration(start).append_to(&mut entry);
        self.generation_term = self.partition.group.propose(&entry).ok().map(|_| term);
    }
}
