//! Auctions, halts and the end of the day, across failures of the leader.

mod dated_orders;
mod early_close;
pub(super) mod issued_days;
mod limits;
mod operator;
mod other_hours;
pub(super) mod outages;
mod restrictions;

use super::scenarios::*;
use crate::clock::WALL_TIME_ORIGIN;
use crate::fault::Fault;
use crate::market::{OVERNIGHT, create_calendar};
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_options::VenueOptions;
use lotus_partition::MarketRequest;
use lotus_types::TradingPhase::*;
use lotus_types::*;
use std::time::Duration;

fn assert_correct(
    seed: u64,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, Roles) -> Verdict,
) {
    assert_eq!(find_violations(seed, adjust_plan, script), Vec::<String>::new(), "seed {seed}");
}

/// Repeats `request` until it is complete, as `lotus admin` does.
pub(super) fn execute_request(simulation: &mut Simulation, request: MarketRequest) -> Verdict {
    simulation.wait_until(10 * SECOND, |simulation| {
        let status = simulation.get_market_status(PARTITION);
        if status.as_ref().is_some_and(|status| request.is_complete(status)) {
            return Ok(());
        }
        simulation.submit_market_request(request);
        Err(format!("{request:?} is incomplete: {status:?}"))
    })
}

fn run_until(simulation: &mut Simulation, time: u64) -> Verdict {
    simulation.run_for(time - simulation.now)
}

fn list_feed(simulation: &Simulation) -> Vec<FeedMessage> {
    let get_message = |record| match record {
        JournalRecord::Feed(message) => Some(message),
        _ => None,
    };
    let messages =
        simulation.read_journals().unwrap().remove(0).into_iter().filter_map(get_message);
    messages.filter(|message| !message.symbol.is_reserved()).collect()
}

/// Returns the phase changes, uncrosses and ends of day of the first instrument.
fn describe_days(simulation: &Simulation) -> String {
    let describe = |message: FeedMessage| match message.event {
        _ if message.symbol != simulation.plan.instruments[0].symbol => None,
        FeedEvent::PhaseChanged { phase } => Some(phase.to_string()),
        FeedEvent::Uncrossed { auction, quantity, .. } => Some(format!("{auction}={quantity}")),
        FeedEvent::DayEnded { .. } => Some("end".to_owned()),
        _ => None,
    };
    list_feed(simulation).into_iter().filter_map(describe).collect::<Vec<_>>().join(" ")
}

fn find_phase_time(simulation: &Simulation, phase: TradingPhase) -> u64 {
    let is_match = |message: &FeedMessage| message.event == FeedEvent::PhaseChanged { phase };
    list_feed(simulation).into_iter().find(is_match).unwrap().timestamp.0
}

fn create_limit_order(id: u64, side: Side, price: u64, time_in_force: TimeInForce) -> Action {
    let (order_id, price, quantity) = (OrderId(id), Some(Price(price)), Quantity(10));
    Action::New { order_id, side, price, quantity, time_in_force, options: OrderOptions::NONE }
}

#[test]
fn uncrosses_once_whenever_the_leader_or_the_owner_dies_during_the_open() {
    for step in 0..40 {
        assert_correct(
            step % 4,
            |_| {},
            |simulation, Roles { leader, .. }| {
                execute_request(simulation, MarketRequest::SetPhase { phase: OpeningAuction })?;
                send_action(simulation, create_order(1, Side::Buy, 30))?;
                send_action(simulation, create_order(2, Side::Sell, 20))?;
                let open = MarketRequest::SetPhase { phase: Continuous };
                simulation.submit_market_request(open);
                simulation.run_for(step * 100 * MICROSECOND)?;
                let crash = Fault::CrashProcess { node: leader, name: "instrument-S0".to_owned() };
                let fault = if step % 3 == 0 { crash } else { create_kill(&[leader]) };
                simulation.start_fault(&fault);
                execute_request(simulation, open)?;
                simulation.end_fault(&fault);
                simulation.wait_until_healthy()?;
                assert_eq!(describe_days(simulation), "opening-auction opening=20 continuous");
                Ok(())
            },
        );
    }
}

#[test]
fn opens_many_instruments_in_small_batches_with_one_command_each() {
    let list_instruments = |plan: &mut Plan| {
        let first = plan.instruments[0];
        let create = |index| Instrument { symbol: format!("S{index}").parse().unwrap(), ..first };
        plan.instruments = (0..200).map(create).collect();
    };
    assert_correct(0, list_instruments, |simulation, _| {
        execute_request(simulation, MarketRequest::SetPhase { phase: PreOpen })?;
        execute_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;
        let opens = list_feed(simulation).split_off(200);
        assert_eq!(opens.len(), 200);
        let batches = opens.chunk_by(|left, right| left.timestamp == right.timestamp);
        assert_eq!(batches.map(<[_]>::len).max(), Some(16));
        assert!(opens[199].timestamp.0 - opens[0].timestamp.0 < 100 * MILLISECOND);
        Ok(())
    });
}

fn schedule_one_night(plan: &mut Plan) {
    let times = (8..).map(|second| second * SECOND);
    plan.market.calendar = Some(create_calendar(times.zip(OVERNIGHT)));
}

/// One night from second 3 to second 8, and one from second 9 to second 14.
fn schedule_two_nights(plan: &mut Plan) {
    let times = (3..).map(|second| second * SECOND);
    plan.market.calendar = Some(create_calendar(times.zip(OVERNIGHT.repeat(2))));
    plan.market.imbalance_interval = Duration::from_millis(250);
}

#[test]
fn follows_the_schedule_across_a_failover_and_keeps_good_till_cancel_orders() {
    assert_correct(1, schedule_two_nights, |simulation, Roles { leader, .. }| {
        send_action(simulation, create_limit_order(1, Side::Buy, 45, TimeInForce::GoodTillCancel))?;
        send_action(simulation, create_order(2, Side::Buy, 30))?;
        run_until(simulation, 3100 * MILLISECOND)?;
        send_action(simulation, create_order(3, Side::Sell, 20))?;
        run_until(simulation, 4 * SECOND)?;
        run_fault(simulation, &create_kill(&[leader]), 2100 * MILLISECOND)?;
        send_action(simulation, create_limit_order(4, Side::Sell, 45, TimeInForce::Day))?;
        run_until(simulation, 8500 * MILLISECOND)?;

        let expected =
            "closing-auction closing=20 closed end pre-open opening-auction opening=10 continuous";
        assert_eq!(describe_days(simulation), expected);
        assert_eq!(list_expired_orders(simulation), [2]);
        let is_imbalance =
            |message: &FeedMessage| matches!(message.event, FeedEvent::Imbalance { .. });
        let imbalance_count = list_feed(simulation).into_iter().filter(is_imbalance).count();
        assert_eq!(imbalance_count, 8 * simulation.plan.instruments.len());
        Ok(())
    });
}

#[test]
fn ends_the_day_once_and_abandons_the_close_after_an_outage_of_two_nights() {
    assert_correct(2, schedule_two_nights, |simulation, _| {
        run_until(simulation, 3100 * MILLISECOND)?;
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        send_action(simulation, create_order(2, Side::Sell, 10))?;
        run_fault(simulation, &create_kill(&REPLICAS), 12 * SECOND)?;
        simulation.wait_until_healthy()?;
        simulation.run_for(SECOND)?;

        assert_eq!(describe_days(simulation), "closing-auction halted closed end end continuous");
        assert_eq!(list_expired_orders(simulation), [1, 2]);
        assert_eq!(simulation.get_market_status(PARTITION).unwrap().day_number, 3);
        Ok(())
    });
}

#[test]
fn uncrosses_the_close_after_an_outage_that_spans_its_auction() {
    let adjust_plan = |plan: &mut Plan| {
        let times = [3, 4, 10, 11, 12, 13].map(|second| second * SECOND);
        plan.market.calendar = Some(create_calendar(times.into_iter().zip(OVERNIGHT)));
    };
    assert_correct(0, adjust_plan, |simulation, _| {
        for (id, side) in [(1, Side::Buy), (2, Side::Sell)] {
            send_action(simulation, create_limit_order(id, side, 50, TimeInForce::AtTheClose))?;
        }
        run_until(simulation, 2 * SECOND)?;

        run_fault(simulation, &create_kill(&REPLICAS), 3 * SECOND)?;
        run_until(simulation, 9 * SECOND)?;

        assert_eq!(describe_days(simulation), "closing-auction closing=10 closed");
        run_until(simulation, 14 * SECOND)
    });
}

#[test]
fn keeps_the_day_and_the_log_time_when_the_leaders_clock_is_a_day_ahead() {
    assert_correct(0, schedule_one_night, |simulation, Roles { leader, .. }| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.start_fault(&Fault::StepClock { node: leader, offset: 86_400 * SECOND as i64 });
        run_until(simulation, 5 * SECOND)?;
        send_action(simulation, create_order(2, Side::Buy, 10))?;

        assert_eq!(describe_days(simulation), "");
        let log_time = list_feed(simulation).last().unwrap().timestamp.0 - WALL_TIME_ORIGIN;
        assert!((5 * SECOND..=simulation.now + SECOND).contains(&log_time), "{log_time}");
        run_until(simulation, 14 * SECOND)?;
        assert_eq!(list_expired_orders(simulation), [1, 2]);
        Ok(())
    });
}

#[test]
fn keeps_the_day_when_two_replicas_among_six_nodes_have_fast_clocks() {
    super::administration::run_cluster((6, 2), schedule_one_night, |simulation| {
        let placement = simulation.refresh_layout().placement.clone();
        for voter in &placement.get_voters(lotus_transport::GroupId(PARTITION.0))[..2] {
            let (node, offset) = (voter.get_index(), 86_400 * SECOND as i64);
            simulation.start_fault(&Fault::StepClock { node, offset });
        }
        run_until(simulation, 7 * SECOND)?;

        assert_eq!(simulation.get_market_status(PARTITION).unwrap().day_number, 1);
        Ok(())
    });
}

#[test]
fn closes_on_time_when_the_leaders_clock_is_a_day_behind() {
    assert_correct(0, schedule_one_night, |simulation, Roles { leader, .. }| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.start_fault(&Fault::StepClock { node: leader, offset: -86_400 * SECOND as i64 });

        run_until(simulation, 15 * SECOND)?;

        assert_eq!(list_expired_orders(simulation), [1]);
        Ok(())
    });
}

fn list_expired_orders(simulation: &Simulation) -> Vec<u64> {
    let get_order_id = |report| match report {
        ReportKind::Canceled { order_id, reason: CancelReason::Expired, .. } => Some(order_id.0),
        _ => None,
    };
    list_reports(simulation).into_iter().filter_map(get_order_id).collect()
}

#[test]
fn expires_a_deep_book_in_steps_across_a_failover_and_a_cancel() {
    let set_small_batches = |plan: &mut Plan| {
        plan.venue = VenueOptions { commit_window: 64, ..VenueOptions::default() }
    };
    assert_correct(3, set_small_batches, |simulation, Roles { leader, .. }| {
        for order_id in 1..=600 {
            let time_in_force = [TimeInForce::GoodTillCancel, TimeInForce::Day, TimeInForce::Day];
            let time_in_force = time_in_force[order_id as usize % 3];
            send_action(simulation, create_limit_order(order_id, Side::Buy, 50, time_in_force))?;
        }
        let end_day = MarketRequest::EndDay { day_number: 1 };
        simulation.submit_market_request(end_day);
        for _ in 0..1000 {
            if list_expired_orders(simulation).is_empty() {
                simulation.run_for(100 * MICROSECOND)?;
            }
        }
        // The first step stopped at order 192.
        let cancel = Action::Cancel { order_id: OrderId(192), side: Side::Buy };
        let (symbol, member) =
            (simulation.plan.instruments[0].symbol, simulation.plan.member_count);
        simulation.access_member(member, |member, context| {
            member.send_request(symbol, cancel, context);
        });
        simulation.run_for(3 * MILLISECOND)?;
        assert!((1..400).contains(&list_expired_orders(simulation).len()));
        run_fault(simulation, &create_kill(&[leader]), SECOND)?;

        assert!(end_day.is_complete(&simulation.get_market_status(PARTITION).unwrap()));
        assert_eq!(
            list_expired_orders(simulation),
            Vec::from_iter((1..=600).filter(|id| id % 3 != 0))
        );
        Ok(())
    });
}

#[test]
fn ends_a_volatility_auction_on_time_despite_cancels_and_a_failover() {
    let set_rules = |plan: &mut Plan| {
        (plan.market.rules.volatility_band_bps, plan.market.rules.reopening_auction_ms) =
            (1000, 900);
    };
    assert_correct(0, set_rules, |simulation, Roles { leader, .. }| {
        let orders =
            [(Side::Buy, 50), (Side::Sell, 50), (Side::Sell, 60), (Side::Buy, 60), (Side::Buy, 65)];
        for (order_id, (side, price)) in (1..).zip(orders) {
            send_action(simulation, create_limit_order(order_id, side, price, TimeInForce::Day))?;
        }
        run_fault(simulation, &create_kill(&[leader]), 700 * MILLISECOND)?;
        send_action(simulation, Action::Cancel { order_id: OrderId(5), side: Side::Buy })?;
        assert!(matches!(list_reports(simulation).last(), Some(ReportKind::Canceled { .. })));
        simulation.run_for(SECOND)?;

        assert_eq!(describe_days(simulation), "volatility-auction reopening=10 continuous");
        let length = find_phase_time(simulation, Continuous)
            - find_phase_time(simulation, VolatilityAuction);
        assert!((900 * MILLISECOND..950 * MILLISECOND).contains(&length), "{length} ns");
        Ok(())
    });
}

#[test]
fn keeps_a_halt_overnight_and_resumes_into_the_phase_of_the_market() {
    assert_correct(
        0,
        |_| {},
        |simulation, _| {
            let symbol = simulation.plan.instruments[0].symbol;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            for request in [
                MarketRequest::Halt { symbol },
                MarketRequest::EndDay { day_number: 1 },
                MarketRequest::SetPhase { phase: PreOpen },
                MarketRequest::Resume { symbol, auction_ms: None },
                MarketRequest::SetPhase { phase: Continuous },
            ] {
                execute_request(simulation, request)?;
            }
            assert_eq!(describe_days(simulation), "halted end pre-open continuous");
            assert_eq!(list_expired_orders(simulation), [1]);
            Ok(())
        },
    );
}
