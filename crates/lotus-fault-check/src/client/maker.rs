//! A market maker that requotes one product, trades with its own quotes, and lists them at the venue.

use std::sync::atomic::Ordering::SeqCst;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use super::sbe::{self, Frame, template};
use super::{Context, Credentials, Disconnect, Phase, Protocol};
use crate::record::{
    Action, BID_QUOTE_ID, MILLISECOND, NewOrder, Quote, QuoteEvent, QuoteReport, Record, Request,
    SelfTradePrevention, Side, Symbol, TimeInForce, compute_hash,
};
use crate::workload::TICK_SIZE;

const REQUEST_INTERVAL: u64 = 2 * MILLISECOND;
const UNKNOWN_ORDER: u8 = 3;
const QUOTES_SCOPE: u8 = 3;

pub struct MarketMaker {
    credentials: Credentials,
    symbols: Vec<Symbol>,
    partition: usize,
    random: Pcg64,
    last_report_number: u64,
    /// `None` before `LoginAccepted`.
    next_request_id: Option<u64>,
    has_logged_in: bool,
    next_request_time: u64,
    trigger_id: u64,
}

impl MarketMaker {
    pub fn new(
        credentials: Credentials,
        seed: u64,
        symbols: Vec<Symbol>,
        partition: usize,
    ) -> Self {
        Self {
            credentials,
            symbols,
            partition,
            random: Pcg64::seed_from_u64(compute_hash((seed, credentials.session))),
            last_report_number: 0,
            next_request_id: None,
            has_logged_in: false,
            next_request_time: 0,
            trigger_id: 0,
        }
    }

    fn record_event(&self, event: QuoteEvent, context: &mut Context) {
        let record = Record::Quote { session: self.credentials.session, event };
        context.recorder.push(self.partition, record);
    }

    fn handle_frame(&mut self, frame: &Frame, context: &mut Context) -> Option<()> {
        let event = match frame.template {
            template::LOGIN_ACCEPTED => {
                self.next_request_id = Some(frame.get_u64(26)?);
                let is_first = !std::mem::replace(&mut self.has_logged_in, true);
                context.shared.started_session_count.fetch_add(is_first.into(), SeqCst);
                QuoteEvent::LoggedIn
            }
            template::REPLAY_COMPLETE if usize::from(frame.get_u16(16)?) == self.partition => {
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
        self.record_event(event, context);
        Some(())
    }

    fn decode_report(&mut self, frame: &Frame) -> Option<QuoteReport> {
        let (symbol, word) = (frame.get_symbol(16)?, |offset| frame.get_u64(offset));
        let create_change =
            |order_id: u64, side, quantity| match order_id.wrapping_sub(BID_QUOTE_ID) {
                0 | 1 => QuoteReport::Reduced { symbol, side, quantity },
                _ => QuoteReport::Other,
            };
        Some(match frame.template {
            template::MASS_QUOTE_APPLIED => QuoteReport::Applied { request_id: word(24)? },
            template::QUOTE_REJECTED => QuoteReport::Rejected { symbol, side: frame.get_side(34)? },
            template::EXECUTED => create_change(word(32)?, frame.get_side(80)?, word(56)?),
            template::CANCELED => create_change(word(40)?, frame.get_side(72)?, 0),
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
                self.trigger_id = word(32)?;
                QuoteReport::Other
            }
            template::ACCEPTED | template::REPLACED | template::MASS_CANCELED => QuoteReport::Other,
            _ => return None,
        })
    }

    /// Requotes only a few instruments, so that a wrong quote stays until the next listing.
    fn write_mass_quote(&mut self, request_id: u64, context: &mut Context) {
        let count = self.random.random_range(1..=4);
        let mut group = [40, count as u16].map(u16::to_le_bytes).concat();
        let mut quotes = Vec::new();
        for &symbol in Vec::from_iter(self.symbols.choose_multiple(&mut self.random, count)) {
            group.extend(symbol.0);
            let bid_ticks = self.random.random_range(9_998..10_002);
            for (side, ticks) in [(Side::Buy, bid_ticks), (Side::Sell, bid_ticks + 2)] {
                let price = ticks * TICK_SIZE as u64 + u64::from(self.random.random_bool(0.02));
                let quantity = 100 * self.random.random_range(0..6);
                group.extend([price, quantity].into_iter().flat_map(u64::to_le_bytes));
                quotes.push(Quote { symbol, side, price, quantity });
            }
        }
        sbe::write_frame(&mut context.output, template::MASS_QUOTE, &[request_id, 0], &[], &group);
        self.record_event(QuoteEvent::Sent { request_id, quotes }, context);
    }

    fn write_request(&mut self, id: u64, context: &mut Context) {
        let symbol = *self.symbols.choose(&mut self.random).expect("a product has instruments");
        let [key, wildcard] =
            [symbol, Symbol::create_wildcard(self.partition)].map(|it| u64::from_le_bytes(it.0));
        let output = &mut context.output;
        match self.random.random_range(0..200) {
            0 => sbe::write_frame(
                output,
                template::MASS_CANCEL,
                &[id, wildcard, 0],
                &[QUOTES_SCOPE, 0],
                &[],
            ),
            1 => {
                // Five fills in 100 ms.
                let limits = [&5_u32.to_le_bytes()[..], &100_u16.to_le_bytes()].concat();
                sbe::write_frame(
                    output,
                    template::SET_QUOTE_LIMITS,
                    &[id, key, 0, 0, 0],
                    &limits,
                    &[],
                );
            }
            2..12 => sbe::write_frame(output, template::MASS_STATUS, &[id, wildcard, 0], &[0], &[]),
            12..50 if self.trigger_id != 0 => {
                let words = [id, key, 0, self.trigger_id];
                sbe::write_frame(output, template::RESET_QUOTE_PROTECTION, &words, &[], &[]);
            }
            12..28 => {
                let side = if self.random.random() { Side::Buy } else { Side::Sell };
                let action = Action::New(NewOrder {
                    price: Some(TICK_SIZE as u64 * if side == Side::Buy { 10_010 } else { 9_990 }),
                    quantity: 100,
                    time_in_force: TimeInForce::ImmediateOrCancel,
                    display_quantity: 0,
                    is_post_only: false,
                    self_trade_prevention: SelfTradePrevention::Off,
                    conditions: Default::default(),
                });
                sbe::write_request(output, &Request { id, symbol, side, action }, 0);
            }
            _ => self.write_mass_quote(id, context),
        }
    }
}

impl Protocol for MarketMaker {
    fn write_login(&mut self, context: &mut Context) {
        self.next_request_id = None;
        let mut group = [11, 1, self.partition as u16].map(u16::to_le_bytes).concat();
        group.extend(self.last_report_number.to_le_bytes());
        // The partition is urgent.
        group.push(1);
        sbe::write_login(&mut context.output, &self.credentials, context.now, &group);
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
            && context.phase == Phase::Load
            && context.now >= self.next_request_time
        {
            (self.next_request_id, self.next_request_time) =
                (Some(request_id + 1), context.now + REQUEST_INTERVAL);
            self.write_request(request_id, context);
        }
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.next_request_id.is_some()
    }
}
