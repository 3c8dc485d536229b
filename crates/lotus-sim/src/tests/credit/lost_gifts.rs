//! A new generation that has forgotten a gift.

use super::allocation::{cancel_bid, get_scope, read_ledgers, try_bid, wait_for_limits};
use super::*;
use crate::random::SECOND;
use lotus_days::WaitCause;
use lotus_ledger::{Command, CreditCommand, CreditEntry, GenerationStart};
use lotus_types::{CreditTransfers, TOTAL_CREDIT_SHARE};

/// Starts a generation that loses nothing, and returns the term in which it was proposed.
fn start_generation(simulation: &mut Simulation, partition_id: u16, fork_count: u64) -> u64 {
    let (wall_time_us, id, mut proposal_term) = (fork_count << 52, Default::default(), 0);
    let start = GenerationStart { fork_count, wall_time_us, first_index: None, id };
    access_leader(simulation, partition_id, |partition| {
        partition.propose_commands(|term, _| {
            proposal_term = term;
            [Command::StartGeneration(start)]
        })
    });
    run_through_logouts(simulation, SECOND);
    proposal_term
}

/// The clients report a new generation as a violation.
fn run_through_logouts(simulation: &mut Simulation, duration: u64) {
    let end_time = simulation.now + duration;
    while simulation.now < end_time {
        _ = simulation.run_for(end_time - simulation.now);
    }
}

fn list_open_values(simulation: &mut Simulation) -> [u64; 3] {
    let scope = get_scope(simulation);
    read_ledgers(simulation, |ledger| {
        ledger.get_risk_state(scope).open_value.get_units() as u64 / Price::SCALE
    })
}

#[test]
fn cancels_an_order_whose_credit_a_lost_history_has_given_away_before_it_can_trade() {
    let violations = run_script(0, adjust_plan, |simulation, roles| {
        wait_for_limits(simulation)?;
        assert!(try_bid(simulation, (0, 4), 2)?.is_some());
        let bid = try_bid(simulation, (0, 20), 2)?.unwrap();
        let pause = Fault::Pause { nodes: vec![3, 4, 5] };
        lose_history(simulation, roles, |simulation| {
            cancel_bid(simulation, 0, bid)?;
            assert!(try_bid(simulation, (1, 27), 4)?.is_some());
            simulation.start_fault(&pause);
            Ok(())
        })?;
        _ = set_phase(simulation, TradingPhase::Continuous);
        run_through_logouts(simulation, 5 * ROUND_TRIP);
        let get_status = |simulation: &mut Simulation| {
            let status = access_leader(simulation, 0, Partition::get_market_status).unwrap();
            (status.pending_instrument_count > 0, status.wait_cause)
        };
        assert_eq!(get_status(simulation), (true, Some(WaitCause::CreditUnknown)));

        simulation.end_fault(&pause);
        run_through_logouts(simulation, 3 * SECOND);

        assert_eq!(list_open_values(simulation), [4, 27, 0]);
        assert_eq!(get_status(simulation), (false, None));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn cancels_the_orders_of_a_donor_whose_receiver_has_forgotten_the_gift_too() {
    let violations = run_script(0, adjust_plan, |simulation, _| {
        wait_for_limits(simulation)?;
        assert!(try_bid(simulation, (0, 5), 1)?.is_some());
        // In the lost histories, partition 0 has given its third to partition 1, which has passed it on.
        let (scope, given_share) = (get_scope(simulation), TOTAL_CREDIT_SHARE / 3 * 2);
        let transfers = CreditTransfers { given_share, received_share: 0 };
        let entries = vec![CreditEntry { scope, transfers, traded_value: 0 }];
        let update = CreditUpdate { sender: PartitionId(1), generation: 0, day_number: 1, entries };
        access_leader(simulation, 2, |partition| {
            partition
                .propose_commands(|_, _| [Command::Credit(CreditCommand::Merge(update.into()))])
        });
        simulation.run_for(ROUND_TRIP)?;
        assert!(try_bid(simulation, (2, LIMIT as u64), 1)?.is_some());

        start_generation(simulation, 1, 1);
        start_generation(simulation, 0, 1);

        assert_eq!(list_open_values(simulation), [0, 0, LIMIT as u64]);
        let shares = read_ledgers(simulation, |ledger| ledger.get_credit().get_share(scope));
        assert!(shares.iter().all(|&share| share >= 0), "{shares:?}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn synchronizes_each_generation_of_one_term() {
    // With other replicas, the leader would hand over while it rebuilds its state.
    let use_single_replicas = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.replica_counts = [1; 2];
    };
    let result = crate::runner::run_simulation(0, use_single_replicas, |simulation, _| {
        simulation.wait_until_healthy()?;
        let mut terms = Vec::new();
        for (fork_count, is_peer_paused) in [(1, false), (2, true)] {
            if is_peer_paused {
                let nodes = Vec::from_iter(simulation.find_leader(PartitionId(1)));
                simulation.start_fault(&Fault::Pause { nodes });
            }
            terms.push(start_generation(simulation, 0, fork_count));

            let read =
                |it: &Ledger| (it.generations.fork_count, it.get_credit().needs_synchronization());
            let actual = access_leader(simulation, 0, |partition| partition.access_ledger(read));
            assert_eq!(actual, Some((fork_count, is_peer_paused)));
        }
        assert_eq!(terms[0], terms[1]);
        Ok(())
    });
    assert_eq!(result.violations, Vec::<String>::new());
}
