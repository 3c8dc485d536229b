//! `lotus book`.

use super::member::ConnectionArguments;
use lotus_client::{InstrumentSnapshot, Level, OrderBook};
use lotus_types::{Side, Symbol, TradingPhase};
use serde::Serialize;
use std::io::{self, BufWriter, Write};

/// Print the price levels of one instrument
#[derive(clap::Args)]
pub struct Arguments {
    /// The instrument
    symbol: Symbol,
    /// Number of levels on each side, or 0 for all
    #[arg(long, default_value_t = 10)]
    depth: usize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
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
    let depth = if arguments.depth == 0 { usize::MAX } else { arguments.depth };
    let book = convert_snapshot(&snapshot, depth);
    let mut output = BufWriter::new(io::stdout().lock());
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string(&book)?)?;
    } else {
        write_table(&mut output, &book)?;
    }
    Ok(output.flush()?)
}

fn convert_snapshot(snapshot: &InstrumentSnapshot, depth: usize) -> BookOutput {
    let book = OrderBook::from_snapshot(snapshot);
    let [bids, offers] = [Side::Buy, Side::Sell].map(|side| {
        let convert_level = |Level { price, quantity, order_count }| LevelOutput {
            price: price.format_decimal(),
            quantity,
            order_count,
        };
        book.list_levels(side).into_iter().take(depth).map(convert_level).collect()
    });
    BookOutput {
        symbol: snapshot.instrument.symbol.to_string(),
        sequence: snapshot.last_sequence.0,
        tick_size: snapshot.instrument.tick_size.format_decimal(),
        lot_size: snapshot.instrument.lot_size.0,
        phase: snapshot.phase,
        bids,
        offers,
    }
}

/// Writes the levels by descending price, so that the spread is in the middle.
fn write_table(output: &mut impl Write, book: &BookOutput) -> io::Result<()> {
    let BookOutput { symbol, sequence, tick_size, lot_size, phase, bids, offers } = book;
    let state =
        if *phase == TradingPhase::Continuous { String::new() } else { format!(", {phase}") };
    writeln!(output, "{symbol} at sequence {sequence} (tick {tick_size}, lot {lot_size}{state})")?;
    if bids.is_empty() && offers.is_empty() {
        return writeln!(output, "no resting orders");
    }
    writeln!(output, "{:<5} {:>12} {:>12} {:>7}", "side", "price", "quantity", "orders")?;
    let offers = offers.iter().rev().map(|level| ("offer", level));
    for (side, level) in offers.chain(bids.iter().map(|level| ("bid", level))) {
        let LevelOutput { price, quantity, order_count } = level;
        writeln!(output, "{side:<5} {price:>12} {quantity:>12} {order_count:>7}")?;
    }
    Ok(())
}
