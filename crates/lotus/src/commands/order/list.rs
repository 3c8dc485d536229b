//! The subcommands of `lotus order` that print reports of every partition.

use super::retries::submit_with_retries;
use super::{Arguments, EXIT_REFUSED, EXIT_REJECTED};
use crate::output::{describe_report, open_text_output, print_diagnostic, print_result};
use lotus_client::{Client, Outcome};
use lotus_types::{Action, PartitionId, ProtectionAction, ReportKind, Symbol};
use std::process::ExitCode;
use std::time::Instant;

pub(super) fn print_statuses(
    client: &mut Client,
    symbol: Option<Symbol>,
    action: Action,
    arguments: &Arguments,
) -> anyhow::Result<ExitCode> {
    let partition_count = client.get_partition_count();
    let symbols = match symbol {
        Some(symbol) => vec![symbol],
        None => (0..partition_count).map(PartitionId).map(Symbol::create_wildcard).collect(),
    };
    let lists_orders = matches!(action, Action::Protection(ProtectionAction::MassStatus { .. }));
    let subject = match action {
        _ if lists_orders => "list the orders",
        Action::Protection(ProtectionAction::KillSwitchStatus) => "list the kill switches",
        _ => "list the limits",
    };
    let mut reports = Vec::new();
    for symbol in symbols {
        let outcome = submit_with_retries(client, symbol, action, arguments, Instant::now())?;
        let (cause, status) = match client.take_listed_orders(outcome) {
            Ok(listed) => {
                reports.extend(listed);
                continue;
            }
            Err(Outcome::Report(report))
                if matches!(
                    report.kind,
                    ReportKind::KillSwitchState { .. } | ReportKind::RiskState { .. }
                ) =>
            {
                reports.push(report);
                continue;
            }
            Err(Outcome::Report(report)) => (describe_report(&report).0, EXIT_REJECTED),
            Err(Outcome::Invalid(reason)) => (reason.to_string(), EXIT_REJECTED),
            Err(Outcome::Refused { reason, .. }) => (reason.to_string(), EXIT_REFUSED),
            Err(Outcome::Voided) => ("the connection ended".to_owned(), EXIT_REFUSED),
        };
        print_diagnostic(format_args!("cannot {subject} in {symbol}: {cause}"));
        return Ok(ExitCode::from(status));
    }
    for report in &reports {
        let (text, value) = describe_report(report);
        print_result(format!("{} {text}", report.symbol), value)?;
    }
    if lists_orders {
        writeln!(open_text_output(), "{} open orders.", reports.len())?;
    }
    Ok(ExitCode::SUCCESS)
}
