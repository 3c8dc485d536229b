//! Lets a login skip the partitions that its session has never used (`journal/partition-usage.md`).
//!
//! A session's *usage register* holds a superset of the partitions in which any earlier connection
//! has had, or can still have, an effect. Three rules keep that true:
//!
//! 1. A login *opens* the register: it reads the set, replaces it with all partitions, and fences
//!    the earlier logins there.
//! 2. Until that is complete, it sends requests only to partitions that already have one.
//! 3. When its connection has ended, it *closes* the register: it removes the partitions that it
//!    knew to be unused, from the register or from an attach, and to which it sent no request.

use super::member::Member;
use super::register::{COPY_COUNT, Completion, Register};
use lotus_ledger::{CheckpointReply, RegisterKind, UsedPartitions};
use lotus_options::PlantedBug;
use lotus_runtime::Time;
use lotus_types::PartitionId;
use std::time::Duration;

/// A login that has not opened its register after this long attaches everywhere.
const OPEN_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct Usage {
    register: Register,
    is_open: bool,
    open_deadline: Time,
}

impl Member {
    /// Starts to open the register, unless it would cost no less than attaching everywhere.
    pub fn open_usage(&mut self) {
        if self.gateway.get_partition_count() <= COPY_COUNT {
            return self.queue_attaches();
        }
        let register = Register::new(
            &self.gateway,
            (self.session, self.login),
            RegisterKind::Usage,
            UsedPartitions::create_full().0,
        );
        let open_deadline = self.get_time() + OPEN_TIMEOUT;
        self.usage = Some(Box::new(Usage { register, is_open: false, open_deadline }));
        self.poll_usage();
    }

    /// Returns whether a request may go to a partition that the session has not used.
    pub fn can_use_new_partition(&self) -> bool {
        self.usage.as_ref().is_none_or(|usage| usage.is_open) && self.has_started
            || self.gateway.options.has_bug(PlantedBug::UsePartitionBeforeOpen)
    }

    /// Repeats an unfinished opening on the streams that have changed.
    pub fn poll_usage(&mut self) {
        let Some(mut usage) = self.usage.take_if(|usage| !usage.is_open) else { return };
        let poll_time = usage.register.poll(&self.gateway);
        self.request_timer(poll_time);
        if self.get_time() >= usage.open_deadline {
            usage.open_deadline = Time::MAX;
            self.queue_attaches();
        }
        self.usage = Some(usage);
    }

    pub fn handle_usage_reply(&mut self, from: PartitionId, reply: CheckpointReply) {
        let Some(usage) = &mut self.usage else { return };
        let Some(Completion::Read(data)) = usage.register.handle_reply(from, reply) else { return };
        usage.is_open = true;
        let partitions = (0..self.gateway.get_partition_count()).map(PartitionId);
        let mut used = UsedPartitions(data);
        // A forced recovery can lose a write of the register. The client's positions may reveal it.
        if partitions.clone().any(|id| !used.contains(id) && self.get_attachment(id).has_reports())
        {
            used = UsedPartitions::create_full();
        }
        let mut needs_attach = false;
        for partition in partitions {
            if !self.get_attachment(partition).is_idle() {
                self.advance(partition);
            } else if used.contains(partition) || self.has_missed_fork(partition) {
                needs_attach = true;
            } else {
                self.get_attachment(partition).is_unused = true;
                self.announce_replay_complete(partition);
            }
        }
        if needs_attach {
            self.queue_attaches();
        }
    }

    /// Closes the register, after which no request may be sent. If the write is lost, the next
    /// login attaches everywhere.
    pub fn close_usage(&mut self) {
        let Some(mut usage) = self.usage.take_if(|usage| usage.is_open) else { return };
        let has_bug = self.gateway.options.has_bug(PlantedBug::CloseWithoutRequestsInFlight);
        let flags = self.attachments.iter().map(|attachment| {
            !attachment.is_unused && (!has_bug || attachment.has_reports() || attachment.is_idle())
        });
        usage.register.start_write(UsedPartitions::from_iter(flags).0.into());
        usage.register.poll(&self.gateway);
    }

    fn queue_attaches(&self) {
        self.gateway.attach_queue.borrow_mut().push(self.session);
        self.gateway.router.wake();
    }
}
