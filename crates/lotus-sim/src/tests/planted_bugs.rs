//! Shows that the simulation catches deliberate defects. The group simulation of `lotus-cluster`
//! does the same for every clause of Recovery.

use crate::plan::Plan;
use crate::run_seeds;
use crate::runner::run_simulation;
use crate::schedule::run_schedule;
use lotus_cluster::replica::PlantedBug as ReplicaBug;
use lotus_venue::PlantedBug as VenueBug;
use std::ops::ControlFlow;

const MAX_SEED_COUNT: u64 = 3000;

/// Asserts that some seed fails with a violation that contains one of `expected`.
fn assert_caught(plant_bug: impl Fn(&mut Plan) + Sync, expected: &[&str]) {
    let mut is_caught = false;
    let simulate = |seed| run_simulation(seed, &plant_bug, run_schedule).violations;
    run_seeds(0..MAX_SEED_COUNT, 1, simulate, |seed, violations| {
        let is_expected =
            |violation: &&String| expected.iter().any(|text| violation.contains(text));
        let Some(violation) = violations.iter().find(is_expected) else {
            return ControlFlow::Continue(());
        };
        println!("seed {seed}: {violation}");
        is_caught = true;
        ControlFlow::Break(())
    });
    assert!(is_caught, "no violation in {MAX_SEED_COUNT} seeds contains any of {expected:?}");
}

fn assert_venue_bug_caught(bug: VenueBug, expected: &[&str]) {
    assert_caught(|plan| plan.venue.planted_bug = Some(bug), expected);
}

/// Lost entries show in the history, or sooner as a failed assertion of the Raft library.
fn assert_replica_bug_caught(bug: ReplicaBug) {
    let expected = ["Anomaly", "acknowledged but lost", "differs from the log", "panicked"];
    assert_caught(|plan| plan.replica.planted_bug = Some(bug), &expected);
}

#[test]
fn catches_the_refusal_of_an_order_in_doubt() {
    assert_venue_bug_caught(VenueBug::RefuseInDoubt, &["UnexpectedResponse", "although Refused"]);
}

#[test]
fn catches_an_ignored_gateway_epoch() {
    assert_venue_bug_caught(VenueBug::IgnoreGatewayEpoch, &["UnexpectedResponse", "although"]);
}

#[test]
fn catches_an_ignored_session_epoch() {
    assert_venue_bug_caught(VenueBug::IgnoreSessionEpoch, &["UnexpectedResponse", "although"]);
}

#[test]
fn catches_an_ignored_deadline() {
    assert_venue_bug_caught(VenueBug::IgnoreDeadline, &["sequenced after its expiry"]);
}

#[test]
fn catches_a_cancel_that_overtakes_its_target() {
    assert_venue_bug_caught(VenueBug::CancelOvertakesTarget, &["overtaken by the cancel"]);
}

#[test]
fn catches_reports_skipped_at_a_failover() {
    assert_venue_bug_caught(
        VenueBug::SkipMissedReports,
        &["Anomaly", "although Refused", "reports"],
    );
}

#[test]
fn catches_an_acknowledgement_on_one_copy() {
    assert_replica_bug_caught(ReplicaBug::AcknowledgeOnOneCopy);
}

#[test]
fn catches_an_acknowledgement_before_the_sync() {
    assert_replica_bug_caught(ReplicaBug::AcknowledgeBeforeSync);
}

#[test]
fn catches_a_replica_that_trusts_its_disk() {
    assert_replica_bug_caught(ReplicaBug::SkipRecovery);
}

#[test]
fn catches_a_leader_that_trusts_a_restarted_follower() {
    assert_replica_bug_caught(ReplicaBug::KeepFollowerProgress);
}
