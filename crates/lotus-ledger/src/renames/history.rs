//! The last reports of the sessions that change order ids, with which the ledger updates the chain of
//! a cancel. Before rules version 4 it has the reports of every session.
//!
//! The constants decide outcomes, so they are part of the journal format.

use super::{ChainState, IdChange, Links, NewIdState};
use crate::session_filter::SessionFilter;
use crate::session_map::{SessionKey, SessionMap};
use crate::versioned::AddedIn;
use crate::{ApplyError, Books, Ledger, OutputSink, RequestCommand, RoutedReport, Step};
use lotus_types::{OrderId, RequestId, SessionId, Symbol, charge_reductions};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The history has `MIN_LENGTH` entries, and up to `CAPACITY` that span at most `MAX_AGE_MS`.
const MIN_LENGTH: usize = 1 << 10;
const CAPACITY: usize = 1 << 14;
const MAX_AGE_MS: u64 = 100;
const ENTRIES_PER_REDUCTION: usize = 16;
const PREFETCH_DISTANCE: usize = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    /// The log time since the previous entry, or `u8::MAX` if that is longer.
    interval_ms: u8,
    /// The distance to the session's previous report, or `u16::MAX` if that is further.
    previous_distance: u16,
    symbol: Symbol,
    change: IdChange,
}

/// The value of `IdHistory::entry_count` after a session's last entry.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastEntry {
    session: SessionId,
    position: u64,
}

impl SessionKey for LastEntry {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IdHistory {
    /// One for each of the last reports, oldest first.
    entries: VecDeque<Entry>,
    last_time_ms: u64,
    /// The sum of `interval_ms` over `entries`.
    age_ms: u64,
    /// The sessions whose reports get entries since rules version 4.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub sessions: SessionFilter,
    /// The entries that were added since then.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    entry_count: u64,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub last_entries: SessionMap<LastEntry>,
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) rejected_ids: super::rejected::RejectedIds,
}

impl IdHistory {
    /// Starts loading what the next report of `session` reads.
    #[inline]
    pub fn prefetch_session(&self, session: SessionId) {
        if self.sessions.may_contain(session) {
            self.last_entries.prefetch(session);
        }
    }

    #[inline(always)]
    pub fn handle_report(&mut self, routed: &RoutedReport, rules_version: u16) {
        if rules_version == 3 || self.sessions.may_contain(routed.session) {
            self.append_report(routed, rules_version);
        }
    }

    #[inline(never)]
    fn append_report(&mut self, routed: &RoutedReport, rules_version: u16) {
        let RoutedReport { session, mut position, mut previous_position, ref report, .. } = *routed;
        self.rejected_ids.handle_report(session, report);
        if rules_version >= 4 {
            self.entry_count += 1;
            position = self.entry_count;
            previous_position = match self.last_entries.get_mut(session) {
                Some(last_entry) => std::mem::replace(&mut last_entry.position, position),
                None => {
                    self.last_entries.insert(LastEntry { session, position });
                    0
                }
            };
        }
        let time_ms = report.timestamp.0 / 1_000_000;
        let interval = time_ms.saturating_sub(std::mem::replace(&mut self.last_time_ms, time_ms));
        let interval_ms = interval.try_into().unwrap_or(u8::MAX);
        self.age_ms += u64::from(interval_ms);
        let max_length = if self.age_ms > MAX_AGE_MS { MIN_LENGTH } else { CAPACITY };
        self.entries.get(PREFETCH_DISTANCE).map(lotus_types::prefetch);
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

/// What the chain of a cancel leads to.
pub(crate) enum ChainTarget {
    /// The id of the order that it removes, which is the id that it names if there is none.
    Order(OrderId),
    /// That depends on a report that is not retained, or on one that the gateway has yet to replay.
    Pending,
    /// No id in the chain leads to a live order, but the chain may lack one.
    Ambiguous,
}

/// Returns whether `changes` have the outcome of each of the descending `replace_ids`. An outcome
/// overrides the earlier reports, which have no entries if they precede the session's first such replace.
fn has_outcomes(changes: &[IdChange], replace_ids: &[RequestId]) -> bool {
    let is_listed = |id: &RequestId| replace_ids.binary_search_by(|other| id.cmp(other)).is_ok();
    let outcome_ids = changes.iter().filter_map(|change| change.get_replace_id());
    outcome_ids.filter(is_listed).count() == replace_ids.len()
}

impl Ledger {
    /// Returns the bytes that the history takes in a snapshot.
    pub fn measure_id_history(&self) -> usize {
        let size = postcard::ser_flavors::Size::default();
        postcard::serialize_with_flavor(&self.sessions.id_history, size).expect("it only counts")
    }

    /// Returns the order that `cancel` means.
    #[cold]
    pub(crate) fn resolve_chain<S>(
        &self,
        (cancel, state): (&RequestCommand, &ChainState),
        step: &Step<'_, impl Books, S>,
    ) -> Result<ChainTarget, ApplyError> {
        let (session, named_id) = (cancel.session, cancel.action.get_order_id());
        let symbol = self.get_symbol(cancel.instrument, step.position)?;
        let first_live_id = step.find_live_id(cancel)?;
        match first_live_id {
            None if state.is_incomplete && self.sessions.get(session).is_some() => {}
            Some(live_id) if live_id != named_id => {}
            _ => return Ok(ChainTarget::Order(named_id)),
        }
        let mut order_ids = [&[named_id], &*cancel.previous_order_ids].concat();
        order_ids.sort_unstable();
        let (changes, has_all_changes) =
            self.list_changes(session, state.report_number, |entry| match entry.change {
                IdChange::MassCancelFinished(_) => true,
                change => entry.symbol == symbol && change.affects_ids(&order_ids),
            });
        let replace_ids = Vec::from_iter(state.links.iter().scan(cancel.request_id, |id, link| {
            id.0 = id.0.saturating_sub(link.0);
            Some(*id)
        }));
        if !(has_all_changes || self.rules_version >= 4 && has_outcomes(&changes, &replace_ids)) {
            return Ok(ChainTarget::Pending);
        } else if changes.is_empty() && state.links.iter().all(|link| link.1 == NewIdState::Unused)
        {
            return Ok(first_live_id.map_or(ChainTarget::Ambiguous, ChainTarget::Order));
        }
        charge_reductions(order_ids.len() + changes.len());
        let (mut renames, mut new_id) = (Links::<()>::default(), named_id);
        let links = cancel.previous_order_ids.iter().zip(replace_ids).zip(&state.links);
        for ((&order_id, request_id), &(_, state)) in links {
            renames.insert_link((symbol, new_id, request_id), Some(order_id), state);
            new_id = order_id;
        }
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
        Ok(match found {
            Some((order_id, true)) => ChainTarget::Order(order_id),
            Some((_, false)) => ChainTarget::Pending,
            None if is_complete => ChainTarget::Order(named_id),
            None => ChainTarget::Ambiguous,
        })
    }

    #[cold]
    pub(crate) fn refuse_ambiguous_cancel(
        &self,
        cancel: &RequestCommand,
        sink: &mut impl OutputSink,
    ) {
        match self.sessions.find_sender(cancel) {
            Some((_, gateway)) if self.rules_version >= 5 => sink.handle_ambiguity(gateway, cancel),
            _ => self.refuse_request(cancel, sink),
        }
    }

    /// Returns the selected changes of the connection's reports after `report_number`, newest first,
    /// and whether all of those reports are retained.
    fn list_changes(
        &self,
        session: SessionId,
        report_number: u64,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> (Vec<IdChange>, bool) {
        let (sessions, mut changes) = (&self.sessions, Vec::new());
        let (Some(record), Some(initial)) =
            (sessions.get(session), sessions.initial_positions.get(session))
        else {
            return (changes, true);
        };
        let known_number = report_number.max(initial.report_number).max(sessions.generation);
        let count = record.last_report_number.saturating_sub(known_number) as usize;
        charge_reductions(count.min(CAPACITY) / ENTRIES_PER_REDUCTION);
        let IdHistory { entries, entry_count, last_entries, .. } = &sessions.id_history;
        let mut distance = match self.rules_version >= 4 {
            true => entry_count - last_entries.get(session).map_or(0, |entry| entry.position),
            false => sessions.report_count - record.last_report_position,
        } as usize;
        for _ in 0..count {
            let Some(entry) = entries.iter().nth_back(distance) else { return (changes, false) };
            changes.extend(is_selected(entry).then_some(entry.change));
            distance += usize::from(entry.previous_distance);
        }
        (changes, true)
    }
}
