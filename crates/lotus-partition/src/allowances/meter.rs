//! Finds the no-ops in a partition's output: the cancels, mass cancels and kill switch requests that
//! canceled no order.

use lotus_ledger::Ledger;
use lotus_types::{AppliedRequest, FirmId, RateClass, ReportKind, SessionId};

/// Consecutive no-ops of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Charge {
    pub session: SessionId,
    pub count: u32,
}

#[derive(Default)]
pub(crate) struct Meter {
    /// The charges of the current slice.
    pub charges: Vec<Charge>,
    /// The exposures for which this leader has refused orders in that slice.
    pub credit_shortages: Vec<(lotus_types::RiskScope, u128)>,
    /// Whether that slice has lowered a credit limit, or otherwise changed a previous one.
    pub has_limit_change: bool,
}

impl Meter {
    #[inline(always)]
    pub fn handle_request(&mut self, applied: &AppliedRequest) {
        if applied.outcome.is_err()
            && applied.request.action.get_rate_class() == RateClass::NoOpAllowance
        {
            self.add_charge(applied.session);
        }
    }

    #[inline(always)]
    pub fn handle_report(&mut self, session: SessionId, kind: &ReportKind) {
        if let ReportKind::MassCanceled { canceled_count: 0, .. }
        | ReportKind::KillSwitchState { canceled_count: 0, .. } = kind
        {
            self.add_charge(session);
        }
    }

    /// Removes the charges, and returns the firm and the count of each.
    pub fn drain_charges(&mut self, ledger: &Ledger) -> impl Iterator<Item = (FirmId, u32)> {
        // A request that is refused before its admission leaves its session without a record.
        (self.charges.drain(..))
            .filter_map(|charge| Some((ledger.sessions.find_firm(charge.session)?, charge.count)))
    }

    #[inline(never)]
    pub fn add_charge(&mut self, session: SessionId) {
        match self.charges.last_mut().filter(|charge| charge.session == session) {
            Some(charge) => charge.count += 1,
            None => self.charges.push(Charge { session, count: 1 }),
        }
    }
}
