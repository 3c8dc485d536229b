//! The allocator's promises: the shares never exceed the limit, unused credit is available, and an
//! idle venue sends nothing.

use super::*;
use crate::random::SECOND;
use lotus_types::{QuoteEntry, RiskScope, TOTAL_CREDIT_SHARE, TimeInForce};

/// The quantity that is worth one currency unit at the price of `create_order`.
pub(super) const UNIT_QUANTITY: u64 = 200;

pub(super) fn get_scope(simulation: &Simulation) -> RiskScope {
    RiskScope::from_firm(simulation.plan.get_firm(simulation.plan.member_count))
}

pub(super) fn read_ledgers<R>(simulation: &mut Simulation, read: impl Fn(&Ledger) -> R) -> [R; 3] {
    [0, 1, 2].map(|id| access_leader(simulation, id, |it| it.access_ledger(&read).unwrap()))
}

pub(super) fn create_bid(simulation: &Simulation, value: u64) -> Action {
    create_order(simulation.now, Side::Buy, UNIT_QUANTITY * value)
}

pub(super) fn is_accepted(simulation: &Simulation, action: Action) -> bool {
    list_reports(simulation).iter().any(|kind| {
        matches!(*kind, ReportKind::Accepted { order_id, .. } if order_id == action.get_order_id())
    })
}

/// Sends a bid of `value` up to `attempt_count` times, and returns it if it is accepted.
pub(super) fn try_bid(
    simulation: &mut Simulation,
    (partition_index, value): (usize, u64),
    attempt_count: usize,
) -> Result<Option<Action>, Vec<String>> {
    let bid = create_bid(simulation, value);
    for _ in 0..attempt_count {
        send_request(simulation, partition_index, bid)?;
        if is_accepted(simulation, bid) {
            return Ok(Some(bid));
        }
    }
    Ok(None)
}

pub(super) fn cancel_bid(
    simulation: &mut Simulation,
    partition_index: usize,
    bid: Action,
) -> Verdict {
    let cancel = Action::Cancel { order_id: bid.get_order_id(), side: Side::Buy };
    send_request(simulation, partition_index, cancel)
}

/// Checks that the leaders stop sending credit messages, and that their shares then sum to the whole.
pub(super) fn check_quiescence(simulation: &mut Simulation) -> Verdict {
    let count_messages = |simulation: &mut Simulation| {
        [0, 1, 2].map(|id| access_leader(simulation, id, Partition::get_credit_message_count))
    };
    simulation.run_for(SECOND)?;
    let expected = count_messages(simulation);
    simulation.run_for(SECOND)?;
    assert_eq!(count_messages(simulation), expected, "an idle venue sends credit messages");
    let scope = get_scope(simulation);
    let shares = read_ledgers(simulation, |ledger| ledger.get_credit().get_share(scope));
    assert_eq!(shares.iter().sum::<i128>(), TOTAL_CREDIT_SHARE as i128);
    Ok(())
}

/// Waits until the partitions of a new venue have confirmed the default limit to each other.
pub(super) fn wait_for_limits(simulation: &mut Simulation) -> Verdict {
    simulation.wait_until(100 * MILLISECOND, |simulation| {
        let counts = read_ledgers(simulation, |ledger| ledger.iterate_limit_checks().count());
        (counts == [0; 3]).then_some(()).ok_or(format!("{counts:?} limits are unconfirmed"))
    })
}

pub(super) fn run_case(script: impl FnOnce(&mut Simulation) -> Verdict) {
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        wait_for_limits(simulation)?;
        script(simulation)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn sends_nothing_while_every_partition_is_low_on_credit() {
    run_case(|simulation| {
        for partition_index in 0..3 {
            assert!(try_bid(simulation, (partition_index, 9), 3)?.is_some());
        }
        check_quiescence(simulation)
    });
}

#[test]
fn refills_a_partition_before_an_order_lacks_credit() {
    run_case(|simulation| {
        for _ in 0..24 {
            assert!(try_bid(simulation, (1, 1), 1)?.is_some());
            simulation.run_for(100 * MILLISECOND)?;
        }
        check_quiescence(simulation)
    });
}

#[test]
fn accepts_a_small_order_beside_the_retries_of_one_that_cannot_be_covered() {
    for (retry_count, is_peer_paused) in [(1, false), (5, false), (5, true)] {
        run_case(|simulation| {
            assert!(try_bid(simulation, (1, 12), 3)?.is_some());
            let pause = Fault::Pause { nodes: vec![6, 7, 8] };
            if is_peer_paused {
                simulation.start_fault(&pause);
            }
            assert!(try_bid(simulation, (0, 22), 20)?.is_none());

            let mut small_bid = None;
            for _ in 0..3 {
                assert!(try_bid(simulation, (0, 22), retry_count)?.is_none());
                small_bid = small_bid.or(try_bid(simulation, (1, 1), 1)?);
            }

            assert!(small_bid.is_some(), "{retry_count} retries, paused: {is_peer_paused}");
            if is_peer_paused {
                simulation.end_fault(&pause);
            }
            simulation.wait_until_healthy()
        });
    }
}

#[test]
fn passes_on_the_credit_of_an_order_that_has_finished_or_is_not_retried() {
    for attempt_count in [1, 2] {
        run_case(|simulation| {
            let mut bid = create_bid(simulation, 20);
            let Action::New { time_in_force, .. } = &mut bid else { unreachable!() };
            *time_in_force = TimeInForce::ImmediateOrCancel;
            (0..attempt_count).try_for_each(|_| send_request(simulation, 0, bid))?;
            assert_eq!(is_accepted(simulation, bid), attempt_count == 2);

            assert!(try_bid(simulation, (1, 20), 4 - attempt_count)?.is_some());
            Ok(())
        });
    }
}

#[test]
fn covers_one_of_two_competing_orders() {
    run_case(|simulation| {
        let bids = [1, 2].map(|id| create_order(id, Side::Buy, 20 * UNIT_QUANTITY));
        for _ in 0..2 {
            let symbol = simulation.plan.instruments[2].symbol;
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_request(symbol, bids[1], context);
            });
            send_request(simulation, 1, bids[0])?;
        }
        assert_eq!(bids.iter().filter(|&&bid| is_accepted(simulation, bid)).count(), 1);
        Ok(())
    });
}

#[test]
fn collects_the_credit_of_all_sides_of_a_mass_quote_at_once() {
    let list_symbols = || {
        let symbols = (0..).map(|index| format!("Q{index}").parse::<Symbol>().unwrap());
        symbols.filter(|symbol| symbol.get_partition(3).0 == 1).take(30)
    };
    let add_instruments = |plan: &mut Plan| {
        adjust_plan(plan);
        let instrument = plan.instruments[1];
        plan.instruments.extend(list_symbols().map(|symbol| Instrument { symbol, ..instrument }));
    };
    let violations = find_violations(0, add_instruments, |simulation, _| {
        wait_for_limits(simulation)?;
        let entries = Vec::from_iter(list_symbols().map(|symbol| QuoteEntry {
            symbol,
            bid_price: Price(50),
            bid_quantity: Quantity(UNIT_QUANTITY),
            offer_price: Price(0),
            offer_quantity: Quantity(0),
        }));
        for _ in 0..2 {
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_quotes(&entries, context);
            });
            simulation.run_for(ROUND_TRIP)?;
        }
        let scope = get_scope(simulation);
        let values = read_ledgers(simulation, |ledger| ledger.get_risk_state(scope).open_value);
        assert_eq!(values[1].get_units(), u128::from(30 * Price::SCALE));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn makes_all_unused_credit_available_after_random_orders() {
    for seed in 0..4 {
        let violations = find_violations(seed, adjust_plan, |simulation, _| {
            let (mut random, mut bids) = (Random::new(seed), Vec::new());
            let scope = get_scope(simulation);
            for _ in 0..40 {
                let (partition_index, value) = (random.draw_index(3), random.draw_uniform(1..=14));
                let bid = try_bid(simulation, (partition_index, value), 1 + random.draw_index(2))?;
                bids.extend(bid.map(|bid| (partition_index, value, bid)));
                if !bids.is_empty() && random.draw_chance(40) {
                    let (partition_index, _, bid) = bids.swap_remove(random.draw_index(bids.len()));
                    cancel_bid(simulation, partition_index, bid)?;
                }
                let shares = read_ledgers(simulation, |it| it.get_credit().get_share(scope));
                assert!(shares.iter().sum::<i128>() <= TOTAL_CREDIT_SHARE as i128);
            }
            check_quiescence(simulation)?;

            let unused_value = LIMIT as u64 - bids.iter().map(|bid| bid.1).sum::<u64>();
            let order = (random.draw_index(3), unused_value);
            assert!(unused_value == 0 || try_bid(simulation, order, 2)?.is_some(), "seed {seed}");
            check_quiescence(simulation)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}
