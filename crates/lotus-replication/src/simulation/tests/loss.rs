//! Scripted losses of a majority's data, which are outside the promise and must be noticed.

use super::super::disk::Disk;
use super::*;

impl Scenario {
    /// Crashes `nodes` and gives them their saved disks, whatever the promise allows.
    fn roll_back(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.inject(&[Crash(node)]);
            self.0.nodes[node].disk = self.0.nodes[node].old_disk.clone();
        }
    }

    /// Commits entries on nodes 0 and 1 alone, and then loses them to old disks.
    fn lose_entries(&mut self) {
        self.stop_load();
        self.advance(ELECTION_TIMEOUT);
        self.inject(&[SaveDisk(0), SaveDisk(1), Crash(2)]);
        self.0.propose_entries(0, 50).unwrap();
        self.advance(ELECTION_TIMEOUT);
        self.roll_back(&[0, 1]);
    }

    /// Makes the checker forget the committed entries that the disk of `node` lacks.
    fn accept_loss(&mut self, node: usize) {
        let last_index = self.0.nodes[node].disk.open_group().get_last_position().index;
        self.0.checker.committed.truncate(last_index as usize);
    }

    #[track_caller]
    fn assert_waiting(&mut self, nodes: &[usize], phase: RecoveryPhase) {
        self.advance(5 * ELECTION_TIMEOUT);
        for &node in nodes {
            assert_eq!(self.get_status(node).recovery, Some(phase), "node {node}");
        }
    }

    fn force_recovery(&mut self, node: usize) {
        self.0.apply_input(node, |replica, now| assert!(replica.force_recovery(now, 0))).unwrap();
    }
}

#[test]
fn counts_the_disk_from_cluster_creation_as_lost_data() {
    for is_third_wiped in [false, true] {
        let mut scenario = Scenario::start();
        scenario.inject(&[Crash(2)]);
        scenario.advance(ELECTION_TIMEOUT);
        scenario.roll_back(&[0, 1]);
        if is_third_wiped {
            scenario.0.nodes[2].disk = Disk::default();
        }
        // A start that writes to such a disk must not turn it into a copy of the log.
        scenario.inject(&[Start(0), Start(1)]);
        scenario.assert_waiting(&[0, 1], RecoveryPhase::Probing);
        scenario.inject(&[Crash(0), Crash(1), Start(0), Start(1), Start(2)]);
        scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::MajorityLostData);
        assert_eq!(scenario.count_leaderships(), 1);
    }
}

#[test]
fn stays_stopped_after_a_reported_loss_until_an_operator_forces_it() {
    let mut scenario = Scenario::start();
    scenario.inject(&[Crash(2)]);
    scenario.0.apply_input(0, |replica, now| replica.report_loss(now, "a test")).unwrap();
    scenario.assert_waiting(&[0, 1], RecoveryPhase::LossProven);
    scenario.inject(&[Wipe(0), Crash(1), Start(0), Start(1), Start(2)]);
    scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);
    assert_eq!(scenario.count_leaderships(), 1);

    scenario.force_recovery(2);
    scenario.finish();
}

#[test]
fn elects_no_leader_on_two_old_disks_if_a_witness_knows_a_later_commit() {
    let mut scenario = Scenario::start();
    scenario.lose_entries();
    scenario.0.has_witness = true;
    scenario.inject(&[0, 1, 2].map(Start));
    scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);
    assert_eq!(scenario.count_leaderships(), 1);

    scenario.accept_loss(0);
    scenario.force_recovery(0);
    scenario.finish();
}

#[test]
fn stops_on_evidence_that_arrives_after_the_election_but_not_again_after_the_override() {
    for term_increment in [0, 1, 5] {
        let mut scenario = Scenario::start();
        scenario.lose_entries();
        let mut position = scenario.0.checker.committed.last().unwrap().0.get_position();
        position.term += term_increment;
        let report_position = |scenario: &mut Scenario| {
            let leader = scenario.0.find_leader().unwrap();
            let world = &mut scenario.0;
            world
                .apply_input(leader, |it, now| it.handle_committed_position(now, position))
                .unwrap();
        };
        scenario.accept_loss(0);
        scenario.inject(&[0, 1, 2].map(Start));
        scenario.advance(5 * ELECTION_TIMEOUT);

        report_position(&mut scenario);
        assert_eq!(scenario.0.find_leader(), None);
        scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);

        scenario.force_recovery(1);
        scenario.finish();
        report_position(&mut scenario);
        scenario.finish();
    }
}

#[test]
fn excludes_a_returning_voter_whose_committed_entries_an_override_discarded() {
    // The leader's log ends before, just after and far after the returning voter's.
    for proposal_count in [0, 100, 3000] {
        let mut scenario = Scenario::start();
        scenario.stop_load();
        scenario.inject(&[SaveDisk(1), Crash(2)]);
        scenario.0.propose_entries(0, 50).unwrap();
        scenario.advance(ELECTION_TIMEOUT);
        let lost_index = scenario.get_status(0).commit_index;
        scenario.inject(&[Crash(0), RollBack(1), Start(1), Start(2)]);
        scenario.assert_waiting(&[1, 2], RecoveryPhase::Probing);
        scenario.accept_loss(1);
        scenario.force_recovery(1);
        scenario.force_recovery(2);
        let count = scenario.0.checker.committed.len() + proposal_count;
        scenario.0.is_proposing = true;
        scenario.wait_until(30 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > count);
        scenario.stop_load();

        scenario.inject(&[Start(0)]);
        scenario.0.get_running(0).cursor.commit_index = lost_index;
        scenario.assert_waiting(&[0], RecoveryPhase::Diverged);
        assert!(scenario.0.find_leader().is_some());
    }
}

#[test]
fn forms_no_second_group_from_former_voters_with_old_disks() {
    let mut scenario = Scenario::start_with(|parameters| parameters.spare_count = 3);
    scenario.inject(&[0, 1, 2].map(SaveDisk));
    scenario.0.target = [3, 4, 5].map(NodeId).to_vec();
    scenario.finish();
    let leadership_count = scenario.count_leaderships();

    scenario.0.has_witness = true;
    scenario.roll_back(&[0, 1, 2]);
    // The current voters forget their former peers, and would otherwise be probed.
    scenario.advance(5 * ELECTION_TIMEOUT);
    scenario.inject(&[0, 1, 2].map(Start));
    scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);
    scenario.finish();
    assert_eq!(scenario.count_leaderships(), leadership_count);
}

#[test]
fn stops_on_evidence_whose_index_the_new_log_has_reached_or_archived() {
    // Either all three replicas restart, or only the two with old disks.
    for (proposal_count, is_third_restarted) in [(60, true), (3000, true), (60, false)] {
        let mut scenario = Scenario::start();
        scenario.stop_load();
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[0, 1, 2].map(SaveDisk));
        if is_third_restarted {
            scenario.inject(&[Crash(0), Crash(1), Crash(2), Start(0), Start(1), Start(2)]);
        } else {
            scenario.inject(&[SetPaused(2, true), RequestHandover(0)]);
        }
        scenario.advance(ELECTION_TIMEOUT);
        let position = scenario.propose(scenario.0.find_leader().unwrap()).get_position();
        scenario.advance(ELECTION_TIMEOUT);
        scenario.roll_back(if is_third_restarted { &[0, 1, 2] } else { &[0, 1] });
        (0..2).for_each(|node| scenario.0.network.get_channel(node, 2).packets.clear());
        scenario.accept_loss(0);
        scenario.0.checker.leaders.clear();
        scenario.0.end_faults().unwrap();
        scenario.0.is_proposing = true;
        let count = position.index as usize + proposal_count;
        scenario.wait_until(30 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > count);
        assert_eq!(scenario.get_status(1).first_index > position.index, proposal_count > 1000);

        scenario.0.apply_input(1, |it, now| it.handle_committed_position(now, position)).unwrap();

        scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);
    }
}

#[test]
fn elects_no_leader_on_old_disks_before_the_evidence_of_other_nodes_has_arrived() {
    let mut scenario = Scenario::start();
    scenario.lose_entries();
    let position = scenario.0.checker.committed.last().unwrap().0.get_position();
    scenario.0.evidence_delay = 4 * ELECTION_TIMEOUT;
    scenario.inject(&[0, 1, 2].map(Start));
    scenario.advance(3 * ELECTION_TIMEOUT);
    assert!(!scenario.get_status(0).can_force_recovery);

    for node in 0..3 {
        let world = &mut scenario.0;
        world.apply_input(node, |it, now| it.handle_committed_position(now, position)).unwrap();
    }

    scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);
    assert_eq!(scenario.count_leaderships(), 1);
}

#[test]
fn proves_no_loss_among_former_voters_while_the_current_ones_are_unreachable() {
    let mut scenario = Scenario::start_with(|parameters| parameters.spare_count = 2);
    scenario.0.target = [2, 3, 4].map(NodeId).to_vec();
    scenario.finish();
    scenario.0.has_witness = true;
    scenario.roll_back(&[0, 1, 2]);
    [3, 4].into_iter().for_each(|node| scenario.set_isolated(node, true));

    scenario.inject(&[0, 1, 2].map(Start));
    // The layout arrives later than the evidence.
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[0, 1, 2].map(DeliverTarget));

    scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::Probing);
    assert_eq!(scenario.get_status(2).waiting_for, [NodeId(3), NodeId(4)]);
    scenario.finish();
}

#[test]
fn serves_nothing_with_a_replica_that_has_committed_in_a_second_group() {
    let mut scenario = Scenario::start_with(|parameters| parameters.spare_count = 2);
    scenario.stop_load();
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[0, 1, 2].map(SaveDisk));
    scenario.roll_back(&[0, 1, 2]);
    scenario.0.target = [0, 3, 4].map(NodeId).to_vec();
    scenario.finish();
    scenario.inject(&[Crash(3), Crash(4)]);
    scenario.roll_back(&[0, 1, 2]);
    let real_entries = scenario.0.checker.committed.clone();
    scenario.accept_loss(0);
    scenario.0.checker.leaders.clear();
    scenario.inject(&[0, 1, 2].map(Start));
    scenario.wait_for_leader(0, ELECTION_TIMEOUT);
    let position = scenario.propose(0).get_position();
    scenario.advance(ELECTION_TIMEOUT);

    scenario.inject(&[Crash(0), Crash(1), Crash(2), Start(0), Start(3), Start(4)]);
    scenario.0.checker.committed = real_entries;
    scenario.0.get_running(0).cursor.commit_index = position.index;
    // A node sends its own commit positions on every new link.
    for node in [3, 4] {
        let world = &mut scenario.0;
        world.apply_input(node, |it, now| it.handle_committed_position(now, position)).unwrap();
    }

    scenario.advance(10 * ELECTION_TIMEOUT);
    assert_eq!(scenario.0.find_leader(), None);
}

#[test]
#[should_panic(expected = "MajorityLostData")]
fn known_issue_disk_lost_before_first_election() {
    let parameters = Scenario::start().0.parameters;
    let mut scenario = Scenario(World::new(parameters, Pcg64Mcg::seed_from_u64(1), false));
    scenario.inject(&[Crash(2)]);
    scenario.0.nodes[2].disk = Disk::default();
    scenario.inject(&[Start(2)]);
    scenario.wait_for_leader(0, 10 * ELECTION_TIMEOUT);
}

#[test]
fn can_be_forced_after_evidence_from_an_override_that_its_disks_predate() {
    for is_majority_lost in [false, true] {
        let mut scenario = Scenario::start();
        let term = 1000 * lotus_journal::get_next_fork_term(0);
        let position = lotus_journal::LogPosition { term, index: 5 };
        let report_position = |scenario: &mut Scenario| {
            for node in 0..3 {
                let world = &mut scenario.0;
                world
                    .apply_input(node, |it, now| it.handle_committed_position(now, position))
                    .unwrap();
            }
        };
        scenario.stop_load();

        report_position(&mut scenario);
        scenario.assert_waiting(&[0, 1, 2], RecoveryPhase::LossProven);

        if is_majority_lost {
            scenario.inject(&[Crash(1), Crash(2)]);
            (1..3).for_each(|node| scenario.0.nodes[node].disk = Disk::default());
            scenario.advance(ELECTION_TIMEOUT);
            scenario.0.apply_input(0, |it, now| assert!(it.force_sole_voter(now, 0))).unwrap();
        } else {
            scenario.force_recovery(1);
        }
        // The checker still requires every committed entry.
        scenario.finish();
        report_position(&mut scenario);
        scenario.finish();
    }
}

#[test]
fn ignores_evidence_from_an_earlier_override_that_its_disks_predate() {
    const EARLIER_TIME_NS: u64 = 1_800_000_000_000_000_000;
    const LATER_TIME_NS: u64 = EARLIER_TIME_NS + 1_000_000_000;
    for is_majority_lost in [false, true] {
        let mut scenario = Scenario::start();
        let term = lotus_journal::compute_override_term(0, EARLIER_TIME_NS, 1) + 1;
        let position = lotus_journal::LogPosition { term, index: 5 };
        scenario.stop_load();
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[Crash(1), Crash(2)]);
        (1..3).for_each(|node| scenario.0.nodes[node].disk = Disk::default());
        if !is_majority_lost {
            scenario.inject(&[Start(1), Start(2)]);
        }
        scenario.advance(5 * ELECTION_TIMEOUT);
        let mut is_forced = false;
        let force = |replica: &mut crate::consensus::Consensus, now| match is_majority_lost {
            true => replica.force_sole_voter(now, LATER_TIME_NS),
            false => replica.force_recovery(now, LATER_TIME_NS),
        };
        let node = usize::from(!is_majority_lost);
        scenario.0.apply_input(node, |replica, now| is_forced = force(replica, now)).unwrap();
        assert!(is_forced);
        scenario.finish();

        for node in 0..3 {
            let world = &mut scenario.0;
            world.apply_input(node, |it, now| it.handle_committed_position(now, position)).unwrap();
        }

        scenario.finish();
    }
}

#[test]
fn withdraws_for_the_forced_index_of_a_later_override_but_not_of_an_earlier_one() {
    const TIME_NS: u64 = 1_800_000_000_000_000_000;
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Crash(1), Crash(2)]);
    (1..3).for_each(|node| scenario.0.nodes[node].disk = Disk::default());
    scenario.advance(5 * ELECTION_TIMEOUT);
    scenario.0.apply_input(0, |it, now| assert!(it.force_sole_voter(now, TIME_NS))).unwrap();
    scenario.finish();

    for (time_ns, expected) in
        [(TIME_NS - 1_000_000_000, None), (TIME_NS + 1_000_000_000, Some(RecoveryPhase::Diverged))]
    {
        let term = lotus_journal::compute_override_term(0, time_ns, 1);
        let message =
            crate::message::Message::Forced { index: scenario.get_status(1).commit_index, term };
        let sender = lotus_types::NodeId(2);

        scenario.0.apply_input(1, |it, now| it.handle_message(now, sender, message)).unwrap();

        assert_eq!(scenario.get_status(1).recovery, expected);
    }
}

#[test]
fn completes_an_override_although_the_uncommitted_entries_of_a_survivor_have_expired() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.inject(&[Crash(1)]);
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    scenario.stop_load();
    scenario.0.expire_entries(0, 1200);
    scenario.inject(&[Crash(0), Crash(2), Start(0), Start(1)]);
    scenario.assert_waiting(&[0, 1], RecoveryPhase::Probing);
    let GroupStatus { commit_index, last_index, .. } = scenario.get_status(1);
    assert!(commit_index < last_index);

    scenario.force_recovery(0);
    scenario.force_recovery(1);

    scenario.wait_for_leader(0, 5 * ELECTION_TIMEOUT);
    scenario.finish();
}

/// Node 1 has stored the first entry of its term alone. Node 0 has then committed its own earlier entries
/// with node 2, whose log damage ends among those.
#[test]
fn forces_survivors_of_which_one_contradicts_the_commits_of_the_other() {
    for (survivors, is_restarted) in [([1, 2], true), ([2, 1], true), ([1, 2], false)] {
        let mut scenario = Scenario::start();
        scenario.stop_load();
        scenario.set_isolated(0, true);
        let entries = [(); 4].map(|()| scenario.propose(0));
        scenario.wait_until(ELECTION_TIMEOUT, |world| world.checker.leaders.len() == 2);
        scenario.set_isolated(1, true);
        scenario.advance(3 * MILLISECOND);
        scenario.inject(&[ResetLink(1, 2), SetCut(0, 2, false), SetCut(2, 0, false)]);
        scenario.0.network.get_channel(1, 2).packets.clear();
        scenario.0.network.get_channel(0, 2).packets.clear();
        scenario.inject(&[ResetLink(0, 2)]);
        scenario.advance(5 * ELECTION_TIMEOUT);
        assert!(scenario.is_committed(&entries[3]));
        assert!(scenario.get_status(1).last_term > entries[3].term);
        scenario.inject(&[Crash(0), Crash(2)]);
        scenario.0.nodes[2].disk = scenario.0.nodes[2].disk.copy_with_damage(entries[3].index);
        scenario.0.checker.committed.truncate(entries[2].index as usize);
        if is_restarted {
            scenario.inject(&[Crash(1), Start(1)]);
        }
        scenario.inject(&[Start(2)]);
        scenario.set_isolated(1, false);
        scenario.advance(3 * ELECTION_TIMEOUT);

        scenario.0.force_survivors(&survivors).unwrap();
    }
}
