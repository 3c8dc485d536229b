//! Repeated requests, and partitions that are in different days.

use super::*;
use crate::tests::administration::run_cluster;
use lotus_journal::Durability;

/// Sends `request` to every node, waits for its effect, and returns the statuses from before it.
fn poll_request(
    simulation: &mut Simulation,
    request: MarketRequest,
    command_id: u64,
) -> Result<Vec<lotus_partition::MarketStatus>, Vec<String>> {
    let mut statuses = Vec::new();
    for (host, node) in simulation.nodes.iter_mut().enumerate() {
        let mut pass = lotus_node::MarketPass::new(Some(command_id));
        node.access_shards(simulation.now, |node| {
            while !node.continue_market_pass(&mut pass, Some(request)) {}
        });
        simulation.network.wake_host(host, simulation.now);
        statuses.extend(pass.statuses);
    }
    simulation.run_for(100 * MILLISECOND).map(|()| statuses)
}

#[test]
fn ignores_a_repetition_after_a_later_request_and_a_failover() {
    assert_correct(
        0,
        |_| {},
        |simulation, Roles { leader, .. }| {
            let (symbol, auction_ms) = (simulation.plan.instruments[0].symbol, Some(0));
            let resumes = [
                MarketRequest::Resume { symbol, auction_ms },
                MarketRequest::ResumeAll { auction_ms },
            ];
            for (command_id, resume) in (1..).zip(resumes) {
                execute_request(simulation, MarketRequest::HaltAll)?;
                poll_request(simulation, resume, command_id)?;
            }
            execute_request(simulation, MarketRequest::HaltAll)?;
            run_fault(simulation, &create_kill(&[leader]), SECOND)?;

            for (command_id, resume) in (1..).zip(resumes) {
                let statuses = poll_request(simulation, resume, command_id)?;
                assert!(
                    !statuses.is_empty()
                        && statuses.iter().all(|status| resume.is_confirmed(status))
                );
            }

            let expected = "halted reopening-auction continuous ".repeat(2) + "halted";
            assert_eq!(describe_days(simulation), expected);
            Ok(())
        },
    );
}

#[test]
fn opens_and_ends_the_same_day_in_a_partition_that_has_missed_requests() {
    run_cluster(
        (3, 2),
        |_| {},
        |simulation| {
            let partitions = [0, 1].map(PartitionId);
            let list_states = |simulation: &Simulation| {
                partitions.map(|id| {
                    simulation.get_market_status(id).map(|status| (status.day_number, status.phase))
                })
            };
            let [leader, other_leader] = partitions.map(|id| simulation.find_leader(id).unwrap());
            assert_ne!(leader, other_leader);
            let open = MarketRequest::SetPhase { phase: Continuous };
            let end_day = |day_number| MarketRequest::EndDay { day_number };
            for (missed_requests, request, expected) in [
                ([end_day(1), open], end_day(2), (3, Closed)),
                ([open, end_day(3)], open, (4, Continuous)),
                ([open, end_day(4)], open, (5, Continuous)),
            ] {
                for missed_request in missed_requests {
                    simulation.nodes[leader].submit_market_request(missed_request, simulation.now);
                    simulation.network.wake_host(leader, simulation.now);
                    simulation.run_for(300 * MILLISECOND)?;
                }

                (0..5).try_for_each(|_| {
                    poll_request(simulation, request, expected.0.into()).map(drop)
                })?;

                assert_eq!(list_states(simulation), [Some(expected); 2]);
            }
            Ok(())
        },
    );
}

#[test]
fn applies_a_waiting_request_after_the_transitions_that_an_outage_has_delayed() {
    use Transition::{EndDay, EnterPhase};
    for (transitions, request, expected) in [
        ([EndDay, EnterPhase(Continuous)], MarketRequest::SetPhase { phase: Closed }, " closed"),
        (
            [EnterPhase(ClosingAuction), EndDay],
            MarketRequest::EndDay { day_number: 1 },
            "halted closed end",
        ),
    ] {
        let set_calendar = |plan: &mut Plan| {
            plan.market.calendar =
                Some(create_calendar([SECOND, 3 * SECOND].into_iter().zip(transitions)));
        };
        assert_correct(0, set_calendar, |simulation, _| {
            run_until(simulation, 2 * SECOND)?;
            run_fault(simulation, &create_kill(&REPLICAS), 7 * SECOND)?;

            (0..30).try_for_each(|_| poll_request(simulation, request, 1).map(drop))?;

            let actual = describe_days(simulation);
            assert!(actual.ends_with(expected), "{request:?}: {actual}");
            Ok(())
        });
    }
}

#[test]
fn sends_no_request_to_a_partition_that_has_confirmed_and_forgotten_it() {
    assert_correct(
        0,
        |_| {},
        |simulation, Roles { leader, .. }| {
            let mut pass = lotus_node::MarketPass::new(Some(1));
            pass.confirmed_partitions.push(PARTITION);
            let symbol = simulation.plan.instruments[0].symbol;

            simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
                assert!(node.continue_market_pass(&mut pass, Some(MarketRequest::Halt { symbol })));
            });

            simulation.run_for(SECOND)?;
            assert_eq!((pass.statuses.len(), describe_days(simulation).as_str()), (1, ""));
            Ok(())
        },
    );
}

#[test]
fn applies_a_waiting_resume_after_a_close_that_an_outage_has_delayed() {
    let set_calendar = |plan: &mut Plan| {
        let transitions = [Continuous, Closed].map(Transition::EnterPhase);
        plan.market.calendar =
            Some(create_calendar([SECOND, 5 * SECOND].into_iter().zip(transitions)));
    };
    assert_correct(0, set_calendar, |simulation, _| {
        let symbol = simulation.plan.instruments[0].symbol;
        run_until(simulation, 2 * SECOND)?;
        (0..3).try_for_each(|_| {
            poll_request(simulation, MarketRequest::Halt { symbol }, 1).map(drop)
        })?;
        run_fault(simulation, &create_kill(&REPLICAS), 7 * SECOND)?;

        let request = MarketRequest::Resume { symbol, auction_ms: None };
        (0..30).try_for_each(|_| poll_request(simulation, request, 2).map(drop))?;

        let actual = describe_days(simulation);
        assert!(actual.ends_with("halted closed"), "{actual}");
        Ok(())
    });
}

/// Delays each commit by `delay`, while the leader keeps serving.
fn slow_down_disks(simulation: &mut Simulation, delay: u64) -> [Fault; 3] {
    let faults = REPLICAS.map(|node| Fault::SlowDisk { node, delay });
    faults.iter().for_each(|fault| simulation.start_fault(fault));
    faults
}

#[test]
fn orders_a_request_for_all_instruments_after_an_earlier_one_that_is_uncommitted() {
    let resume = MarketRequest::ResumeAll { auction_ms: Some(60_000) };
    for (first, second) in [(resume, MarketRequest::HaltAll), (MarketRequest::HaltAll, resume)] {
        let set_durability = |plan: &mut Plan| plan.store.durability = Durability::Synced;
        assert_correct(0, set_durability, |simulation, _| {
            execute_request(simulation, second)?;
            let faults = slow_down_disks(simulation, 250 * MILLISECOND);
            poll_request(simulation, first, 1)?;
            let statuses = poll_request(simulation, second, 2)?;
            assert!(second.is_complete(&statuses[0]), "{first:?} has committed");
            assert!(statuses[0].has_pending_request);
            faults.iter().for_each(|fault| simulation.end_fault(fault));

            (0..10).try_for_each(|_| poll_request(simulation, second, 2).map(drop))?;

            let status = simulation.get_market_status(PARTITION).unwrap();
            assert!(second.is_complete(&status), "{second:?}: {status:?}");
            assert!(!status.has_pending_request);
            Ok(())
        });
    }
}

#[test]
fn applies_a_resume_after_a_close_that_an_uncommitted_command_has_delayed() {
    let set_calendar = |plan: &mut Plan| {
        let transitions = [ClosingAuction, Closed].map(Transition::EnterPhase);
        plan.market.calendar =
            Some(create_calendar([SECOND, 3 * SECOND].into_iter().zip(transitions)));
        plan.market.imbalance_interval = Duration::from_millis(10);
        plan.store.durability = Durability::Synced;
    };
    assert_correct(0, set_calendar, |simulation, _| {
        let symbol = simulation.plan.instruments[0].symbol;
        run_until(simulation, 2 * SECOND)?;
        execute_request(simulation, MarketRequest::Halt { symbol })?;
        run_until(simulation, 2900 * MILLISECOND)?;
        let faults = slow_down_disks(simulation, 400 * MILLISECOND);
        run_until(simulation, 3100 * MILLISECOND)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));

        let request = MarketRequest::Resume { symbol, auction_ms: None };
        (0..20).try_for_each(|_| poll_request(simulation, request, 1).map(drop))?;

        let actual = describe_days(simulation);
        assert!(actual.ends_with("halted closed"), "{actual}");
        Ok(())
    });
}
