//! Keeps a leader from acting before it knows what the venue has decided in its partition's absence.
//!
//! After an outage of a partition, each replica's node must synchronize with a majority before that
//! replica serves. A failover is no outage, so it needs no node but the replicas.

use lotus_access::Reference;
use lotus_ledger::Ledger;
use lotus_runtime::Time;
use lotus_transport::{GroupId, Peers};
use lotus_types::PartitionId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// A partition has had an outage if this node has observed no leader for longer than this.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
struct OutageState {
    /// When this node last observed a leader.
    leader_time: Option<Time>,
    /// The end of the last outage, until the node has synchronized after it.
    outage_end_time: Option<Time>,
    /// A term, and the version that the ledger must reflect in it. It is fixed, so that a series
    /// of changes cannot prolong a failover.
    required_version: Option<(u64, u64)>,
}

pub(crate) struct OutageTracker {
    pub peers: Peers,
    reference: Rc<Reference>,
    states: RefCell<BTreeMap<PartitionId, OutageState>>,
}

impl OutageTracker {
    pub fn new(peers: Peers, reference: Rc<Reference>) -> Self {
        Self { peers, reference, states: RefCell::default() }
    }

    /// Returns whether a leader of `partition` has to wait for the node's synchronization.
    pub fn poll_partition(&self, partition: PartitionId) -> bool {
        self.peers.get_leader(GroupId(partition.0)).is_some() && !self.observe_leader(partition)
    }

    /// Returns whether the node has synchronized since the last outage of `partition`. Any gap
    /// between two calls can be an outage, which covers a pause of the node.
    fn observe_leader(&self, partition: PartitionId) -> bool {
        let (mut states, now) = (self.states.borrow_mut(), self.peers.get_time());
        let state = states.entry(partition).or_default();
        if state.leader_time.replace(now).is_none_or(|time| now > time + MAX_FAILOVER_DURATION) {
            (state.outage_end_time, state.required_version) = (Some(now), None);
        }
        state.outage_end_time.take_if(|time| self.reference.control.poll_synchronization(*time));
        state.outage_end_time.is_none()
    }

    /// Returns whether the leader of `partition` in `term` may act on `ledger`.
    pub fn check_ledger(&self, partition: PartitionId, term: u64, ledger: &Ledger) -> bool {
        if !self.observe_leader(partition) {
            return false;
        }
        let (control, mut states) = (&self.reference.control, self.states.borrow_mut());
        let required = &mut states.entry(partition).or_default().required_version;
        required.take_if(|required| required.0 != term);
        let (_, required_version) = required.get_or_insert((term, control.get_version()));
        let version = ledger.protection.get_reference_version(self.reference.cluster_id);
        // The control group's own records have versions too, which no ledger copies.
        if control.list_changes(version, 1).is_empty() {
            *required_version = 0;
        }
        version >= *required_version
    }
}
