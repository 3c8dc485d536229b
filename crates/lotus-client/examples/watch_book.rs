//! Follows one instrument's book and prints its best bid and offer whenever they change.
//!
//! ```text
//! LOTUS_SECRET=... cargo run -p lotus-client --example watch_book -- FEED_ADDRESS SESSION SYMBOL
//! ```

use lotus_client::{Credentials, OrderBook, Start, Subscriber, SubscriberEvent, SubscriberOptions};
use lotus_types::{SessionId, Side, Symbol};
use std::{
    env,
    error::Error,
    io::{self, Write},
    time::Duration,
};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, address, session, symbol] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments FEED_ADDRESS SESSION SYMBOL".into());
    };
    let symbol: Symbol = symbol.parse()?;
    let secret = env::var("LOTUS_SECRET").map_err(|_| "LOTUS_SECRET is not set")?.parse()?;
    let credentials = Credentials { session: SessionId(session.parse()?), secret };
    watch_book(SubscriberOptions::new([address.parse()?], credentials), symbol, io::stdout())
}

/// Writes each quote to `output`, until an error occurs.
pub fn watch_book(
    options: SubscriberOptions,
    symbol: Symbol,
    mut output: impl Write,
) -> Result<(), Box<dyn Error>> {
    let timeout = Duration::from_secs(5);
    let mut subscriber = Subscriber::connect(options, timeout)?;

    let snapshot = subscriber.fetch_snapshot(symbol, timeout)?;
    let instrument = snapshot.instruments.first().ok_or("the symbol is not listed")?;
    let mut book = OrderBook::from_snapshot(instrument);
    subscriber.subscribe(snapshot.partition, Start::Number(snapshot.next_number))?;

    let mut previous_quote = None;
    loop {
        let quote = [Side::Buy, Side::Sell].map(|side| match book.list_levels(side).first() {
            Some(level) => format!("{} at {}", level.quantity, level.price.format_decimal()),
            None => "none".to_owned(),
        });
        if previous_quote.as_ref() != Some(&quote) {
            writeln!(
                output,
                "{symbol} #{}: bid {}, offer {}",
                book.get_last_sequence(),
                quote[0],
                quote[1]
            )?;
        }
        previous_quote = Some(quote);
        match subscriber.receive(timeout)? {
            Some(SubscriberEvent::Message { message, .. }) if message.symbol == symbol => {
                book.apply(&message)?
            }
            Some(SubscriberEvent::GenerationStarted { fork, .. }) => {
                book.start_generation(fork.generation)
            }
            _ => {}
        }
    }
}
