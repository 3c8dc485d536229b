//! The generations of a partition's history (`journal/history-generations.md`).
//!
//! A restore or a forced recovery continues from a prefix of a history whose end is lost. The new
//! generation numbers its output from the Unix time in microseconds, which is above every number of
//! the lost part, and records where each stream had arrived. So a position belongs to the surviving
//! history if and only if it is not between the two numbers of a [`Fork`].

use super::{ApplyError, Books, InstrumentIndex, Ledger, MarketCommand, OutputSink, Step};
use lotus_types::{BookControl, FirmId, Fork, SessionId, TradingPhase};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Starts a generation, unless one has started since the fork.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GenerationStart {
    /// The part of the term that every restore and forced recovery raises.
    pub fork_count: u64,
    /// The leader's Unix time. The log time would not do: two restores of one backup can share it.
    pub wall_time_us: u64,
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
#[derive(Serialize, Deserialize)]
struct Generation {
    number: u64,
    last_feed_number: u64,
    last_report_numbers: BTreeMap<SessionId, u64>,
    last_copy_numbers: BTreeMap<FirmId, u64>,
}

/// Every generation after the first, which has the number 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Generations {
    /// Oldest first.
    generations: Vec<Generation>,
    /// [`GenerationStart::fork_count`] of the current generation.
    pub fork_count: u64,
    /// Whether the market stays closed, because no operator has set a phase in this generation.
    is_market_held: bool,
}

impl Generations {
    /// Returns the number of the current generation.
    pub fn get_current_number(&self) -> u64 {
        self.generations.last().map_or(0, |generation| generation.number)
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
        Some(Fork { last_number: last_number.unwrap_or(initial_number), generation: next.number })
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
    /// Visits every session and resting order, so it needs a sink that may block.
    #[cold]
    pub(crate) fn start_generation(
        &mut self,
        GenerationStart { fork_count, wall_time_us }: GenerationStart,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if fork_count <= self.generations.fork_count {
            return Ok(());
        } else if !step.sink.may_block() {
            return Err(ApplyError::WouldBlock(step.position.index));
        }
        // No stream has reached the second number, so numbers increase whatever the clock says.
        let number = wall_time_us.max(self.feed_number + self.sessions.get_report_count() + 1);
        let (last_report_numbers, last_copy_numbers) = self.sessions.start_generation(number);
        self.generations.generations.push(Generation {
            number,
            last_feed_number: std::mem::replace(&mut self.feed_number, number),
            last_report_numbers,
            last_copy_numbers,
        });
        step.sink.handle_generation(number);
        for instrument in 0..self.instruments.len() as InstrumentIndex {
            self.apply_control(instrument, BookControl::StartGeneration(number), step)?;
        }
        let timestamp = step.timestamp;
        let mut restatement = self.itch.start_generation(number, timestamp);
        while let Some(instrument) = restatement.find_instrument(self.instruments.len()) {
            step.read_book(instrument, |book| {
                restatement.apply_step(&mut self.itch, book, timestamp)
            })?;
        }
        (self.generations.fork_count, self.generations.is_market_held) = (fork_count, true);
        self.close_market_without_uncross(step)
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
