//! Whether a replica has recent evidence that it lacks no committed entry.
//!
//! The absence of a known fault is no such evidence: a leader stops sending to a replica that it
//! removes or that is too far behind. The evidence ages with time and not with ticks, so it also
//! expires while this node is paused.

use lotus_runtime::Time;

use super::Consensus;

impl Consensus {
    /// Returns when evidence that arrives now expires. One late heartbeat does not outlast it.
    pub(super) fn get_evidence_deadline(&self) -> Time {
        self.now + self.options.get_tick_interval() * 2
    }

    /// A standby needs a message from its leader whose commit index it has reached, and a leader
    /// needs responses from a quorum. A nonvoter can stop receiving entries at any time.
    pub fn is_current(&self, now: Time) -> bool {
        let has_quorum = || self.has_quorum_with(|peer| now < peer.standby.follows_until);
        self.is_voter()
            && !self.is_recovering()
            && (now < self.current_until || (self.get_claimed_term().is_some() && has_quorum()))
    }
}
