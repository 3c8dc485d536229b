//! Scripted changes of the voters.

use super::*;
use crate::configuration::ConfigurationExt;

impl Scenario {
    pub(super) fn start_with_spares(voter_count: usize) -> Self {
        Self::start_with(|parameters| {
            (parameters.voter_count, parameters.spare_count) = (voter_count, 3);
        })
    }

    pub(super) fn deliver_target(
        &mut self,
        voters: &[u16],
        nodes: impl IntoIterator<Item = usize>,
    ) {
        self.0.target = voters.iter().copied().map(NodeId).collect();
        nodes.into_iter().for_each(|node| self.inject(&[DeliverTarget(node)]));
    }

    pub(super) fn set_target(&mut self, voters: &[u16]) {
        self.deliver_target(voters, 0..self.0.nodes.len());
    }

    /// Returns the longest time between two commits during the change.
    #[track_caller]
    pub(super) fn change_voters(&mut self, voters: &[u16]) -> Duration {
        self.set_target(voters);
        let gap = self.measure_longest_gap(8 * ELECTION_TIMEOUT);
        let status = self.get_status(voters[0].into());
        assert!(status.is_settled && status.committed_voters == self.0.target, "{status:?}");
        gap
    }

    /// Returns the voters and the nonvoters of every configuration so far, as bit sets.
    pub(super) fn list_steps(&self) -> Vec<(u128, u128)> {
        self.0.checker.configurations.iter().map(|step| (step.voters, step.nonvoters)).collect()
    }

    fn force_sole_voter(&mut self, node: usize) -> bool {
        let mut is_forced = false;
        self.0
            .apply_input(node, |replica, now| is_forced = replica.force_sole_voter(now, 0))
            .unwrap();
        is_forced
    }
}

#[test]
fn catches_up_when_its_log_continues_into_a_gap_of_every_archive() {
    let mut scenario = Scenario::start_with(|parameters| {
        parameters.snapshot_interval = 200;
    });
    scenario.propose(0);
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(2, true);
    // The entries after the gap get a later term, which confirms nothing of node 2's log.
    scenario.inject(&[RequestHandover(0)]);
    scenario.advance(50 * ELECTION_TIMEOUT);
    assert_eq!((scenario.0.find_leader(), scenario.count_leaderships()), (Some(0), 3));
    scenario.0.network.get_channel(1, 2).packets.clear();
    scenario.inject(&[Wipe(1), SetCut(1, 2, false), SetCut(2, 1, false), Start(1)]);
    scenario.advance(2 * MILLISECOND);
    scenario.set_isolated(2, true);
    scenario.advance(ELECTION_TIMEOUT);
    let [backfilling, lagging] = [1, 2].map(|node| scenario.get_status(node));
    assert_eq!((backfilling.recovery, backfilling.readiness), (None, Readiness::Backfilling));
    assert!(lagging.commit_index < lagging.last_index, "{lagging:?}");

    scenario.inject(&[Crash(0), SetCut(1, 2, false), SetCut(2, 1, false)]);
    let old_count = scenario.0.checker.committed.len();
    scenario
        .wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > old_count + 10);
    assert!(scenario.0.nodes[2].disk.archive.entries.contains_key(&lagging.commit_index));
    scenario.finish();
}

/// Returns a group whose isolated node 1 does not know that the returned index has been committed.
fn start_with_unconfirmed_entry() -> (Scenario, u64) {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.stop_load();
    let [entry, _] = [0, 0].map(|node| scenario.propose(node));
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(1, true);
    scenario.0.is_proposing = true;
    scenario.advance(MILLISECOND);
    scenario.inject(&[RequestHandover(0)]);
    scenario.advance(50 * ELECTION_TIMEOUT);
    (scenario, entry.index)
}

/// Restarts the OS process of node 1, and connects it only until its probe round is complete.
fn restart_isolated_node(scenario: &mut Scenario) {
    scenario.inject(&[Crash(1)]);
    scenario.set_isolated(1, false);
    scenario.inject(&[Start(1)]);
    scenario.wait_until(ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_status().recovery == Some(RecoveryPhase::CatchingUp)
    });
    scenario.set_isolated(1, true);
    scenario.advance(5 * ELECTION_TIMEOUT);
}

fn remove_archived_entry(scenario: &mut Scenario, node: usize, index: u64) {
    scenario.0.nodes[node].disk.archive.entries.remove(&index).unwrap();
    scenario.0.report_coverage(node);
}

/// Empties the disk of node 0, and connects node 1 only until it has answered the probe.
fn rebuild_first_node(scenario: &mut Scenario) {
    scenario.inject(&[Wipe(0)]);
    scenario.advance(MILLISECOND);
    scenario.0.network.get_channel(0, 1).packets.clear();
    scenario.inject(&[SetCut(0, 1, false), SetCut(1, 0, false), Start(0)]);
    scenario.advance(2 * MILLISECOND);
    scenario.set_isolated(1, true);
    scenario.wait_until(5 * ELECTION_TIMEOUT, |world| !world.nodes[0].has_lost_data);
}

/// Crashes node 2, and connects node 1, which has not committed `index`, to node 0.
fn catch_up_from_first_node(scenario: &mut Scenario, index: u64) {
    assert!(scenario.get_status(1).commit_index < index);
    scenario.inject(&[Crash(2), SetCut(0, 1, false), SetCut(1, 0, false)]);
    scenario.0.network.get_channel(2, 1).packets.clear();
    scenario.advance(5 * ELECTION_TIMEOUT);
}

/// Returns a group in which node 1 has the last copy of an entry, and only the crashed node 2 can
/// confirm its commit.
fn start_with_unconfirmed_last_copy() -> Scenario {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    // Node 2 has skipped the entry, and node 0 loses it before the backfill.
    remove_archived_entry(&mut scenario, 2, index);
    rebuild_first_node(&mut scenario);
    catch_up_from_first_node(&mut scenario, index);
    scenario
}

#[test]
fn keeps_the_last_copy_of_an_entry_if_the_silent_voter_has_reported_a_gap_since_it_was_ready() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    remove_archived_entry(&mut scenario, 2, index);
    // The gap of node 0 ends in a later term, so it confirms nothing.
    (index..index + 50).for_each(|index| remove_archived_entry(&mut scenario, 0, index));
    scenario.wait_until(ELECTION_TIMEOUT, |world| {
        world.get_consensus(2).unwrap().get_status().readiness == Readiness::Backfilling
    });
    scenario.advance(MILLISECOND);
    scenario.0.network.get_channel(0, 1).packets.clear();
    scenario.inject(&[ResetLink(0, 1)]);

    catch_up_from_first_node(&mut scenario, index);

    scenario.finish();
}

/// Requires that node 1 archives the entry at `index`, although both other nodes lose their disks.
fn check_last_copy_after_two_disk_losses(scenario: &mut Scenario, index: u64) {
    rebuild_first_node(scenario);
    scenario.inject(&[Crash(2)]);
    scenario.0.nodes[2].disk = Default::default();
    assert!(scenario.get_status(1).last_index >= index);

    catch_up_from_first_node(scenario, index);
    scenario.0.end_faults().unwrap();
    scenario.0.check_settlement().unwrap();

    let is_archived = scenario.0.nodes[1].disk.archive.entries.contains_key(&index);
    assert!(is_archived, "node 1 has discarded the last copy of entry {index}");
}

#[test]
fn keeps_the_last_copy_of_an_entry_that_nobody_can_confirm_after_a_second_disk_loss() {
    for (is_process_restarted, has_terms) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let (mut scenario, index) = start_with_unconfirmed_entry();
        if !has_terms {
            scenario.0.nodes[2].disk.archive.origins.clear();
        }
        if is_process_restarted {
            scenario.inject(&[RestartProcess(1)]);
        }
        check_last_copy_after_two_disk_losses(&mut scenario, index);
    }
}

#[test]
fn keeps_the_last_copy_of_an_entry_through_a_restart_and_a_second_disk_loss() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    check_last_copy_after_two_disk_losses(&mut scenario, index);
}

#[test]
fn keeps_the_last_copy_of_an_entry_that_nobody_can_confirm_through_crashes_of_its_process() {
    for crash_count in [1, 2] {
        let (mut scenario, index) = start_with_unconfirmed_entry();
        for _ in 0..crash_count {
            scenario.inject(&[Kill(1)]);
            scenario.set_isolated(1, false);
            scenario.inject(&[Start(1)]);
            scenario.wait_until(ELECTION_TIMEOUT, |world| {
                world.get_consensus(1).unwrap().get_status().recovery
                    != Some(RecoveryPhase::Probing)
            });
            scenario.set_isolated(1, true);
            scenario.advance(5 * ELECTION_TIMEOUT);
        }
        scenario.0.nodes[2].disk.archive.origins.clear();

        check_last_copy_after_two_disk_losses(&mut scenario, index);
    }
}

#[test]
fn keeps_the_last_copy_of_an_entry_that_only_a_term_start_confirms() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    scenario.0.nodes[2].disk.archive.origins.clear();
    let starts = scenario.0.checker.list_term_starts();
    scenario.0.apply_input(1, |replica, _| replica.set_term_starts(starts)).unwrap();

    check_last_copy_after_two_disk_losses(&mut scenario, index);
}

#[test]
#[should_panic(expected = "has discarded the last copy")]
fn known_issue_second_disk_loss_discards_unconfirmed_entries() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    scenario.0.nodes[2].disk.archive.origins.clear();

    check_last_copy_after_two_disk_losses(&mut scenario, index);
}

#[test]
#[should_panic(expected = "IncompleteHistory")]
fn known_issue_disk_loss_during_backfill_loses_history() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    check_last_copy_after_two_disk_losses(&mut scenario, index);

    (0..3).try_for_each(|node| scenario.0.check_history(node)).unwrap();
}

#[test]
fn quarantines_the_entries_that_a_snapshot_without_terms_cannot_confirm() {
    let (mut scenario, index) = start_with_unconfirmed_entry();
    restart_isolated_node(&mut scenario);
    scenario.0.nodes[2].disk.archive.origins.clear();
    rebuild_first_node(&mut scenario);

    catch_up_from_first_node(&mut scenario, index);

    let expected = &scenario.0.checker.committed[index as usize - 1].0;
    assert!(scenario.0.nodes[1].disk.archive.quarantined_entries.contains(expected));
    assert!(scenario.get_status(1).commit_index > index);
}

#[test]
fn keeps_the_last_copy_of_an_entry_until_a_backfilling_voter_returns_and_confirms_it() {
    start_with_unconfirmed_last_copy().finish();
}

#[test]
fn completes_an_override_although_only_the_failed_voter_can_confirm_an_entry() {
    let mut scenario = start_with_unconfirmed_last_copy();
    scenario.inject(&[Crash(0), Start(0)]);
    scenario.advance(5 * ELECTION_TIMEOUT);
    let old_count = scenario.0.checker.committed.len();

    scenario.0.apply_input(0, |replica, now| assert!(replica.force_recovery(now, 0))).unwrap();

    scenario.wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > old_count);
}

#[test]
fn replaces_dead_voter_and_then_restarts_without_it() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[Crash(2)]);
    assert!(scenario.change_voters(&[0, 1, 3]) < 3 * MILLISECOND);

    scenario.inject(&[Crash(1), Start(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(1).recovery, None);
    scenario.finish();
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn counts_as_a_learner_if_it_returns_after_its_removal() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[Crash(2)]);
    scenario.change_voters(&[0, 1, 3]);

    scenario.inject(&[Start(2)]);
    scenario.advance(2 * ELECTION_TIMEOUT);

    let status = scenario.get_status(2);
    assert!(status.voters.contains(&NodeId(2)) && status.is_learner, "{status:?}");
}

#[test]
fn makes_learner_a_member_before_it_votes() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.change_voters(&[0, 1, 2, 3]);
    assert_eq!(scenario.list_steps(), [(0b111, 0), (0b111, 0b1000), (0b1111, 0)]);
}

#[test]
fn keeps_voter_a_member_until_its_demotion_has_committed() {
    let mut scenario = Scenario::start_with_spares(4);
    scenario.change_voters(&[0, 1, 2]);
    assert_eq!(scenario.list_steps(), [(0b1111, 0), (0b111, 0b1000), (0b111, 0)]);
}

#[test]
fn makes_no_second_step_before_the_first_has_committed() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.inject(&[1, 2, 3, 4].map(|node| SetDiskHung(node, true)));
    scenario.set_target(&[0, 1, 2]);
    scenario.advance(10 * MILLISECOND);
    assert_eq!(scenario.list_steps().len(), 2);
}

#[test]
fn commits_entry_of_its_term_before_its_first_step() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.stop_load();
    scenario.deliver_target(&[1, 2, 3, 4], 1..5);
    scenario.inject(&[Crash(0)]);
    scenario.wait_until(ELECTION_TIMEOUT, |world| world.checker.configurations.len() > 1);
    let (last_entry, _) = scenario.0.checker.committed.last().unwrap();
    assert_eq!(last_entry.term, scenario.get_status(1).term);
}

#[test]
fn keeps_voters_while_the_learner_lags() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[SetDiskHung(3, true)]);
    scenario.set_target(&[0, 1, 3]);
    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.list_steps(), [(0b111, 0)]);
    scenario.finish();
}

#[test]
fn fails_over_while_a_demotion_is_uncommitted() {
    let mut scenario = Scenario::start_with_spares(4);
    scenario.stop_load();
    scenario.inject(&[SetCongested(0, 1, true), SetCongested(0, 2, true)]);
    scenario.set_target(&[0, 1, 2]);
    scenario.advance(3 * MILLISECOND);
    assert_eq!(scenario.list_steps().len(), 2);
    scenario.inject(&[Crash(0)]);
    scenario.wait_for_leader(1, ELECTION_TIMEOUT);
}

#[test]
fn revives_no_old_configuration_with_a_replica_that_joins_again() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[SaveDisk(0), Crash(2)]);
    scenario.change_voters(&[0, 3, 4]);
    scenario.inject(&[StopReplica(1), Crash(3), Crash(4), RollBack(0)]);
    // Nodes 0 and 2 now know only the founding voters, and only node 0 has lost data.
    scenario.deliver_target(&[0, 3, 1], [1]);
    scenario.inject(&[Start(0), Start(2)]);
    scenario.advance(10 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(0).waiting_for, [NodeId(3), NodeId(4)]);
    scenario.finish();
}

#[test]
fn rebuilds_group_from_one_survivor_and_excludes_diverged_disks() {
    let mut scenario = Scenario::start_with_spares(3);
    assert!(!scenario.force_sole_voter(2), "a quorum is reachable");
    scenario.stop_load();
    let kept_count = scenario.0.checker.committed.len();
    scenario.inject(&[SetCongested(0, 2, true)]);
    let lost_entry = scenario.propose(0);
    scenario.advance(ELECTION_TIMEOUT);
    assert!(scenario.is_committed(&lost_entry));
    scenario.inject(&[Crash(0), Crash(1), Crash(2), Start(2)]);
    scenario.advance(ELECTION_TIMEOUT);

    // The operator accepts the loss of what the survivor lacks, and of nothing else.
    scenario.0.checker.committed.truncate(kept_count);
    assert!(scenario.force_sole_voter(2));
    scenario.0.is_proposing = true;
    scenario.change_voters(&[2, 3, 4]);

    scenario.inject(&[Start(0)]);
    scenario.0.get_running(0).cursor.commit_index = lost_entry.index;
    scenario.set_target(&[2, 3, 0]);
    assert!(scenario.measure_longest_gap(10 * ELECTION_TIMEOUT) < 3 * MILLISECOND);
    assert_eq!(scenario.get_status(0).recovery, Some(RecoveryPhase::Diverged));
    let (last_entry, _) = scenario.0.checker.committed.last().unwrap();
    assert!(!last_entry.configuration.get_members().contains(NodeId(0)));

    scenario.inject(&[Crash(0)]);
    (0..2).for_each(|node| scenario.0.nodes[node].disk = Default::default());
    scenario.finish();
}

#[test]
fn is_not_restored_after_an_override_until_it_votes_and_has_the_history() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.advance(20 * ELECTION_TIMEOUT);
    scenario.stop_load();
    scenario.inject(&[Crash(0), Crash(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert!(scenario.force_sole_voter(2));
    scenario.0.is_proposing = true;
    scenario.advance(ELECTION_TIMEOUT);
    (0..2).for_each(|node| scenario.0.nodes[node].disk = Default::default());
    scenario.inject(&[Start(0), Start(1)]);

    scenario.wait_until(50 * ELECTION_TIMEOUT, |world| {
        let mut statuses = (0..3).map(|node| world.get_consensus(node).unwrap().get_status());
        statuses.all(|status| status.is_learner || status.is_restored())
    });

    assert_eq!(scenario.get_status(2).committed_voters.len(), 3);
    assert_eq!((0..3).try_for_each(|node| scenario.0.check_history(node)), Ok(()));
}

#[test]
fn grows_to_five_voters_and_survives_two_failures() {
    let mut scenario = Scenario::start_with_spares(3);
    assert!(scenario.change_voters(&[0, 1, 2, 3, 4]) < 3 * MILLISECOND);
    scenario.inject(&[Crash(0), Crash(1)]);
    assert!(scenario.measure_longest_gap(5 * ELECTION_TIMEOUT) < ELECTION_TIMEOUT);
    scenario.finish();
}

/// Node 3 is blocked by the dead node 0, so the leader removes its vote. Node 1 fails before that commits.
#[test]
fn forces_three_of_five_replicas_during_the_demotion_of_one_of_them() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.change_voters(&[2, 0, 1, 3, 4]);
    scenario.inject(&[Crash(0), Wipe(3), Start(3)]);
    scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(2).unwrap().get_status().voters.len() == 4
    });
    scenario.inject(&[Crash(1)]);
    scenario.advance(2 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(2).committed_voters.len(), 5);

    let actual = scenario.0.force_survivors(&[2, 3, 4]);

    assert!(actual.is_ok(), "three of five replicas accept no forced recovery: {actual:?}");
}

#[test]
fn forces_three_of_five_replicas_after_a_random_demotion() {
    for seed in [13_000_069_847, 13_000_104_734, 14_000_547_450, 15_000_369_537] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn moves_every_voter_including_the_leader_with_one_short_pause() {
    let mut scenario = Scenario::start_with_spares(3);
    assert!(scenario.change_voters(&[3, 4, 5]) < 7 * MILLISECOND);
    scenario.inject(&[0, 1, 2].map(StopReplica));
    assert!(scenario.0.nodes[..3].iter().all(|node| node.is_stopped));
    scenario.finish();
}

#[test]
fn recovers_empty_disk_that_knows_only_voters_that_have_left() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.change_voters(&[3, 4, 2]);
    scenario.inject(&[StopReplica(0), StopReplica(1), Wipe(2), Start(2)]);
    assert_eq!(scenario.get_status(2).last_index, 0);
    scenario.advance(10 * ELECTION_TIMEOUT);
    let status = scenario.get_status(2);
    assert_eq!((status.recovery, status.voters), (None, [2, 3, 4].map(NodeId).to_vec()));
}

#[test]
fn doubles_the_return_delay_of_a_flapping_leader() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    for factor in [1, 2, 4, 8, 16, 16] {
        scenario.inject(&[Crash(0)]);
        scenario.wait_for_leader(1, ELECTION_TIMEOUT);
        scenario.inject(&[Start(0)]);
        scenario.advance(factor * RETURN_DELAY);
        assert_eq!(scenario.0.find_leader(), Some(1), "factor {factor}");
        scenario.advance(ELECTION_TIMEOUT);
        assert_eq!(scenario.0.find_leader(), Some(0), "factor {factor}");
    }
    // A long leadership resets the delay.
    scenario.advance(17 * RETURN_DELAY);
    scenario.inject(&[RequestHandover(0)]);
    scenario.wait_for_leader(1, ELECTION_TIMEOUT);
    scenario.wait_for_leader(0, RETURN_DELAY + ELECTION_TIMEOUT);
}

#[test]
fn hands_over_at_once_whenever_the_preference_changes() {
    let mut scenario = Scenario::start();
    for voters in [[1, 0, 2], [0, 1, 2], [1, 2, 0], [2, 1, 0]] {
        scenario.set_target(&voters);
        scenario.wait_for_leader(voters[0].into(), 7 * MILLISECOND);
        scenario.advance(10 * MILLISECOND);
    }
}

#[test]
fn renumbers_the_tail_of_a_replaced_disk_but_not_that_of_a_running_standby() {
    for is_replaced in [false, true] {
        let mut scenario = Scenario::start();
        scenario.stop_load();
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[Crash(2), SetDiskHung(0, true)]);
        let entry = scenario.propose(0);
        scenario.advance(3 * MILLISECOND);
        scenario.0.get_running(0).writes.clear();
        scenario.inject(&[Crash(0)]);
        if is_replaced {
            scenario.inject(&[SaveDisk(1), Wipe(1)]);
            scenario.finish();
            assert!(!scenario.is_committed(&entry));
            scenario.inject(&[Crash(0), Crash(2), RollBack(1), Start(1)]);
            scenario.0.checker.committed.truncate(entry.index as usize - 1);
        }
        scenario.advance(ELECTION_TIMEOUT);

        assert!(scenario.force_sole_voter(1));

        let range = scenario.0.get_consensus(1).unwrap().get_log().get_configuration().forced_range;
        let first_index = range.get_first_index().unwrap_or(range.get_end_index());
        assert_eq!(first_index <= entry.index, is_replaced);
    }
}

#[test]
fn hands_over_to_the_preferred_leader_when_every_commit_outlasts_the_handover_timeout() {
    let mut scenario = Scenario::start();
    scenario.inject(&[0, 1, 2].map(|node| SetSyncDelay(node, 15 * MILLISECOND)));
    scenario.advance(3 * ELECTION_TIMEOUT);
    scenario.set_target(&[1, 2, 0]);
    scenario.wait_for_leader(1, 5 * ELECTION_TIMEOUT);
}

#[test]
fn replaces_a_dead_voter_when_acknowledgements_outlast_a_tick() {
    for slow_nodes in [&[0, 1, 3][..], &[3]] {
        let mut scenario = Scenario::start_with_spares(3);
        slow_nodes
            .iter()
            .for_each(|&node| scenario.inject(&[SetSyncDelay(node, 50 * MILLISECOND)]));
        scenario.inject(&[Crash(2)]);
        scenario.set_target(&[0, 1, 3]);
        scenario.wait_until(20 * ELECTION_TIMEOUT, |world| {
            world.get_consensus(0).unwrap().is_settled()
        });
    }
}

/// Node `n` is in the zone of node `n + 3`. The zone fails `delay` after step `step_count`.
#[test]
fn survives_the_failure_of_any_zone_at_every_step_of_a_replacement() {
    for (target, last_step) in [([0, 1, 5], 4), ([3, 1, 2], 4), ([0, 5, 4], 8), ([5, 3, 4], 12)] {
        for (step_count, zone) in (1..=last_step).flat_map(|n| (0..3).map(move |zone| (n, zone))) {
            for delay in [Duration::ZERO, MILLISECOND / 5, MILLISECOND] {
                let mut scenario = Scenario::start_with_spares(3);
                scenario.set_target(&target);
                scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
                    world.checker.configurations.len() > step_count
                });
                scenario.advance(delay);

                scenario.inject(&[Crash(zone), Crash(zone + 3)]);

                let gap = scenario.measure_longest_gap(2 * ELECTION_TIMEOUT);
                let steps = scenario.list_steps();
                assert!(
                    gap < ELECTION_TIMEOUT,
                    "no commit for {gap:?} without zone {zone}: {steps:?}"
                );
                scenario.finish();
            }
        }
    }
}

impl Scenario {
    /// Returns a group whose leader, node 0, has just paired the voters 2 and 5.
    fn start_with_paired_voters() -> Self {
        let mut scenario = Self::start_with_spares(3);
        scenario.set_target(&[0, 1, 5]);
        scenario.wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.configurations.len() == 3);
        assert_eq!(scenario.get_status(0).paired_voters, [NodeId(5), NodeId(2)]);
        scenario
    }
}

#[test]
fn replaces_a_voter_through_a_joint_configuration() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.change_voters(&[0, 1, 3]);
    let steps = [(0b111, 0), (0b111, 0b1000), (0b1111, 0b1100), (0b1011, 0b100), (0b1011, 0)];
    assert_eq!(scenario.list_steps(), steps);
}

#[test]
fn commits_nothing_with_only_one_of_the_paired_voters() {
    for node in [2, 5] {
        let mut scenario = Scenario::start_with_paired_voters();
        let last_index = scenario.get_status(0).last_index;

        scenario.inject(&[SetDiskHung(1, true), SetDiskHung(node, true)]);
        scenario.advance(ELECTION_TIMEOUT);

        assert!((scenario.0.checker.committed.len() as u64) < last_index, "node {node} hangs");
        scenario.finish();
    }
}

#[test]
fn keeps_the_old_voter_if_only_the_new_one_fails_while_they_are_paired() {
    let mut scenario = Scenario::start_with_paired_voters();
    scenario.inject(&[SetDiskHung(1, true), Crash(5)]);
    scenario.advance(5 * MILLISECOND);
    scenario.inject(&[SetDiskHung(1, false)]);
    scenario.advance(ELECTION_TIMEOUT);

    scenario.inject(&[Crash(0)]);

    scenario.wait_for_leader(1, ELECTION_TIMEOUT);
    scenario.finish();
}

#[test]
fn keeps_the_old_voter_if_the_disk_of_the_new_one_hangs_while_they_are_paired() {
    let mut scenario = Scenario::start_with_paired_voters();
    // An ineligible new voter prolongs the pairing until the hang is reported.
    scenario.inject(&[SetEligible(5, false), SetDiskHung(5, true)]);
    scenario.advance(3 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(5).readiness, Readiness::Stalled);

    scenario.inject(&[Crash(1)]);

    assert!(scenario.measure_longest_gap(2 * ELECTION_TIMEOUT) < 5 * MILLISECOND);
    scenario.finish();
}

#[test]
fn keeps_the_old_voter_if_the_hang_of_the_new_one_is_reported_after_their_pairing_commits() {
    let mut scenario = Scenario::start_with_paired_voters();

    scenario.inject(&[SetDiskHung(5, true)]);
    scenario.advance(3 * ELECTION_TIMEOUT);

    assert_eq!(scenario.get_status(0).voters, [0, 1, 2].map(NodeId));
    scenario.finish();
}

#[test]
fn replaces_a_voter_with_a_hung_disk_while_a_pair_awaits_its_new_voter() {
    let mut scenario = Scenario::start_with_paired_voters();
    scenario.inject(&[SetEligible(5, false)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(0).paired_voters.len(), 2);

    scenario.inject(&[SetDiskHung(1, true)]);

    scenario.set_target(&[0, 4, 5]);
    scenario.wait_until(8 * ELECTION_TIMEOUT, |world| {
        !world.get_consensus(0).unwrap().list_voters().contains(&NodeId(1))
    });
    scenario.finish();
}

#[test]
fn replaces_a_dead_voter_while_a_pair_awaits_its_new_voter() {
    let mut scenario = Scenario::start_with_paired_voters();
    scenario.inject(&[SetEligible(5, false)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(0).paired_voters.len(), 2);

    scenario.inject(&[Crash(1)]);

    scenario.change_voters(&[0, 4, 5]);
}

#[test]
fn replaces_a_voter_while_another_has_a_hung_disk() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[SetDiskHung(1, true)]);
    scenario.advance(2 * ELECTION_TIMEOUT);
    scenario.change_voters(&[0, 1, 5]);
}

#[test]
fn promotes_a_learner_that_falls_behind_twice_in_time() {
    assert_eq!(run_seed(950_942_917, SimulationOptions::default()).err(), None);
}
