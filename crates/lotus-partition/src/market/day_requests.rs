//! Converts an operator's phase or end of day to a step of the current day.

use super::MarketController;
use crate::{MarketError, MarketRequest, Partition};
use lotus_days::{DayAction, DayCommand, DayStep, WaitCause};
use lotus_ledger::{Ledger, MarketCommand};
use lotus_runtime::Time;
use lotus_types::{Timestamp, TradingPhase};
use std::time::Duration;

/// A longer wait for the clocks or the plan is no brief effect of a start or a transition, so an
/// operator's request proceeds without them.
const OVERRIDE_DELAY: Duration = Duration::from_secs(1);

/// What a request needs to know of the leader's last poll.
#[derive(Clone, Copy, Default)]
pub(super) struct DayReadiness {
    has_reference_data: bool,
    wait_start_time: Option<Time>,
}

/// Whether the applied state has every transition that was due before a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ScheduleStatus {
    Current,
    /// A transition must precede the request in the log.
    Pending,
    /// The partition has been unable to tell for [`OVERRIDE_DELAY`].
    Unknown,
}

impl MarketController {
    pub(super) fn get_readiness(&self) -> DayReadiness {
        let wait_start_time = self.wait.map(|(_, time)| time);
        DayReadiness { has_reference_data: self.has_reference_data, wait_start_time }
    }
}

impl Partition {
    pub(super) fn get_schedule_status(
        &self,
        readiness: DayReadiness,
        ledger: &Ledger,
    ) -> ScheduleStatus {
        let is_ready = readiness.has_reference_data && !(self.has_newer_days)(ledger);
        let has_waited = |time| self.system.get_time() >= time + OVERRIDE_DELAY;
        match self
            .parse_rules(ledger)
            .filter(|_| is_ready)
            .map(|rules| self.plan_day_step(ledger, &rules))
        {
            Some(DayStep::Idle(_)) if !ledger.trading_day.is_ending() => ScheduleStatus::Current,
            Some(DayStep::Postpone)
                if ledger.trading_day.get_market_phase() != TradingPhase::Closed =>
            {
                ScheduleStatus::Current
            }
            Some(DayStep::Wait(WaitCause::ClocksDisagree | WaitCause::NotIssued))
                if readiness.wait_start_time.is_some_and(has_waited) =>
            {
                ScheduleStatus::Unknown
            }
            _ => ScheduleStatus::Pending,
        }
    }

    /// Returns the next command for `request`, if there is one yet, and whether it is the last.
    /// The request was made when the most advanced partition was in day `venue_day_number`.
    pub(super) fn convert_day_request(
        &self,
        request: MarketRequest,
        ledger: &Ledger,
        (status, venue_day_number): (ScheduleStatus, Option<u32>),
    ) -> Result<(Vec<MarketCommand>, bool), MarketError> {
        let (state, days) = (ledger.trading_day.get_state(), &ledger.days);
        let (number, ignores_clocks) = (state.day_number, status == ScheduleStatus::Unknown);
        let venue_number = venue_day_number.unwrap_or(number);
        let command = match request {
            MarketRequest::SetPhase { phase } if !phase.is_market_phase() => {
                return Err(MarketError::InvalidPhase(phase));
            }
            MarketRequest::SetPhase { phase: phase @ TradingPhase::Closed } => {
                Some(DayCommand::SetPhase { phase, ignores_clocks })
            }
            // A day that has ended elsewhere, perhaps in a history that this partition has lost, stays over.
            _ if number < venue_number => Some(DayCommand::End { uncross_deadline: Timestamp(0) }),
            MarketRequest::SetPhase { .. } if number > venue_number => {
                return Err(MarketError::DayHasEnded(venue_number));
            }
            MarketRequest::SetPhase { .. }
                if state.phase == TradingPhase::Closed
                    && self.needs_extra_day(ledger, DayAction::Open) =>
            {
                return Err(MarketError::NeedsExtraDay(number, DayAction::Open));
            }
            MarketRequest::EndDay { day_number }
                if day_number == number && self.needs_extra_day(ledger, DayAction::End) =>
            {
                return Err(MarketError::NeedsExtraDay(number, DayAction::End));
            }
            MarketRequest::SetPhase { phase } => days
                .check_opening(state)
                .ok()
                .map(|()| DayCommand::SetPhase { phase, ignores_clocks }),
            MarketRequest::EndDay { day_number } if day_number == number => {
                (!days.is_recalled(state)).then_some(DayCommand::EndOnRequest)
            }
            _ => None,
        };
        let is_last = matches!(command, Some(DayCommand::SetPhase { .. }));
        Ok((Vec::from_iter(command.map(|command| MarketCommand::Day(number, command))), is_last))
    }

    fn needs_extra_day(&self, ledger: &Ledger, action: DayAction) -> bool {
        if ledger.days.is_bound(ledger.trading_day.get_state()) {
            return false;
        }
        let calendar = self.parse_rules(ledger).and_then(|rules| rules.market.calendar.clone());
        let (plan, number) =
            (&ledger.days.get_register().plan, ledger.trading_day.get_day_number());
        matches!((plan, calendar, self.peers.find_majority_wall_times()),
            (Some(plan), Some(calendar), Some([_, latest_time]))
                if plan.needs_extra_day((number, action), &*calendar, Timestamp(latest_time)))
    }
}
