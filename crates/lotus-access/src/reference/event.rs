//! Changes whose effects outlast their reversal.
//!
//! The control group keeps only the latest record of each key, so a node or partition that lags
//! can miss a state entirely. Each event therefore has a record of its own, whose version is that
//! of its last occurrence.

use super::record::format_symbol;
use super::{Reference, ReferenceRecord};
use lotus_placement::RecordWrite;
use lotus_types::{FirmId, SessionId, Symbol};
use serde::{Deserialize, Serialize};

pub(super) const EVENT_KEY_PREFIX: &str = "reference/event/";
/// The most bytes that the change of one login adds to a commit.
pub(super) const MAX_EVENT_LENGTH: usize = 512;

/// One such change. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReferenceEvent {
    /// Ends the session's connections and cancels its orders.
    LoginRevoked(SessionId),
    /// Ends the session's connections, after a change of its secret or its roles.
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
            ReferenceRecord::Instrument(_)
            | ReferenceRecord::MissingRow(_)
            | ReferenceRecord::Settings(_) => None,
        }
    }

    fn format_stored_key(self) -> String {
        match self {
            Self::LoginRevoked(session) => format!("{EVENT_KEY_PREFIX}login/{session}"),
            Self::SecretReplaced(session) => format!("{EVENT_KEY_PREFIX}secret/{session}"),
            Self::FirmRevoked(firm) => format!("{EVENT_KEY_PREFIX}firm/{firm}"),
            Self::Delisted(symbol) => {
                format!("{EVENT_KEY_PREFIX}instrument/{}", format_symbol(symbol))
            }
        }
    }
}

impl Reference {
    /// Returns the write for the event of replacing `current` with `new`, if there is one.
    pub(super) fn prepare_event(
        &self,
        current: Option<&ReferenceRecord>,
        new: &ReferenceRecord,
    ) -> Option<RecordWrite> {
        let event = ReferenceEvent::from_records(current, new)?;
        Some(self.create_write(event.format_stored_key(), &event))
    }
}
