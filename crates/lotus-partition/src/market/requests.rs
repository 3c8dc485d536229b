//! Converts an operator's requests to commands.

use super::day_requests::ScheduleStatus;
use crate::{MarketError, MarketRequest, Partition};
use lotus_ledger::{Command, Ledger, MarketCommand, ProtectionCommand};
use lotus_types::{CommandIds, charge_reductions};

impl Partition {
    /// Does nothing unless this replica serves. A request with a `command_id` takes effect once,
    /// however often it is submitted. Returns whether that has happened. The request read
    /// `observed_ids` at its start.
    pub fn submit_market_request(
        &self,
        request: MarketRequest,
        command_id: Option<u64>,
        venue_day_number: Option<u32>,
        observed_ids: &CommandIds,
    ) -> Result<bool, MarketError> {
        let (request_index, readiness) = (self.applier.borrow_state())
            .and_then(|applier| {
                let market = &applier.leader.as_ref()?.market;
                Some((market.request_index, market.get_readiness()))
            })
            .unwrap_or_default();
        let can_wait =
            request.get_subject().is_some() || matches!(request, MarketRequest::EndDay { .. });
        let (mut result, mut has_commands) = (Ok(false), false);
        self.propose_commands(|_, ledger| {
            let status = self.get_schedule_status(readiness, ledger);
            // A transition that was due before the request must not follow it in the log, and the
            // state from which its commands derive must reflect the earlier requests.
            let must_wait = can_wait
                && (status == ScheduleStatus::Pending || ledger.applied_index < request_index)
                // The release would complete an unfinished halt in one command.
                || matches!(request, MarketRequest::ResumeAll { .. }) && ledger.is_in_venue_pass();
            if command_id.is_some_and(|id| ledger.protection.find_operator_result(id).is_some()) {
                // The status must not show a halt of the venue that is half applied.
                result = Ok(!ledger.is_in_venue_pass());
                return Vec::new();
            } else if must_wait {
                return Vec::new();
            }
            let own_id = command_id.unwrap_or(ledger.get_log_time().0);
            let convert_day =
                || self.convert_day_request(request, ledger, (status, venue_day_number));
            let conversion = convert_request(request, ledger, convert_day, own_id, observed_ids);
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
            let _ = self.applier.call(|applier, _| {
                if let Some(leader) = &mut applier.leader {
                    leader.market.request_index = request_index;
                }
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
    command_id: u64,
    observed_ids: &CommandIds,
) -> Result<(Vec<MarketCommand>, bool), MarketError> {
    let day = &ledger.trading_day;
    let find = |symbol| {
        let index = ledger.find_instrument(symbol).filter(|&index| !ledger.is_delisted(index));
        index.ok_or(MarketError::UnknownSymbol(symbol))
    };
    let is_superseded = |subject| ledger.is_superseded(subject, command_id, observed_ids);
    let keeps_phase = request == MarketRequest::SetPhase { phase: day.get_market_phase() };
    if request.get_subject().is_some_and(is_superseded) && !keeps_phase {
        return Err(MarketError::Superseded);
    }
    let command = match request {
        MarketRequest::SetPhase { .. } | MarketRequest::EndDay { .. } => return convert_day(),
        MarketRequest::Halt { symbol } => MarketCommand::Halt(find(symbol)?),
        MarketRequest::Resume { symbol, auction_ms } => {
            let instrument = find(symbol)?;
            let exemptions =
                observed_ids.iter().map(|&id| MarketCommand::ExemptFromHalt(instrument, id));
            let resume = MarketCommand::Resume { instrument, auction_ms };
            return Ok((exemptions.chain([resume]).collect(), true));
        }
        MarketRequest::HaltAll | MarketRequest::ResumeAll { .. } => {
            let changes = request.list_restriction_changes(command_id, observed_ids);
            let mut commands =
                Vec::from_iter(changes.into_iter().map(MarketCommand::ChangeRestriction));
            if let MarketRequest::ResumeAll { auction_ms } = request {
                commands.push(MarketCommand::ResumeVenue(auction_ms));
            }
            return Ok((commands, true));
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
