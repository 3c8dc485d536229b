//! Keeps a leader from acting before it knows what the venue has decided in its partition's absence.
//!
//! After an outage of a partition, each replica's node must synchronize with a majority before that
//! replica serves. A failover is no outage, so it needs no node but the replicas. An isolation counts
//! as a time without a leader, because the node serves no member and misses every change.
//!
//! A partition that was already trading without a majority, or that an operator has reduced to one
//! voter, does not wait for one.

use lotus_access::Reference;
use lotus_ledger::Ledger;
use lotus_partition::Partition;
use lotus_placement::Control;
use lotus_runtime::Time;
use lotus_transport::{GroupId, Peers};
use lotus_types::{PartitionId, RestrictionChange};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// A partition has had an outage if this node has observed no leader for longer than this.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(2);
/// A leader that outlasts the loss of the majority by this long shows that the two are unrelated.
const MIN_MINORITY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct OutageState {
    /// When this node last observed a leader without being isolated.
    leader_time: Option<Time>,
    /// The end of the last outage, until the node has synchronized after it.
    outage_end_time: Option<Time>,
    /// Since when the node has observed the leader without reaching a majority.
    minority_start_time: Option<Time>,
    /// Whether an operator has made this node the only voter since it last reached a majority.
    is_forced: bool,
    /// A term, and the version and the unrecorded restrictions that the ledger must reflect in it.
    /// They are fixed, so that a series of changes cannot prolong a failover.
    requirements: Option<(u64, u64, Vec<RestrictionChange>)>,
}

/// Returns whether a forced recovery has made this node the only voter of `partition`.
pub(crate) fn is_forced_voter(partition: &Partition, peers: &Peers) -> bool {
    partition.group.get_voters() == [peers.get_local_node()]
        && peers.get_placement().get_voters(GroupId(partition.id.0)).len() > 1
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
    pub fn poll_partition(&self, partition: &Partition) -> bool {
        let (id, group) = (partition.id, GroupId(partition.id.0));
        if self.peers.get_leader(group).is_none() {
            self.states.borrow_mut().entry(id).or_default().minority_start_time = None;
            return false;
        }
        if is_forced_voter(partition, &self.peers) {
            self.states.borrow_mut().entry(id).or_default().is_forced = true;
        }
        !self.observe_leader(id)
    }

    /// Returns whether the node has synchronized since the last outage of `partition`. Any gap
    /// between two calls can be an outage, which covers a pause of the node.
    fn observe_leader(&self, partition: PartitionId) -> bool {
        let (mut states, now) = (self.states.borrow_mut(), self.peers.get_time());
        let (state, control) = (states.entry(partition).or_default(), &self.reference.control);
        let is_isolated = self.peers.is_isolated() && !state.is_forced;
        if state.leader_time.is_none_or(|time| now > time + MAX_FAILOVER_DURATION) {
            (state.outage_end_time, state.requirements) = (Some(now), None);
            state.minority_start_time = None;
            if is_isolated {
                return false;
            }
        }
        if !is_isolated {
            state.leader_time = Some(now);
        }
        let can_reach_majority = control.can_reach_majority();
        if let Some(end_time) = state.outage_end_time {
            let requires_majority = can_reach_majority
                || now < end_time + Control::ANSWER_TIMEOUT
                || !(state.is_forced || control.has_traded_in_minority(partition, end_time));
            if !control.poll_synchronization(Some(partition), end_time, requires_majority) {
                return false;
            }
            state.outage_end_time = None;
        }
        if can_reach_majority {
            (state.minority_start_time, state.is_forced) = (None, false);
            control.set_minority_trading(partition, false);
        } else if now >= *state.minority_start_time.get_or_insert(now) + MIN_MINORITY_DURATION {
            control.set_minority_trading(partition, true);
        }
        if !is_isolated {
            control.declare_synchronized(partition, now + MAX_FAILOVER_DURATION);
        }
        true
    }

    /// Returns whether the leader of `partition` in `term` may act on `ledger`.
    pub fn check_ledger(&self, partition: PartitionId, term: u64, ledger: &Ledger) -> bool {
        if !self.observe_leader(partition) {
            return false;
        }
        let (control, mut states) = (&self.reference.control, self.states.borrow_mut());
        let required = &mut states.entry(partition).or_default().requirements;
        required.take_if(|required| required.0 != term);
        let (_, required_version, changes) = required.get_or_insert_with(|| {
            (term, control.get_version(), self.reference.list_unrecorded_restrictions())
        });
        changes.retain(|&change| !ledger.get_restrictions().includes_change(change));
        let version = ledger.protection.get_reference_version(self.reference.cluster_id);
        // The control group's own records have versions too, which no ledger copies.
        if control.list_changes(version, 1).is_empty() {
            *required_version = 0;
        }
        version >= *required_version && changes.is_empty()
    }
}
