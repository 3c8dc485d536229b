//! Fixed seeds and scripted faults on a group of three.

mod loss;
mod membership;
mod pending_jobs;
mod resizing;
mod restarts;
mod retention;
mod unreached_snapshots;

use std::time::Duration;

use super::faults::Fault::{self, *};
use super::parameters::{ELECTION_TIMEOUT, ENTRY_BYTES};
use super::*;
use crate::{GroupStatus, Readiness, RecoveryPhase, ReplicaOptions};
use lotus_types::NodeId;

const MILLISECOND: Duration = Duration::from_millis(1);
const RETURN_DELAY: Duration = Duration::from_secs(2);

#[test]
fn keeps_promises_on_first_seeds() {
    let run = |seed| run_seed(seed, SimulationOptions::default()).unwrap_or_else(|v| panic!("{v}"));
    let summaries: Vec<Summary> = (0..500).map(run).collect();
    assert!(summaries.iter().any(|summary| summary.copy_chunk_count > 0));
    assert!(summaries.iter().any(|summary| summary.archive_chunk_count > 0));
    assert!(summaries.iter().any(|summary| summary.lost_disk_count > 0));
    assert!(summaries.iter().any(|summary| summary.installed_snapshot_count > 0));
    assert!(summaries.iter().any(|summary| summary.removed_prefix_count > 0));
    assert!(summaries.iter().filter(|summary| summary.override_count > 0).count() > 100);
    assert!(summaries.iter().filter(|summary| summary.voter_change_count > 1).count() > 100);
    assert_eq!(run(7), summaries[7], "a seed must determine its run");
}

#[test]
fn makes_progress_when_a_backfill_or_a_copy_meets_a_gap() {
    for seed in [214_604, 251_551, 554_025, 557_480, 921_057, 973_658] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn expires_a_gap_whose_entries_a_peer_stores_only_before_its_first_index() {
    assert_eq!(run_seed(1_100_009_900, SimulationOptions::default()).err(), None);
}

#[test]
fn keeps_entries_in_an_override_that_a_job_of_a_crashed_process_has_archived() {
    assert_eq!(run_seed(52_165, SimulationOptions::default()).err(), None);
}

#[test]
fn forces_a_majority_from_the_newest_snapshot_of_its_damaged_survivors() {
    assert_eq!(run_seed(21_000_032_324, SimulationOptions::default()).err(), None);
}

#[test]
fn copies_a_long_log_after_an_override_without_waiting_for_each_sync() {
    assert_eq!(run_seed(18_000_428_573, SimulationOptions::default()).err(), None);
}

#[test]
fn adds_voters_after_an_override_although_the_entry_of_the_newest_snapshot_is_lost() {
    assert_eq!(run_seed(84_232_135, SimulationOptions::default()).err(), None);
}

#[test]
fn catches_up_from_a_source_that_lacks_the_start_of_its_retained_history() {
    for seed in [3_200_380_545, 3_200_395_401] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn completes_a_backfill_of_hundreds_of_snapshots() {
    assert_eq!(run_seed(99_406, SimulationOptions::default()).err(), None);
}

#[test]
fn backfills_in_a_time_that_does_not_grow_with_the_snapshot_count() {
    for snapshot_interval in [200, 3] {
        let mut scenario = Scenario::start_with(|p| p.snapshot_interval = snapshot_interval);
        scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 2000);
        scenario.inject(&[Wipe(1), Start(1)]);
        scenario.wait_until(4 * ELECTION_TIMEOUT, |world| !world.nodes[1].has_lost_history);
        assert!(scenario.0.summary.installed_snapshot_count > 5);
        scenario.finish();
    }
}

#[test]
fn obtains_a_start_snapshot_that_the_backfill_of_a_peer_has_skipped() {
    for seed in [218_844, 247_561, 290_171] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn recovers_only_once_its_disk_no_longer_looks_newly_created() {
    for seed in [164_123, 190_851, 900_539_365] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn replaces_no_ineligible_voter_with_one_that_lacks_its_history() {
    assert_eq!(run_seed(299_872, SimulationOptions::default()).err(), None);
}

#[test]
fn asks_every_peer_for_the_snapshot_at_which_its_history_starts() {
    assert_eq!(run_seed(1_002_153, SimulationOptions::default()).err(), None);
}

/// A group of three under load, with syncs of at most 1 ms, that node 0 leads.
struct Scenario(World);

impl Scenario {
    fn start() -> Self {
        Self::start_with(|_| {})
    }

    fn start_with(configure: impl FnOnce(&mut Parameters)) -> Self {
        let mut parameters = Parameters {
            voter_count: 3,
            spare_count: 0,
            options: ReplicaOptions {
                election_timeout: ELECTION_TIMEOUT,
                leader_return_delay: RETURN_DELAY,
                handover_timeout: 5 * MILLISECOND,
                sent_entry_bytes: 4096,
                archive_batch_bytes: 15 * ENTRY_BYTES,
                min_retained_bytes: 114 * ENTRY_BYTES,
                max_retained_bytes: 910 * ENTRY_BYTES,
                max_backlog_bytes: 910 * ENTRY_BYTES,
                catch_up_chunk_bytes: 14 * ENTRY_BYTES as usize,
                ..ReplicaOptions::default()
            },
            network_delay: Duration::from_micros(100),
            sync_delay: MILLISECOND,
            job_delay: MILLISECOND,
            detection_delay: MILLISECOND,
            proposal_interval: MILLISECOND,
            batching_percent: 0,
            snapshot_interval: u64::MAX,
        };
        configure(&mut parameters);
        let mut scenario = Self(World::new(parameters, Pcg64Mcg::seed_from_u64(1), false));
        scenario.wait_for_leader(0, 10 * MILLISECOND);
        scenario.advance(ELECTION_TIMEOUT);
        assert_eq!(scenario.count_leaderships(), 1);
        scenario
    }

    fn inject(&mut self, faults: &[Fault]) {
        faults.iter().for_each(|&fault| self.0.inject_fault(fault).unwrap());
    }

    fn set_isolated(&mut self, node: usize, is_cut: bool) {
        for other in self.0.iterate_others(node) {
            self.inject(&[SetCut(node, other, is_cut), SetCut(other, node, is_cut)]);
        }
    }

    fn advance(&mut self, duration: Duration) {
        self.0.run_until(duration, |_| false).unwrap();
    }

    #[track_caller]
    fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&World) -> bool) {
        if !self.0.run_until(timeout, condition).unwrap() {
            let replicas = (0..self.0.nodes.len()).filter_map(|node| self.0.get_consensus(node));
            let statuses = Vec::from_iter(replicas.map(|replica| replica.get_status()));
            panic!("timed out after {timeout:?} with {statuses:?}");
        }
    }

    #[track_caller]
    fn wait_for_leader(&mut self, node: usize, timeout: Duration) {
        self.wait_until(timeout, |world| world.find_leader() == Some(node));
    }

    /// Runs for `duration` and returns the longest time between two commits.
    fn measure_longest_gap(&mut self, duration: Duration) -> Duration {
        let (end, mut longest) = (self.0.now + duration, Duration::ZERO);
        while self.0.now < end {
            let (start, count) = (self.0.now, self.0.checker.committed.len());
            self.0.run_until(end - start, |world| world.checker.committed.len() > count).unwrap();
            longest = longest.max(self.0.now - start);
        }
        longest
    }

    fn stop_load(&mut self) {
        self.0.is_proposing = false;
        self.advance(5 * MILLISECOND);
    }

    /// Proposes an entry on `node` and returns it.
    fn propose(&mut self, node: usize) -> lotus_journal::Entry {
        self.0.propose_entries(node, 1).unwrap();
        let log = self.0.get_consensus(node).unwrap().get_log();
        log.get_entry(log.get_last_index()).unwrap().clone()
    }

    fn get_status(&self, node: usize) -> GroupStatus {
        self.0.get_consensus(node).unwrap().get_status()
    }

    fn count_leaderships(&self) -> usize {
        self.0.checker.leaders.len()
    }

    fn is_committed(&self, entry: &lotus_journal::Entry) -> bool {
        self.0.checker.committed.iter().any(|(committed, _)| committed == entry)
    }

    fn finish(&mut self) {
        self.0.end_faults().unwrap();
        self.0.check_progress().unwrap();
    }
}

#[test]
fn fails_over_to_successor_within_milliseconds_and_returns_after_delay() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[Crash(0)]);
    scenario.wait_for_leader(1, 4 * MILLISECOND);

    scenario.0.is_proposing = true;
    scenario.inject(&[Start(0)]);
    scenario.advance(RETURN_DELAY);
    assert_eq!(scenario.0.find_leader(), Some(1));
    assert!(scenario.measure_longest_gap(ELECTION_TIMEOUT) < 7 * MILLISECOND);
    assert_eq!((scenario.0.find_leader(), scenario.count_leaderships()), (Some(0), 3));
}

#[test]
fn elects_third_voter_at_once_when_successor_has_shorter_log() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetCongested(0, 1, true)]);
    scenario.advance(10 * MILLISECOND);
    scenario.inject(&[Crash(0)]);
    scenario.wait_for_leader(2, 6 * MILLISECOND);
}

#[test]
fn answers_early_successor_as_soon_as_it_suspects_leader_too() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[SetCut(0, 1, true)]);
    scenario.advance(8 * MILLISECOND);
    scenario.inject(&[SetCut(0, 2, true)]);
    scenario.wait_for_leader(1, 5 * MILLISECOND);
}

#[test]
fn skips_ineligible_successor() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetEligible(1, false)]);
    scenario.stop_load();
    scenario.inject(&[Crash(0)]);
    scenario.wait_for_leader(2, 4 * MILLISECOND);
}

#[test]
fn keeps_leader_that_one_node_cannot_hear() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetCut(0, 1, true)]);
    assert!(scenario.measure_longest_gap(20 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    scenario.finish();
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn replaces_leader_that_hears_nobody_once() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetCut(1, 0, true), SetCut(2, 0, true)]);
    scenario.wait_until(2 * MILLISECOND, |world| world.find_leader().is_none());
    scenario.wait_until(ELECTION_TIMEOUT / 5, |world| world.find_leader().is_some());
    assert!(scenario.measure_longest_gap(10 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    assert_eq!(scenario.count_leaderships(), 2);
}

#[test]
fn keeps_leader_when_every_disk_or_every_node_stalls_together() {
    for set_stalled in [SetDiskHung, SetPaused] {
        let mut scenario = Scenario::start_with(|parameters| {
            parameters.detection_delay = Duration::from_secs(60);
            // A leader whose backlog is full stops serving, and rightly hands over.
            parameters.options.max_backlog_bytes = ReplicaOptions::default().max_backlog_bytes;
        });
        scenario.inject(&[0, 1, 2].map(|node| set_stalled(node, true)));
        scenario.advance(5 * ELECTION_TIMEOUT);
        for node in [1, 2, 0] {
            scenario.inject(&[set_stalled(node, false)]);
            scenario.advance(2 * MILLISECOND);
        }
        scenario.finish();
        assert_eq!(scenario.count_leaderships(), 1);
    }
}

#[test]
fn commits_through_standbys_and_hands_over_when_leader_disk_hangs() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetDiskHung(0, true)]);
    assert!(scenario.measure_longest_gap(20 * ELECTION_TIMEOUT) < 7 * MILLISECOND);
    assert_eq!((scenario.0.find_leader(), scenario.count_leaderships()), (Some(1), 2));
    scenario.finish();
}

#[test]
fn bounds_memory_and_keeps_pace_when_standby_disk_hangs() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetDiskHung(1, true)]);
    assert!(scenario.measure_longest_gap(30 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    for node in 0..3 {
        let byte_count = scenario.0.get_consensus(node).unwrap().get_log().count_bytes_after(0);
        assert!(byte_count < 1137 * ENTRY_BYTES, "node {node} holds {byte_count} bytes");
    }
    scenario.finish();
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn hands_over_within_milliseconds_when_ineligible_or_asked() {
    for fault in [SetEligible(0, false), RequestHandover(0), RestartProcess(0)] {
        let mut scenario = Scenario::start();
        scenario.inject(&[fault]);
        assert!(scenario.measure_longest_gap(5 * ELECTION_TIMEOUT) < 7 * MILLISECOND, "{fault:?}");
        assert_eq!(scenario.count_leaderships(), 2, "{fault:?}");
    }
}

#[test]
fn keeps_serving_when_every_replica_is_ineligible() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SetEligible(1, false), SetEligible(2, false)]);
    scenario.advance(MILLISECOND);
    scenario.inject(&[SetEligible(0, false)]);
    assert!(scenario.measure_longest_gap(5 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn does_not_pause_for_a_target_that_has_already_stalled() {
    let mut scenario = Scenario::start();
    scenario.propose(0);
    scenario.inject(&[SetDiskHung(1, true), RequestHandover(0)]);
    assert!(scenario.measure_longest_gap(20 * MILLISECOND) < 3 * MILLISECOND);
    scenario.wait_for_leader(2, ELECTION_TIMEOUT - 20 * MILLISECOND);
}

#[test]
fn aborts_handover_when_target_stalls() {
    let mut scenario = Scenario::start();
    scenario.inject(&[RequestHandover(0)]);
    let deadline = scenario.0.now + 5 * MILLISECOND;
    while scenario.0.find_leader().is_some() {
        assert!(scenario.0.now < deadline, "the leader did not pause for the hand-over");
        // Keeps an entry unsynced on the target until the leader pauses.
        scenario.propose(0);
        scenario.advance(MILLISECOND / 20);
    }
    scenario.inject(&[SetDiskHung(1, true)]);
    scenario.wait_for_leader(0, 8 * MILLISECOND);
    scenario.wait_for_leader(2, ELECTION_TIMEOUT);
}

#[test]
fn releases_an_unused_reservation_so_that_a_later_restart_causes_no_election() {
    let mut scenario = Scenario::start();
    let term = scenario.get_status(0).term;
    scenario.inject(&[SetEligible(2, false)]);
    scenario.advance(MILLISECOND);
    scenario.propose(0);
    scenario.inject(&[SetDiskHung(1, true), RequestHandover(0)]);
    scenario.advance(3 * MILLISECOND);
    assert_eq!(scenario.0.nodes[2].disk.hard_state.term, term + 1);
    scenario.advance(2 * ELECTION_TIMEOUT);
    scenario.inject(&[Crash(2)]);
    scenario.finish();
    assert_eq!(scenario.get_status(2).term, term);
}

#[test]
fn tells_followers_the_commit_index_when_traffic_stops() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    let index = scenario.propose(0).index;
    scenario.advance(3 * MILLISECOND);
    assert_eq!([1, 2].map(|node| scenario.get_status(node).commit_index), [index; 2]);
    scenario.advance(ELECTION_TIMEOUT);
    assert!(scenario.0.nodes.iter().all(|node| node.disk.hard_state.commit == index));
}

#[test]
fn discards_entry_of_restarted_follower_that_never_reached_quorum() {
    // With five voters, an entry on the leader and one follower is not committed.
    let mut scenario = Scenario::start_with(|parameters| parameters.voter_count = 5);
    scenario.stop_load();
    scenario.inject(&[1, 2, 3].map(|node| SetCongested(0, node, true)));
    let entry = scenario.propose(0);
    scenario.advance(3 * MILLISECOND);
    scenario.inject(&[Crash(4), Crash(0)]);
    scenario.wait_for_leader(1, 6 * MILLISECOND);

    scenario.inject(&[Start(4)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert_eq!(scenario.0.nodes[4].disk.entries.last(), Some(&entry));
    assert!(scenario.get_status(4).commit_index < entry.index);
    scenario.finish();
    assert!(!scenario.is_committed(&entry) && !scenario.0.nodes[4].disk.entries.contains(&entry));
}

#[test]
fn replaces_entry_of_returning_leader_at_same_index() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.set_isolated(0, true);
    let entry = scenario.propose(0);
    scenario.wait_for_leader(1, 6 * MILLISECOND);
    assert_eq!(scenario.0.nodes[0].disk.entries.last(), Some(&entry));
    scenario.inject(&[Crash(0)]);
    scenario.finish();

    assert!(!scenario.is_committed(&entry));
    let replacement = scenario.0.nodes[0].disk.entries.iter().find(|e| e.index == entry.index);
    assert!(replacement.is_some_and(|replacement| replacement.term > entry.term));
}

#[test]
fn waits_for_cut_off_leader_when_old_disk_returns() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[SaveDisk(1), SetCongested(0, 2, true)]);
    let entry = scenario.propose(0);
    scenario.advance(3 * MILLISECOND);
    assert!(scenario.is_committed(&entry));

    scenario.set_isolated(0, true);
    scenario.inject(&[RollBack(1), Start(1)]);
    scenario.advance(10 * ELECTION_TIMEOUT);
    let status = scenario.get_status(1);
    assert_eq!(
        (status.recovery, status.waiting_for),
        (Some(RecoveryPhase::Probing), vec![NodeId(0)])
    );
    assert_eq!(scenario.count_leaderships(), 1);
    scenario.finish();
    assert!(scenario.0.nodes[1].disk.entries.contains(&entry));
}

#[test]
fn refuses_proposals_while_only_reachable_standby_recovers() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2), Crash(1), Start(1)]);
    scenario.advance(ELECTION_TIMEOUT / 2);
    let status = scenario.get_status(0);
    assert_eq!((status.is_serving, status.waiting_for), (false, vec![NodeId(1), NodeId(2)]));
    assert_eq!(scenario.get_status(1).waiting_for, [NodeId(2)]);
    scenario.finish();
}

#[test]
fn keeps_committing_during_long_catch_up_from_other_standby() {
    let mut scenario = Scenario::start();
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.inject(&[Wipe(1), Start(1)]);
    assert!(scenario.measure_longest_gap(2 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    assert_eq!(scenario.get_status(1).catch_up_source, Some(NodeId(2)));
    assert!(scenario.measure_longest_gap(20 * ELECTION_TIMEOUT) < 3 * MILLISECOND);

    assert_eq!(scenario.get_status(1).recovery, None);
    assert!(scenario.get_status(0).followers.iter().all(|follower| follower.is_caught_up));
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn votes_after_installing_a_snapshot_and_backfills_afterwards() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.inject(&[Wipe(1), Start(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    let status = scenario.get_status(1);
    assert_eq!((status.recovery, status.readiness), (None, Readiness::Backfilling));
    assert!(status.history.missing_entry_count > 5000, "{status:?}");

    scenario.inject(&[Crash(0)]);
    scenario.wait_for_leader(2, ELECTION_TIMEOUT);
    assert!(scenario.measure_longest_gap(30 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    assert_eq!(scenario.0.check_history(1), Ok(()));
    scenario.finish();
}

#[test]
fn is_not_restored_while_it_backfills_after_a_catch_up_without_a_loss_of_data() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.inject(&[Kill(1)]);
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.inject(&[Start(1)]);
    scenario.advance(ELECTION_TIMEOUT);

    let status = scenario.get_status(1);

    assert_eq!((status.recovery, status.readiness), (None, Readiness::Backfilling));
    assert!(!status.is_restored(), "{status:?}");
    scenario.wait_until(100 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_status().is_restored()
    });
    scenario.finish();
}

#[test]
fn is_restored_while_it_backfills_as_a_new_voter() {
    let mut scenario = Scenario::start_with(|parameters| {
        (parameters.snapshot_interval, parameters.spare_count) = (200, 1);
    });
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.inject(&[Crash(1)]);
    scenario.deliver_target(&[0, 3, 2], [0, 2, 3]);
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(3).unwrap().get_status().committed_voters.contains(&NodeId(3))
    });

    let status = scenario.get_status(3);

    assert!(status.history.missing_entry_count > 0 && status.is_restored(), "{status:?}");
}

#[test]
fn is_restored_after_a_catch_up_if_only_a_dead_peer_can_fill_its_gap() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.set_isolated(1, true);
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.0.nodes[2].disk.archive.entries.remove(&1000).unwrap();
    scenario.0.report_coverage(2);
    scenario.0.network.get_channel(0, 1).packets.clear();
    scenario.inject(&[Crash(0), SetCut(1, 2, false), SetCut(2, 1, false)]);
    scenario.advance(100 * ELECTION_TIMEOUT);

    for status in [1, 2].map(|node| scenario.get_status(node)) {
        assert!(status.history.missing_entry_count > 0 && status.is_restored(), "{status:?}");
    }
}

#[test]
fn is_restored_after_a_restart_once_only_a_dead_peer_can_fill_its_gap() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.inject(&[Kill(1)]);
    scenario.advance(50 * ELECTION_TIMEOUT);
    scenario.0.nodes[2].disk.archive.entries.remove(&1000).unwrap();
    scenario.0.report_coverage(2);
    scenario.inject(&[Crash(0), Start(1)]);

    scenario.wait_until(100 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_status().is_restored()
    });

    let [actual, expected] = [1, 2].map(|node| scenario.0.nodes[node].disk.archive.get_coverage());
    assert_eq!(actual.gaps, expected.gaps, "node 2 has entries that node 1 lacks");
    assert!(!actual.gaps.is_empty());
}

#[test]
fn is_not_current_with_the_commit_index_of_a_leader_that_has_committed_no_entry_of_its_term() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    let entry = scenario.propose(0);
    scenario
        .wait_until(ELECTION_TIMEOUT, |world| world.checker.committed.len() as u64 == entry.index);
    scenario.inject(&[Crash(0)]);
    scenario.wait_until(ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_leader() == Some(NodeId(1))
    });
    scenario.inject(&[SetDiskHung(1, true)]);
    scenario.advance(ELECTION_TIMEOUT / 2);

    let status = scenario.get_status(2);

    assert!(status.leader == Some(NodeId(1)) && status.commit_index < entry.index, "{status:?}");
    assert!(!scenario.0.get_consensus(2).unwrap().is_current(scenario.0.now));
}

/// Only the majority suspects the leader, which then sends heartbeats and entries until it steps down.
#[test]
fn ends_the_evidence_of_a_standby_that_is_cut_off_with_its_leader() {
    for has_load in [false, true] {
        let mut scenario = Scenario::start_with(|parameters| parameters.voter_count = 5);
        if !has_load {
            scenario.stop_load();
        }
        let is_current = |scenario: &Scenario, node| {
            scenario.0.get_consensus(node).unwrap().is_current(scenario.0.now)
        };
        scenario.advance(ELECTION_TIMEOUT);
        for _ in 0..100 {
            scenario.advance(ELECTION_TIMEOUT / 50);
            assert!((0..5).all(|node| is_current(&scenario, node)), "has_load is {has_load}");
        }
        scenario.0.parameters.detection_delay = 10 * ELECTION_TIMEOUT;
        for (node, other) in (2..5).flat_map(|node| [(node, 0), (node, 1)]) {
            scenario.inject(&[
                SetCut(node, other, true),
                SetCut(other, node, true),
                Suspect(node, other),
            ]);
        }
        let options = &scenario.0.parameters.options;
        let evidence_lifetime = 2 * options.get_tick_interval();

        scenario.advance(evidence_lifetime + evidence_lifetime / 10);

        assert_eq!(scenario.get_status(0).role, crate::Role::Leader);
        assert!(!is_current(&scenario, 1), "has_load is {has_load}");
    }
}

#[test]
fn survives_a_second_wipe_while_the_first_replica_backfills() {
    for second_node in [0, 2] {
        let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
        scenario.advance(50 * ELECTION_TIMEOUT);
        scenario.inject(&[Wipe(1), Start(1)]);
        scenario.advance(ELECTION_TIMEOUT);
        assert_eq!(scenario.get_status(1).readiness, Readiness::Backfilling);

        scenario.inject(&[Wipe(second_node), Start(second_node)]);
        assert_eq!(scenario.0.summary.lost_disk_count, 2);
        scenario.finish();
    }
}

#[test]
fn archives_the_last_copy_of_entries_whose_commit_it_has_not_learned() {
    let mut scenario = Scenario::start_with(|parameters| {
        parameters.snapshot_interval = 200;
        (parameters.options.min_retained_bytes, parameters.options.max_retained_bytes) = (1, 1);
        parameters.options.max_backlog_bytes = 10_000 * ENTRY_BYTES;
    });
    scenario.stop_load();
    scenario.set_isolated(1, true);
    scenario.0.propose_entries(0, 2000).unwrap();
    scenario.advance(MILLISECOND / 5);
    scenario.0.network.get_channel(0, 1).packets.clear();
    scenario.inject(&[SetCut(0, 2, true), ResetLink(0, 1)]);
    scenario.advance(60 * MILLISECOND);
    scenario.inject(&[SetPaused(2, true), SetCut(0, 1, false), SetCut(1, 0, false)]);
    scenario.wait_until(ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_status().readiness == Readiness::Backfilling
    });
    let [backfilling, holder] = [1, 2].map(|node| scenario.get_status(node));
    assert!(backfilling.history.missing_entry_count > 1000, "{backfilling:?}");
    assert_eq!(holder.last_index - holder.commit_index, 2000);
    scenario.wait_for_leader(0, 5 * MILLISECOND);
    scenario.0.propose_entries(0, 300).unwrap();
    scenario.advance(20 * MILLISECOND);

    scenario.0.network.get_channel(0, 2).packets.clear();
    scenario.inject(&[Wipe(0)]);

    assert_eq!(scenario.0.summary.lost_disk_count, 1);
    scenario.finish();
}

#[test]
fn joins_live_traffic_that_outruns_minimum_retention() {
    let mut scenario = Scenario::start_with(|p| p.options.min_retained_bytes = 1);
    scenario.inject(&[Wipe(1), Start(1), SetNetworkDelay(1, 4 * MILLISECOND)]);
    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(1).recovery, None);
    assert!(scenario.get_status(0).followers.iter().all(|follower| follower.is_caught_up));
}

#[test]
fn copies_through_archive_when_whole_group_restarts_with_one_empty_disk() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    scenario.advance(5 * ELECTION_TIMEOUT);
    scenario.inject(&[Crash(0), Wipe(1)]);
    scenario.finish();
    let summary = scenario.0.get_summary();
    assert!(summary.copy_chunk_count > 0 && summary.archive_chunk_count > 0, "{summary:?}");
}

#[test]
fn commits_with_one_voter_across_restart() {
    let mut scenario = Scenario::start_with(|parameters| parameters.voter_count = 1);
    scenario.inject(&[Crash(0), Start(0)]);
    scenario.wait_for_leader(0, 10 * MILLISECOND);
    scenario.finish();
}

#[test]
fn replicates_in_steady_periods_also_without_the_preferred_leader() {
    let mut scenario = Scenario::start_with(|parameters| {
        parameters.options.archive_batch_bytes = 1000 * ENTRY_BYTES;
        parameters.options.max_backlog_bytes = 2000 * ENTRY_BYTES;
    });
    for first_node in [0, 1] {
        scenario.advance(2 * ELECTION_TIMEOUT);
        let (old_count, mut steady_count) = (scenario.0.checker.committed.len(), 0);
        for _ in 0..100 {
            scenario.advance(MILLISECOND);
            let now = scenario.0.now;
            let is_steady = |node| scenario.0.get_running(node).consensus.is_steady(now);
            steady_count += u32::from((first_node..3).all(is_steady));
        }
        assert!(scenario.0.checker.committed.len() > old_count + 10);
        assert!(steady_count >= 90, "steady_count {steady_count}");
        scenario.inject(&[Crash(first_node)]);
    }
}

#[test]
fn copies_a_long_log_in_small_chunks_to_a_learner_in_time() {
    for seed in [814_160_695, 817_040_587] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn catches_up_from_a_backfilling_survivor_after_the_third_replica_has_failed() {
    for seed in [9_520_235_153, 9_520_594_174] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn copies_no_committed_entries_of_its_own_log_in_a_catch_up() {
    let mut scenario = Scenario::start_with(|parameters| {
        parameters.options.archive_batch_bytes = 800 * ENTRY_BYTES;
        parameters.options.min_retained_bytes = ENTRY_BYTES;
    });
    scenario.wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 700);
    scenario.inject(&[Crash(2)]);
    scenario.advance(ELECTION_TIMEOUT);
    let missing_count = scenario.get_status(0).archived_index
        - scenario.0.nodes[2].disk.open_group().hard_state.commit;
    assert!(missing_count < 140, "node 2 lacks {missing_count} archived entries");

    scenario.inject(&[Start(2)]);
    scenario.finish();

    let chunk_count = scenario.0.summary.archive_chunk_count;
    assert!((1..=12).contains(&chunk_count), "{chunk_count} chunks of 14 entries were copied");
}

#[test]
fn catches_up_from_sources_whose_reads_outlast_every_initial_timeout() {
    for read_timeout_count in [3, 40] {
        let mut scenario = Scenario::start_with(|parameters| {
            parameters.options.catch_up_chunk_bytes = 1000 * ENTRY_BYTES as usize;
        });
        scenario.advance(2 * ELECTION_TIMEOUT);
        scenario.stop_load();
        let job_delay = read_timeout_count * 2 * ELECTION_TIMEOUT;
        scenario.0.parameters.job_delay = job_delay;

        scenario.inject(&[Wipe(1), Start(1)]);

        scenario.wait_until(8 * job_delay, |world| !world.nodes[1].has_lost_data);
    }
}
