//! Changes whose effects outlast their reversal.
//!
//! The control group keeps only the latest record of each key, so a node or partition that lags
//! can miss a state entirely. Each event therefore has a record of its own, whose version is that
//! of its last occurrence.

use super::{Reference, ReferenceRecord, decode_value};
use lotus_placement::RecordWrite;
use lotus_types::{FirmId, SessionId, Symbol};
use serde::{Deserialize, Serialize};

pub(super) const EVENT_KEY_PREFIX: &str = "reference/event/";
/// The wall time of the last change of the settings, from which on their schedule applies.
const SETTINGS_TIME_KEY: &str = "settings-time";
/// The secrets that one event record remembers.
const RETIRED_SECRET_COUNT: usize = 4;

/// One such change. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReferenceEvent {
    /// Ends the session's connections and cancels its orders.
    LoginRevoked(SessionId),
    /// Ends the session's connections.
    SecretReplaced(SessionId),
    /// Ends the firm's connections and cancels its orders.
    FirmRevoked(FirmId),
    /// Halts the instrument and cancels its orders.
    Delisted(Symbol),
}

impl ReferenceEvent {
    /// Returns the event of replacing `current` with `new`, if there is one.
    fn from_records(current: Option<&ReferenceRecord>, new: &ReferenceRecord) -> Option<Self> {
        let is_changed = current? != new;
        match *new {
            ReferenceRecord::Login(session, login) => match login.hashes {
                None => Some(Self::LoginRevoked(session)),
                Some(_) => is_changed.then_some(Self::SecretReplaced(session)),
            },
            ReferenceRecord::Firm(firm, ref record) => {
                record.is_revoked.then_some(Self::FirmRevoked(firm))
            }
            ReferenceRecord::Listing(listing) => {
                listing.is_delisted.then_some(Self::Delisted(listing.instrument.symbol))
            }
            ReferenceRecord::Instrument(_) | ReferenceRecord::Settings(_) => None,
        }
    }

    fn format_stored_key(self) -> String {
        match self {
            Self::LoginRevoked(session) => format!("{EVENT_KEY_PREFIX}login/{session}"),
            Self::SecretReplaced(session) => format!("{EVENT_KEY_PREFIX}secret/{session}"),
            Self::FirmRevoked(firm) => format!("{EVENT_KEY_PREFIX}firm/{firm}"),
            Self::Delisted(symbol) => format!("{EVENT_KEY_PREFIX}instrument/{symbol}"),
        }
    }
}

/// The value of an event's record.
#[derive(Serialize, Deserialize)]
pub(super) struct EventRecord {
    pub event: ReferenceEvent,
    /// The fingerprints of the secrets that its last occurrences have ended, newest first.
    retired_secrets: Vec<[u8; 8]>,
}

fn get_fingerprint(record: &ReferenceRecord) -> Option<[u8; 8]> {
    let ReferenceRecord::Login(_, login) = record else { return None };
    login.hashes?.to_bytes().first_chunk().copied()
}

impl Reference {
    /// Returns when the settings last changed, unless an earlier release changed them.
    pub fn get_settings_time(&self) -> Option<lotus_types::Timestamp> {
        Some(lotus_types::Timestamp(decode_value(&self.control.get_record(SETTINGS_TIME_KEY)?)))
    }

    fn list_retired_secrets(&self, event: ReferenceEvent) -> Vec<[u8; 8]> {
        let record = self.control.get_record(&event.format_stored_key());
        record.map_or_else(Vec::new, |record| decode_value::<EventRecord>(&record).retired_secrets)
    }

    /// Returns the write for the event of replacing `current` with `new`, if there is one. Fails if
    /// a retired secret would replace the one in effect, as from an outdated logins file.
    pub(super) fn prepare_event(
        &self,
        current: Option<&ReferenceRecord>,
        new: &ReferenceRecord,
    ) -> Result<Option<RecordWrite>, String> {
        if matches!(new, ReferenceRecord::Settings(_)) && current != Some(new) {
            return Ok(Some(
                self.create_write(SETTINGS_TIME_KEY.to_owned(), &self.control.get_wall_time()),
            ));
        }
        let Some(event) = ReferenceEvent::from_records(current, new) else { return Ok(None) };
        let mut retired_secrets = Vec::from_iter(current.and_then(get_fingerprint));
        retired_secrets.extend(self.list_retired_secrets(event));
        if let (ReferenceEvent::SecretReplaced(session), Some(secret)) =
            (event, get_fingerprint(new))
            && let revoked_secrets =
                self.list_retired_secrets(ReferenceEvent::LoginRevoked(session))
            && current.and_then(get_fingerprint).is_some()
            && (retired_secrets.contains(&secret) || revoked_secrets.contains(&secret))
        {
            return Err(format!(
                "the new secret of session {session} was replaced or revoked earlier"
            ));
        }
        retired_secrets.truncate(RETIRED_SECRET_COUNT);
        let record = EventRecord { event, retired_secrets };
        Ok(Some(self.create_write(event.format_stored_key(), &record)))
    }
}
