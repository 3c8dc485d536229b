//! The partition's last reports, with which the ledger updates the chain of a cancel.
//!
//! The constants decide outcomes, so they are part of the journal format.

use super::{ChainState, IdChange, NewIdState, Renames};
use crate::{ApplyError, Books, Ledger, RequestCommand, RoutedReport, Step};
use lotus_types::{OrderId, RequestId, SessionId, Symbol, charge_reductions};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The history has `MIN_LENGTH` entries, and up to `CAPACITY` that span at most `MAX_AGE_MS`.
const MIN_LENGTH: usize = 1 << 10;
const CAPACITY: usize = 1 << 14;
const MAX_AGE_MS: u64 = 100;
const ENTRIES_PER_REDUCTION: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    /// The log time since the previous entry, or `u8::MAX` if that is longer.
    interval_ms: u8,
    /// The distance to the session's previous report, or `u16::MAX` if that is further.
    previous_distance: u16,
    symbol: Symbol,
    change: IdChange,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct IdHistory {
    /// One for each of the last reports, oldest first.
    entries: VecDeque<Entry>,
    last_time_ms: u64,
    /// The sum of `interval_ms` over `entries`.
    age_ms: u64,
}

impl IdHistory {
    #[inline(always)]
    pub fn append_report(&mut self, routed: &RoutedReport) {
        let RoutedReport { position, previous_position, ref report, .. } = *routed;
        let time_ms = report.timestamp.0 / 1_000_000;
        let interval = time_ms.saturating_sub(std::mem::replace(&mut self.last_time_ms, time_ms));
        let interval_ms = interval.try_into().unwrap_or(u8::MAX);
        self.age_ms += u64::from(interval_ms);
        let max_length = if self.age_ms > MAX_AGE_MS { MIN_LENGTH } else { CAPACITY };
        // Two removals for each report shrink it without a long step.
        for _ in 0..2 {
            if self.entries.len() >= max_length
                && let Some(oldest) = self.entries.pop_front()
            {
                self.age_ms -= u64::from(oldest.interval_ms);
            }
        }
        self.entries.push_back(Entry {
            interval_ms,
            previous_distance: (position - previous_position).try_into().unwrap_or(u16::MAX),
            symbol: report.symbol,
            change: IdChange::from(&report.kind),
        });
    }
}

impl Ledger {
    /// Returns the bytes that the history takes in a snapshot.
    pub fn measure_id_history(&self) -> usize {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(&self.sessions.id_history, size).expect("it only counts")
    }

    /// Returns the id of the order that `cancel` removes, which is the id that it names if there is
    /// none. Returns `None` if that depends on ids that the chain lacks, a report that is not retained,
    /// or one that the gateway has yet to replay.
    #[cold]
    pub(crate) fn resolve_chain<S>(
        &self,
        (cancel, state): (&RequestCommand, &ChainState),
        step: &Step<'_, impl Books, S>,
    ) -> Result<Option<OrderId>, ApplyError> {
        let (session, named_id) = (cancel.session, cancel.action.get_order_id());
        let symbol = self.get_symbol(cancel.instrument, step.position)?;
        match step.find_live_id(cancel)? {
            None if state.is_incomplete && self.sessions.get(session).is_some() => {}
            Some(live_id) if live_id != named_id => {}
            _ => return Ok(Some(named_id)),
        }
        let (mut renames, mut new_id, mut request_id) =
            (Renames::default(), named_id, cancel.request_id);
        for (&order_id, &(distance, state)) in cancel.previous_order_ids.iter().zip(&state.links) {
            request_id = RequestId(request_id.0.saturating_sub(distance));
            renames.insert_link((symbol, new_id, request_id), order_id, state);
            if state == NewIdState::MassCanceled {
                renames.mass_canceled_keys.push((symbol, new_id, request_id));
            }
            new_id = order_id;
        }
        let mut order_ids = [&[named_id], &*cancel.previous_order_ids].concat();
        order_ids.sort_unstable();
        let changes = self.list_changes(session, state.report_number, |entry| match entry.change {
            IdChange::MassCancelFinished(_) => true,
            change => entry.symbol == symbol && change.affects_ids(&order_ids),
        });
        let Some(changes) = changes else { return Ok(None) };
        charge_reductions(order_ids.len() + changes.len());
        for &change in changes.iter().rev() {
            renames.apply_change(symbol, change, |_| true);
        }
        let may_have_ended =
            |order_id| self.sessions.labels.may_have_ended(session, order_id, symbol);
        let (mut is_certain, links) =
            (true, renames.iterate_links((symbol, named_id, cancel.request_id)));
        let mut is_complete = !state.is_incomplete;
        let mut candidates = links.map_while(|((_, new_id, _), link)| {
            // The ids beyond a duplicate have never named its order.
            is_complete |= !link.state.is_valid();
            let (order_id, _) = link.get_valid_previous()?;
            is_certain = is_certain
                && !(link.state == NewIdState::InDoubt
                    && (may_have_ended(new_id) || may_have_ended(order_id)));
            Some((order_id, is_certain))
        });
        let found = step.read_book(cancel.instrument, |book| {
            candidates.find(|&(order_id, _)| book.contains_order(session, order_id))
        })?;
        Ok(found.map_or(is_complete.then_some(named_id), |(order_id, is_certain)| {
            is_certain.then_some(order_id)
        }))
    }

    /// Returns the selected changes of the connection's reports after `report_number`, newest first,
    /// or `None` if one of those reports is not retained.
    fn list_changes(
        &self,
        session: SessionId,
        report_number: u64,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> Option<Vec<IdChange>> {
        let (sessions, mut changes) = (&self.sessions, Vec::new());
        let (Some(record), Some(initial)) =
            (sessions.get(session), sessions.initial_positions.get(session))
        else {
            return Some(changes);
        };
        let known_number = report_number.max(initial.report_number).max(sessions.generation);
        let count = record.last_report_number.saturating_sub(known_number) as usize;
        charge_reductions(count.min(CAPACITY) / ENTRIES_PER_REDUCTION);
        let entries = &sessions.id_history.entries;
        let mut distance = (sessions.report_count - record.last_report_position) as usize;
        for _ in 0..count {
            let entry = &entries[entries.len().checked_sub(distance + 1)?];
            changes.extend(is_selected(entry).then_some(entry.change));
            distance += usize::from(entry.previous_distance);
        }
        Some(changes)
    }
}
