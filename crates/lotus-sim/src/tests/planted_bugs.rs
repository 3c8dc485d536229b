//! Shows that the simulation catches deliberate defects. The group simulation
//! does the same for every clause of Recovery.

use super::scenarios::{
    GATEWAY, REPLICAS, ROUND_TRIP, Roles, create_kill, create_order, find_violations, run_fault,
    run_script, send_action,
};
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::run_seeds;
use crate::runner::run_simulation;
use crate::schedule::run_schedule;
use crate::simulation::{Simulation, Verdict};
use lotus_options::PlantedBug as VenueBug;
use lotus_replication::PlantedBug as ReplicaBug;
use lotus_types::Side;
use std::ops::ControlFlow;
use std::time::Duration;

const MAX_SEED_COUNT: u64 = 1000;
const SCRIPT_SEED_COUNT: u64 = 20;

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

/// For a defect that random schedules rarely expose: asserts that `script` passes on every seed
/// without the bug, and fails on some seed with it.
fn assert_caught_by_script(
    adjust_plan: impl Fn(&mut Plan),
    plant_bug: impl Fn(&mut Plan),
    script: impl Fn(&mut Simulation, Roles) -> Verdict,
) {
    let mut is_caught = false;
    for seed in 0..SCRIPT_SEED_COUNT {
        assert_eq!(
            find_violations(seed, &adjust_plan, &script),
            Vec::<String>::new(),
            "seed {seed}"
        );
        let adjust_and_plant = |plan: &mut Plan| {
            adjust_plan(plan);
            plant_bug(plan);
        };
        is_caught = is_caught || !find_violations(seed, adjust_and_plant, &script).is_empty();
    }
    assert!(is_caught, "the script passes on {SCRIPT_SEED_COUNT} seeds with the bug");
}

fn assert_venue_bug_caught(bug: VenueBug, expected: &[&str]) {
    assert_caught(|plan| plan.venue.planted_bug = Some(bug), expected);
}

/// Lost entries show in the history, or sooner as a failed assertion of the Raft library.
fn assert_replica_bug_caught(bug: ReplicaBug) {
    let expected =
        ["Anomaly", "acknowledged but lost", "differs from the log", "panicked", "LossProven"];
    assert_caught(|plan| plan.replica.planted_bug = Some(bug), &expected);
}

#[test]
fn catches_the_refusal_of_an_order_in_doubt() {
    assert_venue_bug_caught(VenueBug::RefuseInDoubt, &["UnexpectedResponse", "although Refused"]);
}

#[test]
fn catches_an_ignored_gateway_epoch() {
    // Orders then wait in a mailbox for long enough to be sequenced after their gateway's fence.
    let adjust_plan = |plan: &mut Plan| {
        (plan.venue.commit_window, plan.venue.order_deadline) = (1, Duration::from_millis(200));
    };
    let plant_bug = |plan: &mut Plan| plan.venue.planted_bug = Some(VenueBug::IgnoreGatewayEpoch);
    assert_caught_by_script(adjust_plan, plant_bug, |simulation, roles| {
        (0..5).try_for_each(|_| {
            run_fault(simulation, &Fault::Overload { member: 0, request_count: 100 }, MILLISECOND)?;
            run_fault(simulation, &Fault::Reset { host: roles.leader, percent: 30 }, 5 * ROUND_TRIP)
        })
    });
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

/// In random schedules a node proves that loss first. Here only the member's record shows it.
#[test]
fn finds_an_acknowledgement_on_one_copy_in_the_history_if_no_node_has_evidence() {
    let script = |simulation: &mut Simulation, Roles { leader, successor, third }| {
        simulation.run_for(SECOND)?;
        let cut = Fault::Cut { links: list_two_way_links(&[leader, GATEWAY], &[successor, third]) };
        simulation.start_fault(&cut);
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.access_member(simulation.plan.member_count, |member, context| {
            member.pause_until(u64::MAX, context)
        });
        let kill = create_kill(&[leader, GATEWAY]);
        simulation.start_fault(&kill);
        simulation.nodes[leader].damage_disk(Damage::Wipe);
        simulation.run_for(SECOND)?;
        [cut, kill].iter().for_each(|fault| simulation.end_fault(fault));
        simulation.run_for(SECOND)?;
        simulation.check_surviving_history()
    };
    let run_with_bug = |bug| {
        run_script(0, |plan| (plan.replica.planted_bug, plan.subscriber_count) = (bug, 0), script)
    };
    assert_eq!(run_with_bug(None), Vec::<String>::new());
    let violations = run_with_bug(Some(ReplicaBug::AcknowledgeOnOneCopy));
    assert!(violations.iter().any(|text| text.contains("acknowledged but lost")), "{violations:?}");
}

#[test]
fn catches_an_acknowledgement_on_one_copy() {
    assert_replica_bug_caught(ReplicaBug::AcknowledgeOnOneCopy);
}

#[test]
fn catches_an_acknowledgement_before_the_sync() {
    let plant_bug =
        |plan: &mut Plan| plan.replica.planted_bug = Some(ReplicaBug::AcknowledgeBeforeSync);
    assert_caught_by_script(
        |_| {},
        plant_bug,
        |simulation, _| {
            let hangs = REPLICAS.map(|node| Fault::HangDisk { node });
            hangs.iter().for_each(|hang| simulation.start_fault(hang));
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Buy, 10))?;
            let power_loss =
                Fault::Stop { nodes: REPLICAS.into(), is_power_loss: true, damage: None };
            run_fault(simulation, &power_loss, ROUND_TRIP)?;
            hangs.iter().for_each(|hang| simulation.end_fault(hang));
            Ok(())
        },
    );
}

#[test]
fn catches_a_replica_that_trusts_an_old_disk_while_the_leader_is_cut_off() {
    let plant_bug = |plan: &mut Plan| plan.replica.planted_bug = Some(ReplicaBug::SkipRecovery);
    assert_caught_by_script(
        |_| {},
        plant_bug,
        |simulation, Roles { leader, successor, third }| {
            let cuts = [&[third][..], &[successor, GATEWAY]]
                .map(|others| Fault::Cut { links: list_two_way_links(&[leader], others) });
            simulation.start_fault(&Fault::BackUpDisk { node: successor });
            simulation.start_fault(&cuts[0]);
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            simulation.start_fault(&cuts[1]);
            let damage = Some(Damage::Rollback);
            let rollback = Fault::Stop { nodes: vec![successor], is_power_loss: false, damage };
            run_fault(simulation, &rollback, ROUND_TRIP)?;
            simulation.run_for(2 * SECOND)?;
            cuts.iter().for_each(|cut| simulation.end_fault(cut));
            Ok(())
        },
    );
}

#[test]
fn catches_a_leader_that_trusts_a_restarted_follower() {
    assert_replica_bug_caught(ReplicaBug::KeepFollowerProgress);
}

#[test]
fn catches_a_mass_cancel_that_misses_queued_orders() {
    let plant_bug = |plan: &mut Plan| {
        plan.protection_percent = 12;
        plan.venue.planted_bug = Some(VenueBug::MassCancelMissesQueuedOrders);
    };
    assert_caught(plant_bug, &["missed by the mass cancel"]);
}

fn assert_fix_bug_caught(bug: VenueBug, expected: &[&str]) {
    let plant_bug =
        |plan: &mut Plan| (plan.venue.planted_bug, plan.fix_garble_percent) = (Some(bug), Some(0));
    assert_caught(plant_bug, expected);
}

#[test]
fn catches_the_refusal_of_a_resent_fix_order_that_was_journaled() {
    assert_fix_bug_caught(VenueBug::RefuseResentEarly, &["a second outcome"]);
}

#[test]
fn catches_a_fix_checkpoint_that_only_a_minority_has() {
    assert_fix_bug_caught(VenueBug::CheckpointMinority, &["MsgSeqNum too low"]);
}
