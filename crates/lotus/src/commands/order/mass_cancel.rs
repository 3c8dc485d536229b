//! The subcommands of `lotus order` that act on many orders.

use super::request::SideArgument;
use super::{EXIT_UNKNOWN, print_outcome};
use crate::output::{describe_report, format_json, print_diagnostic};
use lotus_client::ClientError;
use lotus_types::{CancelScope, ProtectionAction, Report, ReportKind, Symbol};
use serde_json::json;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Cancel all of the session's orders, or all of its risk group's or firm's
    MassCancel {
        /// Only this instrument [default: all]
        symbol: Option<Symbol>,
        /// Only this side
        #[arg(long, ignore_case = true)]
        side: Option<SideArgument>,
        /// Include the orders of the other sessions of the login's risk group, or else its firm
        #[arg(long = "firm")]
        includes_firm: bool,
        /// Only the session's quotes
        #[arg(long = "quotes", conflicts_with = "includes_firm")]
        is_quotes_only: bool,
    },
    /// Engage or release the kill switch of the firm or a risk group, or show all that apply
    KillSwitch {
        /// What to do
        #[arg(ignore_case = true)]
        operation: KillSwitchRequest,
        #[command(flatten)]
        group: super::risk::GroupArgument,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum KillSwitchRequest {
    /// Cancel its orders, and reject new ones
    Engage,
    /// Accept orders again, unless another switch is engaged
    Release,
    /// Show the switches in each partition
    Status,
}

impl Command {
    /// Returns the instrument, or `None` for every partition, and the action.
    pub fn create_action(&self) -> (Option<Symbol>, ProtectionAction) {
        match *self {
            Self::MassCancel { symbol, side, includes_firm, is_quotes_only } => {
                let scope = if includes_firm { CancelScope::Firm } else { CancelScope::Session };
                let scope = if is_quotes_only { CancelScope::Quotes } else { scope };
                (symbol, ProtectionAction::MassCancel { scope, side: side.map(Into::into) })
            }
            Self::KillSwitch { operation, ref group } if group.risk_group.is_some() => {
                let (risk_group, is_engaged) =
                    (group.get_id(), operation == KillSwitchRequest::Engage);
                match operation {
                    KillSwitchRequest::Status => {
                        (None, ProtectionAction::RiskStatus { risk_group })
                    }
                    _ => (None, ProtectionAction::GroupKillSwitch { risk_group, is_engaged }),
                }
            }
            Self::KillSwitch { operation: KillSwitchRequest::Status, .. } => {
                (None, ProtectionAction::KillSwitchStatus)
            }
            Self::KillSwitch { operation, .. } => {
                let is_engaged = operation == KillSwitchRequest::Engage;
                (None, ProtectionAction::KillSwitch { is_engaged })
            }
        }
    }
}

pub fn print_result(
    action: ProtectionAction,
    result: Result<(u64, Vec<Report>), ClientError>,
    is_json: bool,
) -> ExitCode {
    let (count, reports) = match result {
        Ok(answers) => answers,
        // Any error can follow the requests to some partitions.
        Err(error) => {
            let is_rejected = matches!(error, ClientError::Rejected(_));
            print_diagnostic(format_args!("error: {:#}", anyhow::Error::from(error)));
            return ExitCode::from(if is_rejected { super::EXIT_REJECTED } else { EXIT_UNKNOWN });
        }
    };
    let line = match action {
        ProtectionAction::SetLimit { .. } => {
            let lines = reports.iter().map(|report| match describe_report(report) {
                (_, value) if is_json => format_json(value).expect("a JSON value serializes"),
                (text, _) => format!("{} {text}", report.symbol),
            });
            Vec::from_iter(lines).join("\n")
        }
        ProtectionAction::KillSwitch { is_engaged }
        | ProtectionAction::GroupKillSwitch { is_engaged, .. } => {
            describe_switches(is_engaged, (count, &reports), is_json)
        }
        _ if is_json => json!({ "type": "mass_canceled", "canceled_count": count }).to_string(),
        _ => format!("mass cancel: {count} orders canceled"),
    };
    print_outcome(&line);
    ExitCode::SUCCESS
}

/// A switch counts as engaged if any partition's report says so.
fn describe_switches(
    is_engaging: bool,
    (count, reports): (u64, &[Report]),
    is_json: bool,
) -> String {
    let [mut firm, mut operator, mut group] = [false; 3];
    for report in reports {
        if let ReportKind::KillSwitchState {
            is_engaged_by_firm,
            is_engaged_by_operator,
            is_engaged_by_group,
            ..
        } = report.kind
        {
            firm |= is_engaged_by_firm;
            operator |= is_engaged_by_operator;
            group |= is_engaged_by_group;
        }
    }
    if is_json {
        return json!({ "type": "kill_switch_state", "canceled_count": count,
                       "is_engaged_by_firm": firm, "is_engaged_by_operator": operator,
                       "is_engaged_by_group": group })
        .to_string();
    } else if is_engaging {
        return format!("kill switch engaged: {count} orders canceled");
    }
    let switches = [("firm", firm), ("operator", operator), ("risk group", group)];
    let remarks = switches.iter().filter(|(_, is_engaged)| *is_engaged);
    let remarks = remarks.map(|(owner, _)| format!("; that of the {owner} is still engaged"));
    format!("kill switch released{}", String::from_iter(remarks))
}
