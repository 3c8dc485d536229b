//! Changes whose effects outlast their reversal.
//!
//! The control group keeps only the latest record of each key, so a node or partition that lags
//! can miss a state entirely. Each event therefore has a record of its own, whose version is that
//! of its last occurrence.

use super::{Reference, ReferenceRecord, decode_value};
use lotus_placement::{Record, RecordWrite};
use lotus_types::{FirmId, SessionId, SettingsChange, Symbol, Timestamp};
use serde::{Deserialize, Serialize};

pub(super) const EVENT_KEY_PREFIX: &str = "reference/event/";
/// The numbered pages of all changes of the schedule, which a partition that has missed them follows
/// one by one.
const SCHEDULE_CHANGES_KEY: &str = "schedule-changes";
/// The bytes that one page and the settings may take together. Overflow starts the next page.
const MAX_SCHEDULE_CHANGES_LENGTH: usize = 56 << 10;
/// The most bytes that the change of one login adds to a commit.
pub(super) const MAX_EVENT_LENGTH: usize = 512;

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
            Self::Delisted(symbol) => format!("{EVENT_KEY_PREFIX}instrument/{symbol}"),
        }
    }
}

fn format_schedule_page_key(page_index: usize) -> String {
    match page_index {
        0 => SCHEDULE_CHANGES_KEY.to_owned(),
        _ => format!("{SCHEDULE_CHANGES_KEY}/{page_index}"),
    }
}

impl Reference {
    fn list_schedule_pages(&self) -> Vec<Record> {
        let pages = (0..).map_while(|index| {
            lotus_types::charge_reductions(2);
            self.control.get_record(&format_schedule_page_key(index))
        });
        pages.collect()
    }

    /// Returns at most one page of the changes of the schedule that are later than `after`, oldest
    /// first. If more follow, it also returns the settings that precede those.
    pub fn list_schedule_changes(
        &self,
        after: Timestamp,
    ) -> (Vec<SettingsChange>, Option<Box<str>>) {
        let decode_page = |record: &Record| {
            let mut changes: Vec<SettingsChange> = decode_value(record);
            changes.retain(|change| change.time > after);
            changes
        };
        let records = self.list_schedule_pages();
        let first_index = records.partition_point(|record| decode_page(record).is_empty());
        let mut pages = records[first_index..].iter().map(decode_page);
        let changes = pages.next().unwrap_or_default();
        (changes, pages.flatten().next().and_then(|change| change.previous_settings))
    }

    /// Returns the write that records a change of the schedule, if `settings` have one.
    fn prepare_schedule_change(
        &self,
        current: Option<&ReferenceRecord>,
        settings: &str,
    ) -> Option<RecordWrite> {
        let describe_calendar =
            |text| Some(format!("{:?}", self.parser.parse_rules(text).ok()?.market.calendar));
        let previous_settings = match current {
            Some(ReferenceRecord::Settings(text))
                if describe_calendar(settings) == describe_calendar(text) =>
            {
                return None;
            }
            Some(ReferenceRecord::Settings(text)) => Some(text.as_str().into()),
            _ => None,
        };
        let pages = self.list_schedule_pages();
        let mut page_index = pages.len().saturating_sub(1);
        let mut changes: Vec<SettingsChange> = pages.last().map(decode_value).unwrap_or_default();
        let earliest_time = changes.last().map_or(0, |change| change.time.0) + 1;
        let time = Timestamp(self.control.get_wall_time().max(earliest_time));
        changes.push(SettingsChange { previous_settings, time });
        let lengths = changes.iter().map(|change| {
            size_of_val(change) + change.previous_settings.as_deref().map_or(0, str::len)
        });
        if settings.len() + lengths.sum::<usize>() > MAX_SCHEDULE_CHANGES_LENGTH {
            changes.drain(..changes.len() - 1);
            page_index = pages.len();
        }
        Some(self.create_write(format_schedule_page_key(page_index), &changes))
    }

    /// Returns the write for the event of replacing `current` with `new`, if there is one.
    pub(super) fn prepare_event(
        &self,
        current: Option<&ReferenceRecord>,
        new: &ReferenceRecord,
    ) -> Option<RecordWrite> {
        if let ReferenceRecord::Settings(settings) = new {
            return self.prepare_schedule_change(current, settings);
        }
        let event = ReferenceEvent::from_records(current, new)?;
        Some(self.create_write(event.format_stored_key(), &event))
    }
}
