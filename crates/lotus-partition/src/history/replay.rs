//! Loads a [`Replay`] from the archive and advances it through the log.

use super::log_view::get_skipped_position;
use super::{HistoryError, LogView};
use lotus_journal::{Archive, get_fork_count};
use lotus_ledger::{Ledger, OutputSink, Replay};
use lotus_runtime::SLICE_REDUCTIONS;
use lotus_types::get_reduction_count;
use std::ops::ControlFlow;

/// Loads the latest state that `is_early_enough`, which must be monotonic, among those from which
/// `log` has no gap. If none is early enough, the result is the earliest of them.
pub(crate) fn load_latest_state(
    log: &LogView,
    hash_seed: u64,
    is_early_enough: impl Fn(&Ledger) -> bool,
) -> Result<Replay, HistoryError> {
    let earliest_index = log.archive.find_consecutive_start(log.archived_index) - 1;
    let mut candidates = log.archive.list_snapshots();
    candidates.retain(|index| (earliest_index..=log.get_last_index()).contains(index));
    while let Some((index, bytes)) =
        select_snapshot(log, candidates.clone(), earliest_index == 0, &is_early_enough)
    {
        match check_snapshot(index, Replay::decode_snapshot(&bytes, hash_seed)) {
            Some(replay) => return Ok(replay),
            None => candidates.retain(|&candidate| candidate != index),
        }
    }
    let initial_state = (earliest_index == 0).then(|| Replay::new(hash_seed));
    initial_state.ok_or(HistoryError::MissingEntry(earliest_index))
}

/// Returns the index and bytes of the latest snapshot that `is_early_enough` or else, unless the log
/// `has_first_entry`, of the earliest. It decodes no book.
fn select_snapshot(
    log: &LogView,
    mut candidates: Vec<u64>,
    has_first_entry: bool,
    is_early_enough: impl Fn(&Ledger) -> bool,
) -> Option<(u64, Vec<u8>)> {
    let (mut selected, mut has_early_state) = (None, has_first_entry);
    // A binary search that tries the newest snapshot first, because that usually is the answer.
    let mut probe = candidates.len().saturating_sub(1);
    while let Some(&index) = candidates.get(probe) {
        if let Some((bytes, ledger)) = read_ledger(&log.archive, index)
            && !is_state_discarded(log, &ledger)
        {
            if is_early_enough(&ledger) {
                (selected, has_early_state) = (Some((index, bytes)), true);
                candidates.drain(..=probe);
            } else {
                selected = if has_early_state { selected } else { Some((index, bytes)) };
                candidates.truncate(probe);
            }
        } else {
            candidates.remove(probe);
        }
        probe = candidates.len() / 2;
    }
    selected
}

/// Returns the bytes and the ledger of the snapshot at `index`, if it can be read.
fn read_ledger(archive: &Archive, index: u64) -> Option<(Vec<u8>, Ledger)> {
    let bytes = check_snapshot(index, archive.read_snapshot(index))?;
    let ledger = check_snapshot(index, Replay::decode_ledger(&bytes))?;
    Some((bytes, ledger))
}

/// Returns whether `log` proves that `ledger` stems from a history that an override has discarded.
/// The first commands of a fork start its generation, so a state that has applied any has its fork count.
fn is_state_discarded(log: &LogView, ledger: &Ledger) -> bool {
    let is_later_fork = |term| get_fork_count(term) > ledger.generations.fork_count;
    let last_term = log.tail.last().map_or(log.archive.get_last_position().term, |it| it.term);
    let mut is_discarded = (!is_later_fork(last_term)).then_some(false);
    let mut indexes = (1..=ledger.applied_index).rev();
    while is_discarded.is_none()
        && let Some(index) = indexes.next()
    {
        let result = log.visit_entries(index, |entry| {
            if !is_later_fork(entry.term) {
                is_discarded = Some(false);
            } else if !entry.data.is_empty() && get_skipped_position(entry).is_none() {
                is_discarded = Some(true);
            }
            Ok(ControlFlow::Break(()))
        });
        if result.is_err() {
            break;
        }
    }
    is_discarded.unwrap_or(false)
}

/// Sets aside the snapshots of a discarded history after `applied_index`. Release 0.2.0 has kept
/// such snapshots, and has computed later ones from them.
pub(super) fn quarantine_discarded_snapshots(
    log: &LogView,
    applied_index: u64,
) -> Result<(), HistoryError> {
    for index in log.archive.list_snapshots() {
        if (applied_index + 1..=log.get_last_index()).contains(&index)
            && let Some((_, ledger)) = read_ledger(&log.archive, index)
            && is_state_discarded(log, &ledger)
        {
            tracing::warn!(index, "setting aside a snapshot of a discarded history");
            log.archive.quarantine_snapshot(index)?;
        }
    }
    Ok(())
}

/// Returns `None`, and logs why, if the snapshot cannot be read.
pub(crate) fn load_snapshot(archive: &Archive, index: u64, hash_seed: u64) -> Option<Replay> {
    let bytes = check_snapshot(index, archive.read_snapshot(index))?;
    check_snapshot(index, Replay::decode_snapshot(&bytes, hash_seed))
}

fn check_snapshot<T>(index: u64, result: Result<T, impl std::fmt::Display>) -> Option<T> {
    result
        .inspect_err(
            |error| tracing::error!(index, %error, "ignoring a snapshot that cannot be read"),
        )
        .ok()
}

/// Applies the entries of `log` that follow `replay`, while `should_continue` after each.
pub(crate) fn apply_log<S: OutputSink>(
    replay: &mut Replay,
    log: &LogView,
    sink: &mut S,
    mut should_continue: impl FnMut(&Replay, &mut S) -> Result<bool, HistoryError>,
) -> Result<(), HistoryError> {
    log.visit_entries(replay.ledger.applied_index + 1, |entry| {
        replay.ledger.apply_entry(entry.index, &entry.data, &mut replay.books, sink)?;
        Ok(match should_continue(replay, sink)? {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        })
    })
}

/// Like [`apply_log`], but also asks `should_continue` inside a long entry. A later call continues
/// where this one stopped.
pub(crate) fn apply_log_slices<S: OutputSink>(
    replay: &mut Replay,
    log: &LogView,
    sink: &mut S,
    mut should_continue: impl FnMut(&Ledger, &mut S) -> bool,
) -> Result<(), HistoryError> {
    let Replay { ledger, books, .. } = replay;
    log.visit_entries(ledger.applied_index + 1, |entry| {
        while ledger.applied_index < entry.index {
            let slice_end = get_reduction_count() + SLICE_REDUCTIONS;
            let should_yield = || get_reduction_count() >= slice_end;
            ledger.apply_entry_slice(entry.index, &entry.data, books, sink, should_yield)?;
            if !should_continue(ledger, sink) {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })
}
