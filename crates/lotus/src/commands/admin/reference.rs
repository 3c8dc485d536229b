//! The subcommands of `lotus admin` that change instruments, firms and logins.

use super::Target;
use crate::output::print_result;
use anyhow::{Context, Result, anyhow, bail};
use lotus_access::{
    FirmLimits, ListingRecord, RecordKey, ReferenceChange, ReferenceRecord, SecretHashes,
};
use lotus_admin::{
    Directory, ReferenceFiles, UnconfirmedCommand, check_firm_unused, check_login_firms,
    commit_changes_since, fetch_reference_version, has_traded, is_new_firm, read_reference_records,
    wait_for_reference_version, wait_for_standby_copy,
};
use lotus_config::{ClusterConfig, generate_secret, read_secret, write_secret};
use lotus_types::{FirmId, Instrument, Price, Quantity, Secret, SessionId, Symbol};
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
        /// The center of the price bands and the auction collar until the first trade
        #[arg(long, value_name = "PRICE", value_parser = Price::parse_decimal)]
        reference_price: Option<Price>,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel an instrument's orders and reject new ones, until it is listed again
    DelistInstrument {
        /// The instrument
        symbol: Symbol,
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
        /// Some of trade, market-data, drop-copy and risk, separated by commas
        #[arg(long, default_value = "all")]
        roles: lotus_types::LoginRoles,
        /// Limits it to the orders of this group of the firm's logins, for good
        #[arg(long, value_name = "ID")]
        risk_group: Option<std::num::NonZeroU32>,
    },
    /// Replace the roles of a login and close its connections; its orders stay
    SetRoles {
        #[command(flatten)]
        login: LoginArguments,
        /// Some of trade, market-data, drop-copy and risk, separated by commas; or all, or none
        roles: lotus_types::LoginRoles,
    },
    /// Give a login a new secret and close its connections; this also restores a revoked login
    ReplaceSecret {
        #[command(flatten)]
        login: LoginArguments,
        /// Where to write the new secret; the file must not exist, unless a failed run wrote it
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
    },
    /// Refuse a login, close its connections and cancel its orders
    RevokeLogin(LoginArguments),
    /// Accept a login that the upgrade from 0.1.0 has suspended, with its former secret
    KeepLogin(LoginArguments),
    /// Print all instruments, firms and logins as JSON, with hashes of the secrets
    ExportReference(Target),
    /// Add or replace the records that export-reference printed; an existing login keeps its secret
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
    /// Value of today's trades plus the live orders, in all partitions together, in currency units
    #[arg(long, value_name = "VALUE")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=lotus_types::CreditLimit::MAX_NEW_NOTIONAL))]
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
    /// Let the limits that are not given follow the venue's settings again
    #[arg(long = "reset")]
    resets: bool,
}

impl LimitArguments {
    fn resolve_limits(&self, firm: FirmId, directory: &Directory) -> Result<Option<FirmLimits>> {
        let current = directory.find_firm(firm)?.limits.filter(|_| !self.resets);
        let mut limits = current.unwrap_or_default();
        let FirmLimits { risk, rates } = &mut limits;
        risk.max_order_quantity = self.max_order_quantity.or(risk.max_order_quantity);
        risk.max_order_notional = self.max_order_notional.or(risk.max_order_notional);
        risk.max_open_orders = self.max_open_orders.or(risk.max_open_orders);
        risk.max_traded_notional = self.max_traded_notional.or(risk.max_traded_notional);
        rates.session_rate = self.session_rate.or(rates.session_rate);
        rates.firm_rate = self.firm_rate.or(rates.firm_rate);
        rates.mass_cancel_rate = self.mass_cancel_rate.or(rates.mass_cancel_rate);
        Ok((limits != FirmLimits::default()).then_some(limits))
    }
}

pub fn run(command: Command) -> Result<()> {
    let (mut notice, mut new_secret, mut base_version) = (None, None, None);
    let (target, change) = match command {
        Command::ListInstrument { symbol, tick_size, lot_size, reference_price, target } => {
            let instrument = Instrument { symbol, tick_size, lot_size: Quantity(lot_size) };
            let config = target.load_config()?;
            let directory = Directory::fetch_summary(&config, Some(symbol))?;
            (notice, base_version) =
                (describe_relisting(&directory, instrument), Some(directory.version));
            let is_delisted = matches!(directory.find_record(RecordKey::Instrument(symbol)), Some(ReferenceRecord::Listing(listing)) if listing.is_delisted);
            if let Some(price) = reference_price {
                if !is_delisted && has_traded(&config, symbol) {
                    let warning = format!(
                        "{symbol} has traded, so only `lotus admin reference-price` moves its price controls."
                    );
                    notice = Some(Vec::from_iter(notice.into_iter().chain([warning])).join("\n"));
                }
                let rules = directory.resolve_settings(&config.settings)?.get_trading_rules();
                let (max_price, _) = rules.get_order_maximums();
                instrument.check_reference_price(price, max_price).map_err(anyhow::Error::msg)?;
                let listing = ListingRecord { instrument, is_delisted: false, reference_price };
                (target, ReferenceChange::Import(ReferenceRecord::Listing(listing)))
            } else if (is_delisted || is_price_off_tick(&directory, instrument))
                && has_traded(&config, symbol)
            {
                // The listed price has had no effect since the first trade.
                (target, ReferenceChange::Import(instrument.into()))
            } else {
                (target, ReferenceChange::ListInstrument(instrument))
            }
        }
        Command::DelistInstrument { symbol, target } => {
            (target, ReferenceChange::DelistInstrument(symbol))
        }
        Command::AddFirm { firm: FirmArguments { firm, target }, name } => {
            return add_firm(&target, FirmId(firm), name.trim().to_owned());
        }
        Command::RevokeFirm(FirmArguments { firm, target }) => {
            (target, ReferenceChange::SetFirmRevoked(FirmId(firm), true))
        }
        Command::RestoreFirm(FirmArguments { firm, target }) => {
            (target, ReferenceChange::SetFirmRevoked(FirmId(firm), false))
        }
        Command::SetLimits { firm: FirmArguments { firm, target }, limits } => {
            let config = target.load_config()?;
            let directory = Directory::fetch_summary(&config, None)?;
            base_version = Some(directory.version);
            let limits = limits.resolve_limits(FirmId(firm), &directory)?;
            (target, ReferenceChange::SetFirmLimits(FirmId(firm), limits))
        }
        Command::AddLogin {
            login: LoginArguments { session, target },
            firm,
            secret_file,
            roles,
            risk_group,
        } => {
            let secret = prepare_secret(&secret_file)?;
            new_secret = Some((SessionId(session), secret));
            let hashes = SecretHashes::compute(&secret);
            let risk_group = lotus_types::RiskGroupId(risk_group.map_or(0, Into::into));
            let permissions = lotus_types::Permissions { roles, risk_group };
            (
                target,
                ReferenceChange::AddLogin(SessionId(session), FirmId(firm), hashes, permissions),
            )
        }
        Command::SetRoles { login: LoginArguments { session, target }, roles } => {
            (target, ReferenceChange::SetRoles(SessionId(session), roles))
        }
        Command::ReplaceSecret { login: LoginArguments { session, target }, secret_file } => {
            return replace_secret(&target, SessionId(session), &secret_file);
        }
        Command::RevokeLogin(LoginArguments { session, target }) => {
            (target, ReferenceChange::SetSecret(SessionId(session), None))
        }
        Command::KeepLogin(LoginArguments { session, target }) => {
            (target, ReferenceChange::KeepLogin(SessionId(session)))
        }
        Command::ExportReference(target) => {
            let directory = Directory::fetch_with_logins(&target.load_config()?)?;
            let mut records = Vec::from_iter(directory.iterate_records());
            records.retain(|record| record.get_key() != RecordKey::Settings);
            return Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&records)?)?);
        }
        Command::ImportReference { file, target } => return import_reference(&target, &file),
    };
    apply_changes(&target, base_version, &[change], new_secret, notice)
}

/// Makes `records` admit no revoked firm and give no existing login a role, because they may be older
/// than `directory`. Returns a notice for each that it has changed.
fn keep_withdrawals(records: &mut [ReferenceRecord], directory: &Directory) -> Vec<String> {
    use ReferenceRecord::{Firm, Login};
    let keep_withdrawal = |record: &mut ReferenceRecord| {
        let key = record.get_key();
        match (record, directory.find_record(key)?) {
            (Firm(_, new), Firm(_, current)) if current.is_revoked && !new.is_revoked => {
                new.is_revoked = true;
                Some(format!("Only `lotus admin restore-firm` admits the revoked {key}."))
            }
            (Login(_, new), Login(_, current)) => {
                let roles = new.permissions.roles.intersect_with(current.permissions.roles);
                (std::mem::replace(&mut new.permissions.roles, roles) != roles)
                    .then(|| format!("Only `lotus admin set-roles` gives {key} further roles."))
            }
            _ => None,
        }
    };
    records.iter_mut().filter_map(keep_withdrawal).collect()
}

fn import_reference(target: &Target, file: &Path) -> Result<()> {
    use ReferenceRecord::Login;
    let mut records = read_reference_records(file)?;
    let base_version = fetch_start_version(target)?;
    let directory = Directory::fetch_with_logins(&target.load_config()?)?;
    let skipped_logins = records.extract_if(.., |record| {
        matches!((&*record, directory.find_record(record.get_key())), (Login(_, new), Some(Login(_, current)))
            if new.firm == current.firm && new.changes_secret_of(current))
    });
    let skipped_keys = Vec::from_iter(skipped_logins.map(|record| record.get_key().to_string()));
    let mut notices = keep_withdrawals(&mut records, &directory);
    notices.extend((!skipped_keys.is_empty()).then(|| {
        format!(
            "The file has another secret for {}, which was not imported. Only `lotus admin \
             replace-secret` changes a secret.",
            skipped_keys.join(", ")
        )
    }));
    let notice = (!notices.is_empty()).then(|| notices.join("\n"));
    records.sort_by_cached_key(|record| record.get_key().get_commit_order());
    let changes = Vec::from_iter(records.into_iter().map(ReferenceChange::Import));
    apply_changes(target, Some(base_version), &changes, None, notice)
}

fn add_firm(target: &Target, firm: FirmId, name: String) -> Result<()> {
    let (lock, config) = (target.lock_directory()?, target.load_config()?);
    let is_new = is_new_firm(&config, firm, &name, target.timeout)?;
    // The check can wait for a partition, which must not delay other commands.
    drop(lock);
    if is_new {
        check_firm_unused(&config, firm, target.timeout)?;
    }
    apply_changes(target, None, &[ReferenceChange::AddFirm(firm, name)], None, None)
}

/// Returns whether the listed reference price is no multiple of the tick size of `new`.
fn is_price_off_tick(directory: &Directory, new: Instrument) -> bool {
    matches!(
        directory.find_record(RecordKey::Instrument(new.symbol)),
        Some(&ReferenceRecord::Listing(ListingRecord { reference_price: Some(price), .. }))
            if new.check_reference_price(price, Price::MAX).is_err()
    )
}

/// Describes what listing `new` does to an instrument that exists.
fn describe_relisting(directory: &Directory, new: Instrument) -> Option<String> {
    let symbol = new.symbol;
    let &ReferenceRecord::Listing(ListingRecord { instrument: old, is_delisted, .. }) =
        directory.find_record(RecordKey::Instrument(symbol))?
    else {
        return None;
    };
    if is_delisted {
        let argument = symbol.format_argument();
        return Some(format!("{symbol} stays halted until `lotus admin resume {argument}`."));
    }
    let sizes = [
        ("tick_size", old.tick_size.format_decimal(), new.tick_size.format_decimal()),
        ("lot_size", old.lot_size.to_string(), new.lot_size.to_string()),
    ];
    let changes = sizes.iter().filter(|(_, old, new)| old != new);
    let changes =
        Vec::from_iter(changes.map(|(name, old, new)| format!("{name} from {old} to {new}")));
    (!changes.is_empty()).then(|| {
        format!(
            "{symbol} was already listed. This changed its {}; resting orders stay as they are.",
            changes.join(" and ")
        )
    })
}

/// Accepts an existing `secret_file` only from an unconfirmed run, because any other could hold the
/// secret that is to be replaced. The repetition keeps that run's base version, so it fails if
/// another command has changed the login since.
fn replace_secret(target: &Target, session: SessionId, secret_file: &Path) -> Result<()> {
    let start_version = fetch_start_version(target)?;
    let (lock, config) = (target.lock_directory()?, target.load_config()?);
    let command = UnconfirmedCommand::new(&config, &format!("replace-secret-{session}"));
    let is_resumed = secret_file.exists();
    let (base_version, secret) = if is_resumed {
        match (command.read_parameters::<(u64, SecretHashes)>()?, read_secret(secret_file)) {
            (Some((version, hashes)), Ok(secret)) if SecretHashes::compute(&secret) == hashes => {
                (version, secret)
            }
            _ => bail!("--secret-file {} exists", secret_file.display()),
        }
    } else {
        let (version, secret) = (start_version, generate_secret());
        warn_of_unrecorded_command(
            command.write_parameters(&(version, SecretHashes::compute(&secret))),
        );
        write_secret(secret_file, &secret)?;
        (version, secret)
    };
    let changes = [ReferenceChange::SetSecret(session, Some(SecretHashes::compute(&secret)))];
    let (version, records) = commit_changes_since(&config, base_version, &changes, target.timeout)?;
    warn_of_stale_files(ReferenceFiles::store_records(&config, &records, Some((session, secret))));
    drop(lock);
    let notice = "This completed an earlier, unconfirmed command; --secret-file keeps that secret.";
    report_change(target, &config, (version, &changes), is_resumed.then(|| notice.to_owned()))?;
    command.confirm_command()
}

/// Call this before locking the directory, because a revocation can complete during that wait.
fn fetch_start_version(target: &Target) -> Result<u64> {
    fetch_reference_version(&target.load_config()?, target.timeout)
}

/// A full or read-only directory must not prevent an urgent command.
pub(super) fn warn_of_unrecorded_command(write_result: Result<()>) {
    if let Err(error) = write_result {
        eprintln!("warning: if this command fails, running it again will not resume it: {error:#}");
    }
}

/// `base_version` is that of the records from which `changes` are derived, if any.
fn apply_changes(
    target: &Target,
    base_version: Option<u64>,
    changes: &[ReferenceChange],
    new_secret: Option<(SessionId, Secret)>,
    notice: Option<String>,
) -> Result<()> {
    use ReferenceChange::{DelistInstrument, SetFirmLimits, SetFirmRevoked, SetSecret};
    // A revocation takes effect without waiting for another command.
    let is_revocation =
        matches!(changes, [DelistInstrument(_) | SetFirmRevoked(_, true) | SetSecret(_, None)]);
    let needs_lock = !is_revocation && !matches!(changes, [SetFirmLimits(..)]);
    let base_version = base_version.map_or_else(|| fetch_start_version(target), Ok)?;
    let lock = needs_lock.then(|| target.lock_directory()).transpose()?;
    let config = target.load_config()?;
    let (version, records) = commit_changes_since(&config, base_version, changes, target.timeout)?;
    if let Some(_lock) = lock {
        warn_of_stale_files(ReferenceFiles::store_records(&config, &records, new_secret));
    } else if is_revocation {
        warn_of_stale_files(store_revocation(target, &config, version, records));
    }
    report_change(target, &config, (version, changes), notice)
}

/// Writes the `records` of a revocation that was committed as `version` without the directory's
/// lock. Another command may have reversed it since, and its rows then stay.
fn store_revocation(
    target: &Target,
    config: &ClusterConfig,
    version: u64,
    mut records: Vec<ReferenceRecord>,
) -> Result<()> {
    let _lock = (target.lock_directory())
        .map_err(|_| anyhow!("they stayed locked; repeat this command"))?;
    if fetch_start_version(target).is_ok_and(|current_version| current_version > version)
        && let Ok(directory) = Directory::fetch_with_logins(config)
    {
        records.retain(|record| {
            directory.find_record(record.get_key()).is_none_or(|it| !directory.is_active(it))
        });
    }
    ReferenceFiles::store_records(config, &records, None)
}

/// The change is committed, so a failure to update the files is no failure of the command.
pub(super) fn warn_of_stale_files(update_result: Result<()>) {
    if let Err(error) = update_result {
        eprintln!("warning: the files of --dir lack this change: {error:#}");
    }
}

/// Returns whether a secret can open less after `change`.
fn may_withdraw_access(change: &ReferenceChange) -> bool {
    use ReferenceChange::*;
    match change {
        SetSecret(..) | SetRoles(..) | Import(ReferenceRecord::Login(..)) => true,
        &SetFirmRevoked(_, is_revoked) => is_revoked,
        Import(record) => matches!(record, ReferenceRecord::Firm(_, firm) if firm.is_revoked),
        ListInstrument(_)
        | DelistInstrument(_)
        | AddFirm(..)
        | SetFirmLimits(..)
        | AddLogin(..)
        | KeepLogin(_)
        | ReplaceSettings { .. } => false,
    }
}

/// Waits until the committed `version`, which has `changes`, is in effect, and prints that.
fn report_change(
    target: &Target,
    config: &ClusterConfig,
    commit: (u64, &[ReferenceChange]),
    notice: Option<String>,
) -> Result<()> {
    report_partial_change(target, config, commit, notice, &[])
}

/// Like [`report_change`], but does not wait for `omitted_partitions`.
pub(super) fn report_partial_change(
    target: &Target,
    config: &ClusterConfig,
    (version, changes): (u64, &[ReferenceChange]),
    notice: Option<String>,
    omitted_partitions: &[u16],
) -> Result<()> {
    let nodes = wait_for_reference_version(config, version, omitted_partitions, target.timeout)?;
    // A partition can have had no leader during the check before the commit.
    check_login_firms(config, changes, target.timeout)
        .context("the change is committed, but a login may be refused")?;
    if changes.iter().any(may_withdraw_access) {
        wait_for_standby_copy(config, Some(version), target.timeout)?;
    }
    if !nodes.is_empty() {
        eprintln!(
            "warning: nodes {nodes:?} did not answer or are cut off; they learn the change from \
             their peers"
        );
    }
    let result = match omitted_partitions {
        [] => "The change is in effect.".to_owned(),
        ids => format!(
            "The change is in effect, except perhaps in partitions {ids:?}. They apply it once they \
             reach the control group."
        ),
    };
    let lines = Vec::from_iter(notice.iter().cloned().chain([result]));
    print_result(lines.join("\n"), json!({ "unanswered_nodes": nodes, "notice": notice }))
}

/// Stores the secret before the cluster learns its hashes, so that a failed command loses nothing.
fn prepare_secret(path: &Path) -> Result<Secret> {
    if !path.exists() {
        write_secret(path, &generate_secret())?;
    }
    Ok(read_secret(path)?)
}
