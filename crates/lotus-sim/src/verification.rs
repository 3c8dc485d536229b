//! The checks of progress, failover time and history.

use crate::client::Subscriber;
use crate::diagnostics::Position;
use crate::fault::Fault;
use crate::market_data::{check_expiry, check_streams};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_check::{CheckOptions, CreditChecker, PartitionChecker};
use lotus_partition::PartitionStatus;
use lotus_replication::{Readiness, RecoveryPhase};
use lotus_types::{
    BookControl, JournalRecord, NodeId, PROBE_ORDER, PartitionId, Report, RequestId, SessionId,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long the cluster may take to recover once every fault has ended.
const RECOVERY_TIMEOUT: u64 = 20 * SECOND;
/// The promised failover time.
const MAX_OUTAGE: u64 = SECOND;
/// Trading must continue this long after a tolerated fault, which exceeds its detection time.
const MIN_OBSERVATION: u64 = 300 * MILLISECOND;
/// Covers the error of the clock offsets between nodes.
const CLOCK_TOLERANCE: u64 = 10_000;

impl Simulation {
    pub fn send_probe(&mut self, partition: PartitionId) {
        let symbol = self.plan.probe_symbols[usize::from(partition.0)];
        self.access_member(self.plan.member_count, |member, context| {
            member.send_request(symbol, PROBE_ORDER, context);
        });
    }

    fn get_last_accepted_probe(&self, partition: PartitionId) -> Option<RequestId> {
        self.members[self.plan.member_count].get_last_accepted(partition)
    }

    /// Waits until every replica has recovered and is caught up, and every partition has accepted
    /// a new order. That must hold with latent damage, and again once the nodes have repaired it.
    pub fn wait_until_healthy(&mut self) -> Verdict {
        self.wait_until_trading()?;
        let check_repairs = |Simulation { nodes, plan, .. }: &mut Simulation| {
            nodes.iter_mut().try_for_each(|node| node.check_repair(plan))
        };
        if check_repairs(self).is_ok() {
            return Ok(());
        }
        self.wait_until(RECOVERY_TIMEOUT, check_repairs)?;
        self.wait_until_trading()
    }

    fn wait_until_trading(&mut self) -> Verdict {
        let check_cluster = |simulation: &mut Self| {
            simulation.vote_for_former_voters();
            simulation.check_cluster(false)
        };
        self.poll_during_backfill(
            RECOVERY_TIMEOUT,
            crate::simulation::POLL_INTERVAL,
            check_cluster,
        )?;
        let last_request_id = Some(self.members[self.plan.member_count].get_last_request_id());
        self.wait_until(RECOVERY_TIMEOUT, |simulation| {
            let mut result = simulation.check_cluster(false);
            for partition in simulation.plan.iterate_partitions() {
                if simulation.get_last_accepted_probe(partition) <= last_request_id {
                    simulation.send_probe(partition);
                    result = result.and(Err(format!("partition {partition} accepts no order")));
                }
            }
            result
        })
    }

    /// After a majority has lost unsynced data, waits until the cluster is healthy or a group has
    /// reported for [`MAX_OUTAGE`] that it needs an operator. Returns whether one does. If none
    /// does, the history check shows whether the cluster was right to continue.
    pub fn check_majority_loss(&mut self) -> Result<bool, Vec<String>> {
        let mut wait_start = None;
        self.wait_until(RECOVERY_TIMEOUT, |simulation| {
            simulation.vote_for_former_voters();
            let (now, mut partitions) = (simulation.now, simulation.plan.iterate_partitions());
            let is_waiting = partitions.any(|partition| simulation.is_awaiting_operator(partition));
            wait_start = is_waiting.then(|| wait_start.unwrap_or(now));
            match wait_start {
                Some(start) if now - start >= MAX_OUTAGE => Ok(()),
                // No replica retires until the control group is forced. The checks follow that.
                None if simulation.is_only_control_group_waiting() => Ok(()),
                _ => simulation.check_replicas(false),
            }
        })?;
        if wait_start.is_some() {
            self.applied_faults.insert("MajorityPowerLoss".to_owned());
        }
        Ok(wait_start.is_some())
    }

    fn is_only_control_group_waiting(&self) -> bool {
        let replicas = self.nodes.iter().filter_map(|node| node.get_status()?.control.replica);
        replicas.filter(|it| it.recovery == Some(RecoveryPhase::MajorityLostData)).count() >= 2
            && self.plan.iterate_partitions().all(|partition| self.find_leader(partition).is_some())
    }

    /// Returns whether `partition` has no leader and a majority reports that a majority lost data.
    pub fn is_awaiting_operator(&self, partition: PartitionId) -> bool {
        let statuses = self.nodes.iter().filter_map(|node| node.get_group_status(partition));
        let waiting =
            statuses.filter(|status| status.recovery == Some(RecoveryPhase::MajorityLostData));
        waiting.count() >= 2 && self.find_leader(partition).is_none()
    }

    fn check_cluster(&self, requires_idle: bool) -> Result<(), String> {
        self.check_replicas(requires_idle).and_then(|()| self.check_layout())
    }

    /// Checks that every node runs and every partition has a leader and caught-up standbys. With
    /// `requires_idle`, each replica must also have applied the leader's whole log.
    fn check_replicas(&self, requires_idle: bool) -> Result<(), String> {
        self.check_selected_replicas(requires_idle, |_, _| true)
    }

    fn check_selected_replicas(
        &self,
        requires_idle: bool,
        is_selected: impl Fn(NodeId, &PartitionStatus) -> bool,
    ) -> Result<(), String> {
        let mut replicas = BTreeMap::<PartitionId, Vec<_>>::new();
        for (host, node) in self.nodes.iter().enumerate().filter(|(_, node)| !node.is_absent) {
            if node.has_failed_disk() {
                return Err(format!("node {host} has not exited after a failed disk operation"));
            }
            let status = node.get_status().filter(|_| node.is_running(self.now));
            let partitions = status.ok_or(format!("node {host} is not running"))?.partitions;
            for partition in
                partitions.into_iter().filter(|status| is_selected(NodeId(host as u16), status))
            {
                replicas.entry(partition.partition).or_default().push((host, partition));
            }
        }
        for (partition, replicas) in replicas {
            let groups = || replicas.iter().map(|(_, status)| &status.replica);
            let is_healthy =
                groups().find(|group| group.is_serving).is_some_and(|leader| {
                    leader.followers.iter().all(|follower| {
                        follower.is_caught_up && follower.readiness == Readiness::Ready
                    }) && groups().all(|group| {
                        group.term == leader.term
                            && group.recovery.is_none()
                            && group.readiness == Readiness::Ready
                            && (!requires_idle || group.applied_index == leader.last_index)
                    })
                });
            if !is_healthy {
                return Err(format!("partition {partition} is not healthy: {replicas:?}"));
            }
        }
        Ok(())
    }

    /// Starts `fault` and checks that no partition goes [`MAX_OUTAGE`] without accepting an order,
    /// as a member sees it, until each has accepted one [`MIN_OBSERVATION`] after the start.
    pub fn check_failover(&mut self, fault: &Fault) -> Verdict {
        self.start_fault(fault);
        let start_time = self.now;
        let get_progress =
            |partition| (partition, self.get_last_accepted_probe(partition), start_time);
        let mut progress: Vec<_> = self.plan.iterate_partitions().map(get_progress).collect();
        while !progress.is_empty() {
            progress.iter().for_each(|(partition, ..)| self.send_probe(*partition));
            self.run_for(20 * MILLISECOND)?;
            for (partition, last_accepted, last_time) in &mut progress {
                self.longest_outage = self.longest_outage.max(self.now - *last_time);
                if self.now - *last_time > MAX_OUTAGE {
                    return Err(vec![format!(
                        "{Position}: partition {partition} accepted no order for 1 s under {fault:?}"
                    )]);
                }
                let accepted = self.get_last_accepted_probe(*partition);
                if std::mem::replace(last_accepted, accepted) != accepted {
                    *last_time = self.now;
                }
            }
            progress.retain(|(.., last_time)| *last_time < start_time + MIN_OBSERVATION);
        }
        Ok(())
    }

    /// Stops trading, waits for every outcome, and checks everything that was recorded. All faults
    /// must have ended.
    pub fn check_history(&mut self) -> Verdict {
        self.set_trading(false);
        self.wait_until_healthy()?;
        self.wait_until(RECOVERY_TIMEOUT, |simulation| {
            match simulation.members.iter().find(|member| !member.is_idle()) {
                Some(member) => Err(format!("session {} awaits a response", member.get_session())),
                None => simulation.settle_market().and_then(|()| simulation.check_cluster(true)),
            }
        })?;
        let journals = self.read_journals().map_err(|error| vec![error.to_string()])?;
        self.wait_until(RECOVERY_TIMEOUT, |simulation| simulation.check_delivery(&journals))?;

        for member in &self.members {
            self.recording.record_session_caught_up(member.get_session());
        }
        for index in 0..self.subscribers.len() {
            self.access_subscriber(index, |subscriber, context| {
                subscriber.record_caught_up(context)
            });
        }
        self.check_journals(&journals)?;
        self.check_recorded_output()
    }

    /// Compares the recorded output of each partition with a replay of its log, on one replica.
    fn check_recorded_output(&mut self) -> Verdict {
        let mut violations = Vec::new();
        for partition in (0..self.plan.partition_count).map(PartitionId) {
            let first_node = (self.now / MILLISECOND) as usize;
            let capture = (first_node..first_node + self.nodes.len()).find_map(|index| {
                let (node, mut capture) = (index % self.nodes.len(), None);
                self.nodes[node].access_venue(self.now, |venue| {
                    capture = venue.find_partition(partition).and_then(|replica| {
                        replica.access_ledger(|ledger| !ledger.is_paused()).filter(|&it| it)?;
                        Some((node, replica.capture_history()?, replica.get_itch_channel()))
                    });
                });
                capture
            });
            let Some((node, history, channel)) = capture else { continue };
            let differences = match history.compare_recording(channel) {
                Err(error) if error.is_temporary() => Vec::new(),
                result => result.unwrap_or_else(|error| vec![error.to_string()]),
            };
            let describe = |text| format!("node {node}, partition {partition}: {text}");
            violations.extend(differences.into_iter().take(1).map(describe));
        }
        if violations.is_empty() { Ok(()) } else { Err(violations) }
    }

    /// Like [`check_history`](Self::check_history) while partitions wait for an operator. Only they
    /// may have lost the end of their journals. Clients may still wait for answers.
    pub fn check_surviving_history(&mut self) -> Verdict {
        self.set_trading(false);
        self.wait_until(RECOVERY_TIMEOUT, |simulation| {
            // A replica that has left its group stays while the control group waits too.
            let is_running = |node, status: &PartitionStatus| {
                let has_left =
                    status.replica.is_learner && !status.replica.target_voters.contains(&node);
                !has_left && !simulation.is_awaiting_operator(status.partition)
            };
            simulation.check_selected_replicas(true, is_running)
        })?;
        let journals = self.read_journals().map_err(|error| vec![error.to_string()])?;
        self.check_journals(&journals)
    }

    fn check_journals(&mut self, journals: &[Vec<JournalRecord>]) -> Verdict {
        let options = CheckOptions {
            has_unrecorded_history: false,
            delivery_end_time: None,
            skips_grace_check: self
                .applied_faults
                .iter()
                .any(|label| label.starts_with("StepClock")),
            has_poisoned_commands: self.has_poisoned_commands,
            clock_tolerance: Duration::from_nanos(self.max_wall_offset + CLOCK_TOLERANCE),
        };
        let (mut violations, mut credit_checker) = (Vec::new(), CreditChecker::default());
        for (partition, journal) in self.plan.iterate_partitions().zip(journals) {
            journal.iter().for_each(|record| credit_checker.check_record(partition, record));
            let is_generation = |record: &JournalRecord| {
                matches!(
                    record,
                    JournalRecord::Control { control: BookControl::StartGeneration(_), .. }
                )
            };
            if !self.applied_faults.contains("Fork") && journal.iter().any(is_generation) {
                violations.push(format!(
                    "partition {partition} started a generation without an operator"
                ));
            }
            violations
                .extend(self.check_expired_numbers(partition).err().map(|error| error.to_string()));
            let is_complete = !self.is_awaiting_operator(partition);
            for reader in self.subscribers.iter().flat_map(|subscriber| &subscriber.trade_reader) {
                let get_scope = |index| {
                    (self.plan.get_firm(index), self.plan.get_permissions(index).risk_group)
                };
                let is_own = |SessionId(index)| {
                    let ((firm, group), (own_firm, own_group)) =
                        (get_scope(index as usize), get_scope(0));
                    firm == own_firm && (own_group.0 == 0 || group == own_group)
                };
                violations
                    .extend(reader.check_trades((partition, journal), is_complete, is_own).err());
            }
            let recording = self.recording.get_partition(partition);
            let mut checker = PartitionChecker::new(partition, recording, options);
            journal.iter().for_each(|record| checker.check_record(record));
            let result = if is_complete { checker.finish() } else { checker.finish_prefix() };
            self.request_count += result.request_count;
            violations.extend(result.violations);
        }
        // A lost history has made gifts that its journal lacks.
        if !self.applied_faults.contains("Fork")
            && !self.applied_faults.contains("MajorityPowerLoss")
        {
            violations.extend(credit_checker.finish());
        }
        if violations.is_empty() { Ok(()) } else { Err(violations) }
    }

    /// Checks that the clients have received as many messages as `journals` hold for them.
    fn check_delivery(&self, journals: &[Vec<JournalRecord>]) -> Result<(), String> {
        for (partition, journal) in self.plan.iterate_partitions().zip(journals) {
            if let Some(receivers) = &self.receivers {
                let day_number = self.get_market_status(partition).map(|status| status.day_number);
                let records = receivers.list_records(partition);
                for position in records.iter().filter_map(|record| record.expired_position) {
                    let journals = self.open_journals().map_err(|error| error.to_string())?;
                    check_expiry(position, journal, journals.get_start_index(partition))?;
                }
                check_streams(&records, journal, day_number)
                    .map_err(|cause| format!("channel {partition}: {cause}"))?;
            }
            self.check_drop_copy_delivery(partition, journal)?;
            let last_number = journal.iter().rev().find_map(|record| match record {
                JournalRecord::Feed(message) => Some(message.number),
                _ => None,
            });
            let expected = Some(last_number.unwrap_or(0) + 1);
            let get_number = |subscriber: &Subscriber| subscriber.get_next_number(partition);
            if let Some(actual) =
                self.subscribers.iter().map(get_number).find(|number| *number < expected)
            {
                return Err(format!("channel {partition} is at {actual:?}, expected {expected:?}"));
            }
        }
        self.members.iter().try_for_each(|member| {
            let session = member.get_session();
            let is_retained = |report: &&Report| {
                let partition = report.symbol.get_partition(self.plan.partition_count);
                member
                    .expired_numbers
                    .iter()
                    .all(|&(id, last)| id != partition || report.number > last)
            };
            let reports = journals.iter().flatten().filter_map(|record| match record {
                JournalRecord::Report(owner, report) if *owner == session => Some(report),
                _ => None,
            });
            let expected = reports.filter(is_retained).count();
            let actual = member.reports.iter().filter(is_retained).count();
            let error = || format!("session {session} has {actual} reports, expected {expected}");
            (actual >= expected).then_some(()).ok_or_else(error)
        })
    }
}
