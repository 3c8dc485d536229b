//! Sequences of an operator's procedures, with requests in flight.
//!
//! `LOTUS_OPERATION_SEEDS` sets the number of random sequences.

mod operator;
mod trade_model;

use super::generations::forget_term_starts;
use super::scenarios::run_script;
use super::storage::set_small_files;
use crate::plan::{NodePlan, Plan};
use crate::random::Random;
use operator::{InFlight, Operation, Operator, Survivor};

fn run_operations(seed: u64, retained_day_count: Option<u32>, operations: &[Operation]) {
    // Only without the term starts do the forced entries of a deposed leader have trades to renumber.
    run_operations_with(forget_term_starts, seed, retained_day_count, operations);
    run_operations_with(|_| {}, seed, retained_day_count, operations);
}

fn run_operations_with(
    adjust_replicas: fn(&mut Plan),
    seed: u64,
    retained_day_count: Option<u32>,
    operations: &[Operation],
) {
    let adjust_plan = |plan: &mut Plan| {
        adjust_replicas(plan);
        set_small_files(plan);
        (plan.has_archive_directory, plan.retention.retained_day_count) =
            (true, retained_day_count);
        let create_node =
            |zone| NodePlan { zone, is_matching: true, is_gateway: zone == 0, drift_ppm: 0 };
        plan.nodes.extend((0..3).map(create_node));
        (plan.subscriber_count, plan.market_data, plan.fix_garble_percent) = (0, None, None);
    };
    let violations = run_script(seed, adjust_plan, |simulation, _| {
        let mut operator = Operator::new(simulation, seed);
        operations.iter().enumerate().try_for_each(|(index, &operation)| {
            let describe = |causes| vec![format!("after {:?}: {causes:?}", &operations[..=index])];
            operator.run_operation(operation).map_err(describe)
        })
    });
    assert_eq!(violations, [""; 0], "seed {seed}, retained_day_count {retained_day_count:?}");
}

fn draw_operation(random: &mut Random) -> Operation {
    use Operation::*;
    let in_flight = random.choose(&[InFlight::Nothing, InFlight::Trade, InFlight::TradeAndCut]);
    let survivor = random.choose(&[
        Survivor::Majority,
        Survivor::Leader,
        Survivor::DeposedLeader,
        Survivor::LaggingStandby,
    ]);
    let recovery = ForceRecovery(survivor, in_flight);
    random
        .choose(&[EndDay, EndDay, CutJournal, BackUp, Restore, Drain, recovery, recovery, recovery])
}

#[test]
fn keeps_every_confirmed_trade_through_random_sequences() {
    let seed_count =
        std::env::var("LOTUS_OPERATION_SEEDS").map_or(8, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let mut random = Random::new(seed);
        let operations = [(); 8].map(|()| draw_operation(&mut random));
        run_operations(seed, random.choose(&[None, Some(0), Some(1)]), &operations);
    }
}

#[test]
fn archives_and_restores_the_entries_whose_requests_a_forced_recovery_discards() {
    let recovery = Operation::ForceRecovery(Survivor::DeposedLeader, InFlight::TradeAndCut);
    let operations = [recovery, Operation::BackUp, Operation::Restore, recovery, Operation::EndDay];
    for retained_day_count in [None, Some(0)] {
        run_operations_with(|_| {}, 0, retained_day_count, &operations);
    }
}

#[test]
fn renumbers_nothing_at_a_second_forced_recovery_without_requests_in_flight() {
    let operations = [InFlight::TradeAndCut, InFlight::Nothing]
        .map(|in_flight| Operation::ForceRecovery(Survivor::Leader, in_flight));
    // The seed decides whether the survivor or an emptied replica leads.
    for seed in 0..8 {
        run_operations(seed, (seed % 2 == 0).then_some(0), &operations);
    }
}

#[test]
fn archives_a_part_that_ends_in_the_forced_entries_with_their_new_numbers() {
    // The old numbers of a deposed leader's entries collide with those of a confirmed trade.
    for survivor in [Survivor::Leader, Survivor::DeposedLeader] {
        run_operations(0, Some(0), &[Operation::ForceRecovery(survivor, InFlight::TradeAndCut)]);
    }
}

#[test]
fn archives_a_part_that_ends_between_a_failed_command_and_its_skip_record() {
    run_operations(0, Some(0), &[Operation::CutAfterPoison]);
}

#[test]
fn replaces_the_archived_day_of_a_discarded_history() {
    let recovery = Operation::ForceRecovery(Survivor::LaggingStandby, InFlight::TradeAndCut);
    run_operations(0, Some(0), &[recovery, Operation::CutJournal, Operation::EndDay]);
    run_operations(1, Some(0), &[recovery, Operation::EndDay, Operation::EndDay]);
}

#[test]
fn writes_a_damaged_copy_again_before_it_removes_the_day() {
    use Operation::{DamageCopies, EndDay};
    let operations = ["entries", "snapshot", "manifest"].map(|name| [DamageCopies(name), EndDay]);
    run_operations(0, Some(1), &[&[EndDay], operations.as_flattened()].concat());
}

#[test]
fn reuses_no_number_after_the_clocks_have_gone_back() {
    use Operation::{BackUp, Restore, SetClocksBack};
    run_operations(0, None, &[BackUp, Restore, BackUp, SetClocksBack, Restore, Restore]);
}

#[test]
fn writes_no_backup_whose_forced_entries_lack_their_generation() {
    let recovery = Operation::ForceRecovery(Survivor::DeposedLeader, InFlight::Trade);
    run_operations(0, None, &[recovery, Operation::Restore]);
}

#[test]
fn keeps_the_numbers_that_a_deposed_leader_has_committed_if_an_emptied_replica_leads() {
    let recovery = Operation::ForceRecovery(Survivor::DeposedLeader, InFlight::Nothing);
    (0..12).for_each(|seed| run_operations(seed, None, &[recovery; 2]));
}
