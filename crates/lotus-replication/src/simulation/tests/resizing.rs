//! Scripted changes between three and five voters. Node `n` is in the zone of node `n + 3`.

use super::*;

impl Scenario {
    fn start_with_version(voter_count: usize, cluster_version: u16) -> Self {
        let mut scenario = Self::start_with_spares(voter_count);
        scenario.0.cluster_version = cluster_version;
        scenario
    }

    #[track_caller]
    fn check_zone_failure(&mut self, zone: usize) {
        self.inject(&[Crash(zone), Crash(zone + 3)]);
        let gap = self.measure_longest_gap(2 * ELECTION_TIMEOUT);
        let steps = self.list_steps();
        assert!(gap < ELECTION_TIMEOUT, "no commit for {gap:?} without zone {zone}: {steps:?}");
    }
}

#[test]
fn grows_and_shrinks_through_a_joint_configuration_from_version_5() {
    let joint_steps = [(0b111, 0b1000), (0b111, 0b11000), (0b11111, 0b11000), (0b11111, 0)];
    let single_steps = [(0b111, 0b1000), (0b1111, 0), (0b1111, 0b10000), (0b11111, 0)];
    for (version, expected) in [(4, single_steps), (5, joint_steps)] {
        let mut scenario = Scenario::start_with_version(3, version);
        scenario.change_voters(&[0, 1, 2, 3, 4]);
        assert_eq!(scenario.list_steps()[1..], expected);

        scenario.change_voters(&[0, 1, 2]);

        let has_four_voters = scenario.list_steps().iter().any(|step| step.0.count_ones() == 4);
        assert_eq!(has_four_voters, version == 4);
        scenario.finish();
    }
}

/// The zone fails `delay` after step `step_count`. The last target lacks the leader.
#[test]
fn survives_the_failure_of_any_zone_at_every_step_between_three_and_five_voters() {
    for (voter_count, target) in [(3, &[0, 1, 2, 3, 4][..]), (5, &[0, 1, 2]), (5, &[3, 4, 2])] {
        for (step_count, zone) in (1..=4).flat_map(|n| (0..3).map(move |zone| (n, zone))) {
            for delay in [Duration::ZERO, MILLISECOND / 5, MILLISECOND] {
                let mut scenario = Scenario::start_with_version(voter_count, 5);
                scenario.set_target(target);
                scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
                    world.checker.configurations.len() > step_count
                });
                scenario.advance(delay);

                scenario.check_zone_failure(zone);

                scenario.finish();
            }
        }
    }
}

#[test]
fn commits_nothing_in_a_joint_configuration_without_a_majority_of_the_three_and_of_the_five() {
    for hung_nodes in [&[1, 2][..], &[2, 3, 4]] {
        let mut scenario = Scenario::start_with_version(3, 5);
        scenario.set_target(&[0, 1, 2, 3, 4]);
        scenario.wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.configurations.len() == 4);
        let last_index = scenario.get_status(0).last_index;

        hung_nodes.iter().for_each(|&node| scenario.inject(&[SetDiskHung(node, true)]));
        scenario.advance(ELECTION_TIMEOUT);

        assert!((scenario.0.checker.committed.len() as u64) < last_index, "{hung_nodes:?} hang");
        scenario.finish();
    }
}

#[test]
fn keeps_three_voters_through_a_restart_while_the_fifth_replica_catches_up() {
    for version in [4, 5] {
        let mut scenario = Scenario::start_with_version(3, version);
        scenario.inject(&[SetDiskHung(4, true)]);
        scenario.set_target(&[0, 1, 2, 3, 4]);
        scenario.advance(5 * ELECTION_TIMEOUT);

        scenario.inject(&[Kill(2)]);
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[Start(2)]);
        scenario.advance(ELECTION_TIMEOUT);

        scenario.check_zone_failure(0);
        scenario.finish();
    }
}

#[test]
fn removes_a_dead_draining_voter_during_growth_although_only_a_dead_node_could_take_its_vote() {
    for (version, is_draining) in [(4, true), (5, true), (5, false)] {
        let mut scenario = Scenario::start_with_version(3, version);
        scenario.inject(&[Crash(2)]);
        scenario.deliver_target(&[0, 1, 5, 3, 4], [0, 1, 3, 5]);
        let draining_nodes = is_draining.then_some(NodeId(2)).into_iter().collect();
        scenario.0.get_running(0).consensus.set_draining_nodes(draining_nodes);

        let gap = scenario.measure_longest_gap(10 * ELECTION_TIMEOUT);

        let expected = if is_draining { 0b101011 } else { 0b101111 };
        assert_eq!(scenario.list_steps().last(), Some(&(expected, 0)));
        assert!(gap < ELECTION_TIMEOUT / 5, "no commit for {gap:?}");
        scenario.finish();
    }
}

#[test]
fn gives_four_voters_a_fifth_that_can_only_vote() {
    let mut scenario = Scenario::start_with_spares(4);
    scenario.set_target(&[0, 1, 2, 3, 4]);
    scenario.inject(&[SetEligible(4, false)]);

    scenario.change_voters(&[0, 1, 2, 3, 4]);
}

#[test]
fn keeps_five_voters_while_one_of_the_remaining_three_is_incomplete() {
    let mut scenario = Scenario::start_with_version(5, 5);
    scenario.inject(&[SetEligible(1, false)]);
    scenario.advance(ELECTION_TIMEOUT);

    scenario.set_target(&[0, 1, 2]);
    scenario.advance(5 * ELECTION_TIMEOUT);

    assert_eq!(scenario.list_steps(), [(0b11111, 0)]);
    scenario.finish();
}

#[test]
fn keeps_five_voters_while_two_of_the_remaining_three_have_lost_their_disks() {
    let mut scenario = Scenario::start_with_version(5, 5);
    scenario.inject(&[Wipe(1), Wipe(2), Crash(3), Crash(4)]);
    scenario.advance(2 * MILLISECOND);

    scenario.set_target(&[0, 1, 2]);

    scenario.finish();
}

/// A new voter is needed for the quorum of five, even before it has stored its promotion.
#[test]
fn resumes_after_all_processes_crash_beside_a_failed_zone_at_every_step_to_five_voters() {
    for (step_count, zone) in (1..=4).flat_map(|n| (0..3).map(move |zone| (n, zone))) {
        for delay in [Duration::ZERO, MILLISECOND / 5, MILLISECOND] {
            let mut scenario = Scenario::start_with_version(3, 5);
            scenario.set_target(&[0, 1, 2, 3, 4]);
            scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
                world.checker.configurations.len() > step_count
            });
            scenario.advance(delay);
            let survivors = (0..5).filter(|node| node % 3 != zone);

            scenario.inject(&[
                Stop(0),
                Kill(1),
                Kill(2),
                Kill(3),
                Kill(4),
                Crash(zone),
                Crash(zone + 3),
            ]);
            survivors.for_each(|node| scenario.inject(&[Start(node)]));

            scenario.wait_until(10 * ELECTION_TIMEOUT, |world| world.find_leader().is_some());
            scenario.finish();
        }
    }
}
