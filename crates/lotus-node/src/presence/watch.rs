//! Turns expired leases into commands of the partitions that this node leads.

use super::{Presence, SLICE_LENGTH};
use lotus_ledger::{Command, Ledger, ProtectionCommand};
use lotus_runtime::Time;
use lotus_types::SessionId;
use std::collections::VecDeque;
use std::time::Duration;

/// A command takes no further session once it has this many orders, because the partition's other
/// commands wait for it.
const ORDERS_PER_COMMAND: u64 = 2048;
/// The least time between two commands of a partition, each of which scans its books.
const COMMAND_INTERVAL: Duration = Duration::from_millis(20);

/// The progress in one term of one partition.
pub(super) struct Watch {
    term: u64,
    /// A session may have attached at the previous leader just before this term.
    earliest_cancel_time: Time,
    /// Sessions whose leases have expired.
    expired: VecDeque<SessionId>,
    next_command_time: Time,
    /// The next session record of the current scan.
    scan_index: usize,
    next_scan_time: Time,
}

impl Presence {
    /// Does one slice of work in each partition, and returns whether more remains.
    pub(super) fn advance_watches(&mut self, expired: &[SessionId], now: Time) -> bool {
        let (mut previous, mut has_work) = (std::mem::take(&mut self.watches), false);
        for partition in self.options.partitions.list_partitions() {
            let id = partition.id;
            partition.propose_commands(|term, ledger| {
                let mut watch =
                    previous.remove(&id).filter(|watch| watch.term == term).unwrap_or(Watch {
                        term,
                        earliest_cancel_time: now + self.options.venue.disconnect_grace_period,
                        expired: VecDeque::new(),
                        next_command_time: now,
                        scan_index: 0,
                        next_scan_time: now,
                    });
                watch.expired.extend(expired.iter().filter(|&&session| {
                    ledger.sessions.get(session).is_some_and(|record| record.is_protected())
                }));
                self.scan_sessions(&mut watch, ledger, now);
                let command = self.end_expired_sessions(&mut watch, ledger, now);
                has_work |= !watch.expired.is_empty() || watch.scan_index > 0;
                self.watches.insert(id, watch);
                command
            });
        }
        has_work
    }

    /// Gives a lease to each protected session that has none, as after a restart, or when the lease
    /// expired while another node led the partition.
    fn scan_sessions(&mut self, watch: &mut Watch, ledger: &Ledger, now: Time) {
        if now < watch.next_scan_time || !self.options.venue.cancel_on_disconnect {
            return;
        }
        let next_index = ledger.sessions.scan_records(watch.scan_index, SLICE_LENGTH, |record| {
            if record.is_protected() && !self.leases.contains(record.session) {
                self.leases.extend_lease(record.session, now + self.timing.closed_lease);
            }
        });
        watch.scan_index = next_index.unwrap_or(0);
        if next_index.is_none() {
            watch.next_scan_time = now + self.timing.connected_lease;
        }
    }

    fn end_expired_sessions(
        &mut self,
        watch: &mut Watch,
        ledger: &Ledger,
        now: Time,
    ) -> Option<Command> {
        let earliest_time = watch.earliest_cancel_time.max(self.earliest_cancel_time);
        let (mut sessions, mut order_count) = (Vec::new(), 0);
        for _ in 0..SLICE_LENGTH {
            let has_capacity = now >= watch.next_command_time && order_count < ORDERS_PER_COMMAND;
            let Some(session) = watch.expired.pop_front_if(|_| has_capacity) else { break };
            if now < earliest_time {
                self.leases.extend_lease(session, earliest_time);
            } else if let Some(record) = ledger.sessions.get(session)
                && record.is_protected()
                && !self.leases.contains(session)
            {
                sessions.push((session, record.epoch));
                order_count += u64::from(record.open_order_count);
            }
        }
        (!sessions.is_empty()).then(|| {
            watch.next_command_time = now + COMMAND_INTERVAL;
            Command::Protection(ProtectionCommand::Disconnect(sessions.into()))
        })
    }
}
