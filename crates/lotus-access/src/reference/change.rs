//! Changes to the reference data, and the rules that they must keep.

use super::event::MAX_EVENT_LENGTH;
use super::record::KEY_PREFIX;
use super::{
    BATCH_LENGTH, FirmLimits, FirmRecord, ListingRecord, RecordKey, Reference, ReferenceRecord,
};
use crate::logins::{LoginPage, LoginRecord, SecretHashes, get_page_index};
use lotus_ledger::encoding::append_encoded;
use lotus_placement::{MAX_CHANGE_LENGTH, RecordWrite};
use lotus_types::{FirmId, Instrument, LoginRoles, Permissions, Price, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::mem::discriminant;

/// 800 logins without restrictions. A million logins give an average of 488.
const MAX_PAGE_LENGTH: usize = 800 * MAX_LOGIN_LENGTH;
/// The most bytes of one login in a page.
const MAX_LOGIN_LENGTH: usize = 75;
/// The most bytes that permissions other than the default add to that.
const MAX_PERMISSIONS_LENGTH: usize = 7;
/// The bytes of one commit. The remainder is for its header and the command's receipt.
const MAX_WRITES_LENGTH: usize = MAX_CHANGE_LENGTH - 256;
/// The most bytes of a [`RecordWrite`] beside its key and value.
const WRITE_OVERHEAD: usize = 16;

/// One change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReferenceChange {
    /// Lists an instrument, or changes its tick and lot size.
    ListInstrument(Instrument),
    /// Cancels an instrument's orders and rejects new ones.
    DelistInstrument(Symbol),
    /// Adds a firm with this name.
    AddFirm(FirmId, String),
    /// Revokes a firm, or with `false` admits it again.
    SetFirmRevoked(FirmId, bool),
    /// Gives a firm its own limits, or with `None` the default ones.
    SetFirmLimits(FirmId, Option<FirmLimits>),
    /// Adds a login. Session ids are never reused, because a session can replay its old reports.
    AddLogin(SessionId, FirmId, SecretHashes, Permissions),
    /// Gives a login other roles, and closes its connections.
    SetRoles(SessionId, LoginRoles),
    /// Gives a login a new secret, or with `None` revokes it.
    SetSecret(SessionId, Option<SecretHashes>),
    /// Ends the suspension of a login that has a [`MissingRow`](super::MissingRow).
    KeepLogin(SessionId),
    /// Replaces the venue settings, unless another operator has changed them meanwhile.
    ReplaceSettings {
        /// The text on which the change is based.
        previous: String,
        /// The new text.
        settings: String,
        /// The first day of a new schedule, if the operator has chosen it.
        schedule_start: Option<lotus_days::ScheduleStart>,
        /// The partitions whose answers other hours do not await. The operator accepts that they
        /// follow the old hours while they are cut off.
        #[serde(default)]
        omitted_partitions: Vec<u16>,
    },
    /// Writes a whole record. It can revoke an existing login, but gives it no secret.
    Import(ReferenceRecord),
}

impl ReferenceChange {
    /// Returns the key of the record that it changes.
    pub fn get_key(&self) -> RecordKey {
        match *self {
            Self::ListInstrument(Instrument { symbol, .. }) | Self::DelistInstrument(symbol) => {
                RecordKey::Instrument(symbol)
            }
            Self::AddFirm(firm, _)
            | Self::SetFirmRevoked(firm, _)
            | Self::SetFirmLimits(firm, _) => RecordKey::Firm(firm),
            Self::AddLogin(session, ..)
            | Self::SetSecret(session, _)
            | Self::SetRoles(session, _)
            | Self::KeepLogin(session) => RecordKey::Login(session),
            Self::ReplaceSettings { .. } => RecordKey::Settings,
            Self::Import(ref record) => record.get_key(),
        }
    }

    /// Returns the record that replaces `current`.
    fn create_record(
        self,
        reference: &Reference,
        current: Option<ReferenceRecord>,
    ) -> Result<ReferenceRecord, String> {
        use ReferenceRecord::{Firm, Listing, Login, Settings};
        let key = self.get_key();
        Ok(match (self, current) {
            (
                Self::ListInstrument(instrument),
                Some(Listing(ListingRecord { reference_price, .. })),
            ) => {
                if let Some(price) = reference_price {
                    let result = instrument.check_reference_price(price, Price::MAX);
                    result.map_err(|cause| format!("{cause}; give a new --reference-price"))?;
                }
                Listing(ListingRecord { instrument, is_delisted: false, reference_price })
            }
            (Self::ListInstrument(instrument), _) => instrument.into(),
            (Self::DelistInstrument(_), Some(Listing(listing))) => {
                Listing(ListingRecord { is_delisted: true, ..listing })
            }
            (Self::AddFirm(firm, name), Some(Firm(_, record))) => match record.name == name {
                true => Firm(firm, record),
                false => return Err(format!("{key} exists as {:?}", record.name)),
            },
            (Self::AddFirm(firm, name), _) => Firm(firm, FirmRecord { name, ..Default::default() }),
            (Self::SetFirmRevoked(firm, is_revoked), Some(Firm(_, record))) => {
                Firm(firm, FirmRecord { is_revoked, ..record })
            }
            (Self::SetFirmLimits(firm, limits), Some(Firm(_, record))) => {
                Firm(firm, FirmRecord { limits, ..record })
            }
            (Self::AddLogin(session, firm, hashes, permissions), current) => {
                let record =
                    Login(session, LoginRecord { firm, hashes: Some(hashes), permissions });
                if current.is_some_and(|current| current != record) {
                    return Err(format!("{key} exists"));
                }
                record
            }
            (Self::SetSecret(session, hashes), Some(Login(_, record))) => {
                Login(session, LoginRecord { hashes, ..record })
            }
            (Self::SetRoles(session, roles), Some(Login(_, mut record))) => {
                record.permissions.roles = roles;
                Login(session, record)
            }
            (Self::KeepLogin(session), Some(Login(_, record))) => {
                let hashes = reference.find_suspended_hashes(session);
                if hashes.is_none() || !record.is_suspended() && record.hashes != hashes {
                    return Err(format!("{key} is not suspended"));
                }
                Login(session, LoginRecord { hashes, ..record })
            }
            (Self::ReplaceSettings { previous, settings, .. }, Some(Settings(current))) => {
                if current != previous && current != settings {
                    return Err("another command has just changed the settings; try again".into());
                }
                Settings(settings)
            }
            (Self::Import(Login(_, new)), Some(Login(_, current))) if new.firm != current.firm => {
                return Err(format!("{key} belongs to firm {}", current.firm));
            }
            (Self::Import(Login(_, new)), Some(Login(_, current)))
                if new.permissions.risk_group != current.permissions.risk_group =>
            {
                return Err(format!("the risk group of {key} cannot change; use a new session id"));
            }
            (Self::Import(Login(_, new)), Some(Login(_, current)))
                if new.changes_secret_of(&current) =>
            {
                return Err(format!(
                    "only `lotus admin replace-secret` changes the secret of {key}"
                ));
            }
            (Self::Import(record), _) => record.upgrade_format(),
            _ => return Err(format!("{key} does not exist")),
        })
    }
}

/// Why a [`ReferenceChange`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ReferenceError(String);

/// The first changes of a list, as one commit of the control group.
#[derive(Default)]
pub struct PreparedChange {
    /// What to submit. That fails with a conflict if this node's view of a record is out of date.
    pub writes: Vec<RecordWrite>,
    /// The record that results from each of those changes.
    pub records: Vec<ReferenceRecord>,
    /// Whether an earlier copy of the request has committed those changes.
    pub is_repeated: bool,
}

fn sum_lengths(writes: &[RecordWrite]) -> usize {
    writes.iter().map(|write| write.key.len() + write.value.len() + WRITE_OVERHEAD).sum()
}

/// Returns an upper bound of the encoded length, which is tight only near [`MAX_PAGE_LENGTH`].
fn estimate_length(page: &LoginPage) -> usize {
    let bound = page.0.len() * (MAX_LOGIN_LENGTH + MAX_PERMISSIONS_LENGTH);
    if bound <= MAX_PAGE_LENGTH {
        return bound;
    }
    let plain_logins =
        page.0.iter().filter(|(_, login)| login.permissions == Permissions::default());
    bound - plain_logins.count() * MAX_PERMISSIONS_LENGTH
}

fn change_page(
    page: &mut LoginPage,
    session: SessionId,
    apply_change: impl FnOnce(Option<ReferenceRecord>) -> Result<ReferenceRecord, ReferenceError>,
) -> Result<ReferenceRecord, ReferenceError> {
    let record = apply_change(
        page.find_record(session).map(|login| ReferenceRecord::Login(session, login)),
    )?;
    if let ReferenceRecord::Login(_, login) = record {
        page.insert_record(session, login);
    }
    if estimate_length(page) > MAX_PAGE_LENGTH {
        let cause = format!("session {session} exceeds the limit of about 1.4 million logins");
        return Err(ReferenceError(cause));
    }
    Ok(record)
}

impl Reference {
    /// Validates as many of the first `changes` as one commit holds. A change for which
    /// `is_outdated` returns true must leave its record as it is.
    pub(super) fn prepare_changes(
        &self,
        changes: impl IntoIterator<Item = ReferenceChange>,
        is_outdated: impl Fn(&ReferenceChange) -> bool,
    ) -> Result<PreparedChange, ReferenceError> {
        let (mut changes, mut prepared) =
            (changes.into_iter().peekable(), PreparedChange::default());
        let (mut stored_keys, mut length, mut new_listing_count) = (BTreeSet::new(), 0, 0);
        let apply_change = |change: ReferenceChange, current: Option<_>, writes: &mut Vec<_>| {
            let (key, is_outdated) = (change.get_key(), is_outdated(&change));
            let record = change.create_record(self, current.clone()).map_err(ReferenceError)?;
            if is_outdated && current.as_ref() != Some(&record) {
                let hint =
                    if matches!(key, RecordKey::Login(_)) { " with a new secret" } else { "" };
                return Err(ReferenceError(format!(
                    "another command has changed {key} meanwhile; check that, and try again{hint}"
                )));
            }
            self.validate_record(&record, current.as_ref()).map_err(ReferenceError)?;
            writes.extend(self.prepare_events(current.as_ref(), &record));
            Ok(record)
        };
        // A commit has one kind of record, so a login is validated after its firm is applied.
        let kind = changes.peek().map(|change| discriminant(&change.get_key()));
        while prepared.writes.len() < BATCH_LENGTH
            && let Some(key) = changes.peek().map(ReferenceChange::get_key)
            && Some(discriminant(&key)) == kind
            && let stored_key = key.format_stored_key()
            && stored_keys.insert(stored_key.clone())
        {
            let (mut records, mut writes) = (Vec::new(), Vec::new());
            if let RecordKey::Login(session) = key {
                let index = get_page_index(session);
                let mut page = self.logins.copy_page(index);
                while writes.len() < BATCH_LENGTH
                    && estimate_length(&page) + sum_lengths(&writes) + MAX_EVENT_LENGTH
                        < MAX_WRITES_LENGTH
                    && let Some(RecordKey::Login(session)) =
                        changes.peek().map(ReferenceChange::get_key)
                    && let Some(change) = changes.next_if(|_| get_page_index(session) == index)
                {
                    records.push(change_page(&mut page, session, |current| {
                        apply_change(change, current, &mut writes)
                    })?);
                }
                writes.push(self.create_write(stored_key, &page));
            } else if let Some(change) = changes.next() {
                let current = self.find_record(key);
                new_listing_count +=
                    usize::from(current.is_none() && matches!(key, RecordKey::Instrument(_)));
                let record = apply_change(change, current, &mut writes)?;
                writes.push(self.create_write(stored_key, &record));
                records.push(record);
            }
            let added_length = sum_lengths(&writes);
            lotus_types::charge_reductions(
                8 * writes.len() + 2 * records.len() + added_length / 64,
            );
            length += added_length;
            if length > MAX_WRITES_LENGTH && prepared.writes.is_empty() {
                return Err(ReferenceError(format!("{key}: over {MAX_WRITES_LENGTH} bytes")));
            } else if length > MAX_WRITES_LENGTH {
                break;
            }
            prepared.writes.extend(writes);
            prepared.records.extend(records);
        }
        self.check_instrument_count(new_listing_count).map(|()| prepared)
    }

    /// Fails if `new_count` further listings exceed the limit. The initial import must accept whatever
    /// a backup has.
    fn check_instrument_count(&self, new_count: usize) -> Result<(), ReferenceError> {
        let (prefix, limit) = (format!("{KEY_PREFIX}instrument/"), self.max_instrument_count.get());
        match new_count > 0
            && self.is_imported()
            && self.control.exceeds_key_count(&prefix, limit.saturating_sub(new_count))
        {
            true => Err(ReferenceError(format!(
                "{new_count} more instruments would exceed the limit of {limit}, which includes \
                 delisted ones"
            ))),
            false => Ok(()),
        }
    }

    pub(super) fn get_stored_version(&self, key: &str) -> u64 {
        self.control.get_record(key).map_or(0, |record| record.version)
    }

    pub(super) fn create_write(&self, key: String, value: &impl Serialize) -> RecordWrite {
        let expected_version = Some(self.get_stored_version(&key).min(self.get_version()));
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, value);
        RecordWrite { key, value: bytes.into(), expected_version }
    }

    /// Returns the highest reference price that a partition accepts. The initial import precedes
    /// the settings, and must accept whatever a backup has.
    fn get_max_price(&self) -> Result<Price, String> {
        let Some(ReferenceRecord::Settings(text)) = self.find_record(RecordKey::Settings) else {
            return Ok(Price::MAX);
        };
        Ok(self.parser.parse_rules(&text)?.market.rules.get_order_maximums().0)
    }

    fn validate_record(
        &self,
        record: &ReferenceRecord,
        current: Option<&ReferenceRecord>,
    ) -> Result<(), String> {
        let has_record = |key| self.records.borrow().contains_key(&key);
        match *record {
            ReferenceRecord::Instrument(instrument)
            | ReferenceRecord::Listing(ListingRecord { instrument, .. }) => {
                let symbol = instrument.symbol;
                if symbol.lacks_name() || symbol.get_text().parse() != Ok(symbol) {
                    return Err(format!("\"{symbol}\" is not a symbol"));
                }
                instrument.check_sizes()?;
                if let ReferenceRecord::Listing(listing) = record
                    && let Some(price) = listing.reference_price
                {
                    // A stored price above the maximum must not prevent other changes.
                    let max_price = match current {
                        Some(ReferenceRecord::Listing(old))
                            if old.reference_price == Some(price) =>
                        {
                            Price::MAX
                        }
                        _ => self.get_max_price()?,
                    };
                    instrument.check_reference_price(price, max_price)?;
                }
                let is_delisted =
                    matches!(record, ReferenceRecord::Listing(new) if new.is_delisted);
                if self.is_imported() && !is_delisted && current != Some(record) {
                    symbol.check_reservation(self.partition_count)?;
                }
            }
            ReferenceRecord::Firm(_, FirmRecord { ref name, .. }) => {
                if name.trim().is_empty() || name.contains(char::is_control) {
                    return Err(format!("name {name:?} must be one non-empty line"));
                }
            }
            ReferenceRecord::Login(_, login @ LoginRecord { firm, hashes, .. }) => {
                // Release 0.1.0 can have deleted the firm of a stored login.
                let ends_access = current.is_some() && (hashes.is_none() || login.is_suspended());
                if !ends_access && !has_record(RecordKey::Firm(firm)) {
                    return Err(format!("firm {firm} does not exist"));
                }
            }
            ReferenceRecord::MissingRow(_) => {}
            ReferenceRecord::Settings(ref text) => drop(self.parser.parse_rules(text)?),
        }
        Ok(())
    }
}
