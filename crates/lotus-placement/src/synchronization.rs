//! Establishes that a node has the records that a majority had at some time.

use super::Control;
use super::message::Message;
use super::mirror::Request;
use lotus_runtime::Time;
use lotus_transport::{CONTROL_GROUP, GroupId, WallTimeEstimate};
use lotus_types::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const QUERY_INTERVAL: Duration = Duration::from_millis(50);

/// A node's answer to [`Message::StateQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StateAnswer {
    /// The time of the query, on the clock of its sender.
    pub query_time: u64,
    pub version: u64,
    /// The control group's voters if the node leads it. A forced recovery changes them before the layout.
    pub control_voters: Vec<NodeId>,
    /// See [`Control::declare_synchronized`].
    pub synchronized_partitions: Vec<PartitionId>,
    /// See [`Control::set_minority_trading`].
    pub minority_partitions: BTreeSet<PartitionId>,
    /// See [`Peers::list_wall_times`](lotus_transport::Peers::list_wall_times).
    pub wall_times: BTreeMap<NodeId, WallTimeEstimate>,
    /// See [`Control::add_pending_value`].
    pub pending_values: BTreeSet<Vec<u8>>,
}

/// The state of the exchange of [`Message::StateQuery`] and [`Message::StateAnswer`].
#[derive(Default)]
pub(super) struct Synchronization {
    last_query_time: Option<Time>,
    /// The end of the last absence after which the node has synchronized.
    absence_end_time: Option<Time>,
    /// Each peer's latest answer.
    pub answers: BTreeMap<NodeId, StateAnswer>,
    /// The arguments of [`Control::declare_synchronized`].
    expiry_times: BTreeMap<PartitionId, Time>,
    /// See [`Control::set_minority_trading`].
    minority_partitions: BTreeSet<PartitionId>,
}

fn has_majority(nodes: &[NodeId], is_included: impl Fn(NodeId) -> bool) -> bool {
    2 * nodes.iter().filter(|&&node| is_included(node)).count() > nodes.len()
}

impl Control {
    /// How long a partition waits after an outage for the nodes that it can do without.
    pub const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

    /// Tells the peers that query this node before `expiry_time` that it has everything that a
    /// leader of `partition` needs.
    pub fn declare_synchronized(&self, partition: PartitionId, expiry_time: Time) {
        if let Some(main_shard) = &self.0.main_shard {
            main_shard.send_request(Request::DeclareSynchronized(partition, expiry_time));
        }
        self.0.synchronization.borrow_mut().expiry_times.insert(partition, expiry_time);
    }

    /// Records whether `partition` was trading without a majority when this node last observed it.
    pub fn set_minority_trading(&self, partition: PartitionId, is_in_minority: bool) {
        if let Some(main_shard) = &self.0.main_shard {
            main_shard.send_request(Request::SetMinorityTrading(partition, is_in_minority));
        }
        let partitions = &mut self.0.synchronization.borrow_mut().minority_partitions;
        if is_in_minority {
            partitions.insert(partition);
        } else {
            partitions.remove(&partition);
        }
    }

    /// Returns whether most voters of `partition` have answered since `start_time` that it was
    /// trading without a majority. Fewer can have been absent while the others reached one.
    pub fn has_traded_in_minority(&self, partition: PartitionId, start_time: Time) -> bool {
        let (peers, synchronization) = (&self.0.peers, self.0.synchronization.borrow());
        has_majority(peers.get_placement().get_voters(GroupId(partition.0)), |node| {
            if node == peers.get_local_node() {
                return synchronization.minority_partitions.contains(&partition);
            }
            synchronization.answers.get(&node).is_some_and(|answer| {
                answer.query_time >= start_time.0 && answer.minority_partitions.contains(&partition)
            })
        })
    }

    /// Returns whether most voters of the control group, or most members, are unsuspected.
    pub fn can_reach_majority(&self) -> bool {
        self.includes_majority(|node| !self.0.peers.is_suspected(node))
    }

    fn includes_majority(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        let placement = self.0.peers.get_placement();
        let members = placement.iterate_nodes().filter(|&node| placement.is_member(node));
        has_majority(placement.get_voters(CONTROL_GROUP), &is_included)
            || has_majority(&Vec::from_iter(members), &is_included)
    }

    /// Returns the control group's voters if the node leads it.
    pub(super) fn list_served_voters(&self) -> Vec<NodeId> {
        if let Some(main_shard) = &self.0.main_shard {
            return main_shard.control_voters.borrow().clone();
        }
        let group = self.get_group().filter(|group| group.get_serving_term().is_some());
        group.map(|group| group.get_voters()).unwrap_or_default()
    }

    pub(super) fn create_state_answer(&self, query_time: u64) -> StateAnswer {
        let (peers, synchronization) = (&self.0.peers, self.0.synchronization.borrow());
        let unexpired =
            synchronization.expiry_times.iter().filter(|(_, time)| peers.get_time() <= **time);
        StateAnswer {
            query_time,
            version: self.get_version(),
            control_voters: self.list_served_voters(),
            synchronized_partitions: unexpired.map(|(&partition, _)| partition).collect(),
            minority_partitions: synchronization.minority_partitions.clone(),
            wall_times: peers.list_wall_times(),
            pending_values: self.0.pending_values.borrow().values.clone(),
        }
    }

    /// Returns whether the node has synchronized since it was last isolated or paused, during which
    /// a command confirms a change without it. If not, it queries the peers.
    pub fn poll_return_from_absence(&self) -> bool {
        let Some(end_time) = self.0.peers.find_absence_end_time() else { return false };
        let is_synchronized = self.0.synchronization.borrow().absence_end_time == Some(end_time);
        if is_synchronized {
            return true;
        }
        // Without a majority, the reachable members must answer. Requiring one sends them the query.
        let (peers, placement) = (&self.0.peers, self.0.peers.get_placement());
        let is_unanswered = |node| {
            let answers = &self.0.synchronization.borrow().answers;
            node != peers.get_local_node()
                && placement.is_member(node)
                && !peers.is_suspected(node)
                && answers.get(&node).is_none_or(|answer| answer.query_time < end_time.0)
        };
        let requires_majority =
            self.can_reach_majority() || placement.iterate_nodes().any(is_unanswered);
        if !self.poll_synchronization(None, end_time, requires_majority) {
            return false;
        }
        self.0.synchronization.borrow_mut().absence_end_time = Some(end_time);
        true
    }

    /// Returns whether this node has the records of every reachable peer that
    /// has answered since `start_time`. If `requires_majority`, those must include a majority of
    /// the control group's voters or of all members, or a node that is synchronized for `partition`.
    /// For a `partition` it also waits [`Self::ANSWER_TIMEOUT`] for the pending values of every
    /// member. Until then it queries the peers. It needs no leader of the control group.
    pub fn poll_synchronization(
        &self,
        partition: Option<PartitionId>,
        start_time: Time,
        requires_majority: bool,
    ) -> bool {
        let (peers, local_answer) = (&self.0.peers, self.create_state_answer(start_time.0));
        let (placement, now) = (peers.get_placement(), peers.get_time());
        let Synchronization { last_query_time, answers, .. } =
            &mut *self.0.synchronization.borrow_mut();
        let find_answer = |node| match node == peers.get_local_node() {
            true => Some(&local_answer),
            false => answers.get(&node).filter(|answer| answer.query_time >= start_time.0),
        };
        let is_included =
            |node| find_answer(node).is_some_and(|answer| answer.version <= local_answer.version);
        let is_synchronized = |answer: &StateAnswer| {
            partition.is_some_and(|id| answer.synchronized_partitions.contains(&id))
        };
        let is_sufficient = |answer: &StateAnswer| {
            is_synchronized(answer) || has_majority(&answer.control_voters, is_included)
        };
        let is_source =
            |node| !peers.is_suspected(node) && find_answer(node).is_some() && !is_included(node);
        let members = || placement.iterate_nodes().filter(|&node| placement.is_member(node));
        let has_pending_values = partition.is_none()
            || now >= start_time + Self::ANSWER_TIMEOUT
            || members().all(|node| find_answer(node).is_some())
            || members().filter_map(find_answer).any(is_synchronized);
        if has_pending_values
            && (!requires_majority
                || self.includes_majority(is_included)
                || members()
                    .filter(|&node| is_included(node))
                    .filter_map(find_answer)
                    .any(is_sufficient))
            && !members().any(is_source)
        {
            return true;
        }
        if last_query_time.is_none_or(|time| time < start_time || now >= time + QUERY_INTERVAL) {
            *last_query_time = Some(now);
            let query = Message::StateQuery { query_time: now.0 };
            peers.iterate_remote_nodes().for_each(|node| query.send(peers, node));
        }
        false
    }
}
