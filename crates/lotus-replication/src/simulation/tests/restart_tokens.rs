//! Clean restarts while another voter is down.

use super::*;

#[test]
fn resumes_after_each_clean_restart_beside_a_dead_voter_but_not_after_a_crash() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    for node in [1, 0, 0, 1] {
        scenario.inject(&[Stop(node)]);
        scenario.advance(2 * ELECTION_TIMEOUT);
        scenario.inject(&[Start(node)]);
        let count = scenario.0.checker.committed.len() + 100;
        scenario.wait_until(5 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > count);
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
