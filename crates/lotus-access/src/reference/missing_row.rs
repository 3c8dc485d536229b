//! Logins and instruments of format 1 that have no row in the files at the upgrade.
//!
//! Release 0.1.0 stored a record for what `lotus admin` added, and for a row that it changed. The
//! record of a row that was deleted later is identical to an added one. Only the operator knows which
//! it is, so until they decide, the login is suspended and nothing of it trades.

use super::{RecordKey, Reference, ReferenceChange, ReferenceRecord};
use crate::logins::SecretHashes;
use lotus_types::{SessionId, Symbol};
use serde::{Deserialize, Serialize};

/// One such login or instrument. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingRow {
    /// A login, with the hashes that [`ReferenceChange::KeepLogin`] gives back to it.
    Login(SessionId, SecretHashes),
    /// An instrument.
    Instrument(Symbol),
}

impl MissingRow {
    /// Returns `None` unless `record` is a login or an instrument that can trade.
    pub fn from_record(record: &ReferenceRecord) -> Option<Self> {
        match *record {
            ReferenceRecord::Login(session, login) if !login.is_suspended() => {
                Some(Self::Login(session, login.hashes?))
            }
            ReferenceRecord::Listing(listing) => {
                let symbol = listing.instrument.symbol;
                (!listing.is_delisted && !symbol.is_reserved()).then_some(Self::Instrument(symbol))
            }
            _ => None,
        }
    }

    pub(super) fn get_key(self) -> RecordKey {
        match self {
            Self::Login(session, _) => RecordKey::MissingLoginRow(session),
            Self::Instrument(symbol) => RecordKey::MissingInstrumentRow(symbol),
        }
    }

    /// Returns the next change that the import must commit for it. The hashes are saved first.
    pub(super) fn find_next_change(self, reference: &Reference) -> Option<ReferenceChange> {
        if reference.find_record(self.get_key()).is_none() {
            return Some(ReferenceChange::Import(ReferenceRecord::MissingRow(self)));
        }
        let Self::Login(session, _) = self else { return None };
        (!reference.logins.find_record(session)?.is_suspended())
            .then_some(ReferenceChange::SetSecret(session, Some(SecretHashes::SUSPENDED)))
    }
}

impl Reference {
    /// Returns the hashes that `session` had before its suspension.
    pub(super) fn find_suspended_hashes(&self, session: SessionId) -> Option<SecretHashes> {
        match self.find_record(RecordKey::MissingLoginRow(session))? {
            ReferenceRecord::MissingRow(MissingRow::Login(_, hashes)) => Some(hashes),
            _ => None,
        }
    }
}
