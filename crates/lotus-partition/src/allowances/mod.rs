//! Each firm's allowance of no-op cancels (`journal/firm-allowances.md`).
//!
//! A no-op is charged after it is applied, so a firm can run into debt. Every replica keeps the
//! accounts, so a debt outlives a failover. They decide only what is sequenced, and are not logged.

mod filter;
mod meter;
#[cfg(test)]
mod tests;

pub(crate) use meter::Meter;

use crate::leader::admission::Target;
use filter::{CancelFilter, FirmState};
use lotus_ledger::RequestCommand;
use lotus_runtime::Time;
use lotus_types::{FirmId, SessionId, charge_reductions};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// 10,000 no-op cancels at once, and 1,000 per second.
const NO_OP_ALLOWANCE: Allowance =
    Allowance { interval: Duration::from_millis(1), burst: Duration::from_secs(10) };
/// The filter stops this long after its last cause, at the latest.
const MAX_FILTER_DURATION: Duration = Duration::from_mins(1);
/// The retry hint of a filtered cancel. Its order may be one that is not yet applied.
const FILTER_RETRY_DELAY: Duration = Duration::from_millis(10);

/// A token bucket's parameters. The bucket itself is the time at which it is full again.
struct Allowance {
    /// The time in which one token is refilled.
    interval: Duration,
    burst: Duration,
}

impl Allowance {
    fn add_charge(&self, full_time: Time, count: u32, time: Time) -> Time {
        full_time.max(time) + self.interval * count
    }

    fn get_debt_end(&self, full_time: Time) -> Time {
        full_time - self.burst
    }
}

#[derive(Default)]
struct Account {
    no_op_bucket: Time,
    /// Until then, the filter sees every request of the firm.
    filter_end: Time,
    filter_state: FirmState,
}

impl Account {
    fn extend_filter(&mut self, end: Time, now: Time) {
        if now >= self.filter_end {
            self.filter_state.restart();
        }
        self.filter_end = self.filter_end.max(end);
    }
}

#[derive(Default)]
pub(crate) struct Allowances {
    accounts: FxHashMap<FirmId, Account>,
    filter: CancelFilter,
    /// From then on, no firm is filtered.
    restriction_end: Time,
}

impl Allowances {
    /// Charges for no-ops that were sequenced `age` ago, which is long on a standby that catches up.
    pub fn charge_firm(&mut self, firm: FirmId, count: u32, age: Duration, now: Time) {
        let (account, time) = (self.accounts.entry(firm).or_default(), now - age);
        let full_time = NO_OP_ALLOWANCE.add_charge(account.no_op_bucket, count, time);
        account.no_op_bucket = full_time.min(now + MAX_FILTER_DURATION);
        if now < NO_OP_ALLOWANCE.get_debt_end(account.no_op_bucket) {
            account.extend_filter(account.no_op_bucket, now);
        }
        self.restriction_end = self.restriction_end.max(account.filter_end);
    }

    /// Returns whether [`check_request`](Self::check_request) is needed although the disks have space.
    #[inline(always)]
    pub fn has_restrictions(&self, now: Time) -> bool {
        now < self.restriction_end
    }

    /// Lets the firm repeat a mass cancel, which would overtake the order.
    pub fn record_queued_order(&mut self, firm: FirmId) {
        if let Some(account) = self.accounts.get_mut(&firm) {
            account.filter_state.version += 1;
        }
    }

    /// Returns the retry hint if `command` must be refused. Otherwise the caller must sequence it.
    /// `live_target` is what it would cancel or stop in the applied state.
    #[inline(never)]
    pub fn check_request(
        &mut self,
        command: &RequestCommand,
        firm: FirmId,
        is_low_on_space: bool,
        now: Time,
        live_target: Option<Target>,
    ) -> Result<(), Duration> {
        self.apply_filter(firm, is_low_on_space, now, |filter, state, has_allowance| {
            filter.admit_request(command, state, has_allowance, now, live_target)
        })
    }

    /// Like [`check_request`](Self::check_request), for a request that cannot have an effect.
    pub fn check_no_op(
        &mut self,
        session: SessionId,
        firm: FirmId,
        now: Time,
    ) -> Result<(), Duration> {
        self.apply_filter(firm, false, now, |filter, state, has_allowance| {
            has_allowance || filter.admit_no_op(session, state)
        })
    }

    /// `admit` gets whether the firm has allowance left.
    fn apply_filter(
        &mut self,
        firm: FirmId,
        is_low_on_space: bool,
        now: Time,
        admit: impl FnOnce(&mut CancelFilter, &mut FirmState, bool) -> bool,
    ) -> Result<(), Duration> {
        let account = self.accounts.entry(firm).or_default();
        if is_low_on_space {
            account.extend_filter(now + MAX_FILTER_DURATION, now);
            self.restriction_end = self.restriction_end.max(account.filter_end);
        }
        if now >= account.filter_end {
            return Ok(());
        }
        charge_reductions(1);
        let has_allowance =
            !is_low_on_space && now >= NO_OP_ALLOWANCE.get_debt_end(account.no_op_bucket);
        let is_admitted = admit(&mut self.filter, &mut account.filter_state, has_allowance);
        is_admitted.then_some(()).ok_or(FILTER_RETRY_DELAY)
    }
}
