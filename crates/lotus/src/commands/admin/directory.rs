//! The subcommands that list the instruments, firms and logins that are in effect.

use super::Target;
use crate::output::print_result;
use anyhow::Result;
use lotus_access::{FirmLimits, FirmRecord, ReferenceRecord};
use lotus_admin::{Directory, fetch_firm_risks};
use lotus_config::escape_cell;
use lotus_ledger::FirmRisk;
use lotus_types::{FirmId, Instrument, Price, RateLimits, RiskLimits};
use serde_json::{Value, json};
use std::collections::BTreeMap;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the listed instruments as CSV
    Instruments(Target),
    /// Print the firms as CSV, with their kill switches and limits
    Firms(Target),
    /// Print the logins as CSV, without secrets
    Logins(Target),
}

pub fn run(command: Command) -> Result<()> {
    let (Command::Instruments(target) | Command::Firms(target) | Command::Logins(target)) =
        &command;
    let config = target.load_config()?;
    let directory = match command {
        Command::Logins(_) => Directory::fetch_with_logins(&config)?,
        Command::Firms(_) => Directory::fetch_summary(&config, None)?,
        Command::Instruments(_) => Directory::fetch(&config)?,
    };
    let mut rows = Vec::new();
    let format_state = |is_revoked| if is_revoked { "revoked" } else { "active" };
    let columns = match command {
        Command::Instruments(_) => {
            for record in directory.iterate_records().filter(|record| directory.is_active(record)) {
                let ReferenceRecord::Listing(listing) = record else { continue };
                let Instrument { symbol, tick_size, lot_size } = listing.instrument;
                if symbol.is_reserved() {
                    continue;
                }
                let (symbol, tick_size) = (symbol.to_string(), tick_size.format_decimal());
                let price = listing.reference_price.map(|price| price.format_decimal());
                rows.push(json!({
                    "symbol": symbol,
                    "tick_size": tick_size,
                    "lot_size": lot_size,
                    "reference_price": price,
                }));
            }
            rows.sort_by(|first, second| first["symbol"].as_str().cmp(&second["symbol"].as_str()));
            match rows.iter().all(|row| row["reference_price"].is_null()) {
                true => "symbol tick_size lot_size",
                false => "symbol tick_size lot_size reference_price",
            }
        }
        Command::Logins(_) => {
            let mut has_restrictions = false;
            for record in directory.iterate_records() {
                let ReferenceRecord::Login(session, login) = record else { continue };
                let state = match login {
                    _ if login.is_locked() => "locked",
                    _ if login.is_suspended() => "suspended",
                    _ => format_state(!directory.is_active(record)),
                };
                has_restrictions |= login.permissions != Default::default();
                let lotus_types::Permissions { roles, risk_group } = login.permissions;
                rows.push(json!({ "session": session, "firm": login.firm, "state": state,
                                  "roles": roles, "risk_group": (risk_group.0 > 0).then_some(risk_group) }));
            }
            if has_restrictions {
                "session firm state roles risk_group"
            } else {
                "session firm state"
            }
        }
        Command::Firms(ref target) => {
            let partitions = fetch_firm_risks(&config, target.timeout)?;
            let settings = directory.resolve_settings(&config.settings)?;
            for record in directory.iterate_records() {
                let ReferenceRecord::Firm(firm, record) = record else { continue };
                let FirmRecord { name, is_revoked, limits } = record;
                let get_risk =
                    |firms: &BTreeMap<_, _>| firms.get(firm).copied().unwrap_or_default();
                let risks: Vec<FirmRisk> = partitions.values().map(get_risk).collect();
                let exposure = risks.iter().map(|risk| risk.traded_notional).sum::<u128>();
                let FirmLimits { risk, rates } = limits.unwrap_or_default();
                let risk = risk.resolve_limits(settings.get_risk_limits());
                let is_counted = exposure > 0 || risk.max_traded_notional > 0;
                rows.push(serde_json::to_value(FirmRow {
                    firm: *firm,
                    name,
                    state: format_state(*is_revoked),
                    firm_kill_switch: format_switch(&risks, |risk| risk.is_killed_by_firm),
                    operator_kill_switch: format_switch(&risks, |risk| risk.is_killed_by_operator),
                    risk,
                    rates: rates.resolve_limits(settings.get_rate_limits()),
                    exposure: is_counted.then(|| (exposure / u128::from(Price::SCALE)).to_string()),
                })?);
            }
            FIRM_COLUMNS
        }
    };
    print_result(format_csv(columns, &rows)?.trim_end(), &rows)
}

#[derive(serde::Serialize)]
struct FirmRow<'a> {
    firm: FirmId,
    name: &'a str,
    state: &'a str,
    firm_kill_switch: &'a str,
    operator_kill_switch: &'a str,
    #[serde(flatten)]
    risk: RiskLimits,
    #[serde(flatten)]
    rates: RateLimits,
    /// Text, because it can exceed 64 bits. `None` for a 0 that may be that of a firm which is not tracked.
    exposure: Option<String>,
}

/// Formats the keys of `rows` that `columns` lists, separated by spaces.
fn format_csv(columns: &str, rows: &[Value]) -> Result<String> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(columns.split(' '))?;
    for row in rows {
        table.write_record(columns.split(' ').map(|column| match &row[column] {
            Value::String(text) => escape_cell(text).to_string(),
            Value::Null => String::new(),
            number => number.to_string(),
        }))?;
    }
    Ok(String::from_utf8(table.into_inner()?)?)
}

const FIRM_COLUMNS: &str = "firm name state firm_kill_switch operator_kill_switch \
    max_order_quantity max_order_notional max_open_orders max_traded_notional session_rate \
    firm_rate mass_cancel_rate exposure";

fn format_switch(risks: &[FirmRisk], is_engaged: fn(&FirmRisk) -> bool) -> &'static str {
    match (risks.iter().any(is_engaged), risks.iter().all(is_engaged)) {
        (false, _) => "released",
        (true, false) => "partly engaged",
        (true, true) => "engaged",
    }
}
