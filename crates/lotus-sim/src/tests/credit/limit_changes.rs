//! A first or lower credit limit during the day.

use super::allocation::{
    UNIT_QUANTITY, cancel_bid, create_bid, get_scope, is_accepted, read_ledgers, run_case, try_bid,
    wait_for_limits,
};
use super::*;
use lotus_access::{FirmLimits, ReferenceChange};
use lotus_types::{LimitKind, ProtectionAction, RiskGroupId, RiskOverrides, RiskScope};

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
    for (is_upgraded, is_cut) in [(false, false), (true, false), (true, true)] {
        let remove_limit = |plan: &mut Plan| {
            adjust_plan(plan);
            plan.protection.risk_limits.max_traded_notional = 0;
            plan.new_release_percent = is_upgraded.then_some(100);
            if is_cut {
                (plan.has_archive_directory, plan.retention.retained_day_count) = (true, Some(0));
            }
        };
        let violations = find_violations(0, remove_limit, |simulation, _| {
            for side in [Side::Buy, Side::Sell] {
                send_request(
                    simulation,
                    0,
                    create_order(simulation.now, side, 10 * UNIT_QUANTITY),
                )?;
            }
            if is_cut {
                let request = lotus_partition::MarketRequest::CutJournal { cut_count: 0 };
                crate::tests::trading_day::execute_request(simulation, request)?;
                simulation.run_for(5 * crate::random::SECOND)?;
            }
            simulation.complete_upgrade()?;

            set_limit(simulation, &[0, 1, 2], 25)?;

            assert!(try_bid(simulation, (1, 6), 100)?.is_none(), "is_upgraded is {is_upgraded}");
            assert!(try_bid(simulation, (1, 5), 3)?.is_some());
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new());
    }
}

#[test]
fn collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise() {
    run_case(|simulation| {
        set_operator_limit(simulation, 10)?;
        wait_for_limits(simulation)?;
        let kill = create_kill(&[6, 7, 8]);
        simulation.start_fault(&kill);
        simulation.run_for(crate::random::SECOND)?;
        set_operator_limit(simulation, LIMIT as u64)?;
        assert!(try_bid(simulation, (0, 9), 1)?.is_some());
        set_operator_limit(simulation, 10)?;

        simulation.end_fault(&kill);
        simulation.wait_until_healthy()?;
        simulation.run_for(crate::random::SECOND)?;

        assert!(try_bid(simulation, (2, 2), 5)?.is_none());
        assert!(try_bid(simulation, (2, 1), 20)?.is_some());
        Ok(())
    });
}

#[test]
fn collects_a_deficit_from_before_the_finalization_from_a_peer_that_sends_no_check() {
    let start_at_old_version = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.new_release_percent = Some(100);
    };
    let violations = find_violations(0, start_at_old_version, |simulation, _| {
        assert!(try_bid(simulation, (0, 9), 1)?.is_some());
        let bid = try_bid(simulation, (1, 3), 1)?.unwrap();
        set_limit(simulation, &[0, 1, 2], 10)?;
        simulation.run_for(crate::random::SECOND)?;
        simulation.complete_upgrade()?;
        simulation.run_for(crate::random::SECOND)?;
        assert_eq!(read_ledgers(simulation, |it| it.iterate_limit_checks().count()), [0; 3]);

        cancel_bid(simulation, 1, bid)?;
        simulation.run_for(crate::random::SECOND)?;

        assert!(try_bid(simulation, (1, 2), 5)?.is_none());
        assert!(try_bid(simulation, (1, 1), 20)?.is_some());
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn confirms_a_raise_soon_after_the_return_of_a_partition_that_already_has_that_limit() {
    run_case(|simulation| {
        set_limit(simulation, &[0, 1, 2], 20)?;
        wait_for_limits(simulation)?;
        let kill = create_kill(&[6, 7, 8]);
        simulation.start_fault(&kill);
        [10, 20].into_iter().try_for_each(|value| set_limit(simulation, &[0, 1], value))?;
        simulation.run_for(12 * crate::random::SECOND)?;

        simulation.end_fault(&kill);
        simulation.wait_until_healthy()?;
        simulation.run_for(2 * crate::random::SECOND)?;

        assert_eq!(read_ledgers(simulation, |it| it.iterate_limit_checks().count()), [0; 3]);
        Ok(())
    });
}

fn set_operator_limit(simulation: &mut Simulation, value: u64) -> Verdict {
    let risk = RiskOverrides { max_traded_notional: Some(value), ..RiskOverrides::default() };
    let limits = Some(FirmLimits { risk, ..FirmLimits::default() });
    let change = ReferenceChange::SetFirmLimits(get_scope(simulation).firm, limits);
    assert!(simulation.change_reference(0, change));
    simulation.run_for(crate::random::SECOND)
}

/// The limit is 10. While partition 2 is down, it is raised, a bid of 10 goes to partition 0, and it is
/// set to each of `lower_limits`. The member then sends bids of 3 to partition 2 while that returns.
/// Exactly one of the two must be accepted: the first if `is_raise_usable`.
fn miss_temporary_raise(
    set_limit: fn(&mut Simulation, u64) -> Verdict,
    lower_limits: &[u64],
    is_raise_usable: bool,
) {
    let run_script = |simulation: &mut Simulation, delay_ms: u64| {
        set_limit(simulation, 10)?;
        wait_for_limits(simulation)?;
        let kill = create_kill(&[6, 7, 8]);
        simulation.start_fault(&kill);
        simulation.run_for(crate::random::SECOND)?;
        set_limit(simulation, LIMIT as u64)?;
        let is_used = try_bid(simulation, (0, 10), 1)?.is_some();
        lower_limits.iter().try_for_each(|&value| set_limit(simulation, value))?;
        simulation.run_for(delay_ms * MILLISECOND)?;
        simulation.end_fault(&kill);
        let (symbol, bid) = (simulation.plan.instruments[2].symbol, create_bid(simulation, 3));

        for _ in 0..1000 {
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_request(symbol, bid, context);
            });
            simulation.run_for(2 * MILLISECOND)?;
        }

        let actual = [is_used, is_accepted(simulation, bid)];
        assert_ne!(actual, [true; 2], "the returning partition uses withdrawn credit");
        assert_eq!(actual, [is_raise_usable, !is_raise_usable]);
        simulation.wait_until_healthy()?;
        set_limit(simulation, 13)?;
        assert!(try_bid(simulation, (2, 3), 50)?.is_some());
        Ok(())
    };
    // Partition 0 asks for its deficit every 200 ms.
    for delay_ms in [0, 50, 100, 150] {
        run_case(|simulation| run_script(simulation, delay_ms));
    }
}

#[test]
fn withholds_credit_in_a_partition_that_has_missed_an_operators_temporary_raise() {
    for lower_limits in [&[10][..], &[12], &[11, 10]] {
        miss_temporary_raise(set_operator_limit, lower_limits, true);
    }
}

#[test]
fn withholds_a_members_raise_while_a_partition_lacks_it() {
    let set_own_limit = |simulation: &mut Simulation, value| {
        let is_up = |&id: &u16| simulation.find_leader(PartitionId(id)).is_some();
        let partition_ids = Vec::from_iter((0..3).filter(is_up));
        set_limit(simulation, &partition_ids, value)?;
        simulation.run_for(crate::random::SECOND)
    };
    miss_temporary_raise(set_own_limit, &[10], false);
}

#[test]
fn grants_a_members_raise_once_every_partition_has_it() {
    for value in [LIMIT as u64, 0] {
        run_case(|simulation| {
            set_limit(simulation, &[0, 1, 2], 10)?;
            wait_for_limits(simulation)?;

            set_limit(simulation, &[0, 1], value)?;
            assert!(try_bid(simulation, (0, 11), 20)?.is_none());
            assert!(try_bid(simulation, (0, 10), 3)?.is_some());
            set_limit(simulation, &[2], value)?;

            assert!(try_bid(simulation, (1, 21), 10)?.is_some());
            let reports = list_reports(simulation);
            assert!(!reports.iter().any(|kind| matches!(kind, ReportKind::Rejected { .. })));
            super::allocation::check_quiescence(simulation)
        });
    }
}

#[test]
fn keeps_a_members_lower_limit_that_a_peer_lacks_when_the_operator_raises_its_own() {
    run_case(|simulation| {
        set_operator_limit(simulation, 10)?;
        set_limit(simulation, &[1, 2], 10)?;
        set_operator_limit(simulation, LIMIT as u64)?;
        assert!(try_bid(simulation, (0, 10), 1)?.is_some());

        assert!(try_bid(simulation, (2, 1), 5)?.is_none());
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
