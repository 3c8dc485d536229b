//! Starts a generation after a restore or a forced recovery, before the leader serves anyone.

use super::Applier;
use super::unconfirmed::{
    UnconfirmedChoice, UnconfirmedRequest, UnconfirmedRequests, list_requests,
};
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
    /// The other requests, until the operator has chosen their outcome.
    unconfirmed_requests: Vec<UnconfirmedRequest>,
}

impl ForcedEntries {
    fn apply_choice(&mut self, choice: UnconfirmedChoice) {
        let requests = std::mem::take(&mut self.unconfirmed_requests);
        for UnconfirmedRequest { index, .. } in requests {
            if choice == UnconfirmedChoice::Discard {
                let indexes = self.uncommitted_indexes.get_or_insert(index..index + 1);
                *indexes = indexes.start.min(index)..indexes.end.max(index + 1);
            }
        }
    }
}

/// How far the leader of one term is with logging a generation.
pub(super) enum Proposal {
    /// The search starts at this time.
    Due(Time),
    /// The log is being captured up to this index.
    Capturing(LogView, u64),
    /// The job reads the end of the log.
    Searching(Job<Result<ForcedEntries, HistoryError>>),
    /// The generation is proposed once these have no unconfirmed requests.
    Found(ForcedEntries),
    Proposed,
}

impl crate::Partition {
    /// Returns whether the log has forked since the start of the generation of `ledger`. The next
    /// generation may then renumber entries that `ledger` has applied.
    pub(crate) fn is_generation_due(&self, ledger: &Ledger) -> bool {
        ledger.generations.fork_count < get_fork_count(self.group.get_term())
    }

    pub(crate) fn is_generation_current(&self) -> bool {
        self.applier
            .call(|applier, _| applier.get_ledger().is_some() && !applier.is_generation_due())
            == Ok(true)
    }

    /// Returns the requests for which this replica, as the leader, awaits the operator's choice.
    pub fn list_unconfirmed_requests(&self) -> Option<UnconfirmedRequests> {
        let list = |applier: &mut Applier, _: &mut Context<Applier>| {
            let (term, requests) = applier.get_unconfirmed_requests()?;
            Some(UnconfirmedRequests { term, requests: requests.to_vec() })
        };
        self.applier.call(list).ok()?
    }

    /// Applies `choice` to the requests that were listed in `term`, if they still await one. The
    /// next leader asks again unless the generation commits.
    pub fn resolve_unconfirmed_requests(&self, term: u64, choice: UnconfirmedChoice) {
        let _ = self.applier.call(|applier, _| {
            if let Some((own_term, Proposal::Found(entries))) = &mut applier.generation_proposal
                && *own_term == term
            {
                tracing::warn!(partition = %self.id, ?choice, "resolving the unconfirmed requests");
                entries.apply_choice(choice);
            }
        });
        self.applier.wake();
    }
}

impl Applier {
    pub(super) fn is_generation_due(&self) -> bool {
        self.get_ledger().is_some_and(|ledger| self.partition.is_generation_due(ledger))
    }

    /// Returns the serving term and the requests that await the operator's choice, if any do.
    pub(super) fn get_unconfirmed_requests(&self) -> Option<(u64, &[UnconfirmedRequest])> {
        let Some((term, Proposal::Found(entries))) = &self.generation_proposal else { return None };
        let requests = &entries.unconfirmed_requests[..];
        (self.partition.group.get_serving_term() == Some(*term) && !requests.is_empty())
            .then_some((*term, requests))
    }

    /// Proposes the generation once in the serving `term`, in an entry of its own.
    #[cold]
    pub(super) fn propose_generation(&mut self, term: u64, context: &mut Context<Self>) -> Outcome {
        // A leader can serve before its first entry commits. That commit wakes this process.
        let Some(range) = self.partition.group.get_forced_range() else { return Ok(()) };
        let now = context.get_time();
        let proposal = self.generation_proposal.take().filter(|&(own_term, _)| own_term == term);
        let mut proposal = match proposal.map_or(Proposal::Due(now), |(_, proposal)| proposal) {
            Proposal::Due(time) if time <= now => {
                let (group, last_index) =
                    (&self.partition.group, self.partition.group.get_commit_index());
                self.start_search(LogView::start_capture(group, last_index), last_index, range)
            }
            Proposal::Capturing(log, last_index) => self.start_search(log, last_index, range),
            Proposal::Searching(job) => match job.try_take() {
                None => Proposal::Searching(job),
                Some(result) => (self.partition.unwrap_history_result(result)?)
                    .map_or(Proposal::Due(now + RETRY_DELAY), Proposal::Found),
            },
            proposal => proposal,
        };
        match &proposal {
            Proposal::Due(time) => context.set_timer(*time),
            Proposal::Found(entries) if entries.unconfirmed_requests.is_empty() => {
                match self.append_generation(term, entries) {
                    Some(()) => proposal = Proposal::Proposed,
                    None => context.set_timer(now + RETRY_DELAY),
                }
            }
            _ => {}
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
        let term_starts = self.partition.group.list_term_starts();
        let instruments = self.get_ledger().map_or(&[][..], Ledger::get_instruments).to_vec();
        let search = move || {
            let Some(index) = log.find_first_forced_index(range, fork_count)? else {
                return Ok(ForcedEntries::default());
            };
            let uncommitted_indexes =
                log.find_uncommitted_entries(index, &term_starts, fork_count)?;
            let mut unconfirmed_requests = list_requests(&log, index, fork_count, &instruments)?;
            if let Some(indexes) = &uncommitted_indexes {
                unconfirmed_requests.retain(|request| !indexes.contains(&request.index));
            }
            Ok(ForcedEntries {
                first_index: Some(index),
                uncommitted_indexes,
                unconfirmed_requests,
            })
        };
        Proposal::Searching(system.spawn_job(JobQueue::Rebuild(id.0), applier.get_waker(), search))
    }

    fn append_generation(&self, term: u64, entries: &ForcedEntries) -> Option<()> {
        let first_index = entries.first_index;
        let (timestamp, mut entry) = (self.partition.get_wall_time(), Vec::new());
        let fork_count = get_fork_count(term);
        // The term exceeds that of every lost override that a reachable node knows of.
        let min_time_us = get_min_fork_time_us(term);
        let wall_time_us =
            self.get_ledger()?.select_generation_time(timestamp.0 / 1000, min_time_us);
        append_encoded(&mut entry, &EntryHeader::Commands { timestamp });
        // The leader draws it, because one restored directory can be started more than once.
        let id = lotus_types::GenerationId(self.partition.system.generate_random().max(1));
        let start = GenerationStart { fork_count, wall_time_us, first_index, id };
        Command::StartGenerationWithId(start, id).append_to(&mut entry);
        if let Some(indexes) = entries.uncommitted_indexes.clone() {
            tracing::warn!(?indexes, "discarding the requests in these entries");
            Command::DiscardRequests(indexes).append_to(&mut entry);
        }
        self.partition.group.propose(&entry).ok().map(drop)
    }
}
