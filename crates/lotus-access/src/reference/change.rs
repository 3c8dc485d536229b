//! An operator's changes to the reference data, and the rules that they must keep.

use super::{FirmLimits, FirmRecord, Reference, ReferenceRecord};
use crate::{LoginRecord, SecretHashes};
use lotus_ledger::encoding::append_encoded;
use lotus_placement::{Change, RecordWrite};
use lotus_types::{FirmId, Instrument, SessionId};
use serde::{Deserialize, Serialize};

/// One change. Repeating it has no further effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReferenceChange {
    /// Lists an instrument, or changes its tick and lot size.
    ListInstrument(Instrument),
    /// Adds a firm with this name.
    AddFirm(FirmId, String),
    /// Revokes a firm, or with `false` admits it again.
    SetFirmRevoked(FirmId, bool),
    /// Gives a firm its own limits, or with `None` the default ones.
    SetFirmLimits(FirmId, Option<FirmLimits>),
    /// Adds a login. Session ids are never reused, because a session can replay its old reports.
    AddLogin(SessionId, FirmId, SecretHashes),
    /// Gives a login a new secret, or with `None` revokes it.
    SetSecret(SessionId, Option<SecretHashes>),
    /// Writes a record that another cluster exported.
    Import(ReferenceRecord),
}

/// Why a [`ReferenceChange`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ReferenceError(String);

impl Reference {
    /// Validates `change` and returns the conditional write to submit to the control group.
    pub fn prepare_change(&self, change: ReferenceChange) -> Result<Change, ReferenceError> {
        let record = self.create_record(change).map_err(ReferenceError)?;
        self.validate_record(&record).map_err(ReferenceError)?;
        let (key, mut value) = (record.get_key(), Vec::new());
        append_encoded(&mut value, &record);
        let version = self.control.get_record(&key).map_or(0, |record| record.version);
        let expected_version = Some(version.min(self.get_version()));
        Ok(Change::WriteRecords(vec![RecordWrite { key, value: value.into(), expected_version }]))
    }

    fn find_firm(&self, firm: FirmId) -> Result<FirmRecord, String> {
        self.firms.borrow().get(&firm).cloned().ok_or_else(|| format!("firm {firm} does not exist"))
    }

    fn find_login(&self, session: SessionId) -> Result<LoginRecord, String> {
        let record = self.logins.records.borrow().get(&session).copied();
        record.ok_or_else(|| format!("session {session} does not exist"))
    }

    fn create_record(&self, change: ReferenceChange) -> Result<ReferenceRecord, String> {
        use ReferenceRecord::{Firm, Login};
        Ok(match change {
            ReferenceChange::ListInstrument(instrument) => ReferenceRecord::Instrument(instrument),
            ReferenceChange::AddFirm(firm, name) => match self.find_firm(firm) {
                Ok(record) if record.name == name => Firm(firm, record),
                Ok(record) => return Err(format!("firm {firm} exists as {:?}", record.name)),
                Err(_) => Firm(firm, FirmRecord { name, ..FirmRecord::default() }),
            },
            ReferenceChange::SetFirmRevoked(firm, is_revoked) => {
                Firm(firm, FirmRecord { is_revoked, ..self.find_firm(firm)? })
            }
            ReferenceChange::SetFirmLimits(firm, limits) => {
                Firm(firm, FirmRecord { limits, ..self.find_firm(firm)? })
            }
            ReferenceChange::AddLogin(session, firm, hashes) => {
                let record = LoginRecord { firm, hashes: Some(hashes) };
                if self.find_login(session).is_ok_and(|existing| existing != record) {
                    return Err(format!("session {session} exists"));
                }
                Login(session, record)
            }
            ReferenceChange::SetSecret(session, hashes) => {
                Login(session, LoginRecord { hashes, ..self.find_login(session)? })
            }
            ReferenceChange::Import(record) => record,
        })
    }

    fn validate_record(&self, record: &ReferenceRecord) -> Result<(), String> {
        match *record {
            ReferenceRecord::Instrument(instrument @ Instrument { symbol, .. }) => {
                if symbol.to_string().parse() != Ok(symbol) {
                    return Err(format!("\"{symbol}\" is not a symbol"));
                }
                instrument.check_sizes()?;
                let symbols = self.get_partition_symbols(symbol).borrow();
                if !symbols.contains(&symbol) {
                    instrument.check_locate(symbols.len(), self.symbols.len() as u16)?;
                }
            }
            ReferenceRecord::Firm(_, FirmRecord { ref name, .. }) => {
                if name.trim().is_empty() || name.contains(char::is_control) {
                    return Err(format!("name {name:?} must be one non-empty line"));
                }
            }
            ReferenceRecord::Login(session, LoginRecord { firm, .. }) => {
                self.find_firm(firm)?;
                if let Ok(existing) = self.find_login(session)
                    && existing.firm != firm
                {
                    return Err(format!("session {session} belongs to firm {}", existing.firm));
                }
            }
        }
        Ok(())
    }
}
