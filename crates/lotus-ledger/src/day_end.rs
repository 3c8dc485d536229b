//! The last command of a trading day, in steps of bounded cost.

use crate::group_counts::GroupCounts;
use crate::itch::Restatement;
use crate::{ApplyError, Books, Ledger, OutputSink, Step};
use lotus_types::{DayBoundary, FirmId, TradingPhase, charge_reductions};
use std::ops::Bound;

const SESSIONS_PER_STEP: usize = 64;

pub(crate) struct DayEnd {
    restatement: Restatement,
    /// The last firm in `report_counts`.
    counted_firm: Bound<FirmId>,
    /// The number of each firm's last drop copy, and the counts of its risk groups, in order of firm id.
    report_counts: Vec<(u64, GroupCounts)>,
    /// How many sessions of the next firm are in `report_number_sum`.
    session_count: usize,
    report_number_sum: u64,
    group_totals: GroupCounts,
}

impl DayEnd {
    pub fn new(restatement: Restatement) -> Self {
        Self {
            restatement,
            counted_firm: Bound::Unbounded,
            report_counts: Vec::new(),
            session_count: 0,
            report_number_sum: 0,
            group_totals: GroupCounts::default(),
        }
    }
}

impl Ledger {
    /// Takes one step. After the last it marks the day boundary and returns true.
    pub(crate) fn continue_day_end(
        &mut self,
        day_end: &mut DayEnd,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let ending = self.trading_day.ending.expect("FinishDay needs a day that is ending");
        let next_day_number = ending.day_number.saturating_add(1);
        if !self.continue_itch_opening(&mut day_end.restatement, next_day_number, step)?
            || !self.count_firm_reports(day_end)
        {
            return Ok(false);
        }
        self.trading_day.ending = None;
        let boundary = DayBoundary {
            day_number: ending.day_number,
            index: step.position.index,
            timestamp: step.timestamp,
            feed_number: self.feed_number,
            report_count: self.sessions.get_report_count(),
        };
        self.trading_day.boundaries.push(boundary);
        self.protection.risk.take_traded_notionals();
        self.reset_traded_values();
        self.upgrade_day = Default::default();
        charge_reductions(day_end.report_counts.len() / 2);
        for (firm, counts) in
            self.sessions.firms.0.values_mut().zip(day_end.report_counts.drain(..))
        {
            (firm.earlier_report_count, firm.groups.day_start_counts) = counts;
        }
        step.sink.handle_day_end(&boundary);
        self.finish_market_command(TradingPhase::Closed, step);
        Ok(true)
    }

    /// Takes one step, and returns whether it was the last.
    pub(crate) fn continue_day_skip(
        &mut self,
        restatement: &mut Restatement,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let day_number = self.trading_day.get_day_number();
        let is_complete = self.continue_itch_opening(restatement, day_number, step)?;
        if is_complete {
            self.finish_market_command(self.trading_day.get_market_phase(), step);
        }
        Ok(is_complete)
    }

    /// Takes one step in opening the ITCH session of `day_number`, and returns whether it is open.
    /// The days that an earlier release has left without a session get one first.
    fn continue_itch_opening(
        &mut self,
        restatement: &mut Restatement,
        day_number: u32,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if let Some(instrument) = restatement.find_instrument(self.instruments.len()) {
            let is_omitted = self.is_omitted_from_itch(instrument);
            step.read_book(instrument, |book| {
                restatement.apply_step(&mut self.itch, (book, is_omitted), step.timestamp)
            })?;
        } else if self.rules_version >= 3 && self.itch.sessions.is_behind(day_number) {
            *restatement = self.itch.start_next_session(step.timestamp);
        } else {
            return Ok(true);
        }
        Ok(false)
    }

    /// Takes one step in filling `report_counts`, and returns whether it has every firm.
    fn count_firm_reports(&self, day_end: &mut DayEnd) -> bool {
        let mut firms = self.sessions.firms.0.range((day_end.counted_firm, Bound::Unbounded));
        let Some((&firm_id, firm)) = firms.next() else { return true };
        for &session in firm.sessions[day_end.session_count..].iter().take(SESSIONS_PER_STEP) {
            charge_reductions(1);
            let number = self.sessions.get_last_report_number(session);
            day_end.report_number_sum = day_end.report_number_sum.wrapping_add(number);
            day_end.session_count += 1;
            if self.has_group_numbers() {
                let count = self.sessions.count_generation_reports(session);
                day_end.group_totals.add_reports(self.get_permissions(session).risk_group, count);
            }
        }
        if day_end.session_count == firm.sessions.len() {
            charge_reductions(1);
            let sum = std::mem::take(&mut day_end.report_number_sum);
            let counts =
                firm.groups.remove_shared_reports(std::mem::take(&mut day_end.group_totals));
            day_end.report_counts.push((firm.report_offset.wrapping_add(sum), counts));
            (day_end.counted_firm, day_end.session_count) = (Bound::Excluded(firm_id), 0);
        }
        false
    }
}
