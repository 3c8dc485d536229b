//! Establishes that a node has the records that a majority had at some time.

use super::Control;
use super::message::Message;
use lotus_runtime::Time;
use lotus_transport::CONTROL_GROUP;
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

const QUERY_INTERVAL: Duration = Duration::from_millis(50);

/// The state of the exchange of [`Message::StateQuery`] and [`Message::StateAnswer`].
#[derive(Default)]
pub(super) struct Synchronization {
    last_query_time: Option<Time>,
    /// Each peer's latest answer: the local time of its query, and the peer's version.
    pub answers: BTreeMap<NodeId, (Time, u64)>,
}

impl Control {
    /// Returns whether this node has the records and [days](lotus_transport::VenueDays) that a
    /// majority of the control group's voters, or of all members, had at or after `start_time`.
    /// If not, it queries the peers. It needs no leader of the control group.
    pub fn poll_synchronization(&self, start_time: Time) -> bool {
        let (peers, version) = (&self.0.peers, self.get_version());
        let (placement, now) = (peers.get_placement(), peers.get_time());
        let Synchronization { last_query_time, answers } =
            &mut *self.0.synchronization.borrow_mut();
        let find_version = |node| match node == peers.get_local_node() {
            true => Some(version),
            false => {
                answers.get(&node).filter(|answer| answer.0 >= start_time).map(|answer| answer.1)
            }
        };
        let has_majority = |nodes: &[NodeId]| {
            let is_included =
                |&&node: &&NodeId| find_version(node).is_some_and(|other| other <= version);
            2 * nodes.iter().filter(is_included).count() > nodes.len()
        };
        let members =
            Vec::from_iter(placement.iterate_nodes().filter(|&node| placement.is_member(node)));
        let is_source = |node| !peers.is_suspected(node) && find_version(node) > Some(version);
        if (has_majority(placement.get_voters(CONTROL_GROUP)) || has_majority(&members))
            && !members.iter().copied().any(is_source)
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
