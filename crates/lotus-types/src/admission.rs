//! How a gateway and a leader limit and order each kind of request.
//!
//! No `match` here has a default arm, so a new action does not compile until it is classified.

use crate::{Action, CancelScope, ProtectionAction};

/// What limits the rate of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RateClass {
    /// `session_rate` and `firm_rate`.
    Requests,
    /// `mass_cancel_rate`.
    MassCancels,
    /// The multiples of `session_rate` and `firm_rate` that count the entries of mass quotes.
    QuoteEntries,
    /// No rate of a gateway. The leader charges those that have no effect to their firm's allowance.
    NoOpAllowance,
}

/// How a request is ordered against the other requests of its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderingClass {
    /// An order, a replace or a mass quote.
    Order,
    /// Removes one order.
    Cancel,
    /// Removes the orders that it selects.
    MassCancel,
    /// Engages a kill switch, in the whole partition of its symbol.
    Engagement,
    /// Releases a kill switch, in the whole partition of its symbol.
    Release,
    /// Changes a limit or the quote protection.
    LimitChange,
    /// Changes nothing.
    Status,
}

impl Action {
    /// Returns what limits the rate of the action.
    #[inline]
    pub fn get_rate_class(&self) -> RateClass {
        match self.get_ordering_class() {
            OrderingClass::Order if matches!(self, Self::MassQuote { .. }) => {
                RateClass::QuoteEntries
            }
            OrderingClass::Order | OrderingClass::LimitChange | OrderingClass::Status => {
                RateClass::Requests
            }
            OrderingClass::MassCancel if self.is_quote_cancel() => RateClass::NoOpAllowance,
            OrderingClass::Cancel | OrderingClass::Engagement => RateClass::NoOpAllowance,
            // A release is counted because only it lets the next engagement scan the books again.
            OrderingClass::MassCancel | OrderingClass::Release => RateClass::MassCancels,
        }
    }

    /// Returns how the action is ordered.
    #[inline]
    pub fn get_ordering_class(&self) -> OrderingClass {
        use ProtectionAction::*;
        match *self {
            Self::New { .. } | Self::Replace { .. } | Self::MassQuote { .. } => {
                OrderingClass::Order
            }
            Self::Cancel { .. } => OrderingClass::Cancel,
            Self::Protection(MassCancel {
                scope: CancelScope::Session | CancelScope::Firm | CancelScope::Quotes,
                ..
            }) => OrderingClass::MassCancel,
            Self::Protection(KillSwitch { is_engaged } | GroupKillSwitch { is_engaged, .. }) => {
                if is_engaged {
                    OrderingClass::Engagement
                } else {
                    OrderingClass::Release
                }
            }
            Self::Protection(SetLimit { .. } | SetQuoteLimits(_) | ResetQuoteProtection { .. }) => {
                OrderingClass::LimitChange
            }
            Self::Protection(
                OrderStatus { .. } | MassStatus { .. } | KillSwitchStatus | RiskStatus { .. },
            ) => OrderingClass::Status,
        }
    }

    /// Returns whether the action engages or releases a kill switch.
    #[inline]
    pub fn sets_kill_switch(&self) -> bool {
        matches!(self.get_ordering_class(), OrderingClass::Engagement | OrderingClass::Release)
    }
}
