//! Stops and starts a supervisor's children, in slices.

use std::ops::Range;

use lotus_types::charge_reductions;

use super::{Child, Restart, Supervisor};
use crate::ExitReason;

/// A pass yields only after this many children, so a small group restarts in one activation.
const MIN_BATCH_LENGTH: usize = 16;
/// The cost of stopping or starting one process.
const CHILD_REDUCTIONS: usize = 16;

impl Child {
    /// Stops the child without reporting the exit to its supervisor. Returns whether all of its
    /// descendants have stopped. Otherwise the call must be repeated.
    pub(super) fn stop_subtree(&self, is_removed: bool) -> bool {
        if let Some(supervisor) = self.supervisor.as_ref().filter(|_| is_removed)
            && !supervisor.0.is_removed.replace(true)
        {
            supervisor.0.stopping_keys.replace(supervisor.get_keys_from(0));
        }
        let was_running = self.process.is_running();
        self.process.0.get_header().exit_hook.take();
        self.process.exit(ExitReason::Shutdown);
        self.supervisor.as_ref().is_none_or(|supervisor| match was_running {
            true => supervisor.is_stop_complete(),
            false => supervisor.continue_stop(),
        })
    }
}

impl Supervisor {
    /// Returns a range with the keys of the present children from `first_key` on.
    pub(super) fn get_keys_from(&self, first_key: u64) -> Range<u64> {
        let last_key = self.0.children.borrow().keys().next_back().copied();
        first_key..last_key.map_or(0, |key| key + 1).max(first_key)
    }

    fn is_stop_complete(&self) -> bool {
        self.0.stopping_keys.borrow().is_empty() && self.0.removed_supervisors.borrow().is_empty()
    }

    /// Charges for the child after `child_count` others, and returns false if the pass must yield.
    fn admit_child(&self, child_count: usize) -> bool {
        charge_reductions(CHILD_REDUCTIONS);
        child_count < MIN_BATCH_LENGTH || !self.get_system().should_yield()
    }

    /// Stops children in `stopping_keys`, the last first, and then the descendants of removed
    /// ones. Returns whether none is left.
    pub(super) fn continue_stop(&self) -> bool {
        for child_count in 0.. {
            let keys = self.0.stopping_keys.borrow().clone();
            let last = self
                .0
                .children
                .borrow()
                .range(keys)
                .next_back()
                .map(|(&key, child)| (key, child.clone()));
            let Some((key, child)) = last else { break };
            let is_removed = self.0.is_removed.get();
            if !self.admit_child(child_count) || !child.stop_subtree(is_removed) {
                return false;
            }
            if is_removed || child.restart == Restart::Temporary {
                self.remove_child(key);
            }
            self.0.stopping_keys.borrow_mut().end = key;
        }
        self.0.stopping_keys.take();
        let mut removed = self.0.removed_supervisors.take();
        while removed.pop_if(|supervisor| supervisor.continue_stop()).is_some() {}
        self.0.removed_supervisors.borrow_mut().append(&mut removed);
        self.is_stop_complete()
    }

    /// Starts children in `starting_keys`, in order. Returns whether none is left.
    pub(super) fn continue_start(&self) -> bool {
        for child_count in 0.. {
            let keys = self.0.starting_keys.borrow().clone();
            let first_key = self.0.children.borrow().range(keys).next().map(|(&key, _)| key);
            let Some(key) = first_key else { break };
            if !self.admit_child(child_count) {
                return false;
            }
            self.0.starting_keys.borrow_mut().start = key + 1;
            self.start_stopped_child(key);
        }
        true
    }
}
