//! A market maker that requotes one product, trades with its own quotes, and lists them at the venue.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use super::sbe::{self, Frame, template};
use super::{Context, Credentials, Disconnect, Phase, Protocol};
use crate::record::{
    Action, BID_QUOTE_ID, MILLISECOND, NewOrder, Quote, QuoteEvent, QuoteReport, Record, Request,
    Side, Symbol, TimeInForce, compute_hash,
};
use crate::workload::TICK_SIZE;

const REQUEST_INTERVAL: u64 = 2 * MILLISECOND;
const UNKNOWN_ORDER: u8 = 3;
const QUOTES_SCOPE: u8 = 3;

/// The protection triggers after this many fills within [`PROTECTION_WINDOW_MS`].
pub const MAX_FILL_COUNT: u32 = 5;
pub const PROTECTION_WINDOW_MS: u16 = 100;

pub enum MakerRequest {
    /// A bid and an offer for each of some instruments.
    MassQuote(Vec<Quote>),
    CancelQuotes,
    MassStatus,
    SetLimits {
        symbol: Symbol,
    },
    ResetProtection {
        symbol: Symbol,
        trigger_id: u64,
    },
    Order(Request),
}

/// A market maker's requests, for either protocol.
pub struct QuoteWorkload {
    session: u32,
    symbols: Vec<Symbol>,
    partition: usize,
    random: Pcg64,
    next_request_time: u64,
    pub trigger_id: u64,
}

impl QuoteWorkload {
    pub fn new(session: u32, seed: u64, symbols: Vec<Symbol>, partition_count: usize) -> Self {
        Self {
            session,
            partition: symbols[0].get_partition(partition_count),
            symbols,
            random: Pcg64::seed_from_u64(compute_hash((seed, session))),
            next_request_time: 0,
            trigger_id: 0,
        }
    }

    pub fn record_event(&self, event: QuoteEvent, context: &mut Context) {
        context.recorder.push(self.partition, Record::Quote { session: self.session, event });
    }

    /// Returns the request with the id `id`, if one is due.
    pub fn poll_request(&mut self, id: u64, context: &mut Context) -> Option<MakerRequest> {
        if context.phase != Phase::Load || context.now < self.next_request_time {
            return None;
        }
        self.next_request_time = context.now + REQUEST_INTERVAL;
        let symbol = *self.symbols.choose(&mut self.random)?;
        Some(match self.random.random_range(0..200) {
            0 => MakerRequest::CancelQuotes,
            1 => MakerRequest::SetLimits { symbol },
            2..12 => MakerRequest::MassStatus,
            12..50 if self.trigger_id != 0 => {
                MakerRequest::ResetProtection { symbol, trigger_id: self.trigger_id }
            }
            12..28 => {
                let side = if self.random.random() { Side::Buy } else { Side::Sell };
                let price = TICK_SIZE as u64 * if side == Side::Buy { 10_010 } else { 9_990 };
                let action = Action::New(NewOrder::create_crossing(
                    price,
                    100,
                    TimeInForce::ImmediateOrCancel,
                ));
                MakerRequest::Order(Request { id, symbol, side, action })
            }
            _ => {
                let quotes = self.choose_quotes();
                self.record_event(
                    QuoteEvent::Sent { request_id: id, quotes: quotes.clone() },
                    context,
                );
                MakerRequest::MassQuote(quotes)
            }
        })
    }

    /// Requotes only a few instruments, so that a wrong quote stays until the next listing.
    fn choose_quotes(&mut self) -> Vec<Quote> {
        let count = self.random.random_range(1..=4);
        let mut quotes = Vec::new();
        for &symbol in Vec::from_iter(self.symbols.choose_multiple(&mut self.random, count)) {
            let bid_ticks = self.random.random_range(9_998..10_002);
            for (side, ticks) in [(Side::Buy, bid_ticks), (Side::Sell, bid_ticks + 2)] {
                let price = ticks * TICK_SIZE as u64 + u64::from(self.random.random_bool(0.02));
                let quantity = 100 * self.random.random_range(0..6);
                quotes.push(Quote { symbol, side, price, quantity });
            }
        }
        quotes
    }
}

/// Returns what a fill or cancel that leaves `quantity` of the order `order_id` means for the quotes.
pub fn create_reduction(order_id: u64, symbol: Symbol, side: Side, quantity: u64) -> QuoteReport {
    match order_id.wrapping_sub(BID_QUOTE_ID) {
        0 | 1 => QuoteReport::Reduced { symbol, side, quantity },
        _ => QuoteReport::Other,
    }
}

pub struct MarketMaker {
    credentials: Credentials,
    workload: QuoteWorkload,
    last_report_number: u64,
    /// `None` before `LoginAccepted`.
    next_request_id: Option<u64>,
    has_logged_in: bool,
}

impl MarketMaker {
    pub fn new(credentials: Credentials, workload: QuoteWorkload) -> Self {
        Self {
            credentials,
            workload,
            last_report_number: 0,
            next_request_id: None,
            has_logged_in: false,
        }
    }

    fn handle_frame(&mut self, frame: &Frame, context: &mut Context) -> Option<()> {
        let event = match frame.template {
            template::LOGIN_ACCEPTED => {
                self.next_request_id = Some(frame.get_u64(26)?);
                context.count_first_login(&mut self.has_logged_in);
                QuoteEvent::LoggedIn
            }
            template::REPLAY_COMPLETE
                if usize::from(frame.get_u16(16)?) == self.workload.partition =>
            {
                QuoteEvent::ReplayComplete
            }
            template::REPLAY_COMPLETE
            | template::HEARTBEAT
            | template::PENDING
            | template::GATEWAY_LIST
            | template::MOVE_REQUEST => return Some(()),
            template::REFUSED => QuoteEvent::Refused { request_id: frame.get_u64(0)? },
            _ => {
                let (number, report) = (frame.get_u64(0)?, self.decode_report(frame)?);
                self.last_report_number = number;
                QuoteEvent::Reported { number, report }
            }
        };
        self.workload.record_event(event, context);
        Some(())
    }

    fn decode_report(&mut self, frame: &Frame) -> Option<QuoteReport> {
        let (symbol, word) = (frame.get_symbol(16)?, |offset| frame.get_u64(offset));
        Some(match frame.template {
            template::MASS_QUOTE_APPLIED => QuoteReport::Applied { request_id: word(24)? },
            template::QUOTE_REJECTED => QuoteReport::Rejected { symbol, side: frame.get_side(34)? },
            template::EXECUTED => {
                create_reduction(word(32)?, symbol, frame.get_side(80)?, word(56)?)
            }
            template::CANCELED => create_reduction(word(40)?, symbol, frame.get_side(72)?, 0),
            template::ORDER_STATUS => QuoteReport::Listed {
                quote: Some(Quote {
                    symbol,
                    side: frame.get_side(72)?,
                    price: word(40)?,
                    quantity: word(48)?,
                }),
                is_last: word(24)? != 0,
            },
            template::REJECTED if frame.get_u8(40)? == UNKNOWN_ORDER => {
                QuoteReport::Listed { quote: None, is_last: true }
            }
            template::QUOTE_PROTECTION_STATE => {
                self.workload.trigger_id = word(32)?;
                QuoteReport::Other
            }
            template::ACCEPTED | template::REPLACED | template::MASS_CANCELED => QuoteReport::Other,
            _ => return None,
        })
    }

    fn write_request(&self, id: u64, request: MakerRequest, output: &mut Vec<u8>) {
        let wildcard = Symbol::create_wildcard(self.workload.partition).get_key();
        match request {
            MakerRequest::MassQuote(quotes) => {
                let mut group = [40, quotes.len() as u16 / 2].map(u16::to_le_bytes).concat();
                for [bid, offer] in quotes.as_chunks().0 {
                    let words = [
                        bid.symbol.get_key(),
                        bid.price,
                        bid.quantity,
                        offer.price,
                        offer.quantity,
                    ];
                    group.extend(words.into_iter().flat_map(u64::to_le_bytes));
                }
                sbe::write_frame(output, template::MASS_QUOTE, &[id, 0], &[], &group);
            }
            MakerRequest::CancelQuotes => sbe::write_frame(
                output,
                template::MASS_CANCEL,
                &[id, wildcard, 0],
                &[QUOTES_SCOPE, 0],
                &[],
            ),
            MakerRequest::MassStatus => {
                sbe::write_frame(output, template::MASS_STATUS, &[id, wildcard, 0], &[0], &[])
            }
            MakerRequest::SetLimits { symbol } => {
                let limits =
                    [&MAX_FILL_COUNT.to_le_bytes()[..], &PROTECTION_WINDOW_MS.to_le_bytes()]
                        .concat();
                let words = [id, symbol.get_key(), 0, 0, 0];
                sbe::write_frame(output, template::SET_QUOTE_LIMITS, &words, &limits, &[]);
            }
            MakerRequest::ResetProtection { symbol, trigger_id } => {
                let words = [id, symbol.get_key(), 0, trigger_id];
                sbe::write_frame(output, template::RESET_QUOTE_PROTECTION, &words, &[], &[]);
            }
            MakerRequest::Order(request) => sbe::write_request(output, &request, 0),
        }
    }
}

impl Protocol for MarketMaker {
    fn write_login(&mut self, context: &mut Context) {
        self.next_request_id = None;
        let position = (self.workload.partition, self.last_report_number, true);
        sbe::write_login(
            &mut context.output,
            &self.credentials,
            context.now,
            [position].into_iter(),
        );
    }

    fn write_heartbeat(&mut self, context: &mut Context) {
        sbe::write_frame(&mut context.output, template::HEARTBEAT_REQUEST, &[0], &[], &[]);
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        sbe::read_frame(input, |frame| {
            self.handle_frame(frame, context).map(|()| frame.template != template::MOVE_REQUEST)
        })
    }

    fn write_requests(&mut self, context: &mut Context) -> Result<(), Disconnect> {
        if let Some(request_id) = self.next_request_id
            && let Some(request) = self.workload.poll_request(request_id, context)
        {
            self.next_request_id = Some(request_id + 1);
            self.write_request(request_id, request, &mut context.output);
        }
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.next_request_id.is_some()
    }
}
