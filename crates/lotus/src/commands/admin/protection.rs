//! The subcommands of `lotus admin` that stop a firm, cancel orders or set a reference price.

use super::Target;
use crate::arguments::SwitchOperation;
use crate::output::print_result;
use anyhow::{Result, bail, ensure};
use lotus_access::{RecordKey, ReferenceRecord};
use lotus_admin::{
    Directory, check_action, check_names, execute_started_action, fetch_command_ids,
};
use lotus_types::{FirmId, OperatorAction, Price, SessionId, Symbol};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Engage or release the operator's kill switch of a firm, which the firm cannot release
    KillSwitch {
        /// What to do
        #[arg(ignore_case = true)]
        operation: SwitchOperation,
        /// The firm's id
        firm: u32,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel the orders that match every filter
    MassCancel {
        #[command(flatten)]
        filters: Filters,
        #[command(flatten)]
        target: Target,
    },
    /// Center an instrument's price bands and auction collar on a price, until its next trade
    ReferencePrice {
        /// The instrument
        symbol: Symbol,
        /// In currency units, such as 187.50
        #[arg(value_parser = Price::parse_decimal)]
        price: Price,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Filters {
    /// Only this firm's orders
    #[arg(long, value_name = "ID")]
    firm: Option<u32>,
    /// Only this session's orders
    #[arg(long, value_name = "ID")]
    session: Option<u32>,
    /// Only this instrument's orders
    #[arg(long)]
    symbol: Option<Symbol>,
    /// Every order of the venue
    #[arg(long, conflicts_with_all = ["firm", "session", "symbol"])]
    all: bool,
}

pub fn run(command: Command) -> Result<()> {
    let (target, action, prefix) = match command {
        Command::KillSwitch { operation, firm, target } => {
            let is_engaged = operation == SwitchOperation::Engage;
            let verb = if is_engaged { "Engaged" } else { "Released" };
            let prefix = format!("{verb} the operator's kill switch of firm {firm}. ");
            (target, OperatorAction::KillSwitch { firm: FirmId(firm), is_engaged }, prefix)
        }
        Command::MassCancel { filters: Filters { firm, session, symbol, .. }, target } => {
            let (firm, session) = (firm.map(FirmId), session.map(SessionId));
            (target, OperatorAction::MassCancel { firm, session, symbol }, String::new())
        }
        Command::ReferencePrice { symbol, price, target } => {
            return set_reference_price(symbol, price, &target);
        }
    };
    let config = target.load_config()?;
    let observed_ids = fetch_command_ids(&config, action.get_subject())?;
    check_action(&config, action)?;
    let count = execute_started_action(&config, action, &observed_ids, target.timeout)?;
    let noun = if count == 1 { "order" } else { "orders" };
    print_result(format!("{prefix}Canceled {count} {noun}."), json!({ "canceled_count": count }))
}

fn set_reference_price(symbol: Symbol, price: Price, target: &Target) -> Result<()> {
    let (config, price_text) = (target.load_config()?, price.format_decimal());
    let action = OperatorAction::SetReferencePrice { symbol, price };
    let observed_ids = fetch_command_ids(&config, action.get_subject())?;
    // An invalid price must not supersede a valid one that is waiting.
    let directory = Directory::fetch_summary(&config, Some(symbol))?;
    let Some(ReferenceRecord::Listing(listing)) =
        directory.find_record(RecordKey::Instrument(symbol))
    else {
        return check_names(&directory, action);
    };
    ensure!(!listing.is_delisted, lotus_partition::MarketError::UnknownSymbol(symbol));
    let (max_price, _) =
        directory.resolve_settings(&config.settings)?.get_trading_rules().get_order_maximums();
    if listing.instrument.check_reference_price(price, max_price).is_err()
        || execute_started_action(&config, action, &observed_ids, target.timeout)? == 0
    {
        let tick_size = listing.instrument.tick_size.format_decimal();
        bail!(
            "price {price_text} must be in the range of order prices and a multiple of the tick size {tick_size}"
        );
    }
    let text = format!("The reference price of {symbol} is {price_text}.");
    print_result(text, json!({ "symbol": symbol.to_string(), "reference_price": price_text }))
}
