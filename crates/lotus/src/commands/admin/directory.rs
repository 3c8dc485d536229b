//! The instruments, firms and logins that are in effect, and the subcommands that list them.

use super::Target;
use crate::output::print_result;
use anyhow::{Context, Result};
use lotus_access::{FirmLimits, FirmRecord, ReferenceRecord};
use lotus_admin::{fetch_firm_risks, fetch_reference_records};
use lotus_config::{ClusterConfig, escape_cell};
use lotus_ledger::FirmRisk;
use lotus_types::{FirmId, Instrument, Price, RateLimits, RiskLimits, SessionId, Symbol};
use serde_json::{Value, json};
use std::collections::BTreeMap;

pub struct Directory {
    pub instruments: BTreeMap<Symbol, Instrument>,
    pub firms: BTreeMap<FirmId, FirmRecord>,
    /// Each login's firm, and whether the login is revoked.
    pub logins: BTreeMap<SessionId, (FirmId, bool)>,
    pub default_limits: FirmLimits,
}

impl Directory {
    pub fn read_files(config: &ClusterConfig) -> Result<Self> {
        let (files, settings) = (config.load_reference_data()?, &config.settings);
        let create_firm = |name| FirmRecord { name, ..FirmRecord::default() };
        Ok(Self {
            instruments: files.instruments.into_iter().map(|item| (item.symbol, item)).collect(),
            firms: files.firms.into_iter().map(|firm| (firm.id, create_firm(firm.name))).collect(),
            logins: files.logins.iter().map(|login| (login.session, (login.firm, false))).collect(),
            default_limits: FirmLimits {
                risk: settings.get_risk_limits(),
                rates: settings.get_rate_limits(),
            },
        })
    }

    /// Reads the configuration files, and applies the running cluster's changes.
    pub fn fetch(config: &ClusterConfig) -> Result<Self> {
        let mut directory = Self::read_files(config)?;
        for record in fetch_reference_records(config)? {
            match record {
                ReferenceRecord::Instrument(instrument) => {
                    directory.instruments.insert(instrument.symbol, instrument);
                }
                ReferenceRecord::Firm(firm, record) => _ = directory.firms.insert(firm, record),
                ReferenceRecord::Login(session, login) => {
                    directory.logins.insert(session, (login.firm, login.hashes.is_none()));
                }
            }
        }
        Ok(directory)
    }

    pub fn find_firm(&self, firm: FirmId) -> Result<&FirmRecord> {
        self.firms
            .get(&firm)
            .with_context(|| format!("firm {firm} does not exist; see `lotus admin firms`"))
    }
}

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
    let directory = Directory::fetch(&config)?;
    let mut rows = Vec::new();
    let format_state = |is_revoked| if is_revoked { "revoked" } else { "active" };
    let columns = match command {
        Command::Instruments(_) => {
            for Instrument { symbol, tick_size, lot_size } in directory.instruments.into_values() {
                let (symbol, tick_size) = (symbol.to_string(), tick_size.format_decimal());
                rows.push(
                    json!({ "symbol": symbol, "tick_size": tick_size, "lot_size": lot_size }),
                );
            }
            "symbol tick_size lot_size"
        }
        Command::Logins(_) => {
            for (session, &(firm, is_revoked)) in &directory.logins {
                let is_revoked = is_revoked || directory.find_firm(firm)?.is_revoked;
                let state = format_state(is_revoked);
                rows.push(json!({ "session": session, "firm": firm, "state": state }));
            }
            "session firm state"
        }
        Command::Firms(ref target) => {
            let partitions = fetch_firm_risks(&config, target.timeout)?;
            for (firm, FirmRecord { name, is_revoked, limits }) in &directory.firms {
                let get_risk =
                    |firms: &BTreeMap<_, _>| firms.get(firm).copied().unwrap_or_default();
                let risks: Vec<FirmRisk> = partitions.values().map(get_risk).collect();
                let traded = risks.iter().map(|risk| risk.traded_notional).max().unwrap_or(0);
                let FirmLimits { risk, rates } = limits.unwrap_or(directory.default_limits);
                rows.push(serde_json::to_value(FirmRow {
                    firm: *firm,
                    name,
                    state: format_state(*is_revoked),
                    firm_kill_switch: format_switch(&risks, |risk| risk.is_killed_by_firm),
                    operator_kill_switch: format_switch(&risks, |risk| risk.is_killed_by_operator),
                    risk,
                    rates,
                    highest_traded_notional: (traded / u128::from(Price::SCALE)).to_string(),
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
    /// Text, because it can exceed 64 bits.
    highest_traded_notional: String,
}

/// Formats the keys of `rows` that `columns` lists, separated by spaces.
fn format_csv(columns: &str, rows: &[Value]) -> Result<String> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(columns.split(' '))?;
    for row in rows {
        table.write_record(columns.split(' ').map(|column| match &row[column] {
            Value::String(text) => escape_cell(text).to_string(),
            number => number.to_string(),
        }))?;
    }
    Ok(String::from_utf8(table.into_inner()?)?)
}

const FIRM_COLUMNS: &str = "firm name state firm_kill_switch operator_kill_switch \
    max_order_quantity max_order_notional max_open_orders max_traded_notional session_rate \
    firm_rate mass_cancel_rate highest_traded_notional";

fn format_switch(risks: &[FirmRisk], is_engaged: fn(&FirmRisk) -> bool) -> &'static str {
    match (risks.iter().any(is_engaged), risks.iter().all(is_engaged)) {
        (false, _) => "released",
        (true, false) => "partly engaged",
        (true, true) => "engaged",
    }
}
