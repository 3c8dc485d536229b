//! What rules version 5 needs to know about the part of its first day that preceded it.
//!
//! A snapshot of version 4 has neither the date of a venue's first day nor the trades of the firms
//! without a credit limit. The leader reads them from the history and logs them. Until then the day
//! expires no order, and no first credit limit is confirmed.

use crate::{Books, Ledger, OutputSink, Step};
use lotus_types::{BusinessDate, FirmId, RiskScope, Timestamp, charge_reductions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A logged result of the leader's search. A repetition has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UpgradeCommand {
    /// The date of the log's first entry, unless that cannot be read.
    SetOpeningDate(Option<BusinessDate>),
    /// A part of the values of the earlier trades, in order of their sessions' scopes.
    AddTrades {
        /// The number of the scopes before this part.
        start_index: usize,
        /// In price units.
        values: Vec<(RiskScope, u128)>,
        /// Whether no scope follows.
        is_last: bool,
    },
}

/// The day's trades under rules version 4 that no exposure includes yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct UncountedTrades {
    /// The position of the last report under those rules.
    pub report_count: u64,
    /// The [`UpgradeCommand::AddTrades::start_index`] of the next part.
    pub next_index: usize,
    /// The firms that already had an exposure.
    tracked_firms: BTreeSet<FirmId>,
}

/// What the leader has yet to log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpgradeDay {
    /// Whether [`UpgradeCommand::SetOpeningDate`] is due.
    pub needs_opening_date: bool,
    /// Set until the last [`UpgradeCommand::AddTrades`].
    pub uncounted_trades: Option<Box<UncountedTrades>>,
}

impl Ledger {
    /// Must precede the start of rules version 5.
    pub(crate) fn start_upgrade_day(&mut self, now: Timestamp) {
        let day = &mut self.trading_day;
        if day.opening_date == BusinessDate::NONE {
            // A venue that already has a log may have opened before `now`. Unless its leader finds the
            // date, its day must end no order of today.
            let (has_log, today) =
                (!self.instruments.is_empty(), BusinessDate::from_timestamp(now));
            day.opening_date = BusinessDate(today.0.saturating_sub(has_log.into()));
            self.upgrade_day.needs_opening_date = has_log && day.get_day_number() == 1;
        }
        let report_count = self.sessions.get_report_count();
        if self.rules_version == 4
            && report_count > day.get_last_boundary().map_or(0, |it| it.report_count)
            && let Some(tracked_firms) = self.get_credit().find_tracked_firms().cloned()
        {
            let trades = UncountedTrades { report_count, next_index: 0, tracked_firms };
            self.upgrade_day.uncounted_trades = Some(Box::new(trades));
        }
    }

    #[cold]
    pub(crate) fn apply_upgrade_command(
        &mut self,
        command: &UpgradeCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        match *command {
            UpgradeCommand::SetOpeningDate(date) => {
                let day = &mut self.trading_day;
                if std::mem::take(&mut self.upgrade_day.needs_opening_date) {
                    day.opening_date = date.map_or(day.opening_date, |it| it.max(day.opening_date));
                    day.revision += 1;
                }
            }
            UpgradeCommand::AddTrades { start_index, ref values, is_last } => {
                let trades = &mut self.upgrade_day.uncounted_trades;
                let Some(mut trades) = trades.take_if(|it| it.next_index == start_index) else {
                    return;
                };
                charge_reductions(2 * values.len());
                for &(scope, value) in values {
                    if !trades.tracked_firms.contains(&scope.firm) {
                        self.add_earlier_trades(scope, value, step);
                    }
                }
                trades.next_index += values.len();
                self.upgrade_day.uncounted_trades = (!is_last).then_some(trades);
            }
        }
    }
}
