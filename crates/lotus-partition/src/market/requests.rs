//! Converts an operator's requests to commands.

use super::day_requests::ScheduleStatus;
use crate::{MarketError, MarketRequest, Partition};
use lotus_ledger::{Command, InstrumentIndex, Ledger, MarketCommand, ProtectionCommand};
use lotus_types::{Symbol, TradingPhase, charge_reductions};
use std::collections::BTreeSet;

/// One repetition of a request for all instruments covers this many.
const MAX_INSTRUMENTS_PER_REQUEST: usize = 2048;

/// Upper bounds on the log indexes of a leader's last proposals for an operator.
#[derive(Clone, Copy, Default)]
pub(super) struct RequestIndexes {
    /// For any request.
    pub request_index: u64,
    /// For a request that can end a halt.
    pub resume_index: u64,
}

impl Partition {
    /// Does nothing unless this replica serves. A request with a `command_id` takes effect once,
    /// however often it is submitted. Returns whether that has happened. A halt of all instruments
    /// omits `resumed_symbols`.
    pub fn submit_market_request(
        &self,
        request: MarketRequest,
        command_id: Option<u64>,
        venue_day_number: Option<u32>,
        resumed_symbols: &BTreeSet<Symbol>,
    ) -> Result<bool, MarketError> {
        let (indexes, readiness) = (self.applier.borrow_state())
            .map(|applier| (applier.market.requests, applier.market.get_readiness()))
            .unwrap_or_default();
        let is_resume =
            matches!(request, MarketRequest::Resume { .. } | MarketRequest::ResumeAll { .. });
        let can_wait = is_resume
            || matches!(request, MarketRequest::SetPhase { .. } | MarketRequest::EndDay { .. });
        let (mut result, mut has_commands) = (Ok(false), false);
        self.propose_commands(|_, ledger| {
            let status = self.get_schedule_status(readiness, ledger);
            // A transition that was due before the request must not follow it in the log, and the
            // state from which its commands derive must reflect the earlier requests.
            let must_wait = can_wait
                && (status == ScheduleStatus::Pending
                    || ledger.applied_index < indexes.request_index);
            if command_id.is_some_and(|id| ledger.protection.find_operator_result(id).is_some()) {
                result = Ok(true);
                return Vec::new();
            } else if must_wait {
                return Vec::new();
            }
            let has_pending_resume = ledger.applied_index < indexes.resume_index;
            let convert_day =
                || self.convert_day_request(request, ledger, (status, venue_day_number));
            let conversion =
                convert_request(request, ledger, convert_day, has_pending_resume, resumed_symbols);
            let (commands, is_final) =
                conversion.map_err(|error| result = Err(error)).unwrap_or_default();
            charge_reductions(commands.len() / 2);
            has_commands = !commands.is_empty();
            let Some(command_id) = command_id else {
                return commands.into_iter().map(Command::Market).collect();
            };
            let count = commands.len().max(is_final.into());
            let create_command = |index| {
                let (command, is_last) =
                    (commands.get(index).copied(), is_final && index + 1 == count);
                Command::Protection(ProtectionCommand::OperatorMarket {
                    command_id,
                    command,
                    is_last,
                })
            };
            (0..count).map(create_command).collect()
        });
        if has_commands {
            let _ = self.sequencer.call(|sequencer, _| sequencer.flush_batch());
            let request_index = self.group.get_last_index();
            let resume_index = if is_resume { request_index } else { indexes.resume_index };
            let _ = self.applier.call(|applier, _| {
                applier.market.requests = RequestIndexes { request_index, resume_index };
            });
        }
        result
    }
}

/// Returns the next commands for `request`, and whether a repetition must have no effect after them.
/// An end of day and a cut need no such record, because their numbers identify them.
fn convert_request(
    request: MarketRequest,
    ledger: &Ledger,
    convert_day: impl FnOnce() -> Result<(Vec<MarketCommand>, bool), MarketError>,
    has_pending_resume: bool,
    resumed_symbols: &BTreeSet<Symbol>,
) -> Result<(Vec<MarketCommand>, bool), MarketError> {
    let day = &ledger.trading_day;
    let find = |symbol| {
        let index = ledger.find_instrument(symbol).filter(|&index| !ledger.is_delisted(index));
        index.ok_or(MarketError::UnknownSymbol(symbol))
    };
    let create_halt = |index: InstrumentIndex| {
        let is_resumed = resumed_symbols.contains(&ledger.get_instruments()[index as usize].symbol);
        (!is_resumed).then_some(MarketCommand::HaltWithAll(index))
    };
    let command = match request {
        MarketRequest::SetPhase { .. } | MarketRequest::EndDay { .. } => return convert_day(),
        MarketRequest::Halt { symbol } => MarketCommand::Halt(find(symbol)?),
        MarketRequest::Resume { symbol, auction_ms } => {
            MarketCommand::Resume { instrument: find(symbol)?, auction_ms }
        }
        // A halt never waits, so it includes the instruments that may be about to resume.
        MarketRequest::HaltAll if has_pending_resume => {
            let tradable = (0..).zip(ledger.get_instruments());
            let tradable = tradable.filter(|(_, instrument)| !instrument.symbol.is_reserved());
            return Ok(take_batch(tradable.filter_map(|(index, _)| create_halt(index))));
        }
        MarketRequest::HaltAll => {
            return Ok(take_batch(iterate_unhalted_instruments(ledger).filter_map(create_halt)));
        }
        MarketRequest::ResumeAll { auction_ms } => {
            let halted = (0..).zip(&day.instruments).filter(|(_, state)| state.is_halted_with_all);
            return Ok(take_batch(
                halted
                    .map(|(instrument, _)| MarketCommand::ResumeWithAll { instrument, auction_ms }),
            ));
        }
        MarketRequest::CutJournal { cut_count } => {
            let command = match day.journal_cuts.len() as u32 {
                count if count < cut_count => MarketCommand::CatchUpJournalCut(count),
                _ => MarketCommand::CutJournal(cut_count),
            };
            return Ok((vec![command], false));
        }
    };
    Ok((vec![command], true))
}

fn take_batch(mut commands: impl Iterator<Item = MarketCommand>) -> (Vec<MarketCommand>, bool) {
    (commands.by_ref().take(MAX_INSTRUMENTS_PER_REQUEST).collect(), commands.next().is_none())
}

/// Omits the probes, which measure availability also during a halt.
pub(super) fn iterate_unhalted_instruments(
    ledger: &Ledger,
) -> impl Iterator<Item = InstrumentIndex> {
    let instruments =
        (0..).zip(ledger.get_instruments().iter().zip(&ledger.trading_day.instruments));
    instruments.filter_map(|(index, (instrument, state))| {
        (state.phase != TradingPhase::Halted && !instrument.symbol.is_reserved()).then_some(index)
    })
}
