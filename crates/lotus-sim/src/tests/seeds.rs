//! Random schedules with fixed seeds.

use crate::{run_seeds, simulate_cluster};
use std::collections::BTreeSet;
use std::ops::ControlFlow;

/// Every kind of fault, each of which must take effect in some seed.
const EXPECTED_FAULTS: &str = "Delay, Cut full, Cut one way, Cut single link, Reset, Pause, \
    PauseInTurn, SlowProcessor, SlowJobs, Stop kill, Stop power loss, MajorityPowerLoss, Stop Wipe, \
    Stop Rollback, Stop Corrupt, BackUpDisk, SlowDisk, HangDisk, FillDisk, FailDisk, \
    StepClock forward, StepClock backward, Overload, Reconnect, PauseMember, Resubscribe, Poison, \
    Market end of day, Market halt, Market phase, ChangeSchedule, \
    Admin Join, Admin Drain, Admin Remove, Admin WriteRecord, PermanentLoss, LossDuringBackfill, \
    SlowNode, StutteringNode, FlappingNode, \
    Switchover, Promotion, \
    HeavyMember, Operator, Upgrade, ChangeReference, CrashConnection session, CrashConnection subscriber";
/// Every kind of permanent process, and some supervisors.
const EXPECTED_CRASHES: &str = "journal, membership, peer-listener, peer-loopback, peer-relay, \
    peer-bulk, peer-link, replica, applier, sequencer, publisher, instrument, router, \
    sessions, order-listener, announcer, presence, reference, feed-listener, soup-listener, mold, gateway, \
    partitions, control, placement, days";

#[test]
fn keeps_every_promise_under_every_kind_of_fault_on_the_first_seeds() {
    let (mut request_count, mut applied_faults) = (0, BTreeSet::new());
    run_seeds(
        0..800,
        2,
        |seed| simulate_cluster(seed, false),
        |seed, result| {
            assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
            request_count += result.request_count;
            applied_faults.extend(result.applied_faults);
            ControlFlow::Continue(())
        },
    );
    assert!(request_count > 10_000, "only {request_count} requests were journaled");
    let crashes = EXPECTED_CRASHES.split(", ").map(|name| format!("CrashProcess {name}"));
    let expected = EXPECTED_FAULTS.split(", ").map(str::to_owned).chain(crashes);
    let missing = expected.filter(|label| !applied_faults.contains(label));
    assert_eq!(Vec::from_iter(missing), [""; 0], "applied: {applied_faults:?}");
}

#[test]
fn replays_a_seed_exactly_on_another_thread() {
    let results = [0, 1, 2, 3, 4, 5].map(|seed| simulate_cluster(seed, false));
    assert_ne!(results[0].digest, results[1].digest);
    run_seeds(
        0..6,
        2,
        |seed| simulate_cluster(seed, false),
        |seed, result| {
            assert_eq!(result, results[seed as usize], "seed {seed}");
            ControlFlow::Continue(())
        },
    );
}
