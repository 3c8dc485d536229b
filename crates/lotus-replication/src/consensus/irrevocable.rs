//! The entries that every later leader has, although this replica has not learned of their commit.
//!
//! Among three members, a standby and its leader are a quorum, and both have had the standby's entries
//! of the current term before they voted in a later one. While the standby's OS process runs, neither
//! votes for a log without them:
//!
//! - The standby keeps them in memory.
//! - So does the leader, until it restarts. It then needs the standby's answer, or first
//!   [regains](super::lineage) what it has sent to that standby.
//!
//! An operator can let a rebooted leader resume without that standby, which may be only cut off. The
//! leader then skips to the next [fence term](get_next_fence_term), and a replica that adopts such a
//! term withdraws what it has concluded about earlier ones.
//!
//! A standby that [resumes](super::lineage) has had its durable entries all along, so it takes the
//! position from its record. The argument holds only for that lineage, and only until an override. Unlike
//! the [majority position](super::forcing::update_majority_position), this one is never passed on.

use lotus_journal::{LogPosition, get_fork_count};

use super::core::Core;
use crate::configuration::ConfigurationExt;

/// Every multiple is a fence term. One that a group reaches for another reason only ends a shortcut.
const FENCE_TERM_INTERVAL: u64 = 1 << 20;

/// Returns the first fence term after `term`.
pub fn get_next_fence_term(term: u64) -> u64 {
    (term + 1).next_multiple_of(FENCE_TERM_INTERVAL)
}

/// Must precede each change of the log's term, and the first entry of a leadership.
pub fn update_irrevocable_position(core: &mut Core) {
    let term = core.raft.get_term();
    let old_term = core.raft.get_log().hard_state.term;
    if term != old_term {
        let fence_term = get_next_fence_term(old_term);
        if term >= fence_term && get_fork_count(term) == get_fork_count(old_term) {
            core.raft.get_log_mut().raise_fence_term(fence_term);
        }
        core.raft.get_log_mut().irrevocable_position = find_irrevocable_position(core);
    }
    if core.raft.is_leader() {
        core.raft.get_log_mut().led_term = term;
    }
}

/// Copies the position to the record. It must precede the writes and messages of a flush. The index is
/// unbounded while it follows the log, so a steady period needs no update.
pub fn store_irrevocable_position(core: &Core) {
    if !core.gate.is_probing() {
        let position = find_irrevocable_position(core).unwrap_or_default();
        let index = if is_last_entry_irrevocable(core) { u64::MAX } else { position.index };
        core.lineage.record_irrevocable_position(LogPosition { index, ..position });
    }
}

/// Adopts the position of an earlier process, as far as the log has it. The disk must be current.
pub fn restore_irrevocable_position(core: &mut Core) {
    let (recorded, log) = (core.lineage.read_irrevocable_position(), core.raft.get_log_mut());
    let position = log.find_possible_match(recorded).filter(|it| it.term == recorded.term);
    log.irrevocable_position = log.irrevocable_position.max(position.filter(|it| it.term > 0));
}

fn is_last_entry_irrevocable(core: &Core) -> bool {
    let log = core.raft.get_log();
    let (last, configuration) = (log.get_last_position(), log.get_configuration());
    !core.gate.is_recovering()
        && last.term == log.hard_state.term
        && last.term != log.led_term
        && configuration.get_voters().contains(core.env.node)
        && configuration.get_members().len() <= 3
        && configuration == log.get_committed_configuration()
}

/// Returns the last position that no leader of the current fork count can replace, if one is known.
pub fn find_irrevocable_position(core: &Core) -> Option<LogPosition> {
    let log = core.raft.get_log();
    (is_last_entry_irrevocable(core).then(|| log.get_last_position()).or(log.irrevocable_position))
        .filter(|position| position.term >= log.get_fence_term())
        .filter(|position| get_fork_count(position.term) == get_fork_count(core.raft.get_term()))
}
