//! An operator closes or ends the day ahead of the schedule.

use super::*;

#[test]
fn stays_closed_until_the_next_day_and_ends_the_day_once() {
    for request in
        [MarketRequest::SetPhase { phase: Closed }, MarketRequest::EndDay { day_number: 1 }]
    {
        assert_correct(0, schedule_two_nights, |simulation, Roles { leader, .. }| {
            execute_request(simulation, request)?;
            run_fault(simulation, &create_kill(&[leader]), 500 * MILLISECOND)?;
            run_until(simulation, 3500 * MILLISECOND)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Sell, 10))?;
            run_until(simulation, 5500 * MILLISECOND)?;
            // A close between two days does not cancel the next one.
            simulation.submit_market_request(MarketRequest::SetPhase { phase: Closed });
            run_until(simulation, 9500 * MILLISECOND)?;

            let expected = "closed end pre-open opening-auction continuous closing-auction";
            assert_eq!(describe_days(simulation), expected);
            assert_eq!(simulation.get_market_status(PARTITION).unwrap().day_number, 2);
            Ok(())
        });
    }
}

#[test]
fn follows_the_schedule_again_after_an_operator_reopens() {
    assert_correct(0, schedule_two_nights, |simulation, _| {
        execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
        execute_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;
        run_until(simulation, 5500 * MILLISECOND)?;

        assert_eq!(describe_days(simulation), "closed end continuous closing-auction closed end");
        assert_eq!(simulation.get_market_status(PARTITION).unwrap().day_number, 3);
        Ok(())
    });
}

#[test]
fn counts_only_the_missed_day_after_an_early_end_and_an_outage_of_two_nights() {
    assert_correct(2, schedule_two_nights, |simulation, _| {
        execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
        run_fault(simulation, &create_kill(&REPLICAS), 15 * SECOND)?;
        simulation.wait_until_healthy()?;
        simulation.run_for(SECOND)?;

        assert_eq!(describe_days(simulation), "closed end end continuous");
        assert_eq!(simulation.get_market_status(PARTITION).unwrap().day_number, 3);
        Ok(())
    });
}
