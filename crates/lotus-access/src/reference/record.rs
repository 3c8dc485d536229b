//! The records, and their encoding in the control group.

use super::MissingRow;
use super::event::{EVENT_KEY_PREFIX, ReferenceEvent};
use super::restrictions::RESTRICTION_KEY_PREFIX;
use crate::logins::{LoginPage, LoginRecord, get_page_index};
use lotus_placement::Record;
use lotus_types::{
    FirmId, Instrument, Price, RateOverrides, RestrictionChange, RiskOverrides, SessionId, Symbol,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;

pub(super) const KEY_PREFIX: &str = "reference/";
const PAGE_KEY_PREFIX: &str = "reference/login-page/";
/// Format 3 has lists of replaced secrets under these keys. Nothing reads them.
const RETIRED_KEY_PREFIX: &str = "reference/retired/";

/// The limits that a firm has in place of the venue's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmLimits {
    /// Applied by each partition.
    pub risk: RiskOverrides,
    /// Applied by each gateway.
    pub rates: RateOverrides,
}

/// A member firm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmRecord {
    /// For display.
    pub name: String,
    /// Whether all its logins are refused.
    pub is_revoked: bool,
    /// `None` selects the settings' limits.
    #[serde(with = "super::stored_limits")]
    pub limits: Option<FirmLimits>,
}

/// An instrument that is or was listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListingRecord {
    /// Its symbol and sizes.
    pub instrument: Instrument,
    /// Whether it has no orders and accepts none.
    pub is_delisted: bool,
    /// Its reference price until its first trade.
    pub reference_price: Option<Price>,
}

/// One item of reference data. The order of the variants is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReferenceRecord {
    /// A [`Listing`](Self::Listing) as format 1 has it. See [`upgrade_format`](Self::upgrade_format).
    Instrument(Instrument),
    /// A firm.
    Firm(FirmId, FirmRecord),
    /// A login. Only format 1 stores it outside a page.
    Login(SessionId, LoginRecord),
    /// An instrument.
    Listing(ListingRecord),
    /// The text of the venue settings.
    Settings(String),
    /// A login or an instrument that had no row at the upgrade from format 1.
    MissingRow(MissingRow),
}

impl From<Instrument> for ReferenceRecord {
    fn from(instrument: Instrument) -> Self {
        Self::Listing(ListingRecord { instrument, is_delisted: false, reference_price: None })
    }
}

impl ReferenceRecord {
    /// Returns what the record describes.
    pub fn get_key(&self) -> RecordKey {
        match *self {
            Self::Instrument(instrument) | Self::Listing(ListingRecord { instrument, .. }) => {
                RecordKey::Instrument(instrument.symbol)
            }
            Self::Firm(firm, _) => RecordKey::Firm(firm),
            Self::Login(session, _) => RecordKey::Login(session),
            Self::Settings(_) => RecordKey::Settings,
            Self::MissingRow(row) => row.get_key(),
        }
    }

    /// Converts a record that was read from a file or the control group to the current format.
    pub fn upgrade_format(self) -> Self {
        if let Self::Instrument(instrument) = self { instrument.into() } else { self }
    }
}

/// Returns the form of `symbol` in stored keys, which does not depend on knowing a long name.
pub(super) fn format_symbol(symbol: Symbol) -> impl fmt::Display {
    if symbol.has_long_name() { symbol.format_key() } else { symbol.get_text() }
}

/// What a [`ReferenceRecord`] describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecordKey {
    /// An instrument.
    Instrument(Symbol),
    /// A [`MissingRow::Instrument`].
    MissingInstrumentRow(Symbol),
    /// A [`MissingRow::Login`].
    MissingLoginRow(SessionId),
    /// A firm.
    Firm(FirmId),
    /// A login.
    Login(SessionId),
    /// The venue settings.
    Settings,
}

impl RecordKey {
    /// Returns a sort key that puts firms before logins, the logins of one page together, and the
    /// settings last. Changes in that order take the fewest commits.
    pub fn get_commit_order(self) -> impl Ord + use<> {
        match self {
            Self::Instrument(_) | Self::Firm(_) => (0, self),
            Self::MissingInstrumentRow(_) | Self::MissingLoginRow(_) => (0, self),
            Self::Login(session) => (get_page_index(session), self),
            Self::Settings => (u16::MAX, self),
        }
    }

    /// Returns the key of the control group's record that holds it.
    pub(super) fn format_stored_key(self) -> String {
        match self {
            Self::Instrument(symbol) => format!("{KEY_PREFIX}instrument/{}", format_symbol(symbol)),
            Self::MissingInstrumentRow(symbol) => {
                format!("{KEY_PREFIX}missing-instrument/{}", format_symbol(symbol))
            }
            Self::MissingLoginRow(session) => format!("{KEY_PREFIX}missing-login/{session}"),
            Self::Firm(firm) => format!("{KEY_PREFIX}firm/{firm}"),
            Self::Login(session) => format!("{PAGE_KEY_PREFIX}{}", get_page_index(session)),
            Self::Settings => format!("{KEY_PREFIX}settings"),
        }
    }
}

impl fmt::Display for RecordKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Instrument(symbol) => write!(formatter, "instrument {symbol}"),
            Self::MissingInstrumentRow(symbol) => write!(formatter, "the missing row of {symbol}"),
            Self::MissingLoginRow(session) => {
                write!(formatter, "the missing row of session {session}")
            }
            Self::Firm(firm) => write!(formatter, "firm {firm}"),
            Self::Login(session) => write!(formatter, "session {session}"),
            Self::Settings => formatter.write_str("the settings"),
        }
    }
}

/// A record of the control group. A page stays encoded until its logins are needed.
pub(super) enum StoredValue {
    Record(ReferenceRecord),
    LoginPage(u16, Record),
    /// An event with its version.
    Event(ReferenceEvent, u64),
}

pub(super) fn decode_value<T: DeserializeOwned>(Record { version, value }: &Record) -> T {
    postcard::from_bytes(value)
        .unwrap_or_else(|error| panic!("a record of version {version} is malformed: {error}"))
}

/// Consecutive records of the control group, in order of version. Any thread can decode them.
pub struct StoredRecords {
    pub(super) records: Vec<(String, Record)>,
    /// The version after which the next records start.
    pub version: u64,
}

impl From<Vec<(String, Record)>> for StoredRecords {
    fn from(records: Vec<(String, Record)>) -> Self {
        Self { version: records.last().map_or(0, |(_, record)| record.version), records }
    }
}

impl StoredRecords {
    /// Returns the logins and instruments that are stored in the encoding of format 1.
    pub fn list_format_1_records(&self) -> Vec<ReferenceRecord> {
        let is_candidate = |key: &str| {
            (key.strip_prefix(KEY_PREFIX))
                .is_some_and(|it| it.starts_with("login/") || it.starts_with("instrument/"))
        };
        (self.records.iter().filter(|(key, _)| is_candidate(key)))
            .map(|(_, record)| decode_value(record))
            .filter(|record| !matches!(record, ReferenceRecord::Listing(_)))
            .map(ReferenceRecord::upgrade_format)
            .collect()
    }

    pub(super) fn into_values(self) -> impl Iterator<Item = StoredValue> {
        let records = self
            .records
            .into_iter()
            .filter(|(key, _)| key.starts_with(KEY_PREFIX) && !key.starts_with(RETIRED_KEY_PREFIX));
        records.map(|(key, record)| match key.strip_prefix(PAGE_KEY_PREFIX) {
            Some(index) => StoredValue::LoginPage(index.parse().expect("a page index"), record),
            None if key.starts_with(EVENT_KEY_PREFIX) => {
                StoredValue::Event(decode_value(&record), record.version)
            }
            None => StoredValue::Record(decode_value::<ReferenceRecord>(&record).upgrade_format()),
        })
    }

    pub(super) fn iterate_restriction_changes(&self) -> impl Iterator<Item = RestrictionChange> {
        let records =
            self.records.iter().filter(|(key, _)| key.starts_with(RESTRICTION_KEY_PREFIX));
        records.map(|(_, record)| decode_value(record))
    }

    pub(super) fn remove_login_pages(&mut self) {
        self.records.retain(|(key, _)| !key.starts_with(PAGE_KEY_PREFIX));
    }

    /// Returns the records. Of two with the same key, the later one is in effect.
    pub fn decode_records(self) -> impl Iterator<Item = ReferenceRecord> {
        self.into_values().flat_map(|value| match value {
            StoredValue::Record(record) => vec![record],
            StoredValue::Event(..) => Vec::new(),
            StoredValue::LoginPage(_, record) => (decode_value::<LoginPage>(&record).0.into_iter())
                .map(|(session, login)| ReferenceRecord::Login(session, login))
                .collect(),
        })
    }
}
