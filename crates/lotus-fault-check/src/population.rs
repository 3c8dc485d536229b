//! The sessions, firms and instruments of a run, and their shares of the load.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand_pcg::Pcg64;

use crate::record::Symbol;

pub const FIRM_COUNT: u32 = 41;
/// The firm whose drop copy is read. Its session [`KILL_SWITCH_SESSION`] operates its kill switch.
pub const MONITORED_FIRM: u32 = get_firm(KILL_SWITCH_SESSION);
pub const KILL_SWITCH_SESSION: u32 = 1;
pub const ZONE_COUNT: usize = 3;
/// The last one uses FIX, which cannot turn off self-trade prevention. It therefore shares the
/// product of the first, whose orders fill the quotes of both.
const MAKER_COUNT: u32 = 4;
pub const MAKER_FIRM: u32 = FIRM_COUNT + 1;
pub const BROKER_FIRM: u32 = FIRM_COUNT + 2;
/// The roles of the broker's logins, by risk group. The first has no group, and supervises the others.
pub const BROKER_ROLES: [&str; 3] = ["risk", "trade,risk,drop-copy", "trade"];
/// The risk group whose drop copy is read.
pub const COPIED_GROUP: usize = 1;
/// In currency units. The groups together can reach the firm's limit.
pub const GROUP_CREDIT_LIMIT: u64 = 200_000;
pub const FIRM_CREDIT_LIMIT: u64 = 300_000;
const BROKER_SYMBOL_COUNT: usize = 24;
const PRODUCT_SIZE: usize = 20;
const BUSY_SHARE: f64 = 0.8;
const QUIET_SESSIONS_PER_BUSY_SESSION: u32 = 10;

pub const fn get_firm(session: u32) -> u32 {
    session % FIRM_COUNT + 1
}

pub fn is_fix_session(session: u32) -> bool {
    session.is_multiple_of(6)
}

pub fn has_cancel_on_disconnect(session: u32) -> bool {
    is_fix_session(session) || session.is_multiple_of(2)
}

/// Whether the session keeps sending to a paused gateway.
pub fn is_pinned_session(session: u32) -> bool {
    session % 7 == 5
}

/// What a session does.
pub enum SessionKind {
    Trader,
    Maker { product: Vec<Symbol>, uses_fix: bool },
    Broker { group: usize },
}

/// Returns the instruments that only the broker's sessions trade.
pub fn list_broker_symbols() -> Vec<Symbol> {
    let create_symbol = |index| Symbol::parse(format!("R{index:02} SPONSORED").as_bytes());
    (0..BROKER_SYMBOL_COUNT).filter_map(create_symbol).collect()
}

pub struct Population {
    rate: f64,
    pub busy_session_count: u32,
    pub symbols: Vec<Symbol>,
    symbol_weights: WeightedIndex<f64>,
}

impl Population {
    /// At a `rate` of 120,000 there are 48 busy sessions and 4,000 instruments.
    pub fn new(rate: u32) -> Self {
        let indexes = 0..(rate / 30).clamp(100, 4000);
        let create_symbol = |index| {
            let series = if index % 5 == 4 { "270115C00150000" } else { "" };
            Symbol::parse(format!("S{index:04}{series}").as_bytes())
        };
        let zipf_weights = indexes.clone().map(|index| 1.0 / f64::from(index + 2));
        Self {
            rate: rate.into(),
            busy_session_count: (rate / 2500).max(6),
            symbols: indexes.filter_map(create_symbol).collect(),
            symbol_weights: WeightedIndex::new(zipf_weights).expect("the weights are positive"),
        }
    }

    /// Session ids start at 1, with the busy traders. The market makers and the broker follow.
    fn get_trader_count(&self) -> u32 {
        self.busy_session_count * (1 + QUIET_SESSIONS_PER_BUSY_SESSION)
    }

    pub fn get_broker_session(&self, group: usize) -> u32 {
        self.get_trader_count() + MAKER_COUNT + 1 + group as u32
    }

    pub fn iterate_sessions(&self) -> impl Iterator<Item = u32> + use<> {
        1..self.get_broker_session(BROKER_ROLES.len())
    }

    pub fn get_session_kind(&self, session: u32) -> SessionKind {
        let create_symbol = |index| {
            let product = session % (MAKER_COUNT - 1);
            Symbol::parse(format!("Q{product} 270115C{index:03}").as_bytes())
        };
        match session.saturating_sub(self.get_trader_count()) {
            0 => SessionKind::Trader,
            number @ ..=MAKER_COUNT => SessionKind::Maker {
                product: (0..PRODUCT_SIZE).filter_map(create_symbol).collect(),
                uses_fix: number == MAKER_COUNT,
            },
            _ => SessionKind::Broker { group: (session - self.get_broker_session(0)) as usize },
        }
    }

    pub fn get_session_rate(&self, session: u32) -> f64 {
        let quiet_share = (1.0 - BUSY_SHARE) / f64::from(QUIET_SESSIONS_PER_BUSY_SESSION);
        let share = if session <= self.busy_session_count { BUSY_SHARE } else { quiet_share };
        self.rate * share / f64::from(self.busy_session_count)
    }

    pub fn get_partition_rates(&self, partition_count: usize) -> Vec<f64> {
        let mut rates = vec![0.0; partition_count];
        for (symbol, weight) in self.symbols.iter().zip(self.symbol_weights.weights()) {
            rates[symbol.get_partition(partition_count)] +=
                self.rate * weight / self.symbol_weights.total_weight();
        }
        rates
    }

    /// Returns the instruments that the operator halts and reopens in turn.
    pub fn get_auction_symbols(&self) -> &[Symbol] {
        &self.symbols[1..4]
    }

    pub fn choose_symbol(&self, random: &mut Pcg64) -> Symbol {
        self.symbols[self.symbol_weights.sample(random)]
    }
}
