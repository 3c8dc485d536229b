//! Instruments, firms and logins: the configuration files, overridden by the control group's records.
//!
//! Every node follows the records. What affects an order's outcome is then copied into each
//! partition's log by its leader, so trading and replay never depend on the control group.

mod change;

pub use change::{ReferenceChange, ReferenceError};

use crate::{LoginRecord, Logins};
use lotus_placement::Control;
use lotus_types::{FirmId, Instrument, RateLimits, RiskLimits, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const KEY_PREFIX: &str = "reference/";

/// The limits of a firm that does not have the default ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmLimits {
    /// Applied by each partition.
    pub risk: RiskLimits,
    /// Applied by each gateway.
    pub rates: RateLimits,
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
    pub limits: Option<FirmLimits>,
}

/// The value of one record of the control group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReferenceRecord {
    /// An instrument that was listed or changed while the venue ran.
    Instrument(Instrument),
    /// The same for a firm.
    Firm(FirmId, FirmRecord),
    /// The same for a login.
    Login(SessionId, LoginRecord),
}

impl ReferenceRecord {
    fn get_key(&self) -> String {
        match self {
            Self::Instrument(instrument) => format!("{KEY_PREFIX}instrument/{}", instrument.symbol),
            Self::Firm(firm, _) => format!("{KEY_PREFIX}firm/{firm}"),
            Self::Login(session, _) => format!("{KEY_PREFIX}login/{session}"),
        }
    }
}

/// A node's view of the reference data.
pub struct Reference {
    /// The current credentials.
    pub logins: Rc<Logins>,
    control: Control,
    /// Versions of different clusters are unrelated, and a restored journal comes from another.
    pub cluster_id: [u8; 16],
    firms: RefCell<BTreeMap<FirmId, FirmRecord>>,
    /// The listed symbols of each partition.
    symbols: Vec<RefCell<BTreeSet<Symbol>>>,
}

impl Reference {
    /// Applies the records that `control` has loaded from disk to the configured data.
    pub fn load(
        control: Control,
        cluster_id: [u8; 16],
        partition_count: u16,
        instruments: &[Instrument],
        firms: Vec<(FirmId, String)>,
        logins: Logins,
    ) -> Rc<Self> {
        let firms = firms
            .into_iter()
            .map(|(firm, name)| (firm, FirmRecord { name, ..FirmRecord::default() }));
        let reference = Self {
            logins: Rc::new(logins),
            control,
            cluster_id,
            firms: RefCell::new(firms.collect()),
            symbols: vec![RefCell::default(); partition_count.into()],
        };
        instruments.iter().for_each(|instrument| reference.add_symbol(instrument.symbol));
        reference.logins.awaited_control.replace(Some(reference.control.clone()));
        reference.apply_changes(usize::MAX);
        Rc::new(reference)
    }

    /// Returns the listed symbols of the partition of `symbol`.
    fn get_partition_symbols(&self, symbol: Symbol) -> &RefCell<BTreeSet<Symbol>> {
        &self.symbols[usize::from(symbol.get_partition(self.symbols.len() as u16).0)]
    }

    fn add_symbol(&self, symbol: Symbol) {
        self.get_partition_symbols(symbol).borrow_mut().insert(symbol);
    }

    /// Returns the version of the last applied record.
    #[inline]
    pub fn get_version(&self) -> u64 {
        self.logins.version.get()
    }

    /// Returns the firm's own rate limits, or `None` if it has the default ones.
    #[inline]
    pub fn find_rate_limits(&self, firm: FirmId) -> Option<RateLimits> {
        Some(self.firms.borrow().get(&firm)?.limits?.rates)
    }

    /// Returns about `max_count` records that changed after `after_version`, and the version after
    /// which the next ones start.
    pub fn list_changes(
        &self,
        after_version: u64,
        max_count: usize,
    ) -> (Vec<ReferenceRecord>, u64) {
        let changes = self.control.list_changes(after_version, max_count);
        let version = changes.last().map_or(after_version, |(_, record)| record.version);
        let records =
            changes.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX)).map(|(key, record)| {
                postcard::from_bytes(&record.value)
                    .unwrap_or_else(|error| panic!("record {key} is malformed: {error}"))
            });
        (records.collect(), version)
    }

    /// Applies about `max_count` of the records that are new, and returns them.
    pub fn apply_changes(&self, max_count: usize) -> Vec<ReferenceRecord> {
        let (records, version) = self.list_changes(self.logins.version.get(), max_count);
        self.logins.version.set(version);
        for record in records.iter().cloned() {
            match record {
                ReferenceRecord::Instrument(instrument) => self.add_symbol(instrument.symbol),
                ReferenceRecord::Firm(firm, record) => {
                    let mut revoked_firms = self.logins.revoked_firms.borrow_mut();
                    _ = if record.is_revoked {
                        revoked_firms.insert(firm)
                    } else {
                        revoked_firms.remove(&firm)
                    };
                    self.firms.borrow_mut().insert(firm, record);
                }
                ReferenceRecord::Login(session, record) => {
                    self.logins.records.borrow_mut().insert(session, record);
                }
            }
        }
        records
    }
}
