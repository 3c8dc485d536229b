//! The subcommands of `lotus order` for market makers.

use crate::output::describe_report;
use lotus_client::{Client, SessionEvent};
use lotus_types::{
    Action, Price, ProtectionAction, Quantity, QuoteEntry, QuoteLimits, Report, ReportKind, Symbol,
};
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set the session's bid and offer in an instrument; a quantity of 0 removes that side
    Quote {
        /// The instrument
        symbol: Symbol,
        /// The quantity to buy
        bid_quantity: u64,
        /// The price of the bid, such as 101.25
        #[arg(value_parser = Price::parse_decimal)]
        bid_price: Price,
        /// The price of the offer
        #[arg(value_parser = Price::parse_decimal)]
        offer_price: Price,
        /// The quantity to sell
        offer_quantity: u64,
    },
    /// Show, set or reset the firm's quote protection in a product
    QuoteProtection {
        /// Any instrument of the product, such as "AAPL 270115C150". One without a product, such as the
        /// share AAPL, stands for its partition's default, and not for the options of that name
        symbol: Symbol,
        /// Let the firm quote again after this trigger
        #[arg(long = "reset", value_name = "TRIGGER_ID", conflicts_with = "window_ms")]
        trigger_id: Option<u64>,
        /// Set the limits, for the fills of this many milliseconds; 0 turns the protection off
        #[arg(long, value_name = "MILLISECONDS")]
        window_ms: Option<u16>,
        /// Withdraw the quotes at this many fills
        #[arg(long, value_name = "COUNT", requires = "window_ms")]
        max_fill_count: Option<u32>,
        /// Withdraw them at this filled quantity
        #[arg(long, value_name = "QUANTITY", requires = "window_ms")]
        max_quantity: Option<u64>,
        /// Withdraw them at this filled value, in whole currency units
        #[arg(long, value_name = "VALUE", requires = "window_ms")]
        max_notional: Option<u64>,
    },
}

impl Command {
    /// Returns the entry of a `Quote`.
    pub fn create_entry(&self) -> Option<QuoteEntry> {
        let Self::Quote { symbol, bid_quantity, bid_price, offer_price, offer_quantity } = *self
        else {
            return None;
        };
        let (bid_quantity, offer_quantity) = (Quantity(bid_quantity), Quantity(offer_quantity));
        Some(QuoteEntry { symbol, bid_price, bid_quantity, offer_price, offer_quantity })
    }

    pub fn create_action(&self) -> (Symbol, Action) {
        match *self {
            Self::Quote { symbol, .. } => {
                (symbol, Action::create_mass_quote(self.create_entry().as_slice()))
            }
            Self::QuoteProtection { symbol, trigger_id, window_ms: None, .. } => {
                let trigger_id = trigger_id.unwrap_or(0);
                (symbol, Action::Protection(ProtectionAction::ResetQuoteProtection { trigger_id }))
            }
            Self::QuoteProtection {
                symbol,
                window_ms: Some(window_ms),
                max_fill_count,
                max_quantity,
                max_notional,
                ..
            } => {
                let limits = QuoteLimits {
                    window_ms,
                    max_fill_count: max_fill_count.unwrap_or(0),
                    max_quantity: max_quantity.unwrap_or(0),
                    max_notional: max_notional.unwrap_or(0),
                };
                (symbol, Action::Protection(ProtectionAction::SetQuoteLimits(limits)))
            }
        }
    }
}

/// Prints the rejected sides of a mass quote, which precede its `outcome`. Returns whether `action`
/// has failed, as a reset also has if a trigger remains.
pub fn print_failures(
    client: &mut Client,
    action: Action,
    outcome: &Report,
    print: impl Fn((String, serde_json::Value)),
) -> bool {
    match (action, outcome.kind) {
        (_, ReportKind::MassQuoteApplied { request_id: id, rejected_count: 1.., .. }) => {
            while let Ok(Some(event)) = client.receive(Duration::ZERO) {
                if let SessionEvent::Report { report, .. } = event
                    && matches!(report.kind, ReportKind::QuoteRejected { request_id, .. } if request_id == id)
                {
                    print(describe_report(&report));
                }
            }
            true
        }
        (
            Action::Protection(ProtectionAction::ResetQuoteProtection { trigger_id: 1.. }),
            ReportKind::QuoteProtectionState { trigger_id, .. },
        ) => trigger_id != 0,
        _ => false,
    }
}
