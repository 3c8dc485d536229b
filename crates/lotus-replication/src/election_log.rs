//! Counts the elections that a replica wins, and explains them in the node's timeline.

use std::time::Duration;

use lotus_runtime::{Counter, CounterFamily, System, Time, TurnLength};

use lotus_transport::{CONTROL_GROUP, GroupId, Peers};
use lotus_types::NodeId;

const ELECTIONS: CounterFamily =
    CounterFamily { name: "elections", label: "kind", help: "Elections that this node has won" };

/// How long after a pause a node may still be finding out what has failed during it.
const MAX_NOTICE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct ElectionLog {
    system: System,
    peers: Peers,
    group: GroupId,
    group_name: String,
    last_leader: Option<NodeId>,
    /// When and why `last_leader` failed, while this replica has no other.
    loss: Option<(Time, String)>,
    startup_count: Counter,
    handover_count: Counter,
    failover_count: Counter,
}

impl ElectionLog {
    pub fn new(system: &System, peers: &Peers, group: GroupId) -> Self {
        let register_counter = |kind| system.get_metrics().register_counter(&ELECTIONS, kind);
        Self {
            system: system.clone(),
            peers: peers.clone(),
            group,
            group_name: match group {
                CONTROL_GROUP => "the control group".to_owned(),
                GroupId(id) => format!("partition {id}"),
            },
            last_leader: None,
            loss: None,
            startup_count: register_counter("startup"),
            handover_count: register_counter("handover"),
            failover_count: register_counter("failover"),
        }
    }

    /// `is_handover` tells whether the previous leader asked this replica to campaign in this term.
    pub fn handle_leader_change(&mut self, leader: Option<NodeId>, is_handover: bool) {
        let (now, local_node) = (self.system.get_time(), self.peers.get_local_node());
        let previous = self.last_leader;
        let loss = self.loss.take().or_else(|| Some(self.describe_loss(previous?, now)));
        let Some(leader) = leader else { return self.loss = loss };
        self.last_leader = Some(leader);
        if leader != local_node {
            if previous == Some(local_node) {
                // Few reductions in a long turn mean that the host has withheld the CPU.
                let TurnLength { duration, reduction_count, .. } = self.system.get_longest_turn();
                tracing::info!(group = self.group.0, successor = leader.0, longest_turn = ?duration, reduction_count, "no longer leading");
            }
            return;
        }
        let (counter, kind, cause) = match previous.zip(loss) {
            None => (&self.startup_count, "election", "the first leader since the start".into()),
            Some((NodeId(previous), _)) if is_handover => {
                (&self.handover_count, "handover", format!("node {previous} handed over"))
            }
            Some((_, (loss_time, cause))) => {
                let cause = format!("{cause}; {}", self.describe_outage(loss_time, now));
                (&self.failover_count, "failover", cause)
            }
        };
        counter.increment();
        let summary = format_args!("Node {} leads {}", leader.0, self.group_name);
        self.system.record_event(kind, summary, cause);
    }

    /// A node cannot date a loss that it notices on resuming from a pause.
    fn describe_outage(&self, loss_time: Time, now: Time) -> String {
        match self.peers.get_last_pause() {
            Some((start, end)) if start < loss_time && loss_time < end + MAX_NOTICE_DELAY => {
                format!("outage {:.1?} at most, as this node was paused", now - start)
            }
            _ => format!("outage {:.1?}", now - loss_time),
        }
    }

    /// A leader steps down only some time after a majority of the voters was last in contact.
    fn estimate_last_quorum_time(&self, now: Time) -> Time {
        let get_contact_time = |&node| match node == self.peers.get_local_node() {
            true => now,
            false => self.peers.estimate_last_contact(node),
        };
        let placement = self.peers.get_placement();
        let mut times =
            Vec::from_iter(placement.get_voters(self.group).iter().map(get_contact_time));
        times.sort_unstable();
        times.iter().rev().nth(times.len() / 2).copied().unwrap_or(now)
    }

    fn describe_loss(&self, leader: NodeId, now: Time) -> (Time, String) {
        let NodeId(id) = leader;
        if leader == self.peers.get_local_node() {
            (self.estimate_last_quorum_time(now), format!("node {id} had lost its quorum"))
        } else if self.peers.is_suspected(leader) {
            let cause = format!("lost node {id}: {}", self.peers.describe_suspicion(leader));
            (now - self.peers.estimate_detection_delay(leader), cause)
        } else if self.peers.is_late(leader) {
            let cause = format!("node {id} stopped answering on a busy link");
            (now - self.peers.estimate_detection_delay(leader), cause)
        } else {
            (now, format!("node {id} stopped leading"))
        }
    }
}
