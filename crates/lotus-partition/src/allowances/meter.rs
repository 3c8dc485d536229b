//! Finds, in a partition's output, the work that goes beyond an ordinary request.

use lotus_types::{Action, AppliedRequest, CancelReason, Liquidity, ReportKind, SessionId};

/// The trades and cancels of one command that the request rates already cover.
const FREE_EVENT_COUNT: u32 = 32;

/// What a charge counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChargeKind {
    Event,
    /// A cancel, mass cancel or kill switch request that canceled no order.
    NoOp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Charge {
    pub session: SessionId,
    pub kind: ChargeKind,
    pub count: u32,
}

/// Uncrosses, expiries and an operator's cancels are charged to nobody.
#[derive(Default)]
pub(crate) struct Meter {
    /// The charges of the current slice.
    pub charges: Vec<Charge>,
    /// The trades and cancels since the last request.
    event_count: u32,
    /// The maker of the current trade, if its order is still open.
    open_maker: Option<SessionId>,
}

impl Meter {
    #[inline(always)]
    pub fn handle_request(&mut self, applied: &AppliedRequest) {
        self.event_count = 0;
        if applied.outcome.is_err() && matches!(applied.request.action, Action::Cancel { .. }) {
            self.add_charge(applied.session, ChargeKind::NoOp);
        }
    }

    #[inline(always)]
    pub fn handle_report(&mut self, session: SessionId, kind: &ReportKind) {
        use CancelReason::{Disconnected, KillSwitch, MassCancel, SelfTrade};
        match *kind {
            ReportKind::Executed { liquidity: Liquidity::Maker, open_quantity, .. } => {
                self.open_maker = (open_quantity.0 > 0).then_some(session);
            }
            ReportKind::Executed { liquidity: Liquidity::Taker, open_quantity, .. } => {
                self.count_event(session);
                // A trade leaves both orders open only if an iceberg then refreshes.
                if let Some(maker) = self.open_maker.filter(|_| open_quantity.0 > 0) {
                    self.add_charge(maker, ChargeKind::Event);
                }
            }
            ReportKind::Canceled {
                reason: Disconnected | KillSwitch | MassCancel | SelfTrade,
                ..
            } => {
                self.count_event(session);
            }
            ReportKind::OrderStatus { .. } => self.count_event(session),
            ReportKind::MassCanceled { canceled_count: 0, .. } => {
                self.add_charge(session, ChargeKind::NoOp);
            }
            _ => {}
        }
    }

    #[inline]
    fn count_event(&mut self, session: SessionId) {
        match self.event_count < FREE_EVENT_COUNT {
            true => self.event_count += 1,
            false => self.add_charge(session, ChargeKind::Event),
        }
    }

    #[inline(never)]
    fn add_charge(&mut self, session: SessionId, kind: ChargeKind) {
        // A taker's charges alternate with those of an iceberg's owner.
        let mut recent = self.charges.iter_mut().rev().take(2);
        match recent.find(|charge| (charge.session, charge.kind) == (session, kind)) {
            Some(charge) => charge.count += 1,
            None => self.charges.push(Charge { session, kind, count: 1 }),
        }
    }
}
