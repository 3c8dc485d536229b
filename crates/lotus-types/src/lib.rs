//! Trading vocabulary shared by the Lotus Exchange crates.
//!
//! This crate holds plain data and no matching logic, so the engine and the independent checker
//! can both depend on it. The journal stores several of these types through `serde`: the order of
//! fields and variants is part of the journal format, and new variants go last.

mod admission;
mod amount;
mod audit;
mod cache;
mod credit;
mod date;
mod disconnect;
mod encoded_label;
mod encoding;
mod feed;
mod fork;
mod gateway;
mod label;
mod market;
mod node;
mod permissions;
mod protection;
mod quote;
mod reductions;
mod report;
mod request;
mod restriction;
mod scalar;
mod secret;
mod send_limiter;
mod shard_layout;
mod symbol;
mod terms;
mod trade_break;
mod versions;

pub use admission::{OrderingClass, RateClass};
pub use amount::Amount;
pub use audit::{AppliedRequest, JournalRecord};
pub use cache::prefetch;
pub use credit::{
    CreditEvent, CreditLimit, CreditTransfers, LimitChange, RiskState, TOTAL_CREDIT_SHARE,
};
pub use date::{BusinessDate, DateError};
pub use disconnect::{DisconnectPolicy, DisconnectTimeouts, GRACE_PERIOD_RANGE};
pub use encoded_label::{
    EncodedOrderLabel, EncodedReportLabels, EncodedRequestLabel, OrderLabelFields, ReportDetails,
};
pub use encoding::append_encoded;
pub use feed::{FeedEvent, FeedMessage};
pub use fork::{Fork, GenerationId, GenerationList, SiteToken};
pub use gateway::GatewayId;
pub use label::{
    Account, ClientOrderId, FinalStatus, FinishedOrder, LabeledReport, LastLabeledRequest,
    MAX_CLIENT_ORDER_ID_LENGTH, MAX_SENDING_TIME_LEAD, MarkedSide, OrderLabel, OrderNames,
    ReportLabels, RequestKind, RequestLabel, RestatedTerms, TargetState,
};
pub use market::{
    Auction, BookControl, DayBoundary, SettingsChange, TradeBreak, TradingPhase, TradingRules,
    Transition,
};
pub use node::NodeId;
pub use permissions::{LoginRoles, ParseRolesError, Permissions, RiskScope};
pub use protection::{
    CancelScope, DropCopy, LimitKind, OperatorAction, ProtectionAction, ProtectionEvent,
    RateLimits, RateOverrides, RiskLimits, RiskOverrides, WorkLimits,
};
pub use quote::{MAX_QUOTE_ENTRY_COUNT, QuoteEntry, QuoteLimits};
pub use reductions::{charge_bytes, charge_reductions, get_reduction_count};
pub use report::{
    BrokenExecution, CancelReason, Liquidity, RefuseReason, RejectReason, Report, ReportKind,
};
pub use request::{
    Action, Instrument, OrderOptions, Origin, Request, SelfTradePrevention, Side, TimeInForce,
};
pub use restriction::{
    CommandIds, CommandSubject, RestrictionChange, RestrictionOperation, RestrictionScope,
    Restrictions,
};
pub use scalar::{
    AveragePrice, FirmId, OrderId, ParsePriceError, PartitionId, Price, Quantity, RequestId,
    RiskGroupId, Sequence, SessionId, Timestamp,
};
pub use secret::{LoginVersion, ParseSecretError, Secret};
pub use send_limiter::SendLimiter;
pub use shard_layout::ShardLayout;
#[cfg(feature = "testing")]
pub use symbol::replace_hidden_key;
pub use symbol::{
    MAX_INSTRUMENT_COUNT, MAX_NAME_LENGTH, MAX_PARTITION_COUNT, PROBE_ORDER, ParseSymbolError,
    PendingNames, ProductKey, StatedName, Symbol,
};
pub use terms::{Capacity, OrderTerms, ShortSale};
pub use trade_break::{
    BreakAttempt, BreakCommand, BrokenSide, CrossTrade, OrderChange, OrderDetails,
};
pub use versions::{FIRST_CLUSTER_VERSION, MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION};
