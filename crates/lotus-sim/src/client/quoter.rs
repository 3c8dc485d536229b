//! Generates one session's mass quotes, and its requests about them.
//!
//! The prices are those of the order workload, so quotes trade, cross the book and meet each other.

use crate::plan::Plan;
use crate::random::Random;
use lotus_types::{
    Action, CancelScope, Instrument, OrderId, Price, ProtectionAction, Quantity, QuoteEntry,
    QuoteLimits, Report, ReportKind, Side, Symbol,
};

impl Plan {
    /// Makes native members quote, and puts some instruments into one product.
    pub fn enable_quotes(&mut self, random: &mut Random) {
        self.quote_percent = random.choose(&[10, 30, 60]);
        for (index, instrument) in self.instruments.iter_mut().enumerate().skip(1) {
            if random.draw_chance(50) {
                let name = format!("PRODUCT SERIES{index}");
                instrument.symbol = name.parse().expect("the name is valid");
            }
        }
    }
}

pub(crate) enum QuoteRequest {
    Entries(Vec<QuoteEntry>),
    Other(Symbol, Action),
}

pub(crate) struct Quoter {
    random: Random,
    percent: u32,
    partition_count: u16,
    /// Each with its last entry.
    instruments: Vec<(Instrument, QuoteEntry)>,
    /// The reported triggers that have had no reset.
    triggers: Vec<(Symbol, u64)>,
}

impl Quoter {
    /// Returns `None` unless the plan has quotes.
    pub fn new(plan: &Plan, random: &Random) -> Option<Self> {
        let create_entry = |Instrument { symbol, .. }| QuoteEntry {
            symbol,
            bid_price: Price(0),
            bid_quantity: Quantity(0),
            offer_price: Price(0),
            offer_quantity: Quantity(0),
        };
        (plan.quote_percent > 0).then(|| Self {
            random: random.clone().fork(),
            percent: plan.quote_percent,
            partition_count: plan.partition_count,
            instruments: plan.instruments.iter().map(|&it| (it, create_entry(it))).collect(),
            triggers: Vec::new(),
        })
    }

    pub fn handle_report(&mut self, report: &Report) {
        if let ReportKind::QuoteProtectionState { trigger_id: trigger_id @ 1.., .. } = report.kind {
            self.triggers.push((report.symbol, trigger_id));
        }
    }

    /// Returns `None` if the next request is to be an ordinary one.
    pub fn generate_request(&mut self) -> Option<QuoteRequest> {
        if !self.random.draw_chance(self.percent) {
            return None;
        } else if self.random.draw_chance(75) {
            let count = self.random.draw_logarithmic(1..=12);
            return Some(QuoteRequest::Entries(
                (0..count).map(|_| self.generate_entry()).collect(),
            ));
        }
        let random = &mut self.random;
        let symbol = random.choose(&self.instruments).0.symbol;
        let wildcard = Symbol::create_wildcard(symbol.get_partition(self.partition_count));
        let (scope, side) =
            (random.choose(&[symbol, wildcard]), random.choose(&[Side::Buy, Side::Sell]));
        let order_id = OrderId::from_quote_side(side);
        let (symbol, action) = match (self.triggers.pop(), random.draw_index(8)) {
            (Some((symbol, trigger_id)), choice) => {
                let trigger_id = trigger_id + u64::from(choice == 0);
                (symbol, ProtectionAction::ResetQuoteProtection { trigger_id })
            }
            (_, 0) => return Some(QuoteRequest::Other(symbol, Action::Cancel { order_id, side })),
            (_, 1) => {
                let action = Action::create_quote(side, Price(100), Quantity(10));
                return Some(QuoteRequest::Other(symbol, action));
            }
            (_, 2) => (symbol, ProtectionAction::OrderStatus { order_id }),
            (_, 3 | 4) => {
                let side = random.choose(&[None, None, Some(side)]);
                (scope, ProtectionAction::MassCancel { scope: CancelScope::Quotes, side })
            }
            _ => {
                let limits = QuoteLimits {
                    window_ms: random.choose(&[0, 1, 50, 60_000]),
                    max_fill_count: random.choose(&[0, 1, 3]),
                    max_quantity: random.choose(&[0, 0, 40]),
                    max_notional: random.choose(&[0, 0, 3]),
                };
                (scope, ProtectionAction::SetQuoteLimits(limits))
            }
        };
        Some(QuoteRequest::Other(symbol, Action::Protection(action)))
    }

    fn generate_entry(&mut self) -> QuoteEntry {
        let random = &mut self.random;
        let index = random.draw_index(self.instruments.len());
        let (Instrument { tick_size, lot_size, .. }, entry) = &mut self.instruments[index];
        if entry.bid_price.0 == 0 || random.draw_chance(60) {
            let bid_ticks = random.draw_uniform(96..=101);
            entry.bid_price = Price(bid_ticks * tick_size.0 + u64::from(random.draw_chance(2)));
            entry.offer_price =
                Price((bid_ticks + random.choose(&[0, 1, 1, 2, 3, 4])) * tick_size.0);
        }
        for quantity in [&mut entry.bid_quantity, &mut entry.offer_quantity] {
            if random.draw_chance(70) {
                *quantity = Quantity(random.draw_uniform(0..=9) * lot_size.0);
            }
        }
        let symbol = if random.draw_chance(2) { Symbol(*b"UNLISTED") } else { entry.symbol };
        QuoteEntry { symbol, ..*entry }
    }
}
