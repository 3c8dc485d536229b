//! The ITCH channel's state in format 1.

use super::convert_items;
use crate::itch::{self, identifiers};
use lotus_types::Sequence;
use serde::Deserialize;

#[derive(Deserialize)]
pub(super) struct ItchState {
    message_count: u64,
    session_ends: Vec<u64>,
    is_system_open: bool,
    is_market_open: bool,
    identifiers: Identifiers,
}

impl From<ItchState> for itch::ItchState {
    fn from(old: ItchState) -> Self {
        Self {
            message_count: old.message_count,
            revision: 0,
            sessions: itch::sessions::ItchSessions {
                ends: old.session_ends,
                generation_starts: Vec::new(),
            },
            is_system_open: old.is_system_open,
            is_market_open: old.is_market_open,
            identifiers: old.identifiers.into(),
            locates: Default::default(),
            recorder: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Identifiers {
    allocated_count: u64,
    instruments: Vec<InstrumentIdentifiers>,
}

impl From<Identifiers> for identifiers::Identifiers {
    fn from(old: Identifiers) -> Self {
        Self { allocated_count: old.allocated_count, instruments: convert_items(old.instruments) }
    }
}

#[derive(Deserialize)]
struct InstrumentIdentifiers {
    previous_sequence: u64,
    carried_references: Vec<Sequence>,
    first_carried_identifier: u64,
    block_identifiers: Vec<u64>,
}

impl From<InstrumentIdentifiers> for identifiers::InstrumentIdentifiers {
    fn from(old: InstrumentIdentifiers) -> Self {
        Self {
            previous_sequence: old.previous_sequence,
            carried_references: old.carried_references.into(),
            first_carried_identifier: old.first_carried_identifier,
            block_identifiers: old.block_identifiers,
        }
    }
}
