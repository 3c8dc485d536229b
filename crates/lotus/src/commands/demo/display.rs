//! The demo's output: a line per interval, then the books and the totals.

use super::trader::Latency;
use anyhow::Result;
use hdrhistogram::Histogram;
use lotus_client::{Level, OrderBook};
use lotus_types::{FeedEvent, FeedMessage, Instrument, Side, Symbol};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

const BOOK_DEPTH: usize = 5;

struct Counters {
    /// Of acknowledged requests, in microseconds.
    latencies: Histogram<u64>,
    refused_count: u64,
    trade_count: u64,
}

impl Counters {
    fn new() -> Self {
        let latencies = Histogram::new(3).expect("3 significant digits are supported");
        Self { latencies, refused_count: 0, trade_count: 0 }
    }

    fn format_quantile(&self, quantile: f64) -> String {
        match self.latencies.len() {
            0 => "-".to_owned(),
            _ => format!("{:.2} ms", self.latencies.value_at_quantile(quantile) as f64 / 1000.0),
        }
    }
}

pub struct Display {
    books: BTreeMap<Symbol, OrderBook>,
    interval: Counters,
    total: Counters,
    last_trade: String,
}

impl Display {
    /// Prints the heading.
    pub fn start(instruments: &[Instrument], member_count: usize) -> Result<Self> {
        writeln!(
            io::stdout(),
            "{member_count} simulated members trade {} instruments over TCP. \
             A request is acknowledged once two nodes have synced it.\n\n\
             second  acknowledged  refused  trades         p50         p99  last trade",
            instruments.len(),
        )?;
        let symbols = instruments.iter().map(|instrument| instrument.symbol);
        Ok(Self {
            books: symbols.map(|symbol| (symbol, OrderBook::new(symbol))).collect(),
            interval: Counters::new(),
            total: Counters::new(),
            last_trade: "-".to_owned(),
        })
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.total.latencies.len()
    }

    pub fn record_request(&mut self, latency: Latency) {
        for counters in [&mut self.interval, &mut self.total] {
            match latency {
                Some(latency) => counters.latencies += latency.as_micros() as u64,
                None => counters.refused_count += 1,
            }
        }
    }

    pub fn record_feed(&mut self, message: &FeedMessage) -> Result<()> {
        let symbol = message.symbol;
        // An operator can list further instruments, whose books the summary does not show.
        if let Some(book) = self.books.get_mut(&symbol) {
            book.apply(message)?;
        }
        if let FeedEvent::Executed { price, quantity, .. } = message.event {
            self.interval.trade_count += 1;
            self.total.trade_count += 1;
            self.last_trade = format!("{symbol} {quantity} at {}", price.format_decimal());
        }
        Ok(())
    }

    pub fn print_interval(&mut self, elapsed: Duration) -> io::Result<()> {
        let counters = std::mem::replace(&mut self.interval, Counters::new());
        writeln!(
            io::stdout(),
            "{:>6}  {:>12}  {:>7}  {:>6}  {:>10}  {:>10}  {}",
            elapsed.as_secs(),
            counters.latencies.len(),
            counters.refused_count,
            counters.trade_count,
            counters.format_quantile(0.5),
            counters.format_quantile(0.99),
            self.last_trade,
        )
    }

    pub fn print_summary(&self, elapsed: Duration) -> io::Result<()> {
        let mut output = io::stdout().lock();
        if let Some((symbol, book)) = self.books.first_key_value() {
            let sequence = book.get_last_sequence();
            writeln!(
                output,
                "\nThe book of {symbol} at sequence {sequence}, built from the feed:"
            )?;
            writeln!(output, "{:>9} {:>9}  |  {:<9} quantity", "quantity", "bid", "offer")?;
            let [bids, offers] = [Side::Buy, Side::Sell].map(|side| book.list_levels(side));
            for index in 0..bids.len().max(offers.len()).min(BOOK_DEPTH) {
                let format_level =
                    |level: &Level| (level.price.format_decimal(), level.quantity.to_string());
                let [(bid, bid_quantity), (offer, offer_quantity)] = [&bids, &offers]
                    .map(|levels| levels.get(index).map(format_level).unwrap_or_default());
                writeln!(output, "{bid_quantity:>9} {bid:>9}  |  {offer:<9} {offer_quantity}")?;
            }
        }
        let Counters { latencies, refused_count, trade_count } = &self.total;
        writeln!(
            output,
            "\nIn {:.1} s: {} requests acknowledged, {refused_count} refused, {trade_count} trades. \
             Acknowledgement latency: p50 {}, p99 {}.\n\
             Next: `lotus up --dir DIR` starts a cluster of your own, and `lotus bench` measures one under load.",
            elapsed.as_secs_f64(),
            latencies.len(),
            self.total.format_quantile(0.5),
            self.total.format_quantile(0.99),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{Price, Quantity, Sequence, Timestamp};

    #[test]
    fn shows_a_trade_of_an_instrument_that_was_listed_later() {
        let mut display = Display::start(&[], 0).unwrap();
        let event = FeedEvent::Executed {
            reference: Sequence(1),
            price: Price(10_000),
            quantity: Quantity(5),
        };
        let (symbol, timestamp) = ("NEW".parse().unwrap(), Timestamp(0));

        display
            .record_feed(&FeedMessage {
                number: 3,
                timestamp,
                symbol,
                sequence: Sequence(3),
                event,
            })
            .unwrap();

        assert_eq!(display.last_trade, "NEW 5 at 1.00");
    }
}
