//! The subcommands of `lotus order` that act on one order.

use lotus_types::{
    Action, Capacity, OrderId, OrderOptions, OrderTerms, Price, Quantity, SelfTradePrevention,
    ShortSale, Side, Symbol, TimeInForce,
};
use std::num::NonZeroU32;

#[derive(clap::Subcommand)]
pub enum RequestArguments {
    /// Enter a limit order
    New {
        #[command(flatten)]
        target: Target,
        /// Number of shares or contracts
        quantity: u64,
        /// Limit price, such as 101.25
        #[arg(value_parser = Price::parse_decimal)]
        price: Price,
        /// Reject the order if its price crosses the opposite side
        #[arg(long = "post-only")]
        is_post_only: bool,
        /// Make an iceberg order, which shows at most this quantity at a time
        #[arg(long = "display", value_name = "QUANTITY")]
        display_quantity: Option<NonZeroU32>,
        #[command(flatten)]
        options: NewOrderOptions,
    },
    /// Enter a market order, which never rests
    Market {
        #[command(flatten)]
        target: Target,
        /// Number of shares or contracts
        quantity: u64,
        #[command(flatten)]
        options: NewOrderOptions,
    },
    /// Cancel an order
    Cancel {
        #[command(flatten)]
        target: Target,
        /// The live order
        order_id: u64,
    },
    /// Change the quantity and price of an order
    Replace {
        #[command(flatten)]
        target: Target,
        /// The live order
        order_id: u64,
        /// New total quantity, including what has executed
        quantity: u64,
        /// New limit price
        #[arg(value_parser = Price::parse_decimal)]
        price: Price,
        /// Gives the order another id [default: it keeps its id]
        #[arg(long, value_name = "ID")]
        new_order_id: Option<u64>,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// Side of the order
    #[arg(ignore_case = true)]
    side: SideArgument,
    /// The instrument
    symbol: Symbol,
}

#[derive(clap::Args)]
pub struct NewOrderOptions {
    /// What happens to the quantity that does not trade at once
    #[arg(long, visible_alias = "tif", default_value = "day", ignore_case = true)]
    #[arg(default_value_if("expire_date", clap::builder::ArgPredicate::IsPresent, "gtd"))]
    time_in_force: TimeInForceArgument,
    /// Make it a good-till-date order that can trade up to this business date
    #[arg(long, value_name = "YYYY-MM-DD", required_if_eq("time_in_force", "gtd"))]
    expire_date: Option<lotus_types::BusinessDate>,
    /// What to cancel if the order meets an order of its own firm [default: the venue's setting]
    #[arg(long, visible_alias = "stp", value_name = "MODE", ignore_case = true)]
    self_trade_prevention: Option<SelfTradeArgument>,
    /// Wait outside the book for a trade at this price or beyond
    #[arg(long = "stop", value_name = "PRICE", value_parser = parse_stop_price)]
    stop_price: Option<Price>,
    /// Cancel an immediate order without a trade, unless this quantity trades at once
    #[arg(long, value_name = "QUANTITY")]
    min_quantity: Option<NonZeroU32>,
    /// Let it trade with the firm's orders of other groups [default: the login's risk group]
    #[arg(long, value_name = "ID")]
    self_trade_group: Option<NonZeroU32>,
    /// The firm's number for the account, which drop copies and trade files repeat
    #[arg(long = "account", value_name = "NUMBER")]
    account_number: Option<NonZeroU32>,
    /// Mark a sale as a short sale
    #[arg(long = "short")]
    is_short: bool,
    /// Mark a sale as a short sale that is exempt from price tests
    #[arg(long = "short-exempt", conflicts_with = "is_short")]
    is_short_exempt: bool,
    /// For whom the firm enters it
    #[arg(long, ignore_case = true)]
    capacity: Option<CapacityArgument>,
    /// Id of the order [default: the Unix time in microseconds]
    #[arg(long, value_name = "ID")]
    order_id: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum SideArgument {
    Buy,
    Sell,
}

impl From<SideArgument> for Side {
    fn from(side: SideArgument) -> Self {
        match side {
            SideArgument::Buy => Self::Buy,
            SideArgument::Sell => Self::Sell,
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TimeInForceArgument {
    /// It rests in the book until the end of the trading day
    Day,
    /// It rests in the book until it is canceled
    Gtc,
    /// It is canceled
    Ioc,
    /// The order fills completely or not at all
    Fok,
    /// It rests in the book until the end of --expire-date
    Gtd,
    /// The order trades only in the opening uncross
    #[value(alias = "opg")]
    Open,
    /// The order trades only in the closing uncross
    #[value(alias = "cls")]
    Close,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SelfTradeArgument {
    Off,
    CancelIncoming,
    CancelResting,
    CancelBoth,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CapacityArgument {
    Agency,
    Proprietary,
    Individual,
    Principal,
    RisklessPrincipal,
    AgentForOtherMember,
}

/// A stop price of 0 would make an order that trades at once.
fn parse_stop_price(text: &str) -> anyhow::Result<Price> {
    let price = Price::parse_decimal(text)?;
    anyhow::ensure!(price.0 > 0, "expected a price above 0");
    Ok(price)
}

impl NewOrderOptions {
    fn create_terms(&self) -> OrderTerms {
        let [min_quantity, self_trade_group, account_number] =
            [self.min_quantity, self.self_trade_group, self.account_number]
                .map(|value| value.map_or(0, NonZeroU32::get));
        OrderTerms {
            stop_price: self.stop_price.unwrap_or_default(),
            min_quantity,
            self_trade_group,
            account_number,
            expire_date: self.expire_date.unwrap_or_default(),
            short_sale: self
                .is_short
                .then_some(ShortSale::Short)
                .or(self.is_short_exempt.then_some(ShortSale::Exempt)),
            capacity: self.capacity.map(|capacity| match capacity {
                CapacityArgument::Agency => Capacity::Agency,
                CapacityArgument::Proprietary => Capacity::Proprietary,
                CapacityArgument::Individual => Capacity::Individual,
                CapacityArgument::Principal => Capacity::Principal,
                CapacityArgument::RisklessPrincipal => Capacity::RisklessPrincipal,
                CapacityArgument::AgentForOtherMember => Capacity::AgentForOtherMember,
            }),
        }
    }
}

impl RequestArguments {
    pub fn create_action(&self, default_order_id: u64) -> (Symbol, Action) {
        let (Self::New { target, .. }
        | Self::Market { target, .. }
        | Self::Cancel { target, .. }
        | Self::Replace { target, .. }) = self;
        let side = target.side.into();
        let (is_post_only, display_quantity) = match *self {
            Self::New { is_post_only, display_quantity, .. } => (is_post_only, display_quantity),
            _ => (false, None),
        };
        let create_order = |quantity, price, options: &NewOrderOptions| Action::New {
            order_id: OrderId(options.order_id.unwrap_or(default_order_id)),
            side,
            price,
            quantity: Quantity(quantity),
            time_in_force: match options.time_in_force {
                TimeInForceArgument::Day => TimeInForce::Day,
                TimeInForceArgument::Ioc => TimeInForce::ImmediateOrCancel,
                TimeInForceArgument::Fok => TimeInForce::FillOrKill,
                TimeInForceArgument::Gtc => TimeInForce::GoodTillCancel,
                TimeInForceArgument::Gtd => TimeInForce::GoodTillDate,
                TimeInForceArgument::Open => TimeInForce::AtTheOpen,
                TimeInForceArgument::Close => TimeInForce::AtTheClose,
            },
            options: OrderOptions {
                display_quantity: display_quantity.map_or(0, NonZeroU32::get),
                is_post_only,
                terms: options.create_terms(),
                self_trade_prevention: options.self_trade_prevention.map(|mode| match mode {
                    SelfTradeArgument::Off => SelfTradePrevention::Off,
                    SelfTradeArgument::CancelIncoming => SelfTradePrevention::CancelIncoming,
                    SelfTradeArgument::CancelResting => SelfTradePrevention::CancelResting,
                    SelfTradeArgument::CancelBoth => SelfTradePrevention::CancelBoth,
                }),
            },
        };
        let action = match *self {
            Self::New { quantity, price, ref options, .. } => {
                create_order(quantity, Some(price), options)
            }
            Self::Market { quantity, ref options, .. } => create_order(quantity, None, options),
            Self::Cancel { order_id, .. } => Action::Cancel { order_id: OrderId(order_id), side },
            Self::Replace { order_id, quantity, price, new_order_id, .. } => Action::Replace {
                order_id: OrderId(order_id),
                new_order_id: OrderId(new_order_id.unwrap_or(order_id)),
                side,
                price,
                quantity: Quantity(quantity),
            },
        };
        (target.symbol, action)
    }
}
