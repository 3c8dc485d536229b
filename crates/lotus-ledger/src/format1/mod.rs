//! The ledger in a format 1 snapshot: frozen layouts, and their conversions to the current types.
//!
//! Never change a layout here. After a change of a current type, adjust its conversion so that it
//! gives exactly the state that replaying the same log gives. Replicas that start from different
//! snapshots would otherwise diverge. So state that a format 1 snapshot cannot supply must keep its
//! initial value until rules version 2.
//!
//! Types that logged commands also contain need no copy, because their encoding cannot change.
//! [`lotus_book::format1`] has the layouts of a book.

mod attach;
mod checkpoints;
mod itch;
mod labels;
mod packing;
mod protection;
mod sessions;
#[cfg(test)]
mod tests;
mod trading_day;

pub use attach::Format1Attach;
pub(crate) use packing::take_request;

use crate::CommandPosition;
use lotus_types::{Instrument, Timestamp};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub(crate) struct Ledger {
    applied_index: u64,
    applied_bytes: u64,
    log_time: Timestamp,
    feed_number: u64,
    itch: itch::ItchState,
    sessions: sessions::SessionTable,
    checkpoints: checkpoints::CheckpointTable,
    protection: protection::ProtectionState,
    trading_day: trading_day::TradingDay,
    instruments: Vec<Instrument>,
    skipped: Vec<CommandPosition>,
}

impl From<Ledger> for crate::Ledger {
    fn from(old: Ledger) -> Self {
        Self {
            applied_index: old.applied_index,
            applied_bytes: old.applied_bytes,
            log_time: old.log_time,
            feed_number: old.feed_number,
            itch: old.itch.into(),
            sessions: old.sessions.into(),
            checkpoints: old.checkpoints.into(),
            protection: old.protection.into(),
            trading_day: old.trading_day.into(),
            instruments: old.instruments.into(),
            skipped: old.skipped,
            ..Self::default()
        }
    }
}

fn convert_items<T, C: FromIterator<T>>(items: Vec<impl Into<T>>) -> C {
    items.into_iter().map(Into::into).collect()
}

fn convert_values<K, V, M: FromIterator<(K, V)>>(map: BTreeMap<K, impl Into<V>>) -> M {
    map.into_iter().map(|(key, value)| (key, value.into())).collect()
}
