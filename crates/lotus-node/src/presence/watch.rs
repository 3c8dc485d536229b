//! Turns expired leases into commands of the partitions that this node leads.

use super::{Presence, SLICE_LENGTH};
use lotus_frames::{Lease, LeaseState, Milliseconds};
use lotus_gateway::compute_native_timeouts;
use lotus_ledger::{Command, Ledger, ProtectionCommand, SessionRecord};
use lotus_types::SessionId;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

/// A command takes no further session once it has this many orders, because the partition's other
/// commands wait for it.
const ORDERS_PER_COMMAND: u64 = 2048;
const SESSIONS_PER_COMMAND: usize = 512;
/// The least time between two commands of a partition.
const COMMAND_INTERVAL_MS: Milliseconds = 20;
/// A command that was lost or voided is repeated after this.
const RETRY_INTERVAL_MS: Milliseconds = 500;
/// Scans find the orders of a connection whose lease had already expired.
const SCAN_INTERVAL_MS: Milliseconds = 20_000;
/// Limits [`Watch::unapplied`]. Overflow leaves sessions to the next scan.
const MAX_UNAPPLIED_COUNT: usize = 1024;

/// The progress in one term of one partition. It starts with a scan of all sessions.
#[derive(Default)]
pub(super) struct Watch {
    term: u64,
    /// Protected sessions whose leases may have expired.
    candidates: BTreeSet<SessionId>,
    /// Sessions whose leases have expired, each with the last log index then. An entry up to that
    /// index can still give them an order.
    unapplied: VecDeque<(u64, Rc<[SessionId]>)>,
    next_command_time: Milliseconds,
    /// The next session record of the current scan.
    scan_index: usize,
    /// 0 until the first scan is complete.
    next_scan_time: Milliseconds,
}

impl Presence {
    /// Does one slice of work, and returns whether more remains. Only leases that have expired by
    /// `cutoff_time` count as expired. While this node may lack leases, it only opens the gate of
    /// a partition that has nothing to cancel.
    pub(super) fn advance_watches(&mut self, cutoff_time: Milliseconds) -> bool {
        let can_cancel = self.availability.can_cancel(cutoff_time);
        let max_count =
            if can_cancel { (4 * SLICE_LENGTH).div_ceil(self.watches.len().max(4)) } else { 0 };
        let expired = Rc::<[_]>::from(self.leases.take_expired(cutoff_time, max_count));
        let (mut previous, mut has_worked) = (std::mem::take(&mut self.watches), false);
        let mut has_new_watch = false;
        for partition in self.options.partitions.list_partitions() {
            let (id, mut granted) = (partition.id, Vec::new());
            let is_open = self.options.gate.is_open(id);
            partition.propose_commands(|term, ledger| {
                let Some(mut watch) = previous.remove(&id).filter(|watch| watch.term == term)
                else {
                    self.watches.insert(id, Watch { term, ..Watch::default() });
                    has_new_watch |= !is_open;
                    return None;
                };
                let applied =
                    watch.unapplied.pop_front_if(|(index, _)| *index <= ledger.applied_index);
                let last_index = partition.group.get_last_index();
                if !expired.is_empty() && last_index > ledger.applied_index {
                    watch.unapplied.truncate(MAX_UNAPPLIED_COUNT - 1);
                    watch.unapplied.push_back((last_index, expired.clone()));
                }
                let sessions =
                    expired.iter().chain(applied.iter().flat_map(|(_, sessions)| &**sessions));
                watch.candidates.extend(sessions.filter(|&&session| {
                    ledger.sessions.get(session).is_some_and(SessionRecord::is_protected)
                }));
                let mut command = None;
                let is_due = can_cancel
                    && cutoff_time >= watch.next_command_time
                    && !watch.candidates.is_empty();
                if !has_worked && is_due {
                    command = self.end_sessions(&mut watch, ledger, cutoff_time, &mut granted);
                    has_worked = true;
                } else if !has_worked
                    && (can_cancel || !is_open)
                    && cutoff_time >= watch.next_scan_time
                {
                    self.scan_sessions(&mut watch, ledger, cutoff_time);
                    has_worked = true;
                }
                has_worked |= watch
                    .unapplied
                    .front()
                    .is_some_and(|(index, _)| *index <= ledger.applied_index);
                if !is_open && watch.next_scan_time != 0 {
                    let is_leased = |session: &&SessionId| self.has_lease(**session, cutoff_time);
                    let leased = watch.candidates.iter().take(SLICE_LENGTH).filter(is_leased);
                    for session in Vec::from_iter(leased.copied()) {
                        watch.candidates.remove(&session);
                    }
                    self.options.gate.set_open(id, watch.candidates.is_empty());
                }
                self.watches.insert(id, watch);
                command
            });
            if !granted.is_empty() {
                // The next leader then continues these timeouts, whichever node it has copied.
                let nodes = Vec::from_iter(self.options.peers.get_placement().iterate_nodes());
                self.send_leases(nodes, granted);
            }
        }
        has_worked || has_new_watch || can_cancel && self.leases.has_due_check(cutoff_time)
    }

    fn has_lease(&self, session: SessionId, cutoff_time: Milliseconds) -> bool {
        let lease = self.leases.get_effective_lease(session);
        // An isolated node would miss its close, and one that returns may have missed it.
        let is_current = |lease: &Lease| {
            lease.start_time >= self.availability.complete_since
                || self.availability.can_cancel(cutoff_time)
        };
        lease.is_some_and(|lease| lease.get_expiry() > cutoff_time && is_current(&lease))
            && !self.options.peers.is_isolated()
    }

    fn scan_sessions(&self, watch: &mut Watch, ledger: &Ledger, cutoff_time: Milliseconds) {
        let next_index = ledger.sessions.scan_records(watch.scan_index, SLICE_LENGTH, |record| {
            if record.is_protected() && !self.has_lease(record.session, cutoff_time) {
                watch.candidates.insert(record.session);
            }
        });
        watch.scan_index = next_index.unwrap_or(0);
        if next_index.is_none() {
            watch.next_scan_time = cutoff_time + SCAN_INTERVAL_MS;
        }
    }

    /// Returns the command for the next candidates that are gone. One whose login no gateway has
    /// announced, as after a restart of the cluster, gets a lease, which is added to `granted`.
    fn end_sessions(
        &mut self,
        watch: &mut Watch,
        ledger: &Ledger,
        cutoff_time: Milliseconds,
        granted: &mut Vec<(SessionId, Lease)>,
    ) -> Option<Command> {
        let (mut sessions, mut order_count) = (Vec::new(), 0);
        let default_timeouts =
            compute_native_timeouts(&self.options.venue, &self.options.reference, None);
        let candidates = std::iter::from_fn(|| watch.candidates.pop_first());
        let records = candidates.take(SESSIONS_PER_COMMAND).flat_map(|id| ledger.sessions.get(id));
        for record in records.filter(|record| record.is_protected()) {
            let (session, login) = (record.session, record.get_login());
            let duration_ms =
                record.get_failover_timeout_ms().unwrap_or(default_timeouts.failover_timeout_ms);
            match self.find_cancel_time(record, duration_ms) {
                None => {
                    let (state, start_time) = (LeaseState::Connected, self.get_time());
                    let lease = Lease { login, state, start_time, duration_ms };
                    self.leases.merge_lease(session, lease);
                    granted.push((session, lease));
                }
                Some(time) if time > cutoff_time => self.leases.schedule_check(session, time),
                Some(_) if self.defer_cancel(record, cutoff_time) => {
                    self.leases.schedule_check(session, cutoff_time + COMMAND_INTERVAL_MS);
                }
                Some(_) => {
                    self.leases.schedule_check(session, cutoff_time + RETRY_INTERVAL_MS);
                    sessions.push((session, record.epoch));
                    order_count += u64::from(record.open_order_count);
                }
            }
            if order_count >= ORDERS_PER_COMMAND {
                break;
            }
        }
        (!sessions.is_empty()).then(|| {
            watch.next_command_time = cutoff_time + COMMAND_INTERVAL_MS;
            Command::Protection(ProtectionCommand::Disconnect(sessions.into()))
        })
    }

    /// Returns `None` if this node has no lease for the session's last login.
    fn find_cancel_time(
        &self,
        record: &SessionRecord,
        failover_timeout_ms: u32,
    ) -> Option<Milliseconds> {
        let known = (self.leases.get(record.session))
            .filter(|known| record.is_auxiliary() || !known.is_new_login(record.get_login()))?;
        let (lease, complete_since) =
            (known.find_latest_lease(record.get_login())?, self.availability.complete_since);
        Some(match lease.start_time < complete_since {
            // The session may have been logged in, or unable to log in, until the outage ended.
            true => {
                lease.get_expiry().max(complete_since + Milliseconds::from(failover_timeout_ms))
            }
            false => lease.get_expiry(),
        })
    }
}
