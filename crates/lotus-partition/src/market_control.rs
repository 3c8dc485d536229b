//! An operator's view of the trading day, and requests to it.

use lotus_days::{Date, ScheduledTransition, WaitCause};
use lotus_types::{
    CommandIds, CommandSubject, PartitionId, Price, RestrictionChange, RestrictionScope, Symbol,
    TradingPhase,
};
use serde::{Deserialize, Serialize};

/// An operator's request, the JSON body of `POST /market`. With a command id,
/// its repetitions have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum MarketRequest {
    /// Sets the market phase, until the schedule's next transition. A close lasts for the day.
    SetPhase {
        /// A phase for which [`TradingPhase::is_market_phase`] holds.
        phase: TradingPhase,
    },
    /// Closes the market and ends the trading day.
    EndDay {
        /// A partition ends its current day if that has this number, or is an earlier one that
        /// another partition has ended.
        day_number: u32,
    },
    /// Makes an instrument accept only cancels.
    Halt {
        /// The instrument.
        #[serde(with = "symbol_text")]
        symbol: Symbol,
    },
    /// Ends a halt through an auction.
    Resume {
        /// The instrument.
        #[serde(with = "symbol_text")]
        symbol: Symbol,
        /// Overrides the length of the auction, or shortens one that the collar has not extended.
        auction_ms: Option<u32>,
    },
    /// Halts every instrument, including those that are listed later.
    HaltAll,
    /// Ends the halts of `HaltAll`. An instrument that was also halted by itself stays halted.
    ResumeAll {
        /// Overrides the length of the auctions.
        auction_ms: Option<u32>,
    },
    /// Lets retention archive and remove the journal so far, while the day continues.
    CutJournal {
        /// Only a partition that has had at most this many cuts makes another.
        cut_count: u32,
    },
}

/// The committed state of one partition's trading day, as one replica has applied it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketStatus {
    /// The partition.
    pub partition: PartitionId,
    /// Log index of this state. Of several answers, the one with the highest is the newest.
    pub applied_index: u64,
    /// The market phase. It is `Halted` while an open market takes no orders because of `wait_cause`.
    pub phase: TradingPhase,
    /// Number of the current trading day, starting at 1.
    pub day_number: u32,
    /// The business date of that day, if a schedule has given it one.
    pub business_date: Option<Date>,
    /// What the schedule does next.
    pub next_transition: Option<ScheduledTransition>,
    /// Why the partition does not follow the schedule, or cannot open its day.
    pub wait_cause: Option<WaitCause>,
    /// Number of the last day that has ended, or 0.
    #[serde(default)]
    pub ended_day_number: u32,
    /// Whether only the partition's own hours have ended that day, so that others may continue it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_end_scheduled: bool,
    /// Whether the partition has applied the request with the `command_id` that this answers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_applied_request: bool,
    /// Whether the log may have an operator's request that this state does not reflect yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_pending_request: bool,
    /// Whether the current day's orders are expiring.
    pub is_ending_day: bool,
    /// Whether the market has had a phase other than closed on that day.
    pub has_day_opened: bool,
    /// The instruments other than probes and delisted ones.
    pub listed_instrument_count: usize,
    /// The instruments that have yet to take a step that is due, such as their uncross.
    pub pending_instrument_count: usize,
    /// The instruments that are not halted.
    pub unhalted_instrument_count: usize,
    /// Whether a halt of all instruments is in force, which also applies to new listings.
    pub is_venue_halted: bool,
    /// Whether its instruments have yet to follow the end of such a halt.
    #[serde(default)]
    pub is_resuming_venue: bool,
    /// The cuts of the journal so far.
    pub cut_count: u32,
    /// The instruments that are halted, reopening or in an extended auction.
    pub interruptions: Vec<Interruption>,
}

/// An instrument that is halted, reopening or in an extended auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interruption {
    /// The instrument.
    #[serde(with = "symbol_text")]
    pub symbol: Symbol,
    /// Its phase.
    pub phase: TradingPhase,
    /// Whether only [`MarketRequest::HaltAll`] has halted it.
    pub is_halted_with_all: bool,
    /// Time until its uncross, unless it is halted.
    pub remaining_ms: Option<u64>,
    /// The price for which its auction was extended, unless it has a newer reference price.
    pub price_outside_collar: Option<Price>,
}

impl MarketStatus {
    /// Returns the number of instruments that only [`MarketRequest::HaltAll`] has halted.
    pub fn count_halted_with_all(&self) -> usize {
        self.interruptions.iter().filter(|found| found.is_halted_with_all).count()
    }
}

impl MarketRequest {
    /// Returns the instrument that the request names.
    pub fn get_symbol(&self) -> Option<Symbol> {
        match *self {
            Self::Halt { symbol } | Self::Resume { symbol, .. } => Some(symbol),
            _ => None,
        }
    }

    /// Returns the subject whose command ids the request must read at its start, if it has one.
    pub fn get_subject(&self) -> Option<CommandSubject> {
        match *self {
            Self::SetPhase { .. } => Some(CommandSubject::Phase),
            Self::Resume { symbol, .. } => Some(CommandSubject::Halt(symbol)),
            Self::ResumeAll { .. } => Some(CommandSubject::Restriction(RestrictionScope::Venue)),
            // A halt is always safe, and the others name their day or cut.
            Self::Halt { .. } | Self::HaltAll | Self::EndDay { .. } | Self::CutJournal { .. } => {
                None
            }
        }
    }

    /// Returns the request's changes, if it has `command_id` and read `observed_ids` at its start.
    pub fn list_restriction_changes(
        &self,
        command_id: u64,
        observed_ids: &CommandIds,
    ) -> Vec<RestrictionChange> {
        match *self {
            Self::HaltAll => vec![RestrictionScope::Venue.create_engagement(command_id)],
            Self::ResumeAll { auction_ms } => {
                RestrictionScope::Venue.create_releases(observed_ids, auction_ms)
            }
            _ => Vec::new(),
        }
    }

    /// Like [`is_complete`](Self::is_complete), for a request with a `command_id`. The state cannot
    /// tell, because other requests and members' orders change it too.
    pub fn is_confirmed(&self, status: &MarketStatus) -> bool {
        let is_settled = status.pending_instrument_count == 0 && !status.is_ending_day;
        match self {
            Self::EndDay { .. } | Self::CutJournal { .. } => self.is_complete(status),
            Self::SetPhase { .. } | Self::Resume { .. } => status.has_applied_request && is_settled,
            Self::Halt { .. } | Self::HaltAll | Self::ResumeAll { .. } => {
                status.has_applied_request
            }
        }
    }

    /// Returns whether a later request or transition has replaced this phase in a partition that
    /// has confirmed it.
    pub fn is_reversed(&self, status: &MarketStatus) -> bool {
        matches!(*self, Self::SetPhase { phase } if ![phase, TradingPhase::Halted].contains(&status.phase))
            && !status.is_ending_day
    }

    /// Returns whether a partition that the request applies to shows its complete effect.
    pub fn is_complete(&self, status: &MarketStatus) -> bool {
        let mut interruptions = status.interruptions.iter();
        let interruption = interruptions.find(|found| Some(found.symbol) == self.get_symbol());
        match *self {
            Self::SetPhase { phase } => {
                status.phase == phase
                    && status.pending_instrument_count == 0
                    && !status.is_ending_day
            }
            Self::EndDay { day_number } => status.day_number > day_number,
            Self::HaltAll => status.unhalted_instrument_count == 0,
            Self::ResumeAll { .. } => status.count_halted_with_all() == 0,
            Self::CutJournal { cut_count } => status.cut_count > cut_count,
            Self::Halt { .. } => interruption.is_some_and(|found| {
                found.phase == TradingPhase::Halted && !found.is_halted_with_all
            }),
            Self::Resume { auction_ms, .. } => interruption.is_none_or(|found| {
                let limit = auction_ms.map_or(u64::MAX, u64::from);
                found.price_outside_collar.is_some()
                    || found.remaining_ms.is_some_and(|remaining_ms| remaining_ms < limit)
            }),
        }
    }
}

/// A [`MarketRequest`] that cannot take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarketError {
    /// The leader of the symbol's partition does not list it.
    #[error("the symbol {0} is not listed")]
    UnknownSymbol(Symbol),
    /// The request's subject depends on a command that it did not read at its start.
    #[error(
        "another command, which this one did not see at its start, has changed the same state; \
         check that, and repeat this one if it still applies"
    )]
    Superseded,
    /// The phase is not a market phase.
    #[error("{0} is a phase of one instrument, not of the market")]
    InvalidPhase(TradingPhase),
    /// The day in which the request was made is over.
    #[error("trading day {0} has ended meanwhile; to open the next one, repeat the command")]
    DayHasEnded(u32),
    /// The request would consume a scheduled day. The node handles this by requesting an extra day.
    #[error("the hours of trading day {0} have not started")]
    NeedsExtraDay(u32, lotus_days::DayAction),
}

mod symbol_text {
    use lotus_types::Symbol;
    use serde::{Deserialize, Deserializer, Serializer, de::IntoDeserializer};

    pub fn serialize<S: Serializer>(symbol: &Symbol, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(symbol)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Symbol, D::Error> {
        Symbol::deserialize(String::deserialize(deserializer)?.into_deserializer())
    }
}
