//! Requests, limits and operator actions that protect a firm from its own orders.

use crate::{FirmId, OrderId, Price, Report, RiskGroupId, SessionId, Side, Symbol};
use serde::{Deserialize, Serialize};

/// A member request that is served like a cancel, and that the partition answers instead of a book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProtectionAction {
    /// Cancels orders in the request's instrument, or in all instruments of a
    /// [wildcard](Symbol::create_wildcard)'s partition.
    MassCancel {
        /// Whose orders.
        scope: CancelScope,
        /// One side, or `None` for both.
        side: Option<Side>,
    },
    /// Sets the firm's own kill switch in the partition of the request's symbol.
    KillSwitch {
        /// `true` cancels the firm's orders and rejects its orders and replaces until `false`.
        is_engaged: bool,
    },
    /// Asks for the state of one of the session's live orders.
    OrderStatus {
        /// The order.
        order_id: OrderId,
    },
    /// Asks for the state of each of the session's live orders in the request's instrument, or in a
    /// wildcard's partition. Only the last `OrderStatus` has the request's id, and the others have 0.
    /// Without an order, the outcome is a rejection with `UnknownOrder`.
    MassStatus {
        /// One side, or `None` for both.
        side: Option<Side>,
    },
    /// Asks for the firm's kill switches in the partition of the request's symbol.
    KillSwitchStatus,
    /// Sets the firm's quote protection in the product of the request's symbol. A wildcard, or a symbol
    /// without a product, sets the default of its partition.
    SetQuoteLimits(crate::QuoteLimits),
    /// Lets the firm quote again in the product of the request's symbol.
    ResetQuoteProtection {
        /// The trigger to clear. With any other value the request only asks for the state.
        trigger_id: u64,
    },
    /// Sets the firm's switch for one risk group, which that group cannot release.
    GroupKillSwitch {
        /// The group.
        risk_group: RiskGroupId,
        /// `true` cancels the group's orders and rejects its orders and replaces until `false`.
        is_engaged: bool,
    },
    /// Sets one limit of the firm or a risk group in the partition of the request's symbol. The lowest
    /// of the operator's, the firm's and the group's values applies. The outcome is a `RiskState`.
    SetLimit {
        /// [`RiskGroupId::NONE`] for the whole firm.
        risk_group: RiskGroupId,
        /// Which limit.
        kind: LimitKind,
        /// 0 removes it.
        value: u64,
    },
    /// Asks for a `RiskState` in the partition of the request's symbol.
    RiskStatus {
        /// [`RiskGroupId::NONE`] for the login's own group, or else the whole firm.
        risk_group: RiskGroupId,
    },
}

/// One field of [`RiskLimits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`RiskLimits` describes them")]
pub enum LimitKind {
    MaxOrderQuantity,
    MaxOrderNotional,
    MaxOpenOrders,
    MaxTradedNotional,
}

/// Whose orders a mass cancel removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CancelScope {
    /// Those of the requesting session.
    Session,
    /// Those of every session of the requester's risk group, or else of its firm.
    Firm,
    /// The quotes of the requesting session.
    Quotes,
}

/// The limits that a partition applies to a firm's orders and replaces. 0 means no limit.
/// A notional value is price times quantity, in whole currency units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RiskLimits {
    /// Highest total quantity of one order.
    pub max_order_quantity: u64,
    /// Highest notional value of one order.
    pub max_order_notional: u64,
    /// Most live orders of one session in one partition.
    pub max_open_orders: u64,
    /// The credit limit: the highest notional value of today's trades plus the live orders, across the
    /// venue. Before rules version 4 it counted only the trades, in each partition.
    pub max_traded_notional: u64,
}

impl RiskLimits {
    /// Returns the stricter value of each limit.
    pub fn combine_with(self, other: Self) -> Self {
        let select =
            |own: u64, other: u64| if own == 0 || (1..own).contains(&other) { other } else { own };
        Self {
            max_order_quantity: select(self.max_order_quantity, other.max_order_quantity),
            max_order_notional: select(self.max_order_notional, other.max_order_notional),
            max_open_orders: select(self.max_open_orders, other.max_open_orders),
            max_traded_notional: select(self.max_traded_notional, other.max_traded_notional),
        }
    }

    /// Changes one limit.
    pub fn set_limit(&mut self, kind: LimitKind, value: u64) {
        *match kind {
            LimitKind::MaxOrderQuantity => &mut self.max_order_quantity,
            LimitKind::MaxOrderNotional => &mut self.max_order_notional,
            LimitKind::MaxOpenOrders => &mut self.max_open_orders,
            LimitKind::MaxTradedNotional => &mut self.max_traded_notional,
        } = value;
    }
}

/// The requests per second that a gateway admits. 0 means no limit. Cancels are never limited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimits {
    /// Orders, replaces and status requests of one session.
    pub session_rate: u32,
    /// The same for all sessions of one firm at one gateway.
    pub firm_rate: u32,
    /// Mass cancels of one session. A mass cancel of every instrument is one per partition.
    pub mass_cancel_rate: u32,
}

macro_rules! define_overrides {
    ($name:ident, $limits:ident, $value:ty, $($field:ident),+) => {
        #[doc = concat!("The [`", stringify!($limits), "`] that a firm has in place of the venue's.")]
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $(#[doc = "`None` follows the venue."] pub $field: Option<$value>),+
        }

        impl $name {
            /// Returns the limits that are in effect while the venue has `defaults`.
            pub fn resolve_limits(self, defaults: $limits) -> $limits {
                $limits { $($field: self.$field.unwrap_or(defaults.$field)),+ }
            }
        }

        impl From<$limits> for $name {
            fn from(limits: $limits) -> Self {
                Self { $($field: Some(limits.$field)),+ }
            }
        }
    };
}

define_overrides!(
    RiskOverrides,
    RiskLimits,
    u64,
    max_order_quantity,
    max_order_notional,
    max_open_orders,
    max_traded_notional
);
define_overrides!(RateOverrides, RateLimits, u32, session_rate, firm_rate, mass_cancel_rate);

/// An operator's intervention. Each partition applies it separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum OperatorAction {
    /// Cancels the orders that match every filter that is given.
    MassCancel {
        /// Only this firm's orders.
        firm: Option<FirmId>,
        /// Only this session's orders.
        session: Option<SessionId>,
        /// Only this instrument's orders.
        symbol: Option<Symbol>,
    },
    /// Sets the operator's kill switch, which the firm cannot release.
    KillSwitch {
        /// The firm.
        firm: FirmId,
        /// `false` releases only the operator's switch, and leaves the firm's own as it is.
        is_engaged: bool,
    },
    /// Centers an instrument's price controls on `price`, until its next trade. The result is 1 in
    /// the partition that lists `symbol`, if an order could have that price, and otherwise 0.
    SetReferencePrice {
        /// The instrument.
        symbol: Symbol,
        /// The new reference price.
        price: Price,
    },
    /// Cancels one order, if it is open.
    CancelOrder {
        /// The instrument.
        symbol: Symbol,
        /// The owner.
        session: SessionId,
        /// The order's current id.
        order_id: OrderId,
    },
    /// Like `CancelOrder`, but only if the order is still the one that the operator has listed.
    CancelListedOrder {
        /// The instrument.
        symbol: Symbol,
        /// The owner.
        session: SessionId,
        /// The order's id, which its member can use again.
        order_id: OrderId,
        /// The sequence number of the event that gave the order its queue position, apart from refills.
        reference: crate::Sequence,
    },
    /// From rules version 5: like `CancelOrder`, for the order that had `order_id` when a
    /// `CancelListedOrder` found nothing, however often it has been replaced since.
    CancelTracedOrder {
        /// The instrument.
        symbol: Symbol,
        /// The owner.
        session: SessionId,
        /// The order's id after the event `sequence`.
        order_id: OrderId,
        /// The instrument's last sequence number at that `CancelListedOrder`.
        sequence: crate::Sequence,
    },
}

/// Bounds the work of one command, during which its partition does nothing else. 0 means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkLimits {
    /// The trades and self-trade cancels of an incoming order, after which its remainder is canceled.
    pub max_fill_count: u32,
    /// A mass cancel that may select more orders runs in steps.
    pub max_atomic_cancel_count: u32,
    /// The orders that one of those steps cancels.
    pub cancel_step_length: u32,
}

impl WorkLimits {
    /// The limits with the default settings. Each takes up to about 2 ms.
    pub const STANDARD: Self =
        Self { max_fill_count: 2000, max_atomic_cancel_count: 8192, cancel_step_length: 1024 };
}

/// A journaled change to a partition's protection state that is not a member request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProtectionEvent {
    /// A connection of `session` attached.
    Attached {
        /// The session.
        session: SessionId,
        /// Its firm.
        firm: FirmId,
        /// What its login asked for.
        policy: crate::DisconnectPolicy,
        /// The node of the connection's gateway.
        node: crate::NodeId,
    },
    /// The limits of firms that have none of their own changed.
    DefaultLimits(RiskLimits),
    /// A firm got its own limits, or returned to the default ones.
    FirmLimits(FirmId, Option<RiskLimits>),
    /// One side of a trade in this instrument is told that it is broken.
    BrokenSide(Symbol, SessionId, crate::BrokenExecution),
    /// An operator intervened.
    Operator(OperatorAction),
    /// One session of a batch whose orders are canceled together, after the last of these records.
    SessionEnded {
        /// The session.
        session: SessionId,
        /// Whether its login was revoked. Otherwise its grace period expired.
        is_revoked: bool,
        /// Whether it is the last of the batch.
        is_last: bool,
    },
    /// A login has other permissions than the session's previous one.
    Permissions(SessionId, crate::Permissions),
    /// The partition's shares of the credit limits changed.
    Credit(crate::CreditEvent),
    /// The limits of one command's work changed.
    WorkLimits(WorkLimits),
    /// The next request is a mass cancel with this lower `max_atomic_cancel_count`, because its firm's
    /// last ones have used the whole.
    AtomicCancelLimit(u32),
    /// A large mass cancel continues. It is complete if it finds fewer than `max_count` orders.
    CancelStep {
        /// Counts the partition's large mass cancels from 1. Each session of a batch has its own.
        job_number: u64,
        /// The most orders that it cancels now.
        max_count: u64,
    },
    /// A withdrawal of quotes or a large mass cancel of all firms cancels this order next. Its only
    /// `CancelStep` completes it.
    JobCancel {
        /// See [`CancelStep`](Self::CancelStep).
        job_number: u64,
        /// The order's instrument.
        symbol: Symbol,
        /// Its owner.
        session: SessionId,
        /// The owner's name for it.
        order_id: crate::OrderId,
    },
    /// The firm's fills have reached its limits in the product of this instrument. The withdrawal follows.
    QuoteTrigger(FirmId, Symbol),
    /// The instrument's next indicative price omits this order, which an uncross would cancel.
    OmittedOrder(Symbol, SessionId, crate::OrderId),
}

/// A copy of a report to one of a firm's sessions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCopy {
    /// Position among the firm's reports from the symbol's partition: gap-free, starting at 1.
    pub number: u64,
    /// The session that received the report.
    pub session: SessionId,
    /// The report.
    pub report: Report,
    /// `None` unless the report concerns a FIX order or request.
    pub names: Option<Box<crate::OrderNames>>,
}
