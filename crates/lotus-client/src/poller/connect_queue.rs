//! The machines of a poller that wait to open a connection, and the pace at which they may.
//!
//! Only the connection attempt waits here. A queued machine's other timers keep running.

use super::attempts::AttemptWindow;
use crate::{ReconnectPriority, StateMachine, machine::MILLISECOND};
use std::{cmp::Reverse, collections::BTreeMap};

/// Machines without a request connect as slowly as these limits allow, because their logins delay
/// the other members' orders (`journal/client-failover.md`).
const MAX_IDLE_INTERVAL_NS: u64 = 2 * MILLISECOND;
/// A queue should be empty after this time, unless that needs an interval below the next value.
const TARGET_DRAIN_TIME_NS: u64 = 500 * MILLISECOND;
const MIN_IDLE_INTERVAL_NS: u64 = MILLISECOND / 2;
/// This limit overrides that interval.
const MAX_DRAIN_TIME_NS: u64 = 3000 * MILLISECOND;

/// Returns the time between idle machines' connections, for a queue of `queue_length` machines.
fn compute_idle_interval(queue_length: u64) -> u64 {
    (TARGET_DRAIN_TIME_NS / queue_length)
        .clamp(MIN_IDLE_INTERVAL_NS, MAX_IDLE_INTERVAL_NS)
        .min(MAX_DRAIN_TIME_NS / queue_length)
}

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
    /// The greatest length since the queue was last empty.
    peak_length: usize,
    next_idle_connect_time: u64,
    pub attempts: AttemptWindow,
}

impl ConnectQueue {
    /// Adds the machine at `index` or, if it has a `key`, moves it to its current priority. Returns
    /// `None` if it needs no connection, and is therefore not in the queue.
    pub fn update_machine(
        &mut self,
        index: usize,
        machine: &impl StateMachine,
        key: Option<QueueKey>,
    ) -> Option<QueueKey> {
        self.arrival_count += 1;
        if self.machine_indexes.is_empty() {
            self.peak_length = 0;
        }
        let new_key =
            QueueKey::new(machine, key.map_or(self.arrival_count, |it| it.arrival_number));
        if new_key != key {
            key.map(|key| self.machine_indexes.remove(&key));
            self.machine_indexes.extend(new_key.map(|key| (key, index)));
            self.peak_length = self.peak_length.max(self.machine_indexes.len());
        }
        new_key
    }

    /// Returns when the first machine may connect, if there is one.
    pub fn get_next_connect_time(&self) -> Option<u64> {
        let (key, _) = self.machine_indexes.first_key_value()?;
        let is_busy = key.priority == ReconnectPriority::Busy;
        let earliest_time = if is_busy { 0 } else { self.next_idle_connect_time };
        Some(earliest_time.max(self.attempts.get_opening_time()))
    }

    /// Removes the first machine and returns its index, if it may connect at `now`.
    pub fn pop_due_machine(&mut self, now: u64) -> Option<usize> {
        self.get_next_connect_time().filter(|&time| time <= now)?;
        // A wait ends up to a millisecond late, which the following intervals make up for.
        let start_time = self.next_idle_connect_time.clamp(now.saturating_sub(MILLISECOND), now);
        self.next_idle_connect_time = start_time + compute_idle_interval(self.peak_length as u64);
        self.machine_indexes.pop_first().map(|(_, index)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ConnectionId, Credentials, SessionOptions, SessionState};
    use lotus_types::{Secret, SessionId, Timestamp};

    #[test]
    fn spreads_few_idle_machines_and_connects_many_within_three_seconds() {
        let credentials = Credentials { session: SessionId(1), secret: Secret([0; 32]) };
        let options = SessionOptions::new([([127, 0, 0, 1], 1).into()], credentials);
        let mut session = SessionState::new(options, None, 0, Timestamp(0));
        session.connect(0);
        session.handle_close(0, ConnectionId(1), &mut Vec::new());

        let actual_ms = [1, 101, 1000, 4000, 15_000].map(|machine_count| {
            let (mut queue, mut now) = (ConnectQueue::default(), 0);
            (0..machine_count).for_each(|index| _ = queue.update_machine(index, &session, None));
            while let Some(time) = queue.get_next_connect_time() {
                now = time;
                queue.pop_due_machine(now).unwrap();
            }
            now.div_ceil(MILLISECOND)
        });

        assert_eq!(actual_ms, [0, 200, 500, 2000, 3000]);
    }
}
