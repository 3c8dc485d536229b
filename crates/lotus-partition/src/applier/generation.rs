//! Starts a generation after a restore or a forced recovery, before the leader serves anyone.

use super::Applier;
use crate::history::{HistoryError, LogView, RETRY_DELAY};
use lotus_journal::{ForcedRange, get_fork_count, get_min_fork_time_us};
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{Command, EntryHeader, GenerationStart, Ledger};
use lotus_runtime::{Context, Job, JobQueue, Outcome, Time};
use std::ops::Range;

/// The entries that an override has committed.
#[derive(Default)]
pub(super) struct ForcedEntries {
    /// The first one that gets the generation's numbers.
    first_index: Option<u64>,
    /// Those whose requests are discarded.
    uncommitted_indexes: Option<Range<u64>>,
}

/// How far the leader of one term is with logging a generation.
pub(super) enum Proposal {
    /// The search starts at this time.
    Due(Time),
    /// The log is being captured up to this index.
    Capturing(LogView, u64),
    /// The job reads the end of the log.
    Searching(Job<Result<ForcedEntries, HistoryError>>),
    Proposed,
}

impl crate::Partition {
    /// Returns whether the log has forked since the start of the generation of `ledger`. The next
    /// generation may then renumber entries that `ledger` has applied.
    pub(crate) fn is_generation_due(&self, ledger: &Ledger) -> bool {
        ledger.generations.fork_count < get_fork_count(self.group.get_term())
    }
}

impl Applier {
    pub(super) fn is_generation_due(&self) -> bool {
        self.get_ledger().is_some_and(|ledger| self.partition.is_generation_due(ledger))
    }

    /// Proposes the generation once in the serving `term`, in an entry of its own.
    #[cold]
    pub(super) fn propose_generation(&mut self, term: u64, context: &mut Context<Self>) -> Outcome {
        // A leader can serve before its first entry commits. That commit wakes this process.
        let Some(range) = self.partition.group.get_forced_range() else { return Ok(()) };
        let now = context.get_time();
        let proposal = self.generation_proposal.take().filter(|&(own_term, _)| own_term == term);
        let proposal = match proposal.map_or(Proposal::Due(now), |(_, proposal)| proposal) {
            Proposal::Due(time) if time <= now => {
                let (group, last_index) =
                    (&self.partition.group, self.partition.group.get_commit_index());
                self.start_search(LogView::start_capture(group, last_index), last_index, range)
            }
            Proposal::Capturing(log, last_index) => self.start_search(log, last_index, range),
            Proposal::Searching(job) => match job.try_take() {
                None => Proposal::Searching(job),
                Some(result) => (self.partition.unwrap_history_result(result)?)
                    .and_then(|entries| self.append_generation(term, entries))
                    .unwrap_or(Proposal::Due(now + RETRY_DELAY)),
            },
            proposal => proposal,
        };
        if let Proposal::Due(time) = proposal {
            context.set_timer(time);
        }
        self.generation_proposal = Some((term, proposal));
        Ok(())
    }

    fn start_search(&self, mut log: LogView, last_index: u64, range: ForcedRange) -> Proposal {
        if !self.partition.continue_capture(&mut log, last_index) {
            return Proposal::Capturing(log, last_index);
        }
        let crate::Partition { id, system, applier, .. } = &*self.partition;
        let fork_count = self.get_ledger().map_or(0, |ledger| ledger.generations.fork_count);
        let mut term_starts = self.partition.group.list_term_starts();
        // A snapshot of an earlier format could not record the discarded requests.
        term_starts
            .retain(|_| self.get_ledger().is_some_and(|ledger| ledger.get_rules_version() >= 3));
        let search = move || {
            let Some(index) = log.find_first_forced_index(range, fork_count)? else {
                return Ok(ForcedEntries::default());
            };
            let uncommitted_indexes =
                log.find_uncommitted_entries(index, &term_starts, fork_count)?;
            Ok(ForcedEntries { first_index: Some(index), uncommitted_indexes })
        };
        Proposal::Searching(system.spawn_job(JobQueue::Rebuild(id.0), applier.get_waker(), search))
    }

    fn append_generation(&self, term: u64, entries: ForcedEntries) -> Option<Proposal> {
        let ForcedEntries { first_index, uncommitted_indexes } = entries;
        let (timestamp, mut entry) = (self.partition.get_wall_time(), Vec::new());
        let fork_count = get_fork_count(term);
        // The term exceeds that of every lost override that a reachable node knows of.
        let min_time_us = get_min_fork_time_us(term);
        let wall_time_us =
            self.get_ledger()?.select_generation_time(timestamp.0 / 1000, min_time_us);
        append_encoded(&mut entry, &EntryHeader::Commands { timestamp });
        Command::StartGeneration(GenerationStart { fork_count, wall_time_us, first_index })
            .append_to(&mut entry);
        if let Some(indexes) = uncommitted_indexes {
            tracing::warn!(
                ?indexes,
                "discarding the requests that a deposed leader never committed"
            );
            Command::DiscardRequests(indexes).append_to(&mut entry);
        }
        self.partition.group.propose(&entry).ok().map(|_| Proposal::Proposed)
    }
}
