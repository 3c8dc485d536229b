//! What the clients sent and received, independent of the wire protocol.
//!
//! Times are nanoseconds since the Unix epoch, and prices are in units of 0.0001.
#![allow(
    missing_docs,
    reason = "fields and values have the names that docs/members/protocol.md defines"
)]

use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::time::{SystemTime, UNIX_EPOCH};

pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1_000_000_000;
/// One currency unit as a price.
pub const UNIT_PRICE: u64 = 10_000;

pub(crate) fn read_clock() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970").as_nanos() as u64
}

pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

fn compute_fnv_hash(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xCBF2_9CE4_8422_2325_u64, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01B3)
    })
}

/// The names of over eight characters, by key.
static LONG_NAMES: std::sync::Mutex<std::collections::BTreeMap<[u8; 8], String>> =
    std::sync::Mutex::new(std::collections::BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Symbol(pub [u8; 8]);

impl Symbol {
    /// For a message without a symbol, such as a FIX `OrderCancelReject`.
    pub(crate) const NONE: Self = Self([0; 8]);

    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        let text = text.trim_ascii_end();
        let mut bytes = [0; 8];
        if let Some(prefix) = bytes.get_mut(..text.len()) {
            prefix.copy_from_slice(text);
            return Some(Self(bytes));
        }
        bytes = compute_fnv_hash(text).to_le_bytes();
        let product = text.split(|&byte| byte == b' ').next()?;
        bytes[..3].copy_from_slice(&compute_fnv_hash(product).to_le_bytes()[..3]);
        bytes[0] = bytes[0] & 0x3f | 0x80;
        let name = str::from_utf8(text).ok().filter(|name| name.len() <= 32)?;
        LONG_NAMES.lock().unwrap().entry(bytes).or_insert_with(|| name.to_owned());
        Some(Self(bytes))
    }

    pub(crate) fn get_key(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// ITCH omits such an instrument.
    pub(crate) fn has_long_name(self) -> bool {
        self.0[0] >= 0x80
    }

    pub(crate) fn create_wildcard(partition: usize) -> Self {
        Self::parse(format!("*{partition}").as_bytes()).expect("partition has at most four digits")
    }

    /// Only a market maker or the broker trades such an instrument.
    pub fn is_in_product(self) -> bool {
        self.has_long_name() && format!("{self:?}").contains(' ')
    }

    pub fn is_quoted(self) -> bool {
        self.is_in_product() && format!("{self:?}").starts_with('Q')
    }

    pub fn is_wildcard(self) -> bool {
        self.0[0] == b'*'
    }

    pub(crate) fn get_partition(self, partition_count: usize) -> usize {
        if self.is_wildcard() {
            return format!("{self:?}")[1..].parse().unwrap_or(0) % partition_count;
        }
        let mut bytes = self.0;
        if self.has_long_name() {
            bytes[3..].fill(0);
        }
        let hash = compute_fnv_hash(&bytes);
        (hash ^ hash >> 32) as u32 as usize % partition_count
    }
}

impl fmt::Debug for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.has_long_name()
            && let Some(name) = LONG_NAMES.lock().unwrap().get(&self.0)
        {
            return formatter.write_str(name);
        }
        formatter.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

/// Defines an enumeration with its values in the native protocol.
macro_rules! define_enumeration {
    ($name:ident { $($variant:ident = $value:literal),+ }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum $name { $($variant = $value),+ }

        impl $name {
            pub(crate) fn decode(value: u8) -> Option<Self> {
                match value { $($value => Some(Self::$variant),)+ _ => None }
            }
        }
    };
}

define_enumeration!(Side { Buy = 1, Sell = 2 });
define_enumeration!(TimeInForce {
    Day = 1, ImmediateOrCancel = 2, FillOrKill = 3, GoodTillCancel = 4, AtTheClose = 6, GoodTillDate = 7
});
define_enumeration!(SelfTradePrevention {
    Default = 0, Off = 1, CancelIncoming = 2, CancelResting = 3, CancelBoth = 4
});
// The workload gives no cause for the other values of these, so they are protocol errors.
define_enumeration!(Liquidity { Maker = 1, Taker = 2, Auction = 3 });
define_enumeration!(CancelReason {
    Requested = 1, Unfilled = 2, SelfTrade = 4, FillLimit = 6, MassCancel = 32, Disconnected = 33, KillSwitch = 34
});
define_enumeration!(RejectReason {
    UnknownOrder = 3, Halted = 6, AuctionInProgress = 14, KillSwitch = 32, TradedNotionalLimit = 36,
    NotPermitted = 48
});
define_enumeration!(TradingPhase { Continuous = 4, Halted = 6, ReopeningAuction = 7 });

impl Side {
    pub(crate) fn parse_letter(text: &[u8]) -> Option<Self> {
        match text {
            b"B" => Some(Self::Buy),
            b"S" => Some(Self::Sell),
            _ => None,
        }
    }

    /// Returns a key that sorts this side's better prices first.
    pub(crate) fn rank_price(self, price: u64) -> u64 {
        if self == Self::Buy { !price } else { price }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NewOrder {
    /// `None` for a market order.
    pub price: Option<u64>,
    pub quantity: u64,
    pub time_in_force: TimeInForce,
    pub display_quantity: u32,
    pub is_post_only: bool,
    pub self_trade_prevention: SelfTradePrevention,
    pub conditions: OrderConditions,
}

/// The fields of `NewOrderWithTerms` that affect matching. In each, 0 stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OrderConditions {
    pub stop_price: u64,
    pub min_quantity: u32,
    pub self_trade_group: u32,
    /// In days since 1970.
    pub expire_date: u16,
}

impl NewOrder {
    /// Returns a plain limit order that also trades with its own firm's orders.
    pub(crate) fn create_crossing(price: u64, quantity: u64, time_in_force: TimeInForce) -> Self {
        Self {
            price: Some(price),
            quantity,
            time_in_force,
            display_quantity: 0,
            is_post_only: false,
            self_trade_prevention: SelfTradePrevention::Off,
            conditions: OrderConditions::default(),
        }
    }

    pub(crate) fn can_rest(&self) -> bool {
        self.price.is_some()
            && matches!(
                self.time_in_force,
                TimeInForce::Day | TimeInForce::GoodTillCancel | TimeInForce::GoodTillDate
            )
    }

    /// Returns whether the order waits outside the book from its entry.
    pub(crate) fn is_waiting(&self) -> bool {
        self.conditions.stop_price > 0 || self.time_in_force == TimeInForce::AtTheClose
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    New(NewOrder),
    Cancel {
        order_id: u64,
    },
    Replace {
        order_id: u64,
        price: u64,
        quantity: u64,
        /// Otherwise the order gets the request's id.
        keeps_id: bool,
    },
    /// Both sides of the session's orders in one instrument.
    MassCancel,
    /// The firm's own switch, in the partition of a wildcard symbol.
    KillSwitch {
        is_engaged: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    /// Also the order id that a new order or replace assigns.
    pub id: u64,
    pub symbol: Symbol,
    pub side: Side,
    pub action: Action,
}

/// An order's trades so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Totals {
    pub executed_quantity: u64,
    pub average_price: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReportBody {
    Accepted {
        side: Side,
        order: NewOrder,
    },
    Replaced {
        side: Side,
        new_order_id: u64,
        price: u64,
        open_quantity: u64,
        totals: Totals,
    },
    Canceled {
        side: Side,
        quantity: u64,
        totals: Totals,
        reason: CancelReason,
    },
    Executed {
        side: Side,
        price: u64,
        quantity: u64,
        open_quantity: u64,
        totals: Totals,
        liquidity: Liquidity,
    },
    Rejected {
        reason: RejectReason,
    },
    Triggered {
        side: Side,
        open_quantity: u64,
    },
    MassCanceled {
        count: u64,
    },
    KillSwitchState {
        count: u64,
        is_engaged: bool,
    },
}

/// A field that the message lacks is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report {
    pub symbol: Symbol,
    pub sequence: u64,
    pub request_id: u64,
    pub order_id: u64,
    pub body: ReportBody,
}

impl Report {
    /// Returns the order id that is no longer live after this report.
    pub(crate) fn get_removed_order_id(&self) -> Option<u64> {
        use ReportBody::{Canceled, Executed, Replaced};
        matches!(self.body, Replaced { .. } | Canceled { .. } | Executed { open_quantity: 0, .. })
            .then_some(self.order_id)
    }
}

/// How a protocol identifies a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReportHeader {
    Native { number: u64, timestamp: u64 },
    Fix { exec_id_hash: u64, is_possible_duplicate: bool },
}

#[derive(Clone, Copy, Debug)]
pub enum SessionEvent {
    /// `offline_duration` is the time since the session's previous connection last had input.
    LoggedIn {
        last_report_number: u64,
        offline_duration: u64,
    },
    /// `deadline` is the latest time at which the venue may sequence the request, if it is known.
    Sent {
        request: Request,
        deadline: Option<u64>,
    },
    /// A FIX engine has sent this replace again, with or without an outcome.
    ReplaceResent {
        request_id: u64,
        order_id: u64,
    },
    Refused {
        request_id: u64,
        reason: &'static str,
    },
    Reported {
        header: ReportHeader,
        report: Report,
    },
    ReplayComplete {
        last_report_number: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FeedBody {
    Added { side: Side, price: u64, quantity: u64 },
    Executed { reference: u64, price: u64, quantity: u64 },
    Reduced { reference: u64, open_quantity: u64, canceled_quantity: u64 },
    Replaced { reference: u64, price: u64, quantity: u64 },
    Deleted { reference: u64 },
    Unchanged,
    PhaseChanged { phase: TradingPhase },
    Imbalance { price: u64, paired_quantity: u64, buy_surplus: i64 },
    AuctionExecuted { reference: u64, price: u64, quantity: u64, side: Side },
    Uncrossed { price: u64, quantity: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FeedMessage {
    pub number: u64,
    pub timestamp: u64,
    pub symbol: Symbol,
    pub sequence: u64,
    pub body: FeedBody,
}

#[derive(Clone, Copy, Debug)]
pub struct DropCopy {
    pub number: u64,
    pub session: u32,
    pub header: ReportHeader,
    pub report: Report,
}

/// Evidence that an instrument was in `phase` at some time in a range.
#[derive(Clone, Copy, Debug)]
pub struct PhaseObservation {
    pub symbol: Symbol,
    pub phase: TradingPhase,
    pub start_time: u64,
    pub end_time: u64,
}

/// One subscriber's copy of a channel, from number 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FeedStream {
    /// Leaves a silent or stale replica.
    Live,
    /// Stays at a paused or cut-off replica, and so receives what a deposed leader publishes.
    Pinned,
    /// Read from the replica in `zone` after the load.
    Replay { zone: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DisplayedOrder {
    pub symbol: Symbol,
    pub side: Side,
    pub price: u64,
    pub quantity: u64,
}

/// A change of the displayed book, as ITCH states it.
#[derive(Clone, Copy, Debug)]
pub enum BookChange {
    Add { reference: u64, order: DisplayedOrder },
    Execute { reference: u64, quantity: u64 },
    Reduce { reference: u64, quantity: u64 },
    Replace { reference: u64, new_reference: u64, price: u64, quantity: u64 },
    Delete { reference: u64 },
}

/// A row of `lotus journal export`.
#[derive(Clone, Copy, Debug, Hash)]
pub enum JournalRow {
    /// `sequence` and `timestamp` are 0 for a rejection or mass cancel.
    Request { session: u32, request: Request, sequence: u64, timestamp: u64 },
    /// `orders` has the session and order id of the maker, then of the taker.
    Trade { symbol: Symbol, sequence: u64, price: u64, quantity: u64, orders: [(u32, u64); 2] },
}

/// The id of an offer quote is the next one.
pub const BID_QUOTE_ID: u64 = 9_000_000_000_000_000_001;

/// A quote has all of its open quantity displayed.
pub type Quote = DisplayedOrder;

/// What a market maker's report says about its quotes.
#[derive(Clone, Copy, Debug)]
pub enum QuoteReport {
    Applied {
        request_id: u64,
    },
    Rejected {
        symbol: Symbol,
        side: Side,
    },
    /// A fill or cancel has left this open quantity.
    Reduced {
        symbol: Symbol,
        side: Side,
        quantity: u64,
    },
    /// A part of a mass status.
    Listed {
        quote: Option<Quote>,
        is_last: bool,
    },
    Other,
}

#[derive(Clone, Debug)]
pub enum QuoteEvent {
    LoggedIn,
    /// A mass quote, with each instrument at most once.
    Sent {
        request_id: u64,
        quotes: Vec<Quote>,
    },
    Refused {
        request_id: u64,
    },
    Reported {
        number: u64,
        report: QuoteReport,
    },
    ReplayComplete,
}

/// A request of the broker's sessions. All their orders have the price 1, so a quantity is also a
/// value in currency units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BrokerAction {
    Order {
        quantity: u64,
    },
    Cancel,
    /// With the scope `Firm`.
    MassCancel,
    KillSwitch {
        is_engaged: bool,
    },
    GroupKillSwitch {
        group: usize,
        is_engaged: bool,
    },
    RemoveCreditLimit,
    RiskStatus,
}

#[derive(Clone, Copy, Debug)]
pub enum BrokerReport {
    Accepted {
        quantity: u64,
    },
    Executed {
        quantity: u64,
    },
    Canceled {
        quantity: u64,
        reason: CancelReason,
    },
    Rejected {
        reason: RejectReason,
    },
    MassCanceled,
    KillSwitchState,
    /// Its values are prices.
    RiskState {
        traded_value: u64,
        open_value: u64,
        granted_value: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum BrokerEvent {
    /// `has_common_clock` says that the timestamps of different partitions are comparable.
    LoggedIn {
        has_common_clock: bool,
    },
    Sent {
        request_id: u64,
        partition: usize,
        action: BrokerAction,
    },
    Refused {
        request_id: u64,
        lacks_credit: bool,
    },
    /// `request_id` is 0 in a `RiskState` before or after the load.
    Reported {
        partition: usize,
        number: u64,
        timestamp: u64,
        request_id: u64,
        report: BrokerReport,
    },
    ReplayComplete {
        partition: usize,
    },
    /// The group's drop copy has the report `number` of a session, which should be its own.
    Copied {
        partition: usize,
        number: u64,
        is_own: bool,
    },
}

/// One observation about one partition. Each client's records are in order.
#[derive(Clone, Debug)]
pub enum Record {
    Session {
        session: u32,
        time: u64,
        event: SessionEvent,
    },
    Feed {
        stream: FeedStream,
        message: FeedMessage,
    },
    Itch {
        tracking_number: u16,
        time_of_day: u64,
        change: BookChange,
    },
    /// The channel after the load: each order with its reference, in the order of arrival.
    Snapshot {
        next_number: u64,
        orders: Vec<(u64, DisplayedOrder)>,
    },
    DropCopy(DropCopy),
    Quote {
        session: u32,
        event: QuoteEvent,
    },
    /// A credit limit spans the venue, so the checker of partition 0 gets those of all partitions.
    Broker {
        group: usize,
        event: BrokerEvent,
    },
    /// An operator's command has succeeded.
    Phase(PhaseObservation),
    Journal(JournalRow),
    /// From `time`, the gap between acknowledgements is limited or not.
    GapLimit {
        time: u64,
        is_active: bool,
    },
    /// A message that the manual does not allow.
    ProtocolError(String),
}
