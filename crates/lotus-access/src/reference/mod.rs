//! The venue's settings, instruments, firms and logins, which the control group stores.
//!
//! The configuration files supply them once, at the first start. Every node follows the records.
//! What affects an order's outcome is then copied into each partition's log by its leader, so
//! trading and replay never depend on the control group.

mod change;
mod event;
mod importer;
mod missing_row;
mod record;
mod request;
mod restrictions;
mod stored_limits;

pub use change::{PreparedChange, ReferenceChange, ReferenceError};
pub use event::ReferenceEvent;
pub use importer::Importer;
pub use missing_row::MissingRow;
pub use record::{
    FirmLimits, FirmRecord, ListingRecord, RecordKey, ReferenceRecord, StoredRecords,
};
pub use request::ChangeRequest;

use crate::logins::{Logins, get_page_index};
use lotus_options::{ProtectionOptions, RulesParser};
use lotus_placement::Control;
use lotus_types::{FirmId, RateLimits, SessionId, Symbol};
use record::{StoredValue, decode_value};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

/// A change writes at most this many records of the control group, and one read ends after as many.
const BATCH_LENGTH: usize = 256;
/// One read also ends after this many bytes.
const READ_LENGTH: usize = 512 << 10;

/// A batch for the partitions ends with the version at which it has this many revoked sessions.
const REVOCATION_BATCH_LENGTH: usize = 2048;

/// The record that a standby site writes when it becomes the primary.
pub const ACTIVATION_KEY: &str = "site/activation";
/// How the keys start that only the primary site may change.
pub const MIRRORED_KEY_PREFIXES: [&str; 2] =
    [record::KEY_PREFIX, restrictions::RESTRICTION_KEY_PREFIX];

/// Returns whether a standby site copies the record of `key`. An event's effects reach it in the logs.
pub fn is_mirrored_key(key: &str) -> bool {
    MIRRORED_KEY_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
        && !key.starts_with(event::EVENT_KEY_PREFIX)
}

/// The logins whose connections must be checked again after a change.
#[derive(Default)]
pub struct AffectedLogins {
    /// Individual logins.
    pub sessions: VecDeque<SessionId>,
    /// All logins of these firms.
    pub firms: BTreeSet<FirmId>,
    /// Whether the logins of every firm are affected.
    pub has_all_firms: bool,
}

/// See [`Reference::read_partition_changes`].
#[derive(Default)]
pub struct PartitionChanges {
    /// What has happened, even if `records` or later ones have reversed it.
    pub events: Vec<ReferenceEvent>,
    /// The halts of the venue and the kill switches, and their releases.
    pub restriction_changes: Vec<lotus_types::RestrictionChange>,
    /// The records other than logins.
    pub records: Vec<ReferenceRecord>,
    /// The sessions in the changed pages that are revoked now.
    pub revoked_sessions: Vec<SessionId>,
    /// The version after which to continue.
    pub version: u64,
}

/// A node's view of the reference data.
pub struct Reference {
    /// The credentials of all sessions.
    pub logins: Rc<Logins>,
    /// Versions of different clusters are unrelated, and a restored journal comes from another.
    pub cluster_id: [u8; 16],
    /// The source of the records.
    pub control: Control,
    /// The listings, including delisted ones, at which a new one is rejected. Only tests lower it.
    pub max_instrument_count: Cell<usize>,
    parser: Rc<RulesParser>,
    protection: Cell<ProtectionOptions>,
    withdrawal_version: Cell<u64>,
    restrictions: RefCell<restrictions::RestrictionRecords>,
    /// Every record except the logins and the listings, which only `control` holds.
    records: RefCell<BTreeMap<RecordKey, ReferenceRecord>>,
    partition_count: u16,
}

impl Reference {
    /// Creates a view that has applied no record.
    pub fn new(
        control: Control,
        cluster_id: [u8; 16],
        partition_count: u16,
        parser: Rc<RulesParser>,
    ) -> Rc<Self> {
        Rc::new(Self {
            logins: Rc::new(Logins::new(control.clone())),
            cluster_id,
            control,
            max_instrument_count: Cell::new(lotus_types::MAX_INSTRUMENT_COUNT),
            parser,
            protection: Cell::default(),
            withdrawal_version: Cell::default(),
            restrictions: RefCell::default(),
            records: RefCell::default(),
            partition_count,
        })
    }

    /// Returns the version up to which the control group's records are applied.
    pub fn get_version(&self) -> u64 {
        self.logins.version.get()
    }

    /// Returns the last applied version that has revoked a login or a firm, or replaced a secret or roles.
    pub fn get_withdrawal_version(&self) -> u64 {
        self.withdrawal_version.get()
    }

    /// Returns whether the applied records include the whole initial import.
    pub fn is_imported(&self) -> bool {
        self.logins.is_imported.get()
    }

    /// Returns the settings of cancel on disconnect and the default limits.
    pub fn get_protection(&self) -> ProtectionOptions {
        self.protection.get()
    }

    /// Returns the request rates of `firm`.
    pub fn get_rate_limits(&self, firm: FirmId) -> RateLimits {
        match self.records.borrow().get(&RecordKey::Firm(firm)) {
            Some(ReferenceRecord::Firm(_, FirmRecord { limits: Some(limits), .. })) => {
                limits.rates.resolve_limits(self.get_protection().rate_limits)
            }
            _ => self.get_protection().rate_limits,
        }
    }

    /// Returns the applied record of `key`. That of an instrument can be newer.
    pub fn find_record(&self, key: RecordKey) -> Option<ReferenceRecord> {
        match key {
            RecordKey::Login(session) => {
                Some(ReferenceRecord::Login(session, self.logins.find_record(session)?))
            }
            RecordKey::Instrument(_) => {
                let record = self.control.get_record(&key.format_stored_key())?;
                Some(decode_value::<ReferenceRecord>(&record).upgrade_format())
            }
            _ => self.records.borrow().get(&key).cloned(),
        }
    }

    /// Returns every applied record except the logins and the listings, and the listing of `symbol`.
    pub fn list_summary(&self, symbol: Option<Symbol>) -> Vec<ReferenceRecord> {
        let listing = symbol.and_then(|symbol| self.find_record(RecordKey::Instrument(symbol)));
        lotus_types::charge_reductions(self.records.borrow().len());
        self.records.borrow().values().cloned().chain(listing).collect()
    }

    /// Returns the records of the next version, which one change of bounded length has written.
    fn read_next_version(&self, after_version: u64) -> Option<StoredRecords> {
        let records = self.control.list_changes(after_version, 1);
        lotus_types::charge_reductions(8 * records.len());
        Some(StoredRecords { version: records.last()?.1.version, records })
    }

    /// Returns a bounded number of the records after `after_version`, and none at the end.
    pub fn read_records(&self, after_version: u64, includes_logins: bool) -> StoredRecords {
        let mut batch = StoredRecords { records: Vec::new(), version: after_version };
        let (mut record_count, mut byte_count) = (0, 0);
        while record_count < BATCH_LENGTH
            && byte_count < READ_LENGTH
            && let Some(mut next) = self.read_next_version(batch.version)
        {
            record_count += next.records.len();
            if !includes_logins {
                next.remove_login_pages();
            }
            byte_count += next.records.iter().map(|(_, record)| record.value.len()).sum::<usize>();
            batch.records.extend(next.records);
            batch.version = next.version;
        }
        batch
    }

    /// Returns what partitions need of the next records after `after_version`.
    pub fn read_partition_changes(&self, after_version: u64) -> PartitionChanges {
        let batch = self.read_records(after_version, true);
        let mut changes = PartitionChanges { version: batch.version, ..Default::default() };
        changes.restriction_changes.extend(batch.iterate_restriction_changes());
        let PartitionChanges { events, records, revoked_sessions, version, .. } = &mut changes;
        // The ledgers have the effects of this site's events from when it was last the primary.
        let first_version = self.control.get_record(ACTIVATION_KEY).map_or(0, |it| it.version);
        batch.into_values().for_each(|value| match value {
            StoredValue::LoginPage(_, page) if page.version > *version => {}
            StoredValue::LoginPage(index, page) => {
                revoked_sessions.extend(self.logins.list_revoked_sessions(index));
                if revoked_sessions.len() >= REVOCATION_BATCH_LENGTH {
                    *version = page.version;
                }
            }
            // A later page may have replaced this record.
            StoredValue::Record(ReferenceRecord::Login(session, login)) => {
                let is_revoked = self.logins.is_revoked(session, login.firm);
                revoked_sessions.extend(is_revoked.then_some(session));
            }
            StoredValue::Record(record) => records.push(record),
            StoredValue::Event(event, event_version) => {
                events.extend((first_version..=*version).contains(&event_version).then_some(event));
            }
        });
        changes
    }

    /// Applies the next version, and returns false if there is none. Fails if this release cannot
    /// parse the settings.
    pub fn apply_next_version(&self, affected: &mut AffectedLogins) -> Result<bool, String> {
        let Some(batch) = self.read_next_version(self.get_version()) else { return Ok(false) };
        let version = batch.version;
        for change in batch.iterate_restriction_changes() {
            self.restrictions.borrow_mut().recorded.apply_change(change);
        }
        for value in batch.into_values() {
            match value {
                StoredValue::Record(record) => self.apply_record(record, affected)?,
                StoredValue::Event(ReferenceEvent::CreditLowered(_), _) => {}
                StoredValue::Event(event, version) => {
                    self.logins.record_event(event, version);
                    if !matches!(event, ReferenceEvent::Delisted(_)) {
                        self.withdrawal_version.set(version);
                    }
                    match event {
                        ReferenceEvent::LoginRevoked(session)
                        | ReferenceEvent::SecretReplaced(session) => {
                            affected.sessions.push_back(session)
                        }
                        ReferenceEvent::FirmRevoked(_)
                        | ReferenceEvent::Delisted(_)
                        | ReferenceEvent::CreditLowered(_) => {}
                    }
                }
                StoredValue::LoginPage(index, record) => {
                    affected
                        .sessions
                        .extend(self.logins.replace_page(index, decode_value(&record)));
                }
            }
        }
        self.logins.version.set(version);
        Ok(true)
    }

    fn apply_record(
        &self,
        record: ReferenceRecord,
        affected: &mut AffectedLogins,
    ) -> Result<(), String> {
        let (key, mut records) = (record.get_key(), self.records.borrow_mut());
        let is_new = !records.contains_key(&key);
        match record {
            ReferenceRecord::Instrument(_) | ReferenceRecord::Listing(_) => return Ok(()),
            ReferenceRecord::Firm(firm, FirmRecord { is_revoked, .. }) => {
                self.logins.set_firm_revoked(firm, is_revoked);
                affected.firms.extend((!is_new).then_some(firm));
            }
            ReferenceRecord::Login(session, login) => {
                let index = get_page_index(session);
                let mut page = self.logins.copy_page(index);
                page.insert_record(session, login);
                affected.sessions.extend(self.logins.replace_page(index, page));
                return Ok(());
            }
            ReferenceRecord::MissingRow(_) => {}
            ReferenceRecord::Settings(ref text) => {
                let rules = self.parser.parse_rules(text)?;
                self.control.set_replica_count(rules.replica_count);
                let protection = rules.protection;
                let previous = self.protection.replace(protection);
                affected.has_all_firms |= !is_new && previous.rate_limits != protection.rate_limits;
                self.logins.is_imported.set(true);
            }
        }
        records.insert(key, record);
        Ok(())
    }
}
