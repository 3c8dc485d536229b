//! Detects that a virtual machine has been reverted to a snapshot, which takes its clocks back too.
//!
//! Until its wall clock is corrected, the peers' wall clocks are further ahead of its monotonic clock
//! than the record says, and such a peer's answer proves nothing. Afterwards its own wall clock is, and
//! the record counts as absent. Only changes of an offset count, so no clock needs to be right.

use std::sync::atomic::Ordering::{Relaxed, Release};

use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::{CLOCK_OFFSET_WORD, FIRST_PEER_CLOCK_WORD, Lineage};
use crate::options::TICKS_PER_TIMEOUT;

/// Two clocks are not read at the same instant.
const MAX_CLOCK_OFFSET_ERROR_MS: u64 = 500;
/// Two machines' clocks drift apart by at most 1 ms in this time, which is 400 ppm.
const DRIFT_PERIOD_MS: u64 = 2500;

/// This machine's wall clock and a peer's at one instant. The peer's is early by a message's delay.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub local_time_ms: u64,
    pub peer_time_ms: u64,
}

#[derive(Clone, Default)]
pub(super) struct ClockCheck {
    /// The consecutive ticks in which the replica was current with another clock offset.
    step_ticks: u32,
    /// The peers whose clocks, on their current links, are no further ahead than the record says.
    agreeing_nodes: NodeSet,
    /// The peers whose offsets in the record have been measured on their current links.
    recorded_nodes: NodeSet,
}

impl ClockCheck {
    pub fn forget_node(&mut self, node: NodeId) {
        self.agreeing_nodes = self.agreeing_nodes - node.into();
        self.recorded_nodes = self.recorded_nodes - node.into();
    }
}

fn get_offset_word(node: NodeId) -> usize {
    FIRST_PEER_CLOCK_WORD + 2 * node.get_index()
}

impl Lineage {
    pub(super) fn has_clock_stepped(&self) -> bool {
        let offset = self.get_word(CLOCK_OFFSET_WORD).load(Relaxed);
        offset != 0
            && offset.abs_diff(self.memory.read_clock_offset_ms()) > MAX_CLOCK_OFFSET_ERROR_MS
    }

    pub(super) fn record_clock_offset(&self) {
        self.get_word(CLOCK_OFFSET_WORD).store(self.memory.read_clock_offset_ms(), Release);
    }

    /// Call it at each tick. Evidence for `is_current` from before a revert expires within an election
    /// timeout.
    pub(super) fn adopt_clock_step(&mut self, is_current: bool) {
        let has_stepped = is_current && self.has_clock_stepped();
        let ticks = &mut self.clock_check.step_ticks;
        *ticks = if has_stepped { *ticks + 1 } else { 0 };
        if *ticks > TICKS_PER_TIMEOUT {
            self.record_clock_offset();
        }
    }

    /// Compares the clock of `node` with the record while `is_probing`, and otherwise records it.
    pub fn handle_clock_sample(&mut self, node: NodeId, sample: ClockSample, is_probing: bool) {
        let monotonic_time_ms =
            sample.local_time_ms.wrapping_sub(self.memory.read_clock_offset_ms());
        let offset = sample.peer_time_ms.wrapping_sub(monotonic_time_ms);
        let [offset_word, time_word] =
            [0, 1].map(|word| &self.memory.get_words()[get_offset_word(node) + word]);
        let lost_time_ms = (offset.wrapping_sub(offset_word.load(Relaxed)) as i64).max(0) as u64;
        let drift_ms =
            sample.local_time_ms.saturating_sub(time_word.load(Relaxed)) / DRIFT_PERIOD_MS;
        let ClockCheck { agreeing_nodes, recorded_nodes, .. } = &mut self.clock_check;
        if is_probing && lost_time_ms > MAX_CLOCK_OFFSET_ERROR_MS + drift_ms {
            *agreeing_nodes = *agreeing_nodes - node.into();
            return;
        }
        *agreeing_nodes = *agreeing_nodes | node.into();
        if !is_probing {
            // A delay only lowers a sample, so a link's highest is its best.
            if lost_time_ms > 0 || !recorded_nodes.contains(node) {
                offset_word.store(offset, Release);
            }
            time_word.store(sample.local_time_ms, Release);
            *recorded_nodes = *recorded_nodes | node.into();
        }
    }

    /// Returns false if the record has the clock of `node`, and no sample has agreed with that.
    pub fn has_kept_time_with(&self, node: NodeId) -> bool {
        self.clock_check.agreeing_nodes.contains(node)
            || self.get_word(get_offset_word(node)).load(Relaxed) == 0
    }
}
