//! `lotus order`.

use super::mass_cancel;
use super::member::{ConnectionArguments, parse_seconds};
use super::report::{describe_failure, describe_rejection, describe_report};
use lotus_client::{Client, ClientError, Outcome, SessionEvent, SessionOptions};
use lotus_config::ClusterConfig;
use lotus_types::{
    Action, OrderId, OrderOptions, Price, ProtectionAction, Quantity, Report, ReportKind,
    SelfTradePrevention, Side, Symbol, TimeInForce,
};
use serde_json::Value;
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

const EXIT_REJECTED: u8 = 3;
const EXIT_REFUSED: u8 = 4;
pub const EXIT_UNKNOWN: u8 = 5;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Send an order, a cancel or another request, and print its acknowledgement and fills
///
/// The login takes the session over from any other client that is using it.
#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 acknowledged, 1 not sent, 2 usage error, 3 rejected, \
                        4 refused (safe to retry), 5 sent with an unknown outcome")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print one JSON object per line
    #[arg(long, global = true)]
    json: bool,
    /// How long to listen for fills while the order is open
    #[arg(long, value_name = "SECONDS", default_value = "0.1", global = true)]
    #[arg(value_parser = parse_seconds)]
    wait: Duration,
    /// How often to retry a refused request, which has had no effect
    #[arg(long = "retries", value_name = "COUNT", default_value_t = 5, global = true)]
    retry_count: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Order(RequestArguments),
    /// Show the state of a live order
    Status {
        /// The instrument
        symbol: Symbol,
        /// The order
        order_id: u64,
    },
    #[command(flatten)]
    MassCancel(mass_cancel::Command),
}

#[derive(clap::Subcommand)]
enum RequestArguments {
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
    /// Change the quantity and price of an order, which gets a new id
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
        /// Id of the order afterwards [default: the Unix time in microseconds]
        #[arg(long, value_name = "ID")]
        new_order_id: Option<u64>,
    },
}

#[derive(clap::Args)]
struct Target {
    /// Side of the order
    #[arg(ignore_case = true)]
    side: SideArgument,
    /// The instrument
    symbol: Symbol,
}

#[derive(clap::Args)]
struct NewOrderOptions {
    /// What happens to the quantity that does not trade at once
    #[arg(long, visible_alias = "tif", default_value = "day", ignore_case = true)]
    time_in_force: TimeInForceArgument,
    /// What to cancel if the order meets an order of its own firm [default: the venue's setting]
    #[arg(long, visible_alias = "stp", value_name = "MODE", ignore_case = true)]
    self_trade_prevention: Option<SelfTradeArgument>,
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
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SelfTradeArgument {
    Off,
    CancelIncoming,
    CancelResting,
    CancelBoth,
}

impl RequestArguments {
    fn create_action(&self, default_order_id: u64) -> (Symbol, Action) {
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
            },
            options: OrderOptions {
                display_quantity: display_quantity.map_or(0, NonZeroU32::get),
                is_post_only,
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
                new_order_id: OrderId(new_order_id.unwrap_or(default_order_id)),
                side,
                price,
                quantity: Quantity(quantity),
            },
        };
        (target.symbol, action)
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let default_order_id = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let (symbol, action) = match arguments.command {
        Command::Order(ref request) => {
            let (symbol, action) = request.create_action(default_order_id);
            (Some(symbol), action)
        }
        Command::Status { symbol, order_id } => {
            let order_id = OrderId(order_id);
            (Some(symbol), Action::Protection(ProtectionAction::OrderStatus { order_id }))
        }
        Command::MassCancel(ref command) => {
            let (symbol, action) = command.create_action();
            (symbol, Action::Protection(action))
        }
    };
    let (gateways, credentials, tls) =
        arguments.connection.resolve(ClusterConfig::list_order_addresses)?;
    // The order must keep resting after this process has exited.
    let options = SessionOptions {
        cancel_on_disconnect: false,
        tls,
        ..SessionOptions::new(gateways, credentials)
    };
    let mut client = Client::connect(options, None, arguments.connection.timeout)?;
    let Some(symbol) = symbol else {
        let Action::Protection(action) = action else { unreachable!("{action:?} has a symbol") };
        let result = client.submit_everywhere(action, arguments.connection.timeout);
        return mass_cancel::print_result(action, result, arguments.json);
    };

    let order_id = action.get_created_order_id().unwrap_or(action.get_order_id());
    // The request has been sent, so the exit status must give its outcome even if output fails.
    let print = |(text, mut value): (String, Value)| {
        value["symbol"] = symbol.to_string().into();
        let line = if arguments.json { value.to_string() } else { format!("{symbol} {text}") };
        if let Err(error) = writeln!(io::stdout(), "{line}")
            && error.kind() != io::ErrorKind::BrokenPipe
        {
            eprintln!("warning: cannot print {line:?}: {error}");
        }
    };
    let (description, status) = match submit_with_retries(&mut client, symbol, action, &arguments) {
        Ok(Outcome::Report(report)) if !matches!(report.kind, ReportKind::Rejected { .. }) => {
            print(describe_report(&report));
            if let Err(error) = print_fills(&mut client, &report, action, &arguments, print) {
                eprintln!("warning: later fills may be missing: {error}");
            }
            return Ok(ExitCode::SUCCESS);
        }
        Ok(Outcome::Report(report)) => (describe_report(&report), EXIT_REJECTED),
        Ok(Outcome::Invalid(reason)) => {
            (describe_rejection(action.get_order_id(), reason), EXIT_REJECTED)
        }
        Ok(Outcome::Refused { reason, .. }) => {
            (describe_failure("refused", order_id, &format!("{reason:?}"), &reason), EXIT_REFUSED)
        }
        Ok(Outcome::Voided) => {
            let cause = "the connection ended and the request had no effect";
            (describe_failure("refused", order_id, "Voided", &cause), EXIT_REFUSED)
        }
        Err(error @ ClientError::InDoubt { .. }) => {
            let cause = format!("{:#}", anyhow::Error::from(error));
            (describe_failure("unknown", order_id, "InDoubt", &cause), EXIT_UNKNOWN)
        }
        Err(error) => return Err(error.into()),
    };
    print(description);
    Ok(ExitCode::from(status))
}

fn submit_with_retries(
    client: &mut Client,
    symbol: Symbol,
    action: Action,
    arguments: &Arguments,
) -> Result<Outcome, ClientError> {
    let timeout = arguments.connection.timeout;
    for attempt_index in 0..arguments.retry_count {
        let retry_after = match client.submit(symbol, action, timeout)? {
            Outcome::Refused { reason, retry_after } => {
                eprintln!("refused, retrying: {reason}");
                retry_after
            }
            Outcome::Voided => Duration::ZERO,
            outcome => return Ok(outcome),
        };
        std::thread::sleep(retry_after.max(FIRST_RETRY_DELAY * (1 << attempt_index.min(5))));
    }
    client.submit(symbol, action, timeout)
}

/// Prints the reports of the acknowledged order until it is finished or the wait ends.
fn print_fills(
    client: &mut Client,
    acknowledgement: &Report,
    action: Action,
    arguments: &Arguments,
    print: impl Fn((String, Value)),
) -> anyhow::Result<()> {
    // No report says that a remainder rests, but an order that cannot rest has a last report.
    let (order_id, can_rest) = match acknowledgement.kind {
        ReportKind::Accepted { price, time_in_force, .. } => {
            (action.get_order_id(), price.is_some() && time_in_force.can_rest())
        }
        ReportKind::Replaced { new_order_id, .. } => (new_order_id, true),
        _ => return Ok(()),
    };
    let wait = if can_rest { arguments.wait } else { arguments.connection.timeout };
    let start = Instant::now();
    while let Some(event) = client.receive(wait.saturating_sub(start.elapsed()))? {
        let SessionEvent::Report { report, .. } = event else { continue };
        if report.symbol != acknowledgement.symbol || report.number < acknowledgement.number {
            continue;
        }
        let is_finished = match report.kind {
            ReportKind::Executed { order_id: id, open_quantity, .. } if id == order_id => {
                open_quantity.0 == 0
            }
            ReportKind::Canceled { order_id: id, .. } if id == order_id => true,
            _ => continue,
        };
        print(describe_report(&report));
        if is_finished {
            return Ok(());
        }
    }
    anyhow::ensure!(can_rest, "order {order_id} had no last report within {wait:?}");
    Ok(())
}
