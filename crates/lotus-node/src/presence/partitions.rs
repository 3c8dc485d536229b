//! What the state of the hosted partitions means for cancel on disconnect.
//!
//! While commits are slow, a login waits for its attach without a lease, and its session's cancel waits too.
//! After a long stall or time without a leader, any grace period may have ended. Such a partition accepts no
//! request and makes no transition until its leader has proposed the cancels that are due. An isolated
//! leader cannot know which are, so it waits if any session has protected orders. A standby's gate
//! opens only after its leader's, because it can succeed that leader at any time.

use super::availability::LONG_OUTAGE_MS;
use super::{Presence, PresenceOptions};
use crate::reference::is_forced_voter;
use lotus_frames::{Milliseconds, PresenceMessage};
use lotus_ledger::{Ledger, SessionRecord};
use lotus_transport::GroupId;
use lotus_types::{NodeId, PartitionId};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

/// Half the latency at which the gateways fence their streams, and send no attach meanwhile.
const MAX_COMMIT_LATENCY_MS: Milliseconds = 250;
/// How often a standby with a closed gate asks its leader.
const QUERY_INTERVAL_MS: Milliseconds = 10;
/// The first cluster version with [`PresenceMessage::QueryGate`].
const QUERY_VERSION: u16 = 5;

/// The partitions whose cancels have been logged in time, as far as this node knows.
#[derive(Clone, Default)]
pub(crate) struct DisconnectGate(Rc<RefCell<BTreeSet<PartitionId>>>);

impl DisconnectGate {
    /// Returns whether the leader with `ledger` may accept requests.
    pub fn check_ledger(&self, partition: PartitionId, ledger: &Ledger) -> bool {
        if ledger.sessions.get_report_count() == 0 {
            self.set_open(partition, true);
        }
        self.is_open(partition)
    }

    pub(super) fn is_open(&self, partition: PartitionId) -> bool {
        self.0.borrow().contains(&partition)
    }

    pub(super) fn set_open(&self, partition: PartitionId, is_open: bool) {
        let mut partitions = self.0.borrow_mut();
        if is_open {
            partitions.insert(partition)
        } else {
            partitions.remove(&partition)
        };
    }
}

#[derive(Default)]
pub(super) struct PartitionSample {
    /// Since when this node has been isolated or seen no leader, and whether that has closed the gate.
    outage: Option<(Milliseconds, bool)>,
    /// The leader that this node has last asked for its gate, and when.
    query: Option<(NodeId, Milliseconds)>,
    /// An entry that this node has proposed and not committed, and when it was first seen.
    waiting_entry: Option<(u64, Milliseconds)>,
    /// Whether that entry, or the previous one, has waited too long.
    is_slow: bool,
}

impl PartitionSample {
    fn record_log(&mut self, [commit_index, last_index]: [u64; 2], now: Milliseconds) {
        let is_late = self.waiting_entry.is_some_and(|it| now - it.1 > MAX_COMMIT_LATENCY_MS);
        if self.waiting_entry.is_some_and(|(index, _)| index > commit_index) {
            self.is_slow |= is_late;
        } else {
            self.waiting_entry = (last_index > commit_index).then_some((last_index, now));
            self.is_slow = is_late && self.waiting_entry.is_some();
        }
    }
}

impl Presence {
    /// Returns whether slow commits may keep a connection of `record`'s session from attaching. Otherwise
    /// a waiting login defers nothing, because it may be refused.
    pub(super) fn defer_cancel(&mut self, record: &SessionRecord, time: Milliseconds) -> bool {
        self.slow_commit_time.is_some_and(|slow_time| time < slow_time + LONG_OUTAGE_MS)
            && self.leases.defer_cancel(record.session, record.get_login(), time)
    }

    /// Must follow each change of a leader, because a node may follow one only between two samples.
    /// After a stall, it must precede the frames.
    pub(super) fn sample_closed_partitions(&mut self) {
        let (PresenceOptions { partitions, gate, .. }, now) = (&self.options, self.get_time());
        if self.has_stalled(now)
            || partitions.list_partitions().iter().any(|partition| !gate.is_open(partition.id))
        {
            self.sample_partitions(now);
        }
    }

    fn has_stalled(&self, now: Milliseconds) -> bool {
        self.sample_time.is_some_and(|time| now - time >= LONG_OUTAGE_MS)
    }

    /// Updates the gate and `slow_commit_time`.
    pub(super) fn sample_partitions(&mut self, now: Milliseconds) {
        let (may_cancel, has_stalled) = (self.may_cancel_here(), self.has_stalled(now));
        self.sample_time = may_cancel.then_some(now);
        let (peers, gate) = (&self.options.peers, &self.options.gate);
        let mut previous = std::mem::take(&mut self.samples);
        for partition in self.options.partitions.list_partitions() {
            let (id, group) = (partition.id, &partition.group);
            let mut sample = previous.remove(&id).unwrap_or_default();
            let mut close_gate = || {
                gate.set_open(id, false);
                self.watches.remove(&id);
                // A leader that has kept its term reads the gate only in a poll.
                partition.request_market_poll();
            };
            if has_stalled {
                close_gate();
            }
            match peers.get_leader(GroupId(id.0)).filter(|_| !peers.is_isolated()) {
                None => {
                    let (since, was_long) = sample.outage.unwrap_or((now, false));
                    let is_long = now - since >= LONG_OUTAGE_MS;
                    sample =
                        PartitionSample { outage: Some((since, is_long)), ..Default::default() };
                    if is_long && !was_long {
                        close_gate();
                    }
                }
                Some((leader, _)) if leader == peers.get_local_node() => {
                    sample.outage = None;
                    sample.record_log([group.get_commit_index(), group.get_last_index()], now);
                    if sample.is_slow {
                        self.slow_commit_time = Some(now);
                    }
                }
                Some((leader, _)) => {
                    sample = PartitionSample { query: sample.query, ..Default::default() };
                    let is_recent = |(node, time)| node == leader && now - time < QUERY_INTERVAL_MS;
                    if peers.get_cluster_version() < QUERY_VERSION {
                        gate.set_open(id, true);
                    } else if may_cancel
                        && !gate.is_open(id)
                        && !sample.query.is_some_and(is_recent)
                    {
                        sample.query = Some((leader, now));
                        self.send_message([leader], &PresenceMessage::QueryGate(id, now));
                    }
                }
            }
            // A forced survivor is isolated until the empty nodes run, and all timeouts restart then.
            if !may_cancel || peers.is_isolated() && is_forced_voter(&partition, peers) {
                gate.set_open(id, true);
            }
            self.samples.insert(id, sample);
        }
        // A replica that returns to this node starts with a closed gate.
        previous.into_keys().for_each(|id| gate.set_open(id, false));
    }
}
