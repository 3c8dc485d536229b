//! `lotus order`.

mod list;
mod mass_cancel;
mod quotes;
mod request;
mod retries;
mod risk;

use crate::arguments::{ConnectionArguments, parse_seconds};
use crate::output::{describe_failure, describe_rejection, describe_report, print_diagnostic};
use lotus_client::{Client, ClientError, Outcome, SessionEvent, SessionOptions};
use lotus_config::ClusterConfig;
use lotus_types::{Action, OrderId, ProtectionAction, Report, ReportKind, Symbol};
use request::RequestArguments;
use retries::submit_with_retries;
use serde_json::Value;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

const EXIT_REJECTED: u8 = 3;
const EXIT_REFUSED: u8 = 4;
pub const EXIT_UNKNOWN: u8 = 5;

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
    #[command(flatten)]
    Quotes(quotes::Command),
    /// Show the state of a live order
    Status {
        /// The instrument
        symbol: Symbol,
        /// The order
        order_id: u64,
    },
    /// List the session's live orders
    List {
        /// Only this instrument's
        symbol: Option<Symbol>,
    },
    #[command(flatten)]
    MassCancel(mass_cancel::Command),
    #[command(flatten)]
    Risk(risk::Command),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let start_time = Instant::now();
    let default_order_id = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let mut earlier_actions = Vec::new();
    let (symbol, action) = match arguments.command {
        Command::Risk(ref command) => {
            earlier_actions = command.list_actions();
            (None, Action::Protection(earlier_actions.pop().expect("clap requires a limit")))
        }
        Command::Order(ref request) => {
            let (symbol, action) = request.create_action(default_order_id);
            (Some(symbol), action)
        }
        Command::Quotes(ref command) => {
            let (symbol, action) = command.create_action();
            (Some(symbol), action)
        }
        Command::Status { symbol, order_id } => {
            let order_id = OrderId(order_id);
            (Some(symbol), Action::Protection(ProtectionAction::OrderStatus { order_id }))
        }
        Command::List { symbol } => {
            (symbol, Action::Protection(ProtectionAction::MassStatus { side: None }))
        }
        Command::MassCancel(ref command) => {
            let (symbol, action) = command.create_action();
            (symbol, Action::Protection(action))
        }
    };
    let (gateways, credentials, tls) =
        arguments.connection.resolve(ClusterConfig::list_order_addresses)?;
    // A new order must outlive this process, and the session's other orders must stay protected.
    let options = SessionOptions {
        is_auxiliary: true,
        skips_replay: true,
        tls,
        ..SessionOptions::new(gateways, credentials)
    };
    let mut client = Client::log_in(options, None, arguments.connection.timeout)?;
    for action in earlier_actions {
        let result = client.fetch_reports_everywhere(action, arguments.connection.timeout);
        if result.is_err() {
            return Ok(mass_cancel::print_result(action, result, arguments.json));
        }
    }
    if let Action::Protection(
        ProtectionAction::MassStatus { .. }
        | ProtectionAction::KillSwitchStatus
        | ProtectionAction::RiskStatus { .. },
    ) = action
    {
        client.wait_for_start(symbol, arguments.connection.timeout)?;
        return list::print_statuses(&mut client, symbol, action, &arguments);
    }
    let Some(symbol) = symbol else {
        let Action::Protection(action) = action else { unreachable!("{action:?} has a symbol") };
        let result = client.fetch_reports_everywhere(action, arguments.connection.timeout);
        return Ok(mass_cancel::print_result(action, result, arguments.json));
    };

    let order_id = list_order_ids(action)[0];
    let print = |(text, mut value): (String, Value)| {
        value["symbol"] = symbol.to_string().into();
        let line = if arguments.json {
            crate::output::format_json(value).expect("a JSON value serializes")
        } else {
            format!("{symbol} {text}")
        };
        print_outcome(&line);
    };
    let outcome = submit_with_retries(&mut client, symbol, action, &arguments, start_time);
    let (description, status) = match outcome {
        Ok(Outcome::Report(report)) if !matches!(report.kind, ReportKind::Rejected { .. }) => {
            print(describe_report(&report));
            if quotes::print_failures(&mut client, action, &report, print) {
                return Ok(ExitCode::from(EXIT_REJECTED));
            }
            if let Err(error) = print_fills(&mut client, &report, action, &arguments, print) {
                print_diagnostic(format_args!("warning: later fills may be missing: {error}"));
            }
            return Ok(ExitCode::SUCCESS);
        }
        Ok(Outcome::Report(report)) => (describe_report(&report), EXIT_REJECTED),
        Ok(Outcome::Invalid(reason)) => {
            (describe_rejection(action.get_order_id(), reason), EXIT_REJECTED)
        }
        Ok(Outcome::Refused { reason, .. }) => {
            if reason == lotus_types::RefuseReason::DeadlineExpired && !action.is_cancel() {
                let deadline = client.get_state().get_order_deadline();
                print_diagnostic(format_args!(
                    "hint: order_deadline is {deadline:?}; `lotus doctor` shows whether the disk can meet it"
                ));
            }
            (describe_failure("refused", order_id, &format!("{reason:?}"), &reason), EXIT_REFUSED)
        }
        Ok(Outcome::Voided) => {
            let cause = "the connection ended and the request had no effect";
            (describe_failure("refused", order_id, "Voided", &cause), EXIT_REFUSED)
        }
        Err(error @ ClientError::InDoubt { .. }) => {
            let cause = format!("{:#}", anyhow::Error::from(error));
            for order_id in list_order_ids(action) {
                print(describe_failure("unknown", order_id, "InDoubt", &cause));
            }
            return Ok(ExitCode::from(EXIT_UNKNOWN));
        }
        Err(error) => return Err(error.into()),
    };
    print(description);
    Ok(ExitCode::from(status))
}

/// Returns the ids under which `action` can leave an order in the book.
fn list_order_ids(action: Action) -> Vec<OrderId> {
    match action {
        Action::MassQuote { .. } => vec![OrderId::BID_QUOTE, OrderId::OFFER_QUOTE],
        _ => vec![action.get_created_order_id().unwrap_or(action.get_order_id())],
    }
}

/// The request has been sent, so the exit status must give its outcome even if output fails.
fn print_outcome(line: &str) {
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        print_diagnostic(format_args!("warning: cannot print {line:?}: {error}"));
    }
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
        ReportKind::Accepted { price, time_in_force, options, .. } => (
            action.get_order_id(),
            price.is_some() && time_in_force.can_rest()
                || options.terms.is_stop()
                || time_in_force.is_auction_only(),
        ),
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
            ReportKind::Triggered { order_id: id, .. } if id == order_id => false,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_both_sides_of_a_quote_whose_outcome_is_unknown() {
        let actual = list_order_ids(Action::create_mass_quote(&[]));

        assert_eq!(actual, [OrderId::BID_QUOTE, OrderId::OFFER_QUOTE]);
    }
}
