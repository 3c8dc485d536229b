//! The credentials of all sessions. A node keeps only hashes of the secrets.
//!
//! The logins are divided into a fixed number of pages, each one record of the control group, so
//! that neither the number of records nor the cost of one change grows with the number of logins.

use crate::ReferenceEvent;
use lotus_itch::soup::Password;
use lotus_placement::Control;
use lotus_types::{FirmId, LoginVersion, Permissions, Secret, SessionId, charge_reductions};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The number of pages. It and the page of each session are part of the stored format.
pub const LOGIN_PAGE_COUNT: u16 = 2048;

/// Returns the page of `session`. The hash also spreads ids that have a common stride.
pub(crate) fn get_page_index(session: SessionId) -> u16 {
    let hash = u64::from(session.0).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let hash = (hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    (hash >> 48) as u16 % LOGIN_PAGE_COUNT
}

/// What a node needs to verify a secret. A secret has 256 random bits, so a fast hash without a
/// salt reveals nothing about it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretHashes {
    /// Hashes compare in constant time.
    secret: blake3::Hash,
    /// This password has only 50 bits, and gives access to market data alone.
    soup_password: blake3::Hash,
}

impl SecretHashes {
    /// No secret has these hashes. A locked login keeps its orders, unlike a revoked one.
    pub const LOCKED: Self = Self::create_marker(0xFF);
    /// Like [`LOCKED`](Self::LOCKED), for a [`MissingRow`](crate::MissingRow) that the operator can keep.
    pub const SUSPENDED: Self = Self::create_marker(0xFE);

    const fn create_marker(byte: u8) -> Self {
        let hash = blake3::Hash::from_bytes([byte; 32]);
        Self { secret: hash, soup_password: hash }
    }

    /// Hashes `secret`.
    pub fn compute(secret: &Secret) -> Self {
        let soup_password = hash_secret(Password::derive(secret).expose_bytes());
        Self { secret: hash_secret(&secret.0), soup_password }
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        let halves = bytes.as_chunks().0;
        Self { secret: halves[0].into(), soup_password: halves[1].into() }
    }

    /// Returns both hashes, for a logins file.
    pub fn to_bytes(self) -> [u8; 64] {
        let halves = [self.secret, self.soup_password];
        std::array::from_fn(|index| halves[index / 32].as_bytes()[index % 32])
    }
}

impl std::fmt::Debug for SecretHashes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SecretHashes(<hidden>)")
    }
}

fn hash_secret(bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(b"Lotus Exchange login verifier v1", bytes)
}

/// A login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoginRecord {
    /// The firm for which the session trades.
    pub firm: FirmId,
    /// `None` once the login is revoked.
    pub hashes: Option<SecretHashes>,
    /// What it may do.
    pub permissions: Permissions,
}

impl LoginRecord {
    /// Returns whether the login is refused until it gets a new secret, because two sources of
    /// unknown age disagreed about the current one.
    pub fn is_locked(&self) -> bool {
        self.hashes == Some(SecretHashes::LOCKED)
    }

    /// Returns whether the login is refused until the operator keeps it.
    pub fn is_suspended(&self) -> bool {
        self.hashes == Some(SecretHashes::SUSPENDED)
    }

    /// Returns whether importing this record would give the existing login `current` another
    /// secret. That is never allowed, because nothing shows which of the two is newer.
    pub fn changes_secret_of(&self, current: &Self) -> bool {
        self.hashes.is_some() && self.hashes != current.hashes
    }
}

/// Stands for the credentials with which a connection logged in.
#[derive(Clone, Copy)]
pub struct Grant {
    session: SessionId,
    record: Option<LoginRecord>,
    /// Set only by [`Logins::create_grant`]. It also reveals a revocation that is already reversed.
    pub version: LoginVersion,
}

/// The logins of one page, in order of session.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LoginPage(pub Vec<(SessionId, LoginRecord)>);

impl LoginPage {
    fn search_index(&self, session: SessionId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&session, |&(session, _)| session)
    }

    pub fn find_record(&self, session: SessionId) -> Option<LoginRecord> {
        Some(self.0[self.search_index(session).ok()?].1)
    }

    pub fn insert_record(&mut self, session: SessionId, record: LoginRecord) {
        match self.search_index(session) {
            Ok(index) => self.0[index].1 = record,
            Err(index) => self.0.insert(index, (session, record)),
        }
    }
}

/// One version of the credentials, which other threads can read. Versions share unchanged pages.
#[derive(Clone)]
pub struct LoginTable {
    pages: Box<[Arc<LoginPage>]>,
    revoked_firms: BTreeSet<FirmId>,
    /// Whether the node may lack confirmed records, so that an unknown secret may be valid.
    pub may_be_outdated: bool,
    /// See [`Logins::poll_missed_records`].
    pub has_missed_records: bool,
}

impl LoginTable {
    /// Returns the session's firm if `secret` is its secret.
    pub(crate) fn authenticate(&self, session: SessionId, secret: &Secret) -> Option<FirmId> {
        let hash = hash_secret(&secret.0);
        let record = self.find_valid_record(session)?;
        (record.hashes?.secret == hash).then_some(record.firm)
    }

    /// Returns the session's firm if `password` is its SoupBinTCP password.
    pub fn authenticate_soup(&self, session: SessionId, password: &Password) -> Option<FirmId> {
        let hash = hash_secret(password.expose_bytes());
        let record = self.find_valid_record(session)?;
        (record.hashes?.soup_password == hash).then_some(record.firm)
    }

    /// Returns the permissions of `session`, even if it is revoked.
    pub fn find_permissions(&self, session: SessionId) -> Option<Permissions> {
        Some(self.find_record(session)?.permissions)
    }

    /// Returns the grant of a connection that has just authenticated.
    pub fn create_grant(&self, session: SessionId) -> Grant {
        Grant { session, record: self.find_valid_record(session), version: LoginVersion::default() }
    }

    /// Returns whether the credentials are neither revoked nor replaced.
    #[inline]
    pub fn is_current(&self, grant: &Grant) -> bool {
        self.find_valid_record(grant.session) == grant.record
    }

    fn find_record(&self, session: SessionId) -> Option<LoginRecord> {
        self.pages[usize::from(get_page_index(session))].find_record(session)
    }

    fn find_valid_record(&self, session: SessionId) -> Option<LoginRecord> {
        let record = self.find_record(session)?;
        (record.hashes.is_some() && !self.revoked_firms.contains(&record.firm)).then_some(record)
    }
}

/// The credentials of all sessions.
pub struct Logins {
    table: RefCell<Arc<LoginTable>>,
    /// The page and session of each login without hashes.
    revoked_sessions: RefCell<BTreeSet<(u16, SessionId)>>,
    /// The version of each applied event.
    event_versions: RefCell<BTreeMap<ReferenceEvent, u64>>,
    /// The highest of those that has revoked a firm, or 0.
    last_firm_event_version: Cell<u64>,
    /// The version up to which the control group's records are applied.
    pub(crate) version: Cell<u64>,
    /// Whether those include the last record of the initial import.
    pub(crate) is_imported: Cell<bool>,
    has_caught_up: Cell<bool>,
    has_missed_records: Cell<bool>,
    control: Control,
}

impl Logins {
    pub(crate) fn new(control: Control) -> Self {
        let pages = vec![Arc::default(); LOGIN_PAGE_COUNT.into()].into();
        Self {
            table: RefCell::new(Arc::new(LoginTable {
                pages,
                revoked_firms: BTreeSet::new(),
                may_be_outdated: false,
                has_missed_records: false,
            })),
            revoked_sessions: RefCell::default(),
            event_versions: RefCell::default(),
            last_firm_event_version: Cell::new(0),
            version: Cell::new(0),
            is_imported: Cell::new(false),
            has_caught_up: Cell::new(false),
            has_missed_records: Cell::new(false),
            control,
        }
    }

    /// Returns whether the node has applied its peers' records since it started. Until then it may
    /// accept a replaced secret and refuse the new one, so it must decide no login.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.update(|has_caught_up| {
            has_caught_up
                || (self.is_imported.get()
                    && self.control.get_status().has_synchronized_layout
                    && !self.has_unapplied_records())
        });
        self.has_caught_up.get()
    }

    /// Returns whether the node is isolated or paused, or has yet to apply the records from that time.
    /// A revocation is confirmed without such a node, so it must send no connection any data.
    #[inline]
    pub fn poll_missed_records(&self) -> bool {
        let has_missed_records = !self.control.poll_return_from_absence()
            || self.has_missed_records.get() && self.has_unapplied_records();
        self.has_missed_records.set(has_missed_records);
        has_missed_records
    }

    fn has_unapplied_records(&self) -> bool {
        !self.control.list_changes(self.version.get(), 1).is_empty()
    }

    /// Returns the credentials, once the node [has caught up](Self::has_caught_up).
    pub fn get_current_table(&self) -> Option<Arc<LoginTable>> {
        let has_missed_records = self.poll_missed_records();
        let flags = (has_missed_records, has_missed_records || self.has_unapplied_records());
        let mut table = self.table.borrow_mut();
        if (table.has_missed_records, table.may_be_outdated) != flags {
            let table = Arc::make_mut(&mut table);
            (table.has_missed_records, table.may_be_outdated) = flags;
        }
        drop(table);
        self.has_caught_up().then(|| self.table.borrow().clone())
    }

    /// See [`LoginTable::create_grant`].
    pub fn create_grant(&self, session: SessionId) -> Grant {
        let grant = self.table.borrow().create_grant(session);
        Grant { version: self.get_grant_version(&grant), ..grant }
    }

    fn get_grant_version(&self, &Grant { session, record, .. }: &Grant) -> LoginVersion {
        record.map(|record| self.get_login_version(session, record)).unwrap_or_default()
    }

    /// See [`LoginTable::is_current`].
    #[inline]
    pub fn is_current(&self, grant: &Grant) -> bool {
        self.table.borrow().is_current(grant)
            && self.get_grant_version(grant).event_version == grant.version.event_version
    }

    /// A session that this node does not know is not revoked: it may have just been added.
    pub fn is_revoked(&self, session: SessionId, firm: FirmId) -> bool {
        self.table.borrow().revoked_firms.contains(&firm)
            || self.revoked_sessions.borrow().contains(&(get_page_index(session), session))
    }

    /// Returns the login of `session`, even if it is revoked.
    pub fn find_record(&self, session: SessionId) -> Option<LoginRecord> {
        self.table.borrow().find_record(session)
    }

    /// Passes each session of one page to `visit`, with its firm.
    pub fn visit_page(&self, page_index: u16, mut visit: impl FnMut(SessionId, FirmId)) {
        let page = self.table.borrow().pages[usize::from(page_index)].clone();
        charge_reductions(1 + page.0.len() / 4);
        page.0.iter().for_each(|(session, record)| visit(*session, record.firm));
    }

    pub(crate) fn record_event(&self, event: ReferenceEvent, version: u64) {
        self.event_versions.borrow_mut().insert(event, version);
        if matches!(event, ReferenceEvent::FirmRevoked(_)) {
            self.last_firm_event_version.update(|last| last.max(version));
        }
    }

    fn get_event_version(&self, event: ReferenceEvent) -> u64 {
        self.event_versions.borrow().get(&event).copied().unwrap_or(0)
    }

    /// Returns the version that last replaced or revoked the secret of `session`, or 0.
    pub(crate) fn get_secret_version(&self, session: SessionId) -> u64 {
        let replacement = self.get_event_version(ReferenceEvent::SecretReplaced(session));
        replacement.max(self.get_event_version(ReferenceEvent::LoginRevoked(session)))
    }

    /// Returns the versions of a login that this node authenticates now.
    fn get_login_version(&self, session: SessionId, record: LoginRecord) -> LoginVersion {
        let LoginRecord { firm, permissions, .. } = record;
        let firm_version = self.get_event_version(ReferenceEvent::FirmRevoked(firm));
        let event_version = self.get_secret_version(session).max(firm_version);
        LoginVersion { reference_version: self.version.get(), event_version, permissions }
    }

    /// Returns false if the gateway of `login` has, or may have, missed a replacement or revocation
    /// that this node or a ledger at `ledger_version` knows.
    pub fn is_login_current(
        &self,
        session: SessionId,
        login: LoginVersion,
        ledger_version: u64,
    ) -> bool {
        // Every leader checks every login, and finding the record takes several cache misses.
        let max_version = self.get_secret_version(session).max(self.last_firm_event_version.get());
        let record = (max_version > login.event_version).then(|| self.find_record(session));
        let local = record.flatten().map(|record| self.get_login_version(session, record));
        local.is_none_or(|local| local.event_version <= login.event_version)
            && self.version.get().max(login.reference_version) >= ledger_version
    }

    pub(crate) fn list_revoked_sessions(&self, page_index: u16) -> Vec<SessionId> {
        let range = (page_index, SessionId(0))..=(page_index, SessionId(u32::MAX));
        self.revoked_sessions.borrow().range(range).map(|&(_, session)| session).collect()
    }

    pub(crate) fn copy_page(&self, page_index: u16) -> LoginPage {
        LoginPage::clone(&self.table.borrow().pages[usize::from(page_index)])
    }

    /// Returns the existing sessions that `page` changes. A page never loses a session.
    pub(crate) fn replace_page(&self, page_index: u16, page: LoginPage) -> Vec<SessionId> {
        let mut table = self.table.borrow_mut();
        let current_page = &mut Arc::make_mut(&mut table).pages[usize::from(page_index)];
        let (mut revoked_sessions, mut changed) = (self.revoked_sessions.borrow_mut(), Vec::new());
        charge_reductions(2 * page.0.len());
        for &(session, record) in &page.0 {
            if current_page.find_record(session).is_some_and(|previous| previous != record) {
                revoked_sessions.remove(&(page_index, session));
                changed.push(session);
            }
            if record.hashes.is_none() {
                revoked_sessions.insert((page_index, session));
            }
        }
        *current_page = Arc::new(page);
        changed
    }

    pub(crate) fn set_firm_revoked(&self, firm: FirmId, is_revoked: bool) {
        let mut table = self.table.borrow_mut();
        let revoked_firms = &mut Arc::make_mut(&mut table).revoked_firms;
        revoked_firms.remove(&firm);
        revoked_firms.extend(is_revoked.then_some(firm));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreads_a_million_sessions_of_any_stride_evenly() {
        for stride in [1, 1000, 2048, 4096] {
            let mut counts = [0; LOGIN_PAGE_COUNT as usize];
            for index in 0..1_000_000 {
                counts[usize::from(get_page_index(SessionId(index * stride)))] += 1;
            }
            assert!(counts.iter().all(|&count| count < 600), "stride {stride}");
        }
    }
}
