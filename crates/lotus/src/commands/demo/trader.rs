//! A simulated member, which quotes around a drifting price, cancels, replaces and takes.

use anyhow::Result;
use lotus_client::{Client, ClientError, Outcome, SessionEvent, SessionOptions};
use lotus_types::{
    Action, Instrument, OrderId, OrderOptions, Price, Quantity, ReportKind, Side, Symbol,
    TimeInForce,
};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

const MEAN_PAUSE: Duration = Duration::from_millis(8);
const MAX_QUOTE_COUNT: usize = 40;

/// The time until a request's acknowledgement, or `None` if it was refused or timed out.
pub type Latency = Option<Duration>;

struct Quote {
    instrument_index: usize,
    order_id: OrderId,
    side: Side,
}

pub struct Trader {
    client: Client,
    timeout: Duration,
    instruments: Vec<Instrument>,
    random: Pcg64Mcg,
    start: Instant,
    /// Orders believed to be resting, oldest first.
    quotes: VecDeque<Quote>,
    last_order_id: OrderId,
}

impl Trader {
    pub fn connect(
        options: SessionOptions,
        instruments: &[Instrument],
        timeout: Duration,
    ) -> Result<Self> {
        Ok(Self {
            random: Pcg64Mcg::seed_from_u64(options.credentials.session.0.into()),
            client: Client::connect(options, None, timeout)?,
            timeout,
            instruments: instruments.to_vec(),
            start: Instant::now(),
            quotes: VecDeque::new(),
            last_order_id: OrderId(0),
        })
    }

    /// Sends one request at a time until one fails or `results` has no receiver.
    pub fn run(mut self, results: &Sender<Result<Latency>>) {
        loop {
            let result = self.send_request();
            let has_failed = result.is_err();
            if results.send(result).is_err() || has_failed {
                return;
            }
        }
    }

    fn send_request(&mut self) -> Result<Latency> {
        std::thread::sleep(MEAN_PAUSE.mul_f64(self.random.random_range(0.0..2.0)));
        while let Some(event) = self.client.receive(Duration::ZERO)? {
            if let SessionEvent::Report { report, .. } = event
                && let ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } =
                    report.kind
            {
                self.quotes.retain(|quote| quote.order_id != order_id);
            }
        }
        let (symbol, action) = self.choose_action();
        let start = Instant::now();
        match self.client.submit(symbol, action, self.timeout) {
            Ok(outcome) => Ok(matches!(outcome, Outcome::Report(_)).then(|| start.elapsed())),
            // The console can stop a majority of the nodes for any length of time.
            Err(ClientError::Timeout { .. } | ClientError::InDoubt { cause: None, .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn choose_action(&mut self) -> (Symbol, Action) {
        self.last_order_id.0 += 1;
        let new_order_id = self.last_order_id;
        let quantity = Quantity(10 * self.random.random_range(1..=30));
        let is_amending = self.random.random_range(0..2 * MAX_QUOTE_COUNT) < self.quotes.len();
        if let Some(quote) = self.quotes.pop_front_if(|_| is_amending) {
            let Quote { instrument_index, order_id, side } = quote;
            let action = if self.random.random_ratio(1, 5) {
                self.quotes.push_back(quote);
                let price = self.choose_price(instrument_index, side, 1..=6);
                Action::create_replace(order_id, side, price, quantity)
            } else {
                Action::Cancel { order_id, side }
            };
            return (self.instruments[instrument_index].symbol, action);
        }
        let instrument_index = self.random.random_range(0..self.instruments.len());
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let (distances, time_in_force) = if self.random.random_ratio(1, 8) {
            (-3..=-1, TimeInForce::ImmediateOrCancel)
        } else {
            self.quotes.push_back(Quote { instrument_index, order_id: new_order_id, side });
            (1..=6, TimeInForce::Day)
        };
        let price = Some(self.choose_price(instrument_index, side, distances));
        let action = Action::New {
            order_id: new_order_id,
            side,
            price,
            quantity,
            time_in_force,
            options: OrderOptions::NONE,
        };
        (self.instruments[instrument_index].symbol, action)
    }

    /// Returns a price that is `distances` ticks behind a fair price on which all traders agree.
    fn choose_price(
        &mut self,
        instrument_index: usize,
        side: Side,
        distances: std::ops::RangeInclusive<i64>,
    ) -> Price {
        let phase = self.start.elapsed().as_secs_f64() / 4.0 + instrument_index as f64;
        let fair_ticks = 10_000 + 4_500 * instrument_index as i64 + (10.0 * phase.sin()) as i64;
        let distance = self.random.random_range(distances);
        let ticks = if side == Side::Buy { fair_ticks - distance } else { fair_ticks + distance };
        Price(ticks.cast_unsigned() * self.instruments[instrument_index].tick_size.0)
    }
}
