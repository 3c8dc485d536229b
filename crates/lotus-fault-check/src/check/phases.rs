//! Compares the trading phases on the feed with the operator's halts and with the rejections.

use foldhash::HashMap;

use super::{Findings, Rule};
use crate::record::{PhaseObservation, Symbol, TradingPhase};

#[derive(Default)]
pub struct PhaseChecker {
    /// Each instrument's phases with their start times, in order.
    changes: HashMap<Symbol, Vec<(u64, TradingPhase)>>,
    observations: Vec<PhaseObservation>,
}

impl PhaseChecker {
    pub fn add_change(&mut self, symbol: Symbol, timestamp: u64, phase: TradingPhase) {
        self.changes.entry(symbol).or_default().push((timestamp, phase));
    }

    pub fn add_observation(&mut self, observation: PhaseObservation) {
        self.observations.push(observation);
    }

    pub fn check_observations(&self, findings: &mut Findings) {
        for observation in &self.observations {
            let changes = self.changes.get(&observation.symbol).map_or(&[][..], Vec::as_slice);
            let start = changes.partition_point(|change| change.0 < observation.start_time);
            let end = changes.partition_point(|change| change.0 <= observation.end_time);
            let mut phases = changes[start.saturating_sub(1)..end].iter();
            findings.check_rule(
                Rule::Halt,
                phases.any(|change| change.1 == observation.phase),
                || format!("the feed does not show {observation:?}"),
            );
        }
    }
}
