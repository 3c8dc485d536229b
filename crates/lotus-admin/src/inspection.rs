//! The requests and responses with which the web console reads a node.

use crate::broadcast::call_all_nodes;
use lotus_config::ClusterConfig;
use lotus_partition::MarketStatus;
use lotus_runtime::{HistogramSnapshot, Time, TimelineEvent};
use lotus_types::{Symbol, TradingPhase};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// The most trades in an [`InstrumentView`].
pub const MAX_RECENT_TRADE_COUNT: usize = 20;

/// The body of `POST /sample`: how much of the node's timeline the caller has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SampleCursor {
    /// Identifies one start of the node. After another, `event_number` is ignored.
    pub start_id: u64,
    /// The last event.
    pub event_number: u64,
}

/// The answer to `POST /sample`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSample {
    /// The body of the next request.
    pub cursor: SampleCursor,
    /// The node's monotonic time.
    pub time: Time,
    /// Counts by family and label value.
    pub counters: BTreeMap<String, BTreeMap<String, u64>>,
    /// Latencies by stage.
    pub stages: BTreeMap<String, HistogramSnapshot>,
    /// The next events.
    pub events: Vec<TimelineEvent>,
    /// The partitions that the node leads.
    pub markets: Vec<MarketStatus>,
}

/// The body of `POST /instrument`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InstrumentQuery {
    /// The instrument.
    pub symbol: String,
    /// Trades up to this feed number are omitted.
    #[serde(default)]
    pub after_feed_number: u64,
    /// Whether to recompute the trades from the log, instead of reading them from memory.
    #[serde(default)]
    pub replays_log: bool,
}

/// The answer to `POST /instrument`. Prices and quantities are decimal text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstrumentView {
    /// The partition's last feed message that the view reflects.
    pub feed_number: u64,
    /// The instrument's phase.
    pub phase: TradingPhase,
    /// Whether it is delisted, which its phase shows as a halt.
    pub is_delisted: bool,
    /// The price of its last trade.
    pub last_price: Option<String>,
    /// The number of resting orders.
    pub order_count: usize,
    /// Price and quantity of the ten best levels, including hidden quantity.
    pub bids: Vec<(String, String)>,
    /// Like `bids`.
    pub offers: Vec<(String, String)>,
    /// The latest trades, newest first.
    pub trades: Vec<TradeView>,
    /// The trades that were broken after the query's `after_feed_number`.
    pub broken_sequences: Vec<lotus_types::Sequence>,
    /// Whether the node has every message after `after_feed_number` in memory. Otherwise a break or
    /// a new generation may have voided an earlier trade.
    pub is_contiguous: bool,
    /// Whether the node lacks recent messages, as after its restart, so `replays_log` may find more.
    pub needs_replay: bool,
}

/// Returns whether the newest replica that answers has a trade in `symbol`.
pub fn has_traded(config: &ClusterConfig, symbol: Symbol) -> bool {
    let query = InstrumentQuery {
        symbol: symbol.to_string(),
        after_feed_number: u64::MAX,
        replays_log: false,
    };
    let views =
        call_all_nodes(config, NODE_TIMEOUT, |client| client.post_json("/instrument", &query));
    let newest = views
        .unwrap_or_default()
        .into_values()
        .max_by_key(|view: &InstrumentView| view.feed_number);
    newest.is_some_and(|view| view.last_price.is_some())
}

/// A trade that stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TradeView {
    /// The number of its feed message.
    pub feed_number: u64,
    /// Its trade id within the instrument.
    pub sequence: lotus_types::Sequence,
    /// Unix time in milliseconds.
    pub time_ms: u64,
    /// Its price.
    pub price: String,
    /// Its quantity.
    pub quantity: String,
}
