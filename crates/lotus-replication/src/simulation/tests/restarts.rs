//! Restarts while another voter is down.

use std::sync::atomic::Ordering::Relaxed;

use super::*;
use crate::consensus::Replica;
use lotus_transport::NodeSet;

impl Scenario {
    /// Starts `node`, and requires that the group commits again.
    #[track_caller]
    fn start_and_await_commits(&mut self, node: usize) {
        self.advance(2 * ELECTION_TIMEOUT);
        self.inject(&[Start(node)]);
        let count = self.0.checker.committed.len() + 100;
        self.wait_until(5 * ELECTION_TIMEOUT, |world| {
            world.checker.committed.len() > count
                && world.get_consensus(node).is_some_and(|replica| !replica.is_recovering())
        });
    }

    /// Starts `node`, and requires that it keeps waiting for `missing_node` alone.
    #[track_caller]
    fn start_and_assert_waiting(&mut self, node: usize, missing_node: u16) {
        self.inject(&[Start(node)]);
        self.advance(5 * ELECTION_TIMEOUT);
        let status = self.get_status(node);
        assert_eq!(status.recovery, Some(RecoveryPhase::Probing));
        assert_eq!(status.waiting_for, [NodeId(missing_node)]);
    }

    fn resume_without(&mut self, node: usize, absent_node: u16) -> bool {
        let (nodes, mut is_accepted) = (NodeSet::from(NodeId(absent_node)), false);
        let result = self
            .0
            .apply_input(node, |replica, now| is_accepted = replica.resume_without(now, nodes));
        result.map(|()| is_accepted).unwrap()
    }

    /// Resumes nodes 0 and 2 after a power loss, while node 1 is cut off with the only copy of an entry.
    /// Returns that entry, which the others have replaced.
    fn resume_without_running_standby(&mut self) -> lotus_journal::Entry {
        self.stop_load();
        self.inject(&[SetDiskHung(0, true), SetCongested(0, 2, true)]);
        let entry = self.propose(0);
        self.advance(MILLISECOND / 5);
        self.set_isolated(1, true);
        self.advance(2 * MILLISECOND);
        assert_eq!(self.get_status(1).last_index, entry.index);
        self.inject(&[Stop(0), Crash(0), Crash(2), SetDiskHung(0, false), Start(2)]);
        self.start_and_assert_waiting(0, 1);
        self.0.checker.cut_off_nodes.push(1);
        assert!(self.resume_without(0, 1) && self.resume_without(2, 1));
        self.0.is_proposing = true;
        self.start_and_await_commits(0);
        assert!(!self.is_committed(&entry));
        entry
    }

    fn set_link_cut(&mut self, first: usize, second: usize, is_cut: bool) {
        self.inject(&[SetCut(first, second, is_cut), SetCut(second, first, is_cut)]);
    }
}

#[test]
fn resumes_after_each_crash_or_stop_beside_a_dead_voter_but_not_after_a_power_loss() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    for node in [1, 0, 0, 1] {
        for fault in [Kill(node), Stop(node)] {
            scenario.inject(&[fault]);
            scenario.start_and_await_commits(node);
        }
    }

    scenario.inject(&[Crash(1)]);
    scenario.start_and_assert_waiting(1, 2);
    scenario.finish();
}

#[test]
fn resumes_with_whichever_replica_survives_its_absence() {
    for dead_node in [0, 2] {
        let mut scenario = Scenario::start();
        scenario.inject(&[Kill(1)]);
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[Crash(dead_node)]);
        scenario.start_and_await_commits(1);
    }
}

#[test]
fn resumes_together_with_another_crashed_replica() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Kill(0), Kill(1), Start(0)]);
    scenario.start_and_await_commits(1);
}

#[test]
fn waits_with_a_current_record_beside_an_old_disk() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SaveDisk(1)]);
    scenario.advance(ELECTION_TIMEOUT);

    scenario.inject(&[Crash(2), RollBack(1)]);

    for _ in 0..3 {
        scenario.start_and_assert_waiting(1, 2);
        assert!(!scenario.resume_without(1, 2), "its record proves that the disk is outdated");
        scenario.inject(&[Kill(1)]);
    }
    scenario.finish();
}

#[test]
fn resumes_on_the_word_of_an_operator_once_its_current_disk_is_back() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SaveDisk(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Crash(2), Kill(1)]);
    let current_disk = scenario.0.nodes[1].disk.clone();
    scenario.inject(&[RollBack(1)]);
    scenario.start_and_assert_waiting(1, 2);

    scenario.inject(&[Kill(1)]);
    scenario.0.nodes[1].disk = current_disk;

    scenario.start_and_assert_waiting(1, 2);
    assert!(scenario.resume_without(1, 2));
    scenario.start_and_await_commits(1);
    scenario.finish();
}

#[test]
fn waits_on_its_old_machine_after_it_has_committed_on_another() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Migrate(1), Start(1)]);
    // Node 0 does not learn the new id, so only the probe removes the old one.
    scenario.wait_until(ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_status().recovery != Some(RecoveryPhase::Probing)
    });
    scenario.set_isolated(0, true);
    scenario.advance(3 * ELECTION_TIMEOUT);
    assert_eq!(scenario.count_leaderships(), 2);
    scenario.inject(&[Crash(2), MigrateBack(1)]);
    (1..3).for_each(|node| scenario.0.network.get_channel(node, 0).packets.clear());
    scenario.set_isolated(0, false);

    scenario.start_and_assert_waiting(1, 2);
    scenario.finish();
}

#[test]
fn resumes_after_a_crash_at_every_step_of_healing() {
    for (step_count, node) in (1..=4).flat_map(|count| [0, 1, 3].map(|node| (count, node))) {
        for delay in [0, 1, 3, 6].map(|count| count * MILLISECOND / 4) {
            let mut scenario = Scenario::start_with_spares(3);
            scenario.inject(&[Crash(2)]);
            scenario.set_target(&[0, 1, 3]);
            scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
                world.checker.configurations.len() > step_count
            });
            scenario.advance(delay);

            scenario.inject(&[Kill(node)]);

            scenario.start_and_await_commits(node);
            scenario.finish();
        }
    }
}

#[test]
fn resumes_after_a_crash_beside_two_dead_voters_of_five() {
    for (dead_before, dead_after) in
        [(&[3, 4][..], &[][..]), (&[4], &[0]), (&[4], &[3]), (&[], &[3, 4]), (&[], &[0])]
    {
        let mut scenario = Scenario::start_with_spares(5);
        dead_before.iter().for_each(|&node| scenario.inject(&[Crash(node)]));
        scenario.advance(ELECTION_TIMEOUT);

        scenario.inject(&[Kill(1)]);
        dead_after.iter().for_each(|&node| scenario.inject(&[Crash(node)]));

        scenario.start_and_await_commits(1);
    }
}

#[test]
fn votes_again_after_a_power_loss_or_a_lost_disk_beside_a_dead_voter_of_five() {
    for fault in [Crash(1), Wipe(1), RollBack(1)] {
        let mut scenario = Scenario::start_with_spares(5);
        scenario.inject(&[Crash(4), fault]);

        scenario.start_and_await_commits(1);

        scenario
            .wait_until(5 * ELECTION_TIMEOUT, |world| world.get_consensus(0).unwrap().is_settled());
        scenario.inject(&[Kill(0), Crash(3)]);
        scenario.start_and_await_commits(0);
        scenario.finish();
    }
}

/// The later process starts as a nonmember, so it needs no answer from the holder, node 0.
#[test]
fn waits_on_its_old_machine_after_it_has_left_and_joined_again() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[Migrate(1)]);
    scenario.set_link_cut(0, 1, true);
    let is_settled = |world: &World| world.get_consensus(2).unwrap().is_settled();
    scenario.deliver_target(&[2, 0, 3], [0, 2, 3]);
    scenario.wait_until(ELECTION_TIMEOUT, is_settled);
    scenario.inject(&[Start(1)]);
    scenario.advance(10 * MILLISECOND);
    scenario.set_target(&[2, 0, 1]);
    scenario.wait_until(ELECTION_TIMEOUT, is_settled);
    scenario.advance(10 * MILLISECOND);
    scenario.inject(&[SetCongested(2, 0, true)]);
    scenario.advance(10 * MILLISECOND);
    scenario.inject(&[Crash(2), Crash(3), MigrateBack(1)]);
    scenario.set_link_cut(0, 1, false);

    scenario.start_and_assert_waiting(1, 2);
    scenario.finish();
}

/// The others could have changed the voters without node 0.
#[test]
fn waits_with_holders_that_form_no_quorum() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.inject(&[Crash(2), Crash(3), Crash(4), Kill(1), Start(1)]);

    scenario.advance(5 * ELECTION_TIMEOUT);

    assert_eq!(scenario.get_status(1).recovery, Some(RecoveryPhase::Probing));
}

/// Returns a group whose stopped leader has sent the returned entry only to node 1, which is cut off.
fn start_with_unsynced_entry(sent_entry_bytes: usize) -> (Scenario, lotus_journal::Entry) {
    let mut scenario = Scenario::start_with(|it| it.options.sent_entry_bytes = sent_entry_bytes);
    scenario.stop_load();
    scenario.inject(&[SetDiskHung(0, true), SetCongested(0, 2, true)]);
    let entry = scenario.propose(0);
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(1, true);
    scenario.advance(2 * MILLISECOND);
    assert_eq!(scenario.get_status(1).last_index, entry.index);

    scenario.inject(&[Stop(0), SetDiskHung(0, false)]);
    (scenario, entry)
}

#[test]
fn waits_on_a_disk_that_lacks_an_entry_which_the_leader_has_sent_to_the_silent_voter() {
    let (mut scenario, entry) = start_with_unsynced_entry(0);

    scenario.start_and_assert_waiting(0, 1);
    scenario.finish();
    assert!(scenario.is_committed(&entry));
}

#[test]
fn regains_from_its_memory_an_entry_that_it_has_sent_only_to_the_silent_voter() {
    for is_killed_again in [false, true] {
        let (mut scenario, entry) = start_with_unsynced_entry(4096);
        if is_killed_again {
            scenario.inject(&[SetDiskHung(0, true), Start(0)]);
            scenario.advance(ELECTION_TIMEOUT);
            scenario.inject(&[Stop(0), SetDiskHung(0, false)]);
        }
        scenario.0.is_proposing = true;

        scenario.start_and_await_commits(0);

        assert!(scenario.is_committed(&entry));
        scenario.finish();
    }
}

#[test]
fn regains_more_unsynced_entries_than_its_memory_has_held_at_first() {
    let mut scenario = Scenario::start_with(|it| it.options.sent_entry_bytes = 1024);
    scenario.stop_load();
    scenario.inject(&[SetDiskHung(0, true), SetCongested(0, 2, true)]);
    let entry = (0..60).map(|_| scenario.propose(0)).last().unwrap();
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(1, true);
    scenario.advance(2 * MILLISECOND);
    assert_eq!(scenario.get_status(1).last_index, entry.index);
    scenario.inject(&[Kill(0), SetDiskHung(0, false)]);
    scenario.0.is_proposing = true;

    scenario.start_and_await_commits(0);

    assert!(scenario.is_committed(&entry));
    scenario.finish();
}

#[test]
fn resumes_after_all_processes_crash_under_load_and_one_stays_down() {
    for (dead_node, step_count) in (0..3).flat_map(|node| (0..8).map(move |count| (node, count))) {
        let mut scenario = Scenario::start();
        scenario.advance(step_count * MILLISECOND / 7);
        scenario.inject(&[Kill(0), Kill(1), Kill(2), Start((dead_node + 1) % 3)]);

        scenario.start_and_await_commits((dead_node + 2) % 3);
    }
}

#[test]
fn resumes_after_a_move_only_once_the_old_machine_is_declared_erased() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Kill(0), Migrate(1)]);
    for _ in 0..2 {
        scenario.start_and_assert_waiting(1, 0);
        assert!(!scenario.resume_without(1, 0), "node 0 still holds the id of the old machine");
        scenario.inject(&[Crash(1)]);
    }
    scenario.start_and_assert_waiting(1, 0);

    scenario.0.apply_input(1, |replica, _| replica.declare_old_machine_erased()).unwrap();

    assert!(scenario.resume_without(1, 0));
    scenario.start_and_await_commits(1);
    scenario.finish();
}

#[test]
fn resumes_after_a_crash_with_a_voter_without_which_it_has_resumed_earlier() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[Kill(0), Crash(1)]);
    scenario.start_and_assert_waiting(1, 0);
    assert!(scenario.resume_without(1, 0));
    scenario.advance(2 * ELECTION_TIMEOUT);
    // Node 0 needs no catch-up, which could drop its ids.
    scenario.inject(&[Start(0)]);
    scenario.0.is_proposing = true;
    scenario.advance(2 * ELECTION_TIMEOUT);

    scenario.inject(&[Crash(2), Kill(1)]);

    scenario.start_and_await_commits(1);
}

#[test]
fn resumes_after_a_crash_with_a_voter_that_is_catching_up() {
    for chunk_count in [1, 5, 20] {
        let mut scenario = Scenario::start();
        scenario.inject(&[Kill(1)]);
        scenario.advance(10 * ELECTION_TIMEOUT);
        scenario.inject(&[Start(1)]);
        scenario
            .wait_until(ELECTION_TIMEOUT, |world| world.summary.archive_chunk_count >= chunk_count);
        assert!(scenario.get_status(1).catch_up_source.is_some());

        scenario.inject(&[Crash(2), Kill(0)]);

        scenario.start_and_await_commits(0);
    }
}

/// Reverts the machine of node 1 after it has committed entries with node 0. That takes its clocks back
/// by `reverted_time_ms`, and its wall clock then advances by `clock_step_ms`. Node 0 dies, and node 2
/// lacks those entries.
fn start_with_reverted_machine(reverted_time_ms: u64, clock_step_ms: u64) -> Scenario {
    let mut scenario = Scenario::start();
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Kill(2)]);
    scenario.advance(ELECTION_TIMEOUT);
    let record = scenario.0.nodes[1].memory.clone().unwrap().record;
    let words = Vec::from_iter(record.get_words().iter().map(|word| word.load(Relaxed)));
    scenario.inject(&[SaveDisk(1)]);
    scenario.advance(10 * ELECTION_TIMEOUT);
    scenario.inject(&[Crash(0), RollBack(1), Start(2)]);
    scenario.0.nodes[1].reverted_time_ms = reverted_time_ms;
    record.get_words().iter().zip(words).for_each(|(word, value)| word.store(value, Relaxed));
    record.advance_wall_clock(clock_step_ms);
    scenario
}

#[test]
fn waits_on_a_reverted_machine_whose_wall_clock_has_been_set() {
    let mut scenario = start_with_reverted_machine(1000, 1000);

    scenario.start_and_assert_waiting(1, 0);
    scenario.finish();
}

#[test]
fn waits_on_a_reverted_machine_before_and_after_its_wall_clock_is_set() {
    let mut scenario = start_with_reverted_machine(1000, 0);

    scenario.start_and_assert_waiting(1, 0);
    scenario.0.nodes[1].memory.as_ref().unwrap().record.advance_wall_clock(1000);

    scenario.start_and_assert_waiting(1, 0);
    scenario.finish();
}

#[test]
#[should_panic(expected = "LostEntry")]
fn known_issue_reverted_machine_loses_orders() {
    start_with_reverted_machine(0, 0).start_and_assert_waiting(1, 0);
}

#[test]
fn resumes_after_a_crash_beside_a_voter_whose_clock_is_wrong_or_has_drifted() {
    let mut scenario = Scenario::start();
    let record = scenario.0.nodes[0].memory.clone().unwrap().record;
    record.advance_wall_clock(3_600_000);
    scenario.inject(&[Crash(2)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Kill(1)]);
    scenario.advance(100 * ELECTION_TIMEOUT);

    record.advance_wall_clock(503);

    scenario.start_and_await_commits(1);
}

#[test]
fn resumes_after_a_crash_if_it_has_followed_its_leader_since_a_clock_step() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    scenario.0.nodes[1].memory.as_ref().unwrap().record.advance_wall_clock(60_000);
    scenario.advance(2 * ELECTION_TIMEOUT);

    scenario.inject(&[Kill(1)]);

    scenario.start_and_await_commits(1);
}

#[test]
#[should_panic(expected = "LostEntry")]
fn known_issue_resume_without_trusts_old_disks() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2), SaveDisk(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Crash(0), Crash(1), RollBack(1), Start(2)]);
    scenario.start_and_assert_waiting(1, 0);

    let _ = [1, 2].map(|node| scenario.resume_without(node, 0));

    scenario.advance(5 * ELECTION_TIMEOUT);
}

/// Node 0 counts the acknowledgement of node 1's lost disk, after the others have answered node 1.
#[test]
fn repeats_a_round_that_a_restarted_leader_has_completed() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.stop_load();
    scenario.inject(&[SaveDisk(0), SaveDisk(1)]);
    (2..5).for_each(|node| scenario.inject(&[SetCongested(0, node, true)]));
    let entry = scenario.propose(0);
    scenario.advance(2 * MILLISECOND);
    scenario.set_link_cut(0, 1, true);
    scenario.inject(&[RollBack(1), Start(1)]);
    scenario.advance(MILLISECOND);
    assert_eq!(scenario.get_status(1).waiting_for, [NodeId(0)]);
    scenario.inject(&[SetCongested(0, 4, false)]);
    scenario
        .wait_until(2 * MILLISECOND, |world| world.checker.committed.len() as u64 >= entry.index);
    (2..4).for_each(|node| scenario.set_link_cut(4, node, true));

    scenario.inject(&[RollBack(0), Start(0)]);
    scenario.set_link_cut(0, 1, false);

    scenario.advance(5 * ELECTION_TIMEOUT);
    scenario.finish();
    assert!(scenario.is_committed(&entry));
}

#[test]
fn resumes_after_a_power_loss_without_a_dead_voter_on_the_word_of_an_operator() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(0), Crash(1), Crash(2), Start(0)]);
    scenario.advance(ELECTION_TIMEOUT);
    assert!(!scenario.resume_without(0, 2), "it has no quorum");
    scenario.start_and_assert_waiting(1, 2);
    assert!(!scenario.resume_without(0, 1), "it waits for another node");

    assert!(scenario.resume_without(0, 2) && scenario.resume_without(1, 2));

    scenario.start_and_await_commits(1);
    assert_eq!(lotus_journal::get_fork_count(scenario.get_status(0).term), 0);
    scenario.finish();
}

#[test]
fn refuses_to_resume_with_an_empty_disk_or_before_a_committed_position() {
    for fault in [Wipe(1), RollBack(1)] {
        let mut scenario = Scenario::start();
        scenario.inject(&[SaveDisk(1)]);
        scenario.set_isolated(0, true);
        scenario.advance(3 * ELECTION_TIMEOUT);
        let position = scenario.0.checker.committed.last().unwrap().0.get_position();
        scenario.inject(&[Crash(0), Crash(2), fault, Start(0)]);
        scenario.set_isolated(0, false);
        scenario.start_and_assert_waiting(1, 2);

        for node in [0, 1] {
            if matches!(fault, RollBack(_)) {
                let report =
                    |replica: &mut Replica, now| replica.handle_committed_position(now, position);
                scenario.0.apply_input(node, report).unwrap();
            }
            assert!(!scenario.resume_without(node, 2), "{fault:?}");
        }
        scenario.finish();
    }
}

#[test]
fn withdraws_its_irrevocable_position_when_it_meets_a_group_that_has_resumed_without_it() {
    let mut scenario = Scenario::start();
    let entry = scenario.resume_without_running_standby();

    scenario.set_isolated(1, false);

    scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_term() > entry.term
    });
    assert_eq!(scenario.0.get_consensus(1).unwrap().find_irrevocable_position(), None);
    scenario.finish();
}

#[test]
fn renumbers_the_last_entries_of_a_sole_survivor_without_which_the_group_has_resumed() {
    let mut scenario = Scenario::start();
    let entry = scenario.resume_without_running_standby();
    scenario.inject(&[Crash(0), Crash(2)]);
    scenario.0.checker.committed.truncate(entry.index as usize - 1);

    assert_eq!(scenario.get_status(1).majority_position.index, entry.index);
    scenario.0.apply_input(1, |replica, _| replica.raise_fence_term(entry.term + 1)).unwrap();
    let status = scenario.get_status(1);
    assert_eq!(status.majority_position.index, status.commit_index);
    scenario.0.force_survivors(&[1]).unwrap();

    let configuration = scenario.0.get_consensus(1).unwrap().get_log().get_configuration();
    assert_eq!(configuration.forced_range.get_first_index(), Some(entry.index));
}

#[test]
fn resumes_after_a_crash_during_the_write_that_ends_an_unused_reservation() {
    for sync_delay in [Duration::ZERO, 3 * ELECTION_TIMEOUT] {
        let mut scenario = Scenario::start();
        scenario.stop_load();
        let term = scenario.get_status(2).term;
        let has_write = |world: &World, expected: u64| {
            let writes = &world.nodes[2].running.as_ref().unwrap().writes;
            writes.back().is_some_and(|(_, write, _)| write.hard_state.term == expected)
        };
        scenario.inject(&[SetSyncDelay(2, sync_delay), SetDiskHung(1, true), RequestHandover(0)]);
        scenario.wait_until(ELECTION_TIMEOUT, |world| has_write(world, term + 1));
        scenario.inject(&[Crash(1), SetCut(0, 2, true), SetPaused(0, true)]);
        scenario.wait_until(2 * ELECTION_TIMEOUT, |world| has_write(world, term));
        // The earlier write completes after that one has been issued.
        scenario.wait_until(4 * ELECTION_TIMEOUT, |world| {
            world.nodes[2].disk.hard_state.term == term + 1
        });

        scenario.inject(&[SetSyncDelay(2, Duration::ZERO), Stop(2)]);

        assert_eq!(scenario.0.nodes[2].disk.hard_state.term, term);
        scenario.inject(&[SetCut(0, 2, false), SetPaused(0, false)]);
        scenario.0.is_proposing = true;
        scenario.start_and_await_commits(2);
    }
}

#[test]
fn accepts_its_disk_after_entries_of_an_earlier_term_have_replaced_its_last_one() {
    // A leader's append replaces it in the first, and a catch-up in the second.
    for seed in [18_000_019_260, 18_000_117_073] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn resumes_with_a_voter_that_has_caught_up_during_its_absence() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.inject(&[Kill(2)]);
    scenario.advance(20 * ELECTION_TIMEOUT);
    scenario.inject(&[Kill(1)]);
    scenario.start_and_await_commits(2);
    assert!(scenario.0.summary.installed_snapshot_count > 0);
    scenario.advance(ELECTION_TIMEOUT);

    scenario.inject(&[Crash(0)]);

    scenario.start_and_await_commits(1);
}

#[test]
fn keeps_the_id_of_an_absent_voter_through_a_crash_at_any_time_of_a_catch_up() {
    for delay in (1..40).map(|count| count * MILLISECOND) {
        let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
        scenario.inject(&[Kill(2)]);
        scenario.advance(20 * ELECTION_TIMEOUT);
        scenario.inject(&[Start(2)]);
        scenario.advance(delay);
        scenario.inject(&[Kill(1), Kill(2)]);
        scenario.start_and_await_commits(2);

        scenario.inject(&[Crash(0)]);

        scenario.start_and_await_commits(1);
    }
}

#[test]
#[should_panic(expected = "timed out")]
fn known_issue_reboot_beside_dead_replica_waits() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    scenario.advance(ELECTION_TIMEOUT);

    scenario.inject(&[Stop(1), Crash(1)]);

    scenario.start_and_await_commits(1);
}
