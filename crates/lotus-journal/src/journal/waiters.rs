//! The groups of one shard that wait for the log.

use std::collections::{BTreeMap, VecDeque};

use lotus_runtime::{Histogram, System, Time, Waker};

use crate::{GroupId, Ticket};

struct PendingAppend {
    ticket: Ticket,
    group: GroupId,
    time: Time,
}

pub(super) struct Waiters {
    pub subscribers: BTreeMap<GroupId, Waker>,
    /// The appends that are not durable, oldest first.
    pending_appends: VecDeque<PendingAppend>,
    /// From an append until it is durable, which includes the wait for earlier writes.
    append_latency: Histogram,
}

impl Waiters {
    pub fn new(system: &System) -> Self {
        Self {
            subscribers: BTreeMap::new(),
            pending_appends: VecDeque::with_capacity(1024),
            append_latency: system.get_metrics().register_stage("journal_append"),
        }
    }

    pub fn add_append(&mut self, ticket: Ticket, group: GroupId, time: Time) {
        self.pending_appends.push_back(PendingAppend { ticket, group, time });
    }

    /// Wakes the group of each append up to `durable_ticket`.
    pub fn complete_appends(&mut self, durable_ticket: Ticket, now: Time) {
        while let Some(append) =
            self.pending_appends.pop_front_if(|append| append.ticket <= durable_ticket)
        {
            self.append_latency.record_interval(append.time, now);
            self.wake_group(append.group);
        }
    }

    pub fn wake_group(&self, group: GroupId) {
        if let Some(waker) = self.subscribers.get(&group) {
            waker.wake();
        }
    }
}
