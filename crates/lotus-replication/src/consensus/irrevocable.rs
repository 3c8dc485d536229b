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
//! The argument holds only for this OS process, and only until an override. Unlike the
//! [majority position](super::forcing::update_majority_position), this one is therefore never passed on.

use lotus_journal::{LogPosition, get_fork_count};

use super::core::Core;
use crate::configuration::ConfigurationExt;

/// Must precede each change of the log's term, and the first entry of a leadership.
pub fn update_irrevocable_position(core: &mut Core) {
    let term = core.raft.get_term();
    if term != core.raft.get_log().hard_state.term {
        core.raft.get_log_mut().irrevocable_position = find_irrevocable_position(core);
    }
    if core.raft.is_leader() {
        core.raft.get_log_mut().led_term = term;
    }
}

/// Returns the last position that no leader of the current fork count can replace, if one is known.
pub fn find_irrevocable_position(core: &Core) -> Option<LogPosition> {
    let log = core.raft.get_log();
    let (last, configuration) = (log.get_last_position(), log.get_configuration());
    let is_irrevocable = !core.gate.is_recovering()
        && last.term == log.hard_state.term
        && last.term != log.led_term
        && configuration.get_voters().contains(core.env.node)
        && configuration.get_members().len() <= 3
        && configuration == log.get_committed_configuration();
    (is_irrevocable.then_some(last).or(log.irrevocable_position))
        .filter(|position| get_fork_count(position.term) == get_fork_count(core.raft.get_term()))
}
