//! Changes whose effects outlast their reversal.
//!
//! The control group keeps only the latest record of each key, so a node or partition that lags
//! can miss a state entirely. Each event therefore has a record of its own, whose version is that
//! of its last occurrence.

use super::record::{decode_value, format_symbol};
use super::{Reference, ReferenceRecord};
use lotus_ledger::LimitReduction;
use lotus_placement::RecordWrite;
use lotus_types::{CreditLimit, FirmId, SessionId, Symbol};
use serde::{Deserialize, Serialize};

pub(super) const EVENT_KEY_PREFIX: &str = "reference/event/";
/// The most bytes that the change of one login adds to a commit.
pub(super) const MAX_EVENT_LENGTH: usize = 512;
/// The first cluster version with [`ReferenceEvent::CreditLowered`].
const REDUCTION_VERSION: u16 = 5;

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
    /// Withholds credit until every partition is known to keep the lower limit.
    CreditLowered(LimitReduction),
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
            Self::CreditLowered(reduction) => format_reduction_key(reduction.firm),
        }
    }
}

fn format_reduction_key(firm: Option<FirmId>) -> String {
    let name = firm.map_or("default".to_owned(), |firm| firm.to_string());
    format!("{EVENT_KEY_PREFIX}credit/{name}")
}

impl Reference {
    /// Returns the writes for the events of replacing `current` with `new`.
    pub(super) fn prepare_events(
        &self,
        current: Option<&ReferenceRecord>,
        new: &ReferenceRecord,
    ) -> impl Iterator<Item = RecordWrite> {
        let reduction = current.and_then(|current| self.find_reduction(current, new));
        let events = ReferenceEvent::from_records(current, new).into_iter();
        (events.chain(reduction.map(ReferenceEvent::CreditLowered)))
            .map(|event| self.create_write(event.format_stored_key(), &event))
    }

    /// Returns the credit limit that `record` sets, with its firm unless it is the default.
    fn find_credit_limit(&self, record: &ReferenceRecord) -> Option<(Option<FirmId>, CreditLimit)> {
        let (firm, limits) = match record {
            ReferenceRecord::Firm(firm, record) => {
                let overrides = record.limits.unwrap_or_default().risk;
                (Some(*firm), overrides.resolve_limits(self.get_protection().risk_limits))
            }
            ReferenceRecord::Settings(text) => {
                (None, self.parser.parse_rules(text).ok()?.protection.risk_limits)
            }
            ReferenceRecord::Instrument(_)
            | ReferenceRecord::Listing(_)
            | ReferenceRecord::Login(..)
            | ReferenceRecord::MissingRow(_) => return None,
        };
        let limit = CreditLimit::from_notional(limits.max_traded_notional);
        Some((firm, limit.unwrap_or(CreditLimit::MAX)))
    }

    fn find_reduction(
        &self,
        current: &ReferenceRecord,
        new: &ReferenceRecord,
    ) -> Option<LimitReduction> {
        let ((firm, previous_limit), (_, limit)) =
            (self.find_credit_limit(current)?, self.find_credit_limit(new)?);
        if limit >= previous_limit || self.control.get_status().cluster_version < REDUCTION_VERSION
        {
            return None;
        }
        let previous_id = match self.control.get_record(&format_reduction_key(firm)) {
            Some(record) if let ReferenceEvent::CreditLowered(it) = decode_value(&record) => it.id,
            _ => 0,
        };
        // The write commits only if this version includes the previous one.
        Some(LimitReduction { firm, id: self.get_version(), previous_id, previous_limit })
    }
}
