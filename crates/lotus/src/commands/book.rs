//! `lotus book`.

use crate::arguments::ConnectionArguments;
use crate::output::print_result;
use lotus_client::{Level, OrderBook};
use lotus_types::{Instrument, Side, Symbol, TradingPhase};
use serde::Serialize;
use std::fmt;

/// Print the price levels of one instrument
#[derive(clap::Args)]
pub struct Arguments {
    /// The instrument
    symbol: Symbol,
    /// Number of levels on each side, or 0 for all
    #[arg(long, default_value_t = 10)]
    depth: usize,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct BookOutput {
    symbol: String,
    sequence: u64,
    tick_size: String,
    lot_size: u64,
    phase: TradingPhase,
    bids: Vec<LevelOutput>,
    offers: Vec<LevelOutput>,
}

#[derive(Serialize)]
struct LevelOutput {
    price: String,
    quantity: u128,
    order_count: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut subscriber = arguments.connection.connect_subscriber()?;
    let snapshot = arguments.connection.fetch_instrument(&mut subscriber, arguments.symbol)?;
    print_book(snapshot.instrument, &OrderBook::from_snapshot(&snapshot), arguments.depth)
}

/// Prints `depth` levels of each side, or all levels if it is 0.
pub(super) fn print_book(
    instrument: Instrument,
    book: &OrderBook,
    depth: usize,
) -> anyhow::Result<()> {
    let depth = if depth == 0 { usize::MAX } else { depth };
    let [bids, offers] = [Side::Buy, Side::Sell].map(|side| {
        let convert_level = |Level { price, quantity, order_count }| LevelOutput {
            price: price.format_decimal(),
            quantity,
            order_count,
        };
        book.list_levels(side).into_iter().take(depth).map(convert_level).collect()
    });
    let output = BookOutput {
        symbol: instrument.symbol.to_string(),
        sequence: book.get_last_sequence().0,
        tick_size: instrument.tick_size.format_decimal(),
        lot_size: instrument.lot_size.0,
        phase: book.get_phase(),
        bids,
        offers,
    };
    print_result(&output, &output)
}

/// Writes the levels by descending price, so that the spread is in the middle.
impl fmt::Display for BookOutput {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BookOutput { symbol, sequence, tick_size, lot_size, phase, bids, offers } = self;
        let state =
            if *phase == TradingPhase::Continuous { String::new() } else { format!(", {phase}") };
        writeln!(
            output,
            "{symbol} at sequence {sequence} (tick {tick_size}, lot {lot_size}{state})"
        )?;
        if bids.is_empty() && offers.is_empty() {
            return write!(output, "no resting orders");
        }
        write!(output, "{:<5} {:>12} {:>12} {:>7}", "side", "price", "quantity", "orders")?;
        let offers = offers.iter().rev().map(|level| ("offer", level));
        for (side, level) in offers.chain(bids.iter().map(|level| ("bid", level))) {
            let LevelOutput { price, quantity, order_count } = level;
            write!(output, "\n{side:<5} {price:>12} {quantity:>12} {order_count:>7}")?;
        }
        Ok(())
    }
}
