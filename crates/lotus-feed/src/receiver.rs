//! The process that takes the scheduler's output from the queues, and tells it what has readers.
//!
//! While output for readers keeps arriving it polls with a timer, so the scheduler makes no system
//! call and each subscriber gets one send per interval. After a pause it arms the signal instead, and
//! takes the output of channels without readers in large batches.

use crate::FeedServer;
use crate::fan_out::FanOut;
use crate::link::{NodeReport, REPORT_INTERVAL};
use lotus_frames::LineBacklog;
use lotus_partition::{FeedConsumer, Interests};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_types::{FirmId, PartitionId};
use rtrb::{Consumer, Producer};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// The polling interval grows with the number of sends that a poll causes. A wakeup costs about
/// 20 µs and a send 7 µs (`journal/feed-thread.md`).
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(400);
const POLL_INTERVAL_PER_READER: Duration = Duration::from_micros(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Polling ends this long after the last item that had a reader.
const POLL_DURATION: Duration = Duration::from_millis(2);
/// A topic stays published for this long without a reader, so that reconnecting in a loop does not
/// make the scheduler start it again and again.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// Output that the scheduler publishes only on demand.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Itch(PartitionId),
    DropCopy(FirmId),
}

/// Keeps a [`Topic`] published.
pub(crate) type Lease = Rc<()>;

/// The queues of one publisher.
pub(crate) struct ShardQueues {
    pub items: FeedConsumer,
    pub reports: Consumer<NodeReport>,
    pub interests: Producer<Arc<Interests>>,
    pub backlogs: Producer<(PartitionId, LineBacklog)>,
    /// From its latest report.
    pub is_disk_hung: bool,
}

pub(crate) struct Inbox {
    /// Indexed by shard.
    shards: Vec<ShardQueues>,
    /// Each with the time at which it was last seen in use.
    leases: BTreeMap<Topic, (Lease, Time)>,
    has_unsent_interests: bool,
    poll_end_time: Time,
    /// The readers that the last items woke.
    reader_count: usize,
    fan_out: FanOut,
}

impl Inbox {
    pub fn new(shards: Vec<ShardQueues>) -> Self {
        let (leases, has_unsent_interests, poll_end_time, reader_count, fan_out) =
            Default::default();
        Self { shards, leases, has_unsent_interests, poll_end_time, reader_count, fan_out }
    }

    fn expire_leases(&mut self, now: Time) {
        self.leases.retain(|_, (lease, use_time)| {
            if Rc::strong_count(lease) > 1 {
                *use_time = now;
            }
            let is_expired = now >= *use_time + LEASE_TIMEOUT;
            self.has_unsent_interests |= is_expired;
            !is_expired
        });
    }

    fn send_interests(&mut self) {
        if !self.has_unsent_interests {
            return;
        }
        let mut interests = Interests::default();
        for &topic in self.leases.keys() {
            match topic {
                Topic::Itch(partition) => interests.itch_partitions.insert(partition),
                Topic::DropCopy(firm) => interests.firms.insert(firm),
            };
        }
        let interests = Arc::new(interests);
        self.has_unsent_interests = false;
        for shard in &mut self.shards {
            self.has_unsent_interests |= shard.interests.push(interests.clone()).is_err();
        }
    }

    pub fn is_disk_hung(&self) -> bool {
        self.shards.iter().any(|shard| shard.is_disk_hung)
    }
}

impl FeedServer {
    /// Makes the output of `partition` wake this thread, until its channel has no cursor.
    pub(crate) fn watch_channel(&self, partition: PartitionId) {
        self.signal.set_watched(partition, true);
        self.inbox.borrow_mut().poll_end_time = self.system.get_time() + POLL_DURATION;
        self.receiver.wake();
    }

    /// Passes `backlog` to the scheduler for the other voters. Returns false if its queue is full.
    pub(crate) fn send_backlog(&self, partition: PartitionId, backlog: LineBacklog) -> bool {
        let queues =
            &mut self.inbox.borrow_mut().shards[self.layout.get_partition_shard(partition)];
        queues.backlogs.push((partition, backlog)).is_ok()
    }

    pub(crate) fn acquire_lease(&self, topic: Topic) -> Lease {
        let Inbox { leases, has_unsent_interests, .. } = &mut *self.inbox.borrow_mut();
        let (lease, use_time) = leases.entry(topic).or_insert_with(|| {
            *has_unsent_interests = true;
            self.receiver.wake();
            Default::default()
        });
        *use_time = self.system.get_time();
        lease.clone()
    }

    /// Applies the scheduler's latest report, before a heartbeat claims that a replica is current.
    pub(crate) fn receive_report(&self) {
        if self.inbox.borrow().shards.iter().any(|shard| !shard.reports.is_empty()) {
            self.receive_output();
        }
    }

    /// Applies everything that the scheduler has published so far. A reader calls it before it
    /// answers a request, so the answer reflects every acknowledgement that this node has sent.
    pub(crate) fn receive_output(&self) {
        let inbox = &mut *self.inbox.borrow_mut();
        let mut changed_streams = Vec::new();
        for (shard, queues) in inbox.shards.iter_mut().enumerate() {
            // The report is taken first, so the items that preceded it are applied before it counts.
            let report = std::iter::from_fn(|| queues.reports.pop().ok()).last();
            queues.items.take_items(|PartitionId(index), item| {
                self.channels[usize::from(index)].apply_item(item, &mut changed_streams);
            });
            if let Some(report) = report {
                queues.is_disk_hung = report.is_disk_hung;
                self.apply_report(shard, report);
            }
        }
        let reader_count = inbox.fan_out.wake_readers(changed_streams, self.system.get_time());
        if reader_count > 0 {
            inbox.reader_count = reader_count;
            inbox.poll_end_time = self.system.get_time() + POLL_DURATION;
        }
    }

    fn apply_report(&self, shard: usize, report: NodeReport) {
        for channel in
            self.channels.iter().filter(|it| self.layout.get_partition_shard(it.id) == shard)
        {
            let replica = report.replicas.iter().find(|replica| replica.partition == channel.id);
            channel.report.set(replica.map(|&replica| (replica, report.time)));
        }
        if shard == 0 {
            let get_table = |report: &NodeReport| report.logins.as_ref().map(Arc::as_ptr);
            if self.report.borrow().as_ref().map(get_table) != Some(get_table(&report)) {
                self.login_revision.update(|revision| revision + 1);
            }
            self.report.replace(Some(report));
        }
    }
}

pub(crate) struct Receiver {
    server: Rc<FeedServer>,
    next_expiry_time: Time,
}

impl Receiver {
    pub fn new(server: Rc<FeedServer>) -> Self {
        Self { server, next_expiry_time: Time::ZERO }
    }
}

impl Process for Receiver {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (server, now) = (&self.server, context.get_time());
        let was_armed = server.signal.is_armed();
        server.receive_output();
        server.history.poll_sources();
        let mut inbox = server.inbox.borrow_mut();
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + LEASE_TIMEOUT / 10;
            inbox.expire_leases(now);
            // Only cursors share a channel with the server.
            for channel in server.channels.iter().filter(|channel| Rc::strong_count(channel) == 1) {
                server.signal.set_watched(channel.id, false);
            }
        }
        inbox.send_interests();
        let is_idle = now >= inbox.poll_end_time && !inbox.fan_out.has_waiting_streams();
        server.signal.set_armed(is_idle);
        let interval = match is_idle && was_armed {
            true => REPORT_INTERVAL * 4,
            false => MAX_POLL_INTERVAL
                .min(MIN_POLL_INTERVAL + POLL_INTERVAL_PER_READER * inbox.reader_count as u32),
        };
        context.set_timer(now + interval);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
