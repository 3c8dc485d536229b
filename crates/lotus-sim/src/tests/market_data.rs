//! MoldUDP64 and SoupBinTCP under faults, and the check of their streams.

use super::scenarios::{
    PARTITION, ROUND_TRIP, Roles, create_kill, create_order, find_violations, send_action,
};
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::market_data::{MarketDataPlan, check_streams};
use crate::network::{DatagramFaults, Service, get_address};
use crate::plan::{Plan, SECRET};
use crate::random::SECOND;
use crate::simulation::{Simulation, Verdict};
use lotus_client::StreamEvent;
use lotus_itch::soup::{ClientPacket, Login, Password, Username};
use lotus_options::VenueOptions;
use lotus_partition::MarketRequest;
use lotus_types::{SessionId, Side, TradingPhase};
use std::time::Duration;

fn run_with_loss(loss_percent: u32, script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    for seed in 0..4 {
        let faults = DatagramFaults { loss_percent, ..DatagramFaults::default() };
        let adjust_plan = |plan: &mut Plan| {
            plan.market_data = Some(MarketDataPlan { faults, seed });
            // Without loss, only a burst that overflows the ring would need a re-request.
            plan.venue.ring_capacity = if loss_percent == 0 { 4096 } else { 4 };
        };
        assert_eq!(find_violations(seed, adjust_plan, &script), [""; 0], "seed {seed}");
    }
}

fn count_requests(simulation: &Simulation) -> u64 {
    simulation.receivers.as_ref().unwrap().request_count
}

#[test]
fn needs_no_rerequest_while_any_one_replica_is_paused() {
    for role_index in 0..3 {
        run_with_loss(0, |simulation, Roles { leader, successor, third }| {
            simulation.set_trading(true);
            simulation.run_for(SECOND)?;
            let initial_count = count_requests(simulation);
            let fault = Fault::Pause { nodes: vec![[leader, successor, third][role_index]] };
            simulation.check_failover(&fault)?;
            assert_eq!(count_requests(simulation), initial_count, "{fault:?}");
            simulation.end_fault(&fault);
            Ok(())
        });
    }
}

#[test]
fn takes_over_the_lines_of_replicas_whose_feed_threads_are_stalled() {
    run_with_loss(0, |simulation, Roles { successor, third, .. }| {
        let count_events = |simulation: &Simulation| {
            simulation.receivers.as_ref().unwrap().list_records(PARTITION)[0].events.len()
        };
        simulation.run_for(SECOND)?;
        let resume_time = simulation.now + 3 * SECOND;
        for node in [successor, third] {
            simulation.nodes[node].stall_feed(resume_time);
        }
        simulation.run_for(SECOND)?;
        let initial_count = count_events(simulation);

        send_action(simulation, create_order(1, Side::Buy, 10))?;

        simulation.run_for(ROUND_TRIP)?;
        assert!(count_events(simulation) > initial_count, "no line has carried the order");
        simulation.run_for(2 * SECOND)
    });
}

/// Stalls both senders while the start of a day waits behind the repetitions of the previous end.
fn check_day_start(simulation: &mut Simulation, roles: Roles, stall_duration: u64) -> Verdict {
    simulation.run_for(SECOND)?;
    execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
    simulation.run_for(SECOND / 5)?;
    let (initial_count, resume_time) =
        (count_requests(simulation), simulation.now + stall_duration);

    for node in [roles.successor, roles.third] {
        simulation.nodes[node].stall_feed(resume_time);
    }

    simulation.run_for(5 * SECOND)?;
    assert_eq!(count_requests(simulation), initial_count, "a line has omitted messages");
    execute_request(simulation, MarketRequest::SetPhase { phase: TradingPhase::Continuous })
}

#[test]
fn continues_the_backlog_of_a_line_whose_sender_changes() {
    for stall_duration in [3 * SECOND, 3 * SECOND / 2] {
        run_with_loss(0, |simulation, roles| check_day_start(simulation, roles, stall_duration));
    }
}

/// Before the finalization no sender announces its backlog.
#[test]
fn sends_the_start_of_a_day_whose_senders_stall_before_they_announce_it() {
    let adjust_plan = |plan: &mut Plan| {
        plan.market_data = Some(MarketDataPlan { faults: DatagramFaults::default(), seed: 0 });
        (plan.venue.ring_capacity, plan.new_release_percent) = (4096, Some(100));
    };
    let script =
        |simulation: &mut Simulation, roles| check_day_start(simulation, roles, 3 * SECOND);

    assert_eq!(find_violations(0, adjust_plan, script), [""; 0]);
}

#[test]
fn announces_no_end_of_a_session_that_a_returning_replica_has_missed() {
    let count_ends =
        |simulation: &Simulation| simulation.receivers.as_ref().unwrap().session_end_count;
    for (is_paused, role_index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        run_with_loss(0, |simulation, Roles { successor, third, .. }| {
            let nodes = vec![[successor, third][role_index]];
            let fault = if is_paused { Fault::Pause { nodes } } else { create_kill(&nodes) };
            simulation.start_fault(&fault);
            simulation.run_for(SECOND)?;
            execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
            simulation.run_for(2 * SECOND)?;
            let expected = count_ends(simulation);
            assert!(expected > 0, "no line has announced the end");

            simulation.end_fault(&fault);
            simulation.run_for(3 * SECOND)?;

            assert_eq!(count_ends(simulation), expected, "{fault:?}");
            execute_request(simulation, MarketRequest::SetPhase { phase: TradingPhase::Continuous })
        });
    }
}

#[test]
fn recovers_from_heavy_loss_and_detects_any_changed_or_missing_message() {
    run_with_loss(50, |simulation, _| {
        simulation.set_trading(true);
        simulation.run_for(SECOND)?;
        simulation.check_history()?;
        assert!(count_requests(simulation) > 0);

        let journal = simulation.read_journals().unwrap().remove(0);
        let records = simulation.receivers.as_ref().unwrap().list_records(PARTITION);
        assert_eq!(check_streams(&records, &journal, Some(1)), Ok(()));
        assert!(check_streams(&records, &journal, Some(2)).is_err());
        let mutations: [fn(&mut Vec<StreamEvent>); 3] = [
            |events| drop(events.pop()),
            |events| drop(events.remove(0)),
            |events| {
                let index = events.iter().rposition(
                    |event| matches!(event, StreamEvent::Message(_, bytes) if bytes.len() > 35),
                );
                let is_snapshot = matches!(events[0], StreamEvent::Snapshot { .. });
                match &mut events[if is_snapshot { 0 } else { index.unwrap() }] {
                    StreamEvent::Message(_, bytes) => bytes[23] ^= 1,
                    StreamEvent::Snapshot { messages, .. } => drop(messages.pop()),
                    event => panic!("{event:?} was not selected"),
                }
            },
        ];
        for index in 0..records.len() {
            for (mutation_index, mutate) in mutations.iter().enumerate() {
                let mut mutated = records[..=index].to_vec();
                mutate(&mut mutated[index].events);
                let result = check_streams(&mutated, &journal, Some(1));
                assert!(result.is_err(), "mutation {mutation_index} of stream {index} passed");
            }
        }
        Ok(())
    });
}

#[test]
fn disconnects_a_soup_client_that_does_not_read() {
    let adjust_plan = |plan: &mut Plan| {
        plan.venue = VenueOptions { order_deadline: Duration::from_secs(1), ..Default::default() };
        (plan.replica, plan.network.window_size) = (Default::default(), 32 << 10);
    };
    let violations = find_violations(0, adjust_plan, |simulation, Roles { leader, .. }| {
        let (username, password) =
            (Username::new(SessionId(0)).unwrap(), Password::derive(&SECRET));
        let (login, mut bytes) =
            (Login { username, password, session: *b"F0000     ", sequence: 0 }, Vec::new());
        ClientPacket::Login(login).encode(&mut bytes);
        let (host, now) = (simulation.plan.get_subscriber_host(0), simulation.now);
        let endpoint = simulation.network.connect(host, get_address(leader, Service::Itch), now);
        simulation.network.send(endpoint, &bytes, now);

        let symbol = simulation.plan.instruments[0].symbol;
        for batch in 0..120 {
            simulation.access_member(simulation.plan.member_count, |member, context| {
                for index in 1..=100 {
                    member.send_request(
                        symbol,
                        create_order(100 * batch + index, Side::Buy, 10),
                        context,
                    );
                }
            });
            simulation.run_for(ROUND_TRIP)?;
        }
        assert_eq!(simulation.nodes[leader].list_processes("soup").len(), 1);
        simulation.run_for(3 * SECOND)?;
        assert_eq!(simulation.nodes[leader].list_processes("soup").len(), 0);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}
