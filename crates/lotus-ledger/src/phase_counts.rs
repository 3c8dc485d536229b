//! Counts a partition's instruments by phase, so that a leader need not visit the idle ones.

use crate::trading_day::InstrumentDay;
use lotus_types::TradingPhase;

/// The number of instruments in each phase.
#[derive(Clone, Default)]
pub struct PhaseCounts {
    /// Indexed by phase. It omits the probes.
    counts: [(TradingPhase, usize); 8],
    timed_count: usize,
    probe_count: usize,
    halted_probe_count: usize,
    /// The probes that have been resumed into another phase than continuous trading.
    resumed_probe_count: usize,
}

impl PhaseCounts {
    /// Adds `change`, which is 1 or -1, to the counts that include `state`.
    pub(crate) fn update_counts(&mut self, state: &InstrumentDay, change: isize) {
        let add_change = |count: &mut usize| *count = count.strict_add_signed(change);
        if state.auction_end.is_some() {
            add_change(&mut self.timed_count);
        }
        if state.is_probe && state.phase == TradingPhase::Halted {
            add_change(&mut self.halted_probe_count);
        } else if state.is_probe && state.phase != TradingPhase::Continuous {
            add_change(&mut self.resumed_probe_count);
        }
        let (phase, count) = &mut self.counts[state.phase as usize];
        *phase = state.phase;
        add_change(if state.is_probe { &mut self.probe_count } else { count });
    }

    /// Returns the number of instruments in `phase`, without the probes.
    pub fn count_phase(&self, phase: TradingPhase) -> usize {
        self.counts[phase as usize].1
    }

    /// Returns the number of probes.
    pub fn get_probe_count(&self) -> usize {
        self.probe_count
    }

    /// Returns whether a probe is halted, as a delisted one is.
    pub fn has_halted_probes(&self) -> bool {
        self.halted_probe_count > 0
    }

    /// Returns whether an auction has an end time.
    pub fn has_timers(&self) -> bool {
        self.timed_count > 0
    }

    /// Returns whether an instrument is in an auction.
    pub fn has_auction(&self) -> bool {
        self.has_timers() || self.iterate_phases().any(|phase| phase.get_auction().is_some())
    }

    /// Returns whether no instrument has a change of phase ahead while the market stays in `target`.
    pub fn is_settled(&self, target: TradingPhase) -> bool {
        !self.has_timers()
            && self.resumed_probe_count == 0
            && self.iterate_phases().all(|phase| phase == target || phase == TradingPhase::Halted)
    }

    fn iterate_phases(&self) -> impl Iterator<Item = TradingPhase> {
        self.counts.iter().filter(|&&(_, count)| count > 0).map(|&(phase, _)| phase)
    }
}
