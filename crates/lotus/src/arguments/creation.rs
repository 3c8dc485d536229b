//! What the commands that create a cluster share: their options and the sample reference data.

use crate::commands::UsageError;
use anyhow::Result;
use lotus_admin::LocalClusterOptions;
use lotus_config::{
    ClusterConfig, Firm, Login, ReferenceData, SettingOverride, Settings, generate_secret,
};
use lotus_types::{FirmId, Instrument, Price, Quantity, Secret, SessionId};
use std::path::PathBuf;
use std::time::Duration;

/// A restart replays the journal since the latest snapshot, possibly from a slow disk.
pub const START_TIMEOUT: Duration = Duration::from_secs(120);

const SAMPLE_SYMBOLS: [&str; 5] = ["AAPL", "AMZN", "GOOG", "MSFT", "NVDA"];
const SAMPLE_FIRM_NAMES: [&str; 4] =
    ["Alpha Trading", "Beta Securities", "Gamma Capital", "Delta Markets"];
const SAMPLE_LOGINS_PER_FIRM: usize = 2;

#[derive(clap::Args)]
pub struct CreationArguments {
    /// Number of partitions [default: 4 per node, or 2 with more than 8 nodes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub partitions: Option<u16>,
    /// Voters of each partition: 3 survive one failure at a time, and 5 two [default: 3]
    #[arg(long, value_name = "3|5", value_parser = SettingOverride::parse_replicas)]
    replicas: Option<SettingOverride>,
    /// Change a setting, such as order_deadline=20ms; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<SettingOverride>,
    /// Let the admin API inject faults, for `lotus fault`
    #[arg(long)]
    enable_faults: bool,
    /// CSV file with the columns symbol, tick_size and lot_size [default: five samples]
    #[arg(long, value_name = "FILE")]
    instruments: Option<PathBuf>,
    /// CSV file with the columns firm and name [default: four samples]
    #[arg(long, value_name = "FILE")]
    firms: Option<PathBuf>,
    /// CSV file with the columns session, firm and optionally secret; missing secrets are generated
    /// [default: two per firm]
    #[arg(long, value_name = "FILE")]
    logins: Option<PathBuf>,
}

impl CreationArguments {
    pub fn create_options(&self, node_count: u16) -> Result<LocalClusterOptions> {
        let settings = self.apply_settings(Settings::default())?;
        if node_count < 3 && !settings.development {
            return Err(UsageError(format!(
                "with fewer than 3 nodes, losing one can lose acknowledged orders; \
                 pass --set development=true to run {node_count} anyway"
            ))
            .into());
        }
        if settings.lacks_archive_directory() {
            let cause = "retained_days expires only archived days; set archive_directory, or \
                         discard_unarchived_days=true to delete the only record of older trades";
            return Err(UsageError(cause.to_owned()).into());
        }
        let mut reference_data = self.read_files(create_samples(), generate_secret)?;
        if self.logins.is_none() {
            reference_data.logins = create_logins(&reference_data.firms);
        }
        let mut options = LocalClusterOptions {
            node_count,
            partition_count: self.partitions,
            settings,
            reference_data,
        };
        if options.settings.fault_injection {
            list_probe_instruments(&mut options);
        }
        Ok(options)
    }

    /// Returns whether the instruments, the firms and the logins are samples.
    pub fn list_sample_flags(&self) -> [bool; 3] {
        [&self.instruments, &self.firms, &self.logins].map(Option::is_none)
    }

    pub fn list_overrides(&self) -> Vec<SettingOverride> {
        self.settings.iter().chain(&self.replicas).cloned().collect()
    }

    pub fn apply_settings(&self, mut settings: Settings) -> Result<Settings> {
        let previous = settings.clone();
        settings.fault_injection |= self.enable_faults;
        settings.apply_overrides(&self.list_overrides())?;
        settings.check_time_zone(&previous).map_err(anyhow::Error::msg)?;
        Ok(settings)
    }

    /// Returns the name of a file option whose contents differ from the file of `config`. A file
    /// that the cluster directory no longer has differs from any.
    pub fn find_changed_file(&self, config: &ClusterConfig) -> Result<Option<&'static str>> {
        const GENERATED: Secret = Secret([0; 32]);
        if self.list_sample_flags() == [true; 3] {
            return Ok(None);
        }
        let existing = lotus_admin::ReferenceFiles::load(config)?.create_reference_data();
        let given = self.read_files(existing.clone(), || GENERATED)?;
        let is_same_login = |(given, existing): (&Login, &Login)| {
            given == existing || *given == Login { secret: GENERATED, ..*existing }
        };
        let has_same_logins = given.logins.len() == existing.logins.len()
            && given.logins.iter().zip(&existing.logins).all(is_same_login);
        let is_tradable = |instrument: &&Instrument| !instrument.symbol.is_reserved();
        let is_same_firm = |(given, existing): (&Firm, &Firm)| {
            given == existing || *given == Firm::new(existing.id, &existing.name)
        };
        let has_same_firms = given.firms.len() == existing.firms.len()
            && given.firms.iter().zip(&existing.firms).all(is_same_firm);
        let comparisons = [
            (
                "instruments",
                given
                    .instruments
                    .iter()
                    .filter(is_tradable)
                    .eq(existing.instruments.iter().filter(is_tradable))
                    && given.reference_prices == existing.reference_prices,
            ),
            ("firms", has_same_firms),
            ("logins", has_same_logins),
        ];
        Ok(comparisons.into_iter().find(|(_, is_same)| !is_same).map(|(name, _)| name))
    }

    /// Replaces the parts of `data` for which a file was given.
    fn read_files(
        &self,
        mut data: ReferenceData,
        create_secret: fn() -> Secret,
    ) -> Result<ReferenceData> {
        let paths = [&self.instruments, &self.firms, &self.logins].map(Option::as_deref);
        lotus_config::check_ignored_columns(paths)?;
        crate::output::print_warnings(lotus_config::describe_ignored_columns(paths));
        if let Some(path) = &self.instruments {
            let existing = std::mem::take(&mut data.instruments);
            let is_known = |symbol| existing.iter().any(|instrument| instrument.symbol == symbol);
            (data.instruments, data.reference_prices) = lotus_config::read_instruments(path)?;
            lotus_config::check_totals_row(path, &data.instruments, is_known)?;
        }
        if let Some(path) = &self.firms {
            data.firms = lotus_config::read_firms(path)?;
        }
        if let Some(path) = &self.logins {
            data.logins = lotus_config::read_logins(path, &data.firms, || Some(create_secret()))?;
        }
        Ok(data)
    }
}

/// `lotus bench --cluster` measures outages on these instruments.
fn list_probe_instruments(options: &mut LocalClusterOptions) {
    let symbols = lotus_types::Symbol::list_probes(options.get_partition_count());
    let instruments = &mut options.reference_data.instruments;
    instruments.retain(|instrument| !symbols.contains(&instrument.symbol));
    let create_instrument =
        |symbol| Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
    instruments.extend(symbols.into_iter().map(create_instrument));
}

pub fn create_samples() -> ReferenceData {
    let instruments = SAMPLE_SYMBOLS.map(|symbol| Instrument {
        symbol: symbol.parse().expect("the sample symbols are valid"),
        tick_size: Price(Price::SCALE / 100),
        lot_size: Quantity(1),
    });
    let create_firm = |(id, name): (u32, &str)| Firm::new(FirmId(id), name);
    let firms: Vec<_> = (1..).zip(SAMPLE_FIRM_NAMES).map(create_firm).collect();
    ReferenceData {
        instruments: instruments.into(),
        logins: create_logins(&firms),
        firms,
        ..Default::default()
    }
}

/// Consecutive sessions belong to different firms.
fn create_logins(firms: &[Firm]) -> Vec<Login> {
    let owners = firms.iter().cycle().take(firms.len() * SAMPLE_LOGINS_PER_FIRM);
    let create_login = |(session, firm): (u32, &Firm)| Login {
        permissions: Default::default(),
        session: SessionId(session),
        firm: firm.id,
        secret: generate_secret(),
    };
    (1..).zip(owners).map(create_login).collect()
}
