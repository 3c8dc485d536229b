//! Clients that return after retention has removed a day that they need.

use super::retention::{trade_day, wait_for_removal};
use super::scenarios::*;
use super::storage::set_small_files;
use crate::fault::Fault;
use crate::market_data::{MarketDataPlan, check_expiry};
use crate::network::DatagramFaults;
use crate::plan::Plan;
use crate::random::{Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::Side;

fn retain_no_day(plan: &mut Plan) {
    set_small_files(plan);
    (plan.has_archive_directory, plan.retention.retained_day_count) = (true, Some(0));
    (plan.member_count, plan.venue.ring_capacity) = (2, 4);
}

/// Ends the first day, and waits until no replica has it on disk or in memory.
fn remove_first_day(simulation: &mut Simulation) -> Verdict {
    for _ in 0..10 {
        run_fault(simulation, &Fault::Overload { member: 1, request_count: 50 }, ROUND_TRIP)?;
    }
    trade_day(simulation, 1)?;
    wait_for_removal(simulation, &REPLICAS)?;
    run_fault(simulation, &create_kill(&REPLICAS), ROUND_TRIP)?;
    simulation.wait_until_healthy()
}

#[test]
fn tells_a_mold_receiver_that_its_next_message_has_expired() {
    let adjust_plan = |plan: &mut Plan| {
        retain_no_day(plan);
        plan.market_data = Some(MarketDataPlan { faults: DatagramFaults::default(), seed: 0 });
    };
    let set_loss = |simulation: &mut Simulation, loss_percent| {
        let faults = DatagramFaults { loss_percent, ..DatagramFaults::default() };
        simulation.network.set_datagram_faults(faults, Random::new(0));
    };
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        simulation.run_for(SECOND)?;
        set_loss(simulation, 100);
        remove_first_day(simulation)?;

        set_loss(simulation, 0);
        simulation.run_for(3 * SECOND)?;

        let journal = simulation.read_journals().unwrap().remove(0);
        let records = simulation.receivers.as_ref().unwrap().list_records(PARTITION);
        for record in &records[..2] {
            let position = record.expired_position.expect("the receiver has stopped");
            assert!(check_expiry(position, &journal, 0).is_err(), "{position:?}");
        }
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn continues_a_session_whose_outcome_has_expired() {
    for is_fix in [false, true] {
        let adjust_plan = |plan: &mut Plan| {
            retain_no_day(plan);
            plan.fix_garble_percent = is_fix.then_some(0);
        };
        let violations = find_violations(0, adjust_plan, |simulation, _| {
            simulation.run_for(SECOND)?;
            let symbol = simulation.plan.instruments[0].symbol;
            simulation.access_member(0, |member, context| {
                member.send_request(symbol, create_order(1 << 40, Side::Buy, 10), context);
                member.run(context);
                member.pause_until(u64::MAX, context);
            });
            simulation.run_for(ROUND_TRIP)?;
            simulation.access_member(0, |member, context| member.disconnect(context));
            remove_first_day(simulation)?;
            assert_eq!(simulation.members[0].get_outstanding_count(), 1);

            simulation.access_member(0, |member, context| {
                member.pause_until(context.now, context);
                member.reconnect(false, context);
            });
            simulation.run_for(3 * SECOND)?;

            assert!(!simulation.members[0].expired_numbers.is_empty());
            assert!(simulation.members[0].is_idle());
            Ok(())
        });
        assert_eq!(violations, [""; 0], "is_fix {is_fix}");
    }
}
