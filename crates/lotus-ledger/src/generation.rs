//! The generations of a partition's history (`journal/history-generations.md`).
//!
//! A restore or a forced recovery continues from a prefix of a history whose end is lost. The new
//! generation numbers its output from the Unix time in microseconds, which is above every number of
//! the lost part, and records where each stream had arrived. So a position belongs to the surviving
//! history if and only if it is not between the two numbers of a [`Fork`]. If the clocks have gone
//! back, only the random [`GenerationId`] shows that.
//!
//! A forced recovery also commits the survivor's uncommitted entries, where the lost history may have
//! had others. The new numbers start before them, so a replay must know of a generation in advance.
//! The requests of those that provably never committed are discarded, because they may have been refused.

use super::{
    ApplyError, Books, CommandPosition, InstrumentIndex, Ledger, MarketCommand, OutputSink, Step,
};
use crate::encoding::append_encoded;
use crate::versioned::AddedIn;
use lotus_types::{
    BookControl, FirmId, Fork, GenerationId, GenerationList, SessionId, TradingPhase,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// More numbers than a lost history uses: 11 days at a million per second.
const CLOCK_STEP_US: u64 = 1_000_000_000_000;

/// Starts a generation, unless one has started since the fork.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GenerationStart {
    /// The part of the term that every restore and forced recovery raises.
    pub fork_count: u64,
    /// The leader's Unix time. The log time would not do: two restores of one backup can share it.
    pub wall_time_us: u64,
    /// The first entry with the generation's numbers, if that precedes this command's entry.
    pub first_index: Option<u64>,
    /// The encoding of this type predates it, so commands, snapshots and amendments store it beside that.
    #[serde(skip)]
    pub id: GenerationId,
}

/// The forced entries whose member requests have no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardedRequests {
    /// The [`GenerationStart::wall_time_us`] of their generation. A repeated start has another, and
    /// must discard nothing, because the first may have been published.
    pub start_time_us: u64,
    /// The entries, of which none precedes [`GenerationStart::first_index`].
    pub indexes: Range<u64>,
}

/// What later entries say about earlier ones. A replay needs it before it applies those.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Amendments {
    /// The commands that are skipped.
    pub skips: Vec<CommandPosition>,
    /// The generations, in log order.
    pub generation_starts: Vec<GenerationStart>,
    /// What those generations discard.
    pub discarded_requests: Vec<DiscardedRequests>,
}

impl Amendments {
    /// Returns the contents of an archived day's file. The ids follow only if there are any.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, self);
        if self.generation_starts.iter().any(|start| start.id != GenerationId::NONE) {
            self.generation_starts.iter().for_each(|start| append_encoded(&mut bytes, &start.id));
        }
        bytes
    }

    /// Decodes the result of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut amendments, mut ids) = postcard::take_from_bytes::<Self>(bytes)?;
        if !ids.is_empty() {
            for start in &mut amendments.generation_starts {
                (start.id, ids) = postcard::take_from_bytes(ids)?;
            }
        }
        Ok(amendments)
    }

    /// Returns the amendments that start at one of `indexes`, if there are any.
    pub fn select_indexes(&self, indexes: &RangeInclusive<u64>) -> Option<Self> {
        let Self { mut skips, mut generation_starts, mut discarded_requests } = self.clone();
        skips.retain(|skip| indexes.contains(&skip.index));
        generation_starts
            .retain(|start| start.first_index.is_some_and(|index| indexes.contains(&index)));
        discarded_requests.retain(|discarded| {
            generation_starts.iter().any(|start| start.wall_time_us == discarded.start_time_us)
        });
        (skips.len() + generation_starts.len() > 0).then_some(Self {
            skips,
            generation_starts,
            discarded_requests,
        })
    }

    /// Adds those of `other`. A duplicate has no effect on a replay.
    pub fn merge_with(&mut self, other: Self) {
        self.skips.extend(other.skips);
        self.discarded_requests.extend(other.discarded_requests);
        self.generation_starts.extend(other.generation_starts);
        self.generation_starts.sort_by_key(|start| start.fork_count);
    }
}

/// One of a partition's numbered streams.
#[derive(Clone, Copy, Debug)]
pub enum NumberedStream {
    /// The native feed.
    Feed,
    /// A session's reports.
    Reports(SessionId),
    /// A firm's drop copy.
    DropCopy(FirmId),
}

/// A generation's number, and the last number of each stream before it.
#[derive(Clone, Serialize, Deserialize)]
struct Generation {
    start: GenerationStart,
    number: u64,
    last_feed_number: u64,
    last_report_numbers: crate::Shared<BTreeMap<SessionId, u64>>,
    last_copy_numbers: BTreeMap<FirmId, u64>,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    id: GenerationId,
    /// The number of the partition's earlier reports, from rules version 5 on.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    report_count: Option<u64>,
}

/// Every generation after the first, which has the number 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generations {
    /// Oldest first.
    generations: Vec<Generation>,
    /// [`GenerationStart::fork_count`] of the current generation.
    pub fork_count: u64,
    /// Whether the market stays closed, because no operator has set a phase in this generation.
    pub(crate) is_market_held: bool,
    /// Generations whose first entry is not applied yet, found by looking ahead.
    #[serde(skip)]
    pending_starts: Vec<GenerationStart>,
    /// What `pending_starts` discard.
    #[serde(skip)]
    pending_discards: Vec<DiscardedRequests>,
}

impl Generations {
    /// Returns whether the output already has the numbers of `start`, or later ones.
    fn has_renumbered(&self, start: &GenerationStart) -> bool {
        self.generations.last().map_or(0, |last| last.start.fork_count) >= start.fork_count
    }

    /// Returns the number of the current generation.
    pub fn get_current_number(&self) -> u64 {
        self.generations.last().map_or(0, |generation| generation.number)
    }

    /// Returns the numbers and ids of the generations.
    pub fn create_list(&self) -> GenerationList {
        GenerationList(self.generations.iter().map(|it| (it.number, it.id)).collect())
    }

    /// From rules version 5 on, iterates over the generations: the number of each, and the count of the
    /// partition's reports before it.
    pub fn iterate_report_counts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.generations.iter().filter_map(|it| Some((it.number, it.report_count?)))
    }

    /// Returns the fork that ends the generation of `number`, unless that is the current one.
    #[inline]
    pub fn find_fork(&self, stream: NumberedStream, number: u64) -> Option<Fork> {
        let index = self.generations.partition_point(|generation| generation.number <= number);
        let next = self.generations.get(index)?;
        let last_number = match stream {
            NumberedStream::Feed => Some(next.last_feed_number),
            NumberedStream::Reports(session) => next.last_report_numbers.get(&session).copied(),
            NumberedStream::DropCopy(firm) => next.last_copy_numbers.get(&firm).copied(),
        };
        let initial_number = self.generations[..index].last().map_or(0, |previous| previous.number);
        Some(Fork {
            last_number: last_number.unwrap_or(initial_number),
            generation: next.number,
            generation_id: next.id,
        })
    }

    /// Returns `command`, unless it is the schedule's attempt to open a market that is held closed.
    pub(crate) fn restrict_command(&mut self, mut command: MarketCommand) -> MarketCommand {
        if let MarketCommand::SetPhase { phase, scheduled_time } = &mut command {
            self.is_market_held &= scheduled_time.is_some();
            if self.is_market_held {
                *phase = TradingPhase::Closed;
            }
        }
        command
    }
}

impl Ledger {
    /// Returns what a replay of the applied entries needs in advance.
    pub fn get_amendments(&self) -> Amendments {
        let starts = self
            .generations
            .generations
            .iter()
            .map(|generation| GenerationStart { id: generation.id, ..generation.start });
        Amendments {
            skips: self.get_skipped().to_vec(),
            generation_starts: starts.collect(),
            discarded_requests: self.discarded_requests.clone(),
        }
    }

    /// Must accompany the start of rules version 5. The trade cursors that an earlier generation has
    /// issued cannot be told from those of its lost history, so all of them become invalid.
    pub(crate) fn record_generation_report_counts(&mut self) {
        let mut numbers = Vec::new();
        if !self.generations.generations.is_empty() {
            self.sessions.scan_records(0, usize::MAX, |it| numbers.push(it.last_report_number));
        }
        let mut count = self.sessions.get_report_count();
        for generation in self.generations.generations.iter_mut().rev() {
            lotus_types::charge_reductions(numbers.len() / 8);
            let counts = numbers.iter().map(|number| number.saturating_sub(generation.number));
            count = count.saturating_sub(counts.sum());
            generation.report_count.get_or_insert(count);
            numbers = generation.last_report_numbers.values().copied().collect();
        }
    }

    /// Returns whether the member requests in the entry at `index` have no effect.
    #[inline]
    pub(crate) fn are_requests_discarded(&self, index: u64) -> bool {
        self.discarded_requests.iter().any(|discarded| discarded.indexes.contains(&index))
    }

    /// Counts the declared skips of the applied entry at `index` as applied, if it lies between a
    /// discard and its generation. They may stem from a replay that executed the discarded requests.
    #[cold]
    pub(crate) fn record_unreached_skips(&mut self, index: u64) {
        let Generations { generations, fork_count, .. } = &self.generations;
        let awaits_start = generations.last().is_some_and(|it| it.start.fork_count > *fork_count);
        if awaits_start && !self.discarded_requests.is_empty() {
            for &skip in self.pending_skips.iter().filter(|skip| skip.index == index) {
                if !self.skipped.contains(&skip) {
                    self.skipped.push(skip);
                }
            }
        }
    }

    /// Returns the [`GenerationStart::wall_time_us`] for a leader whose clock shows `wall_time_us`.
    /// A clock that is behind the log, its numbers or `min_time_us` gives no number above the lost
    /// ones, so whole steps are added. The remainder still distinguishes two restores of one backup.
    pub fn select_generation_time(&self, wall_time_us: u64, min_time_us: u64) -> u64 {
        let last_number = self.feed_number + self.sessions.get_report_count();
        let lower_bound = last_number.max(self.get_highest_log_time().0 / 1000).max(min_time_us);
        match wall_time_us > lower_bound {
            true => wall_time_us,
            false => {
                (lower_bound / CLOCK_STEP_US + 2) * CLOCK_STEP_US + wall_time_us % CLOCK_STEP_US
            }
        }
    }

    /// Declares `amendments`. Fails if an entry has already been applied without its amendment.
    pub fn set_amendments(&mut self, amendments: &Amendments) -> Result<(), ApplyError> {
        let mut starts = amendments.generation_starts.clone();
        starts
            .retain(|start| start.first_index.is_some() && !self.generations.has_renumbered(start));
        let first_index = starts.iter().filter_map(|start| start.first_index).min();
        if let Some(index) = first_index.filter(|&index| index <= self.applied_index) {
            return Err(ApplyError::SkipMissed(CommandPosition { index, offset: 0 }));
        }
        self.generations.pending_starts = starts;
        self.generations.pending_discards = amendments.discarded_requests.clone();
        self.set_skips(&amendments.skips)
    }

    /// Starts the numbers of a declared generation whose first entry is that of `step`.
    #[inline]
    pub(crate) fn renumber_if_declared(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let index = step.position.index;
        let is_due = |start: &GenerationStart| start.first_index == Some(index);
        while let Some(start_index) = self.generations.pending_starts.iter().position(is_due) {
            let start = self.generations.pending_starts.remove(start_index);
            self.preserve_breaks(step)?;
            self.renumber_streams(start, step)?;
        }
        Ok(())
    }

    /// Visits every session and resting order, so it needs a sink that may block.
    #[cold]
    pub(crate) fn start_generation(
        &mut self,
        start: GenerationStart,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if start.fork_count <= self.generations.fork_count {
            return Ok(());
        } else if !step.sink.may_block() {
            return Err(ApplyError::WouldBlock(step.position.index));
        } else if let Some(index) = start.first_index
            && !self.generations.has_renumbered(&start)
        {
            return Err(ApplyError::SkipMissed(CommandPosition { index, offset: 0 }));
        }
        self.renumber_streams(start, step)?;
        self.generations.fork_count = start.fork_count;
        self.hold_market(step)
    }

    /// Closes the market until an operator sets a phase.
    pub(crate) fn hold_market(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        self.abandon_breaks();
        self.suspend_credit(step);
        self.generations.is_market_held = true;
        self.close_market_without_uncross(step)
    }

    #[cold]
    fn renumber_streams(
        &mut self,
        start: GenerationStart,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        match self.generations.has_renumbered(&start) {
            true => Ok(()),
            false => self.start_numbers(start, step),
        }
    }

    pub(crate) fn start_numbers(
        &mut self,
        start: GenerationStart,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let mut discards = self.generations.pending_discards.iter();
        self.discarded_requests
            .extend(discards.find(|it| it.start_time_us == start.wall_time_us).cloned());
        // No stream has reached the second number, so numbers increase whatever the clock says.
        let number =
            start.wall_time_us.max(self.feed_number + self.sessions.get_report_count() + 1);
        self.record_fork_counts(number);
        let (last_report_numbers, last_copy_numbers) = self.sessions.start_generation(number);
        self.generations.generations.push(Generation {
            start,
            number,
            last_feed_number: std::mem::replace(&mut self.feed_number, number),
            last_report_numbers: last_report_numbers.into(),
            last_copy_numbers,
            id: start.id,
            report_count: (self.rules_version >= 5).then(|| self.sessions.get_report_count()),
        });
        step.sink.handle_generation(number);
        for instrument in 0..self.instruments.len() as InstrumentIndex {
            self.apply_control(instrument, BookControl::StartGeneration(number), step)?;
        }
        let timestamp = step.timestamp;
        let mut restatement = self.itch.start_generation(number, start.id, timestamp);
        while let Some(instrument) = restatement.find_instrument(self.instruments.len()) {
            let is_omitted = self.is_omitted_from_itch(instrument);
            step.read_book(instrument, |book| {
                restatement.apply_step(&mut self.itch, (book, is_omitted), timestamp)
            })?;
        }
        Ok(())
    }

    /// An uncross would trade orders that their owners have canceled in the lost history.
    fn close_market_without_uncross(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let previous_phase = self.trading_day.get_market_phase();
        self.trading_day.requested_phase = TradingPhase::Closed;
        self.finish_market_command(previous_phase, step);
        for instrument in 0..self.instruments.len() as InstrumentIndex {
            let state = self.trading_day.instruments[instrument as usize];
            if state.is_probe || matches!(state.phase, TradingPhase::Closed | TradingPhase::Halted)
            {
                continue;
            }
            if state.phase != TradingPhase::Continuous {
                self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
            }
            self.set_instrument_phase(instrument, TradingPhase::Closed, step)?;
        }
        Ok(())
    }
}
