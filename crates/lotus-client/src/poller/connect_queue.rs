//! The machines of a poller that wait to open a connection, and the pace at which they may.
//!
//! Only the connection attempt waits here. A queued machine's other timers keep running.

use super::attempts::AttemptWindow;
use crate::{ReconnectPriority, StateMachine};
use std::{cmp::Reverse, collections::BTreeMap};

/// Machines without a request connect at this interval, so that the other gateways keep their
/// latency after one has failed (`journal/client-failover.md`).
const IDLE_CONNECT_INTERVAL_NS: u64 = 500_000;

/// The order of the queue. The fields are compared from the first to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    priority: ReconnectPriority,
    /// The logarithm of the request count, so that few requests change the key.
    activity: Reverse<Option<u32>>,
    arrival_number: u64,
}

impl QueueKey {
    fn new(machine: &impl StateMachine, arrival_number: u64) -> Option<Self> {
        let activity = Reverse(machine.count_requests_since_disconnect().checked_ilog2());
        Some(Self { priority: machine.get_reconnect_priority()?, activity, arrival_number })
    }
}

#[derive(Debug, Default)]
pub(super) struct ConnectQueue {
    machine_indexes: BTreeMap<QueueKey, usize>,
    arrival_count: u64,
    next_idle_connect_time: u64,
    pub attempts: AttemptWindow,
}

impl ConnectQueue {
    pub fn is_empty(&self) -> bool {
        self.machine_indexes.is_empty()
    }

    /// Adds the machine at `index` or, if it has a `key`, moves it to its current priority. Returns
    /// `None` if it needs no connection, and is therefore not in the queue.
    pub fn update_machine(
        &mut self,
        index: usize,
        machine: &impl StateMachine,
        key: Option<QueueKey>,
    ) -> Option<QueueKey> {
        self.arrival_count += 1;
        let new_key =
            QueueKey::new(machine, key.map_or(self.arrival_count, |it| it.arrival_number));
        if new_key != key {
            key.map(|key| self.machine_indexes.remove(&key));
            self.machine_indexes.extend(new_key.map(|key| (key, index)));
        }
        new_key
    }

    /// Removes the first machine and returns its index, if it may connect at `now`.
    pub fn pop_due_machine(&mut self, now: u64) -> Option<usize> {
        let entry = self.machine_indexes.first_entry().filter(|_| !self.attempts.is_full(now))?;
        if entry.key().priority != ReconnectPriority::Busy && now < self.next_idle_connect_time {
            return None;
        }
        self.next_idle_connect_time = now + IDLE_CONNECT_INTERVAL_NS;
        Some(entry.remove())
    }
}
