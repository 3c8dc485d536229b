//! The process that exchanges [`RetentionReport`]s, logs the retention boundary on the leader, and
//! sets the goal of the work for the closed days.

use super::boundary::{ReplicaReports, may_replace_snapshot};
use crate::Partition;
use crate::history::{RetentionGoal, find_due_boundary, list_period_ends};
use lotus_frames::{FrameHeader, RetentionReport, send_frame};
use lotus_journal::{Archive, DiskLevel, MarkerKind};
use lotus_ledger::Ledger;
use lotus_ledger::encoding::Item;
use lotus_options::RetentionPolicy;
use lotus_runtime::{Context, Job, JobQueue, Outcome, Process, Waker};
use lotus_transport::NodeSet;
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How many closed days beyond `retained_days` are kept for a standby site that lacks them.
const STANDBY_DAY_COUNT: u32 = 1;

pub(crate) struct RetentionCoordinator {
    partition: Rc<Partition>,
    /// The last report of each replica, including this one.
    pub reports: BTreeMap<NodeId, RetentionReport>,
    /// Why the boundary cannot advance without an operator.
    pub error: Option<String>,
    policy: RetentionPolicy,
    goal: RetentionGoal,
    /// The boundary that is due even if a standby site lacks the entries before it.
    overdue_boundary: u64,
    /// The replicas without which an operator has resumed, and which have been absent since.
    pub excused_nodes: NodeSet,
    /// Stores `excused_nodes` in the archive.
    store_job: Option<Job<()>>,
    /// The start of the history that all other replicas hold, while only those are silent. Otherwise 0.
    pub assumed_boundary: u64,
}

fn get_excused_nodes(archive: &Archive) -> NodeSet {
    NodeSet(archive.get_marker(MarkerKind::ExcusedNodes).pop().unwrap_or(0))
}

impl RetentionCoordinator {
    pub fn new(partition: Rc<Partition>) -> Self {
        let (reports, error, policy, goal, overdue_boundary) = Default::default();
        Self {
            excused_nodes: get_excused_nodes(&partition.group.get_archive()),
            store_job: None,
            assumed_boundary: 0,
            partition,
            reports,
            error,
            policy,
            goal,
            overdue_boundary,
        }
    }

    /// Forgets the excused nodes that have returned. Stores the others once a replay depends on them.
    fn update_excused_nodes(&mut self) {
        let Partition { id, group, peers, system, .. } = &*self.partition;
        self.excused_nodes =
            self.excused_nodes.iter().filter(|&node| peers.is_suspected(node)).collect();
        self.store_job.take_if(|job| job.try_take().is_some());
        let (id, archive) = (*id, group.get_archive());
        let stored_nodes = get_excused_nodes(&archive);
        let nodes = match self.assumed_boundary > self.goal.boundary {
            true => self.excused_nodes,
            false => self.excused_nodes & stored_nodes,
        };
        if nodes != stored_nodes && self.store_job.is_none() {
            let store_nodes = move || {
                let field = (!nodes.is_empty()).then_some(nodes.0);
                if let Err(error) = archive.write_marker(MarkerKind::ExcusedNodes, field.as_slice())
                {
                    tracing::warn!(partition = %id, %error, "cannot store the excused nodes");
                }
            };
            self.store_job = Some(system.spawn_job(JobQueue::Compute, Waker::noop(), store_nodes));
        }
    }

    /// Takes the policy and the goal from `ledger`, and returns its generation.
    fn follow_ledger(&mut self, ledger: &Ledger) -> u64 {
        // A standby site that is low on space copies no entry, and so no setting that would free it.
        let copied_settings =
            ledger.site.is_following.then(&*self.partition.find_settings).flatten();
        let rules = (copied_settings.as_deref().or(ledger.get_settings()))
            .and_then(|text| self.partition.rules_parser.parse_rules(text).ok());
        let (policy, day) =
            (rules.map(|rules| rules.retention).unwrap_or_default(), &ledger.trading_day);
        let period_count = day.boundaries.len() + day.journal_cuts.len();
        if (policy, period_count) != (self.policy, self.goal.period_count) {
            (self.policy, self.goal.period_count) = (policy, period_count);
            [self.goal.due_boundary, self.overdue_boundary] = [0, STANDBY_DAY_COUNT].map(|extra| {
                let count = policy.retained_day_count.map(|count| count.saturating_add(extra));
                count.map_or(0, |count| find_due_boundary(&list_period_ends(ledger), count))
            });
        }
        self.goal.boundary = ledger.retention_boundary.max(1);
        ledger.generations.get_current_number()
    }

    /// Sends `own` to the other replicas. Returns what all have reported, and those that have not.
    fn exchange_reports(&mut self, own: RetentionReport) -> (ReplicaReports, NodeSet) {
        let Partition { id, group, peers, .. } = &*self.partition;
        let (status, local_node) = (group.get_status(), peers.get_local_node());
        let voters = NodeSet::from_iter(status.voters.iter().chain(&status.target_voters).copied());
        let nodes = voters | group.get_retiring_nodes() | local_node.into();
        for node in (nodes - local_node.into()).iter() {
            send_frame(peers, node, FrameHeader::RetentionReport(*id), |output| {
                own.append_to(output)
            });
        }
        self.reports.insert(local_node, own);
        self.reports
            .retain(|node, report| nodes.contains(*node) && report.generation == own.generation);
        let silent_nodes = nodes - self.reports.keys().copied().collect();
        // A node may have stopped before this site had a standby site to wait for.
        let stale_reports = self
            .reports
            .iter_mut()
            .filter(|(node, _)| **node != local_node && peers.is_suspected(**node));
        for (_, report) in stale_reports.filter(|(_, report)| report.standby_index == u64::MAX) {
            report.standby_index = 0;
        }
        let reports = ReplicaReports {
            reports: self.reports.values().copied().collect(),
            is_complete: silent_nodes.is_empty(),
            target_voter_count: status.target_voters.len(),
            boundary: self.goal.boundary,
        };
        (reports, silent_nodes)
    }

    /// Exchanges reports once some replica has removed, or is due to remove, more than the boundary says.
    fn advance_boundary(&mut self, generation: u64, verified_index: u64) {
        let (partition, archive) = (self.partition.clone(), self.partition.group.get_archive());
        let RetentionGoal { boundary, due_boundary, .. } = self.goal;
        let first_index = archive.get_coverage().first_index;
        (self.error, self.goal.peer_first_index, self.assumed_boundary) = (None, None, 0);
        let needs_space =
            first_index < boundary && partition.group.get_disk_level() >= DiskLevel::Critical;
        self.goal.may_replace_snapshot = false;
        if self.reports.is_empty() && first_index.max(due_boundary) <= boundary && !needs_space {
            return;
        }
        // An empty replica may have its entries on a volume that is not mounted.
        let Some(held_range) =
            archive.list_held_ranges(&(first_index..=u64::MAX)).into_iter().next()
        else {
            return;
        };
        let lacks_snapshot = first_index > 1 && !archive.list_snapshots().contains(&first_index);
        let (reports, silent_nodes) = self.exchange_reports(RetentionReport {
            generation,
            first_index,
            first_held_index: (first_index + u64::from(lacks_snapshot)).max(*held_range.start()),
            verified_index,
            has_archive_directory: partition.archive_directory.is_some(),
            standby_index: partition.get_standby_index(),
        });
        let peers = &partition.peers;
        self.goal.may_replace_snapshot = needs_space
            && reports.is_complete
            && !self.reports.keys().any(|&node| peers.is_suspected(node))
            && may_replace_snapshot(&self.reports, peers.get_local_node(), boundary);
        if !silent_nodes.is_empty() && (silent_nodes - self.excused_nodes).is_empty() {
            self.assumed_boundary = reports.find_reported_start().unwrap_or(0);
        }
        let awaits_standby = due_boundary > boundary && reports.awaits_standby(due_boundary);
        let max_boundary = if awaits_standby { self.overdue_boundary } else { due_boundary };
        let may_discard = self.policy.discards_unarchived_days;
        if let Some(index) = reports.find_next_boundary(max_boundary, may_discard) {
            // Every replica gets here, so that full disks can elect a leader and store the entry.
            partition.group.lease_disk_reserve(4 * POLL_INTERVAL);
            return partition.propose_expiry(index);
        } else if !partition.is_current() {
            // It may have adopted a boundary that its ledger has yet to reach.
            return;
        }
        self.goal.peer_first_index = reports.find_earlier_start(first_index);
        if due_boundary > boundary && !may_discard && reports.lacks_archive_directories() {
            self.error = Some("no day expires until most replicas have an archive_directory, or discard_unarchived_days is set".to_owned());
        } else if awaits_standby && reports.find_next_boundary(due_boundary, may_discard).is_some()
        {
            self.error = Some(
                "a day does not expire, because the standby site lacks it; after the next closed day \
                 that site needs `lotus standby rejoin`"
                    .to_owned(),
            );
        } else if first_index > boundary
            && let Some(node) = silent_nodes.iter().find(|&node| partition.peers.is_suspected(node))
        {
            self.error = Some(format!(
                "replays from before entry {first_index} wait for node {node}, which may retain them; \
                 start or remove it, or expire them with `lotus admin set retained_days=N`"
            ));
        }
    }
}

impl Process for RetentionCoordinator {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(context.get_time() + POLL_INTERVAL);
        let partition = self.partition.clone();
        partition.maintain_recording();
        self.update_excused_nodes();
        let _ = partition.applier.call(|applier, _| applier.handle_tick());
        let generation = partition.access_ledger(|ledger| {
            partition.group.set_retention_boundary(ledger.retention_boundary);
            (!partition.is_generation_due(ledger)).then(|| self.follow_ledger(ledger))
        });
        if let Some(Some(generation)) = generation {
            let verified_index = partition.retention.call(|process, _| process.verified_index);
            self.advance_boundary(generation, verified_index.unwrap_or(0));
            self.goal.lost_gaps = partition.group.list_lost_gaps();
            let _ = partition
                .retention
                .call(|process, context| process.start_work(&self.goal, context));
        }
        Ok(())
    }
}
