//! `lotus journal book`.

use crate::commands::book::print_book;
use crate::output::run_with_progress;
use anyhow::{Context, Result, ensure};
use lotus_admin::OpenedJournals;
use lotus_client::{InstrumentSnapshot, OrderBook, RestingOrder};
use lotus_types::{Instrument, JournalRecord, Symbol};
use std::path::PathBuf;

/// Show the price levels of an instrument as the feed showed them at a sequence number
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a cluster, an archived day or a backup
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The instrument
    symbol: Symbol,
    /// The instrument's last event to apply [default: the last in the journal]
    #[arg(long, value_name = "NUMBER")]
    sequence: Option<u64>,
    /// Number of levels on each side, or 0 for all
    #[arg(long, default_value_t = 10)]
    depth: usize,
}

pub fn run(Arguments { directory, symbol, sequence, depth }: Arguments) -> Result<()> {
    let opened = super::open_with_warnings(&directory)?;
    let (instrument, book) = run_with_progress("Replaying the journal", || {
        rebuild_book(&opened, symbol, sequence.unwrap_or(u64::MAX))
    })?;
    let actual = book.get_last_sequence().0;
    let requested = sequence.unwrap_or(actual);
    ensure!(requested <= actual, "--sequence {requested} is after {symbol}'s last event, {actual}");
    ensure!(
        requested == actual,
        "this history of {symbol} starts at sequence {actual}; for --sequence {requested}, pass \
         an earlier archived day as --dir"
    );
    print_book(instrument, &book, depth)
}

/// Applies feed messages instead of log entries, because one entry can span many sequence numbers.
fn rebuild_book(
    OpenedJournals { journals, partition_count, .. }: &OpenedJournals,
    symbol: Symbol,
    last_sequence: u64,
) -> Result<(Instrument, OrderBook)> {
    let partition = symbol.get_partition(*partition_count);
    let mut book = OrderBook::new(symbol);
    if let Some(initial) = journals.load_initial_book(partition, symbol)? {
        let orders = initial.iterate_orders().map(|order| RestingOrder {
            reference: order.reference,
            side: order.side,
            price: order.price,
            quantity: order.get_displayed_quantity(),
        });
        book = OrderBook::from_snapshot(&InstrumentSnapshot {
            instrument: initial.get_instrument(),
            last_sequence: initial.get_last_sequence(),
            phase: initial.get_phase(),
            orders: orders.collect(),
        });
    }
    let (mut instrument, mut result) = (None, Ok(()));
    journals.replay_partition(partition, |record| {
        let is_incomplete = result.is_ok() && book.get_last_sequence().0 < last_sequence;
        match record {
            JournalRecord::Listed(listed)
                if listed.symbol == symbol && (is_incomplete || instrument.is_none()) =>
            {
                instrument = Some(listed);
            }
            JournalRecord::Control {
                control: lotus_types::BookControl::StartGeneration(generation),
                symbol: renumbered_symbol,
                ..
            } if renumbered_symbol == symbol && generation < last_sequence => {
                book.start_generation(generation)
            }
            JournalRecord::Feed(message) if message.symbol == symbol && is_incomplete => {
                result = book.apply(&message);
            }
            _ => {}
        }
    })?;
    result?;
    Ok((instrument.with_context(|| format!("the symbol {symbol} is not listed"))?, book))
}
