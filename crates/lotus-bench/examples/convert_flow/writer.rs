//! Writes script rows for one session and one symbol.
//!
//! One session keeps the recorded order of the requests; several would race through different
//! gateways. Order ids are renumbered, because a script's ids must increase.

use lotus_types::{Price, Side};
use std::collections::{BTreeMap, HashMap};

/// Both sources write some prices with an exponent, such as `1.00E-04`.
pub fn convert_price(dollars: f64) -> Price {
    Price((dollars * Price::SCALE as f64).round() as u64)
}

/// Time compression.
#[derive(Clone, Copy, clap::Args)]
pub struct Pacing {
    /// Divides the recorded time between rows
    #[arg(long, default_value_t = 1, global = true, value_parser = clap::value_parser!(u64).range(1..))]
    pub speed: u64,
    /// Shortest time between rows. A cancel can overtake an order that is still queued
    #[arg(long, default_value_t = 0, global = true)]
    pub min_gap_us: u32,
    /// Longest time between rows
    #[arg(long, default_value_t = 100_000, global = true)]
    pub max_gap_us: u32,
}

/// An order as the recording shows it.
#[derive(Clone, Copy)]
pub struct Order {
    pub script_id: u64,
    pub side: Side,
    pub price: Option<Price>,
    pub executed_quantity: u64,
}

pub struct ScriptWriter {
    pacing: Pacing,
    pub symbol: &'static str,
    pub script: String,
    pub fills: String,
    pub skipped_counts: BTreeMap<&'static str, u64>,
    /// By recorded id.
    pub orders: HashMap<u64, Order>,
    last_order_id: u64,
    recorded_ms: Option<u64>,
    time_ns: u64,
}

impl ScriptWriter {
    pub fn new(pacing: Pacing) -> Self {
        Self {
            pacing,
            symbol: "",
            script: lotus_bench::SCRIPT_COLUMNS.join(",") + "\n",
            fills: "price,quantity,maker_order_id,taker_order_id\n".to_owned(),
            skipped_counts: BTreeMap::new(),
            orders: HashMap::new(),
            last_order_id: 0,
            recorded_ms: None,
            time_ns: 0,
        }
    }

    pub fn skip_row(&mut self, reason: &'static str) {
        *self.skipped_counts.entry(reason).or_default() += 1;
    }

    /// Recorded time steps back in places. Such a row follows its predecessor at once.
    fn write_row(&mut self, time_ms: u64, action: &str, ids: String, side: Side, terms: String) {
        if let Some(previous_ms) = self.recorded_ms {
            let Pacing { speed, min_gap_us, max_gap_us } = self.pacing;
            let gap_ns = time_ms.saturating_sub(previous_ms).saturating_mul(1_000_000) / speed;
            self.time_ns +=
                gap_ns.min(u64::from(max_gap_us) * 1_000).max(u64::from(min_gap_us) * 1_000);
        }
        self.recorded_ms = self.recorded_ms.max(Some(time_ms));
        let side = if side == Side::Buy { "B" } else { "S" };
        self.script +=
            &format!("{},0,0,{action},{ids},{},{side},{terms}\n", self.time_ns, self.symbol);
    }

    pub fn write_new(
        &mut self,
        time_ms: u64,
        side: Side,
        price: Option<Price>,
        quantity: u64,
        time_in_force: &str,
    ) -> Order {
        self.last_order_id += 1;
        let limit = price.map(|price| price.to_string()).unwrap_or_default();
        let terms = format!("{limit},{quantity},{time_in_force}");
        self.write_row(time_ms, "new", format!("{},", self.last_order_id), side, terms);
        Order { script_id: self.last_order_id, side, price, executed_quantity: 0 }
    }

    pub fn write_cancel(&mut self, time_ms: u64, order: Order) {
        let ids = format!("{},", order.script_id);
        self.write_row(time_ms, "cancel", ids, order.side, ",,".to_owned());
    }

    pub fn write_replace(&mut self, time_ms: u64, id: u64, price: Price, open_quantity: u64) {
        let order = self.orders[&id];
        self.last_order_id += 1;
        let ids = format!("{},{}", order.script_id, self.last_order_id);
        let terms = format!("{price},{},", order.executed_quantity + open_quantity);
        self.write_row(time_ms, "replace", ids, order.side, terms);
        self.orders
            .insert(id, Order { script_id: self.last_order_id, price: Some(price), ..order });
    }

    pub fn write_fill(&mut self, price: Price, quantity: u64, maker: Order, taker: Order) {
        self.fills += &format!("{price},{quantity},{},{}\n", maker.script_id, taker.script_id);
    }
}

#[cfg(test)]
pub fn create_test_writer() -> ScriptWriter {
    ScriptWriter::new(Pacing { speed: 10, min_gap_us: 1, max_gap_us: 1_000 })
}
