//! A first or lower credit limit during the day.

use super::allocation::{
    UNIT_QUANTITY, cancel_bid, get_scope, read_ledgers, run_case, try_bid, wait_for_limits,
};
use super::*;
use lotus_types::{LimitKind, ProtectionAction, RiskGroupId, RiskScope};

fn send_limit(
    simulation: &mut Simulation,
    partition_ids: &[u16],
    risk_group: RiskGroupId,
    value: u64,
) {
    let kind = LimitKind::MaxTradedNotional;
    let action = Action::Protection(ProtectionAction::SetLimit { risk_group, kind, value });
    simulation.access_member(simulation.plan.member_count, |member, context| {
        for &id in partition_ids {
            member.send_request(Symbol::create_wildcard(PartitionId(id)), action, context);
        }
    });
}

fn set_limit(simulation: &mut Simulation, partition_ids: &[u16], value: u64) -> Verdict {
    send_limit(simulation, partition_ids, RiskGroupId::NONE, value);
    simulation.run_for(ROUND_TRIP)
}

#[test]
fn uses_no_part_of_a_lower_limit_that_a_silent_partition_may_have_used() {
    run_case(|simulation| {
        assert!(try_bid(simulation, (0, 9), 1)?.is_some());
        set_limit(simulation, &[0], 10)?;
        let pause = Fault::Pause { nodes: vec![0, 1, 2] };
        simulation.start_fault(&pause);
        simulation.run_for(crate::random::SECOND)?;

        // The others can have used at most two thirds of 31.
        set_limit(simulation, &[1, 2], 25)?;
        assert!(try_bid(simulation, (1, 5), 1)?.is_none());
        assert!(try_bid(simulation, (1, 1), 1)?.is_some());
        set_limit(simulation, &[1, 2], 10)?;
        assert!(try_bid(simulation, (2, 1), 5)?.is_none());

        simulation.end_fault(&pause);
        simulation.wait_until_healthy()?;
        assert!(try_bid(simulation, (2, 1), 20)?.is_none());
        Ok(())
    });
}

#[test]
fn uses_freed_credit_only_after_it_has_covered_the_deficit_of_a_lower_limit() {
    run_case(|simulation| {
        assert!(try_bid(simulation, (0, 9), 1)?.is_some());
        let bid = try_bid(simulation, (1, 3), 1)?.unwrap();
        set_limit(simulation, &[0, 1, 2], 10)?;
        simulation.run_for(crate::random::SECOND)?;

        cancel_bid(simulation, 1, bid)?;

        assert!(try_bid(simulation, (1, 2), 20)?.is_none());
        assert!(try_bid(simulation, (1, 1), 3)?.is_some());
        Ok(())
    });
}

#[test]
fn counts_the_earlier_trades_of_the_day_against_a_first_limit() {
    let remove_limit = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.protection.risk_limits.max_traded_notional = 0;
    };
    let violations = find_violations(0, remove_limit, |simulation, _| {
        for side in [Side::Buy, Side::Sell] {
            send_request(simulation, 0, create_order(simulation.now, side, 10 * UNIT_QUANTITY))?;
        }

        set_limit(simulation, &[0, 1, 2], 25)?;

        assert!(try_bid(simulation, (1, 6), 10)?.is_none());
        assert!(try_bid(simulation, (1, 5), 3)?.is_some());
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise() {
    run_case(|simulation| {
        set_limit(simulation, &[0, 1, 2], 10)?;
        wait_for_limits(simulation)?;
        let kill = create_kill(&[6, 7, 8]);
        simulation.start_fault(&kill);
        set_limit(simulation, &[0], LIMIT as u64)?;
        assert!(try_bid(simulation, (0, 9), 1)?.is_some());
        set_limit(simulation, &[0], 10)?;
        simulation.run_for(crate::random::SECOND)?;

        // The limit of partition 2 has never changed, so it sends no check.
        simulation.end_fault(&kill);
        simulation.wait_until_healthy()?;
        simulation.run_for(crate::random::SECOND)?;

        assert!(try_bid(simulation, (2, 2), 5)?.is_none());
        assert!(try_bid(simulation, (2, 1), 20)?.is_some());
        Ok(())
    });
}

#[test]
fn confirms_a_limit_while_the_checks_of_lower_scopes_exceed_the_message_budget() {
    let raise_windows = |plan: &mut Plan| {
        adjust_plan(plan);
        let venue = &mut plan.venue;
        (venue.commit_window, venue.firm_window, venue.mailbox_capacity) = (4096, 4096, 4096);
    };
    let violations = find_violations(0, raise_windows, |simulation, _| {
        wait_for_limits(simulation)?;
        let scope = RiskScope { risk_group: RiskGroupId(101), ..get_scope(simulation) };
        for value in (10..30).rev() {
            // Each change makes a check of two messages due, which partition 2 does not answer.
            for index in 1..=100 {
                send_limit(simulation, &[0, 1], RiskGroupId(index), value);
            }
            if value == 25 {
                send_limit(simulation, &[0, 1, 2], scope.risk_group, 5);
            }
            simulation.run_for(20 * MILLISECOND)?;
        }

        let states = read_ledgers(simulation, |ledger| {
            let is_confirmed = ledger.find_previous_limit(Some(scope)).is_none();
            (is_confirmed, ledger.iterate_limit_checks().count())
        });
        assert_eq!(states, [(true, 100), (true, 100), (true, 0)]);
        assert_eq!(read_ledgers(simulation, |it| it.find_unused_share(scope).is_some()), [true; 3]);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}
