//! The subcommands of `lotus admin` that change instruments, firms and logins.

use super::Target;
use super::directory::Directory;
use crate::output::print_result;
use anyhow::{Result, ensure};
use lotus_access::{FirmLimits, ReferenceChange, ReferenceRecord, SecretHashes};
use lotus_admin::{apply_reference_changes, fetch_reference_records, read_json};
use lotus_config::{generate_secret, read_secret, write_secret};
use lotus_types::{FirmId, Instrument, Price, Quantity, SessionId, Symbol};
use serde_json::json;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List an instrument, or change its tick and lot size for later orders
    ListInstrument {
        /// The instrument
        symbol: Symbol,
        /// Every price is a multiple of this, such as 0.01
        #[arg(long, value_parser = Price::parse_decimal)]
        tick_size: Price,
        /// Every quantity is a multiple of this
        #[arg(long)]
        lot_size: u64,
        #[command(flatten)]
        target: Target,
    },
    /// Add a firm
    AddFirm {
        #[command(flatten)]
        firm: FirmArguments,
        /// The firm's name
        name: String,
    },
    /// Refuse all of a firm's logins, close its connections and cancel its orders
    RevokeFirm(FirmArguments),
    /// Accept the logins of a revoked firm again
    RestoreFirm(FirmArguments),
    /// Change a firm's limits; 0 means no limit
    SetLimits {
        #[command(flatten)]
        firm: FirmArguments,
        #[command(flatten)]
        limits: LimitArguments,
    },
    /// Add a login
    AddLogin {
        #[command(flatten)]
        login: LoginArguments,
        /// The firm for which it trades
        #[arg(long, value_name = "ID")]
        firm: u32,
        /// Where to write its secret; an existing file gives the secret instead
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
    },
    /// Give a login a new secret and close its connections; this also restores a revoked login
    ReplaceSecret {
        #[command(flatten)]
        login: LoginArguments,
        /// Where to write the new secret; the file must not exist
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
    },
    /// Refuse a login, close its connections and cancel its orders
    RevokeLogin(LoginArguments),
    /// Print all these changes as JSON, with hashes of the secrets
    ExportReference(Target),
    /// Apply the changes that export-reference printed
    ImportReference {
        /// The exported file
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
pub struct FirmArguments {
    /// The firm's id
    firm: u32,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct LoginArguments {
    /// The session's id
    session: u32,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct LimitArguments {
    /// Quantity of one order
    #[arg(long, value_name = "QUANTITY")]
    max_order_quantity: Option<u64>,
    /// Price times quantity of one order, in currency units
    #[arg(long, value_name = "VALUE")]
    max_order_notional: Option<u64>,
    /// Live orders of one session in one partition
    #[arg(long, value_name = "COUNT")]
    max_open_orders: Option<u64>,
    /// Value of the firm's trades in one partition and trading day, in currency units
    #[arg(long, value_name = "VALUE")]
    max_traded_notional: Option<u64>,
    /// Orders, replaces and status requests per second of one session
    #[arg(long, value_name = "RATE")]
    session_rate: Option<u32>,
    /// The same for all of the firm's sessions at one gateway
    #[arg(long, value_name = "RATE")]
    firm_rate: Option<u32>,
    /// Mass cancels per second of one session
    #[arg(long, value_name = "RATE")]
    mass_cancel_rate: Option<u32>,
    /// Take the limits that are not given from the cluster's settings, instead of keeping them
    #[arg(long = "reset")]
    resets: bool,
}

impl LimitArguments {
    fn resolve_limits(&self, firm: FirmId, directory: &Directory) -> Result<Option<FirmLimits>> {
        let current = directory.find_firm(firm)?.limits.filter(|_| !self.resets);
        let mut limits = current.unwrap_or(directory.default_limits);
        let FirmLimits { risk, rates } = &mut limits;
        risk.max_order_quantity = self.max_order_quantity.unwrap_or(risk.max_order_quantity);
        risk.max_order_notional = self.max_order_notional.unwrap_or(risk.max_order_notional);
        risk.max_open_orders = self.max_open_orders.unwrap_or(risk.max_open_orders);
        risk.max_traded_notional = self.max_traded_notional.unwrap_or(risk.max_traded_notional);
        rates.session_rate = self.session_rate.unwrap_or(rates.session_rate);
        rates.firm_rate = self.firm_rate.unwrap_or(rates.firm_rate);
        rates.mass_cancel_rate = self.mass_cancel_rate.unwrap_or(rates.mass_cancel_rate);
        Ok((!self.resets || limits != directory.default_limits).then_some(limits))
    }
}

pub fn run(command: Command) -> Result<()> {
    let (target, change) = match command {
        Command::ListInstrument { symbol, tick_size, lot_size, target } => {
            let instrument = Instrument { symbol, tick_size, lot_size: Quantity(lot_size) };
            (target, ReferenceChange::ListInstrument(instrument))
        }
        Command::AddFirm { firm: FirmArguments { firm, target }, name } => {
            (target, ReferenceChange::AddFirm(FirmId(firm), name))
        }
        Command::RevokeFirm(FirmArguments { firm, target }) => {
            (target, ReferenceChange::SetFirmRevoked(FirmId(firm), true))
        }
        Command::RestoreFirm(FirmArguments { firm, target }) => {
            (target, ReferenceChange::SetFirmRevoked(FirmId(firm), false))
        }
        Command::SetLimits { firm: FirmArguments { firm, target }, limits } => {
            let directory = Directory::fetch(&target.load_config()?)?;
            let limits = limits.resolve_limits(FirmId(firm), &directory)?;
            (target, ReferenceChange::SetFirmLimits(FirmId(firm), limits))
        }
        Command::AddLogin { login: LoginArguments { session, target }, firm, secret_file } => {
            let hashes = prepare_secret(&secret_file)?;
            (target, ReferenceChange::AddLogin(SessionId(session), FirmId(firm), hashes))
        }
        Command::ReplaceSecret { login: LoginArguments { session, target }, secret_file } => {
            // It could hold the secret that is to be replaced.
            ensure!(!secret_file.exists(), "--secret-file {} exists", secret_file.display());
            let hashes = prepare_secret(&secret_file)?;
            (target, ReferenceChange::SetSecret(SessionId(session), Some(hashes)))
        }
        Command::RevokeLogin(LoginArguments { session, target }) => {
            (target, ReferenceChange::SetSecret(SessionId(session), None))
        }
        Command::ExportReference(target) => {
            let records = fetch_reference_records(&target.load_config()?)?;
            return Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&records)?)?);
        }
        Command::ImportReference { file, target } => {
            let records: Vec<ReferenceRecord> = read_json(&file)?;
            return apply_changes(
                &target,
                &Vec::from_iter(records.into_iter().map(ReferenceChange::Import)),
            );
        }
    };
    apply_changes(&target, &[change])
}

fn apply_changes(target: &Target, changes: &[ReferenceChange]) -> Result<()> {
    let nodes = apply_reference_changes(&target.load_config()?, changes, target.timeout)?;
    if !nodes.is_empty() {
        eprintln!(
            "warning: nodes {nodes:?} did not answer; they learn the change from their peers"
        );
    }
    print_result("The change is in effect.", json!({ "unanswered_nodes": nodes }))
}

/// Stores the secret before the cluster learns its hashes, so that a failed command loses nothing.
fn prepare_secret(path: &Path) -> Result<SecretHashes> {
    if !path.exists() {
        write_secret(path, &generate_secret())?;
    }
    Ok(SecretHashes::compute(&read_secret(path)?))
}
