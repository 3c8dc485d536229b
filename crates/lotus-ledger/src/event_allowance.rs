//! The events that each firm may cause beyond those of ordinary requests
//! (`journal/pipelined-sweeps.md`).
//!
//! A command is charged while it is applied, so a firm can run into debt. Its orders that are
//! already in the log are then declined: like those of a stale epoch, they change nothing and have no
//! report. The constants here therefore decide outcomes, and are part of the journal format.

use crate::{Ledger, OutputSink, RequestCommand};
use lotus_types::{
    Action, CancelReason, FirmId, Liquidity, ReportKind, RequestId, SessionId, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The trades, cancels or listed orders of one command that the request rates already cover.
pub(crate) const FREE_EVENT_COUNT: usize = 32;
/// A fill-or-kill check visits this many orders in about the time of one event.
const SCANNED_ORDERS_PER_EVENT: usize = 8;
/// 50,000 events per second.
const NANOSECONDS_PER_EVENT: u64 = 20_000;
/// 100,000 events at once.
const BURST_NANOSECONDS: u64 = 100_000 * NANOSECONDS_PER_EVENT;
/// What a trade of a long match adds to its firm's busy time. It is several times the real cost.
const BUSY_NANOSECONDS_PER_EVENT: u64 = 2_000;
/// The busy time above which a firm's orders are declined, so that its matches leave gaps.
const MAX_BUSY_NANOSECONDS: u64 = 2_000_000;

/// What an order adds to its firm's cancel time, if a mass cancel removes it at once.
const CANCEL_NANOSECONDS_PER_ORDER: u64 = 1_000;
/// The `max_atomic_cancel_count` of a firm that has used that. It covers the quotes of one instrument.
const REDUCED_ATOMIC_CANCEL_COUNT: u32 = 4;

/// An indicative price is chosen again for each order that it omits: 500 times per second in a
/// partition, and 32 times at once.
const NANOSECONDS_PER_PRICE_SEARCH: u64 = 2_000_000;
const MAX_PRICE_SEARCH_NANOSECONDS: u64 = 32 * NANOSECONDS_PER_PRICE_SEARCH;

/// A token bucket for each firm that was ever charged.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EventAccounts {
    /// The last entry's own timestamp.
    timestamp: Timestamp,
    /// The sum of the increases of `timestamp`. Unlike log time, it does not stop after a wall clock
    /// has stepped back.
    time: u64,
    /// From this `time` on, no firm is in debt.
    debt_end: u64,
    /// The `time` at which each bucket is full again.
    full_times: BTreeMap<FirmId, u64>,
    /// The `time` at which the busy time of each firm ends.
    #[serde(deserialize_with = "crate::versioned::AddedIn::<4>::deserialize")]
    busy_ends: BTreeMap<FirmId, u64>,
    /// The `time` at which the cancel time of each firm ends.
    #[serde(deserialize_with = "crate::versioned::AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "crate::versioned::AddedIn::<5>::is_absent")]
    cancel_ends: BTreeMap<FirmId, u64>,
    /// The `time` at which the partition's bucket of price searches is full again.
    #[serde(deserialize_with = "crate::versioned::AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "crate::versioned::AddedIn::<5>::is_absent")]
    price_search_end: u64,
}

impl EventAccounts {
    #[inline]
    pub fn advance_time(&mut self, timestamp: Timestamp) {
        self.time = self.time.saturating_add(timestamp.0.saturating_sub(self.timestamp.0));
        self.timestamp = timestamp;
    }
}

impl Ledger {
    /// Returns whether any firm was in debt at the last entry.
    #[inline(always)]
    pub fn has_debts(&self) -> bool {
        self.event_accounts.time < self.event_accounts.debt_end
    }

    /// Returns how long after `wall_time` a debt still stops `action` of `firm`. If `wall_time`
    /// precedes the last entry it returns `None`, which leaves the decision to the log.
    #[cold]
    pub fn find_debt(
        &self,
        firm: FirmId,
        action: &Action,
        wall_time: Timestamp,
    ) -> Option<Duration> {
        let EventAccounts { timestamp, time, ref full_times, ref busy_ends, .. } =
            self.event_accounts;
        let now = time.saturating_add(wall_time.0.checked_sub(timestamp.0)?);
        let debt_end = (full_times.get(&firm).map(|end| end.saturating_sub(BURST_NANOSECONDS)))
            .max(busy_ends.get(&firm).map(|end| end.saturating_sub(MAX_BUSY_NANOSECONDS)))?;
        (now < debt_end && (!action.is_cancel() || action.is_status_request()))
            .then(|| Duration::from_nanos(debt_end - now))
    }

    /// Declines `command` and returns true if a debt of its firm stops it.
    #[cold]
    pub(crate) fn decline_if_in_debt(
        &self,
        command: &RequestCommand,
        sink: &mut impl OutputSink,
    ) -> bool {
        let Some((firm, gateway)) = self.sessions.find_sender(command) else { return false };
        let debt = self.find_debt(firm, &command.action, self.event_accounts.timestamp);
        debt.map(|debt| sink.handle_throttle(gateway, command, debt)).is_some()
    }

    /// Charges `count` events to the firm of `session`.
    pub(crate) fn charge_events(&mut self, session: SessionId, count: usize) {
        if self.rules_version < 2 || count == 0 {
            return;
        }
        let EventAccounts { time, debt_end, full_times, .. } = &mut self.event_accounts;
        let full_time = full_times.entry(self.sessions.get_firm(session)).or_default();
        *full_time = (*full_time).max(*time).saturating_add(count as u64 * NANOSECONDS_PER_EVENT);
        *debt_end = (*debt_end).max(full_time.saturating_sub(BURST_NANOSECONDS));
    }

    /// Adds `count` trades to the busy time of the firm of `session`, if the fills are limited.
    pub(crate) fn charge_busy_time(&mut self, session: SessionId, count: usize) {
        if self.work_limits.max_fill_count == 0 || count <= FREE_EVENT_COUNT {
            return;
        }
        let EventAccounts { time, debt_end, busy_ends, .. } = &mut self.event_accounts;
        let end = busy_ends.entry(self.sessions.get_firm(session)).or_default();
        *end = (*end).max(*time).saturating_add(count as u64 * BUSY_NANOSECONDS_PER_EVENT);
        *debt_end = (*debt_end).max(end.saturating_sub(MAX_BUSY_NANOSECONDS));
    }

    /// Records that a mass cancel of `session` has done `work_count` units of work in its own command.
    pub(crate) fn charge_atomic_cancel(&mut self, session: SessionId, work_count: u64) {
        if self.rules_version >= 5 && work_count > REDUCED_ATOMIC_CANCEL_COUNT.into() {
            let EventAccounts { time, cancel_ends, .. } = &mut self.event_accounts;
            let end = cancel_ends.entry(self.sessions.get_firm(session)).or_default();
            *end = (*end).max(*time).saturating_add(work_count * CANCEL_NANOSECONDS_PER_ORDER);
        }
    }

    /// Returns whether an indicative price may omit another order, and charges that.
    pub(crate) fn try_charge_price_search(&mut self) -> bool {
        let EventAccounts { time, ref mut price_search_end, .. } = self.event_accounts;
        let end = (*price_search_end).max(time).saturating_add(NANOSECONDS_PER_PRICE_SEARCH);
        let is_allowed = end - time <= MAX_PRICE_SEARCH_NANOSECONDS;
        if is_allowed {
            *price_search_end = end;
        }
        is_allowed
    }

    /// Returns the `max_atomic_cancel_count` for a mass cancel of `firm`. Those that follow each other
    /// in the log share it, because no debt may stop a cancel.
    pub(crate) fn get_atomic_cancel_count(&self, firm: FirmId) -> u32 {
        let EventAccounts { time, ref cancel_ends, .. } = self.event_accounts;
        let max_count = self.work_limits.max_atomic_cancel_count;
        let used_time = cancel_ends.get(&firm).map_or(0, |end| end.saturating_sub(time));
        match used_time >= u64::from(max_count) * CANCEL_NANOSECONDS_PER_ORDER {
            true => max_count.min(REDUCED_ATOMIC_CANCEL_COUNT),
            false => max_count,
        }
    }

    /// Charges the firm of `session` for a fill-or-kill check in a queue of `order_count` orders.
    pub(crate) fn charge_scan(&mut self, session: SessionId, order_count: usize) {
        let count = order_count / SCANNED_ORDERS_PER_EVENT;
        self.charge_events(session, count.saturating_sub(FREE_EVENT_COUNT));
    }

    /// Charges for the step of a match that is in `events`: refreshes to the icebergs' owners, and
    /// the trades and cancels after the first `free_count` to the incoming order's.
    #[cold]
    pub(crate) fn charge_match(&mut self, free_count: usize) {
        let events = std::mem::take(&mut self.events);
        let (mut taker, mut taker_count, mut open_maker) = (SessionId(0), 0_usize, None);
        for event in events.iter() {
            event.for_each_report(RequestId(0), |session, kind| match kind {
                ReportKind::Executed { liquidity: Liquidity::Maker, open_quantity, .. } => {
                    open_maker = (open_quantity.0 > 0).then_some(session);
                }
                ReportKind::Executed { open_quantity, .. } => {
                    (taker, taker_count) = (session, taker_count + 1);
                    // A trade leaves both orders open only if an iceberg then refreshes.
                    if let Some(maker) = open_maker.filter(|_| open_quantity.0 > 0) {
                        self.charge_events(maker, 1);
                    }
                }
                ReportKind::Canceled { reason: CancelReason::SelfTrade, .. } => {
                    (taker, taker_count) = (session, taker_count + 1);
                }
                _ => {}
            });
        }
        self.charge_events(taker, taker_count.saturating_sub(free_count));
        self.charge_busy_time(taker, taker_count);
        self.events = events;
    }

    /// Returns the events that the bucket of `firm` lacks.
    #[cfg(test)]
    pub(crate) fn count_charged_events(&self, firm: FirmId) -> u64 {
        let full_time = self.event_accounts.full_times.get(&firm).copied().unwrap_or(0);
        full_time.saturating_sub(self.event_accounts.time).div_ceil(NANOSECONDS_PER_EVENT)
    }
}
