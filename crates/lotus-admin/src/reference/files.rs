//! The CSV files of a cluster directory as records: importing, comparing and updating them.

use super::{Directory, RecordPage};
use anyhow::{Context, Result};
use lotus_access::{
    FirmRecord, ListingRecord, LoginRecord, MissingRow, RecordKey, ReferenceChange,
    ReferenceRecord, SecretHashes,
};
use lotus_config::{
    ClusterConfig, Credential, Firm, LoginRow, ReferenceData, ReferencePrices, WriteMode,
    format_login_rows, read_firms, read_venue_instruments, write_file,
};
use lotus_types::{FirmId, Instrument, Secret, SessionId};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The rows of the three files. A file that is absent or was not read is `None`.
#[derive(Clone, Default, PartialEq)]
pub struct ReferenceFiles {
    /// The instruments file.
    pub instruments: Option<Vec<Instrument>>,
    /// Its `reference_price` column.
    pub reference_prices: ReferencePrices,
    /// The firms file.
    pub firms: Option<Vec<Firm>>,
    /// The logins file.
    pub logins: Option<Vec<LoginRow>>,
}

/// One way in which the files differ from what is in effect.
pub struct Difference {
    /// What differs, with both values unless they are secrets.
    pub description: String,
    /// What makes the venue agree with the files, or why it cannot.
    pub change: Result<ReferenceChange, String>,
}

pub(super) fn compute_hashes(credential: Credential) -> SecretHashes {
    match credential {
        Credential::Secret(secret) => SecretHashes::compute(&secret),
        Credential::Hashes(bytes) => SecretHashes::from_bytes(bytes),
    }
}

impl ReferenceFiles {
    /// Reads those of the files that exist.
    pub fn load(config: &ClusterConfig) -> Result<Self> {
        let mut files = Self::load_without_logins(config)?;
        files.load_logins(config, |_| None)?;
        Ok(files)
    }

    /// Like [`load`](Self::load), but skips the logins file.
    pub fn load_without_logins(config: &ClusterConfig) -> Result<Self> {
        let ClusterConfig { instruments_file, firms_file, .. } = config;
        let instruments =
            instruments_file.exists().then(|| read_venue_instruments(instruments_file));
        let firms = firms_file.exists().then(|| read_firms(firms_file));
        let (instruments, prices) = instruments.transpose()?.unzip();
        let reference_prices = prices.unwrap_or_default();
        Ok(Self { instruments, reference_prices, firms: firms.transpose()?, logins: None })
    }

    /// Like [`load`](Self::load), but a login without a secret keeps the one that it has in
    /// `directory`, or else gets a new one.
    pub fn load_with_new_secrets(config: &ClusterConfig, directory: &Directory) -> Result<Self> {
        let mut files = Self::load_without_logins(config)?;
        files.load_logins(config, |session| {
            match directory.find_record(RecordKey::Login(session)) {
                Some(ReferenceRecord::Login(_, LoginRecord { hashes: Some(hashes), .. })) => {
                    Some(Credential::Hashes(hashes.to_bytes()))
                }
                _ => Some(Credential::Secret(lotus_config::generate_secret())),
            }
        })?;
        Ok(files)
    }

    /// Returns a warning for each of the files that has columns without an effect.
    pub fn describe_ignored_columns(config: &ClusterConfig) -> Vec<String> {
        lotus_config::describe_ignored_columns(
            list_paths(config).each_ref().map(|path| Some(&**path)),
        )
    }

    /// Fails if one of the files appears to misspell an optional column.
    pub fn check_ignored_columns(config: &ClusterConfig) -> Result<()> {
        let paths = list_paths(config);
        Ok(lotus_config::check_ignored_columns(paths.each_ref().map(|path| Some(&**path)))?)
    }

    fn load_logins(
        &mut self,
        config: &ClusterConfig,
        get_default: impl Fn(SessionId) -> Option<Credential>,
    ) -> Result<()> {
        if config.select_logins_file().exists() {
            self.logins = Some(config.load_login_rows(self.firms.as_deref(), get_default)?);
        }
        Ok(())
    }

    /// Returns files that agree with `directory`, and that have only hashes of the secrets.
    pub fn from_directory(directory: &Directory) -> Self {
        let mut files = Self {
            instruments: Some(vec![]),
            firms: Some(vec![]),
            logins: Some(vec![]),
            ..Self::default()
        };
        files.update_rows(directory.iterate_records());
        files
    }

    /// Adds a row for each firm that only a login names, as after release 0.1.0 deleted the firm.
    /// Returns those firms as revoked.
    pub fn add_missing_firms(&mut self) -> Vec<ReferenceRecord> {
        let records = Vec::from_iter(self.list_missing_firms().into_iter().map(|id| {
            let name = format!("Deleted firm {id}");
            ReferenceRecord::Firm(
                id,
                FirmRecord { name, is_revoked: true, ..FirmRecord::default() },
            )
        }));
        self.update_rows(records.iter());
        records
    }

    /// Returns the firms that have logins but no row.
    fn list_missing_firms(&self) -> BTreeSet<FirmId> {
        let mut ids = BTreeSet::from_iter(self.logins.iter().flatten().map(|row| row.firm));
        self.firms.iter().flatten().for_each(|firm| _ = ids.remove(&firm.id));
        ids
    }

    /// Returns the rows, without the logins that have only a hash.
    pub fn create_reference_data(&self) -> ReferenceData {
        ReferenceData {
            instruments: self.instruments.clone().unwrap_or_default(),
            reference_prices: self.reference_prices.clone(),
            firms: self.firms.clone().unwrap_or_default(),
            logins: self.logins.iter().flatten().filter_map(LoginRow::get_login).collect(),
        }
    }

    /// Returns whether the logins file holds a member's secret.
    pub fn has_secrets(&self) -> bool {
        self.logins.iter().flatten().any(|row| row.get_login().is_some())
    }

    fn has_file(&self, key: RecordKey) -> bool {
        match key {
            RecordKey::Instrument(_) => self.instruments.is_some(),
            RecordKey::Firm(_) => self.firms.is_some(),
            RecordKey::Login(_) => self.logins.is_some(),
            _ => false,
        }
    }

    /// Returns the rows as records.
    pub fn create_directory(&self) -> Directory {
        let mut directory = Directory::default();
        directory.extend(self.iterate_records());
        directory
    }

    pub(super) fn iterate_records(&self) -> impl Iterator<Item = ReferenceRecord> {
        let instruments = self.instruments.iter().flatten().map(|&instrument| {
            let reference_price = self.reference_prices.get(&instrument.symbol).copied();
            ReferenceRecord::Listing(ListingRecord {
                instrument,
                is_delisted: false,
                reference_price,
            })
        });
        let firms = self.firms.iter().flatten().map(|&Firm { id, ref name, is_revoked }| {
            ReferenceRecord::Firm(id, FirmRecord { name: name.clone(), is_revoked, limits: None })
        });
        let logins = self.logins.iter().flatten().map(
            |&LoginRow { session, firm, credential, permissions }| {
                let hashes = Some(compute_hashes(credential));
                ReferenceRecord::Login(session, LoginRecord { firm, hashes, permissions })
            },
        );
        instruments.chain(firms).chain(logins)
    }

    /// Compares these files and the settings of `config` with `directory`. The row of a probe
    /// instrument, or of a delisted or revoked record, may be present or absent.
    pub fn list_differences(
        &self,
        config: &ClusterConfig,
        directory: &Directory,
    ) -> Result<Vec<Difference>> {
        let instruments = self.instruments.as_deref().unwrap_or_default();
        lotus_config::check_totals_row(&config.instruments_file, instruments, |symbol| {
            directory.find_record(RecordKey::Instrument(symbol)).is_some()
        })?;
        let settings = &config.settings;
        let describe_setting = |[key, in_file, in_effect]: [String; 3]| Difference {
            description: format!("{key} is {in_file} in the file, but {in_effect} in the venue"),
            change: (directory.create_settings_change(config, settings, &[]))
                .map_err(|error| error.to_string()),
        };
        let values = settings.compare_venue_settings(&directory.resolve_settings(settings)?);
        let mut differences: Vec<_> = values.into_iter().map(describe_setting).collect();
        let mut keys = BTreeSet::new();
        for row in self.iterate_records() {
            keys.insert(row.get_key());
            differences.extend(compare_row(directory, row));
        }
        for record in directory.iterate_records() {
            let key = record.get_key();
            let needs_row = self.has_file(key)
                && deactivate_record(record.clone()).is_some_and(|inactive| inactive != *record);
            if needs_row && !keys.contains(&key) {
                differences.extend(describe_missing_row(directory, record));
            }
        }
        Ok(differences)
    }

    /// Like [`list_differences`](Self::list_differences), for the pages that `read_page` returns. It
    /// keeps only the listings that differ, so that a node needs little memory for a large venue.
    pub fn compare_pages(
        mut self,
        config: &ClusterConfig,
        mut read_page: impl FnMut(u64) -> Result<RecordPage>,
    ) -> Result<Vec<Difference>> {
        let rows = self.instruments.as_deref().unwrap_or_default();
        let mut indexes = Vec::from_iter(0..rows.len() as u32);
        indexes.sort_unstable_by_key(|&index| rows[index as usize].symbol);
        let find_index = |symbol| {
            let rank = indexes.binary_search_by_key(&symbol, |&index| rows[index as usize].symbol);
            Some(indexes[rank.ok()?] as usize)
        };
        let mut is_equal = vec![false; rows.len()];
        let directory = Directory::collect_pages(|version| {
            let mut page = read_page(version)?;
            page.records.retain(|record| {
                let ReferenceRecord::Listing(listing) = record else { return true };
                let symbol = listing.instrument.symbol;
                let Some(index) = find_index(symbol) else { return !listing.is_delisted };
                let price = self.reference_prices.get(&symbol).copied();
                is_equal[index] = listing.is_delisted
                    || (listing.instrument, listing.reference_price) == (rows[index], price);
                !is_equal[index]
            });
            Ok(page)
        })?;
        lotus_config::check_totals_row(&config.instruments_file, rows, |symbol| {
            find_index(symbol).is_some_and(|index| is_equal[index])
                || directory.find_record(RecordKey::Instrument(symbol)).is_some()
        })?;
        let mut is_equal = is_equal.into_iter();
        self.instruments
            .iter_mut()
            .for_each(|rows| rows.retain(|_| is_equal.next() == Some(false)));
        self.list_differences(config, &directory)
    }

    /// Returns the logins and instruments that can trade in `directory`, and have no row.
    pub fn list_missing_rows(&self, directory: &Directory) -> Vec<RecordKey> {
        let keys = BTreeSet::from_iter(self.iterate_records().map(|row| row.get_key()));
        let can_trade = |record: &&ReferenceRecord| {
            directory.is_active(record) && MissingRow::from_record(record).is_some()
        };
        let records = directory.iterate_records().filter(can_trade);
        records.map(ReferenceRecord::get_key).filter(|key| !keys.contains(key)).collect()
    }

    /// Describes each row of a delisted or revoked record. Such a row is never applied, because it
    /// may be left over from before that change.
    pub fn list_ignored_rows(&self, directory: &Directory) -> Vec<String> {
        let describe_row = |key| {
            let (state, command) = find_restore_command(directory.find_record(key)?)?;
            Some(format!(
                "{key} is in the file, but {state} in the venue; only `lotus admin {command}` \
                 restores it"
            ))
        };
        let is_revoked = |row: &_| matches!(row, ReferenceRecord::Firm(_, firm) if firm.is_revoked);
        let keys = self.iterate_records().filter(|row| !is_revoked(row)).map(|row| row.get_key());
        keys.filter(|&key| !is_probe(key)).filter_map(describe_row).collect()
    }

    /// Replaces or appends the row of each of `records`, unless it is delisted or has no secret.
    pub(super) fn update_rows<'a>(&mut self, records: impl Iterator<Item = &'a ReferenceRecord>) {
        let (mut instruments, mut firms, mut logins) = (Vec::new(), Vec::new(), Vec::new());
        records.for_each(|record| match *record {
            ReferenceRecord::Listing(listing) if !listing.is_delisted => {
                instruments.push(listing.instrument);
                match listing.reference_price {
                    Some(price) => self.reference_prices.insert(listing.instrument.symbol, price),
                    None => self.reference_prices.remove(&listing.instrument.symbol),
                };
            }
            ReferenceRecord::Firm(id, FirmRecord { ref name, is_revoked, .. }) => {
                firms.push(Firm { id, name: name.clone(), is_revoked })
            }
            ReferenceRecord::Login(
                session,
                LoginRecord { firm, hashes: Some(hashes), permissions },
            ) => {
                let credential = Credential::Hashes(hashes.to_bytes());
                logins.push(LoginRow { session, firm, credential, permissions });
            }
            _ => {}
        });
        merge_rows(&mut self.instruments, instruments, |instrument| instrument.symbol.get_text());
        merge_rows(&mut self.firms, firms, |firm| firm.id);
        merge_rows(&mut self.logins, logins, |row| row.session);
    }

    /// Puts each of `secrets` in the place of its hash, where its session's row has that hash.
    pub fn insert_secrets(&mut self, secrets: impl IntoIterator<Item = (SessionId, Secret)>) {
        let secrets: BTreeMap<_, _> = secrets.into_iter().collect();
        for row in self.logins.iter_mut().flatten() {
            if let Some(&secret) = secrets.get(&row.session)
                && SecretHashes::compute(&secret) == compute_hashes(row.credential)
            {
                row.credential = Credential::Secret(secret);
            }
        }
    }

    /// Calls [`insert_secrets`](Self::insert_secrets) with those of a logins file, if it exists.
    pub fn insert_secrets_from(&mut self, path: &Path) -> Result<()> {
        if path.exists() {
            let get_default = |_| Some(Credential::ABSENT);
            let rows = lotus_config::read_login_rows(path, None, get_default)?;
            let logins = rows.iter().filter_map(LoginRow::get_login);
            self.insert_secrets(logins.map(|login| (login.session, login.secret)));
        }
        Ok(())
    }

    /// Replaces the files of `config`, including any copy of the logins file with hashes.
    pub fn store_files(&self, config: &ClusterConfig) -> Result<()> {
        self.write_files(list_paths(config))?;
        self.update_login_hashes(config)
    }

    /// Rewrites the copy of the logins file that has only hashes, if the directory has both files.
    pub fn update_login_hashes(&self, config: &ClusterConfig) -> Result<()> {
        match config.logins_file.exists() && config.get_login_hashes_file().exists() {
            true => self.write_login_hashes(config),
            false => Ok(()),
        }
    }

    /// Writes the copy of the logins file that has only hashes.
    pub fn write_login_hashes(&self, config: &ClusterConfig) -> Result<()> {
        let Some(mut rows) = self.logins.clone() else { return Ok(()) };
        rows.retain(|row| row.credential != Credential::ABSENT);
        for row in &mut rows {
            row.credential = Credential::Hashes(compute_hashes(row.credential).to_bytes());
        }
        let path = config.get_login_hashes_file();
        Ok(write_file(&path, &format_login_rows(&rows), WriteMode::Replace)?)
    }

    pub(super) fn write_files(&self, paths: [PathBuf; 3]) -> Result<()> {
        let data = self.create_reference_data();
        let contents = [
            self.instruments.is_some().then(|| data.format_instruments()),
            self.firms.is_some().then(|| data.format_firms()),
            self.logins.as_deref().map(format_login_rows),
        ];
        for (path, contents) in paths.iter().zip(contents) {
            contents.map(|bytes| write_file(path, &bytes, WriteMode::Replace)).transpose()?;
        }
        Ok(())
    }

    /// Like [`store_files`](Self::store_files), for rows that start with those of the files. It
    /// keeps each file's title, delimiter and additional columns.
    pub fn update_files(&self, config: &ClusterConfig) -> Result<()> {
        let [instruments_file, firms_file, logins_file] = list_paths(config);
        if let Some(rows) = &self.instruments {
            lotus_config::update_instruments(&instruments_file, rows, &self.reference_prices)?;
        }
        if let Some(rows) = &self.firms {
            lotus_config::update_firms(&firms_file, rows)?;
        }
        if let Some(rows) = &self.logins {
            lotus_config::update_login_rows(&logins_file, rows)?;
        }
        self.update_login_hashes(config)
    }

    /// Locks a cluster directory. A command holds the lock from its first read until it has updated
    /// the files, because `apply-files` would take a change that they lack for an edit.
    pub fn lock_directory(config: &ClusterConfig, timeout: Duration) -> Result<fs::File> {
        let directory = config.path.with_file_name(".");
        let file = fs::File::open(&directory)?;
        let result = crate::broadcast::retry_until(timeout, || Ok(file.try_lock()?));
        result.with_context(|| {
            format!("nothing was changed; another command is using {}", directory.display())
        })?;
        Ok(file)
    }

    /// Removes the rows of the delisted instruments and revoked logins among `records`, because a
    /// restore takes a row for the operator's consent.
    fn remove_inactive_rows(config: &ClusterConfig, records: &[ReferenceRecord]) -> Result<()> {
        let (mut symbols, mut sessions) = (BTreeSet::new(), BTreeSet::new());
        for record in records {
            match record {
                ReferenceRecord::Listing(listing) if listing.is_delisted => {
                    symbols.insert(listing.instrument.symbol);
                }
                ReferenceRecord::Login(session, LoginRecord { hashes: None, .. }) => {
                    sessions.insert(*session);
                }
                _ => {}
            }
        }
        let [instruments_file, _, logins_file] = list_paths(config);
        if !sessions.is_empty() && logins_file.exists() {
            let mut rows = config.load_login_rows(None, |_| Some(Credential::ABSENT))?;
            let is_removed = Vec::from_iter(rows.iter().map(|row| sessions.contains(&row.session)));
            lotus_config::remove_login_rows(&logins_file, &is_removed)?;
            rows.retain(|row| !sessions.contains(&row.session));
            Self { logins: Some(rows), ..Self::default() }.update_login_hashes(config)?;
        }
        if !symbols.is_empty() && instruments_file.exists() {
            let (rows, _) = read_venue_instruments(&instruments_file)?;
            let is_removed = Vec::from_iter(rows.iter().map(|row| symbols.contains(&row.symbol)));
            lotus_config::remove_instruments(&instruments_file, &is_removed)?;
        }
        Ok(())
    }

    /// Writes committed `records` into the files of `config`, and keeps all other rows. A logins file
    /// that holds secrets also gets `new_secret`.
    pub fn store_records(
        config: &ClusterConfig,
        records: &[ReferenceRecord],
        new_secret: Option<(SessionId, Secret)>,
    ) -> Result<()> {
        let has_secret = |record: &ReferenceRecord| {
            matches!(record, ReferenceRecord::Login(_, LoginRecord { hashes: Some(_), .. }))
        };
        Self::remove_inactive_rows(config, records)?;
        let mut original = Self::load_without_logins(config)?;
        if records.iter().any(has_secret) {
            original.load_logins(config, |_| Some(Credential::ABSENT))?;
        }
        let mut files = original.clone();
        files.update_rows(records.iter());
        let missing_firms = files.list_missing_firms();
        if files.firms.is_some() && !missing_firms.is_empty() {
            let directory = Directory::fetch_summary(config, None)?;
            let keys = missing_firms.into_iter().map(RecordKey::Firm);
            files.update_rows(keys.filter_map(|key| directory.find_record(key)));
        }
        // The last row with a secret may have been revoked.
        let is_emptied = original.logins == Some(Vec::new()) && config.logins_file.exists();
        if original.has_secrets() || is_emptied {
            let logins = original.logins.iter().flatten().filter_map(LoginRow::get_login);
            files.insert_secrets(logins.map(|login| (login.session, login.secret)));
            files.insert_secrets(new_secret);
        }
        let has_same_prices = files.reference_prices == original.reference_prices;
        files
            .instruments
            .take_if(|rows| has_same_prices && Some(&*rows) == original.instruments.as_ref());
        files.firms.take_if(|rows| Some(&*rows) == original.firms.as_ref());
        files.logins.take_if(|rows| Some(&*rows) == original.logins.as_ref());
        files.update_files(config)?;
        Ok(new_secret.map_or(Ok(()), |_| config.check_logins_link())?)
    }
}

fn list_paths(config: &ClusterConfig) -> [PathBuf; 3] {
    [config.instruments_file.clone(), config.firms_file.clone(), config.select_logins_file()]
}

fn is_probe(key: RecordKey) -> bool {
    matches!(key, RecordKey::Instrument(symbol) if symbol.is_reserved())
}

/// Returns the state of a delisted, revoked or locked record, and the command that ends it. The login
/// of a revoked firm has none of its own, because `restore-firm` activates it.
fn find_restore_command(record: &ReferenceRecord) -> Option<(&'static str, &'static str)> {
    match record {
        ReferenceRecord::Listing(listing) if listing.is_delisted => {
            Some(("delisted", "list-instrument"))
        }
        ReferenceRecord::Firm(_, firm) if firm.is_revoked => Some(("revoked", "restore-firm")),
        ReferenceRecord::Login(_, login) if login.hashes.is_none() => {
            Some(("revoked", "replace-secret"))
        }
        ReferenceRecord::Login(_, login) if login.is_suspended() => {
            Some(("suspended", "keep-login"))
        }
        ReferenceRecord::Login(_, login) if login.is_locked() => Some(("locked", "replace-secret")),
        _ => None,
    }
}

/// Returns `record` as revoked or delisted, or `None` if it needs no row.
pub(super) fn deactivate_record(mut record: ReferenceRecord) -> Option<ReferenceRecord> {
    let needs_row = !is_probe(record.get_key());
    match &mut record {
        ReferenceRecord::Listing(listing) if needs_row => listing.is_delisted = true,
        ReferenceRecord::Firm(_, firm) => firm.is_revoked = true,
        ReferenceRecord::Login(_, login) => login.hashes = None,
        _ => return None,
    }
    Some(record)
}

/// Keeps the order of `rows`.
fn merge_rows<T, K: Ord>(rows: &mut Option<Vec<T>>, new_rows: Vec<T>, get_key: fn(&T) -> K) {
    let Some(rows) = rows else { return };
    let mut new_rows: BTreeMap<_, _> =
        new_rows.into_iter().map(|row| (get_key(&row), row)).collect();
    for row in rows.iter_mut() {
        if let Some(new_row) = new_rows.remove(&get_key(row)) {
            *row = new_row;
        }
    }
    rows.extend(new_rows.into_values());
}

fn compare_row(directory: &Directory, row: ReferenceRecord) -> Option<Difference> {
    use ReferenceRecord::{Firm, Listing, Login};
    let key = row.get_key();
    let (in_file, in_effect, change) = match (row.clone(), directory.find_record(key)) {
        (_, None) => {
            let description = format!("{key} is in the file, but not in the venue");
            let change = match row {
                // A login has no version of its own until it changes, so this must fail if it exists.
                Login(session, LoginRecord { firm, hashes: Some(hashes), permissions }) => {
                    ReferenceChange::AddLogin(session, firm, hashes, permissions)
                }
                row => ReferenceChange::Import(row),
            };
            return Some(Difference { description, change: Ok(change) });
        }
        (Listing(new), Some(Listing(old))) if new != *old && !old.is_delisted => {
            (describe_listing(&new), describe_listing(old), Ok(ReferenceChange::Import(row)))
        }
        (Firm(id, new), Some(Firm(_, old))) if new.is_revoked && !old.is_revoked => {
            let change = ReferenceChange::SetFirmRevoked(id, true);
            ("is_revoked yes".to_owned(), "no".to_owned(), Ok(change))
        }
        (Firm(id, FirmRecord { name, .. }), Some(Firm(_, old))) if name != old.name => {
            let (in_file, in_effect) = (format!("the name {name:?}"), format!("{:?}", old.name));
            let record = Firm(id, FirmRecord { name, ..old.clone() });
            (in_file, in_effect, Ok(ReferenceChange::Import(record)))
        }
        (Login(_, new), Some(Login(_, old))) if new.firm != old.firm => {
            let cause =
                format!("{key} belongs to firm {} permanently; use a new session id", old.firm);
            (format!("firm {}", new.firm), format!("firm {}", old.firm), Err(cause))
        }
        (Login(_, new), Some(Login(_, old)))
            if new.permissions.risk_group != old.permissions.risk_group =>
        {
            let [in_file, in_effect] =
                [new, *old].map(|it| format!("risk_group {}", it.permissions.risk_group));
            (
                in_file,
                in_effect,
                Err(format!("the risk group of {key} cannot change; use a new session id")),
            )
        }
        (Login(session, new), Some(current @ Login(_, old)))
            if new.changes_secret_of(old) && find_restore_command(current).is_none() =>
        {
            let cause = format!(
                "no file changes the secret of {key}; use `lotus admin replace-secret {session}`, \
                 or empty the secret in its row to keep the one in effect"
            );
            ("one secret".to_owned(), "another".to_owned(), Err(cause))
        }
        (Login(session, new), Some(Login(_, old)))
            if new.permissions != old.permissions && old.hashes.is_some() =>
        {
            let [in_file, in_effect] =
                [new, *old].map(|it| format!("the roles \"{}\"", it.permissions.roles));
            (in_file, in_effect, Ok(ReferenceChange::SetRoles(session, new.permissions.roles)))
        }
        _ => return None,
    };
    let description = format!("{key} has {in_file} in the file, but {in_effect} in the venue");
    Some(Difference { description, change })
}

fn describe_listing(ListingRecord { instrument, reference_price, .. }: &ListingRecord) -> String {
    let price =
        reference_price.map(|price| format!("reference_price {}, ", price.format_decimal()));
    format!(
        "{}tick_size {} and lot_size {}",
        price.unwrap_or_default(),
        instrument.tick_size.format_decimal(),
        instrument.lot_size
    )
}

fn describe_missing_row(directory: &Directory, record: &ReferenceRecord) -> Option<Difference> {
    let key = record.get_key();
    let change = match key {
        RecordKey::Instrument(symbol) => ReferenceChange::DelistInstrument(symbol),
        RecordKey::Firm(firm) => ReferenceChange::SetFirmRevoked(firm, true),
        RecordKey::Login(session) => ReferenceChange::SetSecret(session, None),
        _ => return None,
    };
    let was_missing =
        |symbol| directory.find_record(RecordKey::MissingInstrumentRow(symbol)).is_some();
    let state = match (key, find_restore_command(record)) {
        (_, Some((state, command))) => {
            format!("{state} in the venue until `lotus admin {command}`")
        }
        (RecordKey::Instrument(symbol), _) if was_missing(symbol) => {
            "listed in the venue; the upgrade from 0.1.0 halted it until `lotus admin resume`"
                .into()
        }
        _ => "active in the venue".into(),
    };
    let description = format!("{key} is not in the file, but {state}");
    Some(Difference { description, change: Ok(change) })
}
