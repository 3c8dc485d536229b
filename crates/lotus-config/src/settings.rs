//! Tunable values. To add one, add a field, its default and its row in `docs/operators/configuration.md`.
//! It belongs to the whole venue unless `NODE_KEYS` in `setting_keys.rs` lists it.

use crate::RemovedSetting;
use crate::market_data::{deserialize_line, deserialize_networks};
use crate::{Schedule, percentage};
use lotus_types::{RateLimits, RiskLimits, SelfTradePrevention, TradingRules};
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

/// When a replica counts an entry as stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    /// Synced to disk: acknowledged orders survive a power loss on every node.
    Synced,
    /// Written to the operating system: acknowledged orders survive the loss of any one node.
    Written,
}

/// The `[settings]` table of the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// When a replica counts an entry as stored.
    pub durability: Durability,
    /// An order or replace that cannot be sequenced within this time of its arrival is refused.
    #[serde(with = "duration_text")]
    pub order_deadline: Duration,
    /// How long a cancel is held during a failover before it is refused.
    #[serde(with = "duration_text")]
    pub cancel_deadline: Duration,
    /// Interval of member heartbeats. A session that is silent for three of them is logged out.
    #[serde(with = "duration_text")]
    pub session_heartbeat_interval: Duration,
    /// Whether the day orders of a session that stays disconnected are canceled, if its login asks.
    pub cancel_on_disconnect: bool,
    /// How long such a session may be without a connection.
    #[serde(with = "duration_text")]
    pub disconnect_grace_period: Duration,
    /// The default of [`RiskLimits::max_order_quantity`].
    pub max_order_quantity: u64,
    /// The default of [`RiskLimits::max_order_notional`].
    pub max_order_notional: u64,
    /// The default of [`RiskLimits::max_open_orders`].
    pub max_open_orders: u64,
    /// The default of [`RiskLimits::max_traded_notional`].
    pub max_traded_notional: u64,
    /// The default of [`RateLimits::session_rate`].
    pub session_rate: u32,
    /// The default of [`RateLimits::firm_rate`].
    pub firm_rate: u32,
    /// The default of [`RateLimits::mass_cancel_rate`].
    pub mass_cancel_rate: u32,
    /// Raises the limits of prices and quantities from those of ITCH to 10^15. It is off because
    /// the venue then has no ITCH feed; turn it on, when the cluster is created, for instruments
    /// such as cryptocurrencies (`journal/itch-encoding.md`).
    pub extended_range: bool,
    /// Applies to orders that do not choose a mode.
    pub self_trade_prevention: SelfTradePrevention,
    /// Whether `price_band`, `market_protection`, `volatility_band` and `auction_collar` apply.
    pub price_bands: bool,
    /// See [`TradingRules::price_band_bps`].
    #[serde(with = "percentage")]
    pub price_band: u16,
    /// See [`TradingRules::market_protection_bps`].
    #[serde(with = "percentage")]
    pub market_protection: u16,
    /// See [`TradingRules::volatility_band_bps`].
    #[serde(with = "percentage")]
    pub volatility_band: u16,
    /// How long the volatility band keeps its anchor price.
    #[serde(with = "duration_text")]
    pub volatility_window: Duration,
    /// Length of the auction after a volatility halt or an operator's resume.
    #[serde(with = "duration_text")]
    pub reopening_auction: Duration,
    /// See [`TradingRules::auction_collar_bps`].
    #[serde(with = "percentage")]
    pub auction_collar: u16,
    /// Length of one extension of an auction whose price is outside the collar.
    #[serde(with = "duration_text")]
    pub auction_extension: Duration,
    /// How often each instrument in an auction publishes its indicative price.
    #[serde(with = "duration_text")]
    pub imbalance_interval: Duration,
    /// The most trades of one incoming order, after which its remainder is canceled.
    pub max_fills_per_order: u32,
    /// When the market opens and closes. Without one, only an operator changes its phase.
    pub schedule: Option<Schedule>,
    /// MoldUDP64 destinations of ITCH channel 0 on line A. Channel n adds n to the port.
    #[serde(deserialize_with = "deserialize_line")]
    pub itch_line_a: Vec<SocketAddr>,
    /// The same for line B, which another replica sends.
    #[serde(deserialize_with = "deserialize_line")]
    pub itch_line_b: Vec<SocketAddr>,
    /// Line A of the native encoding.
    #[serde(deserialize_with = "deserialize_line")]
    pub native_v2_line_a: Vec<SocketAddr>,
    /// Line B of the native encoding.
    #[serde(deserialize_with = "deserialize_line")]
    pub native_v2_line_b: Vec<SocketAddr>,
    /// A line of member protocol 1.
    #[serde(skip_serializing)]
    pub native_line_a: RemovedSetting,
    /// A line of member protocol 1.
    #[serde(skip_serializing)]
    pub native_line_b: RemovedSetting,
    /// Hop limit of multicast packets.
    pub multicast_ttl: u8,
    /// The networks whose MoldUDP64 re-requests are answered.
    #[serde(deserialize_with = "deserialize_networks")]
    pub rerequest_sources: Vec<ipnet::IpNet>,
    /// The most re-requests per second that a node answers for one address.
    pub rerequest_rate: u32,
    /// Interval of heartbeats between nodes.
    #[serde(with = "duration_text")]
    pub peer_heartbeat_interval: Duration,
    /// Lower bound of the adaptive timeout after which a silent node is suspected.
    #[serde(with = "duration_text")]
    pub failure_timeout: Duration,
    /// How long a replica without a leader waits before it campaigns without a suspicion.
    #[serde(with = "duration_text")]
    pub election_timeout: Duration,
    /// How long a partition's preferred leader must be healthy before leadership returns to it.
    #[serde(with = "duration_text")]
    pub leader_return_delay: Duration,
    /// The voters of each partition: 3 or 5.
    pub replicas: u8,
    /// How long a node must be down before its replicas are rebuilt on other nodes.
    #[serde(with = "duration_text")]
    pub heal_delay: Duration,
    /// The least load, in feed messages per second, that moving a leader must take off a node.
    pub balance_threshold: u32,
    /// Size of one write-ahead log segment, in bytes.
    #[serde(with = "size_text")]
    pub journal_segment_size: u64,
    /// Where each node copies the journal of closed days, relative to the cluster file.
    pub archive_directory: Option<std::path::PathBuf>,
    /// The closed days that stay in the data directories; all of them if it is absent.
    pub retained_days: Option<u32>,
    /// Allows `retained_days` without two archived copies, which frees the most space but deletes
    /// the only record of older trades. For test venues (`journal/retention-and-backup.md`).
    pub discard_unarchived_days: bool,
    /// The available disk space, in bytes, below which a node raises an alert.
    #[serde(with = "size_text")]
    pub disk_warning_size: u64,
    /// The available disk space, in bytes, that is reserved for cancels.
    #[serde(with = "size_text")]
    pub disk_reserve_size: u64,
    /// The scheduler threads of each node. Without it, they follow the machine's cores.
    #[serde(
        deserialize_with = "deserialize_thread_count",
        skip_serializing_if = "Option::is_none"
    )]
    pub threads: Option<usize>,
    /// Whether the scheduler spins instead of sleeping while requests are frequent and its core is
    /// uncontended. It lowers the median acknowledgement by about 0.3 ms (`journal/io-loop.md`).
    /// It is off because a loaded node then uses a whole core, which would exhaust a container's
    /// CPU quota; turn it on where each node can have a core.
    pub busy_poll: bool,
    /// Whether the admin API accepts faults. For test clusters only.
    pub fault_injection: bool,
    /// Allows fewer than three zones, where losing one node can lose acknowledged orders.
    pub development: bool,
    /// Declares the network private, so that listeners beyond loopback do not use TLS.
    pub private_network: bool,
    /// Whether every listener uses TLS, whatever its address and `private_network`. It is off
    /// because loopback traffic does not leave the machine and TLS costs CPU time
    /// (`journal/tls.md`); turn it on to test members' TLS or to measure that cost locally.
    pub force_tls: bool,
}

fn deserialize_thread_count<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<usize>, D::Error> {
    const MAX_COUNT: usize = lotus_types::ShardLayout::MAX_SHARD_COUNT;
    match usize::deserialize(deserializer)? {
        count @ 1..=MAX_COUNT => Ok(Some(count)),
        count => Err(serde::de::Error::custom(format!("expected 1 to {MAX_COUNT}, not {count}"))),
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            durability: Durability::Synced,
            order_deadline: Duration::from_millis(5),
            cancel_deadline: Duration::from_secs(1),
            session_heartbeat_interval: Duration::from_secs(10),
            cancel_on_disconnect: true,
            disconnect_grace_period: Duration::from_secs(10),
            max_order_quantity: 1_000_000,
            max_order_notional: 20_000_000,
            max_open_orders: 100_000,
            max_traded_notional: 0,
            session_rate: 10_000,
            firm_rate: 50_000,
            mass_cancel_rate: 250,
            extended_range: false,
            self_trade_prevention: SelfTradePrevention::CancelIncoming,
            price_bands: true,
            price_band: 2000,
            market_protection: 500,
            volatility_band: 1000,
            volatility_window: Duration::from_mins(5),
            reopening_auction: Duration::from_mins(2),
            auction_collar: 1000,
            auction_extension: Duration::from_mins(2),
            imbalance_interval: Duration::from_secs(1),
            max_fills_per_order: lotus_types::WorkLimits::STANDARD.max_fill_count,
            schedule: None,
            itch_line_a: Vec::new(),
            itch_line_b: Vec::new(),
            native_v2_line_a: Vec::new(),
            native_v2_line_b: Vec::new(),
            native_line_a: RemovedSetting::default(),
            native_line_b: RemovedSetting::default(),
            multicast_ttl: 1,
            rerequest_sources: vec![
                IpAddr::from(Ipv4Addr::LOCALHOST).into(),
                IpAddr::from(Ipv6Addr::LOCALHOST).into(),
            ],
            rerequest_rate: 5000,
            peer_heartbeat_interval: Duration::from_millis(15),
            failure_timeout: Duration::from_millis(60),
            election_timeout: Duration::from_millis(500),
            leader_return_delay: Duration::from_secs(10),
            replicas: 3,
            heal_delay: Duration::from_secs(10),
            balance_threshold: 10_000,
            journal_segment_size: 16 << 20,
            archive_directory: None,
            retained_days: None,
            discard_unarchived_days: false,
            disk_warning_size: 4 << 30,
            disk_reserve_size: 512 << 20,
            threads: None,
            busy_poll: false,
            fault_injection: false,
            development: false,
            private_network: false,
            force_tls: false,
        }
    }
}

impl Settings {
    /// Returns whether `retained_days` can expire no day on nodes with these settings.
    pub fn lacks_archive_directory(&self) -> bool {
        self.retained_days.is_some()
            && self.archive_directory.is_none()
            && !self.discard_unarchived_days
    }

    /// Checks the bounds that stored settings are exempt from, because earlier releases had none.
    pub(crate) fn check_new_values(&self) -> Result<(), String> {
        let maximum = lotus_types::CreditLimit::MAX_NEW_NOTIONAL;
        match self.max_traded_notional <= maximum {
            true => Ok(()),
            false => Err(format!("{} exceeds the maximum of {maximum}", self.max_traded_notional)),
        }
    }

    /// Turns off cancel on disconnect, self-trade prevention, price bands, risk limits and throttles.
    pub fn disable_protection(&mut self) {
        (self.self_trade_prevention, self.price_bands) = (SelfTradePrevention::Off, false);
        self.cancel_on_disconnect = false;
        (self.max_order_quantity, self.max_order_notional) = (0, 0);
        (self.max_open_orders, self.max_traded_notional) = (0, 0);
        (self.session_rate, self.firm_rate, self.mass_cancel_rate) = (0, 0, 0);
    }

    /// Returns the limits on the orders of a firm that has none of its own.
    pub fn get_risk_limits(&self) -> RiskLimits {
        let Self {
            max_order_quantity,
            max_order_notional,
            max_open_orders,
            max_traded_notional,
            ..
        } = *self;
        RiskLimits { max_order_quantity, max_order_notional, max_open_orders, max_traded_notional }
    }

    /// Returns the request rates of a firm that has none of its own.
    pub fn get_rate_limits(&self) -> RateLimits {
        let Self { session_rate, firm_rate, mass_cancel_rate, .. } = *self;
        RateLimits { session_rate, firm_rate, mass_cancel_rate }
    }

    /// Returns the parameters of matching.
    pub fn get_trading_rules(&self) -> TradingRules {
        let select = |basis_points| if self.price_bands { basis_points } else { 0 };
        TradingRules {
            self_trade_prevention: self.self_trade_prevention,
            price_band_bps: select(self.price_band),
            market_protection_bps: select(self.market_protection),
            volatility_band_bps: select(self.volatility_band),
            volatility_window_ms: self.volatility_window.as_millis() as u32,
            reopening_auction_ms: self.reopening_auction.as_millis() as u32,
            has_extended_range: self.extended_range,
            auction_collar_bps: select(self.auction_collar),
            auction_extension_ms: self.auction_extension.as_millis().max(1) as u32,
            is_format_1: false,
        }
    }
}

/// A duration as text with a unit. The range keeps timer arithmetic from overflowing.
mod duration_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use std::{ops::RangeInclusive, time::Duration};

    const RANGE: RangeInclusive<Duration> = Duration::from_micros(1)..=Duration::from_hours(24);

    pub fn serialize<S: Serializer>(value: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_duration(*value))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        let duration = value.as_str().and_then(|text| humantime::parse_duration(text).ok());
        duration.filter(|duration| RANGE.contains(duration)).ok_or_else(|| {
            Error::custom(format!(
                "{value} is not a duration from \"1us\" to \"24h\", such as \"5ms\""
            ))
        })
    }
}

/// A byte count as an integer or as text with a unit.
mod size_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(*value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        let size = match &value {
            toml::Value::String(text) => text.parse().ok().map(|bytesize::ByteSize(size)| size),
            _ => value.as_integer().and_then(|size| size.try_into().ok()),
        };
        size.filter(|&size| i64::try_from(size).is_ok())
            .ok_or_else(|| Error::custom(format!("{value} is not a size, such as \"16MiB\"")))
    }
}
