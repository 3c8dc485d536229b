//! The last phase of a seed: voters fail permanently during faults, and an operator forces the rest.

use lotus_journal::{Entry, LogPosition};
use rand::Rng;
use rand::seq::SliceRandom;

use super::archive::ArchiveModel;
use super::disk::Disk;
use super::faults::{Fault, FaultPlan};
use super::parameters::ELECTION_TIMEOUT;
use super::world::{PROGRESS_TIMEOUT, World};
use super::{Failure, ViolationKind};
use crate::chunk::ArchiveUpdate;
use crate::configuration::ConfigurationExt;
use crate::consensus::{Consensus, Effect};
use lotus_types::NodeId;

/// The events with faults before the permanent failure, at most.
const MAX_EVENT_COUNT: u64 = 1200;
/// The Unix time at which a seed starts.
const START_TIME_NS: u64 = 1_800_000_000_000_000_000;

impl World {
    /// Requires that the survivors resume without the failed voters, that they lose only entries
    /// that their most recent log lacks, and that those voters can join again with empty disks.
    pub fn check_override(&mut self, plan: &FaultPlan) -> Result<(), Failure> {
        let node_count = self.nodes.len();
        if self.parameters.spare_count > 0 || node_count < 3 {
            return Ok(());
        }
        self.is_proposing = true;
        let event_count = self.random.random_range(0..MAX_EVENT_COUNT);
        plan.run_events(self, event_count)?;
        self.end_faults()?;

        let mut nodes = Vec::from_iter(0..node_count);
        nodes.shuffle(&mut self.random);
        // A leader may have removed a blocked voter, without which these are no quorum.
        let majority =
            nodes[..node_count / 2 + 1].iter().map(|&node| NodeId(node as u16)).collect();
        let logs = (0..node_count).filter_map(|node| Some(self.get_consensus(node)?.get_log()));
        // Damage can return a log to any earlier configuration.
        let earlier = self.checker.configurations.iter().filter(|_| self.has_damaged_survivors);
        let is_quorum = (logs.map(|log| log.get_configuration()).chain(earlier.copied()))
            .chain(self.checker.committed.last().map(|(entry, _)| entry.configuration))
            .all(|it| !it.is_known() || it.is_quorum(majority));
        let survivor_count =
            if self.random.random() || !is_quorum { 1 } else { node_count / 2 + 1 };
        let (survivors, failed_nodes) = nodes.split_at(survivor_count);
        failed_nodes.iter().try_for_each(|&node| self.inject_fault(Fault::Crash(node)))?;
        for &node in survivors {
            if self.random.random_ratio(2, 3) {
                self.inject_fault(Fault::Crash(node))?;
                if self.has_damaged_survivors {
                    self.damage_survivor(node);
                }
                self.inject_fault(Fault::Start(node))?;
            } else if self.has_slow_jobs {
                self.delay_jobs(node, 2 * self.parameters.detection_delay + 3 * ELECTION_TIMEOUT);
                if self.random.random() {
                    self.inject_fault(Fault::RestartProcess(node))?;
                }
            }
        }
        self.run_until(2 * self.parameters.detection_delay + ELECTION_TIMEOUT, |_| false)?;
        let Some(surviving_count) = self.count_surviving_entries(survivors)? else { return Ok(()) };

        let old_entries = self.checker.committed.clone();
        if survivor_count == 1 || survivors.iter().any(|&node| self.nodes[node].has_lost_data) {
            self.checker.committed.truncate(surviving_count);
        }
        let kept_count = self.force_survivors(survivors)?;
        if let Some((lost_entry, _)) = old_entries.get(kept_count) {
            self.check_forced_range(lost_entry)?;
        }

        for &node in failed_nodes {
            self.nodes[node].disk = Disk::default();
            self.inject_fault(Fault::Start(node))?;
        }
        self.check_settlement()
    }

    /// Corrupts one entry of the stopped `node`, even if no other survivor has it.
    fn damage_survivor(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        let last_index = node.disk.open_group().get_last_position().index;
        node.disk = node.disk.copy_with_damage(self.random.random_range(0..=last_index));
        node.has_lost_data = true;
    }

    fn get_survivor(&self, node: usize) -> &Consensus {
        self.get_consensus(node).expect("every survivor is running")
    }

    /// Returns the archive that `node` will have once its pending jobs have ended.
    fn predict_archive(&mut self, node: usize) -> Result<ArchiveModel, Failure> {
        let current = self.nodes[node].disk.archive.clone();
        let jobs = std::mem::take(&mut self.get_running(node).jobs);
        let committed_count = self.checker.committed.len();
        jobs.iter().try_for_each(|(_, job, _)| self.run_job(node, job).map(drop))?;
        // An override's entry commits only once its job has really run.
        self.checker.committed.truncate(committed_count);
        self.get_running(node).jobs = jobs;
        Ok(std::mem::replace(&mut self.nodes[node].disk.archive, current))
    }

    /// Returns the last entry of a snapshot that `node` will have beyond its log.
    fn predict_detached_position(&mut self, node: usize) -> Result<Option<LogPosition>, Failure> {
        let position = self.predict_archive(node)?.get_detached_snapshot().map(|end| end.position);
        Ok(position.filter(|&it| !self.get_survivor(node).get_log().contains_position(it)))
    }

    /// Returns how many committed entries the most recent survivor has, with those of its pending jobs.
    /// Returns `None` if only a restore helps: it has no log, or a damaged entry after its newest snapshot.
    fn count_surviving_entries(&mut self, survivors: &[usize]) -> Result<Option<usize>, Failure> {
        let mut snapshot_end = None;
        for &node in survivors {
            snapshot_end = snapshot_end.max(self.predict_detached_position(node)?);
        }
        if let (Some(end), [_]) = (snapshot_end, survivors) {
            return Ok(Some(end.index as usize));
        }
        let logs = survivors.iter().map(|&node| self.get_survivor(node).get_log());
        let commit = logs.map(|log| log.get_commit_position()).max().unwrap_or_default();
        let mut candidates = Vec::new();
        for &node in survivors {
            // A higher term does not make a log recent that lacks another survivor's committed entry.
            let log = self.get_survivor(node).get_log();
            if log.get_last_position().term > commit.term
                && log.hard_state.commit < commit.index
                && !log.contains_position(commit)
            {
                continue;
            }
            let archive = self.predict_archive(node)?;
            let last = self.get_survivor(node).get_log().get_last_position();
            candidates.push((last.max(archive.get_last_position()), node, archive));
        }
        let best = candidates.into_iter().max_by_key(|(last, ..)| *last);
        let (last, node, archive) = best.expect("a node survives");
        if let Some(end) =
            snapshot_end.filter(|&end| end > last && !self.ignores_majority_snapshots)
        {
            return Ok(Some(end.index as usize));
        }
        let (replica, archived_index) =
            (self.get_survivor(node), archive.get_last_position().index);
        let can_continue = !replica.list_voters().is_empty() && archive.can_rebuild(archived_index);
        Ok(can_continue.then(|| self.count_stored_entries(node, archived_index)))
    }

    /// Returns how many committed entries `node` has, with an archive that ends at `archived_index`.
    fn count_stored_entries(&self, node: usize, archived_index: u64) -> usize {
        let log = self.get_survivor(node).get_log();
        let is_kept = |(entry, _): &&(Entry, u64)| {
            entry.index <= archived_index || log.contains_position(entry.get_position())
        };
        self.checker.committed.iter().take_while(is_kept).count()
    }

    /// Crashes and starts `node`. If that loses a pending copy of entries beyond its log, returns
    /// how many committed entries the `survivors` lose with it.
    fn crash_survivor(&mut self, node: usize, survivors: &[usize]) -> Result<usize, Failure> {
        let old_count = self.count_surviving_entries(survivors)?;
        let uses_snapshots = survivors.len() == 1 || !self.ignores_majority_snapshots;
        let get_end = |archive: &ArchiveModel| {
            let snapshot = archive.get_detached_snapshot().filter(|_| uses_snapshots);
            snapshot.unwrap_or(archive.get_end()).position
        };
        let copy_end = get_end(&self.predict_archive(node)?);
        let log_end = self.get_survivor(node).get_log().get_last_position();
        let archived_index = self.nodes[node].disk.archive.get_last_position().index;
        let stored_count = self.count_stored_entries(node, archived_index);
        self.inject_fault(Fault::Crash(node))?;
        let is_copy_lost = copy_end > log_end.max(get_end(&self.nodes[node].disk.archive));
        self.inject_fault(Fault::Start(node))?;
        let counts = old_count.zip(self.count_surviving_entries(survivors)?);
        Ok(counts
            .filter(|_| is_copy_lost)
            .map_or(0, |(old, new)| old.saturating_sub(new.max(stored_count))))
    }

    /// Returns the survivor that the operator's command makes the sole voter, if any.
    fn find_sole_voter(&self, survivors: &[usize]) -> Option<usize> {
        let statuses = survivors.iter().map(|&node| (node, self.get_survivor(node).get_status()));
        let (node, best) = statuses.max_by_key(|(_, status)| status.get_survivor_rank())?;
        let running_nodes = survivors.iter().map(|&node| NodeId(node as u16)).collect();
        let is_sole_voter = match self.ignores_majority_snapshots {
            true => best.lacks_demoted_voter(running_nodes),
            false => best.must_become_sole_voter(running_nodes),
        };
        (survivors.len() == 1 || is_sole_voter).then_some(node)
    }

    /// Returns whether the operator's command waits for a job of one of the `survivors`. Unlike the real
    /// command it waits only for a snapshot, which keeps the replicas' own rule for pending entries tested.
    fn must_await_snapshot(&self, survivors: &[usize]) -> bool {
        let statuses =
            Vec::from_iter(survivors.iter().map(|&node| self.get_survivor(node).get_status()));
        survivors.iter().zip(&statuses).any(|(&node, status)| {
            let mut jobs = self.nodes[node].running.iter().flat_map(|running| &running.jobs);
            let has_snapshot = self.nodes[node].disk.archive.get_detached_snapshot().is_some()
                || jobs.any(|(_, job, _)| {
                    matches!(job, Effect::UpdateArchive { update: ArchiveUpdate::Snapshot(..), .. })
                });
            has_snapshot && status.is_storing_last_copy(&statuses)
        })
    }

    /// Forces each survivor that accepts it, as the operator's command does, until all commit again.
    /// Returns how many of the earlier committed entries they had to keep.
    pub fn force_survivors(&mut self, survivors: &[usize]) -> Result<usize, Failure> {
        let (deadline, mut kept_count) =
            (self.now + PROGRESS_TIMEOUT, self.checker.committed.len());
        let has_resumed = |world: &World, kept_count: usize| {
            world.find_leader().is_some()
                && survivors.iter().map(|&node| world.get_survivor(node)).all(|replica| {
                    let commit = replica.get_log().get_commit_position();
                    !replica.is_recovering()
                        && commit.index > kept_count as u64
                        && commit.term == replica.get_term()
                })
        };
        self.run_until(PROGRESS_TIMEOUT, |world| {
            world.ignores_majority_snapshots || !world.must_await_snapshot(survivors)
        })?;
        while self.now < deadline {
            let sole_voter = self.find_sole_voter(survivors);
            for &node in sole_voter.as_ref().map_or(survivors, std::slice::from_ref) {
                let mut is_forced = false;
                self.apply_input(node, |replica, now| {
                    let wall_time_ns = START_TIME_NS + now.0;
                    is_forced = match sole_voter {
                        Some(_) => replica.force_sole_voter(now, wall_time_ns),
                        None => replica.force_recovery(now, wall_time_ns),
                    };
                })?;
                self.summary.override_count += u64::from(is_forced);
                self.trace(format_args!("node {node}: is_forced = {is_forced}"));
                if is_forced && self.has_damaged_survivors && self.random.random_ratio(1, 3) {
                    let delay = ELECTION_TIMEOUT.mul_f64(self.random.random());
                    self.run_until(delay, |_| false)?;
                    let lost_count = self.crash_survivor(node, survivors)?;
                    // After a commit of the survivors, no crash may lose an entry.
                    if self.checker.committed.len() == kept_count {
                        kept_count -= lost_count;
                        self.checker.committed.truncate(kept_count);
                    }
                }
            }
            if self.run_until(2 * ELECTION_TIMEOUT, |world| has_resumed(world, kept_count))? {
                return Ok(kept_count);
            }
        }
        Err(self.describe_stall())
    }

    /// Requires that the entry that has replaced `lost_entry` is renumbered or follows an override.
    fn check_forced_range(&self, lost_entry: &Entry) -> Result<(), Failure> {
        let entries = self.checker.committed.iter().map(|(entry, _)| entry);
        let mut ranges = entries.map(|entry| entry.configuration.forced_range);
        let range = ranges.find(|range| range.get_end_index() > 0);
        let first_index =
            range.map(|range| range.get_first_index().unwrap_or(range.get_end_index()));
        if first_index.is_some_and(|index| index <= lost_entry.index) {
            return Ok(());
        }
        Err((ViolationKind::ReusedIndex, format!("{range:?} starts after the lost {lost_entry:?}")))
    }
}
