//! The instruments, firms and logins that are in effect, and the subcommands that list them.

use super::Target;
use anyhow::{Context, Result};
use lotus_config::{ClusterConfig, escape_cell};
use lotus_control::{fetch_firm_risks, fetch_reference_records};
use lotus_types::{FirmId, Instrument, Price, SessionId, Symbol};
use lotus_venue::{FirmLimits, FirmRecord, FirmRisk, ReferenceRecord};
use std::collections::BTreeMap;
use std::io::{self, Write};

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
        self.firms.get(&firm).with_context(|| format!("firm {firm} does not exist"))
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
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    let format_state = |is_revoked| if is_revoked { "revoked" } else { "active" };
    match command {
        Command::Instruments(_) => {
            table.write_record(["symbol", "tick_size", "lot_size"])?;
            for Instrument { symbol, tick_size, lot_size } in directory.instruments.into_values() {
                table.serialize((symbol.to_string(), tick_size.format_decimal(), lot_size))?;
            }
        }
        Command::Logins(_) => {
            table.write_record(["session", "firm", "state"])?;
            for (session, &(firm, is_revoked)) in &directory.logins {
                let is_revoked = is_revoked || directory.find_firm(firm)?.is_revoked;
                table.serialize((session, firm, format_state(is_revoked)))?;
            }
        }
        Command::Firms(ref target) => {
            let partitions = fetch_firm_risks(&config, target.timeout)?;
            table.write_record(FIRM_COLUMNS.split(' '))?;
            for (firm, FirmRecord { name, is_revoked, limits }) in &directory.firms {
                let get_risk =
                    |firms: &BTreeMap<_, _>| firms.get(firm).copied().unwrap_or_default();
                let risks: Vec<FirmRisk> = partitions.values().map(get_risk).collect();
                let traded = risks.iter().map(|risk| risk.traded_notional).max().unwrap_or(0);
                table.serialize((
                    (firm, escape_cell(name), format_state(*is_revoked)),
                    format_switch(&risks, |risk| risk.is_killed_by_firm),
                    format_switch(&risks, |risk| risk.is_killed_by_operator),
                    limits.unwrap_or(directory.default_limits),
                    traded / u128::from(Price::SCALE),
                ))?;
            }
        }
    }
    Ok(io::stdout().write_all(&table.into_inner()?)?)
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
