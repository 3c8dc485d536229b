//! Clean restarts while another voter is down.

use super::*;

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

    fn set_link_cut(&mut self, first: usize, second: usize, is_cut: bool) {
        self.inject(&[SetCut(first, second, is_cut), SetCut(second, first, is_cut)]);
    }
}

#[test]
fn resumes_after_each_clean_restart_beside_a_dead_voter_but_not_after_a_crash() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    for node in [1, 0, 0, 1] {
        scenario.inject(&[Stop(node)]);
        scenario.start_and_await_commits(node);
    }

    scenario.inject(&[Crash(1), Start(1)]);
    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(1).recovery, Some(RecoveryPhase::Probing));
    scenario.finish();
}

#[test]
fn waits_on_the_disk_of_a_clean_stop_after_a_later_process_has_committed() {
    for later_stop in [Crash(1), Stop(1)] {
        let mut scenario = Scenario::start();
        scenario.inject(&[Stop(1), SaveDisk(1), Start(1)]);
        scenario.advance(ELECTION_TIMEOUT);
        // Nodes 1 and 2 commit without the voucher.
        scenario.set_isolated(0, true);
        scenario.advance(2 * ELECTION_TIMEOUT);
        assert_eq!(scenario.count_leaderships(), 2);
        scenario.inject(&[later_stop, Crash(2), RollBack(1)]);
        (1..3).for_each(|node| scenario.0.network.get_channel(node, 0).packets.clear());
        scenario.set_isolated(0, false);

        scenario.inject(&[Start(1)]);

        scenario.advance(5 * ELECTION_TIMEOUT);
        assert_eq!(scenario.get_status(1).waiting_for, [NodeId(2)]);
        scenario.finish();
    }
}

#[test]
fn waits_with_a_current_token_beside_an_old_log() {
    let mut scenario = Scenario::start();
    scenario.inject(&[SaveDisk(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Crash(2), Stop(1)]);
    let node = &mut scenario.0.nodes[1];
    node.old_disk.stop_record = Some(node.disk.stop_record.unwrap());

    scenario.inject(&[RollBack(1), Start(1)]);

    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(1).recovery, Some(RecoveryPhase::Probing));
}

#[test]
fn resumes_after_a_clean_restart_at_every_step_of_healing() {
    for (step_count, node) in (1..=4).flat_map(|count| [0, 1, 3].map(|node| (count, node))) {
        for delay in [0, 1, 3, 6].map(|count| count * MILLISECOND / 4) {
            let mut scenario = Scenario::start_with_spares(3);
            scenario.inject(&[Crash(2)]);
            scenario.set_target(&[0, 1, 3]);
            scenario.wait_until(5 * ELECTION_TIMEOUT, |world| {
                world.checker.configurations.len() > step_count
            });
            scenario.advance(delay);

            scenario.inject(&[Stop(node)]);

            scenario.start_and_await_commits(node);
            scenario.finish();
        }
    }
}

#[test]
fn resumes_after_a_clean_restart_beside_two_dead_voters_of_five() {
    // Node 0 is the voucher. Half of the shares are enough only with its own.
    for (dead_before, dead_after) in
        [(&[3, 4][..], &[][..]), (&[4], &[0]), (&[4], &[3]), (&[], &[3, 4]), (&[], &[0])]
    {
        let mut scenario = Scenario::start_with_spares(5);
        dead_before.iter().for_each(|&node| scenario.inject(&[Crash(node)]));
        scenario.advance(ELECTION_TIMEOUT);

        scenario.inject(&[Stop(1)]);
        dead_after.iter().for_each(|&node| scenario.inject(&[Crash(node)]));

        scenario.start_and_await_commits(1);
    }
}

#[test]
fn resumes_with_the_third_replica_after_the_voucher_has_stopped_cleanly() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Stop(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Stop(0)]);
    scenario.start_and_await_commits(1);
}

#[test]
fn resumes_with_either_of_two_replicas_that_have_stopped_at_once() {
    for (node, delay) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let mut scenario = Scenario::start();
        scenario.0.apply_input(1, |replica, _| replica.issue_restart_token()).unwrap();
        scenario.advance(delay * MILLISECOND);
        scenario.inject(&[Stop(0), Stop(1)]);
        scenario.start_and_await_commits(node);
    }
}

#[test]
fn resumes_with_the_voucher_after_a_change_of_leader() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Stop(1), RequestHandover(0)]);
    scenario.wait_for_leader(2, ELECTION_TIMEOUT);
    scenario.inject(&[Crash(2)]);
    scenario.start_and_await_commits(1);
}

/// Node 2 sees the same as if the voucher had died while node 1 was down.
#[test]
fn waits_on_the_disk_of_a_clean_stop_after_a_later_process_has_committed_with_the_voucher() {
    for is_voucher_stopped in [false, true] {
        let mut scenario = Scenario::start();
        scenario.inject(&[Stop(1), SaveDisk(1)]);
        scenario.set_isolated(2, true);
        scenario.start_and_await_commits(1);
        scenario.inject(&[RollBack(1), SetCongested(0, 2, true), ResetLink(0, 2)]);
        if is_voucher_stopped {
            scenario.inject(&[SetDiskHung(2, true)]);
            scenario.set_link_cut(0, 2, false);
            scenario.advance(2 * MILLISECOND);
            scenario.inject(&[Stop(0), SetDiskHung(2, false)]);
        }
        scenario.inject(&[Crash(0)]);
        scenario.set_link_cut(1, 2, false);

        scenario.inject(&[Start(1)]);

        scenario.advance(5 * ELECTION_TIMEOUT);
        assert_eq!(scenario.get_status(1).recovery, Some(RecoveryPhase::Probing));
        scenario.finish();
    }
}

/// The later process starts as a nonmember, so it needs no answer from the holder, node 0.
#[test]
fn waits_on_the_disk_of_a_clean_stop_after_the_replica_has_left_and_joined_again() {
    let mut scenario = Scenario::start_with_spares(3);
    scenario.inject(&[Stop(1), SaveDisk(1)]);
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
    scenario.inject(&[Crash(2), Crash(3), RollBack(1)]);
    scenario.set_link_cut(0, 1, false);

    scenario.inject(&[Start(1)]);

    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(1).waiting_for, [NodeId(2)]);
    scenario.finish();
}

/// Node 0 has every share, but the others could have changed the voters without it.
#[test]
fn waits_with_holders_that_form_no_quorum() {
    let mut scenario = Scenario::start_with_spares(5);
    scenario.inject(&[Crash(2), Crash(3), Crash(4)]);
    scenario.advance(5 * MILLISECOND);

    scenario.inject(&[Stop(1), Start(1)]);

    scenario.advance(5 * ELECTION_TIMEOUT);
    assert!(scenario.0.nodes[1].disk.stop_record.is_some());
    assert_eq!(scenario.get_status(1).recovery, Some(RecoveryPhase::Probing));
}

#[test]
fn waits_on_a_disk_that_lacks_an_entry_which_the_stopped_leader_has_sent() {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[SetDiskHung(0, true), SetCongested(0, 2, true)]);
    let entry = scenario.propose(0);
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(1, true);
    scenario.advance(2 * MILLISECOND);
    assert_eq!(scenario.get_status(1).last_index, entry.index);

    scenario.inject(&[Stop(0), SetDiskHung(0, false), Start(0)]);

    assert!(scenario.0.nodes[0].disk.stop_record.is_some());
    scenario.advance(5 * ELECTION_TIMEOUT);
    assert_eq!(scenario.get_status(0).waiting_for, [NodeId(1)]);
    scenario.finish();
    assert!(scenario.is_committed(&entry));
}
