//! Applies a standby's committed entries when its node has nothing more urgent to do.
//!
//! Two thirds of the commands that a node applies are other leaders', and no acknowledgement waits
//! for them (`journal/standby-apply.md`).

use super::Applier;
use lotus_runtime::{Address, Context, Outcome, Process};
use std::convert::Infallible;

/// Runs in the background class, on behalf of the applier.
pub(super) struct StandbyApplier(pub Address<Applier>);

impl Process for StandbyApplier {
    type Message = Infallible;

    fn handle_message(&mut self, message: Infallible, _: &mut Context<Self>) -> Outcome {
        match message {}
    }

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        // If the applier is down, this process is about to be restarted with it.
        self.0.call(Applier::apply_deferred).unwrap_or(Ok(()))
    }
}
